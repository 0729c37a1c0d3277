//! Where the time of a recovery went: when each phase ended, what the lanes did meanwhile, and who was last.
//!
//! | phase | it has ended for a party when |
//! |---|---|
//! | detected | it turns to another edge; in transit, when its edge takes the victim for silent |
//! | taken over | a sibling has resumed its leg. In transit a lane has finished when it begins to forward media |
//! | heard | its longest gap ends |
//! | backlog gone | it hears its last packet that waited |
//!
//! A lane has finished when the last of its parties has.

use std::collections::BTreeMap;
use std::fmt;

use wire::{Instant, Span};

use super::crowd::CallKind;
use super::timesheet::Entry;
use crate::talk::Delays;

const PHASES: [&str; 4] = ["detected", "taken over", "heard", "backlog gone"];
const HEARD: usize = 2;
const FEW_PACKETS: u64 = 50;

/// When each phase ended for one party, counted from the fault. Only its lane knows when it was taken over.
#[derive(Clone, Copy, Debug)]
pub struct Recovery {
    pub kind: CallKind,
    /// The lane that carries it afterwards, by its place among the timesheets.
    pub lane: Option<usize>,
    /// How often it has changed its edge.
    pub moves: usize,
    pub detected: Option<Span>,
    pub heard: Span,
    pub caught_up: Span,
}

impl Recovery {
    fn phases(&self) -> [Option<Span>; 4] {
        [self.detected, None, Some(self.heard), Some(self.caught_up)]
    }
}

pub struct Phases<'a> {
    pub fault: Instant,
    /// The least time in which every party could be heard again.
    pub limit: Span,
    pub parties: &'a [Recovery],
    pub delays: &'a BTreeMap<CallKind, Delays>,
    /// Each surviving lane's entries, from the fault on. An earlier program writes none.
    pub lanes: &'a [Vec<Entry>],
    /// The same for the edges of calls in transit.
    pub edge_lanes: &'a [Vec<Entry>],
    pub name: &'a dyn Fn(CallKind) -> String,
}

/// When half had finished, 90%, and the last.
#[derive(Clone, Copy)]
struct Spread([Span; 3]);

impl Spread {
    fn of(times: impl Iterator<Item = Span>) -> Option<Self> {
        let mut times: Vec<_> = times.collect();
        times.sort_unstable();
        let last = times.len().checked_sub(1)?;
        Some(Self([50, 90, 100].map(|percent| times[(last * percent).div_ceil(100)])))
    }
}

fn millis<const N: usize>(spans: [Span; N]) -> String {
    spans.map(|it| (it.0 / 1_000).to_string()).join("/")
}

fn write_row(f: &mut fmt::Formatter, name: &str, cells: [Option<String>; 4]) -> fmt::Result {
    let [a, b, c, d] = cells.map(|it| it.unwrap_or("-".into()));
    writeln!(f, "{name:14} {a:11} {b:11} {c:11} {d}")
}

