//! A scenario as it is written. Build one and print it to generate a scenario.

#![expect(missing_docs, reason = "each field is the key of the same name in docs/test/scenarios.md")]

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Discipline;

/// A whole file. It displays as TOML.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct File {
    #[serde(default)]
    pub seed: u64,
    pub duration_s: f64,
    pub world: World,
    #[serde(default, skip_serializing_if = "toml::Table::is_empty")]
    pub policy: toml::Table,
    #[serde(default, rename = "access", skip_serializing_if = "Vec::is_empty")]
    pub profiles: Vec<Access>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub calls: Vec<Calls>,
    #[serde(default, rename = "fault", skip_serializing_if = "Vec::is_empty")]
    pub faults: Vec<Fault>,
    #[serde(default, rename = "stall", skip_serializing_if = "Vec::is_empty")]
    pub stalls: Vec<Stall>,
    #[serde(default, skip_serializing_if = "toml::Table::is_empty")]
    pub expect: toml::Table,
}

impl fmt::Display for File {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&toml::to_string(self).map_err(|_| fmt::Error)?)
    }
}

/// `[world]`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct World {
    pub sites: Names,
    pub relays_per_site: u8,
    pub floating_addresses: Option<u8>,
    pub relay_mbps: f64,
    pub link_mbps: f64,
    pub loss_percent: Option<f64>,
    pub jitter_ms: Option<f64>,
    pub queue: Option<Discipline>,
    pub queue_ms: Option<f64>,
    pub access_ms: Option<f64>,
    pub lanes: Option<u8>,
    pub core_share: Option<f64>,
    pub host_scale: Option<f64>,
    pub most_weight: Option<f64>,
    pub stores: Option<Vec<Vec<String>>>,
    #[serde(default, rename = "link", skip_serializing_if = "Vec::is_empty")]
    pub links: Vec<Link>,
    #[serde(default, rename = "site", skip_serializing_if = "Vec::is_empty")]
    pub site_overrides: Vec<Site>,
}

/// `[[world.link]]`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Link {
    pub between: Names,
    pub rtt_ms: Option<f64>,
    pub mbps: Option<f64>,
    pub loss_percent: Option<f64>,
    pub queue: Option<Discipline>,
    pub queue_ms: Option<f64>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub risks: Vec<String>,
    pub price: Option<f64>,
}

/// `[[world.site]]`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Site {
    pub name: String,
    pub relays: Option<u8>,
    pub relay_mbps: Option<f64>,
    /// How many of its last relays the directory lists as drained.
    pub drained: Option<u8>,
    /// The lanes of its relays, in order. A list that is too short is repeated.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub lanes: Vec<u8>,
}

/// `[[access]]`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Access {
    pub name: String,
    pub delay_ms: Option<f64>,
    pub jitter_ms: Option<f64>,
    pub loss_percent: Option<f64>,
    pub burst_ms: Option<f64>,
    pub stall_ms: Option<f64>,
    pub stall_every_s: Option<f64>,
    pub up_mbps: Option<f64>,
    pub down_mbps: Option<f64>,
    pub queue: Option<Discipline>,
    pub queue_ms: Option<f64>,
    pub mtu: Option<u16>,
    pub trace: Option<String>,
}

/// `[[calls]]`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Calls {
    pub name: String,
    pub count: u32,
    pub from: Names,
    pub to: Names,
    pub video_share: Option<f64>,
    pub start_s: Option<f64>,
    pub ramp_s: Option<f64>,
    pub mean_length_s: Option<f64>,
    pub control_per_s: Option<f64>,
    pub client: Option<Client>,
    pub transport: Option<Transport>,
    pub video_mbps: Option<f64>,
    pub video_from_s: Option<f64>,
    pub ignores_rate: Option<bool>,
    pub deadline_ms: Option<wire::Deadline>,
    pub access: Option<String>,
    pub far_access: Option<String>,
    pub guessed_from: Option<String>,
    pub guessed_to: Option<String>,
    pub on_gateways: Option<bool>,
}

/// `[[fault]]`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub at_s: Option<f64>,
    pub kind: String,
    pub target: Option<Names>,
    pub for_s: Option<f64>,
    pub repeat: Option<u16>,
    pub every_s: Option<f64>,
    pub same_target: Option<bool>,
    pub disk: Option<String>,
    pub loss_percent: Option<f64>,
    pub offset_s: Option<f64>,
    pub one_way: Option<bool>,
    pub from: Option<String>,
    pub direction: Option<String>,
    pub burst_ms: Option<f64>,
    pub add_delay_ms: Option<f64>,
    pub jitter_ms: Option<f64>,
    pub reorder_percent: Option<f64>,
    pub duplicate_percent: Option<f64>,
    pub corrupt_percent: Option<f64>,
    pub flows_percent: Option<f64>,
    pub mtu: Option<u16>,
    pub mbps: Option<f64>,
    pub load_share: Option<f64>,
    pub core_share: Option<f64>,
    pub queue: Option<Discipline>,
    pub queue_ms: Option<f64>,
    pub sides: Option<Vec<Names>>,
    pub share: Option<f64>,
    pub profile: Option<String>,
}

/// `[[stall]]`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Stall {
    pub of: Stalled,
    pub every_s: f64,
    pub longest_ms: f64,
}

/// One name, or a list of them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged, expecting = "expected a name in quotes, or a list of names")]
pub enum Names {
    One(String),
    Many(Vec<String>),
}

impl Names {
    /// The names, however they were written.
    pub fn as_slice(&self) -> &[String] {
        match self {
            Self::One(name) => std::slice::from_ref(name),
            Self::Many(names) => names,
        }
    }

    /// The name, if there is exactly one.
    pub fn single(&self) -> Option<&str> {
        match self.as_slice() {
            [name] => Some(name),
            _ => None,
        }
    }
}

impl Default for Names {
    fn default() -> Self {
        Self::Many(Vec::new())
    }
}

impl From<&str> for Names {
    fn from(name: &str) -> Self {
        Self::One(name.into())
    }
}

impl<S: Into<String>> FromIterator<S> for Names {
    fn from_iter<I: IntoIterator<Item = S>>(names: I) -> Self {
        Self::Many(names.into_iter().map(Into::into).collect())
    }
}

/// The software that a party runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Client {
    /// Meshline's own library.
    #[default]
    Library,
    /// A WebRTC client that knows nothing of Meshline.
    Webrtc,
    /// The same, with only the minting service's TURN servers.
    Turn,
}

/// What a stock client's network lets through.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Transport {
    /// UDP, which it prefers, and TCP.
    #[default]
    Udp,
    /// TCP alone.
    Tcp,
}

/// What a stall stops.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Stalled {
    /// One relay.
    Relay,
    /// Up to some hundreds of one site's callers, as if they shared a thread.
    Callers,
    /// The delivery of all that one site's relays send to other relays.
    Network,
    /// All of these everywhere, as when one machine runs the whole world.
    Everything,
}
