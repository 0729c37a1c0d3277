//! Datagrams over TCP (RFC 4571), for the caller library and for ICE alike, where UDP is blocked.
//!
//! One thread reads and writes the connections. A lane takes each for one more address that datagrams come from
//! and go to, so nothing in the relay's core knows of TCP.
//!
//! - `connection` carries one client's datagrams, for as long as the relay has use for them
//! - `port` is a lane's end of all its connections
//! - `stalls` notices when what is read may have waited too long

mod connection;
mod port;
mod stalls;

use std::sync::{Arc, Mutex};

use self::connection::Connection;
pub(crate) use self::port::{Entrance, Port, is_tunnelled};
use self::stalls::Stalls;
use crate::Problem;
use crate::clock::Clock;
use crate::tcp::{Accepted, Acceptor, BoundedTasks, Protocol, Service};

/// Connections whose clients have not shown a token or an ICE credential. Each holds about 30 KiB.
const MOST_NEWCOMERS: usize = 1_024;

/// Connections whose clients have. One thread could not carry the audio of many more.
const MOST_CLIENTS: usize = 8_192;

/// What all connections have in common.
struct Shared {
    /// For each lane, in order.
    lanes: Vec<Entrance>,
    clients: Mutex<BoundedTasks>,
    stalls: Stalls,
    clock: Clock,
}

/// Starts the thread, and returns the service to listen for.
pub(crate) fn start(lanes: Vec<Entrance>, clock: Clock) -> Result<Service, Problem> {
    // Without that it only holds fewer connections.
    crate::udp::open_more_files().ok();
    let (acceptor, service) = Acceptor::new(Protocol::Framed);
    let clients = Mutex::new(BoundedTasks::new(MOST_CLIENTS));
    let shared = Arc::new(Shared { lanes, clients, stalls: Stalls::new(clock), clock });
    let runtime =
        tokio::runtime::Builder::new_current_thread().enable_all().build().map_err(Problem::exhausted)?;
    let run =
        move || runtime.block_on(async { tokio::join!(serve(acceptor, &shared), shared.stalls.watch()) });
    std::thread::Builder::new().name("tunnel".into()).spawn(run).map_err(Problem::exhausted)?;
    Ok(service)
}

async fn serve(mut acceptor: Acceptor, shared: &Arc<Shared>) {
    let mut newcomers = BoundedTasks::new(MOST_NEWCOMERS);
    for number in (1..=u32::MAX).cycle() {
        let Some(Accepted { from, stream }) = acceptor.next().await else { return };
        let connection = Connection::new(port::address_of(from, number), shared.clone());
        newcomers.spawn(from.ip(), connection.serve(from.ip(), stream));
    }
}
