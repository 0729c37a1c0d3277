//! The ways in which an admitted call can still be degraded. Each has an entry in the journal.

#[path = "../common/pinned.rs"]
mod pinned;

/// Fails at the first seed, of the world's own and so many others, that fails this `check`.
fn holds(check: &str, text: &str, seeds: u64) {
    let own = text.lines().find(|line| line.starts_with("seed =")).unwrap();
    let others = (1..=seeds).map(|seed| text.replace(own, &format!("seed = {seed}")));
    for text in [text.to_owned()].into_iter().chain(others) {
        let failures = pinned::failures(&pinned::parse("degraded", &text));
        assert!(!failures.iter().any(|it| it.starts_with(check)), "{check} did not hold: {failures:?}");
    }
}

/// How many calls a site's only relay refuses a second after it has begun to lose packets, and how many when that is over.
fn refused_at_a_lossy_relay(relay_mbps: u32) -> [u64; 2] {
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
    let report = pinned::run(&pinned::parse("degraded", &text));
    assert_eq!(report.get("groups.after.calls.admitted").unwrap(), 4, "{report}");
    ["during", "after"].map(|it| report.get(&format!("groups.{it}.calls.refused")).unwrap().as_u64().unwrap())
}

#[test]
fn a_relay_that_is_losing_packets_keeps_bandwidth_for_repair_and_admits_calls_if_it_has_plenty() {
    let [small, big] = [22, 100].map(refused_at_a_lossy_relay);
    assert!(small[0] >= 2 && small[1] == 0 && big == [0, 0], "{small:?} {big:?}");
}

/// About one seed in 40 breaks, and any change of timing picks others.
#[test]
#[should_panic(expected = "admission did not hold")]
fn known_issue_a_relay_admits_calls_before_it_knows_that_it_is_losing_packets() {
    holds("admission", &include_str!("admitted-at-a-lossy-relay.toml").replace("= 19.0", "= 9.0"), 400);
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

/// A ledger can still be over for a moment. That bug is open, but none of these seeds shows it.
#[test]
fn ledgers_hold_while_callers_are_moved_on_these_seeds() {
    holds("ledgers", include_str!("moved-twice.toml"), 200);
}

#[test]
#[should_panic(expected = "admission did not hold")]
fn known_issue_webrtc_calls_on_mobile_networks_stutter_with_no_fault() {
    holds("admission", include_str!("webrtc-on-mobile-networks.toml"), 20);
}

#[test]
#[should_panic(expected = "admission did not hold")]
fn known_issue_a_crash_overfills_full_links_whose_hosts_stall() {
    holds("admission", include_str!("full-links-on-late-hosts.toml"), 20);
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
    holds("admission", include_str!("../found/joined-behind-a-full-link.toml"), 60);
}

/// A world on another seed.
fn seeded(text: &str, seed: u64) -> String {
    text.replace(text.lines().find(|line| line.starts_with("seed =")).unwrap(), &format!("seed = {seed}"))
}

/// The link is sound again and has room. On one seed in four, these among them, its capacity was still that of a lossy one.
#[test]
fn a_link_that_was_lossy_gets_its_capacity_back() {
    for seed in [73002503, 1, 4, 15, 22, 27] {
        holds("ledgers", &seeded(include_str!("guests-on-a-link-that-was-lossy.toml"), seed), 0);
    }
}

/// About one seed in sixteen shows it.
#[test]
#[should_panic(expected = "ledgers did not hold")]
fn known_issue_a_link_that_was_lossy_stays_overbooked() {
    holds("ledgers", &seeded(include_str!("../found/through-the-lossy-relay.toml"), 7), 60);
}

/// One seed in a hundred shows it.
#[test]
#[should_panic(expected = "admission did not hold")]
fn known_issue_video_has_a_gap_seconds_after_a_relay_has_stopped_losing_packets() {
    holds("admission", &seeded(include_str!("guests-on-a-link-that-was-lossy.toml"), 194), 500);
}

/// One seed in several hundred shows it.
#[test]
#[should_panic(expected = "recovery did not hold")]
fn known_issue_media_stops_while_a_sites_only_relay_loses_a_third_of_its_packets() {
    holds("recovery", &seeded(include_str!("guests-on-a-link-that-was-lossy.toml"), 99), 500);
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

/// About one seed in 25 shows it.
#[test]
#[should_panic(expected = "recovery did not hold")]
fn known_issue_media_stops_when_a_busy_sites_only_relay_loses_half_behind_thin_links() {
    holds("recovery", &seeded(include_str!("../found/through-the-lossy-relay.toml"), 41), 100);
}
