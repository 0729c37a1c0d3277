//! What the admin API says of a relay's floating addresses.

use std::net::IpAddr;

use floating::Role;
use serde::{Deserialize, Serialize};
use wire::{Directory, Floating, RelayId};

/// A relay's floating addresses.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct FloatingReport {
    /// Each that it may hold.
    pub addresses: Vec<AddressReport>,
    /// Why it can't serve one of them, or any.
    pub problem: Option<String>,
    /// What has happened to them so far.
    pub counters: FloatingCounters,
}

/// One floating address, as one relay sees it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AddressReport {
    /// The address.
    pub address: Floating,
    /// What this relay is to it: one of [`ROLES`].
    pub role: String,
    /// Whether the directory lists it on this relay.
    pub is_own: bool,
    /// The relay that has its lease, as far as this one has heard.
    pub holder: Option<String>,
    /// The relay that would take over. Only that and the holder know.
    pub heir: Option<String>,
    /// How many allocations and parties are at it.
    pub clients: usize,
    /// The routers through which this relay does not reach itself.
    pub silent_routers: Vec<IpAddr>,
}

/// It serves the address; it would take over; it is being sent the clients' state; or none of those.
pub const ROLES: [&str; 4] = ["holder", "heir", "filling", "spare"];

/// Totals over all of a relay's floating addresses.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, documented::DocumentedFields,
)]
#[serde(default)]
pub struct FloatingCounters {
    /// Times that this relay asked the network for an address, with repeats.
    pub claims: u64,
    /// Claims whose hook failed.
    pub failed_hooks: u64,
    /// Addresses taken over with their clients.
    pub inherited: u64,
    /// Addresses taken with no clients: at a site's start, or because no heir was ready.
    pub begun_empty: u64,
    /// Addresses given up.
    pub given_up: u64,
    /// Times that a lease ran out here.
    pub lapses: u64,
    /// Heirs that were given up or replaced.
    pub dismissed: u64,
    /// Datagrams that were malformed, or not a sibling's.
    pub rejected: u64,
}

impl FloatingCounters {
    pub(super) fn new(counters: floating::Counters, failed_hooks: u64) -> Self {
        let floating::Counters { claims, inherited, begun_empty, ended, lapses, dismissed, rejected, .. } =
            counters;
        Self { claims, failed_hooks, inherited, begun_empty, given_up: ended, lapses, dismissed, rejected }
    }
}

impl AddressReport {
    pub(super) fn new(status: floating::Status, me: RelayId, directory: &Directory) -> Self {
        let role = match status.role {
            Role::Holder => ROLES[0],
            Role::Heir => ROLES[1],
            Role::Filling => ROLES[2],
            Role::Spare => ROLES[3],
        };
        Self {
            address: status.floating,
            role: role.into(),
            is_own: directory.member(me).is_some_and(|it| it.floating.contains(&status.floating)),
            holder: status.holder.map(|it| directory.relay_name(it)),
            heir: status.heir.map(|it| directory.relay_name(it)),
            clients: status.records,
            silent_routers: status.silent_routers,
        }
    }

    /// Whether this relay serves it.
    pub fn is_held(&self) -> bool {
        self.role == ROLES[0]
    }

    /// Whether this relay serves it, and no sibling could take over.
    pub fn lacks_heir(&self) -> bool {
        self.is_held() && self.heir.is_none()
    }
}

impl FloatingReport {
    /// The routers through which the relay does not reach itself.
    pub fn silent_routers(&self) -> std::collections::BTreeSet<IpAddr> {
        self.addresses.iter().flat_map(|it| it.silent_routers.iter().copied()).collect()
    }

    /// What is wrong, in words.
    pub fn troubles(&self) -> Vec<String> {
        let mut troubles = Vec::from_iter(self.problem.clone());
        let routers = self.silent_routers().into_iter();
        troubles.extend(routers.map(|it| format!("its probes do not come back through the router {it}")));
        for AddressReport { address, holder, .. } in &self.addresses {
            troubles.extend(holder.is_none().then(|| format!("no relay is known to hold {address}")));
        }
        let alone = self.addresses.iter().filter(|it| it.lacks_heir());
        troubles.extend(
            alone.map(|it| format!("{} has no heir, so its calls would end with this relay", it.address)),
        );
        troubles
    }
}
