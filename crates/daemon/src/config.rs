//! One relay's configuration file.

use std::net::{Ipv4Addr, SocketAddr};
use std::num::NonZero;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::{Problem, document};

/// The admin API's usual port.
pub const ADMIN_PORT: u16 = 9400;

/// What is particular to one relay. Relative paths start at the file's own folder.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Its name in the directory, such as `london/2`.
    pub name: String,
    /// Where the first lane listens. Others send to the directory's address, which may differ.
    pub listen: SocketAddr,
    /// Its own secret.
    pub key_file: PathBuf,
    /// The secrets that the fleet shares. The first seals tickets, and all open them.
    pub fleet_secret_files: Vec<PathBuf>,
    /// The directory file.
    pub directory: PathBuf,
    /// How many threads run the lanes. By default each lane has its own, while there are cores.
    pub threads: Option<NonZero<usize>>,
    /// How log lines are written.
    #[serde(default)]
    pub log: LogFormat,
    /// The admin API.
    #[serde(default)]
    pub admin: AdminConfig,
}

/// How log lines are written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LogFormat {
    /// For people.
    #[default]
    Text,
    /// One object a line.
    Json,
}

/// Where the admin API listens, and who may use it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AdminConfig {
    /// Its address.
    pub listen: SocketAddr,
    /// A key file whose text requests must bear. Only an API on loopback may do without.
    pub token_file: Option<PathBuf>,
}

impl Default for AdminConfig {
    fn default() -> Self {
        Self { listen: (Ipv4Addr::LOCALHOST, ADMIN_PORT).into(), token_file: None }
    }
}

impl Config {
    /// A relay whose files stand beside its configuration, under their usual names.
    pub fn new(name: impl Into<String>, listen: SocketAddr) -> Self {
        Self {
            name: name.into(),
            listen,
            key_file: "relay.key".into(),
            fleet_secret_files: vec!["fleet.key".into()],
            directory: "directory.toml".into(),
            threads: None,
            log: LogFormat::default(),
            admin: AdminConfig::default(),
        }
    }

    /// Reads a configuration file, but none of the files that it names.
    pub fn read(path: &Path) -> Result<Self, Problem> {
        document::Document::read(path)?.parse("docs/configuration.md")
    }

    /// Writes a configuration file, replacing any old one in a single step.
    pub fn write(&self, path: &Path) -> Result<(), Problem> {
        document::write(path, self)
    }
}
