//! Capacity that was given out wrongly, and admitted calls that suffered for others.

use meshline_sim::{Happening, Watcher};
use relay::{Notice, Policy};
use wire::{RelayId, SiteId, Span};

use super::*;

/// When a partition healed, new calls were given the capacity before those that had been cut off could ask for it.
#[test]
fn calls_that_a_failure_stranded_get_room_before_new_ones() {
    let report = run(include_str!("new-calls-after-a-partition.toml"));
    assert_eq!(report.promises.admission, Verdict::Held, "{report}");
}

/// Shedding had freed capacity in a congested link's ledger, and a call that was well elsewhere moved there.
#[test]
fn a_congested_link_draws_no_call_that_was_not_on_it() {
    let report = run(include_str!("drawn-to-a-congested-link.toml"));
    assert_eq!(report.promises.admission, Verdict::Held, "{report}");
}

/// A video call overflowed onto two thin links, which were quick enough for all but its key frames.
#[test]
fn a_video_call_is_not_sent_where_its_key_frames_would_be_slow() {
    let report = run(include_str!("key-frames-on-a-long-path.toml"));
    assert_eq!(report.promises.admission, Verdict::Held, "{report}");
}

/// A call's second request overtook its first, which then took its grant away. The capacity was given out again.
/// The ledgers hold in every run. In about one of sixteen a call is degraded.
#[test]
fn an_ask_that_was_overtaken_does_not_undo_the_grant_that_followed_it() {
    mostly_holds_and_admits(include_str!("asks-out-of-order.toml"), 0, [2, 7]);
}

/// A stalled edge's requests arrived twice. The second copy was refused, which took back the grant of a running call.
/// The ledgers hold in every run. In about one of six a call is degraded.
#[test]
fn a_duplicate_request_does_not_undo_its_own_grant() {
    mostly_holds_and_admits(include_str!("requests-arrive-twice.toml"), 0, [3, 8]);
}

/// A WebRTC party's former edge went on refreshing its reservation while it carried the party's last packets.
#[test]
fn a_party_with_two_edges_for_a_moment_is_counted_once() {
    let failures = failures(include_str!("two-edges-for-a-moment.toml"));
    assert!(!failures.iter().any(|failure| failure.starts_with("ledgers")), "{failures:?}");
}

/// A brief queue was taken for congestion, and the calls that left took more capacity than their backups had.
#[test]
fn calls_that_begin_together_are_not_taken_for_congestion() {
    let text = include_str!("calls-begin-together.toml");
    assert_eq!(failures(text), [""; 0]);
}

fn refuses_nobody_after_congestion(seed: u64) {
    let text = include_str!("refused-after-congestion.toml");
    let report = run(&text.replace("seed = 1", &format!("seed = {seed}")));
    assert_eq!(report.get("calls.refused").unwrap(), 0, "nobody is refused: {report}");
}

/// One way round was cut, and the other still shed calls although its congestion was over. The direct link was idle.
#[test]
fn a_nearly_empty_fleet_refuses_nobody_just_after_congestion() {
    [1, 3, 6].into_iter().for_each(refuses_nobody_after_congestion);
}

/// Each of a narrow link's trunks sent parity of its own. It did not fit, so it was stopped, and loss went unrepaired.
#[test]
fn a_narrow_lossy_link_has_room_to_repair_what_it_admits() {
    let report = run(include_str!("parity-on-nine-trunks.toml"));
    assert_ne!(report.promises.admission, Verdict::Broken, "{report}");
}

/// Packets on their way round a failure were older than those of the link's own calls, and so all went first.
#[test]
fn what_a_failure_brings_to_a_link_does_not_hold_up_its_own_calls() {
    let report = run(include_str!("waiting-behind-guests.toml"));
    assert_ne!(report.promises.admission, Verdict::Broken, "{report}");
}

/// One video call was most of a link's load, and the threshold took 2.5 s to creep up to its hash bucket.
#[test]
fn a_congested_link_with_few_calls_sheds_those_that_matter() {
    let report = run(include_str!("one-heavy-call.toml"));
    assert_ne!(report.promises.admission, Verdict::Broken, "{report}");
}

