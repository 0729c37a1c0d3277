//! Labs and callers as an outside program sees them.

use std::ffi::OsString;
use std::fs::DirEntry;
use std::io::{BufRead, BufReader, Write};
use std::net::UdpSocket;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::sync::mpsc::{Receiver, channel};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use serde_json::Value;
use tempfile::TempDir;

/// Three sites, with round trips of their own so that tests know what delays to expect.
pub const WORLD: &str = r#"
    [world]
    sites = ["london", "paris", "new-york"]
    relays_per_site = 2
    relay_mbps = 1000
    link_mbps = 100
    access_ms = 15
    link = [
      { between = ["london", "new-york"], rtt_ms = 60 },
      { between = ["london", "paris"], rtt_ms = 40 },
      { between = ["paris", "new-york"], rtt_ms = 120 },
    ]
"#;

const PATIENCE: Duration = Duration::from_secs(60);

/// Held by each test, since two cores can't keep time for several worlds under load. This is for `cargo test`:
/// under nextest each test is a process, and `.config/nextest.toml` shares out the cores.
pub fn take_turn() -> MutexGuard<'static, ()> {
    static TURN: Mutex<()> = Mutex::new(());
    TURN.lock().unwrap_or_else(PoisonError::into_inner)
}

pub fn meshline() -> Command {
    Command::new(env!("CARGO_BIN_EXE_meshline"))
}

#[track_caller]
pub fn eventually<T>(what: &str, mut attempt: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        match attempt() {
            Some(found) => return found,
            None => assert!(began.elapsed() < PATIENCE, "gave up waiting for {what}"),
        }
        std::thread::sleep(Duration::from_millis(20));
    }
}

pub fn read_json(path: &Path) -> Option<Value> {
    serde_json::from_slice(&std::fs::read(path).ok()?).ok()
}

pub fn signal(name: &str, pid: u64) {
    assert!(Command::new("sh").args(["-c", &format!("kill -{name} {pid}")]).status().unwrap().success());
}

/// The processes that work in `dir` or below, as all that a lab starts do.
pub fn processes_in(dir: &Path) -> usize {
    pids_in(dir).count()
}

pub fn pids_in(dir: &Path) -> impl Iterator<Item = OsString> {
    let is_there = move |process: &DirEntry| {
        process.path().join("cwd").read_link().is_ok_and(|cwd| cwd.starts_with(dir))
    };
    std::fs::read_dir("/proc").unwrap().flatten().filter(is_there).map(|process| process.file_name())
}

/// A process that is killed if its test fails.
pub struct Running(pub Child);

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// `meshline lab up`.
pub struct Lab {
    pub process: Running,
    pub dir: PathBuf,
    _folder: TempDir,
}

impl Lab {
    /// Returns at once. [`Self::cluster`] waits until it is up.
    pub fn start(flags: &[&str]) -> Self {
        Self::start_world(WORLD, flags)
    }

