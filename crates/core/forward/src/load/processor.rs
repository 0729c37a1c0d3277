//! Admission by CPU time: what a lane will need for its callers, and for those that a failure would bring.
//!
//! The shell measures how busy the lane is. Each reading is scaled to the bandwidth that has been reserved since, so
//! that a surge is refused at the limit, and not a second later.

use rustc_hash::FxHashMap;
use wire::{Instant, Leg, Rate, Span};

use super::share;

/// How often the shell reports CPU use. The least of a second's readings counts, since a replay, or the arrival of a
/// dead sibling's callers, is over sooner.
pub const BUSY_EVERY: Span = Span::from_millis(250);

/// The share of a core that periodic wake-ups cost, however many calls there are.
pub const WAKING: f64 = 0.05;

/// Callers that fail over are counted at this many times their steady work. The excess is the time in which the lane
/// catches up with their replays. See journal/decisions/admission/admitting-against-the-burst.md.
const BURST: f64 = 1.2;

/// Every lane keeps time for at least this much more work: a large site may lose a sixth of its relays at once, and a
/// dark neighbour sends its callers.
const LEAST_INHERITED: f64 = 0.2;

/// A reading says nothing of a load that has grown by more than this many times itself.
const MOST_GROWTH: f64 = 2.0;

/// Callers that move here may use the time that is kept for failures, up to this share of `most_busy`.
const MOST_WITH_GUESTS: f64 = 0.95;

/// How long room is kept for a caller that is about to come.
const PROMISED_FOR: Span = Span::from_secs(2);

/// One reading of CPU use, with what was then reserved for the lane's callers, and what it sent.
#[derive(Clone, Copy)]
struct Reading {
    share: f64,
    callers: Rate,
    sending: Rate,
}

impl Reading {
    /// By how much the work has grown with these `callers`. Those that came since cost as much for their bandwidth.
    fn growth(self, callers: Rate) -> f64 {
        share(callers - self.callers, self.sending.max(self.callers))
    }

    fn with(self, callers: Rate) -> f64 {
        self.share + (self.share - WAKING).max(0.0) * self.growth(callers).min(MOST_GROWTH)
    }
}

/// Why a caller with an admitted call would move here.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Motive {
    /// Its home site has failed. It has the benefit of any doubt.
    Flight,
    /// Its edge works, but this one is better.
    Choice,
}

#[derive(Default)]
pub struct Processor {
    /// The newest first.
    readings: [Option<Reading>; 4],
    /// How many siblings work, and what is reserved for all their callers.
    siblings: (u32, Rate),
    /// The bandwidth of each caller for which room is kept, and until when; and their sum.
    promises: FxHashMap<Leg, (Rate, Instant)>,
    promised: Rate,
}

impl Processor {
    /// Takes the `share` of its time for which the lane has lately been busy.
    pub fn note_busy(&mut self, share: f64, callers: Rate, sending: Rate) {
        self.readings.rotate_right(1);
        self.readings[0] = Some(Reading { share, callers, sending });
    }

    /// Takes what is reserved for the callers of each sibling that works.
    pub fn note_siblings(&mut self, siblings: impl Iterator<Item = Rate>) {
        self.siblings = siblings.fold((0, Rate::ZERO), |(count, sum), it| (count + 1, sum + it));
    }

    /// The share of its time that the lane would need in a failure, with these `callers`. A sibling that dies leaves
    /// each of the others an equal part. It is taken to be as busy as this lane, or busier if siblings have more callers.
    pub fn needed(&self, callers: Rate) -> f64 {
        let (callers, (siblings, theirs)) = (callers + self.promised, self.siblings);
        let busy = self.busy(callers, Motive::Choice);
        let sibling = busy.max(self.busy(theirs / siblings.max(1).into(), Motive::Flight));
        let part = if siblings == 0 { 0.0 } else { (sibling - WAKING) / f64::from(siblings) };
        busy + part.max((busy - WAKING) * LEAST_INHERITED).max(0.0) * BURST
    }

    /// Whether there is time for `more` beside these `callers`, and beside those that are about to come.
    pub fn has_room(&self, callers: Rate, more: Rate, motive: Motive, most_busy: f64) -> bool {
        self.busy(callers + self.promised + more, motive) <= most_busy * MOST_WITH_GUESTS
    }

    /// Keeps room for a caller that is about to come.
    pub fn promise(&mut self, now: Instant, leg: Leg, rate: Rate) {
        self.redeem(leg);
        self.promises.insert(leg, (rate, now + PROMISED_FOR));
        self.promised += rate;
    }

    /// Stops keeping room for `leg`.
    pub fn redeem(&mut self, leg: Leg) {
        self.promised -= self.promises.remove(&leg).map_or(Rate::ZERO, |(rate, _)| rate);
    }

    pub fn is_promised(&self, leg: Leg) -> bool {
        self.promises.contains_key(&leg)
    }

    pub fn expire_promises(&mut self, now: Instant) {
        self.promises.retain(|_, &mut (_, until)| now < until);
        self.promised = self.promises.values().map(|&(rate, _)| rate).sum();
    }

    /// How busy the lane will be. If even the newest reading is from a much lighter load, there is no better one.
    fn busy(&self, callers: Rate, motive: Motive) -> f64 {
        let [newest, older @ ..] = self.readings;
        let is_outgrown = |it: Reading| motive == Motive::Choice && it.growth(callers) > MOST_GROWTH;
        let readings = older.into_iter().filter(|it| !it.is_some_and(is_outgrown)).chain([newest]);
        readings.map(|it| it.map_or(0.0, |it| it.with(callers))).fold(f64::MAX, f64::min)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CALLERS: Rate = Rate::from_kbps(1_000);

    /// The percentage of its time at which a lane stops admitting, beside siblings with these `callers`.
    fn limit(siblings: &[Rate]) -> Option<u8> {
        (0..100).find(|&percent| {
            let mut processor = Processor::default();
            (0..4).for_each(|_| processor.note_busy(f64::from(percent) / 100.0, CALLERS, CALLERS));
            processor.note_siblings(siblings.iter().copied());
            processor.needed(CALLERS) >= 0.9
        })
    }

    #[test]
    fn a_lane_keeps_time_for_its_part_of_a_sibling_and_never_less_than_a_fifth() {
        let limits = [1, 2, 3, 8, 60].map(|relays| limit(&vec![CALLERS; relays - 1]));
        assert_eq!(limits, [74, 44, 59, 74, 74].map(Some));
    }

    #[test]
    fn a_sibling_with_more_callers_needs_more_time_and_one_that_has_said_nothing_no_less() {
        assert_eq!([CALLERS * 3, Rate::ZERO].map(|callers| limit(&[callers])), [24, 44].map(Some));
    }

    #[test]
    fn room_that_was_promised_counts_until_it_is_taken_or_forgotten() {
        let (mut processor, now) = (Processor::default(), Instant(0));
        (0..4).for_each(|_| processor.note_busy(0.5, CALLERS, CALLERS));
        let leg = Leg { call: wire::CallId(1), party: wire::Party::A };
        let has_room = |it: &Processor| it.has_room(CALLERS, CALLERS / 2, Motive::Choice, 0.9);
        processor.promise(now, leg, CALLERS / 2);
        assert!(!has_room(&processor));
        processor.redeem(leg);
        assert!(has_room(&processor));
        processor.promise(now, leg, CALLERS / 2);
        processor.expire_promises(now + PROMISED_FOR);
        assert!(has_room(&processor));
    }
}
