//! What a row shows, taken from the lab's report, and whether that meets the row's aim.

use std::collections::BTreeMap;
use std::fmt;

use serde::Deserialize;

use super::row::{Aim, FAULT_S, Row};

/// The usable share that is wanted of the calls that were hit, or of a neighbour's; and of bystanders.
const USABLE: f64 = 0.99;
const BYSTANDERS_USABLE: f64 = 0.999;

/// Loss has ended once it stays under this percentage, which it must within so many seconds of the fault's end.
const CLEAN_PERCENT: f64 = 0.1;
const CLEAN_WITHIN_S: f64 = 1.0;

/// The share of calls that keep usable audio at a lane that can make room by dropping video.
const AUDIO_USABLE: f64 = 0.95;

/// The share of what it could carry that a lane delivers, to whole calls, when audio itself does not fit.
const GOODPUT: f64 = 0.7;

/// Relays are full if no more than this share of the calls offered is up. A few may still be joining.
pub(super) const FULL: f64 = 0.97;

/// The keys of `report.json` that matter here. It is read as a file, since another program may have written it.
#[derive(Debug, Default, Deserialize)]
pub(super) struct Report {
    invalid: Vec<String>,
    promises: BTreeMap<String, String>,
    pub calls: Calls,
    faults: Vec<Fault>,
    groups: BTreeMap<String, Group>,
    timeline: Timeline,
}

#[derive(Debug, Default, Deserialize)]
pub(super) struct Calls {
    pub refused: u32,
    pub peak_concurrent: u32,
    measured: u32,
    usable_share: Option<f64>,
    audio_usable_share: Option<f64>,
}

#[derive(Debug, Default, Deserialize)]
struct Group {
    calls: Calls,
}

#[derive(Debug, Default, Deserialize)]
struct Fault {
    at_ms: f64,
    undone_ms: Option<f64>,
    usable_share: Option<f64>,
    bystanders_usable_share: Option<f64>,
    gap_ms: Gaps,
}

#[derive(Debug, Default, Deserialize)]
struct Gaps {
    max: Option<f64>,
}

#[derive(Debug, Default, Deserialize)]
struct Timeline {
    step_ms: f64,
    calls: Vec<u32>,
    loss_percent: Vec<Option<f64>>,
}

impl Timeline {
    fn step(&self, ms: f64) -> usize {
        ((ms / self.step_ms) as usize).min(self.loss_percent.len())
    }

    /// Seconds from `ms` until loss had ended. It is infinite if the run's last second still had loss.
    fn clean_after(&self, ms: f64) -> f64 {
        let is_lossy = |loss: &Option<f64>| loss.is_some_and(|loss| loss >= CLEAN_PERCENT);
        let clean_from = self.loss_percent.iter().rposition(is_lossy).map_or(0, |last| last + 1);
        if clean_from + self.step(1e3) > self.loss_percent.len() {
            return f64::INFINITY;
        }
        (clean_from as f64 * self.step_ms - ms).max(0.0) / 1e3
    }

    /// The share of the packets sent between two times that arrived.
    fn delivered(&self, from_ms: f64, to_ms: f64) -> Option<f64> {
        let steps = &self.loss_percent[self.step(from_ms)..self.step(to_ms)];
        mean(steps.iter().flatten().map(|loss| (1.0 - loss / 100.0, 1.0)))
    }
}

/// How a row ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The run was valid and at peak, and met its aim.
    Met,
    /// The same, but it missed in these columns.
    Missed(Vec<&'static str>),
    /// No call had been refused when the fault began.
    NotAtPeak,
    /// The lab fell behind or the fault found no target, so the figures prove nothing.
    Invalid(String),
}

/// One line of the table. Shares are from 0 to 1.
#[derive(Clone, Debug)]
pub struct Figures {
    /// What was run.
    pub row: Row,
    /// The calls that were up when the fault began.
    pub(super) calls: u32,
    /// How busy the busiest pinned lane was just before.
    busy: Option<f64>,
    hit: Option<f64>,
    /// Of the bystanders; or of the neighbour's own calls; or, with no fault, of all.
    others: Option<f64>,
    /// Of all calls, judging audio alone.
    audio: Option<f64>,
    /// Of the packets sent while a fault that is undone was in force.
    delivered: Option<f64>,
    longest_gap_ms: Option<f64>,
    /// From the fault's end, or from its start if it is never undone.
    clean_s: f64,
    /// The numbers of the promises that were broken.
    broken: Vec<u8>,
    /// What they come to.
    pub verdict: Verdict,
}

impl Figures {
    /// The names of the columns.
    pub const HEADING: &str =
        "row                         calls  /core busy   hit others audio deliv   gap clean promises";

