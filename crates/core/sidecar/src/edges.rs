//! A party's ICE towards the overlay.
//!
//! As libwebrtc does when it gets no nomination, it checks every candidate, and sends to the one that last sent it
//! data. So the relays elect its edge, and a standby takes over by sending. Unlike libwebrtc it never forgets a candidate.

use std::net::SocketAddr;

use rtp::RecentPackets;
use wire::access::Reason;
use wire::{Instant, Span};

use crate::probe::{PATIENCE, Probe};
use crate::request::MOST_CANDIDATES;
use crate::stun::{Answer, Binding, Role, Signer};
use crate::{Context, Side};

/// The time between the first checks of two candidates (Ta of RFC 8445), so that the best usually answers first.
const PACING: Span = Span::from_millis(20);

/// The first wait for an answer. It is above the RTT to a neighbouring site.
const RETRANSMISSION: Span = Span::from_millis(250);

/// Only the answer to a check tells of a refusal. So until the call is admitted, one candidate is checked this often.
const WAITING_INTERVAL: Span = Span::from_millis(500);

/// The most SSRCs remembered, and the least time between the checks that new ones cause.
const MOST_STREAMS: usize = 64;
const STREAM_CHECK_SPACING: Span = Span::from_millis(10);

/// A server resends a packet, after a NACK, within this time.
const RESENT_WITHIN: Span = Span::from_secs(2);

pub struct Edges {
    /// Best first.
    candidates: Vec<Probe>,
    signer: Signer,
    /// A packet of the other party has come. A bid shows less: an edge may send one while the call still waits.
    pub is_admitted: bool,
    /// The candidate that last sent data.
    edge: Option<usize>,
    /// When data or a challenge last came from it.
    heard: Instant,
    /// The reason in the last answer, if that was a refusal.
    refusal: Option<String>,
    /// The SSRCs that have been sent to this edge, and when the last was added.
    streams: (Vec<u32>, Instant),
    /// The packets that each edge has lately been sent.
    sent: Vec<(SocketAddr, RecentPackets)>,
}

impl Edges {
    /// `edge` is where the party was before a restart.
    pub fn new(now: Instant, signer: Signer, addresses: &[SocketAddr], edge: Option<SocketAddr>) -> Self {
        let unlisted = edge.filter(|it| !addresses.contains(it));
        let candidates = addresses.iter().chain(&unlisted).map(|&it| Probe::new(it, now)).collect();
        let mut edges = Self {
            candidates,
            signer,
            is_admitted: false,
            edge: None,
            heard: now,
            refusal: None,
            streams: Default::default(),
            sent: Vec::new(),
        };
        edges.edge = edge.and_then(|it| edges.find(it));
        edges.check_all(now);
        edges
    }

    /// Takes a new credential. Of the candidates that it does not list, the edge stays, and so do those that answer.
    pub fn renew(&mut self, now: Instant, signer: Signer, addresses: &[SocketAddr]) {
        let old = std::mem::replace(self, Self::new(now, signer, addresses, self.edge()));
        (self.is_admitted, self.sent) = (old.is_admitted, old.sent);
        for probe in old.candidates {
            match self.find(probe.address) {
                Some(index) => self.candidates[index].answered = probe.answered,
                None if probe.is_answering(now) && self.candidates.len() < MOST_CANDIDATES => {
                    self.candidates.push(probe);
                }
                None => {}
            }
        }
    }

    /// Begins a check of each candidate in turn, and of the edge at once.
    pub fn check_all(&mut self, now: Instant) {
        for (index, probe) in self.candidates.iter_mut().enumerate() {
            probe.begin_at(if self.edge == Some(index) { now } else { now + PACING * index as u64 });
        }
    }

    pub fn edge(&self) -> Option<SocketAddr> {
        self.edge.map(|index| self.candidates[index].address)
    }

    /// Where media goes: to the edge while it shows any life, and otherwise to the best candidate that answers.
    pub fn target(&self, now: Instant) -> Option<SocketAddr> {
        let edge = self.edge.map(|index| &self.candidates[index]).filter(|it| it.has_consent(now));
        let alive = edge.filter(|it| now < self.heard + PATIENCE || it.is_answering(now));
        alive.or_else(|| self.answering(now).next()).or(edge).map(|it| it.address)
    }

    /// The [target](Self::target), unless it has left a check and its repeat unanswered.
    pub fn prompt_target(&self, now: Instant) -> Option<SocketAddr> {
        let mut prompt = self.answering(now).filter(|it| it.waited() <= Some(RETRANSMISSION));
        self.target(now).filter(|&target| prompt.any(|it| it.address == target))
    }

    pub fn answering(&self, now: Instant) -> impl Iterator<Item = &Probe> {
        self.candidates.iter().filter(move |it| it.is_answering(now))
    }

    pub fn refusal(&self) -> Option<&str> {
        self.refusal.as_deref()
    }

