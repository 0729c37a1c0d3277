//! I/O for the TURN server (RFC 8656).
//!
//! - `worker` runs the server and its UDP sockets, as a part of each lane
//! - `steering` gives each client on UDP to its worker
//! - `floating` has its further servers, at floating addresses
//! - `queues` carry the calls whose lane is not that of their client's worker
//! - `streams` reads and writes TCP and TLS connections, once an acceptor has done their handshakes

mod allocates;
mod floating;
mod queues;
mod sockets;
mod steering;
mod streams;
mod worker;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures_util::future::join_all;
use net::{Bell, open_more_files};
use tokio::sync::{mpsc, oneshot, watch};
use turn::{Commons, Counters, Population, Server};
use wire::Instant;

pub(crate) use self::floating::check_floating;
use self::floating::{AllCommons, FloatingServers};
use self::queues::OtherLanes;
use self::sockets::Sockets;
pub(crate) use self::worker::Worker;
use crate::clock::Clock;
use crate::lanes::{LaneHandle, Lanes};
use crate::tcp::{Service, Tls};
use crate::{Problem, Settings, secrets};
pub use config::{TurnConfig, TurnKeys as Keys};

/// Length of a worker's order queue.
const WAITING_ORDERS: usize = 1_024;

/// How often a draining server is polled for completion.
const DRAIN_POLL: Duration = Duration::from_millis(100);

type Order = Box<dyn FnOnce(&mut Worker, Instant) + Send>;

/// A handle through which other threads reach one worker.
#[derive(Clone)]
struct WorkerHandle {
    orders: mpsc::Sender<Order>,
    inlet: Arc<streams::Inlet>,
    /// Its lane's.
    bell: Arc<Bell>,
    /// When the lease on the directory ends. It is no order, since clients can keep that queue full.
    lease: Arc<AtomicU64>,
}

impl WorkerHandle {
    /// One for the lane that this `bell` wakes, and the other end of its orders.
    fn new(bell: Arc<Bell>) -> (Self, mpsc::Receiver<Order>) {
        let (orders, waiting) = mpsc::channel(WAITING_ORDERS);
        (Self { orders, inlet: streams::Inlet::new(bell.clone()), bell, lease: Arc::default() }, waiting)
    }

    async fn tell(&self, order: impl FnOnce(&mut Worker, Instant) + Send + 'static) {
        self.orders.send(Box::new(order)).await.ok();
        self.bell.ring();
    }

    fn renew(&self, until: Instant) {
        self.lease.store(until.0, Ordering::Relaxed);
    }

    fn current_until(&self) -> Instant {
        Instant(self.lease.load(Ordering::Relaxed))
    }

    /// Queues an order without waiting. It is dropped if the queue is full.
    fn offer(&self, order: impl FnOnce(&mut Worker, Instant) + Send + 'static) {
        if self.orders.try_send(Box::new(order)).is_ok() {
            self.bell.ring();
        }
    }

    async fn is_needed(&self, waited: wire::Span) -> bool {
        let (reply, answer) = oneshot::channel();
        self.tell(move |worker, _| _ = reply.send(worker.servers().any(|it| it.is_needed(waited)))).await;
        answer.await.unwrap_or(false)
    }

    async fn figures(&self) -> Option<(Counters, Population)> {
        let (reply, answer) = oneshot::channel();
        self.tell(|worker, _| _ = reply.send((worker.counters(), worker.population()))).await;
        answer.await.ok()
    }
}

/// A running TURN server.
pub(crate) struct Turn {
    workers: Arc<[WorkerHandle]>,
    /// The packets that have found a queue full.
    overflows: Arc<AtomicU64>,
    tls: watch::Sender<Tls>,
    /// Receives the TURN connections that arrive at the shared `[tcp]` port.
    pub service: Service,
}

