//! `meshline lab run` and `meshline demo`.

use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

use serde_json::Value;

use crate::harness::{
    Running, WORLD, eventually, meshline, pids_in, processes_in, read_json, signal, take_turn,
};

const CALLS: &str = r#"
    [[calls]]
    name = "atlantic"
    count = 20
    from = "london"
    to = "new-york"
    video_share = 0.1
    ramp_s = 1
    control_per_s = 2
"#;

fn lab_run(dir: &Path, seconds: u32, faults: &str) -> Command {
    let scenario = dir.join("scenario.toml");
    std::fs::write(
        &scenario,
        format!("seed = 1\nduration_s = {seconds}\nfault = [{faults}]\n{WORLD}{CALLS}"),
    )
    .unwrap();
    let mut command = meshline();
    command.args(["lab", "run"]).arg(scenario).arg("--out").arg(dir).stdout(Stdio::null());
    command
}

/// The report of a run that is left to itself. A busy machine may make it invalid, but may not make it wrong.
fn report_of(seconds: u32, faults: &str, flags: &[&str]) -> Value {
    let dir = tempfile::tempdir().unwrap();
    lab_run(dir.path(), seconds, faults).args(flags).status().unwrap();
    assert_eq!(processes_in(dir.path()), 0);
    assert!(dir.path().join("report.html").exists() && dir.path().join("logs/london-0.log").exists());
    let report = read_json(&dir.path().join("report.json")).expect("there is a report");
    assert_eq!(report["promises"]["control"], "held", "{report:#}");
    for never in ["duplicates", "foreign", "corrupt"] {
        assert_eq!(report["media"][never], 0, "{report:#}");
    }
    assert!(!report.to_string().contains("no fault asked"), "{report:#}");
    report
}

fn number(report: &Value, pointer: &str) -> f64 {
    report.pointer(pointer).and_then(Value::as_f64).unwrap_or_else(|| panic!("no {pointer} in {report:#}"))
}

#[test]
fn with_no_overlay_calls_are_silent_until_their_relay_is_back() {
    let dir = tempfile::tempdir().unwrap();
    let crash = "{ at_s = 2, kind = 'crash', target = 'busiest-edge', for_s = 1 }";
    lab_run(dir.path(), 6, crash).arg("--plain").status().unwrap();
    let report = read_json(&dir.path().join("report.json")).expect("there is a report");
    assert_eq!(number(&report, "/calls/admitted"), 20.0, "{report:#}");
    assert!((1_000.0..3_500.0).contains(&number(&report, "/faults/0/gap_ms/p50")), "{report:#}");
    assert_eq!(number(&report, "/overhead/probe_pps"), 0.0, "{report:#}");
}

#[test]
fn calls_go_on_through_a_crash_and_a_cut() {
    crash_and_cut(&[]);
}

#[test]
fn callers_that_share_an_address_each_get_their_own_packets() {
    crash_and_cut(&["--shared-addresses", "true", "--redb"]);
}

fn crash_and_cut(flags: &[&str]) {
    let _turn = take_turn();
    let faults = r#"{ at_s = 4, kind = "crash", target = "busiest-edge", for_s = 2 },
                    { at_s = 8, kind = "cut", target = ["london", "new-york"], for_s = 3 }"#;
    let report = report_of(12, faults, flags);
    let number = |pointer| number(&report, pointer);

    assert_eq!([number("/calls/admitted"), number("/calls/dropped")], [20.0, 0.0]);
    assert!(number("/faults/0/calls_hit") >= 10.0 && number("/faults/1/calls_hit") >= 10.0, "{report:#}");
    // Calls that waited for either fault to be undone would have had gaps of 2 s or more.
    assert!(number("/gap_ms/p50") < 1_500.0, "{report:#}");
    // The direct path takes 60 ms, and the one through Paris 110.
    assert!(number("/delay_ms/p50") >= 59.0 && number("/delay_ms/p99") >= 109.0, "{report:#}");
    assert!(number("/cpu/relay_cores") > 0.0);
}

#[test]
fn every_other_kind_of_fault_strikes_and_is_undone() {
    let _turn = take_turn();
    let faults = [
        r#"kind = "clock", target = "london/0", offset_s = -7200"#,
        r#"kind = "caller-roam", target = "atlantic", share = 0.5"#,
        r#"kind = "store-crash", target = "leader", disk = "old""#,
        r#"kind = "caller-offline", target = "atlantic", share = 0.5"#,
        r#"kind = "pause", target = "any:london""#,
        r#"kind = "lossy", target = "any", loss_percent = 30"#,
        r#"kind = "degrade", target = "any", corrupt_percent = 5, duplicate_percent = 5, reorder_percent = 5"#,
        r#"kind = "drain", target = "new-york/0""#,
        r#"kind = "congest", target = ["london", "new-york"], load_share = 0.5"#,
        r#"kind = "isolate", target = "london/1""#,
        r#"kind = "outage", target = "paris""#,
        r#"kind = "store-pause", target = "all""#,
        r#"kind = "partition", sides = [["europe"], ["north-america"]]"#,
    ];
    let timed = (3..).zip(faults).map(|(at, fault)| format!("{{ at_s = {at}, for_s = 0.8, {fault} }},"));
    let report = report_of(19, &timed.collect::<String>(), &[]);

    assert_eq!(report["faults"].as_array().unwrap().len(), faults.len(), "{report:#}");
    assert_eq!(number(&report, "/calls/dropped"), 0.0);
    assert!(number(&report, "/media/loss_percent") < 50.0, "{report:#}");
}

