//! A lane's end of its TCP connections. The lane reads and writes it much like its UDP socket, and never blocks.

use std::collections::hash_map::Entry;
use std::net::{IpAddr, SocketAddr, SocketAddrV6};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use net::Bell;
use relay::{MAX_READ_TIME, Relay};
use rustc_hash::FxHashMap;
use tokio::sync::{mpsc, oneshot, watch};
use wire::{CallId, Instant};

use crate::clock::Clock;
use crate::tcp;

/// Length of the queue from a lane to one connection's task: about one key frame.
const WAITING_OUTPUT: usize = 128;

/// Beyond this many connections, a call loses those at which it no longer has a party.
const MOST_FOR_A_CALL: usize = 16;

/// A datagram for a client, between when the lane sent it and when it expires.
pub(super) type Output = (Instant, Vec<u8>, Instant);

/// The address by which a lane knows connection `number`, which is not zero. It is the client's own address, so that
/// per-network limits apply, with the number as its IPv6 flow label. A UDP peer's address never has a flow label.
pub(super) fn address_of(client: SocketAddr, number: u32) -> SocketAddr {
    let ip = match client.ip() {
        IpAddr::V4(ip) => ip.to_ipv6_mapped(),
        IpAddr::V6(ip) => ip,
    };
    SocketAddrV6::new(ip, client.port(), number, 0).into()
}

/// The call that a new connection says it is for, and where to say that this is true.
pub(super) type Claim = (CallId, watch::Sender<bool>);

/// The lane's handle to a connection. Dropping it closes the connection, even one that is blocked in a write.
struct Open {
    output: mpsc::Sender<Output>,
    _hold: oneshot::Sender<()>,
}

/// A lane's datagrams from connections, each with the earliest that it can have arrived.
type Inlet = tcp::Inlet<(Instant, SocketAddr), (SocketAddr, Open, Claim)>;

/// The queue through which connections send input to one lane.
#[derive(Clone)]
pub(crate) struct Entrance {
    inlet: Arc<Inlet>,
    dropped: Arc<AtomicU64>,
}

impl Entrance {
    /// Counts datagrams of this lane's that a connection could not write in time.
    pub(super) fn note_dropped(&self, count: u64) {
        if count > 0 {
            self.dropped.fetch_add(count, Relaxed);
        }
    }

    /// Registers a connection, and returns the queue of what the lane sends to its `address`, and word of its end.
    pub(super) async fn open(
        &self,
        address: SocketAddr,
        claim: Claim,
    ) -> (mpsc::Receiver<Output>, oneshot::Receiver<()>) {
        let (output, to_write) = mpsc::channel(WAITING_OUTPUT);
        let (_hold, is_dismissed) = oneshot::channel();
        self.inlet.open((address, Open { output, _hold }, claim)).await;
        (to_write, is_dismissed)
    }

    /// A datagram counts as media if its connection `is_proven`.
    pub(super) async fn deliver(&self, arrived: Instant, from: SocketAddr, datagram: &[u8], is_proven: bool) {
        self.inlet.deliver((arrived, from), datagram, is_proven).await;
    }
}

pub(crate) struct Port {
    inlet: Arc<Inlet>,
    /// The lane's last turn has left input unread.
    pub has_more: bool,
    lag: tcp::Lag,
    connections: FxHashMap<SocketAddr, Open>,
    claims: FxHashMap<SocketAddr, Claim>,
    /// The connections with a claim that have been heard since the last review.
    heard: Vec<SocketAddr>,
    proven: FxHashMap<CallId, Vec<SocketAddr>>,
    dropped: Arc<AtomicU64>,
}

impl Port {
    /// The port of a lane whose thread is woken by `bell`.
    pub fn new(bell: Arc<Bell>) -> (Self, Entrance) {
        let (lag, connections, claims, heard, proven) = Default::default();
        let entrance = Entrance { inlet: Inlet::new(bell), dropped: Arc::default() };
        let Entrance { inlet, dropped } = entrance.clone();
        (Self { inlet, has_more: false, lag, connections, claims, heard, proven, dropped }, entrance)
    }

    /// How many datagrams its connections have dropped since this was last asked.
    pub fn take_dropped(&self) -> u64 {
        self.dropped.swap(0, Relaxed)
    }

