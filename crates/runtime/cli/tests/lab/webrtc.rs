//! Real WebRTC stacks, with nothing but the edit of the description, through `tests/outside/webrtc/trials.mjs`.
//!
//! The calls have only audio, and are light enough to run beside the other tests.

use std::process::Command;

use serde_json::Value;

/// By itself libwebrtc would move after 2.5 s, so anything less is the standby's doing. Virtual time holds it to 200 ms.
const LONGEST_GAP_MS: u64 = 2_000;

/// Party A offers in one call and answers in the other. The edge of each is killed in turn.
fn trials(stack: &str) -> Vec<Value> {
    let mut command = Command::new("node");
    command.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/../../../tests/outside/webrtc/trials.mjs"));
    command.args(["--meshline", env!("CARGO_BIN_EXE_meshline"), "--stack", stack]);
    command.args("--calls 2 --video 0 --age-s 3 --trials 2 --down-s 1 crash checks".split(' '));
    let output = command.output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let lines = String::from_utf8(output.stdout).unwrap();
    lines.lines().inspect(|line| println!("{line}")).map(|line| serde_json::from_str(line).unwrap()).collect()
}

fn assert_outlives_its_edges_as_the_model_does(stack: &str) {
    let lines = trials(stack);
    for (trial, role) in lines.iter().zip(["offerer", "answerer"]) {
        assert_eq!((&trial["role"], &trial["is_connected"]), (&role.into(), &true.into()), "{trial}");
        let gaps = trial["gap_ms"].as_array().unwrap();
        assert!(gaps.iter().all(|gap| gap.as_u64().unwrap() < LONGEST_GAP_MS), "{trial}");
    }

    // The model checks every candidate, at this pace, and never nominates. A busy machine can only slow a real one.
    let (checks, spacing) = (lines.last().unwrap(), emulation::CHECK_SPACING.as_millis_f64());
    assert_eq!((&checks["candidates_checked"], &checks["nominations"]), (&checks["candidates"], &0.into()));
    assert!((0.95 * spacing..2.0 * spacing).contains(&checks["between_ms"].as_f64().unwrap()), "{checks}");
}

#[test]
fn chromium_outlives_its_edges_as_the_model_does() {
    assert_outlives_its_edges_as_the_model_does("chromium");
}

#[test]
fn native_libwebrtc_outlives_its_edges_as_the_model_does() {
    assert_outlives_its_edges_as_the_model_does("wrtc");
}
