//! How many calls must leave a congested link, and when they may come back.
//!
//! The gateway names a threshold, and each call compares it with its own lot. So only the excess
//! moves, the same calls move whoever is asked, and nobody has to count or to coordinate them.
//!
//! The remedies are tried from the cheapest up: stop spare frames; move calls that have somewhere to go; and
//! only if the link is losing packets, drop the video of those that don't.

use serde::{Deserialize, Serialize};
use wire::{Instant, Span};

/// What stays is held this far under what was delivered, so that the queue drains and repair has room.
const UNDERSHOOT: f32 = 0.92;

/// A remedy shows in the acknowledgements after a round trip and about this much measuring.
const REACTION: Span = Span::from_millis(80);

/// Spare frames are stopped for this long. A second sign in that time means that they were not the cause.
const CAUTION: Span = Span::from_secs(2);

/// How long calls stay away at first. Each relapse doubles it, unless video is being dropped meanwhile.
const FIRST_HOLD: Span = Span::from_secs(5);
const LONGEST_HOLD: Span = Span::from_secs(40);

/// Then a tenth comes back each second: slowly enough for a relapse to show as delay, before any loss.
const STEP: u8 = 5;
const STEP_EVERY: Span = Span::from_millis(500);

/// So many steps are more than the cut left free, so the link has probably healed. If calls are waiting for their
/// video, each further step is twice the last.
const CAUTIOUS_STEPS: u64 = 4;

/// What a congested link demands.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shed {
    /// Calls whose lot is below this must leave if they can.
    pub percent: u8,
    /// Those that can't must give up their video.
    pub is_dire: bool,
}

impl Shed {
    /// The stricter of two demands.
    pub fn or(self, other: Self) -> Self {
        Self { percent: self.percent.max(other.percent), is_dire: self.is_dire || other.is_dire }
    }
}

/// A sign of congestion, and what the gateway was doing when it came.
#[derive(Clone, Copy, Debug)]
pub struct Sign {
    /// The share of what was sent that the link delivered.
    pub delivered: f32,
    /// By the gateway's own count, no lower threshold would do.
    pub at_least: u8,
    /// The link's round trip.
    pub rtt: Span,
    /// A burst of spare frames was sent lately, which may be all there is to it.
    pub after_burst: bool,
    /// Calls that were told to leave are still being sent, for want of another path.
    pub is_stuck: bool,
}

/// One gateway's verdict on one link.
#[derive(Clone, Copy, Debug, Default)]
pub struct Relief {
    shed: Shed,
    /// What the site as a whole demands, which includes the other gateways' verdicts.
    published: Shed,
    /// When the demand last rose, here or there.
    raised: Option<Instant>,
    cautious_until: Instant,
    hold: Span,
    held_until: Instant,
}

impl Relief {
    /// This gateway's own demand.
    pub fn own(&self, now: Instant) -> Shed {
        if self.shed.percent == 0 {
            return Shed::default();
        }
        let steps = (now - self.held_until).0 / STEP_EVERY.0;
        let steps = match steps.checked_sub(CAUTIOUS_STEPS).filter(|_| self.shed.is_dire) {
            Some(bolder) => CAUTIOUS_STEPS + (2 << bolder.min(8)) - 2,
            None => steps,
        };
        let percent = u64::from(self.shed.percent).saturating_sub(steps * u64::from(STEP)) as u8;
        Shed { percent, is_dire: self.shed.is_dire && percent > 0 }
    }

    /// The demand in force.
    pub fn shed(&self, now: Instant) -> Shed {
        self.own(now).or(self.published)
    }

    /// Whether the demand in force is dire, and so recent that no video has been let back yet.
    pub fn is_holding_back_video(&self, now: Instant) -> bool {
        self.shed(now).is_dire && self.raised.is_some_and(|raised| now < raised + FIRST_HOLD + STEP_EVERY)
    }

    /// Whether spare frames must stay off the link.
    pub fn is_cautious(&self, now: Instant) -> bool {
        now < self.cautious_until || self.shed(now).percent > 0
    }

    /// Notes the site's demand.
    pub fn follow(&mut self, now: Instant, published: Shed) {
        let before = self.shed(now);
        if published.or(before) != before {
            self.raised = Some(now);
        }
        self.published = published;
    }

