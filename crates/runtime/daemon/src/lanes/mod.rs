//! The packet path, and the handles through which the rest of the process reaches it.
//!
//! Lanes share no relay state. Other threads send a lane an order: a closure, which it runs between two batches of
//! datagrams. Lanes send each other their [messages](relay::LaneMessage) in the same way. A lane's own events go into
//! queues on which it never blocks.

mod beat;
mod busy;
mod filters;
mod floating;
mod io;
mod lane;
mod receiving;
mod reserve;
mod spool;
mod stalls;
mod worker;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::num::NonZero;
use std::sync::Arc;
use std::thread;

pub(crate) use beat::{Beat, Intake};
pub use busy::{Busy, thread_time};
use futures_util::future::{join_all, select_all};
use io::Io;
pub use io::{LastMiles, Rig, Spent};
pub(crate) use lane::Lane;
use mailbox::Mailbox;
use net::{BUFFER_BYTES, Bell, LaneIo, Socket};
use relay::LaneMessage;
pub use reserve::set_allocator_switch;
use serde::{Deserialize, Serialize};
pub(crate) use spool::{Spool, arrivals};
use tokio::sync::{mpsc, oneshot};
use wire::{CellId, Directory, Instant, RelayId, Secret, SourcePort};
use worker::Worker;

use crate::clock::Clock;
use crate::tcp;
use crate::tunnel::{Entrance, Port};
use crate::watchdog::Turns;
use crate::web::Pages;
use crate::{Config, Problem, Settings};

/// Length of a lane's order queue. It is large because the mailbox answers all requests of a commit at once.
const WAITING_ORDERS: usize = 8_192;

type Order = Box<dyn FnOnce(&mut Lane, Instant) + Send>;

/// A relay's socket counters.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, documented::DocumentedFields)]
pub struct Traffic {
    /// Datagrams received.
    pub received: u64,
    /// UDP payload bytes received.
    pub received_bytes: u64,
    /// Received datagrams that came over TCP.
    pub received_over_tcp: u64,
    /// Received datagrams that came by AF_XDP.
    #[serde(default)]
    pub received_by_xdp: u64,
    /// Datagrams sent.
    pub sent: u64,
    /// UDP payload bytes sent.
    pub sent_bytes: u64,
    /// Sent datagrams that left by AF_XDP.
    #[serde(default)]
    pub sent_by_xdp: u64,
    /// Sent datagrams that were dropped: refused by the kernel or a TCP connection, or delayed too long by a pause.
    pub refused: u64,
    /// Receive buffer overflows: times that the kernel dropped input because a lane had fallen behind.
    pub overflows: u64,
    /// Notices and call records that came faster than they could be logged.
    pub unlogged: u64,
}

/// Services that all lanes use.
#[derive(Clone)]
pub(crate) struct Services {
    pub clock: Clock,
    pub mailboxes: BTreeMap<CellId, Mailbox>,
    pub pages: Pages,
    /// The log queue, for notices and call records, each with its lane's number.
    pub news: mpsc::Sender<(u8, relay::Event)>,
    /// The queue of neighbours' messages about the directory.
    pub directory: mpsc::Sender<(RelayId, wire::Channel, Vec<u8>)>,
    pub reserve: Arc<reserve::Reserve>,
}

/// The settings that a lane needs, copied off the packet path.
#[derive(Clone)]
struct Plan {
    id: RelayId,
    key: Secret,
    directory: Arc<Directory>,
    fleet_secrets: Vec<Secret>,
    policy: relay::Policy,
}

impl Plan {
    fn new(settings: &Settings) -> Self {
        Self {
            id: settings.id,
            key: settings.key,
            directory: Arc::new(settings.listing.directory.clone()),
            fleet_secrets: settings.fleet_secrets.clone(),
            policy: settings.config.policy,
        }
    }
}