    pub fn start_world(world: &str, flags: &[&str]) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let scenario = folder.path().join("world.toml");
        std::fs::write(&scenario, format!("seed = 1\nduration_s = 1\n{world}")).unwrap();
        // Too long for a Unix socket's path, and with a space in it.
        let dir = folder.path().canonicalize().unwrap().join("a lab ".repeat(20).trim());
        let mut command = meshline();
        command.args(["lab", "up"]).arg(scenario).arg("--dir").arg(&dir).args(flags).stdout(Stdio::null());
        Self { process: Running(command.spawn().unwrap()), dir, _folder: folder }
    }

    pub fn cluster(&self) -> Value {
        eventually("cluster.json", || read_json(&self.dir.join("cluster.json")))
    }

    pub fn relay(&self, name: &Value) -> Value {
        self.cluster()["relays"]
            .as_array()
            .unwrap()
            .iter()
            .find(|relay| relay["name"] == *name)
            .unwrap()
            .clone()
    }

    pub fn try_fault(&self, line: &str) -> Output {
        meshline().args(["lab", "fault", "--dir"]).arg(&self.dir).arg(line).output().unwrap()
    }

    /// Gives what the fault struck.
    #[track_caller]
    pub fn fault(&self, line: &str) -> String {
        let output = self.try_fault(line);
        assert!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap().trim().into()
    }

    /// Joins both parties to a new call.
    pub fn call(&self, from: &str, to: &str) -> [Party; 2] {
        self.credentials(from, to).map(|credential| Party::connect(&credential, &[]))
    }

    /// The files with which the parties can join a new call.
    pub fn credentials(&self, from: &str, to: &str) -> [PathBuf; 2] {
        self.credentials_with(from, to, &[])
    }

    /// The same within London, in files that no other call's replace unless it has this `name`.
    pub fn credentials_named(&self, name: &str) -> [PathBuf; 2] {
        self.credentials("london", "london").map(|file| {
            let own = self.dir.join(format!("{name}-{}", file.file_name().unwrap().display()));
            std::fs::rename(file, &own).map(|()| own).unwrap()
        })
    }

    /// The same, with more `flags` for `meshline lab call`.
    pub fn credentials_with(&self, from: &str, to: &str, flags: &[&str]) -> [PathBuf; 2] {
        self.cluster();
        let files = ["a.json", "b.json"].map(|name| self.dir.join(format!("{from}-{to}-{name}")));
        let mut command = meshline();
        command.args(["lab", "call", "--from", from, "--to", to, "--dir"]).arg(&self.dir).args(&files);
        assert!(command.args(flags).status().unwrap().success());
        files
    }
}

/// `meshline connect`, and the app behind it.
pub struct Party {
    pub process: Running,
    pub events: Receiver<Value>,
    pub socket: UdpSocket,
    pub audio_in: u16,
}

impl Party {
    pub fn connect(credential: &Path, flags: &[&str]) -> Self {
        let mut party = Self::unread(credential, flags);
        party.start_reading();
        party
    }

    /// A party whose app does not read what it prints.
    pub fn unread(credential: &Path, flags: &[&str]) -> Self {
        Self::printing_to(credential, flags, Stdio::piped())
    }

    pub fn printing_to(credential: &Path, flags: &[&str], output: Stdio) -> Self {
        let [audio_in, audio_out] = [(); 2].map(|()| crate::ports::reserve());
        let socket = UdpSocket::bind(("127.0.0.1", audio_out)).unwrap();
        socket.set_read_timeout(Some(Duration::from_millis(500))).unwrap();
        let mut command = meshline();
        command.arg("connect").arg(credential).args(flags).stdin(Stdio::piped()).stdout(output);
        command.args(["--audio-in", &audio_in.to_string(), "--audio-out", &audio_out.to_string()]);
        Self { process: Running(command.spawn().unwrap()), events: channel().1, socket, audio_in }
    }

    pub fn start_reading(&mut self) {
        let ((tell, events), lines) =
            (channel(), BufReader::new(self.process.0.stdout.take().unwrap()).lines());
        std::thread::spawn(move || {
            lines.map_while(Result::ok).try_for_each(|line| tell.send(serde_json::from_str(&line).unwrap()))
        });
        self.events = events;
    }

    /// The next event of this kind.
    #[track_caller]
    pub fn event(&self, kind: &str) -> Value {
        eventually(kind, || self.events.try_iter().find(|event| event["event"] == kind))
    }

    pub fn command(&mut self, line: &str) {
        writeln!(self.process.0.stdin.as_mut().unwrap(), "{line}").unwrap();
    }

    /// How long a packet of audio takes to reach `other`, unless it is lost.
    pub fn ping(&self, other: &Self) -> Option<Duration> {
        let sent = Instant::now();
        let (packet, mut buffer) = (format!("{sent:?}"), [0; 100]);
        self.socket.send_to(packet.as_bytes(), ("127.0.0.1", self.audio_in)).unwrap();
        loop {
            let length = other.socket.recv(&mut buffer).ok()?;
            if buffer[..length] == *packet.as_bytes() {
                return Some(sent.elapsed());
            }
        }
    }

    /// Waits for a packet to take between so many milliseconds. Noise can make it slower, but never faster.
    #[track_caller]
    pub fn reaches(&self, other: &Self, millis: std::ops::Range<u128>) {
        let what = format!("audio to arrive in {millis:?} ms");
        eventually(&what, || self.ping(other).filter(|delay| millis.contains(&delay.as_millis())));
    }
}
