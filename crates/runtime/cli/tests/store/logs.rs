//! A store whose log can't be written.

use std::io::Write;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;

use nix::sys::signal::{Signal, killpg};
use nix::unistd::Pid;

use super::*;

#[test]
fn a_store_serves_whatever_its_logs_reader_does_and_after_sighup() {
    let mut rig = Rig::serving(|config| config);
    rig.crash(0, Disk::Kept);
    // etcd logs only errors, so this one is made to say something.
    let (etcd, file) = (rig.dir.path().join("talkative-etcd"), rig.dir.path().join("talkative.toml"));
    let script =
        format!("#!/bin/sh -e\necho starting >&2\nexec '{}' \"$@\"\n", rig.cell.config(0).etcd.display());
    std::fs::write(&etcd, script).unwrap();
    run(Command::new("chmod").arg("+x").arg(&etcd));
    std::fs::write(&file, toml::to_string(&Config { etcd, ..rig.cell.config(0).clone() }).unwrap()).unwrap();
    for has_gone in [true, false] {
        let (mut log, reader) = UnixStream::pair().unwrap();
        log.set_nonblocking(true).unwrap();
        while log.write(b"\n").is_ok() {}
        log.set_nonblocking(false).unwrap();
        let _reader = (!has_gone).then_some(reader);
        let mut command = Command::new(env!("CARGO_BIN_EXE_meshline"));
        command.args(["store", "--config"]).arg(&file).stderr(OwnedFd::from(log)).process_group(0);
        let mut gate = command.spawn().unwrap();
        let served = rig.cell.settle(AGES);
        killpg(Pid::from_raw(gate.id() as i32), Signal::SIGHUP).unwrap();
        std::thread::sleep(Duration::from_millis(200));
        let serves = served.and_then(|_| rig.cell.settle(AGES));
        gate.kill().and_then(|()| gate.wait()).unwrap();
        serves.unwrap();
    }
}