    pub fn is_denied(&self) -> bool {
        self.refusal() == Some(Reason::Denied.name())
    }

    /// Takes a denial that an earlier run was told of.
    pub fn restore_denial(&mut self) {
        self.refusal = Some(Reason::Denied.name().into());
    }

    /// A new call that is refused is over, as a browser's is. One that was admitted keeps trying.
    pub fn has_given_up(&self) -> bool {
        self.refusal.is_some() && !self.is_admitted
    }

    /// Notes a datagram that is not STUN, and says whether it is of this call.
    ///
    /// A relay answers no check from an address at which it still serves another call, so its consent shows that.
    pub fn on_data(&mut self, cx: &mut Context, from: SocketAddr) -> bool {
        let sender = self.find(from).filter(|&index| self.candidates[index].has_consent(cx.now));
        if sender.is_none() {
            return false;
        }
        if self.edge != sender {
            cx.counters.moves += u64::from(self.edge.is_some());
            (self.edge, cx.has_changed) = (sender, true);
            self.streams.0.clear();
        }
        self.heard = cx.now;
        true
    }

    /// Whether a `packet` that is to go `to` one edge has gone to another. If not, it is remembered. An edge drops copies
    /// only of what it has had itself.
    pub fn went_elsewhere(&mut self, now: Instant, to: SocketAddr, packet: &[u8]) -> bool {
        self.sent.retain(|(edge, sent)| *edge == to || !sent.is_idle(now));
        if rtp::position(packet).is_none() {
            return false;
        } else if self.sent.iter().any(|(edge, sent)| *edge != to && sent.contains(packet)) {
            return true;
        }
        match self.sent.iter_mut().find(|(edge, _)| *edge == to) {
            Some((_, sent)) => sent.insert(now, packet),
            None => self.sent.push_mut((to, RecentPackets::new(RESENT_WITHIN))).1.insert(now, packet),
        };
        false
    }

    /// Follows the first packet of a stream with a check. An SFU may send one SSRC in many calls, and until its next check
    /// the edge would take this party for another of those, to which a NAT has given its address.
    pub fn note_stream(&mut self, cx: &mut Context, to: SocketAddr, ssrc: u32) {
        let (known, added) = &mut self.streams;
        if !known.contains(&ssrc) && cx.now >= *added + STREAM_CHECK_SPACING {
            known.truncate(MOST_STREAMS - 1);
            known.insert(0, ssrc);
            *added = cx.now;
            let id = cx.transaction();
            cx.send(Side::Overlay, to, &self.signer.check(id, Role::Controlled));
        }
    }

    /// The echo of a `challenge` of so many `bytes`, if that is from a candidate and is to be answered.
    pub fn on_challenge(
        &mut self,
        now: Instant,
        from: SocketAddr,
        challenge: &Binding,
        bytes: usize,
    ) -> Option<Vec<u8>> {
        let index = self.find(from)?;
        let echo = self.signer.echo(challenge, from).filter(|it| it.len() <= bytes)?;
        if self.edge == Some(index) {
            self.heard = now;
        }
        Some(echo)
    }

    /// Handles any other STUN. Returns nothing if it is not from a candidate.
    pub fn on_answer(&mut self, cx: &mut Context, from: SocketAddr, message: &Binding) -> Option<()> {
        let index = self.find(from)?;
        if !self.has_given_up() && self.candidates[index].awaits(message.id()) {
            let refusal = match self.signer.read(message)? {
                Answer::Success => None,
                Answer::Refusal(reason) => Some(reason),
                Answer::RoleConflict => return None,
            };
            self.candidates[index].on_answer(cx, refusal.is_none());
            cx.counters.refused += u64::from(refusal.is_some() && self.refusal.is_none());
            // A denial of the other party ends even an admitted call.
            if refusal.as_deref() == Some(Reason::Denied.name()) {
                (cx.has_changed, self.is_admitted) = (true, false);
            }
            self.refusal = refusal;
            if !self.is_admitted && self.target(cx.now) == Some(from) {
                self.candidates[index].begin_at(cx.now + WAITING_INTERVAL);
            }
        }
        Some(())
    }

    pub fn advance(&mut self, cx: &mut Context) {
        if self.has_given_up() {
            return;
        }
        for probe in &mut self.candidates {
            if let Some(id) = probe.poll(cx, RETRANSMISSION) {
                cx.send(Side::Overlay, probe.address, &self.signer.check(id, Role::Controlled));
            }
        }
    }

    pub fn deadline(&self) -> Instant {
        let next = self.candidates.iter().map(|it| it.due).min();
        next.filter(|_| !self.has_given_up()).unwrap_or(Instant::NEVER)
    }

    fn find(&self, address: SocketAddr) -> Option<usize> {
        self.edge
            .into_iter()
            .chain(0..self.candidates.len())
            .find(|&it| self.candidates[it].address == address)
    }
}
