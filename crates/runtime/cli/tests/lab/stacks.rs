//! Real WebRTC stacks. The cases are in `tests/stacks`.

use std::process::Command;

use crate::harness::take_turn;

/// The script's exit status where the system gives no namespaces.
const SKIPPED: i32 = 77;

#[test]
fn seven_stacks_carry_audio_video_and_data_by_ice_and_by_turn() {
    let _turn = take_turn();
    let mut run = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../../tests/stacks/run"));
    match run.env("MESHLINE", env!("CARGO_BIN_EXE_meshline")).status().unwrap().code() {
        Some(SKIPPED) => skip::for_lack_of("namespaces"),
        status => assert_eq!(status, Some(0)),
    }
}
