//! The etcd process: its settings, and its tie to the gate's lifetime.

use std::fmt::Display;
use std::fs::{DirBuilder, File};
use std::io::{self, BufRead, BufReader, ErrorKind, PipeWriter};
use std::os::unix::fs::DirBuilderExt;
use std::os::unix::process::ExitStatusExt;
use std::process::Stdio;
use std::time::Duration;

use nix::sys::prctl::set_pdeathsig;
use nix::sys::signal::{Signal, kill};
use nix::unistd::{Pid, getpid, getppid};
use serde::{Deserialize, Serialize};
use tokio::process::{Child, Command};
use tokio::time::{Instant, sleep, timeout};
use tracing::warn;

use super::Config;
use super::version::{Version, not_installed};
use crate::Error;

/// How long etcd is given to hand over its leadership and exit, or to finish dying.
const LAST_WORDS: Duration = Duration::from_secs(3);

/// Entries are whole batches and stay in memory until a snapshot: the default of 3.4 would be gigabytes. It is passed in
/// the environment, so that a wrapper can change it.
pub const SNAPSHOT_COUNT: u64 = 5_000;

/// By how many percent etcd's heap may grow between two collections, unless the environment sets `GOGC`. At Go's 100, a
/// busy cell's small heap is collected many times a second.
const HEAP_GROWTH: &str = "300";

/// A quota that etcd takes for none. The cell has its own, and at etcd's it could not even write the records that let mail out.
const NO_QUOTA: i64 = -1;

/// The state from which etcd starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Start {
    /// With its disk as it is.
    Resume,
    /// With an empty disk, as a founder of a new cell. etcd derives the founders' identifiers from this number, which
    /// is random so that they differ from those on the disks of an earlier founding.
    Found(u64),
    /// With an empty disk, in the membership that the cell has for its address.
    Blank {
        /// The index of a node that has no membership at present.
        without: Option<usize>,
    },
}

/// Whom etcd answers.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Access {
    Anyone,
    /// The cell has yet to record what its cold start has shown.
    GatesOnly,
}

/// A pipe whose lines go to the gate's log. On the gate's own standard error, etcd would hang or die with the reader.
fn pipe_to_log() -> io::Result<PipeWriter> {
    let (reader, writer) = io::pipe()?;
    let lines = BufReader::new(reader).split(b'\n').map_while(Result::ok);
    let log = |line: Vec<u8>| tracing::warn!(target: "etcd", "{}", String::from_utf8_lossy(&line));
    std::thread::Builder::new().name("etcd-log".into()).spawn(move || lines.for_each(log))?;
    Ok(writer)
}

/// A data folder, and the etcd that runs on it, if any.
pub struct Etcd {
    /// The folder's lock. etcd inherits it, so a new gate can't take it while the previous gate's etcd still runs.
    lock: File,
    process: Option<Child>,
    /// Whether the last start was refused, for damage that etcd would not notice. That counts as a failure of etcd.
    was_refused: bool,
}

impl Etcd {
    pub async fn claim(config: &Config) -> Result<Self, Error> {
        let path = config.data_dir.join("lock");
        let lock = DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(&config.data_dir)
            .and_then(|()| File::create(&path));
        let lock = lock.map_err(Error::file(&path))?;
        let deadline = Instant::now() + LAST_WORDS;
        while lock.try_lock().is_err() {
            if Instant::now() > deadline {
                return Err(Error::File(path, io::Error::other("another store is using this data_dir")));
            }
            sleep(Duration::from_millis(20)).await;
        }
        Version::of(config)?;
        Ok(Self { lock, process: None, was_refused: false })
    }

