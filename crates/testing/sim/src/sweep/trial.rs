//! The result of one scenario of a sweep.

use std::fmt;

use check::{FaultFigures, Report, Run, Struck, Verdict};
use scenario::{Action, Buffer, Discipline, LinkHarm, Scenario, Transport};
use wire::Span;

/// The cause of a failure that lies in no fault's window.
const NO_FAULT: &str = "no-fault";

/// What became of one scenario. It displays as one line under [`Trial::HEADINGS`].
#[derive(Clone, Debug, Default)]
pub struct Trial {
    /// Its seed.
    pub seed: u64,
    /// Each broken promise, wrong ledger or panic, as `what: evidence`.
    pub failures: Vec<String>,
    /// Which of recovery, at most once, control and admission were put to the test.
    pub exercised: [bool; 4],
    /// If it failed, the kind of fault that most likely caused that.
    pub cause: Option<&'static str>,
    /// What its world is like, in words by which seeds can be grouped.
    pub traits: Vec<&'static str>,
    /// Each start of a fault.
    pub hits: Vec<Hit>,
    /// Calls that were admitted, and how many stayed usable.
    pub calls: Usable,
    /// Calls that were refused.
    pub refused: u64,
    /// The report's `overhead.cost_per_payload_byte`.
    pub cost: f64,
}

/// The calls that one fault hit.
#[derive(Clone, Copy, Debug)]
pub struct Hit {
    /// The fault's kind, and what sets it apart from others of that kind, such as `degrade/mtu`.
    pub kind: &'static str,
    /// Whether it was the failure of one relay, link or risk, with no other near it in time.
    pub is_single_failure: bool,
    /// Those calls.
    pub calls: Usable,
}

/// Some calls, and how many of them stayed usable.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Usable {
    /// How many.
    pub all: u64,
    /// How many stayed usable.
    pub usable: u64,
}

impl Usable {
    fn of(all: u64, share: Option<f64>) -> Self {
        Self { all, usable: (all as f64 * share.unwrap_or(1.0)).round() as u64 }
    }
}

impl std::iter::Sum for Usable {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), |a, b| Self { all: a.all + b.all, usable: a.usable + b.usable })
    }
}

impl fmt::Display for Usable {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.all {
            0 => write!(f, "none"),
            all => write!(f, "{:.2}% of {all}", 100.0 * self.usable as f64 / all as f64),
        }
    }
}

impl Trial {
    /// The names of the tab-separated columns that a trial displays as.
    pub const HEADINGS: &str =
        "seed\tfailed\tcause\thit\thit_usable\tadmitted\tusable\trefused\tcost\tworld\tfaults";

    pub(super) fn of(run: &Run, report: &Report, failures: Vec<String>) -> Self {
        let mut struck: Vec<_> = run.faults.iter().collect();
        struck.sort_by_key(|struck| struck.start);
        let hit = |(struck, figures): (&Struck, &FaultFigures)| Hit {
            kind: kind(struck, &run.scenario),
            is_single_failure: struck.action.is_failure() && !figures.one_of_several,
            calls: Usable::of(figures.calls_measured, figures.usable_share),
        };
        let hits: Vec<_> = struck.into_iter().zip(&report.faults).map(hit).collect();
        let calls = report.all.calls;
        Self {
            seed: run.scenario.seed,
            exercised: report.promises.each().map(|(_, verdict)| verdict != Verdict::NotExercised),
            cause: (!failures.is_empty()).then(|| likely_cause(report).map_or(NO_FAULT, |at| hits[at].kind)),
            traits: traits(&run.scenario),
            calls: Usable::of(calls.measured, calls.usable_share),
            refused: calls.refused,
            cost: report.overhead.cost_per_payload_byte.unwrap_or_default(),
            failures,
            hits,
        }
    }

