//! Shares out the parties among the load generators.
//!
//! A load generator that talks to few sockets sends and receives in long runs, each of which crosses the kernel as one.

use std::sync::Arc;

use emulation::Call;
use rustc_hash::FxHashMap;
use wire::{Directory, RelayId};

/// A load generator may have this many more parties than the one with the fewest, and one in 16 more still.
const SLACK: usize = 64;

pub struct Dealer {
    /// The most that any relay has.
    lanes: u8,
    /// Present if callers share addresses. Otherwise there are no runs, and a call's parties stay together.
    directory: Option<Arc<Directory>>,
    /// How many parties each load generator has been dealt.
    counts: Vec<usize>,
    /// The load generators that have callers of each edge and lane.
    serving: FxHashMap<(RelayId, u8), Vec<usize>>,
}

impl Dealer {
    pub fn new(loadgens: usize, lanes: u8, directory: Option<Arc<Directory>>) -> Self {
        Self { lanes, directory, counts: vec![0; loadgens], serving: FxHashMap::default() }
    }

    /// The load generators for parties A and B of the `nth` call.
    pub fn deal(&mut self, call: &Call, nth: usize) -> [usize; 2] {
        let id = call.id();
        let by_lane = (usize::from(id.lane(self.lanes)) + usize::from(self.lanes) * nth) % self.counts.len();
        call.guessed_homes.map(|home| {
            let socket = self.directory.as_ref().and_then(|directory| {
                let edge = directory.edges_for(home, id).next()?;
                Some((edge, id.lane(directory.lanes(edge))))
            });
            socket.map_or(by_lane, |socket| self.pick(socket))
        })
    }

    fn pick(&mut self, socket: (RelayId, u8)) -> usize {
        let (counts, serving) = (&mut self.counts, self.serving.entry(socket).or_default());
        let lightest = (0..counts.len()).min_by_key(|&it| counts[it]).expect("there is a load generator");
        let has_room = |&it: &usize| counts[it] <= counts[lightest] * 17 / 16 + SLACK;
        let picked = serving.iter().copied().filter(has_room).min_by_key(|&it| counts[it]);
        serving.extend(picked.is_none().then_some(lightest));
        let picked = picked.unwrap_or(lightest);
        counts[picked] += 1;
        picked
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn load_is_even_and_each_lane_talks_to_few_load_generators() {
        let mut dealer = Dealer::new(14, 3, None);
        for party in 0..80_000 {
            let draw = wire::mix(party, 0) % 24;
            dealer.pick((RelayId { index: draw as u8 / 3, ..RelayId::default() }, draw as u8 % 3));
        }
        assert!(dealer.counts.iter().all(|&count| count < 80_000 / 14 * 11 / 10), "{:?}", dealer.counts);
        assert!(dealer.serving.values().map(Vec::len).sum::<usize>() <= 24 * 2);
    }
}