    pub fn start(
        &mut self,
        config: &Config,
        place: usize,
        start: Start,
        access: Access,
    ) -> Result<(), Error> {
        // The program may have been replaced since the last start.
        let version = Version::of(config)?;
        self.was_refused =
            start == Start::Resume && version.trusts_stored_members && config.has_damaged_members();
        if self.was_refused {
            warn!("the list of members in this store's database is damaged, so etcd is not started from it");
            return Ok(());
        }
        if start != Start::Resume {
            let emptied = config.set_aside().and_then(|()| {
                DirBuilder::new().mode(0o700).create(config.member_dir())?;
                File::create(config.blank_mark())
            });
            emptied.map_err(Error::file(&config.data_dir))?;
        }
        let mut command = Command::new(&config.etcd);
        command
            .args(flags(config, place, start, access))
            .args(version.flags)
            .env("ETCD_SNAPSHOT_COUNT", SNAPSHOT_COUNT.to_string());
        command.env("GOGC", std::env::var_os("GOGC").unwrap_or(HEAP_GROWTH.into()));
        command.stdin(self.lock.try_clone().map_err(Error::file(&config.data_dir))?).stdout(Stdio::null());
        command.stderr(pipe_to_log().map_err(Error::system("read etcd's log"))?);
        let gate = getpid();
        let die_with_gate = move || {
            set_pdeathsig(Signal::SIGKILL)?;
            if getppid() == gate { Ok(()) } else { Err(ErrorKind::Interrupted.into()) }
        };
        // SAFETY: between fork and exec the closure makes two system calls, and neither allocates nor locks.
        unsafe { command.pre_exec(die_with_gate) };
        self.process = Some(command.kill_on_drop(true).spawn().map_err(not_installed(config))?);
        Ok(())
    }

    pub fn is_running(&mut self) -> bool {
        self.process.as_mut().is_some_and(|process| matches!(process.try_wait(), Ok(None)))
    }

    /// Whether etcd has ended by itself. If something else killed it, as for want of memory, its disk is not to blame.
    pub fn has_failed(&mut self) -> bool {
        let status = self.process.as_mut().and_then(|process| process.try_wait().ok()?);
        let from_outside = [Signal::SIGKILL, Signal::SIGTERM, Signal::SIGINT, Signal::SIGHUP];
        self.was_refused
            || status.is_some_and(|status| {
                from_outside.iter().all(|&signal| status.signal() != Some(signal as i32))
            })
    }

    /// Returns once etcd is dead.
    pub async fn kill(&mut self) {
        if let Some(mut process) = self.process.take() {
            _ = process.kill().await;
        }
    }

    /// Stops etcd gracefully, so that a leader can hand over and the cell needs no election.
    pub async fn stop(&mut self) {
        if let Some(process) = &mut self.process
            && let Some(id) = process.id()
        {
            _ = kill(Pid::from_raw(id as i32), Signal::SIGTERM);
            _ = timeout(LAST_WORDS, process.wait()).await;
        }
        self.kill().await;
    }
}

fn flags(config: &Config, place: usize, start: Start, access: Access) -> Vec<String> {
    let members =
        config.nodes.iter().enumerate().filter(|&(other, _)| start != Start::Blank { without: Some(other) });
    let cell: Vec<_> = members.map(|(_, node)| format!("{}={}", node.name, config.url(&node.peer))).collect();
    let mut flags = Vec::new();
    let mut set = |name: &str, value: &dyn Display| flags.push(format!("--{name}={value}"));
    set("name", &config.name);
    set("data-dir", &config.data_dir.display());
    set("listen-peer-urls", &config.url(config.listen.peer));
    set("listen-client-urls", &config.url(config.listen.client));
    set("initial-advertise-peer-urls", &config.url(&config.nodes[place].peer));
    set("advertise-client-urls", &config.url(&config.nodes[place].client));
    set("initial-cluster", &cell.join(","));
    if let Start::Found(founding) = start {
        set("initial-cluster-token", &format!("{}-{founding:016x}", config.cell));
        set("initial-cluster-state", &"new");
    } else {
        set("initial-cluster-state", &"existing");
    }
    set("election-timeout", &config.election_ms);
    set("heartbeat-interval", &(config.election_ms / 10));
    // A node that wakes from a pause must not depose a healthy leader.
    set("pre-vote", &true);
    // This check holds up every rejoin for 5 s or more. The gate makes a stricter one: a committed write.
    set("strict-reconfig-check", &false);
    if access == Access::GatesOnly {
        // Every request of a proxy for a caller has more operations than this.
        set("max-txn-ops", &1);
    }
    set("quota-backend-bytes", &NO_QUOTA);
    set("logger", &"zap");
    set("log-level", &"error");
    if let Some(tls) = &config.tls {
        for port in ["", "peer-"] {
            set(&format!("{port}trusted-ca-file"), &tls.ca.display());
            set(&format!("{port}cert-file"), &tls.cert.display());
            set(&format!("{port}key-file"), &tls.key.display());
            set(&format!("{port}client-cert-auth"), &true);
        }
        if config.revocation_list().exists() {
            set("client-crl-file", &config.revocation_list().display());
            set("peer-crl-file", &config.revocation_list().display());
        }
    }
    flags
}
