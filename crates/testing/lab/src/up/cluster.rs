//! `cluster.json`: how outside programs find a running world.

use std::net::SocketAddr;
use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::Store;
use crate::hosts::Hosts;
use crate::world::World;

/// A running world, as seen from outside.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cluster {
    /// The dashboard's URL.
    pub dashboard: String,
    /// Every relay, running or not.
    pub relays: Vec<RelayEntry>,
    /// The shared secret of TURN's time-limited credentials.
    pub turn_secret: String,
    /// What stores control messages.
    pub store: Store,
    /// The store nodes.
    pub stores: Vec<StoreEntry>,
}

/// One relay.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RelayEntry {
    /// Such as `london/0`.
    pub name: String,
    /// Its site's name.
    pub site: String,
    /// Its latest process.
    pub pid: u32,
    /// Whether that process still exists.
    pub running: bool,
    /// What it advertises. Whoever sends there is treated as a caller at the relay's own site.
    pub address: SocketAddr,
    /// The URL of its admin API.
    pub admin: String,
    /// Its TURN server.
    pub turn: SocketAddr,
}

/// One store node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoreEntry {
    /// Its cell, its number there and its site.
    pub name: String,
    /// Its latest process, which leads a process group that has its etcd in it.
    pub pid: u32,
    /// Whether that process still exists.
    pub running: bool,
}

impl Cluster {
    /// Its name in a lab's folder.
    pub const FILE: &str = "cluster.json";

    pub(super) fn of(world: &World, hosts: &Hosts) -> Self {
        let addresses = &world.network.addresses;
        let relays = hosts.relays.iter().map(|(&relay, host)| RelayEntry {
            name: host.name.clone(),
            site: world.scenario.world.name(relay.site).into(),
            pid: host.pid(),
            running: host.is_up(),
            address: addresses.advertised(relay, 0),
            admin: addresses.admin_url(relay),
            turn: addresses.turn(relay),
        });
        let stores = hosts.stores.values();
        let stores =
            stores.map(|host| StoreEntry { name: host.name.clone(), pid: host.pid(), running: host.is_up() });
        Self {
            dashboard: format!("http://{}", addresses.dashboard()),
            relays: relays.collect(),
            turn_secret: world.fleet.turn_secret().into(),
            store: world.options.store,
            stores: stores.collect(),
        }
    }

    /// A reader finds the old file or the new one, never half of one.
    pub(super) fn write(&self, dir: &Path) -> std::io::Result<()> {
        let draft = dir.join("hosts").join(Self::FILE);
        std::fs::write(&draft, serde_json::to_string_pretty(self)? + "\n")?;
        std::fs::rename(draft, dir.join(Self::FILE))
    }
}
