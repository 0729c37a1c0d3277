//! The network thread, which runs the caller's state machine against its sockets.
//!
//! The caller knows each edge by one address. Below that, its datagrams take whichever transport works, and the edge
//! treats a change of transport like a change of network.
//!
//! - `race` chooses the transport to an edge, and `route` carries that out
//! - `udp` and `tls` are the sockets

mod race;
mod route;
mod tls;
mod udp;

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use mio::{Events, Poll, Token, Waker};
use wire::{CallId, Credential, EdgeHint, Instant, Outbox, framing};

use self::race::{Attempt, Transport};
use self::route::Route;
use self::udp::{LONGEST_READ, Socket};
use crate::shared::Shared;

/// Most reads before the timers run. It exceeds the real traffic that the buffer holds, so that after a pause the
/// edge's packets are read before liveness is checked. It also bounds how long a flood can delay the timers.
const READS_IN_A_ROW: usize = 4_096;

/// The sockets and probe messages that all routes share.
struct Sockets {
    poll: Poll,
    /// One socket for each address family that the edges have. They are bound to no address and connected to nothing,
    /// so they follow the device from network to network.
    udp: Vec<Socket>,
    /// The probe of a UDP address, its expected answer, and the probe of a TLS connection.
    ping: Vec<u8>,
    pongs: [Vec<u8>; 2],
    preface: Vec<u8>,
}

impl Sockets {
    /// Sends a datagram, and returns whether the device has a route to that address.
    fn send(&self, to: SocketAddr, datagram: &[u8]) -> bool {
        self.udp.iter().any(|socket| socket.is_ipv6 == to.is_ipv6() && socket.send(to, datagram))
    }
}

/// Adds a socket for each address family that `edges` have and `udp` lacks.
fn bind_missing(udp: &mut Vec<Socket>, edges: &[EdgeHint], poll: &Poll) -> io::Result<()> {
    let mut outcome = Ok(());
    for any in [IpAddr::from(Ipv4Addr::UNSPECIFIED), Ipv6Addr::UNSPECIFIED.into()] {
        let is_needed =
            edges.iter().flat_map(EdgeHint::udp).any(|address| address.is_ipv6() == any.is_ipv6());
        if is_needed && udp.iter().all(|socket| socket.is_ipv6 != any.is_ipv6()) {
            match Socket::bind(SocketAddr::new(any, 0), poll.registry()) {
                Ok(socket) => udp.push(socket),
                Err(error) => outcome = Err(error),
            }
        }
    }
    outcome
}

pub struct Network {
    sockets: Sockets,
    edges: Vec<EdgeHint>,
    /// They are only pinged, until the caller makes one an edge.
    spares: Vec<EdgeHint>,
    /// A route to each edge that the caller has sent to.
    routes: Vec<Route>,
    /// When any edge last answered a ping, and whether that was over IPv6.
    last_pong: Instant,
    prefers_ipv6: bool,
}

impl Network {
    pub fn open(credential: &Credential) -> io::Result<(Self, Waker)> {
        let (poll, edges, mut udp) = (Poll::new()?, credential.edges.clone(), Vec::new());
        if let Some(error) = bind_missing(&mut udp, &edges, &poll).err().filter(|_| udp.is_empty()) {
            return Err(error);
        }
        let waker = Waker::new(poll.registry(), Token(1))?;
        let mut nonce = [0; 4];
        aws_lc_rs::rand::fill(&mut nonce).expect("the system has a source of randomness");
        let [ping, pong] = trunk::ping_and_pong(u32::from_le_bytes(nonce));
        let pongs = [pong, trunk::busy_pong(u32::from_le_bytes(nonce))];
        let sockets =
            Sockets { poll, udp, ping, pongs, preface: framing::preface(CallId::named(&credential.call)) };
        Ok((
            Self {
                sockets,
                edges,
                spares: credential.spares.clone(),
                routes: Vec::new(),
                last_pong: Instant(0),
                prefers_ipv6: true,
            },
            waker,
        ))
    }