/// Copies for callers with a standby at another site crossed the link home on the callers' own trunks, bypassing the
/// shaper.
#[test]
fn a_standby_abroad_does_not_overfill_the_link_to_its_callers() {
    let report = run(include_str!("copies-for-a-standby.toml"));
    assert_ne!(report.promises.admission, Verdict::Broken, "{report}");
}

/// A caller whose edge was at the other party's site crossed the link, but a fault there was not taken to hit it.
#[test]
fn a_fault_on_a_link_hits_those_who_cross_it_to_reach_their_edge() {
    let report = run(include_str!("both-at-one-site.toml"));
    assert_eq!(report.get("faults.1.calls_hit").unwrap(), 10, "{report}");
}

/// Its key frames took as long to cross the link as the call had to spare, and anything else made them slow.
#[test]
fn video_is_not_admitted_to_a_link_that_is_too_thin_for_its_length() {
    let report = run(include_str!("key-frames-on-a-long-thin-link.toml"));
    assert_ne!(report.promises.admission, Verdict::Broken, "{report}");
}

/// The site had capacity, but on a relay that had only just woken, and to which no caller could be sent.
#[test]
fn a_full_edge_does_not_count_on_a_mate_that_is_not_ready() {
    let report = run(include_str!("no-mate-to-take-it.toml"));
    assert_ne!(report.promises.admission, Verdict::Broken, "{report}");
}

/// The site leader lost 45% of its packets, and believed itself over its sibling. Calls left sound links for a full one.
#[test]
fn a_lossy_leader_does_not_blame_its_links() {
    let report = run(include_str!("lossy-steward.toml"));
    assert_ne!(report.promises.admission, Verdict::Broken, "{report}");
}

/// Its gateways had seen the queue, and were still waiting for proof.
#[test]
fn no_call_is_admitted_to_a_link_that_is_under_suspicion() {
    let report = run(include_str!("admitted-behind-a-queue.toml"));
    assert_ne!(report.promises.admission, Verdict::Broken, "{report}");
}

/// Runs a world in which `fit` calls are admitted, and then all the calls of a surge must be answered and refused.
fn refuses_a_surge(text: &str, fit: u64) {
    let report = run(text);
    assert_eq!(report.promises.admission, Verdict::Held, "{report}");
    assert_eq!(report.get("calls.admitted").unwrap(), fit, "{report}");
    assert_eq!(report.get("calls.unanswered").unwrap(), 0, "{report}");
}

/// The signals of new calls ranked above admitted video.
#[test]
fn refused_calls_take_nothing_from_admitted_ones() {
    refuses_a_surge(include_str!("refused-calls-fill-a-wide-link.toml"), 50);
    for (seed, count) in [(1, 100), (1, 300), (2, 300), (3, 300)] {
        let text = include_str!("refused-calls-fill-a-thin-link.toml");
        let text = text.replace("seed = 1", &format!("seed = {seed}"));
        refuses_a_surge(&text.replace("count = 100", &format!("count = {count}")), 3);
    }
}

/// A link had no shaper until its first media, so the signals of 37 calls overran it. That was taken for congestion.
#[test]
fn the_first_signals_on_a_link_are_shaped() {
    assert_eq!(failures(include_str!("signals-before-any-media.toml")), [""; 0]);
}

/// Each leader granted the calls of its own site, and denied the other's.
#[test]
fn cameras_that_come_on_together_get_all_that_fits() {
    let report = run(include_str!("cameras-at-once.toml"));
    assert_eq!(report.get("calls.upgrades_admitted").unwrap(), 2, "{report}");
}

/// Its first packets were on their way to that edge as it was cut off.
#[test]
#[should_panic(expected = "an admitted call was degraded")]
fn known_issue_a_call_that_is_admitted_as_its_edge_fails_is_degraded() {
    for report in on_more_seeds(include_str!("admitted-as-its-edge-fails.toml"), 40) {
        assert_ne!(report.promises.admission, Verdict::Broken, "an admitted call was degraded: {report}");
    }
}

