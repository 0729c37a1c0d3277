//! A child process that can't outlive the lab.

use std::fs::File;
use std::io;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::{LazyLock, mpsc};

use nix::sys::signal::{Signal, killpg};
use nix::sys::wait::{Id, WaitPidFlag, WaitStatus, waitid};
use nix::unistd::{Pid, getppid};
use wire::Span;

/// A program that the lab started, with whatever it started in turn. Dropping it kills them.
pub struct Process {
    child: Child,
    /// Once this is known the process has been reaped, and its number may be somebody else's.
    ended: Option<ExitStatus>,
    cpu: Span,
}

impl Process {
    /// Starts `command`, which should go by way of [`tether`], adding its output to `log`.
    pub fn start(mut command: Command, log: &Path) -> io::Result<Self> {
        let log = File::options().create(true).append(true).open(log)?;
        // In a group of its own, Ctrl-C reaches only the lab, and a signal reaches its children too.
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).process_group(0);
        // Orphaned grandchildren then come to the lab, which can wait until they too are gone.
        nix::sys::prctl::set_child_subreaper(true)?;
        Ok(Self { child: spawn_from_a_lasting_thread(command)?, ended: None, cpu: Span::ZERO })
    }

    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    /// Signals the process and its children, unless it has ended.
    pub fn signal(&self, signal: Signal) {
        if self.ended.is_none() {
            // The only possible failure is that they have all just gone.
            let _ = killpg(self.leader(), signal);
        }
    }

    /// Stops the process and its children, and gives their threads time to leave the kernel.
    pub fn freeze(&self) {
        self.signal(Signal::SIGSTOP);
        std::thread::sleep(std::time::Duration::from_millis(10));
    }

    /// How the process ended, if it has. It then leaves neither a zombie nor children.
    pub fn exit(&mut self) -> Option<ExitStatus> {
        let peek = WaitPidFlag::WEXITED | WaitPidFlag::WNOHANG | WaitPidFlag::WNOWAIT;
        if self.ended.is_none() && waitid(Id::Pid(self.leader()), peek) != Ok(WaitStatus::StillAlive) {
            self.bury();
        }
        self.ended
    }

    /// Whether it is stopped, whoever stopped it.
    pub fn is_stopped(&self) -> bool {
        self.ended.is_none() && stat(self.pid()).first().is_some_and(|state| state == "T")
    }

    /// The user and system time that it and its children have used.
    pub fn cpu(&mut self) -> Span {
        if self.ended.is_none() {
            // Children that die with it drop out of the sum.
            self.cpu = self.cpu.max(family_cpu(self.pid()));
        }
        self.cpu
    }

    fn leader(&self) -> Pid {
        Pid::from_raw(self.pid().cast_signed())
    }

    /// Kills whatever is left of the process and its children, and waits until they are gone.
    fn bury(&mut self) {
        if self.ended.is_none() {
            self.cpu();
            self.signal(Signal::SIGKILL);
            self.ended = Some(self.child.wait().unwrap_or_default());
            while waitid(Id::PGid(self.leader()), WaitPidFlag::WEXITED).is_ok() {}
        }
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.bury();
    }
}

/// Has the kernel kill this process when `lab`, its parent, dies, and then becomes `command`.
/// It returns only if that fails.
///
/// The lab could ask for this between fork and exec. But a fork stops all the lab's threads while its page
/// tables are copied, and makes each page fault afterwards, just when a relay restarts under load.
pub fn tether(lab: u32, command: &mut Command) -> io::Error {
    // SIGKILL, because no other signal ends a process that has been stopped.
    match nix::sys::prctl::set_pdeathsig(Signal::SIGKILL) {
        Ok(()) if getppid().as_raw().cast_unsigned() == lab => command.exec(),
        Ok(()) => io::Error::other("the lab that started this process has gone"),
        Err(error) => error.into(),
    }
}

/// The kernel sends the parent-death signal when the *thread* that forked ends, so that thread must not.
fn spawn_from_a_lasting_thread(command: Command) -> io::Result<Child> {
    type Order = (Command, mpsc::Sender<io::Result<Child>>);
    static PARENT: LazyLock<mpsc::Sender<Order>> = LazyLock::new(|| {
        let (orders, inbox) = mpsc::channel::<Order>();
        std::thread::spawn(move || {
            inbox.iter().for_each(|(mut command, reply)| drop(reply.send(command.spawn())));
        });
        orders
    });
    let (reply, child) = mpsc::channel();
    PARENT.send((command, reply)).expect("the parent thread never ends");
    child.recv().expect("the parent thread always answers")
}

/// The CPU time of `pid`, of the children that it has reaped, and of those still running.
fn family_cpu(pid: u32) -> Span {
    let threads = std::fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let lists = threads.filter_map(|thread| std::fs::read_to_string(thread.path().join("children")).ok());
    let lists: Vec<String> = lists.collect();
    let children = lists.iter().flat_map(|list| list.split_whitespace()).filter_map(|pid| pid.parse().ok());
    cpu_fields(pid, 4) + children.map(family_cpu).sum()
}

/// The CPU time of this process, without its children.
pub fn own_cpu() -> Span {
    cpu_fields(std::process::id(), 2)
}

/// The sum of the first `count` of utime, stime, cutime and cstime, which are in hundredths of a second.
fn cpu_fields(pid: u32, count: usize) -> Span {
    Span::from_millis(10)
        * stat(pid).iter().skip(11).take(count).filter_map(|ticks| ticks.parse::<u64>().ok()).sum()
}

/// The fields that follow the process's name in proc_pid_stat(5).
fn stat(pid: u32) -> Vec<String> {
    let line = std::fs::read_to_string(format!("/proc/{pid}/stat")).unwrap_or_default();
    line.rsplit(')').next().unwrap_or_default().split_whitespace().map(String::from).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_process_outlives_the_thread_that_asked_for_it_but_not_its_handle() {
        let log = tempfile::NamedTempFile::new().unwrap();
        let mut sleep = Command::new("sleep");
        sleep.arg("600");
        // SAFETY: between fork and exec the closure makes one system call, and neither locks nor allocates.
        unsafe { sleep.pre_exec(|| Ok(nix::sys::prctl::set_pdeathsig(Signal::SIGKILL)?)) };
        let mut process = std::thread::scope(|scope| {
            scope.spawn(|| Process::start(sleep, log.path()).unwrap()).join().unwrap()
        });
        std::thread::sleep(std::time::Duration::from_millis(100));
        assert_eq!(process.exit(), None);

        let entry = format!("/proc/{}", process.pid());
        process.signal(Signal::SIGSTOP);
        drop(process);
        assert!(!Path::new(&entry).exists());
    }
}
