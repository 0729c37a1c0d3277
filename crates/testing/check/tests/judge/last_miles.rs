//! What a last mile excuses, and changes of edge.

use meshline_check::{Call, PartyRecord, Report, Stream, Verdict};
use scenario::ProfileId;
use wire::{Party, RelayId, SiteId, Span, VideoRate};

use crate::play::*;

const PROFILES: &str = "
[[access]]
name = 'satellite'
delay_ms = 355
[[access]]
name = 'roomy'
up_mbps = 20
[[access]]
name = 'narrow'
up_mbps = 0.05
";

const SATELLITE: ProfileId = ProfileId(0);
const ROOMY: ProfileId = ProfileId(1);
const NARROW: ProfileId = ProfileId(2);
const PLAIN: ProfileId = ProfileId(3);

/// A call that loses 300 ms at 5.5 s, while an `access` fault gives its party A this profile from 5 s to 7 s.
fn spoiled_behind(profile: ProfileId) -> Report {
    let mut play = Play::with(PROFILES);
    let [a, _] = play.call(lost_in(5_500..5_800));
    a.last_mile(at(5_000), profile, Span::ZERO);
    a.last_mile(at(7_000), PLAIN, Span::ZERO);
    play.strike(5_000, "kind = 'access', target = 'atlantic', profile = 'roomy', for_s = 2", &[0]);
    play.report()
}

#[test]
fn an_access_fault_hits_calls_but_exercises_no_promise_and_excuses_no_relay() {
    let report = spoiled_behind(ROOMY);
    assert_eq!((report.faults[0].calls_hit, report.faults[0].usable_share), (1, Some(0.0)));
    assert_eq!(
        [report.promises.recovery, report.promises.admission],
        [Verdict::NotExercised, Verdict::Broken]
    );
}

#[test]
fn relays_are_not_blamed_for_a_last_mile_that_is_too_narrow_but_the_call_is_still_unusable() {
    let report = spoiled_behind(NARROW);
    assert_eq!(
        (report.promises.admission, report.all.calls.usable_share),
        (Verdict::NotExercised, Some(0.0))
    );
}

#[test]
fn a_last_miles_delay_is_part_of_every_path() {
    assert_eq!([SATELLITE, ROOMY].map(|profile| spoiled_behind(profile).left_out.no_path_ms), [2_000.0, 0.0]);

    let mut play = Play::with("[[access]]\nname = 'lte'\ndelay_ms = 4");
    play.run.scenario.groups[0].access[1] = ProfileId(0);
    play.call(prompt);
    assert_eq!(play.report().all.stretch_ms.p50, Some(6.0));
}

#[test]
fn a_change_of_edge_is_needless_unless_a_fault_was_on_that_edge_or_the_party_went_home() {
    let needless = |fault: &str, edges: &[(SiteId, u8)]| {
        let mut play = Play::with(PROFILES);
        let [a, _] = play.call(prompt);
        for (turn, &(site, index)) in (0..).zip(edges) {
            a.edge(at(200 + turn * 5_000), RelayId { site, index }, (site, index) == (LONDON, 0));
        }
        play.strike(5_000, &format!("{fault}, for_s = 1"), &[0]);
        play.report().access.needless_edge_changes
    };
    let (first, second, away) = ((LONDON, 0), (LONDON, 1), (TORONTO, 0));
    let crash = |relay| format!("kind = 'crash', target = '{relay}'");
    let cut = "kind = 'cut', target = ['london', 'toronto']";
    assert_eq!(needless(&crash("london/0"), &[first, second, first]), 0);
    assert_eq!(needless(&crash("london/0"), &[first, second, first, second]), 1, "the fault was over");
    assert_eq!(
        needless(&crash("london/1"), &[first, away, second]),
        1,
        "it left a healthy edge, and came home"
    );
    assert_eq!(needless(cut, &[first, second]), 1);
    assert_eq!(needless(cut, &[away, (NEW_YORK, 0)]), 0);
    assert_eq!(needless("kind = 'access', target = 'atlantic', profile = 'narrow'", &[first, second]), 1);
}

