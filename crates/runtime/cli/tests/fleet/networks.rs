//! Calls behind firewalls and without IPv4, in network namespaces. The cases are in `tests/outside/networks`.

use std::process::Command;

use crate::deployment::repository;

/// The scripts' exit status where the system gives no namespaces. `tunnel` tests what it can without.
const SKIPPED: i32 = 77;

fn check(script: &str, case: &str) {
    let mut command = Command::new("node");
    command.arg(repository("tests/outside/networks").join(script)).arg(case);
    let output = command.env("MESHLINE", env!("CARGO_BIN_EXE_meshline")).output().unwrap();
    println!("{}", String::from_utf8_lossy(&[output.stdout, output.stderr].concat()));
    match output.status.code() {
        Some(SKIPPED) => skip::for_lack_of("network namespaces"),
        status => assert_eq!(status, Some(0)),
    }
}

#[test]
fn the_library_uses_whichever_family_works() {
    check("library.mjs", "families");
}

#[test]
fn the_library_joins_over_tls_within_two_seconds_and_outlives_its_edge() {
    check("library.mjs", "blocked");
}

#[test]
fn the_library_moves_to_tls_and_back_in_mid_call() {
    check("library.mjs", "mid-call");
}

#[test]
fn the_library_carries_video_through_the_least_mtu_of_either_family() {
    check("library.mjs", "mtu");
}

#[test]
fn chromium_uses_tcp_where_udp_is_blocked_and_outlives_its_edge() {
    check("browser.mjs", "blocked");
}

#[test]
fn chromium_uses_ipv6_where_there_is_no_ipv4_and_outlives_its_edge() {
    check("browser.mjs", "no-ipv4");
}
