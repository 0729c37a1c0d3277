//! Pinned relays, and what takes processor time from them or from the lab.

use std::time::Duration;

use crate::harness::{Running, meshline, read_json, signal, take_turn};
use crate::run::await_time_zero;

const ONE_RELAY: &str = "[world]\nsites = ['london']\nrelays_per_site = 1\nrelay_mbps = 1000\nlink_mbps = 100\n\
                         [[calls]]\nname = 'local'\ncount = 40\nfrom = 'london'\nto = 'london'\nramp_s = 1\n";

fn lab_run(dir: &std::path::Path, scenario: &str) -> Running {
    std::fs::write(dir.join("scenario.toml"), scenario).unwrap();
    let mut command = meshline();
    command.args(["lab", "run", "--redb", "--pin", "london"]).arg(dir.join("scenario.toml"));
    Running(command.arg("--out").arg(dir).stdout(std::process::Stdio::null()).spawn().unwrap())
}

#[test]
fn a_starved_lane_waits_for_its_core_and_runs_less() {
    let (_turn, dir) = (take_turn(), tempfile::tempdir().unwrap());
    let fault = "{ at_s = 3, kind = 'starve', target = 'london/0', core_share = 0.02, for_s = 3 }";
    let scenario = format!("duration_s = 7\nfault = [{fault}]\n{ONE_RELAY}video_share = 0.5");
    lab_run(dir.path(), &scenario).0.wait().unwrap();

    let table = std::fs::read_to_string(dir.path().join("lanes.tsv")).unwrap();
    let numbers = |line: &str| line.split('\t').filter_map(|it| it.parse().ok()).collect::<Vec<f64>>();
    let starved: Vec<_> =
        table.lines().skip(1).map(numbers).filter(|it| (4.0..6.0).contains(&it[0])).collect();
    let [busy, waiting] =
        [2, 3].map(|column| starved.iter().map(|it| it[column]).sum::<f64>() / starved.len() as f64);
    assert!(busy < 0.04 && waiting > 0.5, "{table}");
    assert_eq!(read_json(&dir.path().join("report.json")).unwrap()["faults"][0]["kind"], "starve");
}

/// A WebRTC client takes whatever it is given, and a stalled load generator gives it packets that the relay sent in time.
#[test]
fn the_relays_are_not_blamed_for_packets_that_the_lab_held_up() {
    let (_turn, dir) = (take_turn(), tempfile::tempdir().unwrap());
    let mut lab = lab_run(dir.path(), &format!("duration_s = 6\n{ONE_RELAY}client = 'webrtc'"));
    await_time_zero(&lab);
    std::thread::sleep(Duration::from_secs(4));
    signal("STOP", lab.0.id().into());
    std::thread::sleep(Duration::from_millis(600));
    signal("CONT", lab.0.id().into());
    lab.0.wait().unwrap();

    let report = read_json(&dir.path().join("report.json")).expect("there is a report");
    assert!(report["media"]["lost"].as_u64() > Some(0), "they still count as lost: {report:#}");
    assert_eq!(report["promises"]["at_most_once"], "held", "{report:#}");
}
