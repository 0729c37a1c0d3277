//! The server's configuration, given at its start and at each reload.

use std::net::IpAddr;
use std::sync::Arc;

use ipnet::IpNet;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};
use wire::{Directory, RelayId, Secret};

/// All that a server needs to know.
#[derive(Clone)]
pub struct Settings {
    /// The relay that it belongs to. Its IP address in the directory is that of every allocation.
    pub relay: RelayId,
    /// The whole fleet, with all its lanes.
    pub directory: Arc<Directory>,
    /// The relay's fleet secrets. The first signs, and all verify.
    pub fleet_secrets: Vec<Secret>,
    /// The secrets from which the app's backend makes credentials. There are two while one replaces the other.
    pub shared_secrets: Vec<String>,
    /// The operator's choices.
    pub rules: Rules,
}

/// The server's access rules and limits.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Rules {
    /// The name given in challenges.
    pub realm: String,
    /// The first and last relayed port. They must be the same on every relay, which is how one knows
    /// another's allocations.
    pub ports: (u16, u16),
    /// Networks that may be peers although they are private.
    /// There are none by default, since every user could send to them. List only a media server that clients must reach.
    /// See `journal/decisions/operations/switches-that-are-off.md`.
    #[serde(deserialize_with = "networks")]
    pub allow_peers: Vec<IpNet>,
    /// Networks that may not be although they are public.
    #[serde(deserialize_with = "networks")]
    pub deny_peers: Vec<IpNet>,
    /// The most allocations at once. Without it there are as many as there are ports and descriptors for, since a client
    /// that is refused goes to its next server, which may be across a link.
    #[serde(skip_serializing_if = "Option::is_none", deserialize_with = "chosen_limit")]
    pub allocations: Option<usize>,
    /// The most for one user name.
    pub allocations_per_user: usize,
    /// The most overlay calls for one user name: one for each pair of allocations that it uses.
    pub calls_per_user: usize,
    /// How many of those may have capacity reserved for video.
    pub video_calls_per_user: usize,
    /// What one user name may send, and take from peers outside the fleet, in all.
    pub user_mbps: f64,
    /// What all may exchange with peers outside the fleet. It is on top of the relay's capacity in the directory.
    pub direct_mbps: f64,
    /// A user name must bear an issuer's signature, so that no relay can make one.
    /// It is off if absent, since an upgrade would otherwise end every allocation. `meshline fleet` turns it on for new
    /// fleets. Turn it on in others once the backend signs. See
    /// `journal/decisions/operations/safe-defaults-and-typed-files.md`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub signed_names: bool,
}

impl Rules {
    /// The most allocations at one address.
    pub fn allocations_at_an_address(&self) -> usize {
        self.allocations.unwrap_or(usize::MAX).min((self.ports.0..=self.ports.1).len())
    }
}

/// Releases up to 0.3.0 wrote their default of 4,096 into every relay's file, so that number is no choice of the operator's.
fn chosen_limit<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<usize>, D::Error> {
    Ok(Some(usize::deserialize(deserializer)?).filter(|&limit| limit != 4_096))
}

/// An address without a prefix length is one host, as in coturn.
fn networks<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<IpNet>, D::Error> {
    let read = |text: &String| {
        let network = text.parse().ok().or_else(|| text.parse::<IpAddr>().ok().map(IpNet::from));
        network.ok_or_else(|| {
            D::Error::custom(format!("\"{text}\" is neither an address nor a network such as 10.20.0.0/16"))
        })
    };
    Vec::<String>::deserialize(deserializer)?.iter().map(read).collect()
}

impl Default for Rules {
    fn default() -> Self {
        Self {
            realm: "meshline".into(),
            // RFC 8656, section 7.2.
            ports: (49_152, 65_535),
            allow_peers: Vec::new(),
            deny_peers: Vec::new(),
            allocations: None,
            // A browser takes one for each URL, network and connection, and takes more to restart ICE.
            allocations_per_user: 64,
            // Two for each allocation, so that every connection can change its pair at once.
            calls_per_user: 128,
            // A mesh of five people, while an ICE restart doubles its pairs.
            video_calls_per_user: 8,
            // A gallery of video from a conference server.
            user_mbps: 20.0,
            direct_mbps: 200.0,
            signed_names: false,
        }
    }
}
