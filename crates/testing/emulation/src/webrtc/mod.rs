//! A model of a stock WebRTC client, as the scenario format describes it. It knows nothing of Meshline but the
//! `ice` part of its credential, and shares no code with the edge.
//!
//! - `checks`: ICE, and the choice of the candidate to send to
//! - `handshake`: DTLS, whose end is how a party learns that it is admitted
//! - `server`: the ICE of a media server instead, which needs a sidecar
//! - `srtp`: media packets

mod checks;
pub(crate) mod handshake;
mod server;
pub(crate) mod srtp;

use std::collections::VecDeque;
use std::net::SocketAddr;

use caller::{EndReason, Event, Placement, Stream, Summary};
use wire::access::{Reason, Refusal};
use wire::{Credential, Instant, Outbox, Span};

use self::checks::Checks;
pub use self::checks::{CHECK_SPACING, Signer};
use self::handshake::Handshake;
pub use self::server::{ServerAgent, ServerKind};
use self::srtp::{Opened, Srtp};

/// One party. It reports what happens to it as the caller library would.
pub struct WebRtcClient {
    checks: Checks,
    /// If it is a server, this does its ICE, and `checks` only holds its candidate.
    server: Option<Box<ServerAgent>>,
    handshake: Handshake,
    srtp: Srtp,
    /// The names of its candidates, and of the other party's site, for its reports only.
    names: (Vec<String>, String),
    /// The candidate that it last reported as its edge.
    reported: Option<usize>,
    outbox: Outbox,
    events: VecDeque<Event>,
    summary: Summary,
    has_ended: bool,
}

impl WebRtcClient {
    /// A party that has just been given the other's description. The `credential` must have its `ice` part.
    pub fn new(now: Instant, credential: &Credential, far_site: &str, is_offerer: bool, seed: u64) -> Self {
        let ice = credential.ice.as_ref().expect("a WebRTC party's credential has an `ice` part");
        Self {
            checks: Checks::new(now, ice, is_offerer, seed),
            server: None,
            handshake: Handshake::new(!is_offerer),
            srtp: Srtp::new(seed),
            names: (credential.edges.iter().map(|edge| edge.name.clone()).collect(), far_site.into()),
            reported: None,
            outbox: Outbox::default(),
            events: VecDeque::new(),
            summary: Summary::default(),
            has_ended: false,
        }
    }

    /// Makes it a media server. Its credential's `ice` part must be the sidecar's.
    pub fn serving(self, agent: ServerAgent) -> Self {
        Self { server: Some(agent.into()), ..self }
    }

    /// Its own ufrag and password, which a page would give its edge.
    pub fn own_ice(&self) -> [String; 2] {
        self.checks.own_ice.clone()
    }

    /// Takes a datagram.
    pub fn handle_datagram(&mut self, now: Instant, from: SocketAddr, datagram: &[u8]) {
        let Some(candidate) = self.checks.candidate_at(from).filter(|_| !self.has_ended) else { return };
        if let [0..=3, ..] = datagram {
            return match &mut self.server {
                Some(server) => server.handle_stun(from, datagram, &mut self.outbox),
                None => self.checks.handle_stun(now, candidate, datagram, &mut self.outbox),
            };
        }
        self.checks.note_data(candidate);
        self.handshake.handle(now, datagram);
        self.report();
        match self.srtp.open(datagram) {
            Some(Opened::New(stream, payload)) => {
                self.events.push_back(Event::Media { stream, payload: payload.to_vec(), sent_at: now });
            }
            Some(Opened::Repeat) => self.summary.duplicates_dropped += 1,
            None => {}
        }
    }

    /// Sends a packet, once.
    pub fn send_media(&mut self, now: Instant, stream: Stream, payload: &[u8]) {
        if self.reported.is_some() && !self.handshake.is_done() {
            self.srtp.seal(now, stream, payload, &mut Vec::new());
        } else if let Some(edge) = self.edge().filter(|_| !self.has_ended) {
            self.outbox.write(edge, |packet| self.srtp.seal(now, stream, payload, packet));
        }
    }

    /// Begins a new handshake, as for a page that has been reloaded. Until that is done it numbers its packets, and sends none.
    pub fn restart_handshake(&mut self, is_offerer: bool) {
        self.handshake = Handshake::new(!is_offerer);
        self.srtp.forget();
    }

    /// Stops without a word, as a closed tab does.
    pub fn hang_up(&mut self) {
        self.end(EndReason::HungUp);
    }

    /// Does what is due, and writes out what there is to send.
    pub fn advance(&mut self, now: Instant, out: &mut Outbox) {
        if !self.has_ended {
            match &mut self.server {
                Some(server) => server.advance(now, self.checks.address(0), &mut self.outbox),
                None => self.checks.advance(now, &mut self.outbox),
            }
            if let Some(edge) = self.edge()
                && let Some(flight) = self.handshake.poll(now)
            {
                self.outbox.push(edge, &flight);
            }
            self.report();
        }
        if self.checks.is_refused() && !self.has_ended {
            self.events
                .push_back(Event::Refused(Refusal { reason: Reason::Capacity, retry_after: Span::ZERO }));
            self.end(EndReason::Refused);
        } else if self.checks.has_failed() {
            self.end(EndReason::Lost);
        }
        self.outbox.iter().for_each(|(to, datagram)| out.push(to, datagram));
        self.outbox.clear();
    }

    /// When [`Self::advance`] is next needed.
    pub fn deadline(&self) -> Instant {
        let next_check = self.server.as_ref().map_or_else(|| self.checks.deadline(), |it| it.deadline());
        match self.edge() {
            _ if !self.outbox.is_empty() => Instant(0),
            _ if self.has_ended => Instant::NEVER,
            Some(_) => next_check.min(self.handshake.deadline()),
            None => next_check,
        }
    }

    /// The next thing that has happened to it.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// Its totals. Only the repeats are counted: it can't tell that a packet is late.
    pub fn summary(&self) -> Summary {
        self.summary
    }

    /// The candidate that it sends to.
    pub fn edge(&self) -> Option<SocketAddr> {
        self.selected().map(|candidate| self.checks.address(candidate))
    }

    fn selected(&self) -> Option<usize> {
        self.server.as_ref().map_or_else(|| self.checks.selected(), |it| it.is_connected().then_some(0))
    }

    /// It is not told its path, so it reports the direct one.
    fn report(&mut self) {
        let selected = self.selected().filter(|_| self.handshake.is_done());
        let Some(candidate) = selected.filter(|_| selected != self.reported) else { return };
        let (edge, far_site) = (self.names.0[candidate].clone(), &self.names.1);
        let mut path = vec![edge.rsplit_once('/').map_or("", |(site, _)| site).to_owned(), far_site.clone()];
        path.dedup();
        let placement = Placement { edge, standby: None, path, backup: None };
        let is_first = self.reported.replace(candidate).is_none();
        self.events.push_back(if is_first { Event::Admitted(placement) } else { Event::Route(placement) });
    }

    fn end(&mut self, reason: EndReason) {
        if !std::mem::replace(&mut self.has_ended, true) {
            self.summary.reason = reason;
            self.events.push_back(Event::Ended(self.summary));
        }
    }
}
