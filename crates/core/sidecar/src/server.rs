//! A party's ICE towards its server: a full agent (RFC 8445) with one candidate.
//!
//! It begins as the controlling agent, as an ICE-lite server needs, and gives way to a server that wants that role.
//! An address gets media only while it answers this agent's own checks. A check from it proves less, since its source may be forged.

use std::net::SocketAddr;

use wire::{IP_UDP_OVERHEAD, Instant, Span};

use crate::probe::Probe;
use crate::request::MOST_CANDIDATES;
use crate::stun::{Answer, Binding, Key, Role, Signer, TransactionId};
use crate::{Context, Side};

/// The first wait for an answer. The server is near, but ignores checks until it has the other party's description.
const RETRANSMISSION: Span = Span::from_millis(20);

/// A server's port can pass to another call's connection as soon as it is closed. So a server that has been silent for
/// this long is checked, and gets no media once that check is [`OVERDUE`]. Together they are what an edge allows its party.
const SILENCE: Span = Span::from_millis(500);
const OVERDUE: Span = Span::from_millis(200);

/// The listed candidates, and a few addresses from which checks have come.
const MOST_PAIRS: usize = MOST_CANDIDATES + 8;

struct Pair {
    probe: Probe,
    /// The anti-amplification budget: bytes that may still be sent there without consent. One that the app listed needs none.
    credit: Option<usize>,
    /// The answer to a check that could pay only for this agent's own. It is sent when that is answered.
    owed: Option<Vec<u8>>,
}

impl Pair {
    /// Answers a check of so many `bytes`, unless that leaves no credit for one like it. A server may never send another.
    fn answer(&mut self, cx: &mut Context, answer: Vec<u8>, bytes: usize) {
        let needed = answer.len() + bytes + 2 * IP_UDP_OVERHEAD;
        self.owed = Some(answer);
        if self.probe.has_consent(cx.now) || self.credit.is_none_or(|credit| credit >= needed) {
            self.send_owed(cx);
        }
    }

    fn send_owed(&mut self, cx: &mut Context) {
        if let Some(answer) = self.owed.take() {
            self.send(cx, &answer);
        }
    }

    /// Sends `datagram` if that amplifies nothing, and says whether it did.
    fn send(&mut self, cx: &mut Context, datagram: &[u8]) -> bool {
        if let Some(credit) = self.credit.as_mut().filter(|_| !self.probe.has_consent(cx.now)) {
            let Some(left) = credit.checked_sub(datagram.len() + IP_UDP_OVERHEAD) else { return false };
            *credit = left;
        }
        cx.send(Side::Server, self.probe.address, datagram);
        true
    }
}

pub struct Server {
    pairs: Vec<Pair>,
    own_key: Key,
    /// There is none until the app gives the server's parameters.
    signer: Option<Signer>,
    pub is_controlling: bool,
    /// The pair that media goes to. It has answered a check.
    selected: Option<usize>,
    /// When data or an answer last came from that pair.
    heard: Instant,
    /// The address that a controlling server has nominated, until that has answered too.
    nominated: Option<SocketAddr>,
}

impl Server {
    pub fn new(own_password: &str) -> Self {
        let own_key = Key::new(own_password);
        Self {
            pairs: Vec::new(),
            own_key,
            signer: None,
            is_controlling: true,
            selected: None,
            heard: Instant(0),
            nominated: None,
        }
    }

    /// Takes the server's parameters, or more of its candidates.
    pub fn describe(&mut self, now: Instant, signer: Signer, addresses: impl Iterator<Item = SocketAddr>) {
        self.signer = Some(signer);
        for address in addresses {
            if let Some(index) = self.find_or_add(now, address) {
                self.pairs[index].credit = None;
            }
        }
        self.pairs.iter_mut().for_each(|pair| pair.probe.begin_at(now));
    }

    pub fn selected(&self) -> Option<&Probe> {
        self.selected.map(|index| &self.pairs[index].probe)
    }

    /// Where the server is, until its consent ends.
    pub fn address(&self, now: Instant) -> Option<SocketAddr> {
        self.selected().filter(|it| it.has_consent(now)).map(|it| it.address)
    }

    /// Where media goes: to that address, while it is still this connection's.
    pub fn target(&self, now: Instant) -> Option<SocketAddr> {
        let probe = self.selected().filter(|it| it.is_answering(now))?;
        (now < self.heard + SILENCE || probe.waited() < Some(OVERDUE)).then_some(probe.address)
    }

    /// When the server's silence calls for a check, unless one is open.
    fn silence_due(&self) -> Instant {
        let is_unasked = self.selected().is_some_and(|it| it.answered.is_some() && it.waited().is_none());
        if is_unasked { self.heard + SILENCE } else { Instant::NEVER }
    }

    fn hear(&mut self, now: Instant, index: usize) {
        if self.selected == Some(index) {
            self.heard = now;
        }
    }

    /// Whether `address` may turn out to be the server's, while no other has.
    pub fn is_pending(&self, address: SocketAddr) -> bool {
        self.selected.is_none() && self.find(address).is_some()
    }

    /// Notes a datagram of so many `bytes` that is not STUN, and says whether it is the server's.
    pub fn on_data(&mut self, cx: &mut Context, from: SocketAddr, bytes: usize) -> bool {
        let Some(index) = self.find(from) else { return false };
        let has_consent = self.pairs[index].probe.has_consent(cx.now);
        if !has_consent {
            self.earn(cx.now, index, bytes);
        } else if !self.is_controlling {
            self.select(cx, index);
        }
        self.hear(cx.now, index);
        has_consent
    }

