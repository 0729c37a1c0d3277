//! The judge: it indexes the records, aligns the clocks, takes a census of all calls, examines the measured ones, and
//! adds up the results.

mod blame;
mod call;
mod census;
mod clocks;
mod close_up;
mod control;
mod edges;
mod faults;
mod figures;
mod hit;
mod last_miles;
mod outcome;
mod paths;
mod promises;
mod queues;
mod record_index;
mod stats;
mod story;
mod stream;
mod time;
mod timeline;
mod toll;

use std::borrow::Cow;
use std::collections::BTreeMap;

use rayon::prelude::*;
use scenario::Scenario;

use crate::{Figures, LeftInCell, Mode, Network, Report, Run, WINDOW};
use call::Examination;
use census::{Concurrency, Head};
use close_up::CloseUp;
use faults::Faults;
use outcome::{Delays, Outcome, Tally};
use paths::Paths;
use queues::{Place, Queue};
use record_index::{Machine, RecordIndex};
use time::{Periods, Time, millis, time};

/// Calls examined by one thread in one go: enough to make merging their tally a small part of the work.
const BATCH: usize = 256;

/// What every call is judged against.
struct Setting<'a> {
    /// Whether relays can be blamed by elimination: there is an overlay, and all that the network did is known.
    can_blame_relays: bool,
    scenario: &'a Scenario,
    mail: &'a [LeftInCell],
    /// When sending stops.
    curtain: Time,
    faults: Faults<'a>,
    paths: Paths,
    overfilled: Vec<(Place, Periods)>,
}

/// Judges the records of one run, from at least one machine.
pub fn report(machines: &[Machine]) -> Report {
    let (run, _) = machines[0];
    let (scenario, world) = (&run.scenario, &run.scenario.world);
    let (curtain, windows) = (time(scenario.duration), scenario.duration.0.div_ceil(WINDOW.0) as usize);
    let mut invalid = remarks(machines, |run| &run.invalid);
    if let missing @ 1.. = run.parties.1.saturating_sub(machines.iter().map(|(run, _)| run.parties.0).sum()) {
        invalid.push(format!("{missing} parties were played by a machine whose folder is missing"));
    }

    let mut record_index = RecordIndex::new(machines, &mut invalid);
    let clocks = (machines.len() > 1).then(|| clocks::align(&mut record_index, machines));
    let faults = Faults::new(machines, &record_index.zeros, scenario);
    let network = merged_network(machines);
    let queues = queues::all(&network, world, &faults, windows);
    let overfilled = queues.par_iter().map(|queue| (queue.place, queue.overfilled()));
    let overfilled = overfilled.filter(|(_, periods)| !periods.is_empty()).collect();
    let (paths, can_blame_relays) =
        (Paths::new(world, &faults, curtain), run.mode != Mode::Machines && !scenario.plain);
    let setting = Setting { can_blame_relays, scenario, mail: &run.mail, curtain, paths, faults, overfilled };

    let heads = census::take(&record_index.dossiers(), scenario, &setting.faults, &mut invalid);
    let (outcomes, tally) = examine(&heads, &setting);
    let (promises, broken) = promises::judge(&setting, &heads, &outcomes);
    let outcomes: Vec<_> = outcomes.iter().collect();
    let up = Concurrency::of(heads.iter().filter_map(|head| head.lifetime));
    let mut delays = Delays::default();
    tally.delays.iter().for_each(|group| delays.merge(group));
    let (links, relays) = queues::figures(&queues, world);

    let report = Report {
        scenario: scenario.name.clone() + if scenario.plain { ", with no overlay" } else { "" },
        mode: run.mode,
        seed: scenario.seed,
        duration_ms: millis(curtain),
        world: format!("{} sites, {} relays; {}", world.sites.len(), world.relays().count(), world.origin),
        valid: invalid.is_empty(),
        invalid,
        modelled: remarks(machines, |run| &run.modelled),
        clocks,
        promises,
        broken,
        close_ups: close_ups(&setting, &queues, &outcomes),
        verdicts: outcomes.iter().filter_map(|outcome| outcome.verdict(scenario)).collect(),
        expect: Vec::new(),
        all: figures::of_calls(&heads.iter().collect::<Vec<_>>(), &outcomes, &delays, &up),
        control: figures::control(&outcomes),
        overhead: figures::overhead(&network, world, windows, &outcomes),
        access: figures::access(&outcomes),
        links,
        relays,
        cpu: figures::cpu(machines, &record_index.zeros, &up),
        left_out: figures::left_out(&outcomes),
        faults: (0..setting.faults.strikes.len())
            .map(|i| figures::of_fault(&setting, i, &outcomes))
            .collect(),
        groups: groups(scenario, &heads, &outcomes, &tally),
        worst_calls: figures::worst(&setting, None, &outcomes, |_| true),
        timeline: tally.time_series.timeline(&up, &queues, &network.totals, world),
    };
    report.held_to(&scenario.expect)
}

