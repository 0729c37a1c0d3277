//! `clients/js`: its types, its call control, and whole calls in Chromium and Firefox. The cases are in its `test`.

use std::path::Path;
use std::process::Command;

use crate::harness::take_turn;

const PACKAGE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../clients/js");

/// The cases that drive real browsers. They take longest, so three tests share them.
const IN_BROWSERS: &str = "calls.test.mjs";

fn passes(command: &mut Command) {
    let _turn = take_turn();
    let output =
        command.current_dir(PACKAGE).env("MESHLINE", env!("CARGO_BIN_EXE_meshline")).output().unwrap();
    println!("{}", String::from_utf8_lossy(&[output.stdout, output.stderr].concat()));
    assert!(output.status.success());
}

fn node_test() -> Command {
    let mut command = Command::new(Path::new(PACKAGE).join("test/isolated"));
    command.args(["node", "--test", "--test-reporter=spec"]);
    command
}

fn passes_in_browsers(shard: &str) {
    passes(node_test().arg(Path::new("test").join(IN_BROWSERS)).env("SHARD", shard));
}

#[test]
fn the_package_for_web_pages_has_sound_types_and_passes_its_tests_outside_a_browser() {
    passes(Command::new("npm").args(["exec", "--no", "--", "tsc"]));
    let files = Path::new(PACKAGE).join("test").read_dir().unwrap().map(|file| file.unwrap().path());
    let is_chosen =
        |file: &Path| file.to_string_lossy().ends_with(".test.mjs") && !file.ends_with(IN_BROWSERS);
    passes(node_test().args(files.filter(|file| is_chosen(file))));
}

#[test]
fn the_first_third_of_its_calls_in_browsers_pass() {
    passes_in_browsers("1/3");
}

#[test]
fn the_second_third_of_its_calls_in_browsers_pass() {
    passes_in_browsers("2/3");
}

#[test]
fn the_last_third_of_its_calls_in_browsers_pass() {
    passes_in_browsers("3/3");
}

#[test]
fn calls_in_browsers_outlive_holds_mutes_new_tracks_reloads_and_faults() {
    passes(node_test().arg("test/changes.mjs"));
}

#[test]
fn each_kind_of_party_calls_each_other_kind_from_one_credential_and_outlives_an_edge() {
    if !Command::new("unshare").args(["--map-root-user", "--net", "true"]).status().unwrap().success() {
        return skip::for_lack_of("network namespaces");
    }
    passes(node_test().arg("test/pairs.mjs"));
}

#[test]
fn the_example_sfu_numbers_a_seats_packets_on_when_its_page_joins_again() {
    passes(Command::new("go").args(["test", "-C", "../../examples/sfu", "-buildvcs=false"]));
}

#[test]
fn the_calling_app_rings_two_devices_outlives_an_edge_and_leaves_a_lasting_record() {
    passes(node_test().arg("test/calling.mjs"));
}

#[test]
fn four_browsers_in_a_room_hear_and_see_each_other_through_a_crash_and_a_reload() {
    passes(node_test().arg("test/four.mjs"));
}
