//! A model of a stock WebRTC client that has only the minting service's TURN servers, as the scenario format describes
//! it. It behaves as Chromium does when no direct path works, and shares no code with the server.
//!
//! - `agent`: ICE, with an `allocation` at each URL, a `checklist` and its `pair`s
//! - `dtls`: the handshake, whose end is how a party learns that it is admitted
//! - `signalling`: how the two parties learn of each other's candidates
//! - `framing` and `via`: how a packet goes to a server, and from which socket
//! - `toll`: what a last mile did to each packet, for the judge

mod agent;
mod allocation;
mod checklist;
pub(crate) mod dtls;
mod framing;
mod pair;
pub(crate) mod signalling;
pub(crate) mod toll;
pub(crate) mod via;

use std::collections::VecDeque;
use std::net::SocketAddr;

use caller::{EndReason, Event, Placement, Stream, Summary};
use scenario::Transport;
use wire::access::{Reason, Refusal};
use wire::{Instant, Outbox, Span};

use self::agent::Agent;
use self::dtls::{Dtls, Version};
use self::signalling::Message;
use crate::webrtc::srtp::{Opened, Srtp};

/// The app gives up on a call that has not connected in this time, since it is not told of a refusal. Admission decides
/// within 6 s.
pub const PATIENCE: Span = Span::from_secs(8);

/// The app restarts ICE when its call is disconnected, and again at this interval.
const RESTART_EVERY: Span = Span::from_secs(5);

/// It gives the call up once that has lasted this long: as long as consent does (RFC 7675).
const LONGEST_DISCONNECTION: Span = Span::from_secs(30);

/// What the minting service gives a client.
#[derive(Clone, Debug)]
pub struct IceServers {
    /// Each has a URL for UDP and one for TCP. The relays' names are for reports only.
    pub servers: Vec<(String, SocketAddr)>,
    /// Their floating addresses, if they have any, which are then those for UDP.
    pub floating: Vec<SocketAddr>,
    /// Its user name.
    pub username: String,
    /// Its password.
    pub password: String,
}

impl IceServers {
    /// Every address, with the name of the relay that usually has it.
    pub(crate) fn named(&self) -> impl Iterator<Item = (&String, SocketAddr)> {
        let floating = self.servers.iter().zip(&self.floating).map(|((name, _), address)| (name, *address));
        self.servers.iter().map(|(name, address)| (name, *address)).chain(floating)
    }
}

/// One party. It reports what happens to it as the caller library would: it is admitted when it shows as `connected`.
pub struct TurnClient {
    agent: Agent,
    dtls: Dtls,
    srtp: Srtp,
    /// Its servers, and the other party's site, for its reports only.
    names: (Vec<(String, SocketAddr)>, String),
    /// The server that it last reported as its edge.
    reported: Option<SocketAddr>,
    /// When it joined, or was last seen to be connected.
    connected: Instant,
    next_restart: Instant,
    events: VecDeque<Event>,
    summary: Summary,
    has_ended: bool,
}

impl TurnClient {
    /// A party that joins `now`. The one that answers gathers its candidates when the offer comes.
    pub(crate) fn new(
        now: Instant,
        servers: IceServers,
        (transport, version): (Transport, Version),
        far_site: &str,
        is_offerer: bool,
        seed: u64,
    ) -> Self {
        let names =
            (servers.named().map(|(name, address)| (name.clone(), address)).collect(), far_site.into());
        let mut agent = Agent::new(servers, transport, is_offerer, seed);
        if is_offerer {
            agent.restart(now);
        }
        Self {
            agent,
            dtls: Dtls::new(version, !is_offerer, seed),
            srtp: Srtp::new(seed),
            names,
            reported: None,
            connected: now,
            next_restart: now,
            events: VecDeque::new(),
            summary: Summary::default(),
            has_ended: false,
        }
    }

    /// Takes a datagram.
    pub fn handle_datagram(&mut self, now: Instant, from: SocketAddr, datagram: &[u8]) {
        self.agent.handle_datagram(now, from.into(), datagram, |packet| {
            self.dtls.handle(now, packet);
            match self.srtp.open(packet) {
                Some(Opened::New(stream, payload)) => {
                    self.events.push_back(Event::Media { stream, payload: payload.to_vec(), sent_at: now });
                }
                Some(Opened::Repeat) => self.summary.duplicates_dropped += 1,
                None => {}
            }
        });
        // Its end must wait for its next turn, in which it can still send.
        if let Some(server) = self.agent.server().filter(|_| self.dtls.is_connected()) {
            self.on_connected(now, server);
        }
    }

