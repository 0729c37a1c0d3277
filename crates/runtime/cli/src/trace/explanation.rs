//! A past call in a few lines, for someone at a support desk.

use std::collections::BTreeMap;
use std::time::{Duration, UNIX_EPOCH};

use relay::{
    Blame, CallRecord, CallReport, Cause, Ending, Packets, PartyRecord, RefusalRecord, Reported, RoundTrips,
    Unmeasured,
};
use wire::Party;
use wire::reception::{Echoes, Tally};

pub const INCOMPLETE: &str = "A party's last stretch is missing. The call goes on, that stretch is in another relay's log, or its relays died.";

/// The last second of the year 9999. A damaged log may have any time.
const LATEST_S: u64 = 253_402_300_799;

/// The lines for a `report`, in which `name` says what to call the user who has a hash.
pub fn explain(report: &CallReport, name: impl Fn(&str) -> String) -> String {
    let who = |party: Party, user: &Option<String>| match user {
        Some(hash) => format!("{party:?} ({})", name(hash)),
        None => format!("{party:?}"),
    };
    let verdict = report.record.as_ref().map_or("refused".into(), verdict);
    let mut lines = vec![format!("{}  call {}: {verdict}", time(*report.period.start()), report.call)];
    let mut refusals = BTreeMap::<_, Vec<_>>::new();
    for refusal in &report.refusals {
        refusals.entry((refusal.party, &refusal.user, &refusal.reason)).or_default().push(refusal);
    }
    for alike in refusals.values() {
        let first @ RefusalRecord { at, party, user, edge, .. } = alike[0];
        let more =
            if alike.len() > 1 { format!(" ({} refusals in all)", alike.len()) } else { String::new() };
        lines.push(format!(
            "  {} was refused by {edge} at {}: {}{more}",
            who(*party, user),
            time(*at),
            reason(first)
        ));
    }
    for party in report.record.iter().flat_map(|it| &it.parties) {
        lines.push(format!(
            "  {} {}; {}",
            who(party.party, &party.user),
            received(party),
            ending(party.ending)
        ));
        lines.extend(reported(party).map(|it| format!("      by its own report: {it}")));
        lines.extend(not_measured(party).map(|it| format!("      not measured: {it}")));
        lines.push(format!("      {}", placements(party)));
        lines.extend(party.round_trips.map(|RoundTrips { last_mile_ms, last_mile_worst_ms, overlay_ms }| {
            format!("      round trips: {last_mile_ms} ms to its edge ({last_mile_worst_ms} at worst), {overlay_ms} ms across the overlay")
        }));
    }
    for it in &report.unlogged {
        lines.push(format!("  {} was admitted at {}; no more is known", who(it.party, &it.user), it.edge));
    }
    if report.record.as_ref().is_some_and(|it| !it.is_complete) {
        lines.push(format!("  {INCOMPLETE}"));
    }
    lines.join("\n")
}

fn time(seconds: u64) -> impl std::fmt::Display {
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(seconds.min(LATEST_S)))
}

fn verdict(record: &CallRecord) -> String {
    if record.parties.is_empty() {
        return "admitted, and not known to have ended".into();
    }
    let outcome = match record.blame {
        None if record.parties.iter().any(|it| it.at_party.is_none()) => {
            "usable as far as was measured".into()
        }
        None => "usable".into(),
        Some(Blame::Overlay) => "unusable because of the overlay".into(),
        Some(Blame::LastMile(party)) => format!("unusable because of {party:?}'s own network or device"),
        Some(Blame::Unknown) if record.parties.iter().all(|it| it.blame.is_none()) => {
            "usable as far as is known, but a stretch is missing".into()
        }
        Some(Blame::Unknown)
            if record.parties.iter().any(|it| it.not_measured.contains(&Unmeasured::Handshake)) =>
        {
            "unusable during a new handshake, as when a page is reloaded".into()
        }
        Some(Blame::Unknown) if record.parties.iter().any(is_surely_unusable) => {
            "unusable because of the overlay, or of the sender's own network".into()
        }
        Some(Blame::Unknown) => "perhaps unusable, which what was measured does not settle".into(),
    };
    let at_least = if record.parties.iter().any(|it| it.ending.is_final()) { "" } else { "at least " };
    format!(
        "{at_least}{} s{}, {outcome}{}",
        record.seconds,
        if record.is_length_by_dates { " if its relays' clocks agree" } else { "" },
        if record.is_hit { "; a failure hit it" } else { "" }
    )
}

/// Whether a meter saw that what came for `party` was unusable.
fn is_surely_unusable(party: &PartyRecord) -> bool {
    party.blame.is_some()
        && party.ending.is_final()
        && party.received().harm() >= 1.0
        && !party.not_measured.contains(&Unmeasured::Failover)
}

