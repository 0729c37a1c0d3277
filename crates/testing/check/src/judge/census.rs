//! The census of all calls, measured or not, and the sampling weight of each measured one.

use std::collections::BTreeMap;

use rayon::prelude::*;
use scenario::Scenario;
use wire::VideoRate;

use super::faults::Faults;
use super::record_index::Dossier;
use super::stats::{ONE, Weight};
use super::story::Story;
use super::time::{Period, Time};
use crate::Call;

/// The little that is kept of each of millions of calls.
pub struct Head<'a> {
    pub dossier: Dossier<'a>,
    pub call: Call,
    pub joined: Time,
    /// The call's lifetime, if it was admitted.
    pub lifetime: Option<Period>,
    pub refused: bool,
    pub dropped: Option<Time>,
    pub reroutes: Option<Box<[Time]>>,
    /// Requests for video: refused, and granted.
    pub upgrades: [u32; 2],
    /// If it was measured: the weight that the sampler gave it.
    pub prior: Option<f64>,
    /// Zero unless it was measured.
    pub weight: Weight,
}

/// Calls of one group and video rate, either all admitted or all not.
type Kind = (usize, VideoRate, bool);

/// Every call in order of number. Damaged records are reported in `invalid`.
pub fn take<'a>(
    dossiers: &[Dossier<'a>],
    scenario: &Scenario,
    faults: &Faults,
    invalid: &mut Vec<String>,
) -> Vec<Head<'a>> {
    let head = |&dossier: &Dossier<'a>| {
        Story::read(dossier, scenario).map(|story| Head {
            dossier,
            call: story.call,
            joined: story.joined(),
            lifetime: story.lifetime(),
            refused: story.refused(),
            dropped: story.dropped(),
            reroutes: story.reroutes().map(Vec::into),
            upgrades: story.upgrades(),
            prior: story.measured().map(|(_, weight)| weight),
            weight: 0,
        })
    };
    let mut heads: Vec<_> = dossiers.par_iter().filter_map(head).collect();
    if heads.len() < dossiers.len() {
        let count = dossiers.len() - heads.len();
        invalid.push(format!("the records of {count} calls are damaged, or lack one party's party record"));
    }
    weigh(&mut heads, faults);
    heads
}

/// Scales the sampler's weights so that the calls of each kind that the same faults hit add up to their
/// true number. A sample can then favour the calls that were hit without bending any total.
fn weigh(heads: &mut [Head], faults: &Faults) {
    let stratum = |head: &Head| -> (Kind, Vec<usize>) {
        (
            (head.call.group, head.call.video, head.lifetime.is_some()),
            faults.hitting(head.call.number).collect(),
        )
    };
    let mut strata = BTreeMap::<_, (f64, f64)>::new();
    for head in heads.iter() {
        let (calls, sampled) = strata.entry(stratum(head)).or_default();
        *calls += 1.0;
        *sampled += head.prior.unwrap_or(0.0);
    }
    // The calls of a stratum from which none was sampled are stood for by the rest of their kind.
    let mut kinds = BTreeMap::<Kind, (f64, f64)>::new();
    for ((kind, _), &(calls, sampled)) in &strata {
        let (all, covered) = kinds.entry(*kind).or_default();
        *all += calls;
        *covered += if sampled > 0.0 { calls } else { 0.0 };
    }
    for head in heads {
        let Some(prior) = head.prior else { continue };
        let stratum = stratum(head);
        let ((calls, sampled), (all, covered)) = (strata[&stratum], kinds[&stratum.0]);
        head.weight = ((prior * calls / sampled * all / covered * ONE as f64).round() as Weight).max(1);
    }
}

/// How many admitted calls were up, after each change.
pub struct Concurrency(Vec<(Time, i64)>);

impl Concurrency {
    pub fn of(lifetimes: impl Iterator<Item = Period>) -> Self {
        let mut steps: Vec<_> =
            lifetimes.flat_map(|lifetime| [(lifetime.start, 1), (lifetime.end, -1)]).collect();
        steps.par_sort_unstable();
        let mut up = 0;
        for (_, step) in &mut steps {
            up += *step;
            *step = up;
        }
        Self(steps)
    }

    pub fn peak(&self) -> u64 {
        self.0.iter().map(|&(_, up)| up).fold(0, i64::max) as u64
    }

    pub fn at(&self, moment: Time) -> u64 {
        self.0[..self.0.partition_point(|&(time, _)| time <= moment)].last().map_or(0, |&(_, up)| up as u64)
    }
}
