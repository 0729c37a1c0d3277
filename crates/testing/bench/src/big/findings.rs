//! The figures of a run, and its verdict.

use std::collections::BTreeSet;
use std::fmt;

use wire::Span;

use super::crowd::{CallKind, Harvest, Outcome};
use super::herd::Herd;
use super::machine::{Interference, LATE_TURN};
use super::phases::Phases;
use super::{Fault, Measures, Setting, Victim};
use crate::talk::AUDIBLE_GAP;

/// The share of the calls hit that must stay usable.
const AIM: f64 = 0.99;

/// A gap of this length breaks the promise of recovery.
const RECOVERY: Span = Span::from_secs(1);

/// The rig may be late with this share of its turns, and with none by more than this. These are the lab's limits.
const MOST_LATE: (f64, Span) = (0.01, Span::from_millis(150));

/// The longest that the rig may hold a link up. Any longer, and a gap that a call could bear would become an audible one.
const LONGEST_STALL: Span = Span::from_millis(100);

/// The share of the calls that the victim must have carried.
const LEAST_HIT: f64 = 0.95;

/// What a run has shown.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Every call was admitted, enough stayed usable, and the promises held.
    Met,
    /// These aims were missed.
    Missed(Vec<String>),
    /// It proves nothing, for these reasons.
    Invalid(Vec<String>),
}

/// The figures of a run. They are displayed as a short report.
pub struct Findings {
    setting: Setting,
    harvest: Harvest,
    measures: Measures,
    cores: usize,
    host: Interference,
    logged_stalls: Vec<String>,
}

impl Findings {
    pub(super) fn new(
        setting: &Setting,
        harvest: Harvest,
        measures: Measures,
        host: Interference,
        logged_stalls: Vec<String>,
    ) -> Self {
        let cores = lab::usable_cores().map_or(1, |it| it.len());
        Self { setting: setting.clone(), harvest, measures, cores, host, logged_stalls }
    }

    /// Whether the run can be believed, and if so whether it met its aim.
    pub fn verdict(&self) -> Verdict {
        let (flaws, misses) = (self.flaws(), self.misses());
        match (flaws.is_empty(), misses.is_empty()) {
            (false, _) => Verdict::Invalid(flaws),
            (true, false) => Verdict::Missed(misses),
            (true, true) => Verdict::Met,
        }
    }

    /// How many calls were admitted, how many of them the fault hit, and how many had ended or were silent at the end.
    pub fn calls(&self) -> [usize; 3] {
        let (calls, after) = (&self.harvest.calls, self.setting.spans[2]);
        [
            calls.len(),
            self.hit().count(),
            calls.iter().filter(|it| it.is_dropped || it.fate.gap >= after).count(),
        ]
    }

    /// How many control messages were sent.
    pub fn messages(&self) -> usize {
        self.harvest.messages
    }

    /// How many packets were damaged, repeated or misdelivered, and parties were not handed exactly their messages.
    pub fn wrong_answers(&self) -> u64 {
        self.harvest.tally.wrong + self.harvest.misinformed as u64
    }

