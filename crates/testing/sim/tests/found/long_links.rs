//! Video on links that are too long for repair after the fact.

use check::Report;
use relay::{Policy, VideoCopies};

use crate::pinned;

/// Video calls from London to Johannesburg, with a way round by Madrid whose two links have these RTTs.
fn world(calls: &str, [first, second]: [u32; 2]) -> String {
    format!(
        "seed = 1
duration_s = 6
calls = [{{ name = 'all', from = 'london', to = 'johannesburg', video_share = 1, video_mbps = 0.6, {calls} }}]
[world]
sites = ['london', 'johannesburg', 'madrid']
relays_per_site = 2
relay_mbps = 1000
link_mbps = 100
link = [
  {{ between = ['london', 'johannesburg'], rtt_ms = 160 }},
  {{ between = ['london', 'madrid'], rtt_ms = {first} }},
  {{ between = ['madrid', 'johannesburg'], rtt_ms = {second} }},
]
"
    )
}

const ONE_WAY_CUT: &str =
    "[[fault]]\nat_s = 4.5\nkind = 'cut'\ntarget = ['london', 'johannesburg']\none_way = true\nfor_s = 1";

fn run(text: &str, video_copies: VideoCopies) -> Report {
    let policy = Policy { video_copies, ..Policy::default() };
    let (run, recordings) = meshline_sim::run(&pinned::parse("found", text), policy, 1, &mut ());
    let report = check::judge(&run, &recordings);
    assert_eq!(report.broken, [""; 0], "{report}");
    report
}

fn figure(report: &Report, key: &str) -> f64 {
    report.get(key).unwrap().as_f64().unwrap()
}

#[test]
fn video_does_not_freeze_when_one_way_of_a_link_is_cut_and_all_ways_are_long() {
    for client in ["library", "webrtc", "turn"] {
        let text = world(&format!("count = 4, ramp_s = 1, client = '{client}'"), [30, 200]) + ONE_WAY_CUT;
        let [without, with] = [VideoCopies::Never, Policy::default().video_copies].map(|it| run(&text, it));
        assert_eq!(without.faults[0].usable_share, Some(0.0), "{without}");
        assert!(figure(&with, "gap_ms.max") < 120.0, "{with}");
    }
}

#[test]
fn where_short_hops_exist_video_is_copied_only_if_the_operator_asks() {
    let text = world("count = 4, ramp_s = 1", [115, 115]) + ONE_WAY_CUT;
    let [never, usual, asked] =
        [VideoCopies::Never, Policy::default().video_copies, VideoCopies::LongHops].map(|it| run(&text, it));
    let bytes = |report| figure(report, "overhead.site_bytes_per_payload_byte");
    assert_eq!(bytes(&usual), bytes(&never), "{usual}");
    assert_eq!([&never, &asked].map(|it| it.faults[0].usable_share), [Some(0.0), Some(1.0)], "{asked}");
}

#[test]
fn a_copy_that_comes_first_does_not_double_what_the_last_mile_carries() {
    let text = world("count = 4, ramp_s = 1", [4, 150]);
    let [without, with] = [VideoCopies::Never, VideoCopies::LongHops].map(|it| run(&text, it));
    let [all, between_sites] = ["overhead.bytes_per_payload_byte", "overhead.site_bytes_per_payload_byte"]
        .map(|key| figure(&with, key) - figure(&without, key));
    assert!(between_sites > 1.0, "nothing was copied: {with}");
    assert!(all - between_sites < 0.5, "{all} more bytes in all, and {between_sites} between sites");
}

#[test]
fn copies_leave_the_relays_time_to_new_calls() {
    let text = world("count = 60, ramp_s = 8", [30, 200]).replace("duration_s = 6", "duration_s = 10");
    let text = text.replace("[world]", "[world]\ncore_share = 0.05");
    let [without, with] = [VideoCopies::Never, Policy::default().video_copies].map(|it| run(&text, it));
    assert!(figure(&without, "calls.refused") > 0.0, "{without}");
    assert!(figure(&with, "calls.admitted") >= figure(&without, "calls.admitted") * 0.9, "{with}");
}

/// The backup goes by Madrid, since the quick way by Paris has no capacity to reserve.
#[test]
fn the_first_frame_after_a_cut_takes_the_quickest_way_round() {
    let report = run(
        "seed = 1
duration_s = 6
calls = [{ name = 'all', from = 'london', to = 'new-york', count = 4, ramp_s = 1, start_s = 1.5, video_share = 1, video_mbps = 0.6 },
         { name = 'others', from = 'paris', to = 'new-york', count = 40, ramp_s = 1, video_share = 1, video_mbps = 0.6 }]
fault = [{ at_s = 4.5, kind = 'cut', target = ['london', 'new-york'], one_way = true, for_s = 1 }]
[world]
sites = ['london', 'new-york', 'paris', 'madrid']
relays_per_site = 2
relay_mbps = 1000
link_mbps = 100
link = [
  { between = ['london', 'new-york'], rtt_ms = 90 },
  { between = ['london', 'paris'], rtt_ms = 10 },
  { between = ['paris', 'new-york'], rtt_ms = 90, mbps = 30 },
  { between = ['london', 'madrid'], rtt_ms = 100 },
  { between = ['paris', 'madrid'], rtt_ms = 100 },
  { between = ['madrid', 'new-york'], rtt_ms = 170 },
]
",
        VideoCopies::Never,
    );
    assert!(figure(&report, "groups.all.gap_ms.max") < 180.0, "{report}");
}