/// See [`crate::undelivered`].
pub fn undelivered(machines: &[Machine]) -> Vec<(crate::Call, wire::Party)> {
    let (scenario, record_index) = (&machines[0].0.scenario, RecordIndex::new(machines, &mut Vec::new()));
    let stories = record_index.dossiers().into_par_iter().filter_map(|it| story::Story::read(it, scenario));
    let senders = |it: story::Story| {
        control::Messages::of(&it, &[]).unheard.into_iter().map(move |party| (it.call, party))
    };
    stories.flat_map_iter(senders).collect()
}

/// Examines the measured calls on all cores. Only one call's packets at a time are unpacked on each.
fn examine<'a>(heads: &'a [Head], setting: &Setting) -> (Vec<Outcome<'a>>, Tally) {
    let measured: Vec<_> = heads.iter().filter(|head| head.prior.is_some()).collect();
    let batch = |heads: &[&'a Head]| {
        let mut tally = Tally::new(setting);
        (heads.iter().map(|head| Outcome::of(head, setting, &mut tally)).collect::<Vec<_>>(), tally)
    };
    let all =
        measured.par_chunks(BATCH).map(batch).reduce_with(|(mut outcomes, mut tally), (more, other)| {
            outcomes.extend(more);
            tally.merge(&other);
            (outcomes, tally)
        });
    all.unwrap_or_else(|| batch(&[]))
}

/// A close look at the first few calls for which recovery or admission failed.
fn close_ups(setting: &Setting, queues: &[Queue], outcomes: &[&Outcome]) -> Option<String> {
    let unrecovered =
        outcomes.iter().filter(|outcome| outcome.unrecovered.is_some()).take(promises::EXAMPLES);
    let crowded_out =
        outcomes.iter().filter(|outcome| outcome.crowded_out.is_some()).take(promises::EXAMPLES);
    let describe = |outcome: &&Outcome| {
        let (call, trouble) =
            (&Examination::new(outcome.head, setting), outcome.unrecovered.map(|gap| gap.0.start));
        format!(
            "\n{}",
            CloseUp { call, queues, world: &setting.scenario.world, paths: &setting.paths, trouble }
        )
    };
    let text: String = unrecovered.chain(crowded_out).map(describe).collect();
    (!text.is_empty()).then(|| close_up::LEGEND.to_owned() + &text)
}

fn groups(
    scenario: &Scenario,
    heads: &[Head],
    outcomes: &[&Outcome],
    tally: &Tally,
) -> BTreeMap<String, Figures> {
    let figures = |index: usize| {
        let heads: Vec<_> = heads.iter().filter(|head| head.call.group == index).collect();
        let outcomes: Vec<_> = outcomes.iter().copied().filter(|o| o.head.call.group == index).collect();
        let up = Concurrency::of(heads.iter().filter_map(|head| head.lifetime));
        figures::of_calls(&heads, &outcomes, &tally.delays[index], &up)
    };
    scenario.groups.iter().enumerate().map(|(index, group)| (group.name.clone(), figures(index))).collect()
}

/// Each machine's remarks of one kind, without repeats.
fn remarks(machines: &[Machine], of: fn(&Run) -> &Vec<String>) -> Vec<String> {
    let mut remarks = Vec::new();
    for remark in machines.iter().flat_map(|(run, _)| of(run)) {
        if !remarks.contains(remark) {
            remarks.push(remark.clone());
        }
    }
    remarks
}

fn merged_network<'a>(machines: &[Machine<'a>]) -> Cow<'a, Network> {
    let mut network = Cow::Borrowed(&machines[0].0.network);
    machines[1..].iter().for_each(|(run, _)| network.to_mut().merge(&run.network));
    network
}