    /// Applies the next remedy, unless the last has not had time to work.
    pub fn congested(&mut self, now: Instant, sign: Sign) {
        if self.raised.is_some_and(|raised| now < raised + sign.rtt + REACTION) {
            return;
        }
        let (before, was_cautious) = (self.shed(now), self.is_cautious(now));
        (self.raised, self.cautious_until) = (Some(now), now + CAUTION);
        if sign.after_burst && !was_cautious {
            return;
        }
        // If those who were told to leave could not, telling more to would change nothing.
        if sign.is_stuck && before.percent > 0 {
            return;
        }
        let staying = f32::from(100 - before.percent.min(100));
        let percent = 100 - (staying * sign.delivered.clamp(0.0, 1.0) * UNDERSHOOT).round() as u8;
        self.demand(now, Shed { percent: percent.max(sign.at_least), is_dire: false });
    }

    /// The link is losing packets, and what is left on it fits only without the video of this many percent of calls.
    pub fn overflowing(&mut self, now: Instant, percent: u8) {
        (self.raised, self.cautious_until) = (Some(now), now + CAUTION);
        self.demand(now, Shed { percent, is_dire: true });
    }

    fn demand(&mut self, now: Instant, shed: Shed) {
        // Calls come back a second or two behind the threshold, so a relapse says little of where it
        // should be. The last one that held says more.
        let last_that_held = if self.own(now).percent > 0 { self.shed.percent } else { 0 };
        self.shed = Shed { percent: shed.percent.max(last_that_held), ..shed }.or(self.shed(now));

        if self.shed.is_dire || self.hold == Span::ZERO || now > self.held_until + LONGEST_HOLD {
            self.hold = FIRST_HOLD;
        } else if now > self.held_until {
            self.hold = LONGEST_HOLD.min(self.hold * 2);
        }
        self.held_until = now + self.hold;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HALVED: Sign =
        Sign { delivered: 0.5, at_least: 0, rtt: Span::from_millis(60), after_burst: false, is_stuck: false };

    fn at(millis: u64) -> Instant {
        Instant(millis * 1_000)
    }

    #[test]
    fn the_excess_leaves_once_and_returns_more_slowly_after_a_relapse() {
        let mut relief = Relief::default();
        relief.congested(at(1_000), HALVED);
        relief.congested(at(1_020), HALVED);
        assert_eq!([1_020, 6_000, 7_000].map(|ms| relief.shed(at(ms)).percent), [54, 54, 44]);

        relief.congested(at(7_000), Sign { delivered: 0.99, ..HALVED });
        assert_eq!([7_000, 17_000, 18_000, 23_000].map(|ms| relief.shed(at(ms)).percent), [54, 54, 44, 0]);
    }

    #[test]
    fn video_comes_back_ever_faster_while_the_link_bears_it() {
        let mut relief = Relief::default();
        relief.overflowing(at(0), 100);
        let shed = [5_000, 7_000, 7_500, 8_000, 8_500, 9_000].map(|ms| relief.shed(at(ms)).percent);
        assert_eq!(shed, [100, 80, 70, 50, 10, 0]);
    }

    #[test]
    fn a_gateway_does_not_cut_again_what_its_sibling_has_just_cut() {
        let mut relief = Relief::default();
        relief.follow(at(1_000), Shed { percent: 54, is_dire: false });
        relief.congested(at(1_015), HALVED);
        assert_eq!(relief.shed(at(1_015)).percent, 54);
    }

    #[test]
    fn video_is_dropped_only_when_the_cheaper_remedies_have_failed() {
        let mut relief = Relief::default();
        let sign = Sign { after_burst: true, is_stuck: true, ..HALVED };
        let remedies = [1_000, 1_200, 1_400].map(|ms| {
            relief.congested(at(ms), sign);
            let Shed { percent, is_dire } = relief.shed(at(ms));
            (relief.is_cautious(at(ms)), percent, is_dire)
        });
        assert_eq!(remedies, [(true, 0, false), (true, 54, false), (true, 54, false)]);
        relief.overflowing(at(1_450), 40);
        assert_eq!(relief.shed(at(1_450)), Shed { percent: 54, is_dire: true });
    }

    #[test]
    fn delay_alone_never_costs_a_call_its_video() {
        let mut relief = Relief::default();
        (1..20).for_each(|step| relief.congested(at(step * 200), Sign { is_stuck: true, ..HALVED }));
        assert!(!relief.shed(at(4_000)).is_dire);
    }
}
