//! A store's configuration file.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Error, Tls, etcd};

/// One node of a cell.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The cell's name. Gates of another cell are ignored.
    pub cell: String,
    /// Which of `nodes` this is.
    pub name: String,
    /// Holds all of the node's state.
    pub data_dir: PathBuf,
    /// The etcd program. Only the versions that were tested are accepted.
    #[serde(default = "default_etcd")]
    pub etcd: PathBuf,
    /// The Raft election timeout. At least five times the cell's longest RTT.
    #[serde(default = "default_election_ms")]
    pub election_ms: u64,
    /// The size at which the cell refuses fragments. The disk needs twice this, and 1 GiB for the log.
    #[serde(default = "default_quota_mib")]
    pub quota_mib: u64,
    /// With more ledgers than this, the cell begins to pack idle ones together, for good. The default is 50,000.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub shelve_above: Option<u64>,
    /// A file on another disk, which says how far the cell has come. It tells old disks from current ones. While any of
    /// the three has one, three empty disks are treated as data loss and not as a new cell.
    /// There is none by default, since no second disk can be guessed. Set it wherever there is one. See
    /// `journal/decisions/operations/switches-that-are-off.md`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub witness: Option<PathBuf>,
    /// Has no effect. A file of `61ee3f41` may have it.
    #[serde(default, skip_serializing)]
    pub longest_outage_s: Option<u64>,
    /// Where this node listens.
    pub listen: Listen,
    /// Mutual TLS, on all three of its ports.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tls: Option<Tls>,
    /// Lets it listen beyond loopback without `tls`. Anyone who reaches its ports can then take the cell over.
    /// So it is off. It spares certificates, and is only for a network that nobody else can reach. See
    /// `journal/decisions/operations/switches-that-are-off.md`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub allow_plaintext: bool,
    /// The cell, in the same order in all three files.
    pub nodes: [Node; 3],
}

/// Where a node listens.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Listen {
    /// For the other nodes' etcd.
    pub peer: SocketAddr,
    /// For proxies, and for a gate that rejoins.
    pub client: SocketAddr,
    /// For the other nodes' gates.
    pub gate: SocketAddr,
}

/// Where a node is reached, each as `host:port`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Node {
    /// Its name.
    pub name: String,
    /// The address of its [`Listen::peer`]. etcd identifies the node by it, so it is the same in all three files.
    pub peer: String,
    /// The address of its [`Listen::client`].
    pub client: String,
    /// The address of its [`Listen::gate`].
    pub gate: String,
}

fn default_etcd() -> PathBuf {
    "etcd".into()
}

/// etcd's own default, which suits a cell that spans an ocean.
fn default_election_ms() -> u64 {
    1_000
}

/// The most that etcd recommends.
fn default_quota_mib() -> u64 {
    8_192
}

impl Config {
    /// A node with the default settings.
    pub fn new(
        cell: impl Into<String>,
        name: impl Into<String>,
        data_dir: impl Into<PathBuf>,
        listen: Listen,
        nodes: [Node; 3],
    ) -> Self {
        Self {
            cell: cell.into(),
            name: name.into(),
            data_dir: data_dir.into(),
            etcd: default_etcd(),
            election_ms: default_election_ms(),
            quota_mib: default_quota_mib(),
            shelve_above: None,
            witness: None,
            longest_outage_s: None,
            listen,
            tls: None,
            allow_plaintext: false,
            nodes,
        }
    }

    /// Reads the file at `path`. Relative paths in it are taken from its folder.
    pub fn read(path: &Path) -> Result<Self, Error> {
        let text = std::fs::read_to_string(path).map_err(Error::file(path))?;
        let parsed = toml::from_str(&text);
        let mut config: Self =
            parsed.map_err(|error| Error::Setting(format!("{}: {error}", path.display())))?;
        let pem_files = config.tls.iter_mut().flat_map(|tls| [&mut tls.ca, &mut tls.cert, &mut tls.key]);
        for file in pem_files.chain(&mut config.witness).chain([&mut config.data_dir]) {
            *file = path.with_file_name(&file);
        }
        Ok(config)
    }

    /// Validates the configuration, and returns this node's index in `nodes`.
    pub(super) fn place(&self) -> Result<usize, Error> {
        let refuse = |advice: &str| Err(Error::Setting(advice.into()));
        let [a, b, c] = &self.nodes;
        if [(a, b), (b, c), (a, c)]
            .iter()
            .any(|(one, other)| one.name == other.name || one.peer == other.peer)
        {
            return refuse("give each of [[nodes]] a name and a peer address of its own");
        }
        if !(100..=50_000).contains(&self.election_ms) || !(1..=1 << 20).contains(&self.quota_mib) {
            return refuse("set election_ms between 100 and 50000, and quota_mib between 1 and 1048576");
        }
        let Listen { peer, client, gate } = self.listen;
        let is_reachable = [peer, client, gate].iter().any(|address| !address.ip().is_loopback());
        if is_reachable && self.tls.is_none() && !self.allow_plaintext {
            return refuse(
                "anyone who reaches this store could delete its mail: set `tls`, or `allow_plaintext = true` behind a firewall",
            );
        }
        let place = self.nodes.iter().position(|node| node.name == self.name);
        place.map_or_else(|| refuse("set `name` to that of one of [[nodes]]"), Ok)
    }

    pub(super) fn election(&self) -> Duration {
        Duration::from_millis(self.election_ms)
    }

    pub(super) fn quota_bytes(&self) -> u64 {
        self.quota_mib << 20
    }

    pub(super) fn url(&self, address: impl ToString) -> String {
        etcd::url(&address.to_string(), self.tls.as_ref())
    }

    /// A marker file that exists from the start of a rejoin until its end.
    pub(super) fn rejoining_mark(&self) -> PathBuf {
        self.data_dir.join("rejoining")
    }

    /// The folder in which etcd keeps everything.
    pub(super) fn member_dir(&self) -> PathBuf {
        self.data_dir.join("member")
    }
}
