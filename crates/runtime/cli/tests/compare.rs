//! `meshline sim compare`, as a developer runs it.

use std::path::Path;
use std::process::{Command, Output};

/// Four calls whose link is cut, with a way round by Paris.
const CUT: &str = "duration_s = 4
world = { sites = ['london', 'paris', 'new-york'], relays_per_site = 1, relay_mbps = 100, link_mbps = 100, jitter_ms = 1 }
calls = [{ name = 'all', count = 4, from = 'london', to = 'new-york', ramp_s = 0.2 }]
fault = [{ at_s = 3, kind = 'cut', target = 'busiest' }]";

fn compare(folder: &Path, arguments: &str) -> (Option<i32>, String) {
    std::fs::write(folder.join("cut.toml"), CUT).unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_meshline"));
    command.current_dir(folder).args(["sim", "compare", "--threads=2"]).args(arguments.split(' '));
    let Output { status, stdout, stderr } = command.output().unwrap();
    (status.code(), String::from_utf8([stdout, stderr].concat()).unwrap())
}

#[test]
fn it_finds_that_detours_are_off_and_nothing_in_a_harmless_change_and_runs_the_base_once() {
    let folder = tempfile::tempdir().unwrap();
    let (status, text) = compare(folder.path(), "--policy detours=false --scenarios cut.toml");
    let is_worse = |line: &str| line.contains("longest gap") && line.contains("**worse**");
    assert!(status == Some(1) && text.lines().any(is_worse), "{text}");

    let (status, text) = compare(folder.path(), "--policy price_ms=47 --scenarios cut.toml");
    assert!(status == Some(0) && text.contains("No difference is beyond noise"), "{text}");
    assert_eq!(folder.path().join("target/compare/runs").read_dir().unwrap().count(), 3 * 8);
}

/// A stand-in for another program, which copies what the released one wrote for one seed.
#[test]
fn it_reads_the_sweeps_and_the_fault_table_of_the_released_program() {
    use std::os::unix::fs::PermissionsExt;

    let folder = tempfile::tempdir().unwrap();
    let (program, samples) =
        (folder.path().join("old"), concat!(env!("CARGO_MANIFEST_DIR"), "/tests/compare"));
    std::fs::write(&program, format!("#!/bin/sh\nfor out; do :; done\ncp '{samples}'/* \"$out\"\n")).unwrap();
    std::fs::set_permissions(&program, std::fs::Permissions::from_mode(0o755)).unwrap();
    let choice = "--sweeps second --seeds 8 --rows cut --columns library-video-radio,webrtc-audio-clean";
    let (status, text) = compare(folder.path(), &format!("--base old --new old {choice}"));
    for line in [
        "| second sweep | usable of the calls hit, % | 8 | 89.47 | 89.47 |",
        "| second sweep | calls admitted | 8 | 16.00 | 16.00 |",
        "| cut | library: usable of the calls hit, % | 8 | 96.00 | 96.00 |",
        "| cut | webrtc: usable of the calls hit, % | 8 | 100.00 | 100.00 |",
        "| cut | bytes between sites | 8 | 1.415 | 1.415 |",
    ] {
        assert!(status == Some(0) && text.contains(line), "{line}: {text}");
    }
}

#[test]
fn a_mistake_is_named_and_gives_no_verdict() {
    let folder = tempfile::tempdir().unwrap();
    for (arguments, expected) in [
        ("--scenarios cut.toml", "--base <PROGRAM>"),
        ("--base absent", "can't read absent"),
        ("--policy detours=false --seeds 7", "7 is not in 8.."),
        ("--policy detour=false --scenarios cut.toml", "unknown field `detour`"),
    ] {
        let (status, text) = compare(folder.path(), arguments);
        assert!(status == Some(2) && text.contains(expected), "{arguments}: {text}");
    }
}