    /// Takes a message from the other party.
    pub(crate) fn handle_message(&mut self, now: Instant, message: Message) {
        match message {
            _ if self.has_ended => {}
            Message::Description { generation, seed } => {
                self.agent.on_description(now, generation, seed);
                self.next_restart = now + RESTART_EVERY;
            }
            Message::Candidate(candidate) => self.agent.on_candidate(now, candidate),
            Message::Goodbye => self.give_up(now),
        }
    }

    /// The next message for the other party.
    pub(crate) fn poll_message(&mut self) -> Option<Message> {
        self.agent.messages.pop_front()
    }

    /// Its host has moved to another network. That ends its sockets, and the app restarts ICE at once.
    pub fn change_network(&mut self, now: Instant) {
        if !self.has_ended {
            self.agent.lose_sockets();
            self.restart(now);
        }
    }

    /// Sends a packet, once.
    pub fn send_media(&mut self, now: Instant, stream: Stream, payload: &[u8]) {
        let mut packet = Vec::new();
        self.srtp.seal(now, stream, payload, &mut packet);
        self.agent.send(now, &packet);
    }

    /// Closes its connection, which gives its allocations back.
    pub fn hang_up(&mut self, now: Instant) {
        self.end(now, EndReason::HungUp);
    }

    /// Does what is due, and writes out what there is to send.
    pub fn advance(&mut self, now: Instant, out: &mut Outbox) {
        self.agent.advance(now);
        if self.agent.server().is_some()
            && let Some(flight) = self.dtls.poll(now)
        {
            self.agent.send(now, &flight);
        }
        self.review(now);
        self.agent.outbox.iter().for_each(|(to, datagram)| out.push(to, datagram));
        self.agent.outbox.clear();
    }

    /// When [`Self::advance`] is next needed.
    pub fn deadline(&self) -> Instant {
        let own = match (self.agent.server(), self.reported) {
            _ if !self.agent.outbox.is_empty() => return Instant(0),
            _ if self.has_ended => return Instant::NEVER,
            (Some(_), Some(_)) => self.dtls.deadline(),
            (Some(_), None) => self.dtls.deadline().min(self.connected + PATIENCE),
            (None, None) => self.connected + PATIENCE,
            (None, Some(_)) => self.next_restart,
        };
        own.min(self.agent.deadline())
    }

    /// The next thing that has happened to it.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// Its totals. Only the repeats are counted: it can't tell that a packet is late.
    pub fn summary(&self) -> Summary {
        self.summary
    }

    /// What the app does about the state of its connection.
    fn review(&mut self, now: Instant) {
        let is_over = match (self.agent.server().filter(|_| self.dtls.is_connected()), self.reported) {
            _ if self.has_ended => return,
            (Some(server), _) => return self.on_connected(now, server),
            (None, None) => now >= self.connected + PATIENCE || self.agent.has_failed(),
            (None, Some(_)) => now >= self.connected + LONGEST_DISCONNECTION,
        };
        if is_over {
            self.agent.messages.push_back(Message::Goodbye);
            self.give_up(now);
        } else if self.reported.is_some() && now >= self.next_restart {
            self.restart(now);
        }
    }

    /// It is not told its path, so it reports the direct one.
    fn on_connected(&mut self, now: Instant, server: SocketAddr) {
        let (before, (servers, far_site)) = (self.reported.replace(server), &self.names);
        self.connected = now;
        let Some((edge, _)) = servers.iter().find(|it| it.1 == server && before != Some(server)) else {
            return;
        };
        let mut path = vec![edge.rsplit_once('/').map_or("", |(site, _)| site).to_owned(), far_site.clone()];
        path.dedup();
        let placement = Placement { edge: edge.clone(), standby: None, path, backup: None };
        self.events.push_back(if before.is_none() {
            Event::Admitted(placement)
        } else {
            Event::Route(placement)
        });
    }

    fn restart(&mut self, now: Instant) {
        self.agent.restart(now);
        self.next_restart = now + RESTART_EVERY;
    }

    /// A call that never connected counts as refused, whatever the cause: its user can't tell.
    fn give_up(&mut self, now: Instant) {
        if self.reported.is_some() {
            return self.end(now, EndReason::Lost);
        }
        self.events.push_back(Event::Refused(Refusal { reason: Reason::Capacity, retry_after: Span::ZERO }));
        self.end(now, EndReason::Refused);
    }

    fn end(&mut self, now: Instant, reason: EndReason) {
        if !std::mem::replace(&mut self.has_ended, true) {
            if self.dtls.is_connected() {
                self.agent.send(now, &self.dtls.close());
            }
            self.agent.close(now);
            self.summary.reason = reason;
            self.events.push_back(Event::Ended(self.summary));
        }
    }
}
