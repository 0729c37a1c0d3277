//! What busy relays tell their neighbours, so that a site's load is spread by room and not by luck.
//!
//! A ledger counts a site's relays together. Hashing alone would overfill one of them long before the site
//! is full, the more so the fewer calls each has room for. A relay that is not busy says nothing.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use wire::{Instant, Rate, RelayId, Span};

use super::Switch;
use crate::signal::Signal;

/// A relay is busy from this share of its rate: until then, hashing would have to be out by a factor of two.
const BUSY: f64 = 0.5;

/// From this share it has no room for the quarter more that braids would have it send.
const FULL: f64 = 0.8;

/// It speaks up when its callers take this much of an even share, before its mates would send it theirs.
const NEARLY: f64 = 0.75;

/// It stays busy, or full, for this long after it last was.
const HOLD: Span = Span::from_secs(3);

/// A burden is told this often, and at once when it has changed by this share of the relay's rate.
const REPEAT: Span = Span::from_secs(1);
const NEWS: f64 = 0.02;

/// One repeat may be lost.
const LIFE: Span = Span(REPEAT.0 * 5 / 2);

/// A caller that was sent to a mate is in that one's burden by then.
const ON_THE_WAY: Span = Span::from_millis(200);

/// How busy a relay is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Burden {
    /// What its own callers take. Frames in transit are left out, so sharing them by this can't oscillate.
    pub callers: Rate,
    pub is_full: bool,
}

/// This relay's burden, and those that it has heard of.
#[derive(Default)]
pub(crate) struct Burdens {
    heard: BTreeMap<RelayId, (Burden, Instant)>,
    sent: BTreeMap<RelayId, (Rate, Instant)>,
    said: (Burden, Instant),
    /// The bytes sent by the last look, when that was, and the rate over about the last four.
    looked: (u64, Instant),
    sending: Rate,
    busy_until: Instant,
    full_until: Instant,
}

impl Burdens {
    /// That of a neighbour, if it is busy.
    pub fn of(&self, now: Instant, relay: RelayId) -> Option<Burden> {
        self.heard.get(&relay).filter(|(_, at)| now < *at + LIFE).map(|&(burden, _)| burden)
    }

    /// What the callers of `mate` take, with those that are on their way to it from here.
    pub fn callers_of(&self, now: Instant, mate: RelayId) -> Rate {
        self.of(now, mate).unwrap_or_default().callers + self.sent_to(now, mate)
    }

    /// Notes that a caller was sent to `mate`.
    pub fn note_sent(&mut self, now: Instant, mate: RelayId, more: Rate) {
        self.sent.insert(mate, (self.sent_to(now, mate) + more, now));
    }

    fn sent_to(&self, now: Instant, mate: RelayId) -> Rate {
        self.sent.get(&mate).filter(|(_, at)| now < *at + ON_THE_WAY).map_or(Rate::ZERO, |&(rate, _)| rate)
    }

    /// How fast this relay has been sending.
    pub fn sending(&self) -> Rate {
        self.sending
    }

    pub fn is_busy(&self, now: Instant) -> bool {
        now < self.busy_until
    }
}

impl Switch {
    pub fn on_burden(&mut self, now: Instant, from: RelayId, burden: Burden) {
        self.neighbours.burdens.heard.insert(from, (burden, now));
        self.links.get_mut(from.site.index()).into_iter().for_each(super::Link::reconsider);
    }

    /// Reads how fast this relay has been sending.
    pub fn weigh_burden(&mut self, now: Instant) {
        let (bytes_sent, burdens) = (self.neighbours.endpoint.bytes_sent(), &mut self.neighbours.burdens);
        let (sent, since) = std::mem::replace(&mut burdens.looked, (bytes_sent, now));
        burdens.sending = (burdens.sending * 3 + Rate::of(bytes_sent - sent, now - since)) / 4;
    }

    /// Tells the neighbours how busy this relay is, if they need to know.
    pub fn tell_burden(&mut self, now: Instant, callers: Rate) {
        let (rate, burdens) = (self.rate, &mut self.neighbours.burdens);
        if burdens.sending > rate.scaled(BUSY) || callers > self.tariff.even_share().scaled(NEARLY) {
            burdens.busy_until = now + HOLD;
        }
        if burdens.sending.max(callers) > rate.scaled(FULL) {
            burdens.full_until = now + HOLD;
        }
        let (burden, (said, at)) = (Burden { callers, is_full: now < burdens.full_until }, burdens.said);
        let is_news =
            burden.is_full != said.is_full || callers.0.abs_diff(said.callers.0) > rate.scaled(NEWS).0;
        if !burdens.is_busy(now) || !(is_news || now >= at + REPEAT) || self.neighbours.mates.is_empty() {
            return;
        }
        burdens.said = (burden, now);
        let choosers =
            self.links.iter().filter(|link| link.near.whole_site).flat_map(|link| &link.far.ranked);
        for neighbour in choosers.chain(&self.neighbours.mates).copied().collect::<Vec<_>>() {
            self.tell_neighbour(now, neighbour, Signal::Burden(burden));
        }
    }
}

/// Deals a link's frames to the gateways of a busy site, each in proportion to the room that its callers leave.
#[derive(Default)]
pub(super) struct Dealer {
    hands: Vec<Hand>,
}

struct Hand {
    relay: RelayId,
    room: f32,
    bytes: f32,
}

impl Dealer {
    /// Starts afresh with `gateways`, each of which has this much to give out. If none is busy it does not deal.
    pub fn shuffle(&mut self, now: Instant, gateways: &[RelayId], capacity: Rate, burdens: &Burdens) {
        self.hands.clear();
        if gateways.iter().any(|&relay| burdens.of(now, relay).is_some()) {
            let room = |relay| capacity - burdens.of(now, relay).unwrap_or_default().callers;
            let hand = |&relay| Hand { relay, room: room(relay).0.max(1) as f32, bytes: 0.0 };
            self.hands.extend(gateways.iter().map(hand));
        }
    }

    pub fn is_dealing(&self) -> bool {
        !self.hands.is_empty()
    }

    /// The gateway whose turn it is, `except` one.
    pub fn deal(&mut self, bytes: usize, except: Option<RelayId>) -> Option<RelayId> {
        let fill = |hand: &Hand| (hand.bytes + bytes as f32) / hand.room;
        let hands = self.hands.iter_mut().filter(|hand| Some(hand.relay) != except);
        let hand = hands.min_by(|a, b| fill(a).total_cmp(&fill(b)))?;
        hand.bytes += bytes as f32;
        Some(hand.relay)
    }
}
