//! What a gateway does about signs that its link has less room than it was told.

use routing::{Condition, Sign};
use wire::{Instant, Kind, Span};

use super::Link;
use super::triage::{self, Triage};
use crate::switch::{Frame, Neighbours};

/// A sign of congestion tells of what was sent up to a round trip and this long ago.
const SIGN_AGE: Span = Span::from_millis(200);

/// A call that is still on the link sends something within this long.
const ALL_GONE: Span = Span::from_millis(50);

impl Link {
    /// A queue is building on the link, which delivers only this share of what it is sent.
    pub fn on_congestion(&mut self, now: Instant, delivered: f32, rtt: Span) {
        let is_recent = |at: Instant| now < at + rtt + SIGN_AGE;
        let (after_burst, is_stuck) = (is_recent(self.last_burst), is_recent(self.last_stuck));
        self.relief.congested(now, Sign { delivered, rtt, after_burst, is_stuck });
    }

    /// Sheds what has no other way, once the link is losing packets. It is `said` to be in this state, there and back.
    pub fn review_congestion(&mut self, now: Instant, said: [Condition; 2], neighbours: &Neighbours) {
        let is_suspect = self.relief.is_cautious(now) || said[1].shed.percent > 0;
        let trunks = self.far.ranked.iter().filter_map(|&far| neighbours.quality(far));
        if !self.is_served || !(is_suspect || trunks.clone().any(|trunk| triage::is_queued(&trunk))) {
            return self.triage = None;
        }
        let trunks: Vec<_> = trunks.collect();
        let triage = self.triage.get_or_insert_with(|| Triage::new(now, said[0].loss(), &trunks).into());
        // Calls that pass through this site leave only once their edges have heard. Then the rest fit.
        if now >= self.last_stuck + ALL_GONE {
            triage.relent();
        }
        match triage.review(now, &trunks, is_suspect) {
            Some(overflow) if now < self.last_stuck + SIGN_AGE => {
                self.relief.overflowing(now, triage.cut(now, overflow))
            }
            Some(overflow) if self.relief.shed(now).percent == 0 => {
                self.on_congestion(now, overflow.delivered, overflow.rtt)
            }
            _ => {}
        }
    }

    pub fn is_review_due(&self, now: Instant) -> bool {
        self.triage.as_ref().is_some_and(|triage| triage.is_due(now))
    }

    pub fn is_overflowing(&self, now: Instant) -> bool {
        self.triage.as_ref().is_some_and(|triage| triage.is_austere(now))
    }

    /// Whether a frame may cross. One that was admitted there always may.
    pub fn takes(&mut self, now: Instant, frame: &Frame) -> bool {
        let header = &frame.header;
        // Audio on a detour has no other way, and is too little to be what congests a link.
        let is_dispensable = header.is_dispensable() || !header.is_displaced();
        if !self.gate.admits(now, header) || (header.spare && is_dispensable && self.relief.is_cautious(now))
        {
            return false;
        }
        if self.triage.as_mut().is_some_and(|triage| !triage.lets_through(now, frame)) {
            return false;
        }
        // A replay is over too soon to be worth waiting out, and after a stall there is always one.
        if header.spare && header.kind == Kind::Video && !header.is_displaced() {
            self.last_burst = now;
        }
        true
    }
}