    /// Gives the lane's `relay` the datagrams that wait, for as long as a lane may read. What is left is its backlog. Returns
    /// how many there were, and their bytes.
    pub fn receive(&mut self, clock: Clock, relay: &mut Relay) -> (usize, usize) {
        let (inlet, until, mut count, mut bytes) = (self.inlet.clone(), clock.now() + MAX_READ_TIME, 0, 0);
        self.has_more = loop {
            let taken = inlet.take(|chunk| {
                chunk.opened.drain(..).for_each(|(address, open, claim)| self.add(address, open, claim));
                if chunk.is_mostly_media() {
                    self.lag.note(clock.now(), chunk.lag);
                }
                let datagrams = chunk.frames().map(|((arrived, from), datagram)| {
                    self.heard.extend(self.claims.contains_key(&from).then_some(from));
                    (count, bytes) = (count + 1, bytes + datagram.len());
                    (arrived, from, datagram)
                });
                relay.handle_datagrams(clock.now(), datagrams);
            });
            let has_more = taken.is_some_and(|((), has_more)| has_more);
            if !has_more || clock.now() >= until {
                break has_more;
            }
        };
        if self.has_more {
            relay.note_backlog(clock.now());
        }
        self.lag.standing(clock.now()).into_iter().for_each(|lag| relay.note_embedded_backlog(lag));
        (count, bytes)
    }

    /// Queues a datagram for a connection. Returns false if the connection is gone or its queue is full.
    pub fn send(&self, now: Instant, to: SocketAddr, datagram: &[u8], expires: Instant) -> bool {
        self.connections
            .get(&to)
            .is_some_and(|it| it.output.try_send((now, datagram.to_vec(), expires)).is_ok())
    }

    /// Charges each new connection to its call, once that `has_party_at` its address.
    pub fn review(&mut self, has_party_at: impl Fn(CallId, SocketAddr) -> bool) {
        for address in self.heard.drain(..) {
            let Entry::Occupied(claim) = self.claims.entry(address) else { continue };
            if !has_party_at(claim.get().0, address) {
                continue;
            }
            let (call, is_proven) = claim.remove();
            is_proven.send_replace(true);
            let all = self.proven.entry(call).or_default();
            all.push(address);
            if all.len() > MOST_FOR_A_CALL {
                for left in all.extract_if(.., |&mut it| !has_party_at(call, it)) {
                    self.connections.remove(&left);
                }
            }
        }
    }

    /// Adds a connection. Closed ones are removed whenever the table is full.
    fn add(&mut self, address: SocketAddr, open: Open, claim: Claim) {
        if self.connections.len() == self.connections.capacity() {
            self.connections.retain(|_, it| !it.output.is_closed());
            self.claims.retain(|address, _| self.connections.contains_key(address));
            self.proven.retain(|_, all| all.iter().any(|address| self.connections.contains_key(address)));
            self.connections.reserve(self.connections.len());
        }
        self.connections.insert(address, open);
        self.claims.insert(address, claim);
    }
}

#[cfg(test)]
mod tests {
    use relay::Setup;
    use wire::{Directory, Identity, Member, Outbox, Rate, RelayId, Secret, Site, SiteId, Span};

    use super::*;

    fn lone_relay(now: Instant) -> Relay {
        let (id, secret, rate) =
            (RelayId { site: SiteId(0), index: 0 }, Secret([1; 32]), Rate::from_mbps(1.0));
        let identity = Identity::new(&secret);
        let member = Member::new(([127, 0, 0, 1], 7_400).into(), &identity, rate);
        let sites = [(id.site, Site::new("london", [(0, member)].into()))].into_iter().collect();
        let (directory, fleet_secrets) = (Directory::new(sites, rate).into(), vec![secret]);
        let (lane, policy, unix_time, seed) = Default::default();
        Relay::new(now, Setup { id, lane, identity, directory, fleet_secrets, policy, unix_time, seed })
    }

    #[tokio::test]
    async fn a_lane_is_overloaded_while_its_connections_thread_is_behind_with_calls_and_not_with_strangers() {
        let (clock, from) = (Clock::start(), address_of(([192, 0, 2, 1], 5_000).into(), 1));
        for (lag, is_proven, is_overloaded) in [(0, true, false), (60, false, false), (60, true, true)] {
            let ((mut port, entrance), mut relay) =
                (Port::new(Bell::new().unwrap().into()), lone_relay(clock.now()));
            tcp::fall_behind(Span::from_secs(lag));
            let arrived = clock.now();
            entrance.deliver(arrived, from, &[0x80; 100], is_proven).await;
            port.receive(clock, &mut relay);
            relay.advance(clock.now(), &mut Outbox::default());
            port.receive(clock, &mut relay);
            let now = clock.now();
            relay.advance(now, &mut Outbox::default());
            assert_eq!(relay.pulse(now).load.overloaded, is_overloaded);
        }
    }
}
