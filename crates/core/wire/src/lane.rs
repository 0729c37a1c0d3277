//! Lanes: how a relay divides its calls among its cores.
//!
//! Each call has a 16-bit key, and each lane of a relay has an equal range of the keys. Relays may have different
//! numbers of lanes. Ranges are used, and not remainders, so that a lane shares calls with only a few of a neighbour's.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::{CallId, RelayId};

/// How many keys there are.
const KEYS: u32 = 1 << 16;

/// One of a relay's lanes. The default is the only lane of a relay that has one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "(u8, u8)", into = "(u8, u8)")]
pub struct Lane {
    index: u8,
    count: u8,
}

impl Lane {
    /// Lane `index` of a relay that has `count`, if there is such a lane.
    pub fn new(index: u8, count: u8) -> Option<Self> {
        (index < count).then_some(Self { index, count })
    }

    /// Every lane of a relay that has `count`.
    pub fn all(count: u8) -> impl Iterator<Item = Self> + Clone {
        Self::covering(0..=u16::MAX, count)
    }

    /// The lane that has `key`, at a relay that has `count`.
    pub fn of(key: u16, count: u8) -> Self {
        let count = count.max(1);
        Self { index: (u32::from(key) * u32::from(count) / KEYS) as u8, count }
    }

    /// The lanes that have any of these `keys`, at a relay that has `count`.
    pub fn covering(keys: RangeInclusive<u16>, count: u8) -> impl Iterator<Item = Self> + Clone {
        let [first, last] = [*keys.start(), *keys.end()].map(|key| Self::of(key, count));
        (first.index..=last.index).map(move |index| Self { index, ..first })
    }

    /// Its number, from 0. It listens at the relay's port plus this.
    pub fn index(self) -> u8 {
        self.index
    }

    /// How many lanes its relay has.
    pub fn count(self) -> u8 {
        self.count
    }

    /// Whether it is the lane that does what a relay does only once: link state, leadership and idle probing.
    pub fn is_first(self) -> bool {
        self.index == 0
    }

    /// Whether its relay has no other.
    pub fn is_only(&self) -> bool {
        self.count == 1
    }

    /// The keys of its calls.
    pub fn keys(self) -> RangeInclusive<u16> {
        let start = |index: u8| (u32::from(index) * KEYS).div_ceil(self.count.into());
        start(self.index) as u16..=(start(self.index + 1) - 1) as u16
    }

    /// Whether `call` is one of its calls.
    pub fn carries(self, call: CallId) -> bool {
        call.lane(self.count) == self.index
    }
}

impl Default for Lane {
    fn default() -> Self {
        Self { index: 0, count: 1 }
    }
}

impl TryFrom<(u8, u8)> for Lane {
    type Error = &'static str;

    fn try_from((index, count): (u8, u8)) -> Result<Self, Self::Error> {
        Self::new(index, count).ok_or("no such lane")
    }
}

impl From<Lane> for (u8, u8) {
    fn from(lane: Lane) -> Self {
        (lane.index, lane.count)
    }
}

/// One lane of one relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LaneId {
    /// The relay.
    pub relay: RelayId,
    /// The lane.
    pub lane: Lane,
}

/// A relay that has only one lane.
impl From<RelayId> for LaneId {
    fn from(relay: RelayId) -> Self {
        Self { relay, lane: Lane::default() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    proptest::proptest! {
        #[test]
        fn a_key_is_in_the_range_of_its_own_lane_and_of_no_other(key: u16, count in 1..=u8::MAX) {
            let holders: Vec<_> = Lane::all(count).filter(|lane| lane.keys().contains(&key)).collect();
            assert_eq!(holders, [Lane::of(key, count)]);
        }

        #[test]
        fn two_relays_agree_on_their_pairs_of_lanes_and_have_fewer_pairs_than_lanes(n in 1..=u8::MAX, m in 1..=u8::MAX) {
            let pairs = |n, m| Lane::all(n).flat_map(move |a| Lane::covering(a.keys(), m).map(move |b| (a, b)));
            assert!(pairs(n, m).eq(pairs(m, n).map(|(b, a)| (a, b))));
            assert!(pairs(n, m).count() < usize::from(n) + usize::from(m));
        }
    }
}
