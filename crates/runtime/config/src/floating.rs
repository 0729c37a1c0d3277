//! The `[floating]` table.

use std::net::IpAddr;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};

/// How a relay's floating addresses move. On one Ethernet segment with one router, nothing need be set.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct FloatingConfig {
    /// Every router by which clients reach the site. By default they are the gateways of the host's default routes.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub routers: Vec<IpAddr>,
    /// A program that brings an address to this host, in place of ARP. Its arguments are that address and the host's own.
    pub hook: Option<PathBuf>,
    /// Only the lab sets this, so that its emulated network moves the addresses, and the relay needs no rights.
    pub emulated: Option<Emulated>,
}

/// The UDP ports by which a relay and the lab's router reach each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Emulated {
    /// The relay's.
    pub port: u16,
    /// The router's.
    pub router_port: u16,
}