/// A handle through which other threads reach one lane.
#[derive(Clone)]
pub(crate) struct LaneHandle {
    orders: mpsc::Sender<Order>,
    pub bell: Arc<Bell>,
    turns: Turns,
    tunnel: Entrance,
}

impl LaneHandle {
    /// Runs `question` on the lane's thread. `None` if that thread has died.
    pub async fn ask<T: Send + 'static>(
        &self,
        question: impl FnOnce(&mut Lane, Instant) -> T + Send + 'static,
    ) -> Option<T> {
        let (answer, answered) = oneshot::channel();
        self.orders.send(Box::new(|lane, now| drop(answer.send(question(lane, now))))).await.ok()?;
        self.bell.ring();
        answered.await.ok()
    }

    /// Queues an order without waiting. It is dropped if the queue is full.
    pub fn offer(&self, order: impl FnOnce(&mut Lane, Instant) + Send + 'static) {
        if self.orders.try_send(Box::new(order)).is_ok() {
            self.bell.ring();
        }
    }

    /// Queues another lane's message. Like a signal, it is dropped if the queue is full.
    fn tell(&self, message: LaneMessage) {
        let is_urgent = message.is_urgent;
        let order = move |lane: &mut Lane, now| lane.relay.handle_lane_message(now, message);
        if self.orders.try_send(Box::new(order)).is_ok() && is_urgent {
            self.bell.ring();
        }
    }
}

/// All of a relay's lanes, and the threads that serve their TCP connections.
pub(crate) struct Lanes(Arc<[LaneHandle]>, tcp::Threads);

impl Lanes {
    /// Opens the sockets and starts the threads.
    pub fn start(settings: &Settings, services: &Services, rig: Option<Rig>) -> Result<Self, Problem> {
        let ios = open_io(&settings.config, settings.member())?;
        let threads = cores(settings).min(ios.len());
        let tcp_threads = tcp::Threads::new(threads);
        let worker = |_| {
            let (lanes, sources, turns, receiving) = Default::default();
            Ok(Worker {
                lanes,
                sources,
                bell: Arc::new(Bell::new()?),
                turns,
                receiving,
                tcp_threads: tcp_threads.clone(),
                reserve: services.reserve.clone(),
                clock: services.clock,
            })
        };
        let workers: std::io::Result<Vec<_>> = (0..threads).map(worker).collect();
        let mut workers = workers.map_err(Problem::exhausted)?;
        let open = |worker: &Worker| {
            let (orders, waiting) = mpsc::channel(WAITING_ORDERS);
            let (port, tunnel) = Port::new(worker.bell.clone());
            (
                LaneHandle { orders, bell: worker.bell.clone(), turns: worker.turns.clone(), tunnel },
                (port, waiting),
            )
        };
        let (lane_handles, ends): (Vec<_>, Vec<_>) = workers.iter().cycle().take(ios.len()).map(open).unzip();
        let (lane_handles, plan) = (Arc::<[_]>::from(lane_handles), Plan::new(settings));
        let lanes = wire::Lane::all(settings.member().lanes).zip(ios).zip(ends);
        for (((me, io), (port, waiting)), turn) in lanes.zip((0..workers.len()).cycle()) {
            workers[turn].sources.extend(io.sources().map_err(Problem::exhausted)?);
            let io = Io::new(io, rig.map(|rig| rig(me)));
            let lane = Lane::new(me, io, port, lane_handles.clone(), services.clone(), plan.clone());
            workers[turn].lanes.push((lane, waiting));
        }
        tokio::spawn(receiving::follow(workers.iter().map(|it| it.receiving.clone()).collect()));
        for (number, worker) in workers.into_iter().enumerate() {
            thread::Builder::new()
                .name(format!("lane-{number}"))
                .spawn(|| worker.run())
                .map_err(Problem::exhausted)?;
        }
        Ok(Self(lane_handles, tcp_threads))
    }

    pub fn tcp_threads(&self) -> &tcp::Threads {
        &self.1
    }

