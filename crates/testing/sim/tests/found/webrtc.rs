//! Late packets and wrong ledgers, in calls between stock WebRTC clients.

use super::*;

fn delivers_nothing_late(text: &str) {
    let report = run(text);
    assert_eq!(report.promises.at_most_once, Verdict::Held, "{report}");
}

/// Packets left the last edge with 30 ms to spare, for hosts that had been stalling for longer all through the call.
#[test]
fn the_last_edge_allows_for_the_stalls_that_it_has_seen() {
    delivers_nothing_late(include_str!("late-in-the-receivers-stall.toml"));
    delivers_nothing_late(include_str!("late-on-a-long-backup.toml"));
}

/// The world's own seed comes and goes with each change of timing.
#[test]
#[should_panic(expected = "media stopped for a second")]
fn known_issue_media_stops_on_that_long_backup() {
    let world = include_str!("late-on-a-long-backup.toml").replace("seed = 9000040", "seed = 5");
    for report in on_more_seeds(&world, 40) {
        assert_ne!(report.promises.recovery, Verdict::Broken, "media stopped for a second: {report}");
    }
}

/// A packet that a stall had held at its sender was taken for fresh, and then met a stall at its receiver.
#[test]
fn a_packet_that_follows_a_silence_is_taken_to_have_waited() {
    delivers_nothing_late(include_str!("late-in-the-senders-stall.toml"));
}

/// Parties moved to the far end of a congested link, and the replay to them all filled its queue within one RTT.
#[test]
fn a_party_that_is_away_gets_nothing_late_from_a_queue_that_is_growing() {
    for seed in ["9001921", "1", "2", "3"] {
        delivers_nothing_late(&include_str!("late-behind-a-replay.toml").replace("9001921", seed));
    }
}

/// Over half of its nudges show it.
#[test]
#[should_panic(expected = "an admitted call was degraded")]
fn known_issue_a_call_is_degraded_beside_that_replay() {
    for report in runs(include_str!("late-behind-a-replay.toml")).take(40) {
        assert_ne!(report.promises.admission, Verdict::Broken, "an admitted call was degraded: {report}");
    }
}

/// A full relay was paused again between reading a batch of packets and sending them.
#[test]
fn a_packet_that_expires_in_a_pause_is_not_sent() {
    let world = "seed = 4\nduration_s = 16\n[world]\nhost_scale = 0.1\nsites = ['london', 'paris']\nrelays_per_site = 1\n\
                 lanes = 1\nrelay_mbps = 25000\nlink_mbps = 25000\nstores = [['paris']]\n\
                 [[calls]]\nname = 'a'\ncount = 70\nfrom = 'london'\nto = 'london'\nclient = 'webrtc'\n\
                 video_share = 0\nramp_s = 5\n";
    let pause = |n: u32| {
        format!(
            "[[fault]]\nat_s = {}\nkind = 'pause'\nfor_s = 0.4\ntarget = 'london/0'\n",
            f64::from(7_000 + n * (450 + n * 9)) / 1e3
        )
    };
    delivers_nothing_late(&(world.to_owned() + &String::from_iter((0..12).map(pause))));
}

/// The last packets of a party that had hung up were still in its uplink's queue, and that wait was not recorded.
#[test]
fn a_queue_on_the_last_mile_is_recorded_until_it_is_empty() {
    delivers_nothing_late(include_str!("uplink-outlasts-the-call.toml"));
}

/// A party's home was full, so the next site admitted it. That edge then booked the call at the home's relays too.
#[test]
fn a_party_that_is_away_reserves_nothing_at_its_home() {
    let failures = failures(include_str!("away-from-a-full-home.toml"));
    assert!(!failures.iter().any(|failure| failure.starts_with("ledgers")), "{failures:?}");
}

/// The link to parties that are away falls behind a deep queue, just after their edge has sent packets down it.
/// No relay can prevent that. Only a receiver can drop such packets.
#[test]
fn a_packet_that_is_held_up_after_the_last_edge_is_late_only_for_a_stock_client() {
    let text = include_str!("held-up-after-the-last-edge.toml");
    let [stock, library] = [text, &text.replace("webrtc", "library")].map(run);
    for report in [&stock, &library] {
        let media = report.all.media;
        assert!(media.delivered > 10_000, "{report}");
        assert_eq!([media.duplicates, media.foreign, media.corrupt], [0; 3], "{report}");
    }
    assert!(stock.all.media.late_delivered > 0, "the world no longer holds packets up: {stock}");
    assert_eq!(library.all.media.late_delivered, 0, "{library}");
}

/// A relay that stalls knows how long each packet has waited for it. It can't know how long one will wait for its party.
#[test]
fn stalls_of_a_second_make_packets_late_only_if_they_are_a_stock_receivers_own() {
    for (stalled, client, is_late) in
        [("relay", "webrtc", false), ("callers", "webrtc", true), ("callers", "library", false)]
    {
        let report = run(&format!(
            r#"
seed = 1
duration_s = 14
calls = [{{ name = "calls", count = 6, from = "paris", to = "new-york", ramp_s = 1, client = "{client}" }}]
fault = [{{ at_s = 3, kind = "outage", target = "paris", for_s = 10 }}]
stall = [{{ of = "{stalled}", every_s = 2.5, longest_ms = 1200 }}]
world = {{ sites = ["london", "paris", "new-york"], relays_per_site = 2, relay_mbps = 1000, link_mbps = 1000 }}
"#
        ));
        let media = report.all.media;
        assert!(media.delivered > 3_000 && media.lost > 100, "the stalls must be felt: {report}");
        assert_eq!(media.late_delivered > 0, is_late, "{stalled} {client}: {report}");
    }
}

/// The only path left is in time by less than the margin that the last edge keeps for a stock client.
#[test]
#[should_panic(expected = "media did not flow again within a second")]
fn known_issue_a_path_that_is_within_the_last_edges_margin_carries_nothing() {
    let report = run(&include_str!("late-on-a-long-backup.toml").replace("for_s = 0.67", "for_s = 3"));
    assert!(report.promises.recovery == Verdict::Held, "media did not flow again within a second: {report}");
}

/// The backup is too slow to carry anything, and legs looked for another path only four times a second.
#[test]
fn audio_on_a_late_backup_returns_as_soon_as_its_link_does() {
    let world = r#"
seed = 1
duration_s = 6
calls = [{ name = "all", count = 12, from = "manila", to = "beijing", ramp_s = 1 }]
fault = [{ at_s = 3, kind = "cut", target = ["manila", "beijing"], for_s = 0.7 }]
[world]
sites = ["manila", "beijing", "brisbane"]
relays_per_site = 1
relay_mbps = 200
link_mbps = 100
access_ms = 25
link = [{ between = ["manila", "brisbane"], rtt_ms = 600 }]
"#;
    for client in ["", ", client = 'webrtc'"] {
        let runs = runs(&world.replace("ramp_s = 1", &format!("ramp_s = 1{client}"))).map(|report| {
            // The judge counts no loss while there is no path. In one run of eight a single packet is lost.
            assert!(report.all.calls.admitted == 12 && report.all.media.lost <= 2, "{report}");
            outcome(report.all.media.lost == 0, report)
        });
        fails_at_most(6, 16, runs);
    }
}
