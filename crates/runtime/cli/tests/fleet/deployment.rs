//! A fleet in a temporary folder, whose relays die with the test.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::PathBuf;
use std::process::{Child, Command, Output};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU16, AtomicU32, Ordering};
use std::thread::sleep;
use std::time::{Duration, Instant};

use daemon::admin::{Client, Console, Report};
use daemon::{Config, Listing, secrets};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tempfile::TempDir;
use wire::Credential;

/// How long to wait for what should take a few seconds. Only a failing test waits it out.
pub const PATIENCE: Duration = Duration::from_secs(30);

pub struct Deployment {
    pub folder: TempDir,
    relays: BTreeMap<String, Child>,
    /// The folders of the relays that do not run from those that `meshline fleet` wrote.
    homes: BTreeMap<String, PathBuf>,
    /// A library that its commands and relays load first.
    preload: Option<PathBuf>,
}

/// An address that no other test has. They are counted out, since among so many two that were drawn could be the same.
pub fn ipv4() -> SocketAddr {
    static NEXT: LazyLock<AtomicU32> = LazyLock::new(|| {
        let [a, b, c, ..] = secrets::random().0;
        AtomicU32::new(u32::from_be_bytes([0, a, b, c]))
    });
    let number = NEXT.fetch_add(1, Ordering::Relaxed);
    let [.., a, b] = (number / 254).to_be_bytes();
    (Ipv4Addr::new(127, 128 + a % 127, b, 1 + (number % 254) as u8), 7400).into()
}

/// IPv6 has one loopback address, so these differ by port, below those that the kernel hands out.
pub fn ipv6() -> SocketAddr {
    static NEXT: LazyLock<AtomicU16> = LazyLock::new(|| {
        let [a, b, ..] = secrets::random().0;
        AtomicU16::new(u16::from_be_bytes([a, b]) % 19_000)
    });
    (Ipv6Addr::LOCALHOST, 12_000 + NEXT.fetch_add(1, Ordering::Relaxed)).into()
}

pub fn eventually(what: &str, mut is_so: impl FnMut() -> bool) {
    let start = Instant::now();
    while !is_so() {
        assert!(start.elapsed() < PATIENCE, "gave up waiting until {what}");
        sleep(Duration::from_millis(25));
    }
}

impl Deployment {
    pub fn empty() -> Self {
        Self {
            folder: TempDir::new().unwrap(),
            relays: BTreeMap::new(),
            homes: BTreeMap::new(),
            preload: None,
        }
    }

    /// Gives a relay a folder of its own, apart from the operator's.
    pub fn move_home(&mut self, relay: &str) -> PathBuf {
        self.homes.entry(relay.into()).or_insert(self.folder.path().join("homes").join(relay)).clone()
    }

    /// Has every process that starts from now on use the functions in this C `source`, in place of the C library's.
    pub fn preload(&mut self, source: &str) {
        let [file, library] = ["preload.c", "preload.so"].map(|name| self.folder.path().join(name));
        fs::write(&file, source).unwrap();
        succeed(Command::new("cc").args(["-shared", "-fPIC", "-o"]).args([&library, &file]));
        self.preload = Some(library);
    }

    /// Copies each relay's folder to a home of its own, where the operator's commands can't reach.
    pub fn leave_home(&mut self) {
        for name in self.names() {
            let (from, to) = (self.file(&name, ""), self.move_home(&name));
            fs::create_dir_all(&to).unwrap();
            if from != to {
                succeed(Command::new("cp").arg("-rT").args([from, to]));
            }
        }
    }

    /// The credentials of a new call within `relay`'s site, in which party A is `user` and knows only that edge.
    pub fn mint_at(&self, relay: &str, user: &str) -> [Credential; 2] {
        let site = relay.split_once('/').unwrap().0;
        // In a large site a credential names only some of the relays.
        for _ in 0..2_000 {
            self.run(&format!("mint --from {site} --to {site} --users {user} bob a.json b.json"));
            let mut credentials = self.credentials();
            credentials[0].edges.retain(|edge| edge.name == relay);
            credentials[0].spares.clear();
            if !credentials[0].edges.is_empty() {
                return credentials;
            }
        }
        panic!("no credential names {relay}")
    }

    /// Whether `relay` admits a call of `user`, rather than refusing it as denied.
    pub fn admits(&self, relay: &str, user: &str) -> bool {
        let [a, _b] =
            self.mint_at(relay, user).map(|it| sdk::Call::join(&it, sdk::Config::default()).unwrap());
        let verdict = |event| match event {
            sdk::Event::Admitted(_) => Some(true),
            sdk::Event::Refused(refusal) if refusal.reason == sdk::Reason::Denied => Some(false),
            _ => None,
        };
        std::iter::from_fn(|| a.next_event(Some(PATIENCE))).find_map(verdict).expect("the relay answers")
    }

    /// Writes the files for a relay at each of `sites`, and starts nothing.
    pub fn plan(sites: &[&str], address: fn() -> SocketAddr, options: &str) -> Self {
        let this = Self::empty();
        let hosts: String = sites.iter().map(|site| format!("{} {site}\n", address())).collect();
        fs::write(this.folder.path().join("hosts"), hosts).unwrap();
        this.run(&format!("fleet hosts {options}"));
        this
    }

    /// Starts every listed relay that is not running, and waits until all are ready.
    pub fn start(&mut self) {
        for name in self.names() {
            self.spawn(&name);
        }
        self.wait_until_ready();
    }

