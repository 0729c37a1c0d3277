//! `clients/js`: its types, its call control, and whole calls in Chromium and Firefox. The cases are in its `test`.

use std::process::Command;

use crate::harness::take_turn;

#[test]
fn the_package_for_web_pages_passes_its_tests() {
    let _turn = take_turn();
    let mut command = Command::new("npm");
    command.arg("test").current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../../clients/js"));
    let output = command.env("MESHLINE", env!("CARGO_BIN_EXE_meshline")).output().unwrap();
    println!("{}", String::from_utf8_lossy(&[output.stdout, output.stderr].concat()));
    assert!(output.status.success());
}
