//! Calls' records, beside what the judge saw of the same calls.

use std::process::Stdio;

use serde_json::{Value, json};

use crate::harness::{WORLD, meshline, read_json, take_turn};

/// Party A of each call from Paris has a last mile that stalls. An edge in London is killed, and stays dead.
const CALLS: &str = r#"
    seed = 1
    duration_s = 6
    access = [{ name = "stalling", stall_ms = 350, stall_every_s = 2 }]
    calls = [
      { name = "wired", count = 12, from = "london", to = "new-york", ramp_s = 1 },
      { name = "mobile", count = 6, from = "paris", to = "new-york", ramp_s = 1, access = "stalling" },
    ]
    fault = [{ at_s = 3, kind = "crash", target = "london/0" }]
"#;

#[test]
fn each_call_leaves_one_record_that_outlives_its_edge_and_blames_a_bad_last_mile() {
    let _turn = take_turn();
    let dir = tempfile::tempdir().unwrap();
    let scenario = dir.path().join("scenario.toml");
    std::fs::write(&scenario, [CALLS, WORLD].concat()).unwrap();
    let mut command = meshline();
    command.args(["lab", "run", "--redb"]).arg(scenario).arg("--out").arg(dir.path());
    command.stdout(Stdio::null()).status().unwrap();

    let report = read_json(&dir.path().join("report.json")).expect("there is a report");
    let logs = std::fs::read_dir(dir.path().join("logs")).unwrap();
    let records = meshline().args(["trace", "--log"]).args(logs.map(|log| log.unwrap().path())).output();
    let records = String::from_utf8(records.unwrap().stdout).unwrap();
    let records: Vec<Value> = records.lines().map(|record| serde_json::from_str(record).unwrap()).collect();
    assert_eq!(report["calls"]["admitted"], records.len());

    let from = |place: &'static str| {
        let first_edge = |record: &Value| record["parties"][0]["placements"][0]["edge"].to_string();
        Vec::from_iter(records.iter().filter(|record| first_edge(record).contains(place)))
    };
    assert!(!from("london/0").is_empty() && !from("paris").is_empty());
    for record in from("london/0") {
        let party = &record["parties"][0];
        assert_eq!(record["is_hit"], true, "{record:#}");
        assert_ne!(party["placements"].as_array().unwrap().last().unwrap()["edge"], "london/0", "{record:#}");
        // The second edge carried only three of its five seconds or more.
        assert!(party["at_party"]["audio"]["received"].as_u64().unwrap() > 200, "{record:#}");
    }
    for record in from("paris") {
        assert_eq!(record["parties"][1]["blame"], json!({ "last-mile": "a" }), "{record:#}");
    }
}