/// The denials of others shed its video before it had asked, and then their backups filled the link.
#[test]
fn a_call_that_began_away_from_home_keeps_its_video_when_it_goes_home() {
    for report in on_more_seeds(include_str!("going-home-without-a-reservation.toml"), 4) {
        assert_eq!(report.promises.admission, Verdict::Held, "{report}");
    }
}

/// No relay can know of the fault yet.
#[test]
#[should_panic(expected = "an admitted call was degraded")]
fn known_issue_a_call_that_is_admitted_as_its_link_narrows_is_degraded() {
    let report = run(include_str!("admitted-as-a-link-narrows.toml"));
    assert_eq!(report.promises.admission, Verdict::Held, "an admitted call was degraded: {report}");
}

/// Callers ping the other site over the same link, where no scheduler ranks what they send.
#[test]
#[should_panic(expected = "an admitted call was degraded")]
fn known_issue_the_pings_of_thousands_of_callers_fill_a_thin_link() {
    let text = include_str!("refused-calls-fill-a-thin-link.toml");
    let report =
        run(&text.replace("count = 100", "count = 4000").replace("duration_s = 8", "duration_s = 6"));
    assert_eq!(report.promises.admission, Verdict::Held, "an admitted call was degraded: {report}");
}

#[test]
#[should_panic(expected = "an admitted call was degraded")]
fn known_issue_webrtc_video_overfills_a_small_relay() {
    for report in on_more_seeds(include_str!("late-in-the-receivers-stall.toml"), 20) {
        assert_ne!(report.promises.admission, Verdict::Broken, "an admitted call was degraded: {report}");
    }
}

/// Its parties were counted there and at their new edges, so two calls that it had never carried had to give way.
#[test]
fn an_edge_that_returns_to_a_full_link_costs_no_call_its_reservation() {
    for away in ["2.25", "2.5", "3.25"] {
        let report = run(&include_str!("isolated-webrtc-edge-returns.toml").replace("2.25", away));
        assert_eq!((report.all.calls.admitted, report.promises.admission), (15, Verdict::Held), "{report}");
    }
}

/// A caller goes home without asking, and new calls had been given its place there.
#[test]
fn a_caller_that_is_away_keeps_its_place_at_home_and_no_more() {
    let text = include_str!("place-taken-while-away.toml");
    for (mbps, fit) in [(11, 2), (20, 4)] {
        let report = run(&text.replace("relay_mbps = 11", &format!("relay_mbps = {mbps}")));
        assert_eq!((report.all.calls.admitted, report.promises.admission), (fit, Verdict::Held), "{report}");
    }
}

/// Counts the callers that the relays of the first site take over.
struct Homecomings(u64);

impl Watcher for Homecomings {
    fn happened(&mut self, _: Option<Span>, what: Happening<'_>) {
        if let Happening::Notice(RelayId { site: SiteId(0), .. }, Notice::Resumed { calls }) = what {
            self.0 += calls;
        }
    }
}

/// They went home without asking, and all four calls then shared a relay that has room for two.
#[test]
fn calls_that_began_away_from_home_go_there_only_if_they_fit() {
    for (client, (mbps, fit)) in
        ["", "\nclient = 'webrtc'"].into_iter().flat_map(|it| [(it, (11, 2)), (it, (20, 4))])
    {
        let text = include_str!("admitted-away-from-home.toml")
            .replace("video_share = 1.0", &format!("video_share = 1.0{client}"))
            .replace("relay_mbps = 11", &format!("relay_mbps = {mbps}"));
        let mut home = Homecomings(0);
        let (run, records) =
            meshline_sim::run(&pinned::parse("found", &text), Policy::default(), 1, &mut home);
        let report = check::judge(&run, &records);
        assert_eq!((report.all.calls.admitted, home.0), (4, fit), "{client}: {report}");
        assert_eq!(failures(&text), [""; 0], "{client}");
    }
}

