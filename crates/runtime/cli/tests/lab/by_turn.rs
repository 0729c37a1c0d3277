//! The lab's own callers by TURN.

use crate::harness::{meshline, read_json, take_turn};

const ONE_RELAY: &str =
    "[world]\nsites = ['london']\nrelays_per_site = 1\nrelay_mbps = 1000\nlink_mbps = 100\n";

fn calls(transport: &str) -> String {
    format!(
        "[[calls]]\nname = '{transport}'\ncount = 5\nfrom = 'london'\nto = 'london'\nramp_s = 1\nclient = 'turn'\ntransport = '{transport}'\n"
    )
}

#[test]
fn calls_by_turn_are_followed_over_udp_and_tcp_and_through_a_change_of_network() {
    let (_turn, dir) = (take_turn(), tempfile::tempdir().unwrap());
    let faults = "{ at_s = 4, kind = 'caller-roam', target = 'udp', share = 1 }, \
                  { at_s = 3.5, kind = 'lossy', target = 'london/0', loss_percent = 0.1 }";
    let scenario = format!("duration_s = 8\nfault = [{faults}]\n{ONE_RELAY}{}{}", calls("udp"), calls("tcp"));
    std::fs::write(dir.path().join("scenario.toml"), scenario).unwrap();
    meshline()
        .args(["lab", "run", "--redb"])
        .arg(dir.path().join("scenario.toml"))
        .arg("--out")
        .arg(dir.path())
        .output()
        .unwrap();

    let report = read_json(&dir.path().join("report.json")).expect("there is a report");
    assert_eq!(
        (&report["calls"]["admitted"], &report["faults"][0]["calls_hit"]),
        (&10.into(), &10.into()),
        "{report:#}"
    );
    for group in ["udp", "tcp"] {
        // Half would be lost if the calls did not come back.
        assert!(report["groups"][group]["media"]["loss_percent"].as_f64() < Some(35.0), "{report:#}");
    }
}