impl Turn {
    /// Starts one, if the configuration has a `[turn]` table.
    pub async fn start(settings: &Settings, lanes: &Lanes, clock: Clock) -> Result<Option<Self>, Problem> {
        let Some((config, keys)) = settings.turn() else { return Ok(None) };
        // If this fails, the server only holds fewer allocations.
        open_more_files().ok();
        let files = net::files_for_clients();
        if files < config.rules.allocations_at_an_address() as u64 {
            tracing::warn!(
                files,
                "the limit on open files is too low for TURN's allocations: raise it (`LimitNOFILE`)"
            );
        }
        let open = |lane: &LaneHandle| WorkerHandle::new(lane.bell.clone());
        let (workers, to_obey): (Vec<_>, Vec<_>) = lanes.iter().map(open).unzip();
        let workers: Arc<[_]> = workers.into();
        // TCP first: a second relay on this address must fail there, before it takes a share of the first one's UDP.
        let (tls, certificates) = watch::channel(keys.tls.clone());
        let service = streams::start(
            config,
            &settings.config.proxy_protocol_from,
            (workers.clone(), lanes.tcp_threads()),
            certificates,
            clock,
        )?;

        let overflows = Arc::default();
        let queues =
            OtherLanes::of_all(&workers.iter().map(|it| it.bell.clone()).collect::<Vec<_>>(), &overflows);
        let commons = Arc::new(Commons::new(&config.rules, u64::from_le_bytes(random())));
        let all_commons = AllCommons::new(commons.clone(), config);
        for (((number, lane), orders), queues) in (0..).zip(lanes.iter()).zip(to_obey).zip(queues) {
            let advertised = (settings.member().address.ip(), settings.member().ipv6);
            let sockets = Sockets::bind(config.listen, advertised, workers.clone(), number, clock)?;
            crate::addresses::watch([&*sockets.listener], settings.member().private)
                .map_err(Problem::exhausted)?;
            let plan = plan(settings, config, keys);
            let floating =
                FloatingServers::new(plan.clone(), all_commons.clone(), (number, workers.len() as u8));
            let mut server =
                Server::new(clock.now(), clock.unix().as_secs(), plan, commons.clone(), random());
            server.set_catching_up(true);
            server.set_place(number, workers.len() as u8);
            let worker = Worker::new(
                (server, sockets, floating),
                (workers[usize::from(number)].clone(), orders),
                queues,
                clock,
            );
            lane.ask(|lane, _| lane.turn = Some(worker)).await;
        }
        Ok(Some(Self { workers, overflows, tls, service }))
    }

    /// Applies reloaded settings. Connections keep the certificate that they began with.
    pub async fn follow(&self, settings: &Settings) {
        let Some((config, keys)) = settings.turn() else { return };
        self.tls.send_replace(keys.tls.clone());
        let plan = plan(settings, config, keys);
        for worker in self.workers.iter() {
            let plan = plan.clone();
            worker.tell(|worker, _| worker.follow(plan)).await;
        }
    }

    /// Begins to answer clients, once the relay's directory is known to be current.
    pub async fn open(&self) {
        join_all(self.workers.iter().map(|it| it.tell(|worker, _| worker.server.set_catching_up(false))))
            .await;
    }

    /// Renews the lease on the directory.
    pub fn set_current_until(&self, until: Instant) {
        self.workers.iter().for_each(|it| it.renew(until));
    }

    /// Passes on a reading of the wall clock, which was taken `at` that time.
    pub fn set_wall_clock(&self, at: Instant, unix_time: u64) {
        self.workers.iter().for_each(|it| {
            it.offer(move |worker, _| worker.servers().for_each(|it| it.set_wall_clock(at, unix_time)))
        });
    }

    /// Refuses new allocations, and returns when those that are in use have ended.
    pub async fn drain(&self) {
        join_all(
            self.workers
                .iter()
                .map(|worker| worker.tell(|worker, _| worker.servers().for_each(Server::drain))),
        )
        .await;
        let began = tokio::time::Instant::now();
        while join_all(self.workers.iter().map(|it| it.is_needed(began.elapsed().into())))
            .await
            .contains(&true)
        {
            tokio::time::sleep(DRAIN_POLL).await;
        }
    }

    /// The sums over all workers. `None` if one has died.
    pub async fn figures(&self) -> Option<(Counters, Population)> {
        let each = join_all(self.workers.iter().map(WorkerHandle::figures)).await;
        let of_queues = Counters { overflows: self.overflows.load(Ordering::Relaxed), ..Counters::default() };
        each.into_iter().try_fold((of_queues, Population::default()), |(counters, population), one| {
            one.map(|one| (one.0 + counters, one.1 + population))
        })
    }
}

fn random<const N: usize>() -> [u8; N] {
    *secrets::random().0.first_chunk().expect("a secret has 32 bytes")
}

fn plan(settings: &Settings, config: &TurnConfig, keys: &Keys) -> turn::Settings {
    turn::Settings {
        relay: settings.id,
        directory: Arc::new(settings.listing.directory.clone()),
        fleet_secrets: settings.fleet_secrets.clone(),
        shared_secrets: keys.shared_secrets.clone(),
        rules: config.rules.clone(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lease_begins_expired_and_is_renewed_though_clients_keep_the_queue_full() {
        let (handle, _waiting) = WorkerHandle::new(Bell::new().unwrap().into());
        assert_eq!(handle.current_until(), Instant(0));
        (0..WAITING_ORDERS).for_each(|_| handle.offer(|_, _| ()));
        handle.renew(Instant(7));
        assert_eq!(handle.current_until(), Instant(7));
    }
}
