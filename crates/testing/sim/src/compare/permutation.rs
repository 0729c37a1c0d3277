//! A paired permutation test of many lines at once: the step-down max-T method of Westfall and Young.
//!
//! If the two sides are alike, each seed's runs could as well have been exchanged. So the test exchanges them, for all
//! lines together, and sees how often any line then looks as clear as the real ones. It assumes nothing about how
//! figures are distributed, or about how they depend on each other.

use std::collections::{BTreeMap, BTreeSet};

use wire::mix;

/// Up to 2 to the power of this many ways of exchanging are tried. With more seeds than this, they are drawn.
const BITS: usize = 13;

/// Sums of the same numbers in another order count as equal.
const ROUNDING: f64 = 1e-9;

/// The p-value of each line, adjusted for all of them. A line is the difference between the sides, by seed.
pub fn chances(lines: &[BTreeMap<u64, f64>]) -> Vec<f64> {
    let seeds: Vec<u64> =
        lines.iter().flat_map(|it| it.keys().copied()).collect::<BTreeSet<_>>().into_iter().collect();
    let lines: Vec<_> = lines.iter().map(|line| normalised(line, &seeds)).collect();
    let real: Vec<f64> = lines.iter().map(|line| line.iter().sum::<f64>().abs()).collect();
    let mut order: Vec<_> = (0..lines.len()).collect();
    order.sort_by(|&a, &b| real[a].total_cmp(&real[b]));

    let (ways, mut as_clear) = (1_u32 << seeds.len().min(BITS), vec![0_u32; lines.len()]);
    for way in 0..ways {
        let signs = signs(way.into(), seeds.len());
        let mut clearest = 0.0_f64;
        for &at in &order {
            clearest =
                clearest.max(lines[at].iter().zip(&signs).map(|(it, sign)| it * sign).sum::<f64>().abs());
            as_clear[at] += u32::from(clearest >= real[at] - ROUNDING);
        }
    }
    // No line is surer than one that is clearer.
    for pair in order.windows(2).rev() {
        as_clear[pair[0]] = as_clear[pair[0]].max(as_clear[pair[1]]);
    }
    as_clear.into_iter().map(|count| f64::from(count) / f64::from(ways)).collect()
}

/// A line's differences, scaled so that their squares sum to 1. Their sum then ranks as Student's t does.
fn normalised(line: &BTreeMap<u64, f64>, seeds: &[u64]) -> Vec<f64> {
    let length = line.values().map(|it| it * it).sum::<f64>().sqrt().max(ROUNDING);
    seeds.iter().map(|seed| line.get(seed).map_or(0.0, |it| it / length)).collect()
}

/// One `way` of exchanging, as -1 for each seed that it exchanges. The first is what really happened.
fn signs(way: u64, seeds: usize) -> Vec<f64> {
    let bit =
        |at: u64| if seeds <= BITS || way == 0 { way.unbounded_shr(at as u32) } else { mix(mix(way, 0), at) };
    (0..seeds as u64).map(|at| if bit(at) & 1 == 1 { -1.0 } else { 1.0 }).collect()
}