#[test]
fn last_miles_and_dead_flows_are_emulated() {
    let _turn = take_turn();
    let dir = tempfile::tempdir().unwrap();
    let top = r#"duration_s = 9
        access = [{ name = "far", delay_ms = 110 }, { name = "tunnel", mtu = 100 }]
        fault = [
            { at_s = 3, kind = "degrade", target = ["london", "new-york"], flows_percent = 100 },
            { at_s = 6, kind = "access", target = "atlantic", profile = "tunnel", share = 0.25, for_s = 0.7 },
        ]"#;
    let scenario = dir.path().join("scenario.toml");
    std::fs::write(&scenario, format!("{top}\n{WORLD}{CALLS}far_access = 'far'")).unwrap();
    meshline().args(["lab", "run", "--redb"]).arg(scenario).arg("--out").arg(dir.path()).output().unwrap();
    let report = read_json(&dir.path().join("report.json")).expect("there is a report");

    // With the far last mile, the direct path takes 15 + 30 + 110 ms and the one through Paris 15 + 80 + 110.
    assert!(number(&report, "/delay_ms/p50") >= 204.0, "{report:#}");
    assert_eq!(number(&report, "/faults/1/calls_hit"), 5.0);
    assert!(number(&report, "/faults/1/audio_gap_ms/p50") >= 500.0, "{report:#}");
}

/// The lab starts its callers' threads at time 0.
pub fn await_time_zero(lab: &Running) {
    let threads = || std::fs::read_dir(format!("/proc/{}/task", lab.0.id())).unwrap().flatten();
    let is_loadgen = |name| std::fs::read_to_string(name).is_ok_and(|name| name == "loadgen\n");
    eventually("time 0", || threads().map(|thread| thread.path().join("comm")).any(is_loadgen).then_some(()));
}

/// All six relays and the mailbox's process get one core, and share it with four busy loops. A storm would show as links given up,
/// calls moved, and traffic multiplied by detours and replays.
#[test]
fn relays_that_are_short_of_processor_time_do_not_turn_on_each_other() {
    let _turn = take_turn();
    let dir = tempfile::tempdir().unwrap();
    let mut lab = Running(lab_run(dir.path(), 10, "").arg("--redb").spawn().unwrap());
    await_time_zero(&lab);
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let cores = status.lines().find(|line| line.starts_with("Cpus_allowed_list")).unwrap();
    let core = cores.rsplit(|c: char| !c.is_ascii_digit()).next().unwrap();
    let on_core = |flags| {
        let mut command = Command::new("taskset");
        command.args([flags, core]).stdout(Stdio::null());
        command
    };
    assert_eq!(
        pids_in(dir.path()).filter(|pid| on_core("-apc").arg(pid).status().unwrap().success()).count(),
        7
    );
    let _loops =
        [(); 4].map(|()| Running(on_core("-c").args(["sh", "-c", "while :; do :; done"]).spawn().unwrap()));
    lab.0.wait().unwrap();

    let report = read_json(&dir.path().join("report.json")).expect("there is a report");
    let number = |pointer| number(&report, pointer);
    assert_eq!([number("/calls/admitted"), number("/calls/dropped")], [20.0, 0.0]);
    assert_eq!(
        [&report["promises"]["at_most_once"], &report["promises"]["control"]],
        ["held"; 2],
        "{report:#}"
    );
    assert!(number("/gap_ms/p50") < 1_000.0 && number("/media/loss_percent") < 5.0, "{report:#}");
    // One link that is given up by mistake, and taken back, moves each call twice.
    assert!(number("/reroutes/max_per_call") <= 4.0, "{report:#}");
    assert!(number("/overhead/wire_ratio") < 3.0, "{report:#}");
}

#[test]
fn a_run_in_which_the_lab_stalled_is_invalid() {
    let _turn = take_turn();
    let dir = tempfile::tempdir().unwrap();
    let mut lab = Running(lab_run(dir.path(), 5, "").arg("--redb").spawn().unwrap());
    await_time_zero(&lab);
    std::thread::sleep(Duration::from_millis(1_500));
    signal("STOP", lab.0.id().into());
    std::thread::sleep(Duration::from_millis(500));
    signal("CONT", lab.0.id().into());

    assert_eq!(lab.0.wait().unwrap().code(), Some(2));
    assert!(read_json(&dir.path().join("report.json")).unwrap().to_string().contains("fell behind"));
}

#[test]
fn the_demo_tells_its_story_and_ends() {
    let _turn = take_turn();
    let output = meshline().args(["demo", "--for", "11"]).output().unwrap();
    let story = String::from_utf8(output.stdout).unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    assert!(
        ["dashboard is at http://", "40 calls", "Killed", "What they felt"]
            .iter()
            .all(|words| story.contains(words)),
        "{story}"
    );
}
