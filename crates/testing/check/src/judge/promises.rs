//! The four promises: for each, whether the run put it to the test, and every call for which it failed.

use super::Setting;
use super::census::Head;
use super::faults::Strike;
use super::last_miles::LastMiles;
use super::outcome::{Culprit, Outcome};
use super::story::Story;
use super::time::{Time, seconds};
use crate::{Promises, Verdict};

/// Examples to show of a broken promise: enough to see a pattern, and few enough to read.
pub const EXAMPLES: usize = 3;

/// The verdicts, and some of the evidence for those that are broken.
pub fn judge(setting: &Setting, heads: &[Head], outcomes: &[Outcome]) -> (Promises, Vec<String>) {
    let strikes = &setting.faults.strikes;
    let mut evidence = Vec::new();
    let mut verdict = |promise: &str, exercised: bool, breaches: Vec<(&Head, String)>| {
        for (head, what) in breaches.iter().take(EXAMPLES) {
            let [a, b] = head.call.homes.map(|site| setting.scenario.world.name(site));
            evidence.push(format!("{promise}: call {} ({a} and {b}): {what}", head.call.number));
        }
        if breaches.len() > EXAMPLES {
            evidence.push(format!("{promise}: and {} more", breaches.len() - EXAMPLES));
        }
        match (breaches.is_empty(), exercised) {
            (false, _) => Verdict::Broken,
            (true, true) => Verdict::Held,
            (true, false) => Verdict::NotExercised,
        }
    };
    let breaches = |find: &dyn Fn(&Outcome) -> Option<String>| -> Vec<_> {
        outcomes.iter().filter_map(|outcome| Some((outcome.head, find(outcome)?))).collect()
    };
    let drops = heads.iter().filter_map(|head| Some((head, unexcused_drop(setting, head)?)));
    let promises = Promises {
        recovery: verdict(
            "recovery",
            strikes.iter().any(|strike| strike.is_single_failure() && !strike.struck.hit.is_empty()),
            drops.chain(breaches(&unrecovered)).collect(),
        ),
        at_most_once: verdict(
            "at_most_once",
            outcomes.iter().any(|outcome| outcome.counts.bytes_delivered > 0),
            breaches(&|outcome| wrong_deliveries(setting, outcome)),
        ),
        control: verdict(
            "control",
            outcomes.iter().any(|outcome| !outcome.messages.ack_times.is_empty()),
            breaches(&|outcome| outcome.messages.first_fault.clone()),
        ),
        admission: verdict(
            "admission",
            heads.iter().any(|head| head.refused) || strikes.iter().any(|strike| strike.removes_capacity()),
            breaches(&|outcome| {
                let (culprit, case) = outcome.crowded_out.as_ref()?;
                let why = match culprit {
                    Culprit::Queue(place) => {
                        format!("while {} was overfilled", place.name(&setting.scenario.world))
                    }
                    Culprit::Relays => "because relays dropped, held up or slowed its media".into(),
                };
                let is_hit = outcome.whole.is_some_and(|whole| whole.hit);
                let when = if is_hit { "outside the faults that hit it," } else { "no fault hit it, but" };
                Some(format!("{when} it became unusable {why}: {}", case.unusable_because.join("; ")))
            }),
        ),
    };
    (promises, evidence)
}

fn unrecovered(outcome: &Outcome) -> Option<String> {
    let trickle = || outcome.trickle.map(|gap| format!("{gap}, but for a trickle of audio"));
    outcome.unrecovered.map(|gap| gap.to_string()).or_else(trickle)
}

fn unexcused_drop(setting: &Setting, head: &Head) -> Option<String> {
    let (when, faults) = (head.dropped?, &setting.faults);
    // A caller may wait a long time before it gives up, so the drop can lie beyond the fault's window.
    let last_hit = faults
        .hitting(head.call.number)
        .map(|fault| &faults.strikes[fault])
        .filter(|it| !it.changes_last_miles())
        .last();
    let excused = faults.excuse(when)
        || last_hit.is_some_and(|strike| strike.is_excuse)
        || had_no_path(setting, head, when);
    (!excused).then(|| format!("dropped at {}", seconds(when)))
}

fn had_no_path(setting: &Setting, head: &Head, when: Time) -> bool {
    let story = Story::read(head.dossier, setting.scenario).expect("the census read it");
    setting.paths.none(head.call.homes, &LastMiles::of(&story, setting.scenario)).contains(when)
}

fn wrong_deliveries(setting: &Setting, outcome: &Outcome) -> Option<String> {
    let (counts, head) = (&outcome.counts, outcome.head);
    // A party that is away from home gets its packets over a link, whose copies no relay can drop.
    let may_copy = |strike: &Strike| {
        strike.makes_copies_at(head.call.homes)
            && head.lifetime.is_some_and(|lifetime| lifetime.overlap(strike.in_force) > 0)
    };
    let repeats = if setting.faults.strikes.iter().any(may_copy) { 0 } else { counts.webrtc_repeats };
    let kinds = [
        (counts.duplicates, "duplicate"),
        (repeats, "repeated to a WebRTC party"),
        (counts.foreign, "foreign"),
        (counts.corrupt, "corrupt"),
        (counts.late, "late"),
    ];
    let found = kinds.iter().filter(|(count, _)| *count > 0).map(|(count, kind)| format!("{count} {kind}"));
    let found: Vec<_> = found.collect();
    (!found.is_empty()).then(|| format!("packets delivered: {}", found.join(", ")))
}