    /// Every lane, in order.
    pub fn iter(&self) -> impl Iterator<Item = &LaneHandle> {
        self.0.iter()
    }

    /// The lane that carries `call`.
    pub fn of(&self, call: wire::CallId) -> &LaneHandle {
        &self.0[usize::from(call.lane(self.0.len() as u8))]
    }

    /// The input queue for datagrams over TCP, for each lane in order.
    pub fn entrances(&self) -> Vec<Entrance> {
        self.0.iter().map(|lane_handle| lane_handle.tunnel.clone()).collect()
    }

    /// The lane to query for link state, which it keeps for them all.
    pub fn first(&self) -> &LaneHandle {
        &self.0[0]
    }

    /// Runs `question` on every lane, and returns the answers in order. `None` if a lane has died.
    pub async fn ask<T: Send + 'static>(
        &self,
        question: impl FnOnce(&mut Lane, Instant) -> T + Copy + Send + 'static,
    ) -> Option<Vec<T>> {
        join_all(self.0.iter().map(|lane_handle| lane_handle.ask(question))).await.into_iter().collect()
    }

    /// Hands each lane the reloaded settings.
    pub async fn follow(&self, settings: &Settings) {
        let plan = Plan::new(settings);
        for lane_handle in self.0.iter() {
            let plan = plan.clone();
            let Some((id, old)) = lane_handle.ask(|lane, _| lane.relay.directory()).await else { return };
            let mut update = relay::DirectoryUpdate::new(id, old, plan.directory.clone());
            // The update comes back, so that this thread frees the old directory.
            let follow = |lane: &mut Lane, now| {
                lane.follow(now, plan, &mut update);
                update
            };
            lane_handle.ask(follow).await;
        }
    }

    /// Returns if a lane's thread panics, or stops turning.
    pub async fn died(&self) {
        let died = async |it: &LaneHandle| {
            tokio::select! {
                () = it.orders.closed() => {}
                () = it.turns.stopped(Some(&it.bell)) => {}
            }
        };
        select_all(self.0.iter().map(|it| Box::pin(died(it)))).await;
    }
}

/// How many cores the packet path may use.
fn cores(settings: &Settings) -> usize {
    settings.config.threads.or(thread::available_parallelism().ok()).map_or(1, NonZero::get)
}

fn open_io(config: &Config, member: &wire::Member) -> Result<Vec<LaneIo>, Problem> {
    let bind = |key, port, finish: fn(Socket) -> std::io::Result<Socket>| {
        let address = SocketAddr::new(config.listen.ip(), port);
        let socket = Socket::bind(address).and_then(Socket::forbid_fragments).and_then(finish);
        socket.map_err(|error| Problem::listening(key, address, &error))
    };
    let sockets = (0..member.lanes).map(|lane| bind("listen", config.listen.port() + u16::from(lane), Ok));
    let sockets = sockets.collect::<Result<Vec<_>, _>>()?;
    crate::addresses::watch(&sockets, member.private).map_err(Problem::exhausted)?;
    let spare_ports = config.spare_ports.as_deref().unwrap_or(&[0; SourcePort::SPARES as usize]);
    let spares = spare_ports.iter().take(SourcePort::SPARES.into());
    let spares =
        spares.map(|&port| bind("spare_ports", port, Socket::send_only)).collect::<Result<_, _>>()?;
    let granted = sockets[0].receive_buffer();
    if granted < BUFFER_BYTES {
        tracing::info!(granted, "for heavy load, raise net.core.rmem_max and wmem_max to {BUFFER_BYTES}");
    }
    // AF_XDP takes a socket for each lane on each queue. If this fails, so does that, and says why.
    net::open_more_files().ok();
    LaneIo::open(sockets, spares, config.device.as_deref())
        .map_err(|error| Problem::new(&error, format!("{}, or remove `device`", error.remedy())))
}
