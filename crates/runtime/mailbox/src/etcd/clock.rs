//! The cell's clock: the seconds for which it has served, and the revisions that it had reached along the way.
//!
//! etcd notes the revision of each key's last write. So this one key dates all the others, at no cost to a write.

use serde::{Deserialize, Serialize};

use crate::rules::{checked, with_checksum};

/// Readings are dropped while that dates no write later by more than this share of its age.
const PRECISION: u64 = 16;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Clock {
    /// Revisions, each with a time by which it had been written. The last time is the present.
    readings: Vec<(i64, u64)>,
}

impl Clock {
    pub fn encode(&self) -> Vec<u8> {
        with_checksum(wire::encode(self))
    }

    /// `None` if it is damaged.
    pub fn decode(value: &[u8]) -> Option<Self> {
        wire::decode(checked(value)?).ok()
    }

    pub fn now(&self) -> u64 {
        self.readings.last().map_or(0, |&(_, time)| time)
    }

    /// A time by which `revision` had been written, if the clock has ticked since.
    pub fn date(&self, revision: i64) -> Option<u64> {
        let later = self.readings.partition_point(|&(reached, _)| reached < revision);
        self.readings.get(later).map(|&(_, time)| time)
    }

    /// Adds `seconds`, at the end of which `revision` had been written.
    pub fn tick(&mut self, seconds: u64, revision: i64) {
        let (now, mut kept) = (self.now() + seconds, Vec::<(i64, u64)>::new());
        for (revision, time) in self.readings.drain(..).chain([(revision, now)]) {
            if matches!(kept[..], [.., (_, earlier), _] if time - earlier <= (now - time) / PRECISION) {
                kept.pop();
            }
            kept.push((revision, time));
        }
        self.readings = kept;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_write_is_never_dated_too_early_nor_much_too_late_and_the_clock_stays_small() {
        let mut clock = Clock::default();
        (1..=40_000).for_each(|revision| clock.tick(5, revision));
        assert!(clock.encode().len() < 2_000 && clock.date(40_001).is_none());
        for revision in 1..=40_000 {
            let (written, dated) = (5 * revision as u64, clock.date(revision).unwrap());
            assert!((written..=written + (clock.now() - written) / PRECISION).contains(&dated));
        }
    }
}
