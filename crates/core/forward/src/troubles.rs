//! The latest [`Trouble`]s of each party, for `meshline trace`.

use std::mem::discriminant;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use wire::{CallId, Instant, Leg, Party, Trouble};

/// At least so many parties are remembered, and at most twice as many.
const REMEMBERED: usize = 2_048;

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

/// The newer generation comes first.
#[derive(Default)]
pub struct Troubles([FxHashMap<Leg, Vec<(Trouble, Instant)>>; 2]);

impl Troubles {
    pub fn note(&mut self, now: Instant, leg: Leg, trouble: Trouble) {
        let [newer, older] = &mut self.0;
        if newer.len() == REMEMBERED {
            *older = std::mem::take(newer);
        }
        let known = newer.entry(leg).or_insert_with(|| older.remove(&leg).unwrap_or_default());
        known.retain(|(other, _)| discriminant(other) != discriminant(&trouble));
        known.push((trouble, now));
    }

    pub fn of(&self, now: Instant, call: CallId) -> Vec<TroubleStatus> {
        let of_party = |party| {
            let known = self.0.iter().filter_map(move |it| it.get(&Leg { call, party })).flatten();
            known.map(move |(trouble, at)| TroubleStatus {
                party,
                trouble: trouble.to_string(),
                ago_s: (now - *at).as_millis_f64() / 1e3,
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
}
