//! One relay's configuration file.

use std::net::{Ipv4Addr, SocketAddr};
use std::num::NonZero;
use std::path::{Path, PathBuf};

use mailbox::{Backend, Tls};
use serde::{Deserialize, Serialize};
use wire::{CellId, PublicKey};

use crate::document::{self, Document};
use crate::records::RecordsConfig;
use crate::{FloatingConfig, Problem, TcpConfig, TurnConfig};

/// The admin API's usual port.
pub const ADMIN_PORT: u16 = 9400;

/// The directory's usual name.
pub const DIRECTORY_FILE: &str = "directory.toml";

/// The settings of one relay. Relative paths start at the file's own folder.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Its name in the directory, such as `london/2`.
    pub name: String,
    /// Where the first lane listens. Peers send to the address in the directory, which may differ.
    pub listen: SocketAddr,
    /// Extra source ports, used to move a trunk off a failed ECMP path. By default the kernel picks seven.
    pub spare_ports: Option<Vec<u16>>,
    /// The network device on which the lanes use AF_XDP, which makes a packet cheaper. It is off by default because it
    /// needs privileges and bypasses the host's firewall. Turn it on where a host's cores limit its calls. See
    /// `journal/decisions/speed/af-xdp.md`.
    pub device: Option<String>,
    /// The networks of the TCP proxies in front of `[tcp]` and `[turn]`. Their connections must begin with a header of the
    /// PROXY protocol, which names the client. Nobody else's is believed.
    /// There are none by default, since a listed host can claim any address. List a proxy, or its clients share one limit.
    /// See `journal/decisions/operations/hosts-with-several-addresses-or-a-proxy.md`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub proxy_protocol_from: Vec<ipnet::IpNet>,
    /// The relay's private key.
    pub key_file: PathBuf,
    /// The secrets that the fleet shares. The first seals tickets, and all open them.
    pub fleet_secret_files: Vec<PathBuf>,
    /// The keys that may sign the directory. There are two while one replaces the other.
    #[serde(default)]
    pub publishers: Vec<PublicKey>,
    /// Where the relay keeps the newest directory. It is read only at the start.
    pub directory: PathBuf,
    /// Admin URLs of other relays, for when it has no directory with which it could reach them over the overlay.
    #[serde(default)]
    pub seeds: Vec<String>,
    /// How many threads run the lanes. By default each lane has its own, while there are cores.
    pub threads: Option<NonZero<usize>>,
    /// How log lines are written.
    #[serde(default)]
    pub log: LogFormat,
    /// How its floating addresses move, if the directory gives it any.
    #[serde(default, skip_serializing_if = "is_default")]
    pub floating: FloatingConfig,
    /// Where call records are kept, and how many.
    #[serde(default, skip_serializing_if = "is_default")]
    pub records: RecordsConfig,
    /// The admin API.
    #[serde(default)]
    pub admin: AdminConfig,
    /// Routing and loss-repair policy. The default is not written out, so that an upgrade can improve it.
    #[serde(default, skip_serializing_if = "is_default")]
    pub policy: relay::Policy,
    /// Allows a policy that [breaks a promise](relay::Policy::broken_promise). Only the lab and the benchmarks set it, to
    /// measure what a mechanism gains. See `journal/decisions/operations/safe-defaults-and-typed-files.md`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_test_rig: bool,
    /// The stores of the mailbox cells for which this relay is a proxy.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub mailbox: Vec<Proxy>,
    /// The TCP port for clients that can't use UDP, if there is one.
    /// It is off by default because port 443 needs a privilege, and pages need a certificate. Turn it on for `clients/js`,
    /// and for callers behind firewalls. See `journal/decisions/clients/reaching-a-relay.md`.
    pub tcp: Option<TcpConfig>,
    /// The STUN and TURN server, if there is one.
    /// It serves any WebRTC stack unchanged. It is off by default because it opens many ports, and its calls outlive
    /// their relay only at a floating address. Turn it on for clients that can't use ICE with an edge. See
    /// `journal/decisions/clients/turn-on-the-overlay.md`.
    pub turn: Option<TurnConfig>,
}

