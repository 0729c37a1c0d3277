//! Datagrams over TCP (RFC 4571), for the caller library and for ICE alike, where UDP is blocked.
//!
//! Threads of their own read and write the connections. To a lane, each is just another peer address, so nothing in the relay's
//! core knows of TCP.
//!
//! - `clients` bounds the authenticated connections
//! - `connection` carries one client's datagrams, until it is idle
//! - `port` is a lane's end of all its connections

mod clients;
mod connection;
mod port;

use std::sync::{Arc, Mutex};

use self::clients::Clients;
use self::connection::Connection;
pub(crate) use self::port::{Entrance, Port};
use crate::Problem;
use crate::clock::Clock;
use crate::tcp::{Accepted, Acceptor, BoundedTasks, Protocol, Service, Threads};

/// Most connections whose clients have not yet shown a token or an ICE credential. Each holds about 30 KiB.
const MOST_NEWCOMERS: usize = 1_024;

/// Most authenticated connections.
const MOST_CLIENTS: usize = 8_192;

/// State that all connections share.
struct Shared {
    /// The input queue of each lane, in order.
    lanes: Vec<Entrance>,
    newcomers: Mutex<BoundedTasks>,
    clients: Mutex<Clients>,
    clock: Clock,
}

/// Starts the `threads`, and returns the service to listen for.
pub(crate) fn start(lanes: Vec<Entrance>, threads: &Threads, clock: Clock) -> Result<Service, Problem> {
    // If this fails, the relay only holds fewer connections.
    net::open_more_files().ok();
    let (acceptor, service) = Acceptor::new(Protocol::Framed);
    let (newcomers, clients) = (BoundedTasks::new(MOST_NEWCOMERS).into(), Clients::new(MOST_CLIENTS).into());
    let shared = Arc::new(Shared { lanes, newcomers, clients, clock });
    let numbers = |thread: usize| (1 + thread as u32..=u32::MAX).step_by(threads.count).cycle();
    threads
        .spawn("tunnel", |thread| serve(acceptor.another(), numbers(thread), shared.clone()))
        .map(|()| service)
}

/// Gives its connections these `numbers`, which no other thread has.
async fn serve(mut acceptor: Acceptor, numbers: impl Iterator<Item = u32>, shared: Arc<Shared>) {
    for number in numbers {
        let Some(Accepted { from, stream, arrival, expiry }) = acceptor.next().await else { return };
        let connection = Connection::new(port::address_of(from, number), arrival, expiry, shared.clone());
        let mut newcomers = shared.newcomers.lock().expect("no thread panics while it holds this");
        newcomers.spawn(from.ip(), connection.serve(from.ip(), stream));
    }
}
