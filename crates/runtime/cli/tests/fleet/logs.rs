//! Services whose logs can't be written, and that get SIGHUP.

use std::io::{BufRead, BufReader, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::Stdio;

use nix::sys::signal::Signal::{SIGHUP, SIGTERM};
use nix::sys::signal::kill;
use nix::unistd::Pid;

use crate::confirming::start;
use crate::deployment::{Deployment, eventually, ipv4};
use crate::joining::Registrar;

/// A log that takes no more, and its reader. Once that is dropped, writes fail instead.
pub fn stalled() -> (Stdio, UnixStream) {
    let (mut writer, reader) = UnixStream::pair().unwrap();
    writer.set_nonblocking(true).unwrap();
    while writer.write(b"\n").is_ok() {}
    writer.set_nonblocking(false).unwrap();
    (OwnedFd::from(writer).into(), reader)
}

#[test]
fn a_registrar_lets_hosts_join_whatever_its_logs_reader_does() {
    let fleet = start(&["london"]);
    for has_gone in [true, false] {
        let (log, reader) = stalled();
        let _reader = (!has_gone).then_some(reader);
        let registrar = Registrar::spawn(fleet.command("enrol hosts --listen 127.0.0.1:0").stderr(log));
        let mut join =
            fleet.command(&format!("{} --out {1} {1} paris", registrar.1, ipv4())).spawn().unwrap();
        eventually("it has an answer", || join.try_wait().unwrap().is_some());
        assert!(join.wait().unwrap().success());
    }
}

#[test]
fn a_service_that_fails_exits_though_its_log_has_stalled() {
    let (fleet, (log, _reader)) = (Deployment::empty(), stalled());
    let mut relay = fleet.command("relay --config missing.toml").stderr(log).spawn().unwrap();
    eventually("it exits", || relay.try_wait().unwrap().is_some());
    assert_eq!(relay.wait().unwrap().code(), Some(2));
}

#[test]
fn no_service_ends_at_sighup() {
    use std::os::unix::process::ExitStatusExt;

    let fleet = Deployment::plan(&["london"], ipv4, "");
    for service in ["minter --token-file fleet/fleet.key", "enrol hosts", "dashboard", "sidecar --dir side"] {
        let mut command = fleet.command(&format!("{service} --listen 127.0.0.1:0"));
        let mut child = command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
        BufReader::new(child.stdout.as_mut().unwrap()).lines().next().unwrap().unwrap();
        [SIGHUP, SIGTERM].into_iter().for_each(|it| kill(Pid::from_raw(child.id() as i32), it).unwrap());
        assert_ne!(child.wait().unwrap().signal(), Some(SIGHUP as i32), "{service}");
    }
}