#[test]
fn a_late_packet_is_only_lost_if_the_last_miles_of_webrtc_parties_made_it_late() {
    let held_for = |[up, down]: [u64; 2]| {
        let mut play = Play::new();
        let [a, b] = play.call(prompt);
        let payload = packet(a, 29_000, Stream::Audio);
        a.held(at(29_100), &payload, Span::from_millis(up));
        b.held(at(29_500), &payload, Span::from_millis(down));
        b.receive(at(29_500), Stream::Audio, &payload);
        let report = play.report();
        (report.promises.at_most_once, report.all.media.late_delivered, report.all.media.lost)
    };
    assert_eq!(held_for([60, 40]), (Verdict::Held, 0, 1));
    assert_eq!(held_for([60, 39]).0, Verdict::Broken);
}

/// A sends 50 frames a second of 1,000 bytes (400 kbit/s), but in the `lean` time only so many `bytes` of each.
/// From 5 s to 10 s one `party` has a last mile with these `keys`.
fn withholding(party: Party, keys: &str, lean: std::ops::Range<u64>, bytes: usize) -> Report {
    let mut play = Play::with(&format!("[[access]]\nname = 'narrow'\n{keys}"));
    let call = Call { number: 0, group: 0, video: VideoRate(400), homes: [LONDON, NEW_YORK] };
    let mut parties = [Party::A, Party::B].map(|party| PartyRecord::new(at(20), call, party));
    for party_record in &mut parties {
        party_record.measured(at(20), 1.0);
        party_record.admitted(at(START));
    }
    parties[party as usize].last_mile(at(5_000), ProfileId(0), Span::ZERO);
    parties[party as usize].last_mile(at(10_000), ProfileId(1), Span::from_secs(5));
    let ([a, b], mut payload) = (&mut parties, Vec::new());
    for sent in (START..END).step_by(20) {
        let size = if lean.contains(&sent) { bytes } else { 1_000 };
        if size < 1_000 {
            a.withheld(at(sent), 1_000 - size);
        }
        a.send(at(sent), Stream::Video, size, &mut payload);
        b.receive(at(sent + BEST), Stream::Video, &payload);
    }
    play.calls.push(parties);
    play.report()
}

#[test]
fn withheld_video_is_excused_above_70_percent_of_the_narrowest_last_mile_and_for_5_s_after() {
    let lost = |party, keys, lean, bytes| withholding(party, keys, lean, bytes).all.media.lost;
    let (up, down) = ("up_mbps = 0.4", "down_mbps = 0.4");
    assert_eq!(lost(Party::A, up, 5_000..14_990, 700), 0);
    assert_eq!(lost(Party::B, down, 5_000..14_990, 700), 0);
    assert_eq!(lost(Party::A, up, 5_000..14_990, 580), 50, "120 bytes too many of each of 500 frames");
    assert_eq!(lost(Party::A, up, 4_200..15_800, 700), 20, "40 frames too early, and 40 too late");
    assert_eq!(lost(Party::A, down, 5_000..14_990, 700), 125, "its own downlink is not on its way");
    assert_eq!(lost(Party::A, "stall_ms = 900\nstall_every_s = 1", 5_000..14_990, 700), 125);

    let share = withholding(Party::A, up, 5_000..14_990, 700).all.video.delivered_share;
    assert_eq!(share, Some(1_345.0 / 1_495.0), "the delivered share excuses nothing");
}

#[test]
fn a_trace_excuses_by_its_leanest_recent_second() {
    // 1.2 Mbit/s, but only 0.24 in the fourth second of five: from 8 s to 9 s of the run.
    let folder = tempfile::tempdir().unwrap();
    let times = (1..=5_000).filter(|ms| ms % if (3_000..4_000).contains(ms) { 50 } else { 10 } == 0);
    let lines: String = times.map(|ms| format!("{ms}\n")).collect();
    ["drive.up", "drive.down"]
        .iter()
        .for_each(|name| std::fs::write(folder.path().join(name), &lines).unwrap());
    let keys = format!("trace = '{}/drive'", folder.path().display());
    let lost = |lean, bytes| withholding(Party::A, &keys, lean, bytes).all.media.lost;
    assert_eq!([lost(8_000..13_990, 420), lost(8_000..13_990, 400), lost(7_000..8_000, 400)], [0, 5, 25]);
}
