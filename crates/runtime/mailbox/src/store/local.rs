//! A whole cell on this machine, for benchmarks and tests.

use std::fs::{self, File};
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use nix::sys::prctl::set_pdeathsig;
use nix::sys::signal::{Signal, kill, killpg};
use nix::unistd::Pid;

use super::{Config, Listen, Node, StoreStatus, inquire};

/// Three `meshline store` processes. They die with this value, or with the thread that started them.
pub struct LocalCell {
    program: PathBuf,
    configs: [Config; 3],
    stores: [Option<Child>; 3],
}

impl Config {
    /// A new cell whose nodes keep their data under `dir`, on a loopback address drawn at random.
    pub fn local(dir: &Path) -> [Self; 3] {
        let host =
            Ipv4Addr::new(127, rand::random_range(128..255), rand::random(), rand::random_range(1..255));
        // Below the ephemeral range, so that a stopped node's ports are still free when it returns.
        let listen = [0, 1, 2].map(|place: u16| {
            let [client, peer, gate] =
                [0, 1, 2].map(|port| SocketAddr::from((host, 23_790 + 3 * place + port)));
            Listen { peer, client, gate }
        });
        let nodes = [0, 1, 2].map(|place| {
            let Listen { peer, client, gate } = listen[place];
            let [peer, client, gate] = [peer, client, gate].map(|address| address.to_string());
            Node { name: format!("store-{place}"), peer, client, gate }
        });
        [0, 1, 2].map(|place| {
            let name = &nodes[place].name;
            let config = Self::new("local", name, dir.join(name), listen[place], nodes.clone());
            // A folder that can't be written is reported when its store starts.
            _ = config.mark_as_new();
            config
        })
    }
}

impl LocalCell {
    /// A cell that the `meshline` at `program` will run. No store is started yet.
    pub fn new(program: impl Into<PathBuf>, configs: [Config; 3]) -> Self {
        Self { program: program.into(), configs, stores: [None, None, None] }
    }

    /// The configuration of the store at `place`.
    pub fn config(&self, place: usize) -> &Config {
        &self.configs[place]
    }

    /// What the proxy beside the store at `place` connects to, nearest first.
    pub fn endpoints(&self, place: usize) -> Vec<String> {
        (0..3).map(|step| self.configs[place].nodes[(place + step) % 3].client.clone()).collect()
    }

    /// Starts the store at `place`, with its configuration and its log beside its data.
    pub fn start(&mut self, place: usize) -> io::Result<()> {
        let config = &self.configs[place];
        let (file, log) = (config.data_dir.with_extension("toml"), config.data_dir.with_extension("log"));
        fs::write(&file, toml::to_string(config).map_err(io::Error::other)?)?;
        let mut command = Command::new(&self.program);
        command.args(["store", "--config"]).arg(file).process_group(0).stdin(Stdio::null());
        command.stderr(File::options().create(true).append(true).open(log)?);
        // SAFETY: between fork and exec the closure makes one system call, and neither allocates nor locks.
        unsafe { command.pre_exec(|| Ok(set_pdeathsig(Signal::SIGKILL)?)) };
        self.stores[place] = Some(command.spawn()?);
        Ok(())
    }

    /// Kills the store at `place`, gate and etcd at once.
    pub fn crash(&mut self, place: usize) {
        self.signal(place, Signal::SIGKILL);
        if let Some(mut store) = self.stores[place].take() {
            _ = store.wait();
            // etcd holds this lock until it has exited.
            _ = File::open(self.configs[place].data_dir.join("lock")).and_then(|lock| lock.lock());
        }
    }

    /// Stops the store at `place`, as its unit would.
    pub fn stop(&mut self, place: usize) {
        if let Some(mut store) = self.stores[place].take() {
            _ = kill(Pid::from_raw(store.id() as i32), Signal::SIGTERM);
            _ = store.wait();
        }
    }

    /// Freezes the store at `place`.
    pub fn pause(&self, place: usize) {
        self.signal(place, Signal::SIGSTOP);
    }

    /// Undoes [`LocalCell::pause`].
    pub fn resume(&self, place: usize) {
        self.signal(place, Signal::SIGCONT);
    }

    /// How the store at `place` is doing. One that doesn't answer is not serving.
    pub fn store_status(&self, place: usize) -> StoreStatus {
        inquire(&self.configs[place].listen.gate.to_string()).unwrap_or_default()
    }

    /// The process of the etcd that the store at `place` runs.
    pub fn etcd(&self, place: usize) -> Option<Pid> {
        let gate = self.stores[place].as_ref()?.id();
        let children = fs::read_to_string(format!("/proc/{gate}/task/{gate}/children")).ok()?;
        children.split(' ').next()?.parse().ok().map(Pid::from_raw)
    }

    /// Waits until all three serve, and returns the leader's index.
    pub fn settle(&self, patience: Duration) -> io::Result<usize> {
        let deadline = Instant::now() + patience;
        while Instant::now() < deadline {
            let store_statuses = [0, 1, 2].map(|place| self.store_status(place));
            if store_statuses.iter().all(|store_status| store_status.serving)
                && let Some(leader) = store_statuses.iter().position(|store_status| store_status.leader)
            {
                return Ok(leader);
            }
            std::thread::sleep(Duration::from_millis(50));
        }
        let logs =
            self.configs.iter().map(|config| fs::read_to_string(config.data_dir.with_extension("log")));
        let logs: Vec<_> = logs.flatten().collect();
        Err(io::Error::other(format!("the cell did not come up. Its stores said:\n{}", logs.join("\n"))))
    }

    fn signal(&self, place: usize, signal: Signal) {
        if let Some(store) = &self.stores[place] {
            _ = killpg(Pid::from_raw(store.id() as i32), signal);
        }
    }
}

impl Drop for LocalCell {
    fn drop(&mut self) {
        (0..3).for_each(|place| self.crash(place));
    }
}
