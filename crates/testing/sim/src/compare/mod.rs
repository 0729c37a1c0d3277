//! Compares two builds, or two policies, on the same seeds, and tells real differences from noise.

mod permutation;

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};

/// How often a comparison of two sides that are as good as each other may report any difference at all.
const FALSE_ALARMS: f64 = 0.05;

/// With fewer seeds, even a difference that every seed shows could be chance.
pub const LEAST_SEEDS: u32 = 8;

/// One run's part of a figure. The figure is the sum of the runs' amounts over the sum of their weights.
#[derive(Clone, Debug, PartialEq)]
pub struct Reading {
    /// What is measured, such as `usable of the calls hit, %`.
    pub measure: String,
    /// Whether more of it is better.
    pub is_good: bool,
    /// Such as 100 for each usable call.
    pub amount: f64,
    /// Such as the calls hit, or 1 for a mean over seeds.
    pub weight: f64,
}

/// The side with which the other is compared comes first.
pub type Pair<T> = [T; 2];

/// The readings of both sides. It displays as a table in Markdown.
#[derive(Debug, Default)]
pub struct Comparison {
    lines: Vec<Line>,
}

/// One measure of one sweep, row or scenario.
#[derive(Debug)]
struct Line {
    subject: String,
    measure: String,
    is_good: bool,
    /// Each side's amount and weight, by seed.
    runs: BTreeMap<u64, Pair<(f64, f64)>>,
}

/// What a line of the table says of the new side.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The difference is within noise.
    Noise,
    /// It is better, beyond noise.
    Better,
    /// It is worse, beyond noise.
    Worse,
}

impl Comparison {
    /// Adds the two runs of one seed. A measure that only one of them has counts as nothing out of nothing in the other.
    pub fn add(&mut self, subject: &str, seed: u64, runs: Pair<Vec<Reading>>) {
        for (side, readings) in runs.into_iter().enumerate() {
            for Reading { measure, is_good, amount, weight } in readings {
                let known = self.lines.iter().position(|it| it.subject == subject && it.measure == measure);
                let at = known.unwrap_or_else(|| {
                    self.lines.push(Line {
                        subject: subject.into(),
                        measure,
                        is_good,
                        runs: BTreeMap::new(),
                    });
                    self.lines.len() - 1
                });
                self.lines[at].runs.entry(seed).or_default()[side] = (amount, weight);
            }
        }
    }

    /// For each line, in order: its verdict, and the chance that noise alone gives any line so clear a difference.
    pub fn verdicts(&self) -> Vec<(Verdict, f64)> {
        // A line of few seeds can never look as clear as chance makes one of many, so each size is a family of its own.
        let mut families = BTreeMap::<usize, Vec<usize>>::new();
        for (at, line) in self.lines.iter().enumerate() {
            families.entry(line.runs.len()).or_default().push(at);
        }
        let mut verdicts = vec![(Verdict::Noise, 1.0); self.lines.len()];
        for family in families.values() {
            let differences: Vec<_> = family.iter().map(|&at| self.lines[at].differences()).collect();
            let chances = permutation::chances(&differences);
            for ((&at, chance), differences) in family.iter().zip(chances).zip(&differences) {
                let chance = (chance * families.len() as f64).min(1.0);
                let has_risen = differences.values().sum::<f64>() > 0.0;
                let way = if has_risen == self.lines[at].is_good { Verdict::Better } else { Verdict::Worse };
                verdicts[at] = (if chance <= FALSE_ALARMS { way } else { Verdict::Noise }, chance);
            }
        }
        verdicts
    }
}

impl Line {
    fn totals(&self, side: usize) -> (f64, f64) {
        self.runs.values().fold((0.0, 0.0), |sum, run| (sum.0 + run[side].0, sum.1 + run[side].1))
    }

    fn figure(&self, side: usize) -> Option<f64> {
        let (amount, weight) = self.totals(side);
        (weight > 0.0).then(|| amount / weight)
    }

    /// What each seed adds to the difference of the two figures (the delta method for a ratio).
    /// Exchanging a seed's two runs changes the sign of its part, and nothing else.
    fn differences(&self) -> BTreeMap<u64, f64> {
        let [base, new] = [0, 1].map(|side| self.totals(side));
        let weight = (base.1 + new.1).max(f64::MIN_POSITIVE);
        let excess = |run: (f64, f64)| run.0 - run.1 * (base.0 + new.0) / weight;
        let part = |run: &Pair<(f64, f64)>| 2.0 * (excess(run[1]) - excess(run[0])) / weight;
        self.runs.iter().map(|(&seed, run)| (seed, part(run))).collect()
    }

    /// The standard error of the difference.
    fn error(&self) -> f64 {
        let (parts, seeds) = (self.differences(), self.runs.len() as f64);
        let mean = parts.values().sum::<f64>() / seeds;
        (parts.values().map(|it| (it - mean).powi(2)).sum::<f64>() * seeds / (seeds - 1.0).max(1.0)).sqrt()
    }
}