/// Two calls of this `client` have no place at home and stay in Paris, where this `fault` then hits them.
fn struck_away_from_home(client: &str, fault: &str, seed: u64) -> impl Iterator<Item = Report> + use<> {
    let text = include_str!("admitted-away-from-home.toml")
        .replace("video_share = 1.0", &format!("video_share = 1.0\n{client}"))
        .replace("brussels", "madrid")
        .replace("seed = 1", &format!("seed = {seed}"))
        .replace("duration_s = 20", "duration_s = 23");
    let reports = runs(&format!("{text}\n[[fault]]\nat_s = 15\n{fault}"));
    reports.inspect(|report| assert_eq!(report.all.calls.admitted, 4, "{report}"))
}

/// Browsers heeded the advice to stay away whatever became of their path, and their video stopped for good.
/// The library's callers have a gap of over a second in about one run of sixteen.
#[test]
fn a_call_that_has_no_place_at_home_goes_there_if_the_link_to_its_edge_narrows() {
    for (client, mbps) in ["", "client = 'webrtc'"].into_iter().flat_map(|it| [(it, 2.0), (it, 0.3)]) {
        let fault = format!("kind = 'congest'\ntarget = ['london', 'paris']\nmbps = {mbps}");
        let reports = struck_away_from_home(client, &fault, 1);
        let most = if client.is_empty() { 2 } else { 0 };
        fails_at_most(most, 1 + 3 * most, reports.map(|it| held(it.promises.recovery, &it)));
    }
}

/// About one seed in four shows it.
#[test]
#[should_panic(expected = "media stopped")]
fn known_issue_a_browser_that_is_away_leaves_a_lossy_edge_within_a_second() {
    let fault = "kind = 'lossy'\ntarget = 'paris/0'\nloss_percent = 40";
    for report in (1..=60).flat_map(|seed| struck_away_from_home("client = 'webrtc'", fault, seed).take(1)) {
        assert_eq!(report.promises.recovery, Verdict::Held, "media stopped: {report}");
    }
}

/// Silent WebRTC parties were in the ledger, but not in their edges' answers. So the leader found no backup to revoke.
#[test]
fn backups_that_do_not_fit_are_revoked_although_some_parties_are_silent() {
    assert_eq!(failures(include_str!("silent-parties-in-a-full-ledger.toml")), [""; 0]);
}

/// The ledger counted a backup twice and its edge once, so again the leader found none to revoke.
#[test]
fn backups_that_do_not_fit_are_revoked_although_a_path_meets_one_risk_twice() {
    assert_eq!(failures(include_str!("two-links-of-one-risk.toml")), [""; 0]);
}

/// It waited for a grant of the quick path, although it had none for the slow one either.
/// Three seeds in a hundred fail for another reason, which the next test shows.
#[test]
fn a_call_without_a_reservation_does_not_stay_on_a_path_that_is_too_slow() {
    let reports = on_more_seeds(include_str!("stranded-on-a-slow-path.toml"), 5);
    fails_at_most(1, 6, reports.map(|it| held(it.promises.admission, &it)));
}

/// About three seeds in a hundred show it.
#[test]
#[should_panic(expected = "admission did not hold")]
fn known_issue_a_call_is_slowed_on_some_seeds_of_that_world() {
    let world = include_str!("stranded-on-a-slow-path.toml").replace("seed = 7200260", "seed = 119");
    for report in runs(&world).take(10).chain(on_more_seeds(&world, 300)) {
        assert_eq!(report.promises.admission, Verdict::Held, "admission did not hold: {report}");
    }
}

/// A caller took the stall for its edge's death, and went to a site where there was no bandwidth for its video.
#[test]
fn a_short_stall_of_a_sites_only_relay_costs_no_call_its_video() {
    let report = run(include_str!("lone-relay-stalls.toml"));
    assert_eq!(report.promises.admission, Verdict::Held, "{report}");
}

