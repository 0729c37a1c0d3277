//! The `[turn]` table, and the files that it names.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tokio_rustls::rustls::ServerConfig;
use turn::Rules;

use crate::document::{self, Document};
use crate::{Certificate, Problem};

/// Limit on the realm (RFC 8489, section 14.9), counted in bytes so that challenges stay small.
const LONGEST_REALM: usize = 127;

/// The lowest relayed port. Lower ones belong to system services (RFC 8656, section 7.2).
const LOWEST_PORT: u16 = 1_024;

/// How a relay serves STUN and TURN.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TurnConfig {
    /// The address for UDP and TCP, and for TLS if there is a certificate. Relayed ports use its IP address too.
    pub listen: SocketAddr,
    /// Further addresses for TCP and TLS, such as ports 5349 and 443.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub also_listen: Vec<SocketAddr>,
    /// Files that each hold one shared secret, as text. A credential made from any of them is accepted.
    pub secret_files: Vec<PathBuf>,
    /// The TLS certificate.
    pub tls: Option<Certificate>,
    /// How long a relay that is told to stop goes on serving its allocations, unless they end sooner.
    #[serde(default = "default_drain_s")]
    pub drain_s: u64,
    /// Access rules and quotas.
    #[serde(default)]
    pub rules: Rules,
}

/// Longer than most calls. The service manager must wait as long: see `deploy/debian/meshline-relay.service`.
fn default_drain_s() -> u64 {
    3_600
}

/// The shared secrets and the certificate, as read from their files.
#[derive(Clone)]
pub struct Keys {
    /// A credential that is made from any of them is good.
    pub shared_secrets: Vec<String>,
    /// Absent if there is no certificate.
    pub tls: Option<Arc<ServerConfig>>,
}

impl std::fmt::Debug for Keys {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Keys(..)")
    }
}

impl TurnConfig {
    /// A server with one secret, no TLS and the usual rules.
    pub fn new(listen: SocketAddr, secret_file: impl Into<PathBuf>) -> Self {
        let secret_files = vec![secret_file.into()];
        Self {
            listen,
            also_listen: Vec::new(),
            secret_files,
            tls: None,
            drain_s: default_drain_s(),
            rules: Rules::default(),
        }
    }

    /// The files that it names.
    pub fn paths(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        let tls = self.tls.iter_mut().flat_map(|tls| [&mut tls.cert, &mut tls.key]);
        self.secret_files.iter_mut().chain(tls)
    }

    /// The settings that only a restart can change.
    pub fn sockets(&self) -> impl PartialEq {
        (self.listen, &self.also_listen, self.rules.ports)
    }

    /// Checks the table, and reads its files.
    pub fn load(&self, document: &Document) -> Result<Keys, Problem> {
        self.check(document)?;
        let secret = |path: &PathBuf| {
            let remedy =
                "name a file with the app's secret, or make one with `meshline keygen --kind shared`";
            read_secret(path).map_err(|what| document.problem("turn.secret_files", what, remedy))
        };
        Ok(Keys {
            shared_secrets: self.secret_files.iter().map(secret).collect::<Result<_, _>>()?,
            tls: self.tls.as_ref().map(|files| files.load(document, "turn.tls")).transpose()?,
        })
    }

    fn check(&self, document: &Document) -> Result<(), Problem> {
        let Rules { ref realm, ports: (first, last), user_mbps, direct_mbps, .. } = self.rules;
        let demands = [
            ("secret_files", !self.secret_files.is_empty(), "name at least one file"),
            ("rules.realm", (1..=LONGEST_REALM).contains(&realm.len()), "give a name of 1 to 127 bytes"),
            ("rules.ports", (LOWEST_PORT..=last).contains(&first), "give [first, last], from 1024 up"),
            ("rules.user_mbps", user_mbps > 0.0, "give a rate above zero"),
            ("rules.direct_mbps", direct_mbps > 0.0, "give a rate above zero"),
        ];
        demands.into_iter().find(|&(_, is_met, _)| !is_met).map_or(Ok(()), |(key, _, remedy)| {
            Err(document.problem(
                &format!("turn.{key}"),
                format!("TURN can't work with this `{key}`"),
                remedy,
            ))
        })
    }
}

fn read_secret(path: &Path) -> Result<String, Problem> {
    match document::read_text(path)?.trim() {
        "" => Err(Problem::new(format!("{} is empty", path.display()), "put the secret in it")),
        secret => Ok(secret.into()),
    }
}

#[test]
fn the_limit_on_allocations_that_earlier_releases_wrote_is_no_limit_and_is_not_written() {
    let limit = |text| toml::from_str::<Rules>(text).unwrap().allocations;
    assert_eq!(["", "allocations = 4096", "allocations = 4000"].map(limit), [None, None, Some(4_000)]);
    assert!(!toml::to_string(&Rules::default()).unwrap().contains("allocations ="));
}

#[test]
fn a_peer_is_a_network_or_one_address() {
    let peers = |text| {
        toml::from_str::<Rules>(&format!("allow_peers = ['{text}']")).map(|it| it.allow_peers[0].to_string())
    };
    assert_eq!(
        ["10.0.0.1", "10.0.0.0/8", "fd00::1"].map(|it| peers(it).unwrap()),
        ["10.0.0.1/32", "10.0.0.0/8", "fd00::1/128"]
    );
    assert!(peers("10.0.0.1-10.0.0.9").unwrap_err().to_string().contains("neither an address nor a network"));
}