impl Display for Comparison {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f, "| | measure | seeds | base | new | difference, ± 2 standard errors | p | |")?;
        writeln!(f, "{}|", "|---".repeat(8))?;
        let verdicts = self.verdicts();
        for (line, (verdict, chance)) in self.lines.iter().zip(&verdicts) {
            let [Some(base), Some(new)] = [0, 1].map(|side| line.figure(side)) else { continue };
            let decimals = if base.max(new) < 10.0 { 3 } else { 2 };
            let word = match verdict {
                Verdict::Noise => "",
                Verdict::Better => "**better**",
                Verdict::Worse => "**worse**",
            };
            write!(f, "| {} | {} | {} | ", line.subject, line.measure, line.runs.len())?;
            write!(f, "{base:.decimals$} | {new:.decimals$} | {:+.decimals$} ", new - base)?;
            writeln!(f, "± {:.decimals$} | {chance:.3} | {word} |", 2.0 * line.error())?;
        }
        match [Verdict::Better, Verdict::Worse].map(|way| verdicts.iter().filter(|it| it.0 == way).count()) {
            [0, 0] => writeln!(f, "\nNo difference is beyond noise."),
            [better, worse] => writeln!(f, "\nBeyond noise: {better} better, {worse} worse."),
        }
    }
}

#[cfg(test)]
mod tests {
    use emulation::{Dice, Use};

    use super::*;

    /// So many `rows`, in which 30 calls are each usable by chance. Seeds differ far more than the sides do.
    /// On the new side the first row's calls are usable less often, by `harm`.
    fn made_up(trial: u64, rows: usize, seeds: u64, harm: f64) -> Comparison {
        let (mut dice, mut comparison) = (Dice::new(trial, Use::Sweep, 0), Comparison::default());
        for (row, seed) in (0..rows).flat_map(|row| (0..seeds).map(move |seed| (row, seed))) {
            let share = 0.5 + dice.fraction() / 2.0;
            let runs = [share, share - if row == 0 { harm } else { 0.0 }].map(|share| {
                let amount = (0..30).filter(|_| dice.chance(share)).count() as f64 * 100.0;
                vec![Reading { measure: "usable".into(), is_good: true, amount, weight: 30.0 }]
            });
            comparison.add(&format!("row {row}"), seed, runs);
        }
        comparison
    }

    fn verdicts(comparison: &Comparison) -> Vec<Verdict> {
        comparison.verdicts().into_iter().map(|it| it.0).collect()
    }

    /// Tested each by itself, one of 40 rows would seem to differ in seven comparisons of eight.
    #[test]
    fn equal_sides_seem_to_differ_in_one_comparison_of_twenty_however_many_rows_there_are() {
        let seems_to = |&trial: &u64| verdicts(&made_up(trial, 40, 8, 0.0)) != [Verdict::Noise; 40];
        let alarms = (0..400).filter(seems_to).count();
        assert!((8..=32).contains(&alarms), "{alarms} of 400");
    }

    #[test]
    fn one_row_that_has_lost_five_points_is_found_among_twenty() {
        let trials: Vec<_> = (0..40).map(|trial| verdicts(&made_up(trial, 20, 200, 0.05))).collect();
        assert!(trials.iter().all(|rows| rows[0] == Verdict::Worse));
        let alarms = trials.iter().filter(|rows| rows[1..] != [Verdict::Noise; 19]).count();
        assert!(alarms <= 6, "another row seemed to differ in {alarms} of 40");
    }

    fn failures(seeds: u64, [base, new]: Pair<f64>) -> Comparison {
        let run = |amount| vec![Reading { measure: "failed".into(), is_good: false, amount, weight: 1.0 }];
        let mut comparison = Comparison::default();
        (0..seeds).for_each(|seed| comparison.add("cut", seed, [run(base), run(new)]));
        comparison
    }

    #[test]
    fn a_few_seeds_that_agree_prove_nothing_and_the_least_number_does() {
        assert_eq!(failures(4, [0.0, 1.0]).verdicts(), [(Verdict::Noise, 0.125)]);
        assert_eq!(failures(LEAST_SEEDS.into(), [0.0, 1.0]).verdicts(), [(Verdict::Worse, 1.0 / 128.0)]);
        assert_eq!(verdicts(&failures(LEAST_SEEDS.into(), [1.0, 0.0])), [Verdict::Better]);
        assert_eq!(failures(100, [1.0, 1.0]).verdicts(), [(Verdict::Noise, 1.0)]);
    }

    #[test]
    fn a_figure_pools_the_calls_of_all_seeds() {
        let run = |amount, weight| vec![Reading { measure: "usable".into(), is_good: true, amount, weight }];
        let mut comparison = Comparison::default();
        comparison.add("cut", 1, [run(3_000.0, 30.0), run(3_000.0, 30.0)]);
        comparison.add("cut", 2, [run(0.0, 10.0), run(400.0, 10.0)]);
        let text = comparison.to_string();
        assert!(text.contains("| cut | usable | 2 | 75.00 | 85.00 | +10.00 ± 20.00 | 1.000 |  |"), "{text}");
    }
}
