//! What a gateway does about signs that its link has less room than it was told.

use routing::{Condition, Sign};
use trunk::{Peer, Thrift};
use wire::{Address, Instant, Kind, Span};

use super::sounding::Sounding;
use super::triage::{Alert, Triage};
use super::{Link, trunks};
use crate::switch::{Frame, Neighbours, gate};

/// A sign of congestion tells of what was sent up to a round trip and this long ago.
const SIGN_AGE: Span = Span::from_millis(200);

/// Gateways that are working off a backlog, as after a stall, may together overrun a sound link until it seems to
/// deliver as little as this. That passes, so such a sign must come twice.
const GENTLE: f32 = 0.7;

/// A call that is still on the link sends something within this long.
const ALL_GONE: Span = Span::from_millis(50);

/// A threshold is raised until it moves at least this much of what must go. With many calls it always does.
const SURELY_MOVED: f32 = 0.8;

/// Trunks stay thrifty for this long after a queue. If that alone has drained it, it then comes back only so often.
const THRIFT: Span = Span::from_secs(2);

impl Link {
    /// A queue is building on the link, which delivers only this share of what it is sent.
    pub fn on_congestion(&mut self, now: Instant, delivered: f32, rtt: Span) {
        let is_recent = |at: Instant| now < at + rtt + SIGN_AGE;
        let after_rush = is_recent(self.last_short) && delivered > GENTLE;
        let (after_burst, is_stuck) = (after_rush || is_recent(self.last_burst), is_recent(self.last_stuck));
        let (present, share) = (self.relief.shed(now).percent, (1.0 - delivered) * SURELY_MOVED);
        let at_least = self.lots.as_ref().map_or(0, |lots| lots.to_move(present, share));
        self.relief.congested(now, Sign { delivered, at_least, rtt, after_burst, is_stuck });
    }

    /// Sheds what has no other way, once the link is losing packets. It is `said` to be in this state, there and back.
    pub fn review_congestion(&mut self, now: Instant, said: [Condition; 2], neighbours: &mut Neighbours) {
        let (alert, sounding) = (self.alert(now, said[1]), Sounding::of(trunks(&self.far, neighbours)));
        if !self.is_served || (alert == Alert::Calm && !sounding.is_queued()) {
            return self.triage = None;
        }
        let triage =
            self.triage.get_or_insert_with(|| Triage::new(now, said[0].loss(), sounding.totals).into());
        // Calls that pass through this site leave only once their edges have heard. Then the rest fit.
        if now >= self.last_stuck + ALL_GONE {
            triage.end_ration();
        }
        match triage.review(now, sounding, alert) {
            Some(overflow) if now < self.last_stuck + SIGN_AGE => {
                self.relief.overflowing(now, triage.cut(now, overflow, self.lots.get_or_insert_default()))
            }
            Some(overflow) if self.relief.shed(now).percent == 0 => {
                self.on_congestion(now, overflow.delivered, overflow.rtt)
            }
            _ => {}
        }
        if let Some(triage) = &self.triage
            && (triage.austere_until > now || sounding.is_queued())
        {
            let thrift = Thrift { unhurried_until: now + THRIFT, unrepaired_until: triage.austere_until };
            self.far.ranked.iter().for_each(|&far| neighbours.endpoint.be_thrifty(Peer::Relay(far), thrift));
        }
    }

    fn alert(&self, now: Instant, way_back: Condition) -> Alert {
        if self.relief.is_holding_back_video(now) {
            Alert::Dire
        } else if self.relief.is_cautious(now) || way_back.shed.percent > 0 {
            Alert::Suspect
        } else {
            Alert::Calm
        }
    }

    /// Whether there has been any sign of congestion that is not over.
    pub fn is_watched(&self) -> bool {
        self.triage.is_some()
    }

    pub fn is_review_due(&self, now: Instant) -> bool {
        self.triage.as_ref().is_some_and(|triage| triage.is_due(now))
    }

    /// Whether a frame may cross, in which case it is counted.
    pub fn takes(&mut self, now: Instant, frame: &Frame) -> bool {
        let header = &frame.header;
        // Audio on a detour has no other way, and is too little to be what congests a link.
        let is_dispensable = header.is_dispensable() || !header.is_displaced();
        if !self.gate.admits(now, header) || (header.spare && is_dispensable && self.relief.is_cautious(now))
        {
            return false;
        }
        if self.triage.as_mut().is_some_and(|triage| !triage.lets_through(now, header)) {
            return false;
        }
        let cost = gate::cost(frame.body);
        self.note_taken(now, cost);
        if let Address::Caller(leg, _) = header.to {
            self.lots.get_or_insert_default().note(now, leg.call.lot(), cost, header.is_dispensable());
        }
        // A replay is over too soon to be worth waiting out, and after a stall there is always one.
        if header.spare && header.kind == Kind::Video && !header.is_displaced() {
            self.last_burst = now;
        }
        true
    }
}
