//! Real WebRTC stacks. The cases are in `tests/stacks`.

use std::process::Command;

use crate::harness::take_turn;

/// The script's exit status where the system gives no namespaces.
const SKIPPED: i32 = 77;

fn assert_passes(script: &str, arguments: &str) {
    let _turn = take_turn();
    let mut run = Command::new(format!("{}/../../../tests/stacks/{script}", env!("CARGO_MANIFEST_DIR")));
    run.args(arguments.split_whitespace()).env("MESHLINE", env!("CARGO_BIN_EXE_meshline"));
    match run.status().unwrap().code() {
        Some(SKIPPED) => skip::for_lack_of("namespaces"),
        status => assert_eq!(status, Some(0)),
    }
}

#[test]
fn seven_stacks_carry_audio_video_and_data_by_ice_and_by_turn() {
    assert_passes("run", "");
}

#[test]
fn unchanged_stacks_outlive_their_relay_at_a_floating_address_of_both_families() {
    assert_passes("floating", "--short --ipv6 --rounds 1 --faults kill,cut --calls pion/turn,pion/ice");
}

#[test]
fn the_example_hook_moves_a_floating_address_on_two_routers() {
    assert_passes(
        "floating",
        "--short --hook --two-routers --rounds 1 --faults kill --calls uclient/turn,uclient/direct",
    );
}

#[test]
fn an_operator_adds_floating_addresses_under_a_call_and_is_told_of_each_mistake() {
    assert_passes("floating_operator", "");
}
