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

/// About one seed in 25 breaks, and any change of timing picks others.
#[test]
#[should_panic(expected = "admission did not hold")]
fn known_issue_a_relay_that_is_losing_packets_admits_calls() {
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

#[test]
#[should_panic(expected = "ledgers did not hold")]
fn known_issue_a_ledger_is_over_for_a_moment_while_callers_are_moved() {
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

/// The link is sound again and has room. But its capacity is still that of a lossy one.
#[test]
#[should_panic(expected = "ledgers did not hold")]
fn known_issue_a_link_that_was_lossy_stays_overbooked_by_callers_who_are_away() {
    holds("ledgers", include_str!("guests-on-a-link-that-was-lossy.toml"), 40);
}

/// About one seed in thirty shows it.
#[test]
#[should_panic(expected = "admission did not hold")]
fn known_issue_video_stays_low_after_a_lone_relay_was_lossy_and_a_link_narrowed() {
    holds("admission", include_str!("low-after-loss.toml"), 300);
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

/// About one seed in seven shows it.
#[test]
#[should_panic(expected = "recovery did not hold")]
fn known_issue_media_stops_when_a_busy_sites_only_relay_loses_half_behind_thin_links() {
    holds("recovery", include_str!("../found/through-the-lossy-relay.toml"), 100);
}
