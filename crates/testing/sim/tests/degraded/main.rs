//! The ways in which an admitted call can still be degraded. Each has an entry in the journal.

#[path = "../common/pinned.rs"]
mod pinned;

use pinned::{Outcome, fails_at_most, outcome};
use scenario::Scenario;

/// The world on its own seed, and then on so many others.
fn on_more_seeds(text: &str, seeds: u64) -> impl Iterator<Item = Scenario> + use<> {
    let own = pinned::parse("degraded", text);
    [own.seed].into_iter().chain(1..=seeds).map(move |seed| Scenario { seed, ..own.clone() })
}

fn outcome_of(check: &str, failures: &[String]) -> Outcome {
    outcome(!failures.iter().any(|it| it.starts_with(check)), format!("{failures:?}"))
}

/// Fails at the first of the `worlds` that fails this `check`.
fn all_hold(check: &str, worlds: impl Iterator<Item = Scenario>) {
    for world in worlds {
        outcome_of(check, &pinned::failures(&world))
            .unwrap_or_else(|why| panic!("{check} did not hold: {why}"));
    }
}

fn holds(check: &str, text: &str, seeds: u64) {
    all_hold(check, on_more_seeds(text, seeds));
}

/// For a bug that needs the calls of one `seed`, and then luck. That seed's nudges are tried first.
fn holds_when_nudged(check: &str, text: &str, seed: u64, seeds: u64) {
    let nudges = pinned::nudges(Scenario { seed, ..pinned::parse("degraded", text) });
    all_hold(check, nudges.take(30).chain(on_more_seeds(text, seeds)));
}

/// How many calls a site's only relay refuses a second after it has begun to lose packets, and how many when that is over.
fn refused_at_a_lossy_relay(relay_mbps: u32, nudge: u64) -> [u64; 2] {
    let text = format!(
        r#"
seed = 1
duration_s = 11
world = {{ sites = ["lisbon", "bogota", "minneapolis"], relays_per_site = 1, relay_mbps = {relay_mbps}, link_mbps = 100 }}
calls = [
  {{ name = "first", count = 24, from = "lisbon", to = "bogota", ramp_s = 1 }},
  {{ name = "second", count = 24, from = "lisbon", to = "minneapolis", ramp_s = 1 }},
  {{ name = "during", count = 4, from = "lisbon", to = "bogota", start_s = 4, ramp_s = 0.2 }},
  {{ name = "after", count = 4, from = "lisbon", to = "bogota", start_s = 9, ramp_s = 0.2 }},
]
fault = [{{ at_s = 3, kind = "lossy", target = "lisbon/0", for_s = 2.5, loss_percent = 25 }}]
"#
    );
    let report = pinned::run(&meshline_sim::nudged(&pinned::parse("degraded", &text), nudge));
    assert_eq!(report.get("groups.after.calls.admitted").unwrap(), 4, "{report}");
    ["during", "after"].map(|it| report.get(&format!("groups.{it}.calls.refused")).unwrap().as_u64().unwrap())
}

/// In about one run of eight the big relay refuses a call too.
#[test]
fn a_relay_that_is_losing_packets_keeps_bandwidth_for_repair_and_admits_calls_if_it_has_plenty() {
    let runs = (0..).map(|nudge| {
        let [small, big] = [22, 100].map(|mbps| refused_at_a_lossy_relay(mbps, nudge));
        assert!(small[1] == 0 && big[1] == 0, "{small:?} {big:?}");
        outcome(small[0] >= 2 && big[0] == 0, format!("{small:?} {big:?}"))
    });
    fails_at_most(3, 8, runs);
}

/// About one seed in 40 breaks, and one nudge in three of seed 54.
#[test]
#[should_panic(expected = "admission did not hold")]
fn known_issue_a_relay_admits_calls_before_it_knows_that_it_is_losing_packets() {
    holds_when_nudged(
        "admission",
        &include_str!("admitted-at-a-lossy-relay.toml").replace("= 19.0", "= 9.0"),
        54,
        400,
    );
}

