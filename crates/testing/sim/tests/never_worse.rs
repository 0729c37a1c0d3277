//! Behind a bad last mile, audio arrives as well as it would as plain UDP, in each direction.

use std::fmt::Write;
use std::path::{Path, PathBuf};

use check::{Figures, Report};
use relay::Policy;
use scenario::{Atlas, Scenario};

/// What the overlay may lose beyond plain UDP: one percentage point.
const TOLERANCE: f64 = 0.01;

/// What the `from` party sends: video that follows its rate, video that does not, or audio alone.
const APPS: [(&str, &str); 3] = [
    ("follows", "video_share = 1"),
    ("ignores", "video_share = 1, ignores_rate = true"),
    ("audio", "video_share = 0"),
];

/// Two minutes of a link whose rate jumps about between a tenth of `top_kbps` and that, and now and then `stops` for seconds.
fn trace(seed: u64, top_kbps: f64, stops: bool) -> String {
    let mut draws = (0..).map(|n| (wire::mix(seed, n) % 1_000) as f64 / 1_000.0);
    let mut draw = || draws.next().unwrap();
    let (mut text, mut ms) = (String::new(), 0.0);
    while ms < 120_000.0 {
        if stops && draw() < 0.12 {
            ms += 500.0 + 2_500.0 * draw();
        }
        let (end, kbps) = (ms + 300.0 + 3_000.0 * draw(), top_kbps * 0.1_f64.powf(draw()));
        while ms < end {
            // A radio delivers in uneven bursts.
            ms += 12_000.0 / kbps * -(1.0 - draw()).ln();
            writeln!(text, "{}", ms as u64).unwrap();
        }
    }
    text
}

/// Writes the traces, and gives the path at which a scenario finds them.
fn beside_traces(name: &str, [up, down]: [f64; 2], stops: bool) -> PathBuf {
    let folder = PathBuf::from(env!("CARGO_TARGET_TMPDIR")).join("never-worse").join(name);
    std::fs::create_dir_all(&folder).unwrap();
    std::fs::write(folder.join("trace.up"), trace(1, up, stops)).unwrap();
    std::fs::write(folder.join("trace.down"), trace(2, down, stops)).unwrap();
    folder.join(name)
}

fn run(path: &Path, access: &str, call_keys: &str, plain: bool) -> Report {
    let group = |(name, keys)| {
        format!(
            "{{ name = '{name}', count = 8, from = 'london', to = 'new-york', ramp_s = 2, access = 'bad', {keys}{call_keys} }}"
        )
    };
    let text = format!(
        "duration_s = 40
        world = {{ sites = ['london', 'paris', 'new-york'], relays_per_site = 3, relay_mbps = 2000, link_mbps = 1000 }}
        access = [{{ name = 'bad', delay_ms = 20, {access} }}]
        calls = [{}]",
        APPS.map(group).join(", ")
    );
    let scenario = Scenario { plain, ..Scenario::parse(&text, path, Atlas::built_in()).unwrap() };
    let (run, recordings) = meshline_sim::run(&scenario, Policy::default(), 1, &mut ());
    check::judge(&run, &recordings)
}

/// Prints a line of the journal's table for each app, and checks it.
fn compare(path: PathBuf, access: &str, call_keys: &str) -> Report {
    let [ours, plain] = [false, true].map(|plain| run(&path, access, call_keys, plain));
    let shares = |it: &Figures| [it.audio.outward_share, it.audio.return_share, it.video.delivered_share];
    let rows =
        APPS.map(|(app, _)| [&ours, &plain].map(|it| shares(&it.groups[app]).map(Option::unwrap_or_default)));
    for ((app, _), [ours, plain]) in APPS.iter().zip(rows) {
        let cells = (0..3).map(|at| format!(" {:.1} / {:.1} |", ours[at] * 100.0, plain[at] * 100.0));
        println!("| {} | {app} |{}", path.file_name().unwrap().display(), cells.collect::<String>());
    }
    println!("{} needless edge changes", ours.access.needless_edge_changes);
    assert!(rows.iter().all(|[ours, plain]| (0..2).all(|at| ours[at] >= plain[at] - TOLERANCE)));
    assert_eq!((ours.promises.at_most_once, ours.all.calls.dropped), (check::Verdict::Held, 0));
    assert_eq!(ours.access.needless_edge_changes, 0);
    ours
}

#[test]
fn a_narrow_uplink_behind_a_deep_buffer() {
    let report = compare("bloated".into(), "up_mbps = 1.1, down_mbps = 20, queue_ms = 2000", "");
    assert!(report.groups["ignores"].audio.outward_share > Some(0.99), "{report}");
}

#[test]
fn a_narrow_downlink_behind_a_deep_buffer() {
    let report = compare("bloated-down".into(), "up_mbps = 20, down_mbps = 1.1, queue_ms = 2000", "");
    assert!(report.groups["ignores"].audio.return_share > Some(0.98), "{report}");
}

#[test]
fn an_uplink_with_room_for_little_but_audio() {
    compare("tiny".into(), "up_mbps = 0.2, down_mbps = 2, queue_ms = 1000", "");
}

#[test]
fn a_nearly_full_uplink_that_stalls() {
    let access = "up_mbps = 1.1, down_mbps = 20, queue_ms = 2000, stall_ms = 200, stall_every_s = 10";
    compare("stalling".into(), access, ", video_mbps = 0.75");
}

#[test]
fn a_policer() {
    compare("policed".into(), "up_mbps = 1.2, down_mbps = 1.2, queue = 'policer', queue_ms = 100", "");
}

#[test]
fn a_tunnel() {
    assert_eq!(compare("tunnel".into(), "mtu = 1280", "").all.calls.usable_share, Some(1.0));
}

#[test]
fn wifi_with_jitter_loss_and_stalls() {
    let access = "jitter_ms = 30, loss_percent = 2, burst_ms = 20, stall_ms = 80, stall_every_s = 10";
    compare("wifi".into(), &format!("{access}, up_mbps = 6, down_mbps = 15"), "");
}

#[test]
fn a_mobile_network_whose_rate_swings_tenfold() {
    compare(beside_traces("swinging", [5_000.0, 12_000.0], false), "trace = 'trace', queue_ms = 1000", "");
}

#[test]
fn a_slow_mobile_network_that_stops_for_seconds() {
    compare(beside_traces("stopping", [2_500.0, 4_000.0], true), "trace = 'trace', queue_ms = 2000", "");
}

#[test]
fn a_fast_mobile_network_that_stops_for_seconds_behind_a_short_queue() {
    compare(
        beside_traces("fast-stopping", [20_000.0, 30_000.0], true),
        "trace = 'trace', queue_ms = 200",
        "",
    );
}
