//! How a relay's lanes divide its bandwidth.
//!
//! Calls are hashed over the lanes, which is even only on average, and reservations count the relay as a whole. So each
//! lane gets what it uses, and an equal part of what is left. Figures here are multiples of an even share.

use wire::Lane;

/// A lane is taken to use at least the first of these that leaves the others what they use. That is room for calls that
/// come before it can say so, and at the least for its signals.
const FLOORS: [f64; 5] = [0.5, 0.4, 0.3, 0.2, LEAST];

/// A lane declares no less, so that those of an idle relay have nothing to tell each other.
const LEAST: f64 = 0.1;

/// A lane declares its use rounded up to a multiple of this, and keeps to that until it is two such steps too high.
const STEP: f64 = 0.025;

/// What each lane has declared that it uses. Every lane has the same figures, so their shares add up to the whole.
pub struct LaneShares(Vec<f64>);

impl LaneShares {
    pub fn new(lanes: u8) -> Self {
        Self(vec![LEAST; lanes.into()])
    }

    /// What `lane` should declare, if what it has declared no longer fits what is `used`.
    pub fn to_declare(&self, lane: Lane, used: f64) -> Option<f64> {
        let (before, now) = (self.0[usize::from(lane.index())], ((used / STEP).ceil() * STEP).max(LEAST));
        (now > before || now < before - STEP * 1.5).then_some(now)
    }

    pub fn declare(&mut self, lane: Lane, used: f64) {
        self.0[usize::from(lane.index())] = used;
    }

    /// The share of `lane`. If together they use more than there is, it is in proportion to its use.
    pub fn of(&self, lane: Lane) -> f64 {
        let mean = |floor: f64| self.0.iter().map(|used| used.max(floor)).sum::<f64>() / self.0.len() as f64;
        let floor = FLOORS.into_iter().find(|&floor| mean(floor) <= 1.0).unwrap_or(LEAST);
        let (own, mean) = (self.0[usize::from(lane.index())].max(floor), mean(floor));
        if mean <= 1.0 { own + 1.0 - mean } else { own / mean }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn shares(uses: [f64; 2]) -> Vec<f64> {
        let mut shares = LaneShares::new(2);
        for (lane, used) in Lane::all(2).zip(uses) {
            shares.to_declare(lane, used).into_iter().for_each(|used| shares.declare(lane, used));
        }
        Lane::all(2).map(|lane| (shares.of(lane) * 100.0).round()).collect()
    }

    #[test]
    fn a_busy_lane_borrows_what_another_leaves_and_the_shares_add_up() {
        assert_eq!(shares([0.4, 0.0]), [100.0, 100.0]);
        assert_eq!(shares([1.1, 0.7]), [120.0, 80.0]);
        assert_eq!(shares([3.0, 1.0]), [150.0, 50.0]);
    }

    #[test]
    fn an_idle_lane_gives_up_what_a_busy_one_needs() {
        assert_eq!(shares([1.3, 0.0]), [140.0, 60.0]);
        assert_eq!(shares([1.77, 0.0]), [179.0, 21.0]);
        assert_eq!(shares([2.4, 0.0]), [192.0, 8.0]);
    }
}
