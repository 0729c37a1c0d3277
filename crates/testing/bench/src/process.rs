//! A server under measurement.

use std::ffi::OsString;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use nix::sys::signal::{Signal, kill};
use nix::time::ClockId;
use nix::unistd::Pid;
use wire::Span;

use crate::namespace::threads_named;
use crate::network::Host;
use crate::now;

/// A relay is ready in 3 s, or in 15 if it has a neighbour that shares no link state.
const START_LIMIT: Span = Span::from_secs(30);

/// A process that is killed when this is dropped.
pub struct Process {
    child: Child,
    host: Host,
    /// Its program, and then the arguments.
    words: Vec<OsString>,
}

impl Process {
    pub fn start(host: Host, command: &mut Command) -> Result<Self> {
        let started = host.enter(|| Ok(command.stdin(Stdio::null()).stdout(Stdio::null()).spawn()?));
        Ok(Self {
            child: started.with_context(|| format!("starting {}", command.get_program().display()))?,
            host,
            words: [command.get_program()].into_iter().chain(command.get_args()).map(Into::into).collect(),
        })
    }

    /// Sends it SIGKILL, and does not wait for it to go.
    pub fn kill(&mut self) -> Result<()> {
        Ok(self.child.kill()?)
    }

    pub fn signal(&self, signal: Signal) -> Result<()> {
        Ok(kill(Pid::from_raw(self.child.id() as i32), signal)?)
    }

    pub fn is_running(&mut self) -> Result<bool> {
        Ok(self.child.try_wait()?.is_none())
    }

    /// Kills it, and starts it again at once with the same arguments.
    pub fn restart(&mut self) -> Result<()> {
        self.child.kill().and_then(|()| self.child.wait())?;
        let mut command = Command::new(&self.words[0]);
        self.child =
            self.host.enter(|| Ok(command.args(&self.words[1..]).stdout(Stdio::null()).spawn()?))?;
        Ok(())
    }

    /// Waits until it `is_ready`, which is asked on its own host.
    pub fn wait_until(&mut self, mut is_ready: impl FnMut() -> bool + Send) -> Result<()> {
        let limit = now() + START_LIMIT;
        self.host.enter(|| {
            while !is_ready() {
                ensure!(self.child.try_wait()?.is_none() && now() < limit, "a server did not come up");
                std::thread::sleep(Duration::from_millis(50));
            }
            Ok(())
        })
    }

    /// Gives each of its lanes one of the host's cores.
    pub fn pin_lanes(&self) -> Result<()> {
        let lanes = threads_named(&format!("/proc/{}/task", self.child.id()), "lane-")?;
        Ok(lanes
            .into_iter()
            .zip(&self.host.cores)
            .try_for_each(|(lane, &core)| lab::confine_thread(lane, &[core]))?)
    }

    /// The cores that it was started on.
    pub fn cores(&self) -> &[usize] {
        &self.host.cores
    }

    /// Keeps all its threads on these `cores`.
    pub fn confine(&self, cores: &[usize]) -> Result<()> {
        for thread in threads_named(&format!("/proc/{}/task", self.child.id()), "")? {
            // It fails only if the thread has just ended.
            lab::confine_thread(thread, cores).ok();
        }
        Ok(())
    }

    /// Moves all its threads to `core`, and the kernel's threads that receive for it.
    pub fn move_to(&self, core: usize) -> Result<()> {
        self.confine(&[core])?;
        Ok(self.host.receivers.iter().try_for_each(|&thread| lab::confine_thread(thread, &[core]))?)
    }

    /// The processor time of all its threads, and of the kernel's threads that receive for it.
    pub fn cpu(&self) -> Result<Duration> {
        let own = Pid::from_raw(self.child.id().cast_signed());
        let time = |&id| Ok(Duration::from(ClockId::pid_cpu_clock_id(id)?.now()?));
        self.host.receivers.iter().chain([&own]).map(time).sum()
    }

    /// The most memory that it has ever had resident, in bytes.
    pub fn peak_memory(&self) -> Result<u64> {
        let status = std::fs::read_to_string(format!("/proc/{}/status", self.child.id()))?;
        let kib = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB"));
        Ok(kib.context("a server has died")?.trim().parse::<u64>()? * 1_024)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.child.kill().ok();
        self.child.wait().ok();
    }
}
