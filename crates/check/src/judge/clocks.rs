//! Brings several machines' clocks into line.
//!
//! No packet arrives before it is sent. So the quickest packet each way between two machines bounds their
//! clocks' offset from both sides. The middle of those bounds is right if the two ways are equally long.

use std::collections::BTreeMap;

use rayon::prelude::*;

use super::shelf::{Dossier, Machine, Shelf};
use super::story::PARTIES;
use super::stream::Trace;
use super::time::{Time, millis, time};
use crate::{Clocks, Stream};

/// Moves each machine's time 0 to match the first's, and says how far off the result can be.
pub fn align(shelf: &mut Shelf, machines: &[Machine]) -> Clocks {
    let quickest = quickest_packets(shelf);
    // Each step says that the second machine's clock is ahead of the first's by so much, give or take.
    let mut steps = Vec::new();
    for (&[a, b], there) in &quickest {
        steps.extend(quickest.get(&[b, a]).map(|back| (a, b, (there - back) / 2, (there + back).abs() / 2)));
    }
    let from_packets = steps.len();
    let recorded = |machine: usize| machines[machine].0.clock_error.map(time);
    steps.extend((1..machines.len()).filter_map(|b| Some((0, b, 0, recorded(0)? + recorded(b)?))));

    let mut known: Vec<Option<(Time, Time)>> = vec![None; machines.len()];
    for origin in 0..machines.len() {
        // A machine that nothing ties to the earlier ones keeps its own time 0.
        known[origin].get_or_insert((0, 0));
        spread_from_known(&steps, &mut known);
    }
    let (offsets, errors): (Vec<_>, Vec<_>) = known.into_iter().flatten().unzip();
    shelf.zeros.iter_mut().zip(&offsets).for_each(|(zero, offset)| *zero += offset);
    // Only a packet between two machines has a delay that depends on their clocks.
    let error = |&[a, b]: &[usize; 2]| {
        let direct = steps.iter().filter(|step| (step.0, step.1) == (a, b));
        let direct = direct.map(|&(_, _, offset, error)| (offsets[b] - offsets[a] - offset).abs() + error);
        let tied =
            steps.iter().any(|step| step.0 == a || step.1 == a) && steps.iter().any(|step| step.1 == b);
        direct.chain(tied.then_some(errors[a] + errors[b])).min()
    };
    // Each pair of machines has its own opinion. How far they differ shows how uneven the two ways really are.
    let disagreement =
        |&(a, b, offset, _): &(usize, usize, Time, Time)| (offsets[b] - offsets[a] - offset).abs();
    Clocks {
        disagreement_ms: steps[..from_packets].iter().map(disagreement).max().map(millis),
        offsets_ms: offsets.iter().copied().map(millis).collect(),
        error_ms: quickest.keys().try_fold(0, |worst, pair| Some(error(pair)?.max(worst))).map(millis),
    }
}

/// Dijkstra's method: gives each machine that can be reached the offset with the least error.
fn spread_from_known(steps: &[(usize, usize, Time, Time)], known: &mut [Option<(Time, Time)>]) {
    loop {
        let onward =
            steps.iter().filter(|step| known[step.1].is_none()).filter_map(|&(a, b, offset, error)| {
                known[a].map(|(offset_of_a, error_of_a)| (error_of_a + error, b, offset_of_a + offset))
            });
        let Some((error, machine, offset)) = onward.min() else { return };
        known[machine] = Some((offset, error));
    }
}

/// The least delay, by the uncorrected clocks, of any packet from each machine to each other.
fn quickest_packets(shelf: &Shelf) -> BTreeMap<[usize; 2], Time> {
    let of_call = |&dossier: &Dossier| {
        let [a, b] = PARTIES.map(|party| dossier.machine(party));
        let (a, b) = a.zip(b).filter(|(a, b)| a != b)?;
        let [at_a, at_b] = PARTIES.map(|party| dossier.packets(party));
        let quickest = |sender: &[_; 2], receiver: &[_; 2]| {
            let trace = Trace::new(&sender[Stream::Audio as usize], &receiver[Stream::Audio as usize]);
            trace.fates.iter().filter_map(|fate| fate.delay).min()
        };
        Some([([a, b], quickest(&at_a, &at_b)), ([b, a], quickest(&at_b, &at_a))])
    };
    let found: Vec<_> = shelf.dossiers().par_iter().filter_map(of_call).flatten_iter().collect();
    let mut quickest = BTreeMap::new();
    for (pair, delay) in found.into_iter().filter_map(|(pair, delay)| Some((pair, delay?))) {
        quickest.entry(pair).and_modify(|least| *least = delay.min(*least)).or_insert(delay);
    }
    quickest
}