impl Phases<'_> {
    fn since_fault(&self, entry: &Entry) -> Span {
        Instant(entry.at) - self.fault
    }

    /// The time of each rise of a lane's `count`.
    fn rises(&self, lane: &[Entry], count: fn(&Entry) -> u64) -> impl Iterator<Item = Span> {
        let rise = move |it: &[Entry]| count(&it[1]).saturating_sub(count(&it[0])) as usize;
        lane.windows(2).flat_map(move |it| std::iter::repeat_n(self.since_fault(&it[1]), rise(it)))
    }

    fn of_lanes(&self) -> [Option<Spread>; 4] {
        let mut all = [0, 1, 2, 3].map(|phase| {
            let mut last = BTreeMap::new();
            for (lane, time) in self.parties.iter().filter_map(|it| it.lane.zip(it.phases()[phase])) {
                last.entry(lane).and_modify(|it: &mut Span| *it = time.max(*it)).or_insert(time);
            }
            Spread::of(last.into_values())
        });
        // An idle lane forwards a few signals.
        let is_media = |it: &&[Entry]| it[1].forwarded > it[0].forwarded + FEW_PACKETS;
        all[1] = Spread::of(self.lanes.iter().filter_map(|lane| {
            let rerouted = || Some(self.since_fault(&lane.windows(2).find(is_media)?[1]));
            self.rises(lane, |it| it.resumed).last().or_else(rerouted)
        }));
        all
    }

    /// A lane counts its takeovers by the kind of client, whether or not they have video.
    fn of_kind(&self, kind: CallKind) -> [Option<Spread>; 4] {
        let own = || self.parties.iter().filter(|it| it.kind == kind);
        let mut all = [0, 1, 2, 3].map(|phase| Spread::of(own().filter_map(|it| it.phases()[phase])));
        let count: fn(&Entry) -> u64 = match kind.is_library {
            true => |it| it.resumed.saturating_sub(it.resumed_webrtc),
            false => |it| it.resumed_webrtc,
        };
        all[1] = Spread::of(self.lanes.iter().flat_map(|lane| self.rises(lane, count)));
        all
    }

    /// The typical delay and the slowest 1%, of the packets sent between one phase's 90% and the next's.
    fn delays_of(&self, kind: CallKind, phases: [Option<Spread>; 4]) -> [Option<String>; 4] {
        let mut start = Span::ZERO;
        phases.map(|phase| {
            let end = phase?.0[1].max(start);
            let sent = std::mem::replace(&mut start, end)..end;
            let [typical, slow] = [50, 99].map(|it| self.delays.get(&kind)?.percentile(sent.clone(), it));
            Some(millis([typical?, slow?]))
        })
    }

    /// The first and the last of a lane's entries `during` some time.
    fn ends<'a>(&self, lane: &'a [Entry], during: [Span; 2]) -> Option<[&'a Entry; 2]> {
        let [first, last] = during.map(|time| lane.iter().find(|it| self.since_fault(it) >= time));
        Some([first?, last?])
    }

    fn write_time(
        &self,
        f: &mut fmt::Formatter,
        (name, lanes): (&str, &[Vec<Entry>]),
        during: [Span; 2],
    ) -> fmt::Result {
        let ends = || lanes.iter().filter_map(|lane| self.ends(lane, during));
        let sum = |of: fn(&Entry) -> u64| ends().map(|[first, last]| of(last) - of(first)).sum::<u64>();
        let (all, running, queued) = (sum(|it| it.at), sum(|it| it.running), sum(|it| it.queued));
        let (receiving, sending, rings) = (sum(|it| it.receiving), sum(|it| it.sending), sum(|it| it.rings));
        // A sleep ends in the run queue, so the two overlap.
        let idle = all.saturating_sub(running + queued);
        let input = idle.min(sum(|it| it.slept));
        let computing = running.saturating_sub(receiving + sending + rings);
        let [computing, receiving, sending, rings, input, queued, other] =
            [computing, receiving, sending, rings, input, queued, idle - input]
                .map(|it| it * 100 / all.max(1));
        let (faults, disk) = (sum(|it| it.page_faults), sum(|it| it.disk));
        writeln!(
            f,
            "{name}' % {} ms: compute {computing}, kernel in {receiving} out {sending}, rings {rings}, wait for input {input} core {queued} other {other}; {faults} page faults, {disk} disk",
            millis(during).replace('/', "-")
        )
    }

    /// What sets the 1% that were heard last apart: their kind, their detection, or their lane.
    fn write_last(&self, f: &mut fmt::Formatter, all: Spread) -> fmt::Result {
        let mut parties = self.parties.to_vec();
        parties.sort_by_key(|it| std::cmp::Reverse(it.heard));
        let last = &parties[..parties.len().div_ceil(100)];
        let (kind, of_kind) = commonest(last.iter().map(|it| it.kind));
        let (lane, of_lane) = commonest(last.iter().map(|it| it.lane));
        let detected = Spread::of(last.iter().filter_map(|it| it.detected)).map(|it| millis(it.0));
        let (kind, detected) = ((self.name)(kind), detected.unwrap_or("-".into()));
        write!(f, "last 1%: {of_kind}% {kind}, detected {detected}; {of_lane}% on one lane")?;
        let figures = |lane: &Vec<Entry>| {
            let [first, last] = self.ends(lane, [Span::ZERO, all.0[1]])?;
            let most = |of: fn(&Entry) -> u64| lane.iter().map(of).max().unwrap_or_default();
            Some([
                most(|it| it.resumed) - first.resumed,
                (last.running - first.running) / 1_000,
                (last.queued - first.queued) / 1_000,
                most(|it| it.backlog) / 1_000,
                most(|it| (it.suspended * 100.0) as u64),
            ])
        };
        let Some(own) = lane.and_then(|it| figures(self.lanes.get(it)?)) else { return writeln!(f) };
        write!(f, " (median lane):")?;
        for (nth, name) in ["parties", "ms run", "queued", "backlog", "% suspended"].into_iter().enumerate() {
            let mut others: Vec<_> = self.lanes.iter().filter_map(figures).map(|it| it[nth]).collect();
            others.sort_unstable();
            write!(f, " {} ({}) {name}", own[nth], others[others.len() / 2])?;
        }
        writeln!(f)
    }
}

