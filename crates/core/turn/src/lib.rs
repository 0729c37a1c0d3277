//! STUN and TURN (RFC 8489, RFC 8656) as a state machine: no sockets, clocks or threads.
//!
//! Feed a [`Server`] what arrives from clients, from peers and from the edge. Then, and at its deadline, call
//! [`Server::advance`]. It does its I/O through the [`Sockets`] that it is given.
//!
//! A relay runs one for each core. Each has its own clients, and they share their [`Commons`].
//!
//! - `authenticator` checks credentials and their `terms`, and rate-limits replies to clients that have none.
//! - `requests` creates and refreshes each `allocation`, on a port from `ports`.
//! - `relaying` forwards data, directly or over the overlay as `peers` decides. Each client's `routes` keep the decision.
//! - `shedding` says what an overloaded lane may drop unread.
//! - `presence` finds that a client has left its address.
//! - `users` enforces each user's quotas, and `direct` shares the rate for peers outside the fleet.
//! - `room` keeps ICE away from a relay that has no bandwidth left.
//! - `overlay` turns two allocations of the fleet into the two parties of a call.
//! - `handover` copies allocations to the heir of a floating address, and carries on those of its former holder.

mod allocation;
mod authenticator;
mod by_port;
mod commons;
mod complaints;
mod counters;
mod direct;
mod handover;
mod message;
mod overlay;
mod peers;
mod ports;
mod presence;
mod relaying;
mod requests;
mod room;
mod routes;
mod server_list;
mod settings;
mod shedding;
mod terms;
mod users;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;
use stun_types::message::{Message, MessageClass};
use turn_types::channel::ChannelData;
use turn_types::message::SEND;
use wire::access::Down;
use wire::embedded::{Batch, Item, Spare, ToEdge};
use wire::prefetch::{Pass, Pipeline, Way};
use wire::{CallId, Instant, Kind, Span, WallClock};

use crate::allocation::Allocations;
pub use crate::authenticator::password;
use crate::authenticator::{Authenticator, Login};
pub use crate::commons::Commons;
pub use crate::complaints::Complaint;
use crate::complaints::Complaints;
pub use crate::counters::{Counters, Population};
use crate::handover::Handover;
pub use crate::message::{MAX_PAYLOAD, framed_length};
use crate::overlay::{News, Overlay};
use crate::peers::Peers;
pub use crate::peers::is_public;
pub use crate::server_list::servers_for;
pub use crate::settings::{Rules, Settings};
pub use crate::terms::{Terms, renew};

/// The most requests that wait while a server catches up, and the longest. Each connection has one at a time.
const MOST_WAITING: (usize, usize) = (4_096, 1_024);

/// A relay that is told to stop waits this long for allocations that have not been used, since their calls may be ringing.
const RINGING: Span = Span::from_secs(30);

const FROM_CLIENTS: Pipeline = Pipeline { way: Way::In, depth: 3, stride: 1 };
const TO_CLIENTS: Pipeline = Pipeline { way: Way::Out, depth: 4, stride: 1 };

/// A client, identified by its transport address and connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Client {
    /// Its address, as the server sees it.
    pub address: SocketAddr,
    /// The shell's number for its TCP or TLS connection, never used twice. There is none over UDP.
    pub connection: Option<u64>,
}

/// The factor of [`worker_of`]: 2^32 divided by the golden ratio.
pub const WORKER_HASH: u32 = 0x9e37_79b1;

/// Which of so many `workers` serves a `client` on UDP. It is the same on every host, and simple enough for a socket's filter.
pub fn worker_of(client: SocketAddr, workers: u8) -> u8 {
    let end = match client {
        SocketAddr::V4(it) => it.ip().to_bits(),
        SocketAddr::V6(it) => it.ip().to_bits() as u32,
    };
    (((end ^ u32::from(client.port())).wrapping_mul(WORKER_HASH) >> 16) % u32::from(workers)) as u8
}