/// Home is dark for so long that bare browsers forget it, and never go there. Two more calls fit there long afterwards.
#[test]
fn a_browser_that_has_forgotten_its_home_keeps_no_place_there() {
    let report = run(&include_str!("place-taken-while-away.toml")
        .replace("video_share = 1.0", "video_share = 1.0\nclient = 'webrtc'")
        .replace("\"pause\"", "\"crash\"")
        .replace("for_s = 2", "for_s = 20")
        .replace("start_s = 9", "start_s = 60")
        .replace("duration_s = 18", "duration_s = 66"));
    assert!(report.all.calls.admitted >= 2 && report.promises.admission != Verdict::Broken, "{report}");
    assert_eq!(report.all.calls.admitted, 4, "calls that fit were refused: {report}");
}

/// Checks that a world keeps every promise and ledger, although it admits at least so many calls.
fn holds_and_admits(text: &str, calls: u64) {
    let trial = meshline_sim::sweep::trial(&pinned::parse("found", text), Policy::default());
    assert_eq!(trial.failures, [""; 0]);
    assert!(trial.calls.all >= calls, "{trial}");
}

/// The same, but in at `most` so many `of` the world's nudges a call may be degraded, or a few less be admitted.
fn mostly_holds_and_admits(text: &str, calls: u64, [most, of]: [usize; 2]) {
    let runs = nudges(text).map(|world| {
        let trial = meshline_sim::sweep::trial(&world, Policy::default());
        assert!(
            trial.calls.all * 6 >= calls * 5 && trial.failed().iter().all(|&it| it == "admission"),
            "{trial}"
        );
        outcome(
            trial.calls.all >= calls && trial.failures.is_empty(),
            format!("{trial}: {:?}", trial.failures),
        )
    });
    fails_at_most(most, of, runs);
}

/// New calls had been given the link that it needed to get home.
#[test]
fn a_call_that_is_away_keeps_new_calls_off_its_way_home() {
    holds_and_admits(include_str!("way-home-taken.toml"), 4);
}

/// They all asked for the direct link, and those that came last had no video.
/// In about one run of twenty a call still has a short gap, as that link is full for a moment.
#[test]
fn calls_go_home_by_the_paths_that_they_had() {
    mostly_holds_and_admits(include_str!("home-by-one-link.toml"), 24, [2, 7]);
}

/// What was kept for its move counted against its own request, at the other party's site.
/// In about one run of eight only 40 calls are admitted, or a very short one has a slow packet.
#[test]
fn a_call_that_goes_home_is_counted_once_at_the_far_site() {
    mostly_holds_and_admits(include_str!("far-site-counted-twice.toml"), 45, [3, 8]);
}

/// Callers without video stayed for 5 to 8 s after their home was back, and a video call had to wait for them.
#[test]
fn callers_go_home_at_once_if_an_admitted_call_needs_their_room() {
    holds_and_admits(include_str!("guests-on-a-full-link.toml"), 19);
}

#[test]
fn callers_go_home_at_once_if_they_overbook_the_site_that_they_fled_to() {
    holds_and_admits(include_str!("guests-at-a-full-site.toml"), 27);
}

/// The relay sent no more than before, but its ledger had a third stream for each of those calls.
#[test]
fn what_is_sent_to_a_caller_from_another_site_is_counted_once() {
    holds_and_admits(include_str!("guests-counted-twice.toml"), 29);
}

/// Pre-emption knew neither of the capacity that loss had taken, nor of the callers that crossed the link.
/// The ledgers hold in every run. In about one of six a call loses packets on a full link.
#[test]
fn backups_that_no_longer_fit_on_a_lossy_link_are_revoked() {
    mostly_holds_and_admits(include_str!("backups-on-a-lossy-link.toml"), 65, [3, 7]);
}

/// It found a path with room, and did not take it because there was none for a backup.
#[test]
fn a_call_without_a_reservation_takes_a_path_that_has_no_backup() {
    let report = run(include_str!("no-room-for-a-backup.toml"));
    assert_eq!(report.all.calls.admitted, 3, "{report}");
    assert!(report.get("media.loss_percent").unwrap().as_f64().unwrap() < 1.0, "{report}");
}

/// Each browser's former edge still held the link for it, so the call's own route was denied.
#[test]
fn a_browser_that_goes_home_is_not_in_its_own_way() {
    holds_and_admits(include_str!("in-its-own-way-home.toml"), 33);
}
