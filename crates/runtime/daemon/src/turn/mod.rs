//! I/O for the TURN server (RFC 8656). It has threads of its own, so that no TURN client can delay a lane.
//!
//! - `worker` runs the server and its UDP sockets
//! - `streams` reads and writes TCP and TLS connections, once an acceptor has done their handshakes

mod config;
mod sockets;
mod streams;
mod worker;

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{mpsc, oneshot, watch};
use turn::{Counters, Population, Server};
use wire::Instant;

pub use self::config::{Keys, TurnConfig};
use self::sockets::Sockets;
use self::worker::Worker;
use crate::clock::Clock;
use crate::tcp::{Service, Tls};
use crate::udp::{Bell, open_more_files};
use crate::{Problem, Settings, secrets};

/// Length of the worker's order queue. Most orders are messages from connections, which stop reading when it is full.
const WAITING_ORDERS: usize = 1_024;

/// How often a draining server is polled for completion.
const DRAIN_POLL: Duration = Duration::from_millis(100);

type Order = Box<dyn FnOnce(&mut Worker, Instant) + Send>;

/// A handle through which other threads reach the worker.
#[derive(Clone)]
struct WorkerHandle {
    orders: mpsc::Sender<Order>,
    bell: Arc<Bell>,
}

impl WorkerHandle {
    async fn tell(&self, order: impl FnOnce(&mut Worker, Instant) + Send + 'static) {
        self.orders.send(Box::new(order)).await.ok();
        self.bell.ring();
    }
}

/// A running TURN server.
pub(crate) struct Turn {
    worker_handle: WorkerHandle,
    tls: watch::Sender<Tls>,
    /// Receives the TURN connections that arrive at the shared `[tcp]` port.
    pub service: Service,
}

impl Turn {
    /// Starts one, if the configuration has a `[turn]` table.
    pub fn start(settings: &Settings, clock: Clock) -> Result<Option<Self>, Problem> {
        let Some((config, keys)) = settings.turn() else { return Ok(None) };
        // If this fails, the server only holds fewer allocations.
        open_more_files().ok();
        let (orders, to_obey) = mpsc::channel(WAITING_ORDERS);
        let worker_handle = WorkerHandle { orders, bell: Arc::new(Bell::new().map_err(Problem::exhausted)?) };
        let (tls, certificates) = watch::channel(keys.tls.clone());

        let sockets = Sockets::bind(config.listen, settings.member().address.ip())?;
        let plan = plan(settings, config, keys);
        let server = Server::new(clock.now(), clock.unix().as_secs(), plan, secrets::random().0);
        Worker::start(
            server,
            sockets,
            settings.config.listen.ip(),
            clock,
            worker_handle.bell.clone(),
            to_obey,
        )?;
        let service = streams::start(config, worker_handle.clone(), certificates)?;
        Ok(Some(Self { worker_handle, tls, service }))
    }

    /// Applies reloaded settings. Connections keep the certificate that they began with.
    pub async fn follow(&self, settings: &Settings) {
        let Some((config, keys)) = settings.turn() else { return };
        self.tls.send_replace(keys.tls.clone());
        let plan = plan(settings, config, keys);
        self.worker_handle.tell(|worker, _| worker.server.follow(plan)).await;
    }

    /// Refuses new allocations, and returns when the existing ones have ended.
    pub async fn drain(&self) {
        self.worker_handle.tell(|worker, _| worker.server.drain()).await;
        while self.figures().await.is_some_and(|(_, population)| population.allocations > 0) {
            tokio::time::sleep(DRAIN_POLL).await;
        }
    }

    pub async fn figures(&self) -> Option<(Counters, Population)> {
        let (reply, answer) = oneshot::channel();
        self.worker_handle
            .tell(|worker, _| _ = reply.send((worker.server.counters(), worker.server.population())))
            .await;
        answer.await.ok()
    }

    /// Returns if its thread panics.
    pub async fn died(&self) {
        self.worker_handle.orders.closed().await;
    }
}

fn plan(settings: &Settings, config: &TurnConfig, keys: &Keys) -> turn::Settings {
    let lanes = settings.config.listen;
    let own_ip = match lanes.ip() {
        IpAddr::V4(Ipv4Addr::UNSPECIFIED) => Ipv4Addr::LOCALHOST.into(),
        IpAddr::V6(Ipv6Addr::UNSPECIFIED) => Ipv6Addr::LOCALHOST.into(),
        ip => ip,
    };
    turn::Settings {
        relay: settings.id,
        directory: Arc::new(settings.listing.directory.clone()),
        own_edge: SocketAddr::new(own_ip, lanes.port()),
        fleet_secrets: settings.fleet_secrets.clone(),
        shared_secrets: keys.shared_secrets.clone(),
        trunk: settings.config.policy.trunk_settings(),
        rules: config.rules.clone(),
    }
}
