//! Running short of processor time, which no ledger knows of.
//!
//! A strained relay takes no new calls as an edge, and tells its steward, who admits none over a link most of
//! whose gateways are strained. Admitted calls, and those that flee to it, are served as ever.

use std::collections::BTreeMap;

use wire::{Instant, RelayId, SiteId, Span};

use super::Switch;
use crate::Notice;
use crate::signal::{Local, Signal};

/// How often the shell says how busy it has been.
pub const BUSY_EVERY: Span = Span::from_millis(250);

/// So many readings in a row must be high. A replay, or the arrival of a dead mate's callers, is over sooner.
const READINGS: usize = 4;

/// The share of a core that waking on the beat costs, however many calls there are.
const WAKING: f64 = 0.15;

/// Word of strain holds for this long, so that two in a row may be lost.
const LIFE: Span = Span(BUSY_EVERY.0 * 7 / 2);

#[derive(Default)]
pub(crate) struct Strain {
    readings: [f64; READINGS],
    /// Until when each relay of this site is strained, this one among them.
    until: BTreeMap<RelayId, Instant>,
}

impl Strain {
    pub fn note(&mut self, now: Instant, relay: RelayId) {
        self.until.insert(relay, now + LIFE);
    }

    pub fn is_on(&self, now: Instant, relay: RelayId) -> bool {
        self.until.get(&relay).is_some_and(|&until| now < until)
    }
}

impl Switch {
    /// Takes the share of its time for which this relay has lately been busy.
    pub fn note_busy(&mut self, now: Instant, share: f64) {
        self.strain.readings.rotate_left(1);
        self.strain.readings[READINGS - 1] = share;
        let busy = self.strain.readings.into_iter().fold(f64::MAX, f64::min);

        // If a mate dies, each of the others gets an equal part of its work.
        let mates = self.neighbours.mates.iter().filter(|&&mate| self.neighbours.tier(now, mate).answers());
        let inherited =
            Some(mates.count()).filter(|&mates| mates > 0).map_or(0.0, |n| (busy - WAKING) / n as f64);
        if busy + inherited > self.policy.most_busy {
            self.declare_strain(now, busy);
        }
    }

    /// Takes no new calls for a while, being `busy` for that share of its time.
    pub(super) fn declare_strain(&mut self, now: Instant, busy: f64) {
        if !self.strain.is_on(now, self.me) {
            self.notice(Notice::Strained { busy_percent: (busy * 100.0) as u8 });
        }
        self.strain.note(now, self.me);
        self.tell(now, self.steward(now), Signal::Local(Local::Strained));
    }

    /// Whether most of the working gateways of the link to `far` are strained.
    pub fn is_strained_towards(&self, now: Instant, far: SiteId) -> bool {
        let Some(near) = self.links.get(far.index()).map(|link| &link.near) else { return false };
        let working = near.ranked.iter().filter(|&&relay| self.neighbours.tier(now, relay).answers());
        let working = working.take(near.width);
        working.clone().filter(|&&relay| self.strain.is_on(now, relay)).count() * 2 > working.count()
    }
}