    /// Starts one relay, unless it is running.
    pub fn spawn(&mut self, name: &str) {
        let (config, log) = (self.file(name, "relay.toml"), self.file(name, "log"));
        let log = File::options().create(true).append(true).open(log).unwrap();
        let mut command = self.command("relay --config");
        self.relays.entry(name.into()).or_insert_with(|| command.arg(config).stderr(log).spawn().unwrap());
    }

    /// Publishes `listing`, and waits until every relay that runs has it in force.
    pub fn publish(&self, listing: &Listing) {
        listing.write(&self.shared("directory.toml")).unwrap();
        self.run("publish --wait");
    }

    /// The URL of a relay's admin API.
    pub fn url(&self, relay: &str) -> String {
        let listing = self.listing();
        listing.admin[&listing.directory.relay_named(relay).unwrap()].clone()
    }

    pub fn wait_until_ready(&self) {
        self.names()
            .iter()
            .for_each(|name| eventually("the relays are ready", || self.admin(name).is_ready()));
    }

    pub fn names(&self) -> Vec<String> {
        let directory = self.listing().directory;
        directory.relays().map(|id| directory.relay_name(id)).collect()
    }

    pub fn listing(&self) -> Listing {
        Listing::read(&self.shared("directory.toml")).unwrap()
    }

    /// A file of the whole fleet.
    pub fn shared(&self, file: &str) -> PathBuf {
        self.folder.path().join("fleet").join(file)
    }

    /// A file on one relay's host.
    pub fn file(&self, relay: &str, file: &str) -> PathBuf {
        self.homes.get(relay).cloned().unwrap_or_else(|| self.shared(&relay.replace('/', "-"))).join(file)
    }

    pub fn log(&self, relay: &str) -> String {
        fs::read_to_string(self.file(relay, "log")).unwrap_or_default()
    }

    pub fn configure(&self, relay: &str, change: impl FnOnce(&mut Config)) {
        let mut config = Config::read(&self.file(relay, "relay.toml")).unwrap();
        change(&mut config);
        config.write(&self.file(relay, "relay.toml")).unwrap();
    }

    pub fn admin(&self, relay: &str) -> Client {
        let console = Console::open(&self.shared("directory.toml"), None).unwrap();
        console.client(console.listing.directory.relay_named(relay).unwrap()).unwrap().with_timeout(PATIENCE)
    }

    pub fn report(&self, relay: &str) -> Report {
        self.admin(relay).status().unwrap()
    }

    /// The most that a relay has had resident.
    pub fn peak_memory_mb(&self, relay: &str) -> u64 {
        let status = fs::read_to_string(format!("/proc/{}/status", self.relays[relay].id())).unwrap();
        status.split_whitespace().skip_while(|&word| word != "VmHWM:").nth(1).unwrap().parse::<u64>().unwrap()
            / 1_024
    }

    pub fn pid(&self, relay: &str) -> u32 {
        self.relays[relay].id()
    }

    /// Waits for a relay to exit by itself, and says whether it did so cleanly.
    pub fn wait(&mut self, relay: &str) -> bool {
        let process = self.relays.get_mut(relay).unwrap();
        eventually("the relay exits", || process.try_wait().unwrap().is_some());
        process.wait().unwrap().success()
    }

    pub fn signal(&self, relay: &str, signal: Signal) {
        kill(Pid::from_raw(self.relays[relay].id() as i32), signal).unwrap();
    }

    /// Signals a relay, waits for its end, and says whether that was a clean one.
    pub fn stop(&mut self, relay: &str, signal: Signal) -> bool {
        self.signal(relay, signal);
        self.relays.remove(relay).unwrap().wait().unwrap().success()
    }

    /// A new call's credentials.
    pub fn mint(&self, from: &str, to: &str) -> [Credential; 2] {
        self.run(&format!("mint --from {from} --to {to} a.json b.json"));
        self.credentials()
    }

    /// Those that were written last.
    pub fn credentials(&self) -> [Credential; 2] {
        ["a.json", "b.json"].map(|file| sdk::read_credential(self.folder.path().join(file)).unwrap())
    }

    /// Runs a command that must succeed, and returns what it printed.
    pub fn run(&self, arguments: &str) -> String {
        succeed(&mut self.command(arguments))
    }

    pub fn attempt(&self, arguments: &str) -> Output {
        self.command(arguments).output().unwrap()
    }

    pub fn command(&self, arguments: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_meshline"));
        command.args(arguments.split_whitespace()).current_dir(&self.folder).env_remove("MESHLINE_LOG");
        command.envs(self.preload.iter().map(|library| ("LD_PRELOAD", library)));
        command
    }
}

impl Drop for Deployment {
    fn drop(&mut self) {
        for (name, mut relay) in std::mem::take(&mut self.relays) {
            relay.kill().and_then(|()| relay.wait()).ok();
            if std::thread::panicking() {
                eprintln!("--- {name}\n{}", self.log(&name));
            }
        }
    }
}

pub fn succeed(command: &mut Command) -> String {
    let Output { status, stdout, stderr } = command
        .output()
        .unwrap_or_else(|error| panic!("{command:?}: {error}; run scripts/install-test-tools"));
    let [stdout, stderr] = [stdout, stderr].map(|text| String::from_utf8(text).unwrap());
    assert!(status.success(), "{command:?} failed:\n{stdout}{stderr}");
    stdout
}

/// A file of the repository.
pub fn repository(path: &str) -> PathBuf {
    PathBuf::from(env!("CARGO_MANIFEST_DIR")).join("../../..").join(path)
}