    /// The promises that were broken, by their names in a report.
    fn broken_promises(&self) -> Vec<&'static str> {
        let Harvest { calls, tally, misinformed, .. } = &self.harvest;
        let all = [
            (
                "recovery",
                calls.iter().any(|it| it.is_dropped || it.fate.gap.max(it.fate.gap_before) >= RECOVERY),
            ),
            ("at_most_once", tally.wrong + tally.late > 0),
            ("control", *misinformed > 0),
            (
                "admission",
                calls
                    .iter()
                    .any(|it| it.fate.gap_before >= AUDIBLE_GAP || !self.is_faulted(it) && !is_usable(it)),
            ),
        ];
        all.into_iter().filter_map(|(name, is_broken)| is_broken.then_some(name)).collect()
    }

    fn is_faulted(&self, call: &Outcome) -> bool {
        call.is_hit && self.setting.fault != Fault::None
    }

    fn hit(&self) -> impl Iterator<Item = &Outcome> + Clone {
        self.harvest.calls.iter().filter(|it| it.is_hit)
    }

    /// Only the rig's own failings count. A relay that its host slows, or that lacks a core, has a fault to survive.
    fn flaws(&self) -> Vec<String> {
        let share_hit = match self.setting.victim {
            Victim::Edge(_) => self.hit().count() as f64 / self.harvest.calls.len().max(1) as f64,
            Victim::Transit => self.measures.victims_share,
        };
        let Harvest { party_turns, link_turns, tally, own_losses, .. } = &self.harvest;
        reasons([
            (
                party_turns.late_share() > MOST_LATE.0 || tally.lag > MOST_LATE.1,
                "the parties fell behind".into(),
            ),
            (
                link_turns.late_share() > MOST_LATE.0 || link_turns.longest > LONGEST_STALL,
                "the links fell behind".into(),
            ),
            (*own_losses > 0, "the rig lost datagrams".into()),
            (
                share_hit < LEAST_HIT,
                format!("the victim carried only {:.0}% of the calls", share_hit * 100.0),
            ),
        ])
    }

    fn misses(&self) -> Vec<String> {
        let (admitted, broken) = (self.harvest.calls.len(), self.broken_promises());
        let mut misses = reasons([
            (admitted < self.setting.all_calls(), format!("only {admitted} calls were admitted")),
            (usable_share(self.hit()) < AIM, format!("under {}% stayed usable", AIM * 100.0)),
            (!broken.is_empty(), format!("broke {}", broken.join(", "))),
        ]);
        misses.extend(self.herd().iter().flat_map(Herd::misses));
        misses
    }

    fn herd(&self) -> Option<Herd<'_>> {
        let herd = Herd { legs: &self.harvest.legs, load: &self.measures.link_load };
        (self.setting.fault == Fault::HalvedLink).then_some(herd)
    }

    fn name(&self, CallKind { is_library, has_video }: CallKind) -> String {
        let lean = if self.setting.victim == Victim::Transit { "embedded" } else { "webrtc" };
        format!("{} {}", if is_library { "library" } else { lean }, if has_video { "video" } else { "audio" })
    }

    fn write_machine(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let fullest = self.measures.burst.iter().min_by(|a, b| a.idle.total_cmp(&b.idle));
        for (when, it) in
            [("before", self.measures.before), ("at the fullest", fullest.copied().unwrap_or_default())]
        {
            let (rig, victim, siblings, idle) = (it.rig, it.victim, it.siblings, it.idle);
            let all = self.cores;
            writeln!(
                f,
                "cores {when}: rig {rig:.1}, victim {victim:.1}, siblings {siblings:.1}, idle {idle:.1} of {all}"
            )?;
        }
        let [late, stall] = [LATE_TURN, self.host.longest_stall].map(millis);
        let threads = [("parties", self.harvest.party_turns), ("links", self.harvest.link_turns)];
        for (name, turns) in threads.into_iter().filter(|it| it.1.all > 0) {
            let (share, longest) = (turns.late_share() * 100.0, millis(turns.longest));
            writeln!(f, "the {name}: {share:.2}% of turns {late} ms late, the latest {longest}")?;
        }
        let stolen = self.host.most_stolen;
        writeln!(f, "the host: stopped a core for {stall} ms, and took {stolen:.1} cores, at most")?;
        self.logged_stalls.iter().try_for_each(|it| writeln!(f, "longest hold-up of {it}"))
    }
}

fn reasons<const N: usize>(all: [(bool, String); N]) -> Vec<String> {
    all.into_iter().filter_map(|(applies, reason)| applies.then_some(reason)).collect()
}

fn is_usable(call: &Outcome) -> bool {
    !call.is_dropped && call.fate.is_usable()
}

fn usable_share<'a>(calls: impl Iterator<Item = &'a Outcome> + Clone) -> f64 {
    calls.clone().filter(|it| is_usable(it)).count() as f64 / calls.count().max(1) as f64
}

fn millis(span: Span) -> u64 {
    span.0 / 1_000
}

fn write_row<'a>(
    f: &mut fmt::Formatter,
    name: &str,
    calls: impl Iterator<Item = &'a Outcome> + Clone,
) -> fmt::Result {
    let mut gaps: Vec<_> = calls.clone().map(|it| millis(it.fate.gap)).collect();
    gaps.sort_unstable();
    let [median, p99, longest] =
        [50, 99, 100].map(|it| gaps.get(gaps.len().saturating_sub(1) * it / 100).map_or(0, |&it| it));
    let worst = calls.clone().map(|it| it.fate).fold(Default::default(), crate::talk::Fate::worst);
    let (hit, usable, before, lost) =
        (gaps.len(), usable_share(calls) * 100.0, millis(worst.gap_before), worst.lost);
    writeln!(f, "{name:15} {hit:6} {usable:7.2} {median:6} {p99:5} {longest:7} {before:6} {lost:5}")
}

