//! Datagrams over TCP (RFC 4571), for the caller library and for ICE alike, where UDP is blocked.
//!
//! One thread reads and writes the connections. To a lane, each is just another peer address, so nothing in the relay's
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
use crate::tcp::{Accepted, Acceptor, BoundedTasks, Protocol, Service};

/// Most connections whose clients have not yet shown a token or an ICE credential. Each holds about 30 KiB.
const MOST_NEWCOMERS: usize = 1_024;

/// Most authenticated connections. One thread could not carry the audio of many more.
const MOST_CLIENTS: usize = 8_192;

/// State that all connections share.
struct Shared {
    /// The input queue of each lane, in order.
    lanes: Vec<Entrance>,
    clients: Mutex<Clients>,
    clock: Clock,
}

/// Starts the thread, and returns the service to listen for.
pub(crate) fn start(lanes: Vec<Entrance>, clock: Clock) -> Result<Service, Problem> {
    // If this fails, the relay only holds fewer connections.
    net::open_more_files().ok();
    let (acceptor, service) = Acceptor::new(Protocol::Framed);
    let clients = Mutex::new(Clients::new(MOST_CLIENTS));
    let shared = Arc::new(Shared { lanes, clients, clock });
    crate::watchdog::spawn("tunnel", || Ok(async move { serve(acceptor, &shared).await })).map(|()| service)
}

async fn serve(mut acceptor: Acceptor, shared: &Arc<Shared>) {
    let mut newcomers = BoundedTasks::new(MOST_NEWCOMERS);
    for number in (1..=u32::MAX).cycle() {
        let Some(Accepted { from, stream, arrival, expiry }) = acceptor.next().await else { return };
        let connection = Connection::new(port::address_of(from, number), arrival, expiry, shared.clone());
        newcomers.spawn(from.ip(), connection.serve(from.ip(), stream));
    }
}