    /// Handles STUN of so many `bytes`. Returns nothing if the server has not signed it.
    pub fn on_stun(
        &mut self,
        cx: &mut Context,
        from: SocketAddr,
        message: &Binding,
        bytes: usize,
    ) -> Option<()> {
        if message.is_request() {
            let role = message.verify(&self.own_key)?;
            let index = self.find_or_add(cx.now, from)?;
            self.earn(cx.now, index, bytes);
            self.pairs[index].answer(cx, message.answer(from, &self.own_key), bytes);
            if self.pairs[index].probe.has_consent(cx.now) || self.address(cx.now).is_none() {
                self.set_role(cx, Span::ZERO, role == Role::Controlled);
            }
            if role == Role::Nominating {
                self.nominated = Some(from);
            }
        } else if let Some(index) = self.find(from).filter(|&it| self.pairs[it].probe.awaits(message.id())) {
            match self.signer.as_ref()?.read(message)? {
                // The wait bounds the exchange with a server that rejects both roles.
                Answer::RoleConflict => self.set_role(cx, RETRANSMISSION, !self.is_controlling),
                answer => {
                    self.pairs[index].probe.on_answer(cx, answer == Answer::Success);
                    self.pairs[index].send_owed(cx);
                }
            }
            self.hear(cx.now, index);
        }
        self.review_selection(cx);
        Some(())
    }

    /// Sends one more check to the address that media goes to. Its answer says nothing about consent.
    pub fn ask(&self, cx: &mut Context, id: TransactionId) {
        if let Some((signer, address)) = self.signer.as_ref().zip(self.address(cx.now)) {
            let role = if self.is_controlling { Role::Controlling } else { Role::Controlled };
            cx.send(Side::Server, address, &signer.check(id, role));
        }
    }

    /// Whether the server has signed this `answer`.
    pub fn has_signed(&self, answer: &Binding) -> bool {
        self.signer.as_ref().is_some_and(|it| it.read(answer).is_some())
    }

    pub fn advance(&mut self, cx: &mut Context) {
        let Some(signer) = &self.signer else { return };
        if let Some(index) = self.selected.filter(|_| cx.now >= self.silence_due()) {
            self.pairs[index].probe.begin_at(cx.now);
        }
        for (index, pair) in self.pairs.iter_mut().enumerate() {
            let Some(id) = pair.probe.poll(cx, RETRANSMISSION) else { continue };
            let role = match self.is_controlling {
                true if self.selected == Some(index) => Role::Nominating,
                true => Role::Controlling,
                false => Role::Controlled,
            };
            if !pair.send(cx, &signer.check(id, role)) {
                pair.probe.due = Instant::NEVER;
            } else if self.selected == Some(index) && pair.probe.has_consent(cx.now) {
                // Its media waits for the answer.
                pair.probe.due = pair.probe.due.min(cx.now + OVERDUE);
            }
        }
    }

    pub fn deadline(&self) -> Instant {
        let next = self.pairs.iter().map(|it| it.probe.due).chain([self.silence_due()]).min();
        next.filter(|_| self.signer.is_some()).unwrap_or(Instant::NEVER)
    }

    /// Credits a pair that lacks consent with `bytes` that came from it, and triggers a check (RFC 8445, section 7.3.1.4).
    fn earn(&mut self, now: Instant, index: usize, bytes: usize) {
        let Pair { probe, credit, .. } = &mut self.pairs[index];
        if !probe.has_consent(now) {
            (*credit, probe.due) = (credit.map(|it| it + bytes + IP_UDP_OVERHEAD), now);
        }
    }

    /// A change voids the open checks, so that their role conflicts do not undo it. New ones begin after a `wait`.
    fn set_role(&mut self, cx: &mut Context, wait: Span, is_controlling: bool) {
        if std::mem::replace(&mut self.is_controlling, is_controlling) != is_controlling {
            self.pairs.iter_mut().for_each(|pair| pair.probe.begin_at(cx.now + wait));
            cx.has_changed |= self.selected.is_some();
        }
    }

    /// Selects the pair that the server has nominated, or else any that answers if the present one does not.
    fn review_selection(&mut self, cx: &mut Context) {
        let answers = |&index: &usize| self.pairs[index].probe.is_answering(cx.now);
        let nominated = self.nominated.and_then(|it| self.find(it));
        let Some(best) = nominated.into_iter().chain(self.selected).chain(0..self.pairs.len()).find(answers)
        else {
            return;
        };
        self.nominated.take_if(|_| nominated == Some(best));
        self.select(cx, best);
    }

    fn select(&mut self, cx: &mut Context, index: usize) {
        if self.selected.replace(index) != Some(index) {
            (self.heard, cx.has_changed) = (cx.now, true);
            if self.is_controlling {
                self.pairs[index].probe.begin_at(cx.now);
            }
        }
    }

    fn find(&self, address: SocketAddr) -> Option<usize> {
        self.pairs.iter().position(|it| it.probe.address == address)
    }

    /// When the list is full, the new pair replaces one that was never listed and has no consent.
    fn find_or_add(&mut self, now: Instant, address: SocketAddr) -> Option<usize> {
        if let known @ Some(_) = self.find(address) {
            return known;
        }
        let pair = Pair { probe: Probe::new(address, now), credit: Some(0), owed: None };
        if self.pairs.len() < MOST_PAIRS {
            self.pairs.push(pair);
            return Some(self.pairs.len() - 1);
        }
        let is_spare = |it: &Pair| it.credit.is_some() && !it.probe.has_consent(now);
        let index = (0..MOST_PAIRS).find(|&it| self.selected != Some(it) && is_spare(&self.pairs[it]))?;
        self.pairs[index] = pair;
        Some(index)
    }
}