impl fmt::Display for Findings {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (Setting { lanes, sites, .. }, Harvest { calls, refused, tally, messages, misinformed, .. }) =
            (&self.setting, &self.harvest);
        let role = match self.setting.victim {
            Victim::Edge(relays) => format!("an edge in a site of {relays}"),
            Victim::Transit => "a transit relay".into(),
        };
        writeln!(
            f,
            "{role}, with {lanes} lanes and {} at a sibling, among {sites} sites",
            self.setting.sibling_lanes()
        )?;
        let unchecked =
            if self.setting.refuses_calls { "" } else { ", with admission by processor time off" };
        let (admitted, wanted) = (calls.len(), self.setting.all_calls());
        writeln!(f, "{admitted} of {wanted} calls admitted, after {refused} refusals{unchecked}")?;
        writeln!(f, "{:15}    hit usable% gap ms   p99 longest before  lost", "")?;
        for kind in self.hit().map(|it| it.kind).collect::<BTreeSet<_>>() {
            write_row(f, &self.name(kind), self.hit().filter(|it| it.kind == kind))?;
        }
        write_row(f, "all", self.hit())?;
        let (sent, wrong, late) = (tally.sent, tally.wrong, tally.late);
        writeln!(
            f,
            "{sent} packets: {wrong} wrong or repeated, {late} late. {messages} messages: {misinformed} parties lack or misread any"
        )?;
        if let Some(herd) = self.herd() {
            write!(f, "{herd}")?;
        } else if self.setting.fault != Fault::None {
            let phases = Phases {
                fault: self.measures.fault,
                limit: self.setting.victim.limit(),
                parties: &self.harvest.recoveries,
                delays: &self.harvest.delays,
                lanes: &self.measures.lanes,
                edge_lanes: &self.measures.edge_lanes,
                name: &|kind| self.name(kind),
            };
            write!(f, "{phases}")?;
        }
        self.write_machine(f)?;
        match self.verdict() {
            Verdict::Met => write!(f, "valid, met"),
            Verdict::Missed(misses) => write!(f, "valid, MISSED: {}", misses.join("; ")),
            Verdict::Invalid(flaws) => write!(f, "INVALID: {}", flaws.join("; ")),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::machine::{Turns, Usage};
    use super::*;
    use crate::talk::Fate;

    /// The verdict on a perfect run of 200 calls, after a `change`.
    fn verdict(change: impl FnOnce(&mut Findings)) -> String {
        let setting = Setting {
            program: "meshline".into(),
            victim: Victim::Edge(2),
            fault: Fault::Kill,
            lanes: 4,
            calls: 200,
            library_calls: 0,
            video: 0.0,
            refuses_calls: true,
            sites: 4,
            threads: 1,
            spans: [Span::from_secs(5); 3],
            logs: None,
        };
        let kind = CallKind { is_library: false, has_video: false };
        let call = Outcome { kind, is_hit: true, is_dropped: false, fate: Fate::default() };
        let turns = Turns { all: 1_000, ..Turns::default() };
        let harvest =
            Harvest { calls: vec![call; 200], party_turns: turns, link_turns: turns, ..Harvest::default() };
        let idle = Usage { idle: 4.0, ..Usage::default() };
        let measures = Measures {
            before: idle,
            burst: vec![idle; 10],
            victims_share: 0.0,
            fault: wire::Instant(0),
            lanes: Vec::new(),
            edge_lanes: Vec::new(),
            link_load: Vec::new(),
        };
        let mut findings = Findings {
            cores: 32,
            ..Findings::new(&setting, harvest, measures, Interference::default(), Vec::new())
        };
        change(&mut findings);
        findings.to_string().lines().last().unwrap().into()
    }

    #[test]
    fn a_slow_host_or_a_full_machine_excuses_no_relay() {
        let missed = verdict(|it| {
            it.measures.burst[3].idle = 0.0;
            it.host = Interference { longest_stall: Span::from_millis(101), most_stolen: 9.0 };
            it.harvest.calls[..3].iter_mut().for_each(|call| call.fate.gap = AUDIBLE_GAP);
        });
        assert_eq!(missed, "valid, MISSED: under 99% stayed usable");
    }

    #[test]
    fn a_run_is_invalid_unless_the_rig_kept_up_and_the_victim_had_the_calls() {
        let changes: [fn(&mut Findings); 7] = [
            |it| it.harvest.party_turns.late = 11,
            |it| it.harvest.tally.lag = Span::from_millis(151),
            |it| it.harvest.link_turns.late = 11,
            |it| it.harvest.link_turns.longest = Span::from_millis(101),
            |it| it.harvest.own_losses = 1,
            |it| it.harvest.calls[..11].iter_mut().for_each(|call| call.is_hit = false),
            |it| it.setting.victim = Victim::Transit,
        ];
        assert_eq!(verdict(|_| {}), "valid, met");
        changes.into_iter().map(verdict).for_each(|it| assert!(it.starts_with("INVALID"), "{it}"));
    }

    #[test]
    fn refusals_unusable_calls_and_each_broken_promise_are_misses() {
        let gaps = |calls: usize, gap| {
            verdict(|it| it.harvest.calls[..calls].iter_mut().for_each(|call| call.fate.gap = gap))
        };
        assert_eq!(gaps(2, AUDIBLE_GAP), "valid, met");
        assert_eq!(gaps(3, AUDIBLE_GAP), "valid, MISSED: under 99% stayed usable");
        assert_eq!(gaps(1, RECOVERY), "valid, MISSED: broke recovery");
        assert_eq!(verdict(|it| it.setting.calls = 201), "valid, MISSED: only 200 calls were admitted");
        assert_eq!(verdict(|it| it.harvest.calls[0].is_dropped = true), "valid, MISSED: broke recovery");
        assert_eq!(verdict(|it| it.harvest.tally.late = 1), "valid, MISSED: broke at_most_once");
        assert_eq!(verdict(|it| it.harvest.misinformed = 1), "valid, MISSED: broke control");
        assert_eq!(
            verdict(|it| it.harvest.calls[0].fate.gap_before = AUDIBLE_GAP),
            "valid, MISSED: broke admission"
        );
    }
}