    pub(super) fn new(row: Row, offered: u32, report: &Report, lanes: &str) -> Self {
        let (timeline, fault) = (&report.timeline, report.faults.first());
        let start_ms = fault.map_or(FAULT_S * 1e3, |fault| fault.at_ms);
        let undone_ms = fault.and_then(|fault| fault.undone_ms);
        let neighbours = report.groups.iter().filter(|(name, _)| name.starts_with("paris"));
        let neighbours =
            neighbours.filter_map(|(_, it)| Some((it.calls.usable_share?, it.calls.measured.into())));
        let promises = ["recovery", "at_most_once", "control", "admission"].into_iter().zip(1..);
        let broken = promises.filter(|(name, _)| report.promises.get(*name).is_some_and(|it| it == "broken"));
        let mut figures = Self {
            row,
            calls: timeline.calls.get(timeline.step(start_ms).saturating_sub(1)).copied().unwrap_or(0),
            busy: busiest_lane(lanes, start_ms / 1e3),
            hit: fault.and_then(|fault| fault.usable_share),
            others: match row.trouble.aim {
                Aim::SpareNeighbour => mean(neighbours),
                Aim::SpareAdmitted => report.calls.usable_share,
                _ => fault.and_then(|fault| fault.bystanders_usable_share),
            },
            audio: report.calls.audio_usable_share,
            delivered: undone_ms.and_then(|end_ms| timeline.delivered(start_ms, end_ms)),
            longest_gap_ms: fault.and_then(|fault| fault.gap_ms.max),
            clean_s: timeline.clean_after(undone_ms.unwrap_or(start_ms)),
            broken: broken.map(|(_, number)| number).collect(),
            verdict: Verdict::Met,
        };
        let misses = figures.misses(undone_ms.is_some());
        if let Some(why) = report.invalid.first() {
            figures.verdict = Verdict::Invalid(why.clone());
        } else if report.calls.refused == 0 || f64::from(figures.calls) > FULL * f64::from(offered) {
            figures.verdict = Verdict::NotAtPeak;
        } else if !misses.is_empty() {
            figures.verdict = Verdict::Missed(misses);
        }
        figures
    }

    fn misses(&self, was_undone: bool) -> Vec<&'static str> {
        let reaches = |share: Option<f64>, least: f64| share.is_some_and(|share| share >= least);
        let is_clean = self.clean_s <= CLEAN_WITHIN_S;
        let mut aims = match self.row.trouble.aim {
            Aim::Survive if self.row.strikes_a_lone_edge() => vec![("clean", is_clean)],
            Aim::Survive => vec![
                ("hit", reaches(self.hit, USABLE)),
                ("others", self.others.is_none_or(|share| share >= BYSTANDERS_USABLE)),
                ("clean", is_clean || !was_undone),
                ("promises", self.broken.is_empty()),
            ],
            Aim::Recover => vec![("clean", is_clean)],
            Aim::Shed(_) if self.row.setting.video => {
                vec![("audio", reaches(self.audio, AUDIO_USABLE)), ("clean", is_clean)]
            }
            Aim::Shed(times) => vec![
                ("hit", reaches(self.hit, GOODPUT / times)),
                ("deliv", reaches(self.delivered, GOODPUT / times)),
                ("clean", is_clean),
            ],
            Aim::SpareNeighbour => {
                vec![("hit", reaches(self.hit, USABLE)), ("others", reaches(self.others, USABLE))]
            }
            Aim::SpareAdmitted => vec![("others", reaches(self.others, USABLE))],
        };
        // Trouble may cost time, but never a right answer.
        aims.push(("promises", !self.broken.contains(&2) && !self.broken.contains(&3)));
        let mut misses: Vec<_> =
            aims.into_iter().filter(|(_, is_met)| !is_met).map(|(name, _)| name).collect();
        misses.dedup();
        misses
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let or_dash = |text: Option<String>| text.unwrap_or_else(|| "-".into());
        // Rounded down, so that a miss never reads as the aim.
        let percent =
            |share: Option<f64>| or_dash(share.map(|it| ((it * 1e3 + 1e-6).floor() / 10.0).to_string()));
        let [hit, others, audio, delivered] =
            [self.hit, self.others, self.audio, self.delivered].map(percent);
        let [busy, gap] = [self.busy.map(|it| it * 100.0), self.longest_gap_ms]
            .map(|value| or_dash(value.map(|it| format!("{it:.0}"))));
        let clean = if self.clean_s.is_finite() { format!("{:.1}", self.clean_s) } else { "never".into() };
        let broken: Vec<_> = self.broken.iter().map(u8::to_string).collect();
        let promises = if broken.is_empty() { "held".into() } else { format!("not {}", broken.join(",")) };
        let (row, calls) = (self.row, self.calls);
        let each = calls as usize / row.setting.edge_lanes();
        write!(f, "{row:26} {calls:6} {each:6} {busy:>4} {hit:>5} {others:>6} {audio:>5} {delivered:>5} ")?;
        write!(f, "{gap:>5} {clean:>5} {promises:9} ")?;
        match &self.verdict {
            Verdict::Met => f.write_str("valid, met"),
            Verdict::Missed(columns) => write!(f, "valid, MISSED {}", columns.join(",")),
            Verdict::NotAtPeak => f.write_str("valid, NOT AT PEAK"),
            Verdict::Invalid(_) => f.write_str("INVALID"),
        }
    }
}

