//! Bugs that the sweep found in worlds whose relays have capacity for only a few video calls.

#[path = "../common/pinned.rs"]
mod pinned;

/// All four promises hold, and the ledgers are right.
fn holds(text: &str) {
    assert_eq!(pinned::failures(&pinned::parse("crowded", text)), [""; 0]);
}

/// Calls that came in the same instant all passed the edge's own check, and most were hashed to one relay of three.
#[test]
fn callers_that_come_together_are_spread_over_a_sites_edges() {
    holds(include_str!("callers-hashed-to-one-edge.toml"));
}

/// No ledger counted the strands that a far gateway passes to its siblings, or the parity of a long lossy hop.
#[test]
fn a_full_relay_is_not_sent_second_strands() {
    holds(include_str!("braids-fill-small-relays.toml"));
}

/// After a short cut, the replay stood in the relay's own queue ahead of its answers to callers, who all left.
#[test]
fn a_replay_does_not_make_callers_take_their_edge_for_dead() {
    holds(include_str!("replay-buries-acknowledgements.toml"));
}

/// A refresh was lost and sent again, and the next one was recorded first, with its legs' grants still in force.
#[test]
fn a_claim_that_overtakes_another_does_not_overbook_the_ledger() {
    holds(include_str!("claims-out-of-order.toml"));
}

/// Sixteen callers came back at once, and each trunk spent its whole budget for repair in the same moment.
#[test]
fn callers_that_come_back_together_do_not_flood_their_edge_with_resends() {
    holds(include_str!("resends-flood-a-relay.toml"));
}

/// A lossy relay had lost its callers, so its full siblings sent it those of theirs that no fault had touched.
#[test]
fn callers_are_not_sent_to_a_relay_that_is_empty_because_it_is_lossy() {
    let scenario = pinned::parse("crowded", include_str!("levelled-onto-a-lossy-relay.toml"));
    let (mut run, recordings) = meshline_sim::run(&scenario, relay::Policy::default(), 1, &mut ());
    let close_ups = check::judge(&run, &recordings).close_ups.unwrap_or_default();
    let mut failures = pinned::failures(&scenario);
    let is_traced = close_ups.contains(TRACED_CALL);
    failures.retain(|failure| {
        let is_that_call = is_traced && failure.starts_with("admission: call 78 ");
        !is_that_call || blames_a_site_off_its_route(failure, &close_ups) != Some(true)
    });
    assert_eq!(failures, [""; 0]);

    // That verdict must hide no other.
    run.network.relays.retain(|relay, _| scenario.world.name(relay.site) != "sao-paulo");
    assert_eq!(check::judge(&run, &recordings).broken, [""; 0]);
}

/// The judge blames a full relay in São Paulo for this call's two slow packets. They were retransmitted from Milan to
/// Delhi, and a trace shows none of the call's packets in São Paulo.
const TRACED_CALL: &str =
    "Call 78, bogota and chengdu, up from 5.315 s to 9.420 s\n  A's audio: 2 of 181 took 300 ms\n";

/// Whether a `failure` blames a call's trouble on a full relay at a site that none of the call's routes crossed.
///
/// The judge may not trust the routes that callers report, so it suspects every site that is nearly on the way.
fn blames_a_site_off_its_route(failure: &str, close_ups: &str) -> Option<bool> {
    let (call, why) = failure.strip_prefix("admission: call ")?.split_once(' ')?;
    let (site, _) = why.strip_suffix(" was overfilled")?.rsplit_once("while ")?.1.split_once('/')?;
    let close_up = close_ups.split("\nCall ").find(|text| text.starts_with(&format!("{call},")))?;
    let routes: Vec<_> = close_up.lines().filter(|line| line.contains(" s at ")).collect();
    Some(routes.len() >= 2 && routes.iter().all(|route| !route.contains(site)))
}

/// They read as 15% of a new trunk's first twenty, and the calls that fled overbooked the sites of their backups.
#[test]
fn calls_do_not_flee_a_link_for_three_lost_datagrams() {
    holds(include_str!("three-mishaps-on-a-young-trunk.toml"));
}

