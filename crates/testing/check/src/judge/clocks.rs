//! Estimates the clock offsets between the machines of one run.
//!
//! No packet arrives before it is sent. So the fastest packet each way between two machines bounds their clock offset
//! from both sides. The midpoint is exact if the delay is symmetric, as NTP also assumes.

use std::collections::BTreeMap;

use rayon::prelude::*;

use super::record_index::{Dossier, Machine, RecordIndex};
use super::story::PARTIES;
use super::stream::Trace;
use super::time::{Time, millis, time};
use crate::{Clocks, Stream};

/// What is known of one machine's clock against another's.
#[derive(Clone, Copy)]
struct Comparison {
    from: usize,
    to: usize,
    ahead: Offset,
}

/// How far a clock is ahead, give or take `error`.
#[derive(Clone, Copy, Default)]
struct Offset {
    by: Time,
    error: Time,
}

/// Moves each machine's time 0 to match the first's, and says how far off the result can be.
pub fn align(record_index: &mut RecordIndex, machines: &[Machine]) -> Clocks {
    let quickest = quickest_packets(record_index);
    let measured = quickest.iter().filter_map(|(&[from, to], there)| {
        let back = quickest.get(&[to, from])?;
        Some(Comparison {
            from,
            to,
            ahead: Offset { by: (there - back) / 2, error: (there + back).abs() / 2 },
        })
    });
    let recorded = |machine: usize| machines[machine].0.clock_error.map(time);
    let stated = (1..machines.len()).filter_map(|to| {
        Some(Comparison { from: 0, to, ahead: Offset { by: 0, error: recorded(0)? + recorded(to)? } })
    });
    let comparisons: Vec<_> = measured.clone().chain(stated).collect();

    let mut known = vec![None; machines.len()];
    for origin in 0..machines.len() {
        // A machine that nothing ties to the earlier ones keeps its own time 0.
        known[origin].get_or_insert_default();
        spread_from_known(&comparisons, &mut known);
    }
    let offsets: Vec<Offset> = known.into_iter().flatten().collect();
    record_index.zeros.iter_mut().zip(&offsets).for_each(|(zero, offset)| *zero += offset.by);

    // Each pair of machines gives its own estimate. Their disagreement shows how asymmetric the delays are.
    let disagreement = |it: Comparison| (offsets[it.to].by - offsets[it.from].by - it.ahead.by).abs();
    // Only a packet between two machines has a delay that depends on their clocks.
    let error = |&[a, b]: &[usize; 2]| {
        let direct = comparisons.iter().filter(|it| (it.from, it.to) == (a, b));
        let direct = direct.map(|&it| disagreement(it) + it.ahead.error);
        let is_tied = comparisons.iter().any(|it| it.from == a || it.to == a)
            && comparisons.iter().any(|it| it.to == b);
        direct.chain(is_tied.then_some(offsets[a].error + offsets[b].error)).min()
    };
    Clocks {
        disagreement_ms: measured.map(disagreement).max().map(millis),
        offsets_ms: offsets.iter().map(|offset| millis(offset.by)).collect(),
        error_ms: quickest.keys().try_fold(0, |worst, pair| Some(error(pair)?.max(worst))).map(millis),
    }
}

/// Dijkstra's algorithm: gives each machine that can be reached the offset with the least error.
fn spread_from_known(comparisons: &[Comparison], known: &mut [Option<Offset>]) {
    loop {
        let onward = comparisons.iter().filter(|it| known[it.to].is_none()).filter_map(|it| {
            known[it.from].map(|from| (from.error + it.ahead.error, it.to, from.by + it.ahead.by))
        });
        let Some((error, machine, by)) = onward.min() else { return };
        known[machine] = Some(Offset { by, error });
    }
}

/// The least delay, by the uncorrected clocks, of any packet from each machine to each other.
fn quickest_packets(record_index: &RecordIndex) -> BTreeMap<[usize; 2], Time> {
    let of_call = |&dossier: &Dossier| {
        let [a, b] = PARTIES.map(|party| dossier.machine(party));
        let (a, b) = a.zip(b).filter(|(a, b)| a != b)?;
        let [at_a, at_b] = PARTIES.map(|party| dossier.packets(party));
        let quickest = |sender: &[_; 2], receiver: &[_; 2]| {
            let trace = Trace::new(&sender[Stream::Audio as usize], &receiver[Stream::Audio as usize], 0);
            trace.fates.iter().filter_map(|fate| fate.delay).min()
        };
        Some([([a, b], quickest(&at_a, &at_b)), ([b, a], quickest(&at_b, &at_a))])
    };
    let found: Vec<_> = record_index.dossiers().par_iter().filter_map(of_call).flatten_iter().collect();
    let mut quickest = BTreeMap::new();
    for (pair, delay) in found.into_iter().filter_map(|(pair, delay)| Some((pair, delay?))) {
        quickest.entry(pair).and_modify(|least| *least = delay.min(*least)).or_insert(delay);
    }
    quickest
}