/// The I/O that the server needs from its shell. None of it may block, and whatever can't be sent is dropped.
pub trait Sockets {
    /// Starts to listen at a relayed port, unless another program has it.
    fn open(&mut self, port: u16) -> bool;
    /// Has a port that is open listen at the relay's second address too, which is of IPv6.
    fn open_second(&mut self, _port: u16) -> bool {
        false
    }
    /// Stops listening at a relayed port.
    fn close(&mut self, port: u16);
    /// Sends one whole message to a client.
    fn send_to_client(&mut self, client: Client, message: &[u8]);
    /// The same for a peer's packet, in `parts` to be joined. It must not leave the host once it `expires`.
    fn relay_to_client(&mut self, client: Client, parts: &[&[u8]], expires: Instant);
    /// Sends a datagram from a relayed port.
    fn send_to_peer(&mut self, port: u16, peer: SocketAddr, datagram: &[u8]);
    /// Gives a datagram for one of the relay's ports to [`Server::handle_peer`] of the other workers.
    fn pass_to_workers(&mut self, port: u16, from: SocketAddr, datagram: &[u8]);
}

/// One worker of a relay's TURN server.
pub struct Server {
    rules: Rules,
    authenticator: Authenticator,
    peers: Peers,
    allocations: Allocations,
    overlay: Overlay,
    commons: Arc<Commons>,
    wall_clock: WallClock,
    random: ChaCha20Rng,
    /// Whether it has been told to stop, and whether the operator has drained its relay.
    is_draining: bool,
    is_drained: bool,
    is_catching_up: bool,
    /// The requests that have come over TCP meanwhile, which their clients will not repeat (RFC 8489, section 6.2.2).
    waiting: BTreeMap<u64, (Client, Vec<u8>)>,
    current_until: Instant,
    /// When it next asks its lane what that has left.
    next_spare: Instant,
    handover: Handover,
    counters: Counters,
    complaints: Complaints,
    scratch: Vec<u8>,
}

impl Server {
    /// A server with no allocations. `unix_time` is the wall clock at `now`, in seconds; `seed` must be secret.
    pub fn new(
        now: Instant,
        unix_time: u64,
        settings: Settings,
        commons: Arc<Commons>,
        seed: [u8; 32],
    ) -> Self {
        let mut random = ChaCha20Rng::from_seed(seed);
        let peers = Peers::new(&settings);
        Self {
            authenticator: Authenticator::new(&settings, random.random()),
            allocations: Allocations::new(commons.last_port),
            overlay: Overlay::new(&settings, peers.own, commons.clone(), random.random()),
            peers,
            rules: settings.rules,
            commons,
            wall_clock: WallClock::read(now, unix_time),
            random,
            is_draining: false,
            is_drained: settings.directory.drained.has_relay(settings.relay),
            is_catching_up: false,
            waiting: BTreeMap::new(),
            current_until: Instant::NEVER,
            next_spare: now,
            handover: Handover::default(),
            counters: Counters::default(),
            complaints: Complaints::default(),
            scratch: Vec::new(),
        }
    }

    /// Applies reloaded settings, in which this relay's IP address and `ports` must be unchanged. Allocations outlive
    /// the secret that authenticated them, but not the denial of their user, or a demand for a signature that they lack.
    pub fn follow(&mut self, settings: Settings) {
        self.authenticator.follow(&settings);
        self.allocations.follow(|login| is_barred(&self.authenticator, &settings.rules, login));
        self.overlay.follow(&settings);
        self.peers.follow(&settings);
        self.is_drained = settings.directory.drained.has_relay(settings.relay);
        self.rules = settings.rules;
    }

    /// Says which `worker` this is, and how many `lanes` its relay runs. Until then it is the first, with one lane.
    pub fn set_place(&mut self, worker: u8, lanes: u8) {
        self.overlay.set_place(worker, lanes);
    }

    /// What waits for each lane's edge. A packet may be dropped, but a message must not be.
    pub fn outboxes(&mut self) -> &mut [Batch<ToEdge>] {
        self.overlay.outboxes()
    }

    /// Takes datagrams from clients on UDP, each with when it arrived. That is quicker than [one by one](Self::handle_client).
    ///
    /// While its lane is overloaded there is a `gate`, which says whether to drop a packet of a call that has waited so long,
    /// or a new party's check.
    pub fn handle_datagrams<'a>(
        &mut self,
        now: Instant,
        datagrams: impl Iterator<Item = (Instant, SocketAddr, &'a mut [u8])>,
        gate: Option<&impl Fn(Option<CallId>, Kind, Span) -> bool>,
        sockets: &mut dyn Sockets,
    ) {
        let messages =
            datagrams.map(|(arrived, address, it)| (arrived, Client { address, connection: None }, &*it));
        self.handle_messages(now, messages, gate, sockets);
    }

