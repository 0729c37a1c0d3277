//! A separate wall clock for each relay process, through the preloaded `clock.c`.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::process::Command;

use nix::sys::memfd::{MFdFlags, memfd_create};

const LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/clock.so"));

/// The library. It is kept in memory, since the lab's folder may forbid running code from it.
pub struct Shim(File);

/// How far one host's wall clock is from the machine's. It outlasts restarts of the host's relay.
pub struct WallClock(File);

impl Shim {
    pub fn new() -> io::Result<Self> {
        in_memory(LIBRARY).map(Self)
    }
}

impl WallClock {
    pub fn new() -> io::Result<Self> {
        in_memory(&0i64.to_ne_bytes()).map(Self)
    }

    /// Makes the process that `command` starts read this clock.
    pub fn impose(&self, shim: &Shim, command: &mut Command) {
        command.env("LD_PRELOAD", path_of(&shim.0)).env("MESHLINE_LAB_CLOCK", path_of(&self.0));
    }

    /// Puts the clock, at once, `seconds` ahead of the machine's.
    pub fn set(&self, seconds: i64) -> io::Result<()> {
        self.0.write_all_at(&seconds.to_ne_bytes(), 0)
    }
}

fn in_memory(contents: &[u8]) -> io::Result<File> {
    let mut file = File::from(memfd_create(c"meshline-lab", MFdFlags::MFD_CLOEXEC)?);
    file.write_all(contents)?;
    Ok(file)
}

fn path_of(file: &File) -> String {
    format!("/proc/{}/fd/{}", std::process::id(), file.as_raw_fd())
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};
    use std::process::Stdio;

    use super::*;

    #[test]
    fn a_running_process_sees_its_wall_clock_jump_and_return() {
        let (shim, clock) = (Shim::new().unwrap(), WallClock::new().unwrap());
        let mut command = Command::new("bash");
        command.args(["-c", "while read; do printf '%(%s)T\\n' -1; done"]);
        clock.impose(&shim, &mut command);
        let mut shell = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let (mut ask, answers) = (shell.stdin.take().unwrap(), shell.stdout.take().unwrap());
        let mut answers = BufReader::new(answers).lines();
        let mut hours_ahead = || {
            writeln!(ask).unwrap();
            let theirs: f64 = answers.next().unwrap().unwrap().parse().unwrap();
            ((theirs - std::time::UNIX_EPOCH.elapsed().unwrap().as_secs_f64()) / 3_600.0).round()
        };

        assert_eq!(hours_ahead(), 0.0);
        clock.set(-7_200).unwrap();
        assert_eq!(hours_ahead(), -2.0);
        clock.set(0).unwrap();
        assert_eq!(hours_ahead(), 0.0);

        drop(ask);
        shell.wait().unwrap();
    }
}