/// The greatest share of the two seconds before `until_s` for which a lane in the lab's `table` ran.
fn busiest_lane(table: &str, until_s: f64) -> Option<f64> {
    let mut lanes = BTreeMap::<_, Vec<_>>::new();
    for line in table.lines() {
        if let [at, relay, lane, busy, ..] = line.split('\t').collect::<Vec<_>>()[..]
            && at.parse().is_ok_and(|at| (until_s - 2.0..until_s).contains(&at))
        {
            lanes.entry((relay, lane)).or_default().extend(busy.parse().ok().map(|busy| (busy, 1.0)));
        }
    }
    lanes.into_values().filter_map(|shares| mean(shares.into_iter())).reduce(f64::max)
}

/// The mean of some values, each with its weight.
fn mean(values: impl Iterator<Item = (f64, f64)>) -> Option<f64> {
    let (sum, total) =
        values.fold((0.0, 0.0), |(sum, total), (it, weight)| (sum + it * weight, total + weight));
    (total > 0.0).then(|| sum / total)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// 1,000 calls are up of 1,200, and all survive a fault that lasts from 10 to 11 s.
    fn flawless() -> Report {
        let (usable_share, bystanders_usable_share) = (Some(1.0), Some(1.0));
        let (at_ms, undone_ms) = (10_000.0, Some(11_000.0));
        Report {
            calls: Calls { refused: 200, usable_share, ..Calls::default() },
            faults: vec![Fault {
                at_ms,
                undone_ms,
                usable_share,
                bystanders_usable_share,
                ..Fault::default()
            }],
            timeline: Timeline {
                step_ms: 100.0,
                calls: vec![1_000; 200],
                loss_percent: vec![Some(0.0); 200],
            },
            ..Report::default()
        }
    }

    fn verdict(row: &str, spoil: impl FnOnce(&mut Report)) -> Verdict {
        let mut report = flawless();
        spoil(&mut report);
        Figures::new(row.parse().unwrap(), 1_200, &report, "").verdict
    }

    #[test]
    fn only_a_valid_run_at_peak_can_meet_its_aim() {
        assert_eq!(verdict("two-pause", |_| ()), Verdict::Met);
        assert_eq!(verdict("two-pause", |it| it.calls.refused = 0), Verdict::NotAtPeak);
        // Calls were refused, but only after the fault.
        assert_eq!(verdict("two-pause", |it| it.timeline.calls.fill(1_200)), Verdict::NotAtPeak);
        assert_eq!(
            verdict("two-pause", |it| it.invalid.push("late".into())),
            Verdict::Invalid("late".into())
        );
    }

    #[test]
    fn a_miss_names_its_column() {
        let missed = |column| Verdict::Missed(vec![column]);
        assert_eq!(verdict("two-pause", |it| it.faults[0].usable_share = Some(0.989)), missed("hit"));
        assert_eq!(verdict("two-pause", |it| it.faults[0].usable_share = None), missed("hit"));
        assert_eq!(
            verdict("two-pause", |it| it.faults[0].bystanders_usable_share = Some(0.998)),
            missed("others")
        );
        assert_eq!(verdict("lone-pause", |it| it.faults[0].usable_share = Some(0.0)), Verdict::Met);
        assert_eq!(
            verdict("one-double", |it| it.timeline.loss_percent[100..110].fill(Some(66.0))),
            missed("deliv")
        );
        let deliver_late = |it: &mut Report| drop(it.promises.insert("at_most_once".into(), "broken".into()));
        assert_eq!(verdict("lone-theft", deliver_late), missed("promises"));
    }

    #[test]
    fn a_second_collapse_counts_as_much_as_a_long_first() {
        let with_loss_at =
            |step: usize| verdict("lone-theft", |it| it.timeline.loss_percent[step] = Some(0.1));
        assert_eq!(with_loss_at(119), Verdict::Met);
        assert_eq!([120, 180, 199].map(with_loss_at), [(); 3].map(|()| Verdict::Missed(vec!["clean"])));
    }
}