    /// The same for messages from any clients.
    pub fn handle_messages<'a>(
        &mut self,
        now: Instant,
        messages: impl Iterator<Item = (Instant, Client, &'a [u8])>,
        gate: Option<&impl Fn(Option<CallId>, Kind, Span) -> bool>,
        sockets: &mut dyn Sockets,
    ) {
        let find = |server: &Self, &(_, client, _): &(_, _, _)| server.allocations.port_of(client);
        self.overlay.set_overloaded(gate.is_some());
        FROM_CLIENTS.run_after(
            self,
            messages,
            (find, Self::find_pages),
            Self::prefetch,
            |server, (arrived, client, bytes)| {
                if !gate.is_some_and(|gate| {
                    server.drops_unread(now, client, bytes, |call, kind| gate(call, kind, now - arrived))
                }) {
                    server.handle_client(now, arrived, client, bytes, sockets)
                }
            },
        );
        self.overlay.set_overloaded(false);
    }

    /// Takes a datagram from a client, or one message cut from its stream by [`framed_length`].
    /// It may have been waiting in a socket since `sent_at`.
    pub fn handle_client(
        &mut self,
        now: Instant,
        sent_at: Instant,
        client: Client,
        bytes: &[u8],
        sockets: &mut dyn Sockets,
    ) {
        self.adopt_client(now, client.address);
        if let Ok(data) = ChannelData::parse(bytes) {
            return self.handle_channel_data(now, sent_at, client, &data, sockets);
        }
        let whole = bytes.first_chunk().and_then(|&head| framed_length(head)) == Some(bytes.len());
        match whole.then(|| Message::from_bytes(bytes)) {
            Some(Ok(message)) => match message.class() {
                MessageClass::Request if self.is_catching_up => {
                    let fits = self.waiting.len() < MOST_WAITING.0 && bytes.len() <= MOST_WAITING.1;
                    if let Some(connection) = client.connection.filter(|_| fits) {
                        self.waiting.insert(connection, (client, bytes.to_vec()));
                    }
                }
                MessageClass::Request => self.handle_request(now, client, &message, sockets),
                MessageClass::Indication if message.has_method(SEND) => {
                    self.handle_send(now, sent_at, client, &message, sockets);
                }
                // A Binding indication is only a NAT keepalive, and this server sends no requests, so it expects no
                // responses.
                _ => self.counters.unpermitted += u64::from(self.allocations.port_of(client).is_none()),
            },
            _ => self.handle_malformed(client, bytes, sockets),
        }
    }

    /// A client's connection has closed, and its allocation goes with it.
    pub fn handle_closed(&mut self, now: Instant, client: Client, sockets: &mut dyn Sockets) {
        client.connection.and_then(|connection| self.waiting.remove(&connection));
        if let Some(port) = self.allocations.port_of(client) {
            self.release(now, port, sockets);
        }
    }

    /// Takes all of a `batch` from the edge.
    pub fn handle_edge(&mut self, now: Instant, batch: &mut Batch<Down>, sockets: &mut dyn Sockets) {
        self.release_unleased(now, sockets);
        let find = |server: &Self, item: &Item<_>| server.overlay.port_of(item.leg());
        batch.drain_with(|items| {
            TO_CLIENTS.run_after(self, items, (find, Self::find_pages), Self::prefetch, |server, item| {
                match item {
                    Item::Message(it) => {
                        server.overlay.handle_signal(now, it.leg, it.message, &mut server.counters)
                    }
                    Item::Packet(packet, body) => server.handle_overlay(now, (now, packet), body, sockets),
                }
            })
        });
    }

    /// Reads one word of each large record that the packets of these `ports` will need. In a virtual machine a hint stalls
    /// until its page is found, but a short loop of reads finds several pages at once.
    fn find_pages(&self, ports: &[Option<u16>]) {
        self.allocations.find_pages(ports);
        self.overlay.find_pages(ports);
    }

