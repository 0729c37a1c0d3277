//! Configuration of a store proxy.

use std::net::SocketAddrV4;
use std::path::PathBuf;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use wire::access::LONGEST_CALL_S;

use crate::{Error, Tls};

/// One proxy's settings for one cell.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Config {
    /// Where fragments are kept.
    #[serde(flatten)]
    pub backend: Backend,
    /// Quota and retention. All proxies of a cell should agree on them.
    #[serde(default)]
    pub limits: Limits,
}

/// Where fragments are kept.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "backend", rename_all = "lowercase", deny_unknown_fields)]
pub enum Backend {
    /// In one file, by one proxy. It carries messages, but acknowledges none.
    Redb {
        /// The file. It is created if it is not there.
        path: PathBuf,
    },
    /// In the file of a [`crate::FileStore`] on this machine, as in a lab without etcd.
    Remote {
        /// Where that listens.
        address: SocketAddrV4,
    },
    /// In a cell of etcd nodes, by any number of proxies.
    Etcd {
        /// The nodes' client addresses as `host:port`, nearest first.
        endpoints: Vec<String>,
        /// The proxy's side of mutual TLS.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        tls: Option<Tls>,
    },
}

/// Quota and retention of stored fragments.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// A fragment is kept at least this long after it was last acknowledged, and after its sender's token has expired.
    /// Unless this is below the default, it is also kept for the day in which its receiver may still collect it.
    pub retention_s: u64,
    /// For this long after a sender's last fragment expires, a fetch is told which fragments are gone.
    /// An admitted call can go on for a day after its tokens expire.
    pub memory_s: u64,
    /// How many fragments one sender may have waiting.
    pub quota: u64,
}

impl Default for Limits {
    fn default() -> Self {
        // Ten minutes outlast any ringing or loss of coverage, a day outlasts any call, and the quota holds
        // 270 messages of the largest size.
        Self { retention_s: 600, memory_s: 86_400, quota: 4_096 }
    }
}

impl Limits {
    /// The longest allowed retention: ten years, well within the range of our clocks.
    const LONGEST_S: u64 = 10 * 365 * 86_400;

    /// These limits, for a sender whose token lasts `token_s`.
    pub(crate) fn outlasting(self, token_s: u64) -> Self {
        Self { retention_s: self.retention_s + token_s, ..self }
    }

    /// How much longer fragments are kept for a party that comes after its token has expired, as it may for a day. A cell
    /// whose retention is set below the default has given that up for space.
    pub(crate) fn collection_s(self) -> u64 {
        let beyond_default = self.retention_s.checked_sub(Self::default().retention_s);
        beyond_default.map_or(0, |it| LONGEST_CALL_S.saturating_sub(it))
    }

    /// That time, if a sender's fragments are kept `extra_s` beyond the retention, and that includes it.
    pub(crate) fn collection_within(self, extra_s: u64) -> u64 {
        if extra_s > self.collection_s() { self.collection_s() } else { 0 }
    }

    pub(crate) fn fragment_lifetime(self) -> Duration {
        Duration::from_secs(self.retention_s)
    }

    pub(crate) fn ledger_lifetime(self) -> Duration {
        Duration::from_secs(self.retention_s + self.memory_s)
    }

    pub(crate) fn check(self) -> Result<(), Error> {
        let spans = 1..=Self::LONGEST_S;
        if spans.contains(&self.retention_s) && spans.contains(&self.memory_s) && self.quota > 0 {
            return Ok(());
        }
        let advice = "set retention_s and memory_s between a second and ten years, and quota to at least 1";
        Err(Error::Setting(advice.into()))
    }
}

impl Config {
    /// Finds whatever would keep the mailbox from being opened. It reads the certificates, and touches no mail.
    pub fn check(&self) -> Result<(), Error> {
        self.limits.check()?;
        match &self.backend {
            Backend::Redb { .. } => Ok(()),
            Backend::Remote { address } => crate::remote::check_address(*address),
            Backend::Etcd { endpoints, tls } => crate::etcd::endpoints(endpoints, tls.as_ref()).map(drop),
        }
    }

    /// A mailbox in the file at `path`, with the default limits.
    pub fn redb(path: impl Into<PathBuf>) -> Self {
        Self { backend: Backend::Redb { path: path.into() }, limits: Limits::default() }
    }

    /// A mailbox in the cell at `endpoints`, without TLS and with the default limits.
    pub fn etcd(endpoints: Vec<String>) -> Self {
        Self { backend: Backend::Etcd { endpoints, tls: None }, limits: Limits::default() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_config_survives_a_file_and_a_misspelt_key_is_refused() {
        for config in [Config::redb("mail.redb"), Config::etcd(vec!["a:1".into()])] {
            assert_eq!(toml::from_str(&toml::to_string(&config).unwrap()), Ok(config));
        }
        assert!(toml::from_str::<Config>("backend = 'redb'\npath = 'p'\nlimit = { quota = 1 }").is_err());
    }
}
