//! A server under measurement.

use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use nix::time::ClockId;
use nix::unistd::Pid;
use wire::Span;

use crate::now;

/// A relay is ready in 3 s, or in 15 if it has a neighbour that shares no link state.
const START_LIMIT: Span = Span::from_secs(30);

/// A process that is killed when this is dropped.
pub struct Process(Child);

impl Process {
    pub fn start(command: &mut Command) -> Result<Self> {
        let started = command.stdin(Stdio::null()).stdout(Stdio::null()).spawn();
        Ok(Self(started.with_context(|| format!("starting {}", command.get_program().display()))?))
    }

    /// Waits until it `is_ready`.
    pub fn wait_until(&mut self, mut is_ready: impl FnMut() -> bool) -> Result<()> {
        let limit = now() + START_LIMIT;
        while !is_ready() {
            ensure!(self.0.try_wait()?.is_none() && now() < limit, "a server did not come up");
            std::thread::sleep(Duration::from_millis(50));
        }
        Ok(())
    }

    /// The user and system time of all its threads.
    pub fn cpu(&self) -> Result<Duration> {
        Ok(ClockId::pid_cpu_clock_id(Pid::from_raw(self.0.id().cast_signed()))?.now()?.into())
    }

    /// The most memory that it has ever had resident, in bytes.
    pub fn peak_memory(&self) -> Result<u64> {
        let status = std::fs::read_to_string(format!("/proc/{}/status", self.0.id()))?;
        let kib = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB"));
        Ok(kib.context("a server has died")?.trim().parse::<u64>()? * 1_024)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.0.kill().ok();
        self.0.wait().ok();
    }
}