    /// Returns when the call is over.
    pub fn run(mut self, shared: &Shared) {
        let (mut ready, mut out) = (Events::with_capacity(16), Outbox::default());
        let mut buffer = vec![0; LONGEST_READ];
        loop {
            let drained = (0..READS_IN_A_ROW).any(|_| !self.receive(shared, &mut buffer));
            let mut inner = shared.lock();
            inner.caller.advance(shared.now(), &mut out);
            if !inner.caller.edges().eq(&self.edges) {
                self.set_edges(inner.caller.edges().cloned().collect());
            }
            // Send before publishing events, since an app that sees the last event may exit at once.
            self.send(shared.now(), &mut out);
            shared.publish(&mut inner);
            if inner.over {
                return;
            }
            let deadlines = self.routes.iter().map(|route| route.race.deadline());
            let sleep = deadlines.fold(inner.caller.deadline(), Ord::min) - shared.now();
            drop(inner);
            if drained {
                // A signal ends the sleep early, which does no harm.
                self.sockets.poll.poll(&mut ready, Some(sleep.into())).ok();
            }
        }
    }

    /// Takes the caller's present `edges`, and forgets the routes to any that are gone or have other addresses.
    fn set_edges(&mut self, edges: Vec<EdgeHint>) {
        let addresses =
            |edges: &[EdgeHint], to| edges.iter().find(|it| it.address == to).map(EdgeHint::addresses);
        self.routes.retain(|route| addresses(&edges, route.edge) == addresses(&self.edges, route.edge));
        // An edge in a family that the device lacks is only one more that does not answer.
        bind_missing(&mut self.sockets.udp, &edges, &self.sockets.poll).ok();
        self.edges = edges;
    }

    /// Reads each socket once. Says whether there may be more.
    fn receive(&mut self, shared: &Shared, buffer: &mut [u8]) -> bool {
        let hand_over = |edge, datagram: &mut [u8]| {
            let mut inner = shared.lock();
            inner.caller.handle_datagram(shared.now(), edge, datagram);
        };
        let mut has_more = false;
        for socket in &self.sockets.udp {
            let outcome = socket.receive(buffer);
            has_more |= !outcome.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock);
            let Ok((from, datagrams)) = outcome else { continue };
            let mut route = self.routes.iter_mut().find(|route| route.race.udp.contains(&from));
            for datagram in datagrams {
                match &mut route {
                    Some(route) if self.sockets.pongs.iter().any(|pong| pong == datagram) => {
                        route.on_answer(shared.now(), &self.sockets, Transport::Udp(from));
                        (self.last_pong, self.prefers_ipv6) = (shared.now(), from.is_ipv6());
                    }
                    Some(route) => {
                        route.race.on_heard(Transport::Udp(from));
                        hand_over(route.edge, datagram);
                    }
                    // A relay with several addresses may answer from another.
                    None => hand_over(from, datagram),
                }
            }
        }
        for route in &mut self.routes {
            let edge = route.edge;
            has_more |= route.receive(shared.now(), &self.sockets, buffer, |it| hand_over(edge, it));
        }
        has_more
    }

    fn send(&mut self, now: Instant, out: &mut Outbox) {
        for (to, datagram) in out.iter() {
            // The caller is measuring its RTT to this edge, which is that of the quicker address family.
            if trunk::is_ping(datagram) {
                let addresses = self
                    .edges
                    .iter()
                    .chain(&self.spares)
                    .filter(|edge| edge.address == to)
                    .flat_map(EdgeHint::udp);
                addresses.for_each(|address| _ = self.sockets.send(address, datagram));
                continue;
            }
            if self.routes.iter().all(|route| route.edge != to) {
                let edge = self.edges.iter().find(|edge| edge.address == to);
                self.routes.extend(edge.map(|edge| Route::new(edge, self.prefers_ipv6)));
            }
            if let Some(route) = self.routes.iter_mut().find(|route| route.edge == to) {
                route.send(now, &self.sockets, datagram);
            }
        }
        out.clear();
        for index in 0..self.routes.len() {
            for attempt in self.routes[index].race.poll(now, self.last_pong) {
                match attempt {
                    Attempt::Try(transport) => self.routes[index].attempt(now, &self.sockets, transport),
                    Attempt::AskWitnesses => self.ask_witnesses(now),
                }
            }
            self.routes[index].flush(now);
        }
    }

    /// Pings the edges in use over UDP, to find out whether UDP is blocked. Those in a race get pings anyway.
    fn ask_witnesses(&mut self, now: Instant) {
        for route in self.routes.iter_mut().filter(|it| it.race.is_wanted(now) && !it.race.is_racing()) {
            if let transport @ Transport::Udp(_) = route.race.current {
                route.attempt(now, &self.sockets, transport);
            }
        }
    }
}