fn is_default<T: Default + PartialEq>(table: &T) -> bool {
    *table == T::default()
}

/// Where one cell's control messages are stored.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Proxy {
    /// The cell's id in the directory.
    pub cell: CellId,
    /// Its store.
    #[serde(flatten)]
    pub store: mailbox::Config,
}

/// How log lines are written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LogFormat {
    /// For people.
    #[default]
    Text,
    /// One JSON object on each line.
    Json,
}

/// Where the admin API listens, and who may use it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AdminConfig {
    /// Its address.
    pub listen: SocketAddr,
    /// The file with the bearer token that requests must carry. It is optional only for an API on loopback.
    pub token_file: Option<PathBuf>,
    /// The file with a second token, which opens only `/metrics`. A scraper needs one that all relays share.
    pub metrics_token_file: Option<PathBuf>,
}

impl Default for AdminConfig {
    fn default() -> Self {
        Self { listen: (Ipv4Addr::LOCALHOST, ADMIN_PORT).into(), token_file: None, metrics_token_file: None }
    }
}

impl Config {
    /// A default configuration, with the relay's files in the same folder under their usual names.
    pub fn new(name: impl Into<String>, listen: SocketAddr, publisher: PublicKey) -> Self {
        Self {
            name: name.into(),
            listen,
            spare_ports: None,
            device: None,
            proxy_protocol_from: Vec::new(),
            key_file: "relay.key".into(),
            fleet_secret_files: vec!["fleet.key".into()],
            publishers: vec![publisher],
            directory: DIRECTORY_FILE.into(),
            seeds: Vec::new(),
            threads: None,
            log: LogFormat::default(),
            floating: FloatingConfig::default(),
            records: RecordsConfig::default(),
            admin: AdminConfig::default(),
            policy: relay::Policy::default(),
            is_test_rig: false,
            mailbox: Vec::new(),
            tcp: None,
            turn: None,
        }
    }

    /// Reads a configuration file, but none of the files that it names.
    pub fn read(path: &Path) -> Result<Self, Problem> {
        Self::parse(&Document::read(path)?)
    }

    /// Parses a relay's file, and leaves its paths as they are written.
    pub fn parse(document: &Document) -> Result<Self, Problem> {
        document.parse("docs/operate/configuration.md")
    }

    /// Resolves relative paths against the folder of `file`.
    pub fn anchored(mut self, file: &Path) -> Self {
        let mut paths = vec![&mut self.key_file, &mut self.directory];
        paths.extend(self.fleet_secret_files.iter_mut().chain(&mut self.admin.token_file));
        paths.extend(&mut self.admin.metrics_token_file);
        paths.extend(&mut self.records.folder);
        paths.extend(&mut self.floating.hook);
        paths.extend(self.tcp.iter_mut().flat_map(TcpConfig::paths));
        paths.extend(self.turn.iter_mut().flat_map(TurnConfig::paths));
        for proxy in &mut self.mailbox {
            match &mut proxy.store.backend {
                Backend::Redb { path } => paths.push(path),
                Backend::Etcd { tls: Some(Tls { ca, cert, key }), .. } => paths.extend([ca, cert, key]),
                Backend::Etcd { tls: None, .. } | Backend::Remote { .. } => {}
            }
        }
        for path in paths {
            *path = file.parent().unwrap_or(file).join(&path);
        }
        self
    }

    /// The files that a reload reads, besides this one.
    pub fn files(mut self) -> Vec<PathBuf> {
        [self.key_file]
            .into_iter()
            .chain(self.fleet_secret_files)
            .chain(self.admin.token_file)
            .chain(self.admin.metrics_token_file)
            .chain(self.tcp.iter_mut().flat_map(TcpConfig::paths).map(std::mem::take))
            .chain(self.turn.iter_mut().flat_map(TurnConfig::paths).map(std::mem::take))
            .collect()
    }

    /// Writes a configuration file, replacing any old one in a single step.
    pub fn write(&self, path: &Path) -> Result<(), Problem> {
        document::write(path, self)
    }
}