#[test]
#[should_panic(expected = "admission did not hold")]
fn known_issue_a_failover_holds_up_the_video_of_a_call_on_its_new_link() {
    holds("admission", include_str!("bystander-of-a-failover.toml"), 20);
}

#[test]
#[should_panic(expected = "admission did not hold")]
fn known_issue_video_stutters_between_two_distant_mobile_networks() {
    holds("admission", include_str!("distant-mobile-networks.toml"), 20);
}

/// A ledger can still be over for a moment, on about one seed in 300. That bug is open.
#[test]
fn ledgers_hold_while_callers_are_moved_on_nearly_all_seeds() {
    let worlds = on_more_seeds(include_str!("moved-twice.toml"), 200);
    fails_at_most(3, 201, worlds.map(|world| outcome_of("ledgers", &pinned::failures(&world))));
}

#[test]
#[should_panic(expected = "admission did not hold")]
fn known_issue_webrtc_calls_on_mobile_networks_stutter_with_no_fault() {
    holds("admission", include_str!("webrtc-on-mobile-networks.toml"), 20);
}

#[test]
#[should_panic(expected = "admission did not hold")]
fn known_issue_a_crash_overfills_full_links_whose_hosts_stall() {
    holds("admission", include_str!("full-links-on-late-hosts.toml"), 60);
}

#[test]
#[should_panic(expected = "admission did not hold")]
fn known_issue_a_call_that_goes_home_finds_its_way_there_full() {
    holds("admission", include_str!("no-way-home.toml"), 40);
}

/// About one seed in four shows it. The world's own comes and goes with each change of timing.
#[test]
#[should_panic(expected = "admission did not hold")]
fn known_issue_a_call_that_joins_behind_narrow_and_slow_links_is_silent() {
    holds("admission", include_str!("../found/joined-behind-a-full-link.toml"), 200);
}

/// The link is sound again and has room. On one seed in four, these among them, its capacity was still that of a lossy one.
/// Each check still fails in about one run of a hundred, or fewer.
#[test]
fn a_link_that_was_lossy_gets_its_capacity_back() {
    let world = pinned::parse("degraded", include_str!("guests-on-a-link-that-was-lossy.toml"));
    let runs = [73002503, 1, 4, 15, 22, 27].map(|seed| pinned::failures(&Scenario { seed, ..world.clone() }));
    for check in ["ledgers", "recovery", "admission"] {
        fails_at_most(1, runs.len(), runs.iter().map(|failures| outcome_of(check, failures)));
    }
}

/// About one seed in six shows it.
#[test]
#[should_panic(expected = "ledgers did not hold")]
fn known_issue_a_link_that_was_lossy_stays_overbooked() {
    holds("ledgers", include_str!("lossy-relay-on-thin-links.toml"), 100);
}

/// About two seeds in five show it.
#[test]
#[should_panic(expected = "admission did not hold")]
fn known_issue_video_has_a_gap_seconds_after_a_relay_has_stopped_losing_packets() {
    holds("admission", include_str!("lossy-relay-on-thin-links.toml"), 40);
}

/// About one seed in thirty showed it, of which the first was 10.
#[test]
fn video_recovers_after_a_lone_relay_was_lossy_and_a_link_narrowed() {
    holds("admission", include_str!("low-after-loss.toml"), 30);
}

#[test]
#[should_panic(expected = "admission did not hold")]
fn known_issue_a_call_lacks_video_after_its_only_relay_was_drained() {
    holds("admission", include_str!("home-after-a-drain.toml"), 40);
}

#[test]
#[should_panic(expected = "admission did not hold")]
fn known_issue_a_second_outage_takes_the_room_that_a_call_needs_at_home() {
    holds("admission", include_str!("two-outages.toml"), 40);
}

/// About one seed in 25 shows it, and one nudge in five of seed 7.
#[test]
#[should_panic(expected = "recovery did not hold")]
fn known_issue_media_stops_when_a_busy_sites_only_relay_loses_half_behind_thin_links() {
    holds_when_nudged("recovery", include_str!("../found/through-the-lossy-relay.toml"), 7, 100);
}
