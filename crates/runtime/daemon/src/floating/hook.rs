//! Runs the operator's program that moves an address.

use std::net::IpAddr;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, killpg};
use nix::unistd::Pid;
use wire::Floating;

use crate::Problem;

/// A hook that takes longer is killed, and run again. No client waits so long.
pub(super) const LIMIT: Duration = Duration::from_secs(30);

/// A hook that has failed is not run again any sooner than this.
const AFTER_FAILURE: Duration = Duration::from_millis(250);

const POLL: Duration = Duration::from_millis(1);

#[derive(Clone)]
pub(super) struct Hook {
    program: PathBuf,
    /// The host's address in each family.
    own: Vec<IpAddr>,
}

impl Hook {
    pub fn new(program: &Path, own: Vec<IpAddr>) -> Result<Self, Problem> {
        match program.metadata() {
            Ok(file) if file.is_file() && file.permissions().mode() & 0o111 != 0 => {
                // A bare name would be sought in PATH.
                Ok(Self { program: Path::new(".").join(program), own })
            }
            _ => Err(Problem::new(
                format!("`floating.hook` names {}, which can't be run", program.display()),
                "name a program, and make it executable",
            )),
        }
    }

    /// Runs it for each family of the address, and returns whether all went well.
    pub fn claim(&self, floating: Floating) -> bool {
        let pairs = floating.ips().zip(self.own.iter().copied());
        let outcome = pairs.map(|(address, own)| self.run(address, own)).fold(Ok(()), Result::and);
        if let Err(reason) = &outcome {
            tracing::error!(address = %floating, hook = %self.program.display(), reason, "the hook has failed");
            std::thread::sleep(AFTER_FAILURE);
        }
        outcome.is_ok()
    }

    fn run(&self, address: IpAddr, own: IpAddr) -> Result<(), String> {
        let mut command = Command::new(&self.program);
        command.args([address, own].map(|it| it.to_string())).stdin(Stdio::null()).process_group(0);
        let (mut child, until) = (command.spawn().map_err(|it| it.to_string())?, Instant::now() + LIMIT);
        while Instant::now() < until {
            match child.try_wait().map_err(|it| it.to_string())? {
                Some(status) if status.success() => return Ok(()),
                Some(status) => return Err(status.to_string()),
                None => std::thread::sleep(POLL),
            }
        }
        killpg(Pid::from_raw(child.id() as i32), Signal::SIGKILL).ok();
        child.wait().ok();
        Err(format!("it took over {} s", LIMIT.as_secs()))
    }
}
