//! One emulated machine: a program, its disk and its wall clock, through crashes and restarts.

use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus};
use std::sync::Arc;

use anyhow::{Context, Result};
use emulation::Act;
use nix::sys::signal::Signal;
use scenario::Disk;
use wire::Span;

use super::clock::{Shim, WallClock};
use super::disk::Volume;
use super::lanes::Lanes;
use super::process::Process;

/// How a host's program is started.
pub struct Recipe {
    /// The lab's own `meshline` program, which ties the process to the lab.
    pub tether: PathBuf,
    /// The `meshline` program that the process runs.
    pub program: PathBuf,
    /// Its command: `relay`, `forward`, `store` or `file-store`.
    pub command: &'static str,
    /// The folder that has the host's configuration and disk.
    pub folder: PathBuf,
    pub log: PathBuf,
    /// The command that sets its scheduling policy, if it has one of its own.
    pub scheduling: &'static [&'static str],
    /// With this, the host's wall clock can be moved.
    pub shim: Option<Arc<Shim>>,
}

impl Recipe {
    pub fn config(&self) -> PathBuf {
        self.folder.join(format!("{}.toml", self.command))
    }

    /// The program's working folder. Its configuration and keys are taken to be provisioned, and are not here.
    pub fn disk(&self) -> PathBuf {
        self.folder.join("disk")
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum ProcessState {
    Running,
    /// It has been told to go, and may be wanted back with this disk once it has.
    Leaving(Option<Disk>),
    Gone,
}

pub struct Host {
    pub name: String,
    pub clock: WallClock,
    /// Only for a relay.
    pub lanes: Option<Lanes>,
    // Before the volume, so that the process is gone when its files are deleted.
    process: Process,
    volume: Volume,
    recipe: Recipe,
    process_state: ProcessState,
    paused: bool,
    /// When it last crashed, since time 0.
    crashed: Span,
    /// The CPU time of its earlier incarnations.
    spent: Span,
}

impl Host {
    pub fn start(name: String, recipe: Recipe) -> Result<Self> {
        let (volume, clock) = (Volume::create(recipe.disk())?, WallClock::new()?);
        let process = launch(&recipe, &clock)?;
        let (crashed, spent) = (Span::ZERO, Span::ZERO);
        Ok(Self {
            name,
            clock,
            lanes: None,
            process,
            volume,
            recipe,
            process_state: ProcessState::Running,
            paused: false,
            crashed,
            spent,
        })
    }

    /// The process id of its latest incarnation.
    pub fn pid(&self) -> u32 {
        self.process.pid()
    }

    pub fn log(&self) -> &Path {
        &self.recipe.log
    }

    /// Whether it has a process, even a paused or a draining one.
    pub fn is_up(&self) -> bool {
        self.process_state != ProcessState::Gone
    }

    /// Whether it can be expected to answer a question.
    pub fn is_awake(&self) -> bool {
        self.is_up() && !self.process.is_stopped()
    }

    pub fn cpu(&mut self) -> Span {
        self.spent + self.process.cpu()
    }

    /// Does `act` at time `at`. What has to wait for the process to exit is left to [`Self::tend`].
    pub fn act(&mut self, at: Span, act: Act) {
        match act {
            Act::Kill | Act::Terminate => {
                self.process.signal(if act == Act::Kill { Signal::SIGKILL } else { Signal::SIGTERM });
                self.process_state =
                    if self.is_up() { ProcessState::Leaving(None) } else { ProcessState::Gone };
                self.crashed = at;
            }
            Act::Start(_) if self.process_state == ProcessState::Running => {}
            Act::Start(disk) => self.process_state = ProcessState::Leaving(Some(disk)),
            Act::Stop | Act::Continue => {
                self.paused = act == Act::Stop;
                self.process.signal(if self.paused { Signal::SIGSTOP } else { Signal::SIGCONT });
            }
        }
    }

    /// Notices an exit, and restarts the program if that is wanted. It tells of an exit that no fault caused.
    pub fn tend(&mut self) -> Result<Option<ExitStatus>> {
        let Some(status) = self.process.exit() else {
            self.lanes.iter_mut().for_each(|lanes| lanes.tend(self.process.pid()));
            return Ok(None);
        };
        match std::mem::replace(&mut self.process_state, ProcessState::Gone) {
            ProcessState::Running => return Ok(Some(status)),
            ProcessState::Leaving(Some(disk)) => {
                self.restart(disk).with_context(|| format!("restarting {}", self.name))?
            }
            ProcessState::Leaving(None) | ProcessState::Gone => {}
        }
        Ok(None)
    }

    /// Keeps a copy of the disk, as a power cut at time `at` would leave it.
    pub fn keep_copy(&mut self, at: Span) -> Result<()> {
        if self.volume.is_blank() {
            return Ok(());
        }
        let was_awake = self.is_awake();
        self.process.freeze();
        let copied = self.volume.keep_copy(at);
        if was_awake {
            self.process.signal(Signal::SIGCONT);
        }
        copied.with_context(|| format!("copying the disk of {}", self.name))
    }

    fn restart(&mut self, disk: Disk) -> Result<()> {
        match disk {
            Disk::Kept => {}
            Disk::Empty => self.volume.empty()?,
            Disk::Old => self.volume.take_back(self.crashed / 2)?,
        }
        self.spent += self.process.cpu();
        self.process = launch(&self.recipe, &self.clock)?;
        self.process_state = ProcessState::Running;
        if self.paused {
            self.process.signal(Signal::SIGSTOP);
        }
        Ok(())
    }
}

fn launch(recipe: &Recipe, clock: &WallClock) -> Result<Process> {
    let mut command = Command::new(&recipe.tether);
    command.args(["lab", "tether", &std::process::id().to_string(), "--"]);
    command.args(recipe.scheduling).arg(&recipe.program);
    command.args([recipe.command, "--config"]).arg(recipe.config()).current_dir(recipe.disk());
    if let Some(shim) = &recipe.shim {
        clock.impose(shim, &mut command);
    }
    Process::start(command, &recipe.log).with_context(|| format!("starting {}", recipe.program.display()))
}
