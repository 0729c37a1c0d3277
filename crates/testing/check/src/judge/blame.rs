//! Decides, by elimination, whether the relays themselves made a call unusable.
//!
//! What a relay drops or delays inside itself can't be seen on the network. But the judge knows all that the
//! emulated world does to a call. If the call fared worse than that can explain, the relays did the rest.

use scenario::{Action, LinkHarm, RelayHarm};
use wire::SiteId;

use super::Setting;
use super::call::Examination;
use super::faults::{AFTERMATH, Strike};
use super::stream::{AUDIBLE_GAP, Findings, SLOW};
use super::time::{Period, Periods, RECOVERY, Time, time};
use crate::Target;

/// Links on a plausible path, each of which may add its loss and its jitter.
const HOPS: u8 = 3;

/// Above this share of random loss, unrepaired, six video frames in a row may be incomplete by chance.
const LOSS_THAT_MAKES_GAPS: f64 = 0.05;

/// The most that the world's links and hosts could do to a call if relays repaired nothing.
struct Allowance {
    /// A share of packets.
    loss: f64,
    delay: Time,
}

/// Whether the call is unusable by more than its links, its hosts and the faults on its way can explain.
pub fn spoiled_by_relays(call: &Examination, setting: &Setting) -> bool {
    if call.is_usable(None) {
        return false;
    }
    let faults = setting.faults.strikes.iter().filter_map(|strike| explained_by(strike, call));
    let long_path = setting.paths.long(call.story.call.homes, &call.last_miles);
    let left_out: Periods = faults.chain(long_path.iter()).chain(call.offline.iter()).collect();
    let allowance = Allowance::of(call, setting);
    call.flows.iter().any(|flow| {
        let left_out: Periods =
            left_out.iter().chain(call.too_tight(flow.sender, call.story.call.video)).collect();
        // A call on a long way round needs a moment to come back from it. That excuses its delay, and nothing else.
        let returning = long_path.iter().map(|period| period.widened(0, AFTERMATH));
        let left_out_of_delay = left_out.iter().chain(returning).collect();
        let terms = [&left_out, &left_out_of_delay].map(|it| call.terms.leaving_out(it));
        let [findings, of_delay] = terms.map(|it| flow.trace.judge_with(&it, SLOW + allowance.delay));
        allowance.is_exceeded_by(&findings, &of_delay)
    })
}

/// When a fault may have harmed a call that it did not hit, other than by taking capacity away.
fn explained_by(strike: &Strike, call: &Examination) -> Option<Period> {
    let is_near = match strike.struck.target {
        Target::Link([a, b]) => call.might_cross([a, b]) || call.might_cross([b, a]),
        Target::Relay(relay) => call.might_cross([relay.site; 2]),
        _ => true,
    };
    let onset = Period { start: strike.in_force.start, end: strike.in_force.start + RECOVERY };
    let (start, draining) =
        (call.terms.lifetime.start, Period { start: strike.in_force.end, ..strike.until_restart() });
    match strike.struck.action {
        _ if !is_near || !strike.is_failure() => None,
        // These harm whatever comes their way later, too.
        Action::Relay(_, RelayHarm::Lossy(_)) | Action::Link(_, LinkHarm::Degrade(_)) => {
            Some(strike.in_force.widened(0, AFTERMATH))
        }
        // A call that is being set up as something fails is not counted as hit, but may be on it.
        _ if onset.widened(RECOVERY, 0).contains(start) => Some(onset),
        // The best path is taken to be back, but a relay that is still draining takes no new caller.
        _ => draining.contains(start).then_some(Period { start, end: start + SLOW }),
    }
}

impl Allowance {
    fn of(call: &Examination, setting: &Setting) -> Self {
        let world = &setting.scenario.world;
        let pairs = world.ids().flat_map(|from| world.ids().map(move |to| [from, to]));
        let on_its_way = |&[from, to]: &[SiteId; 2]| from != to && call.might_cross([from, to]);
        let links = pairs.filter(on_its_way).map(|[from, to]| world.link(from, to));
        let (loss, jitter) =
            links.fold((0.0, 0), |(loss, jitter), link| (link.loss.max(loss), time(link.jitter).max(jitter)));
        let stalls: Time = setting.scenario.stalls.iter().map(|stall| time(stall.longest)).sum();
        Self { loss: loss * f64::from(HOPS), delay: (jitter + stalls) * Time::from(HOPS) }
    }

    fn is_exceeded_by(&self, findings: &Findings, of_delay: &Findings) -> bool {
        let gap = findings.longest_gap(None).map_or(0, |gap| gap.len());
        // A packet that a link loses is either lost or, once repaired, slow.
        let by_chance = (self.loss * findings.owed as f64).ceil() as usize;
        self.loss < LOSS_THAT_MAKES_GAPS && gap >= AUDIBLE_GAP + self.delay
            || findings.lost_too_many_beyond(by_chance)
            || of_delay.too_slow_beyond(by_chance.saturating_sub(findings.lost.len()))
    }
}