/// The commonest of some values, of which there must be one, and its percentage.
fn commonest<T: Ord>(values: impl ExactSizeIterator<Item = T>) -> (T, usize) {
    let (all, mut counts) = (values.len(), BTreeMap::new());
    values.for_each(|it| *counts.entry(it).or_insert(0) += 1);
    let (value, count) = counts.into_iter().max_by_key(|it| it.1).expect("there is one");
    (value, count * 100 / all)
}

impl fmt::Display for Phases<'_> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Some(heard) = Spread::of(self.parties.iter().map(|it| it.heard)) else { return Ok(()) };
        let times = |phases: [Option<Spread>; 4]| phases.map(|it| Some(millis(it?.0)));
        writeln!(
            f,
            "heard again after {} ms (half/90%/last); the limit is {}",
            millis(heard.0),
            millis([self.limit])
        )?;
        write_row(f, "", PHASES.map(|it| Some(it.into())))?;
        write_row(f, "lanes", times(self.of_lanes()))?;
        for &kind in self.delays.keys() {
            let phases = self.of_kind(kind);
            if phases[HEARD].is_some() {
                write_row(f, &(self.name)(kind), times(phases))?;
                write_row(f, " delay p50/99", self.delays_of(kind, phases))?;
            }
        }
        // The lanes have nothing more to do until the first parties come, which is a wait of its own.
        let first = self.parties.iter().filter_map(|it| it.detected).min().unwrap_or_default();
        for group in [("lanes", self.lanes), ("edges", self.edge_lanes)] {
            if group.1.iter().any(|it| !it.is_empty()) {
                self.write_time(f, group, [Span::ZERO, first.min(heard.0[1])])?;
                self.write_time(f, group, [first.min(heard.0[1]), heard.0[1]])?;
            }
        }
        let backlog = |lane: &Vec<Entry>| lane.iter().map(|it| Span(it.backlog)).max();
        if let Some(backlogs) = Spread::of(self.edge_lanes.iter().filter_map(backlog)) {
            writeln!(f, "edges' longest backlogs: {} ms", millis(backlogs.0))?;
        }
        let again = self.parties.iter().filter(|it| it.moves > 1).count();
        let all = self.lanes.iter().chain(self.edge_lanes);
        let suspending = all.filter(|lane| lane.iter().any(|it| it.suspended > 0.0)).count();
        if again + suspending > 0 {
            writeln!(f, "{again} parties moved again, and {suspending} lanes suspended calls")?;
        }
        self.write_last(f, heard)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_table_finds_the_lane_that_waited_for_a_core() {
        let (ms, kind) = (Span::from_millis, CallKind { is_library: true, has_video: false });
        let party = |nth: u64| {
            let (lane, heard) = if nth < 95 { (nth as usize % 2, ms(100)) } else { (2, ms(300)) };
            Recovery {
                kind,
                lane: Some(lane),
                moves: 1,
                detected: Some(ms(50)),
                heard,
                caught_up: heard + ms(10),
            }
        };
        let lane = |running: u64, queued: u64, done: u64| {
            let entry = |at: u64| Entry {
                at: at * 1_000,
                running: at * running * 10,
                queued: at * queued * 10,
                slept: at * (100 - running - queued) * 10,
                resumed: if at >= done { 5 } else { 0 },
                ..Entry::default()
            };
            (0..400).map(entry).collect()
        };
        let mut delays = Delays::default();
        delays.note(ms(20), ms(70));
        let table = Phases {
            fault: Instant(0),
            limit: ms(70),
            parties: &(0..100).map(party).collect::<Vec<_>>(),
            delays: &[(kind, delays)].into(),
            lanes: &[lane(50, 0, 80), lane(50, 0, 80), lane(20, 60, 280)],
            edge_lanes: &[],
            name: &|_| "library".into(),
        };
        let table = table.to_string().split_whitespace().collect::<Vec<_>>().join(" ");
        for part in [
            "after 100/100/300 ms",
            "lanes 50/50/50 80/280/280 100/300/300 110/310/310",
            "delay p50/99 70/70 -",
            "50-100 ms: compute 40, kernel in 0 out 0, rings 0, wait for input 40 core 20 other 0",
            "100% on one lane (median lane): 5 (5) parties 20 (50) ms run 60 (0) queued",
        ] {
            assert!(table.contains(part), "{part} is not in {table}");
        }
    }
}
