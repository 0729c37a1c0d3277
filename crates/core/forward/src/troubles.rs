//! The latest [`Trouble`]s of each party, for `meshline trace`, and which of them go into the call records as refusals.

use std::mem::discriminant;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use wire::{Bucket, CallId, Instant, Leg, Party, Rate, Span, Trouble, UserId};

use crate::Event;
use crate::outputs::Outputs;

/// At least so many parties are remembered, and at most twice as many.
const REMEMBERED: usize = 2_048;

/// A party that keeps trying is recorded again after this long, or when the reason changes.
const RECORD_AGAIN: Span = Span::from_secs(60);

/// A lane records ten refusals a second, after a burst of a thousand. Each is charged as one byte.
const RECORDED: (Rate, Span) = (Rate(10 * 8), Span::from_secs(100));

/// One reason for which a relay has not served a party.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TroubleStatus {
    /// Which end.
    pub party: Party,
    /// The reason, for people.
    pub trouble: String,
    /// How long ago it last showed.
    pub ago_s: f64,
}

struct Noted {
    trouble: Trouble,
    last: Instant,
    /// When it last counted as new.
    since: Instant,
}

#[derive(Default)]
pub struct Troubles {
    /// The newer comes first.
    generations: [FxHashMap<Leg, Vec<Noted>>; 2],
    recorded: Bucket,
}

impl Outputs {
    /// Notes why the party of `leg` is not served.
    pub fn note_trouble(&mut self, now: Instant, leg: Leg, user: Option<UserId>, trouble: Trouble) {
        if self.troubles.note(now, leg, trouble) && trouble.refusal().is_some() {
            match self.troubles.recorded.take(now, 1, RECORDED.0, RECORDED.1) {
                true => self.events.push_back(Event::Refusal(leg, user, trouble)),
                false => self.counters.refusals_unrecorded += 1,
            }
        }
    }
}

impl Troubles {
    /// Returns whether the trouble is new.
    fn note(&mut self, now: Instant, leg: Leg, trouble: Trouble) -> bool {
        let [newer, older] = &mut self.generations;
        if newer.len() == REMEMBERED {
            *older = std::mem::take(newer);
        }
        let known = newer.entry(leg).or_insert_with(|| older.remove(&leg).unwrap_or_default());
        let before = known.extract_if(.., |it| discriminant(&it.trouble) == discriminant(&trouble)).next();
        let same =
            before.filter(|it| it.trouble.refusal() == trouble.refusal() && now < it.since + RECORD_AGAIN);
        known.push(Noted { trouble, last: now, since: same.as_ref().map_or(now, |it| it.since) });
        same.is_none()
    }

    pub fn of(&self, now: Instant, call: CallId) -> Vec<TroubleStatus> {
        let of_party = |party| {
            let known = self.generations.iter().filter_map(move |it| it.get(&Leg { call, party })).flatten();
            known.map(move |Noted { trouble, last, .. }| TroubleStatus {
                party,
                trouble: trouble.to_string(),
                ago_s: (now - *last).as_millis_f64() / 1e3,
            })
        };
        [Party::A, Party::B].into_iter().flat_map(of_party).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_takes_bounded_memory_and_a_trouble_that_goes_on_stays() {
        let (mut troubles, now) = (Troubles::default(), Instant(0));
        let leg = |call| Leg { call: CallId(call), party: Party::A };
        for call in 1..20_000 {
            troubles.note(now, leg(call), Trouble::WrongPassword);
            troubles.note(now, leg(0), if call == 1 { Trouble::TooLarge } else { Trouble::NoEcho });
        }
        assert_eq!([0, 1, 19_999].map(|call| troubles.of(now, CallId(call)).len()), [2, 0, 1]);
    }

    /// The refusals that are recorded and left out, when each of these `calls` has a `trouble` each second for 100 s.
    fn recorded(calls: u64, trouble: Trouble) -> (usize, u64) {
        let mut out = Outputs::default();
        for (second, call) in (0..100).flat_map(|second| (0..calls).map(move |call| (second, CallId(call)))) {
            out.note_trouble(Instant(second * 1_000_000), Leg { call, party: Party::A }, None, trouble);
        }
        (out.events.len(), out.counters.refusals_unrecorded)
    }

    #[test]
    fn retries_are_recorded_once_a_minute_a_surge_at_a_bounded_rate_and_strangers_never() {
        let full = Trouble::Refused(wire::access::Reason::Capacity);
        assert_eq!(recorded(500, full), (1_000, 0));
        assert_eq!(recorded(10_000, full), (1_990, 998_010));
        assert_eq!([Trouble::WrongPassword, Trouble::Unsigned].map(|it| recorded(100, it)), [(0, 0); 2]);
    }
}
