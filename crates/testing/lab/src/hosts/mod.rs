//! The world's machines: real relay and store processes, and what faults do to them.

mod clock;
mod deploy;
mod disk;
mod host;
mod lanes;
mod places;
mod plain;
mod process;
mod thief;
mod turn;

use std::collections::BTreeMap;

use anyhow::Result;
use emulation::{Act, StoreNode};
use wire::{RelayId, Span};

pub use deploy::Deployment;
pub use host::Host;
pub use places::{Places, RelayPorts};
pub use plain::forward;
pub use process::{own_cpu, tether};

/// Dropping them kills every process.
pub struct Hosts {
    pub relays: BTreeMap<RelayId, Host>,
    pub stores: BTreeMap<StoreNode, Host>,
}

impl Hosts {
    pub fn start(deployment: &Deployment) -> Result<Self> {
        Ok(Self { stores: deployment.start_stores()?, relays: deployment.start_relays()? })
    }

    pub fn relay(&mut self, relay: RelayId) -> &mut Host {
        self.relays.get_mut(&relay).expect("every relay of the world has a host")
    }

    pub fn all(&mut self) -> impl Iterator<Item = &mut Host> {
        self.relays.values_mut().chain(self.stores.values_mut())
    }

    /// Reaps and restarts, and tells of each process that ended although no fault asked it to.
    pub fn tend(&mut self) -> Result<Vec<String>> {
        let mut surprises = Vec::new();
        for host in self.all() {
            if let Some(status) = host.tend()? {
                surprises.push(format!("{} ended ({status}); see {}", host.name, host.log().display()));
            }
        }
        Ok(surprises)
    }

    /// The CPU time of them all, dead ones included.
    pub fn cpu(&mut self) -> Span {
        self.all().map(Host::cpu).sum()
    }
}

impl Drop for Hosts {
    fn drop(&mut self) {
        // All at once, so that none has time to log the others' deaths. Each is then waited for in turn.
        self.all().for_each(|host| host.act(Span::ZERO, Act::Kill));
    }
}