    /// The calls that its single failures hit: the main number.
    pub fn calls_hit(&self) -> Usable {
        self.hits.iter().filter(|hit| hit.is_single_failure).map(|hit| hit.calls).sum()
    }

    /// The promises and other checks that it failed, each once.
    pub fn failed(&self) -> Vec<&str> {
        let names = self.failures.iter().map(|it| it.split_once(':').map_or("start", |(name, _)| name));
        let mut names: Vec<_> = names.collect();
        names.dedup();
        names
    }
}

impl fmt::Display for Trial {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let list = |words: &[&str]| if words.is_empty() { "-".into() } else { words.join(",") };
        let (hit, kinds) = (self.calls_hit(), self.hits.iter().map(|hit| hit.kind).collect::<Vec<_>>());
        write!(f, "{}\t{}\t{}\t", self.seed, list(&self.failed()), list(self.cause.as_slice()))?;
        write!(f, "{}\t{}\t{}\t{}\t", hit.all, hit.usable, self.calls.all, self.calls.usable)?;
        write!(f, "{}\t{:.3}\t{}\t{}", self.refused, self.cost, list(&self.traits), list(&kinds))
    }
}

/// The fault in whose window an unusable call had the longest gap. Only for recovery do the calls hit count.
fn likely_cause(report: &Report) -> Option<usize> {
    let is_recovery = report.promises.recovery == Verdict::Broken;
    let suspects =
        report.faults.iter().enumerate().filter(|(_, fault)| !(is_recovery && fault.excuses_recovery));
    let gaps = suspects.flat_map(|(index, fault)| {
        let calls = fault.worst_calls.iter().filter(|_| is_recovery).chain(&fault.worst_bystanders);
        calls.filter(|call| !call.unusable_because.is_empty()).map(move |call| (call.gap_ms, index))
    });
    gaps.max_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, index)| index)
}

fn kind(struck: &Struck, scenario: &Scenario) -> &'static str {
    match (&struck.action, &struck.target) {
        (Action::CutRisk(_), _) => "cut/risk",
        (Action::Link(_, LinkHarm::Degrade(worse)), _) if worse.mtu.is_some() => "degrade/mtu",
        (Action::Link(_, LinkHarm::Degrade(worse)), _) if worse.dead_flows > 0.0 => "degrade/flows",
        (&Action::Link(_, LinkHarm::Congest(_, keys)), &check::Target::Link([from, to])) => {
            buffer_name(scenario.world.link(from, to).buffer.with(keys))
        }
        (action, _) => action.kind(),
    }
}

/// The kind of a `congest` behind this buffer. Tail-drop queues are told apart by how they compare with the default.
fn buffer_name(buffer: Buffer) -> &'static str {
    match buffer.discipline {
        Discipline::Codel => "congest/codel",
        Discipline::Policer => "congest/policer",
        Discipline::TailDrop if buffer.depth < Span::from_millis(50) => "congest/shallow",
        Discipline::TailDrop if buffer.depth > Span::from_millis(200) => "congest/deep",
        Discipline::TailDrop => "congest/usual",
    }
}

fn traits(scenario: &Scenario) -> Vec<&'static str> {
    let world = &scenario.world;
    let queue = world.link(wire::SiteId(0), wire::SiteId(0)).buffer;
    let queue = buffer_name(queue).strip_prefix("congest/").filter(|&name| name != "usual");
    let others = [
        ("two-sites", world.sites.len() == 2),
        ("lone-relays", world.sites.iter().any(|site| site.relays == 1)),
        (
            "last-mile-mtu",
            scenario.groups.iter().flat_map(|group| group.access).any(|id| world.profile(id).mtu.is_some()),
        ),
        ("tcp", scenario.groups.iter().any(|group| group.transport == Transport::Tcp)),
        ("stalls", !scenario.stalls.is_empty()),
    ];
    queue.into_iter().chain(others.into_iter().filter_map(|(name, has)| has.then_some(name))).collect()
}