/// The loss that a WebRTC `party` has counted itself.
fn reported(party: &PartyRecord) -> Option<String> {
    let Reported { audio, video } = party.reported?;
    let stream = |(kind, Packets { received, lost })| {
        let all = u64::from(received) + u64::from(lost);
        (all > 0).then(|| format!("{:.1}% of {all} packets of {kind}", 100.0 * f64::from(lost) / all as f64))
    };
    let streams = Vec::from_iter([("audio", audio), ("video", video)].into_iter().filter_map(stream));
    let part =
        if party.not_measured.contains(&Unmeasured::Downlink) { ", in a part of the call" } else { "" };
    (!streams.is_empty()).then(|| format!("it lost {}{part}", streams.join(" and ")))
}

/// What no meter saw of the media for `party`, and the evidence that there is of it.
fn not_measured(party: &PartyRecord) -> impl Iterator<Item = String> {
    let what = if party.not_measured.contains(&Unmeasured::Downlink) { "" } else { "gaps and delay on " };
    let downlink = party.at_party.is_none().then(|| format!("{what}its downlink; {}", answers(party.echoes)));
    let failover = party.not_measured.contains(&Unmeasured::Failover);
    let failover = failover.then(|| "its edge's failure; that gap and loss are estimates".into());
    let handshake = party.not_measured.contains(&Unmeasured::Handshake);
    let handshake = handshake
        .then(|| "why the sender stopped for a new handshake; this party may have been reloaded".into());
    let freeze =
        party.received().possible_freeze_ms.filter(|_| party.not_measured.contains(&Unmeasured::Freeze));
    let freeze = freeze
        .map(|ms| format!("whether its video froze or paused; none came for {ms} ms, and some was lost"));
    [downlink, failover, handshake, freeze].into_iter().flatten()
}

/// How a stock client has answered its edges' challenges.
pub fn answers(Echoes { answered, missed, worst_outage_ms, worst_delay_ms }: Echoes) -> String {
    if answered == 0 {
        return "it answered no challenge that could show loss".into();
    }
    let all = u64::from(answered) + u64::from(missed);
    let percent = 100.0 * f64::from(missed) / all as f64;
    let mut words = format!("{missed} of {all} challenges or their answers were lost ({percent:.0}%)");
    if worst_outage_ms > 0 {
        words += &format!(", all of them for {worst_outage_ms} ms");
    }
    if worst_delay_ms >= wire::reception::AUDIBLE_GAP_MS {
        words += &format!(", and an answer was {worst_delay_ms} ms overdue");
    }
    words
}

fn reason(RefusalRecord { reason, age_ms, .. }: &RefusalRecord) -> String {
    let meaning = match reason.as_str() {
        "capacity" => "there was no room for the call",
        "unreachable" => "no working path joined the parties",
        "expired" => "its credential was no longer good",
        "denied" => "the operator had shut out the call or one of its users",
        "incompatible" => "a stock WebRTC client can't call the library",
        "slow" => &format!("packets would have taken {} ms", age_ms.unwrap_or_default()),
        "wrong-lane" => "its credential was minted from an old directory",
        "cut-off" => "that relay was starting or cut off",
        "quota" => "its user had too many TURN allocations or calls",
        _ => return reason.clone(),
    };
    format!("{reason}, since {meaning}")
}

fn received(party: &PartyRecord) -> String {
    let stream = |(kind, Tally { received, lost, slow, worst_gap_ms, .. })| {
        let percent = |part| 100.0 * f64::from(part) / (f64::from(received) + f64::from(lost)).max(1.0);
        let slow = if slow > 0 { format!(", {:.1}% slow", percent(slow)) } else { String::new() };
        (received > 0)
            .then(|| format!("{kind} ({:.1}% lost{slow}, longest gap {worst_gap_ms} ms)", percent(lost)))
    };
    let streams = [("audio", party.received().audio), ("video", party.received().video)];
    let streams = Vec::from_iter(streams.into_iter().filter_map(stream));
    let media = if streams.is_empty() { "no media".into() } else { streams.join(" and ") };
    if party.at_party.is_some() { format!("received {media}") } else { format!("had {media} at its edge") }
}

fn ending(ending: Ending) -> &'static str {
    match ending {
        Ending::HungUp => "it ended by a hang-up",
        Ending::Left => "it left",
        Ending::Vanished => "it fell silent",
        Ending::Denied => "it was denied",
        Ending::Stranded => "it did not follow to its next edge",
        Ending::Idle => "its call had fallen silent when it was last logged",
        Ending::Moved => "it was last seen leaving for another edge",
        Ending::Interrupted => "it was last seen when its edge stopped or was cut off",
    }
}

fn placements(party: &PartyRecord) -> String {
    let mut steps = Vec::from_iter(party.placements.iter().map(|it| {
        let place = format!("at {}, by {}", it.edge, it.path.join(" > "));
        let why = match it.cause {
            Cause::Admitted => return format!("admitted {place}"),
            Cause::EdgeFailed => "its edge failed",
            Cause::EdgeChanged => "it changed edge",
            Cause::PathFailed => "its path failed",
            Cause::PathChanged => "it changed path",
        };
        format!("after {} s {why}: {place}", it.after_s)
    }));
    if party.moves as usize >= steps.len().max(1) {
        steps.push(format!("{} changes in all", party.moves));
    }
    steps.join("; ")
}