/// Each edge went on sending to the other party's last edge, which delivered as a standby until it died.
#[test]
fn edges_find_each_other_when_both_parties_are_moved_at_once() {
    holds(include_str!("both-parties-move-at-once.toml"));
}

/// The world in which the sweep first showed that.
#[test]
fn moved_parties_are_heard_through_three_crashes() {
    holds(include_str!("moved-parties-and-three-crashes.toml"));
}

/// The last relay served its own callers first, and the video of some that had fled to it never had a turn.
#[test]
fn callers_for_which_an_edge_has_no_room_still_get_a_trickle_of_video() {
    holds(include_str!("two-relays-of-three-down.toml"));
}

/// With no fault at all, a new call's video was cut to the minimum until its parties had moved to a sibling.
#[test]
fn a_call_that_has_just_been_admitted_is_not_throttled() {
    holds(include_str!("new-call-on-a-full-edge.toml"));
}

/// A full site's nine calls were left to two relays, each with reservations for four and a half.
#[test]
fn the_odd_call_of_a_full_site_keeps_its_video_when_an_edge_dies() {
    let report = pinned::run(&pinned::parse("crowded", include_str!("nine-calls-on-two-survivors.toml")));
    assert_eq!(report.get("calls.admitted").unwrap(), 9, "{report}");
    assert!(report.get("media.loss_percent").unwrap().as_f64().unwrap() < 0.1, "{report}");
}

fn two_relays_down(seed: u64) -> check::Report {
    let text = include_str!("two-relays-of-three-down.toml").replace("62139", &seed.to_string());
    pinned::run(&pinned::parse("crowded", &text))
}

/// Its own callers left it as a sibling woke, and were then taken for the last to have come, so their video was cut.
/// That was so on 6 seeds of 14, and a call is still cut on about one of a hundred.
/// The seeds on which it is overfilled belong to the known issue below.
#[test]
fn the_last_small_relay_of_a_site_cuts_none_of_its_own_calls() {
    let is_cut = |it: &String| it.starts_with("admission: call") && !it.contains("was overfilled");
    let reports: Vec<_> = (102..140).chain([159, 175, 240]).map(two_relays_down).collect();
    let degraded = reports.iter().filter(|report| report.promises.admission == check::Verdict::Broken);
    let cuts = reports.iter().map(|report| pinned::outcome(!report.broken.iter().any(is_cut), report));
    pinned::fails_at_most(2, reports.len(), cuts);
    let moves: u64 = reports.iter().map(|report| report.access.needless_edge_changes).sum();
    assert!(moves < 40, "{moves} callers left it, where about nine did on each seed");
    assert!(degraded.count() <= 6, "at one seed in fifteen, about three are overfilled");
    assert!(reports.iter().all(|report| report.all.calls.admitted >= 40), "calls that fit were refused");
}

/// They heard the sibling wake before their edge could say that it had too.
#[test]
fn callers_do_not_leave_a_sites_last_relay_because_its_sibling_wakes() {
    for report in [159, 175, 240].map(two_relays_down) {
        assert!(report.all.calls.admitted >= 45, "{report}");
        assert_eq!(report.access.needless_edge_changes, 0, "{report}");
    }
}

/// About one seed in fifteen shows it, and one nudge in three of seed 111.
#[test]
#[should_panic(expected = "an admitted call was degraded")]
fn known_issue_the_audio_of_two_dead_siblings_callers_overfills_a_small_relay() {
    let text = include_str!("two-relays-of-three-down.toml").replace("62139", "111");
    let nudged = pinned::nudges(pinned::parse("crowded", &text)).map(|world| pinned::run(&world));
    for report in nudged.take(20).chain((102..260).map(two_relays_down)) {
        assert_ne!(
            report.promises.admission,
            check::Verdict::Broken,
            "an admitted call was degraded: {report}"
        );
    }
}