    #[inline(always)]
    fn prefetch(&self, pass: Pass, port: u16) {
        self.allocations.prefetch(pass, port);
        self.overlay.prefetch(pass, port);
    }

    /// Runs the timers that are due. The shell must then empty the [outboxes](Self::outboxes).
    pub fn advance(&mut self, now: Instant, sockets: &mut dyn Sockets) {
        if self.attend_term(now, sockets) {
            self.run_timers(now, sockets);
        }
        self.write_records(now);
    }

    fn run_timers(&mut self, now: Instant, sockets: &mut dyn Sockets) {
        while !self.is_catching_up
            && let Some((_, (client, request))) = self.waiting.pop_first()
        {
            self.handle_client(now, now, client, &request, sockets);
        }
        while let Some(port) = self.allocations.next_due(now) {
            self.attend(now, port, sockets);
        }
        self.overlay.advance(now, &mut self.counters);
        while let Some((port, news)) = self.overlay.poll_news() {
            match news {
                News::Verdict => self.attend(now, port, sockets),
                // A client on TCP learns of the end at once, and dials again. One on UDP would only at that request.
                News::Silenced
                    if self.allocations.at(port).is_some_and(|it| it.client.connection.is_some()) =>
                {
                    self.counters.silenced += 1;
                    self.release(now, port, sockets);
                }
                News::Silenced => {}
                News::Hello(..) if self.allocations.at(port).is_none() => {}
                News::Hello(peer, hello) => self.hello(now, port, peer, &hello, sockets),
                News::Challenge(peer, ref payload) => {
                    self.deliver(now, port, peer, overlay::Packet { sent_at: now, payload }, sockets)
                }
            }
        }
    }

    /// When [`Self::advance`] is next needed.
    pub fn deadline(&self) -> Instant {
        match self.is_catching_up || self.waiting.is_empty() {
            true => self.deadline_in_term(self.allocations.deadline().min(self.overlay.deadline())),
            false => Instant(0),
        }
    }

    /// Sets whether its directory may be out of date. Meanwhile it answers no request. Clients on UDP ask again.
    pub fn set_catching_up(&mut self, is_catching_up: bool) {
        self.is_catching_up = is_catching_up;
    }

    /// Renews the lease on its directory. When that has run out, it makes no allocations.
    pub fn set_current_until(&mut self, until: Instant) {
        self.current_until = until;
    }

    /// Asks its `lane` for the bandwidth that is `spare`, if that is due. One server of each lane does, before it takes input.
    pub fn follow_lane(&mut self, now: Instant, lane: u8, spare: impl FnOnce() -> Option<Spare>) {
        if now >= self.next_spare {
            self.next_spare = now + room::TOLD_EVERY;
            let spare = spare();
            self.commons.room.lock().set_spare(lane, spare);
        }
    }

    /// Takes a new reading of the wall clock. Allocations outlive their credentials, so that ends none.
    pub fn set_wall_clock(&mut self, now: Instant, unix_time: u64) {
        self.wall_clock.set(now, unix_time);
    }

    /// Makes no more allocations, so that new clients go to their next server.
    pub fn drain(&mut self) {
        self.is_draining = true;
    }

    /// Whether its relay must go on, when it has `waited` so long to stop. A browser keeps allocations that it does not use.
    pub fn is_needed(&self, waited: Span) -> bool {
        self.allocations.iter().any(|it| waited < RINGING || !it.is_spare())
    }

    /// Whether `client` has an allocation.
    pub fn serves(&self, client: Client) -> bool {
        self.allocations.port_of(client).is_some()
    }

    /// A client whose credential was refused, and why, for the log. There are few of each kind.
    pub fn poll_complaint(&mut self) -> Option<(SocketAddr, Complaint)> {
        self.complaints.poll()
    }

    /// What has happened so far.
    pub fn counters(&self) -> Counters {
        self.counters
    }

    /// What it holds now.
    pub fn population(&self) -> Population {
        Population {
            allocations: (self.allocations.len() + self.unadopted()) as u64,
            calls: self.overlay.calls() as u64,
        }
    }
}

/// Whether an allocation that was made with `login` may not go on.
fn is_barred(authenticator: &Authenticator, rules: &Rules, login: &Login) -> bool {
    authenticator.is_denied(login) || (rules.signed_names && login.signer.is_none())
}
