//! The handle to a running world, through which faults are started and calls are placed.

use std::fmt;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{Sender, channel};

use anyhow::{Context, Result};
use check::{Struck, Target};
use parking_lot::Mutex;
use scenario::Fault;
use serde::{Deserialize, Serialize};
use wire::{Credential, Deadline, Directory, SiteId, VideoRate};

use super::Cluster;
use crate::addresses::relay_ip;
use crate::world::World;

/// The means to use a running world, from any thread.
#[derive(Clone)]
pub struct Handle {
    pub(super) world: Arc<World>,
    pub(super) cluster: Arc<Mutex<Cluster>>,
    pub(super) wishes: Sender<Wish>,
}

/// A fault with its repeats, and where to say what the first of them struck.
pub(super) struct Wish(pub Vec<Fault>, pub Sender<Option<Struck>>);

/// A fault that has begun.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Blow {
    /// Its `kind`.
    pub kind: String,
    /// The relay or sites that it struck.
    pub target: String,
    /// The numbers of the lab's own calls that it hit.
    pub calls_hit: Vec<u32>,
}

impl fmt::Display for Blow {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(format!("{} {}", self.kind, self.target).trim_end())
    }
}

impl Handle {
    /// The relays as they are now, and the world's addresses and TURN secret.
    pub fn cluster(&self) -> Cluster {
        self.cluster.lock().clone()
    }

    /// The lab's folder.
    pub fn dir(&self) -> &Path {
        &self.world.options.dir
    }

    /// What the relays were told of each other.
    pub fn directory(&self) -> &Arc<Directory> {
        &self.world.fleet.directory
    }

    /// Where its dashboard listens.
    pub fn dashboard_address(&self) -> SocketAddr {
        self.world.network.addresses.dashboard()
    }

    /// Starts a fault, written as `kind = "cut", target = ["a", "b"], for_s = 2`. It returns once the fault
    /// has begun, with what it struck.
    pub fn fault(&self, line: &str) -> Result<Blow> {
        let scenario = &self.world.scenario;
        let starts = scenario.parse_fault(line)?;
        let kind = starts.first().context("the fault never starts: make `repeat` at least 1")?.action.kind();
        let (reply, struck) = channel();
        let struck = self.wishes.send(Wish(starts, reply)).ok().and_then(|()| struck.recv().ok());
        let Struck { target, hit, .. } = struck.context("the lab has stopped")?.with_context(|| {
            format!("the target of the {kind} resolved to nothing; place calls first, or name a target")
        })?;
        let names = |sites: &[SiteId]| {
            sites.iter().map(|&site| scenario.world.name(site)).collect::<Vec<_>>().join(" ")
        };
        let target = match target {
            Target::Relay(relay) => scenario.world.relay_name(relay),
            Target::Link(ends) => names(&ends),
            Target::Site(site) => names(&[site]),
            Target::Stores(sites) => names(&sites),
            Target::AsWritten => String::new(),
        };
        Ok(Blow { kind: kind.into(), target, calls_hit: hit })
    }

    /// The credentials of a new call's parties, whose traffic will come from the two sites. They may be web `pages`.
    pub fn call(
        &self,
        from: &str,
        to: &str,
        video: VideoRate,
        deadline: Deadline,
        pages: bool,
    ) -> Result<[Credential; 2]> {
        let homes = [self.site(from)?, self.site(to)?];
        let random = daemon::secrets::random().0;
        let name = format!("lab-{:016x}", u64::from_be_bytes(std::array::from_fn(|index| random[index])));
        let (issuer, minted) = (&self.world.fleet.issuer, self.world.mint(&name, video, homes));
        let mut credentials = minted.map(|it| issuer.first(issuer.with_deadline(it, deadline), pages));
        for (credential, home) in credentials.iter_mut().zip(homes) {
            for edge in &mut credential.edges {
                edge.address.set_ip(relay_ip(edge.id, Some(home)).into());
                // No browser would trust a lab's certificate.
                edge.web = Some(format!("ws://{}", self.world.network.addresses.web(edge.id)));
            }
        }
        Ok(credentials
            .map(|credential| credential.with_ice(&self.world.fleet.ice_key(), &self.world.fleet.issuer)))
    }

    fn site(&self, name: &str) -> Result<SiteId> {
        let world = &self.world.scenario.world;
        let known = || world.ids().map(|site| world.name(site)).collect::<Vec<_>>().join(", ");
        world.find(name).with_context(|| format!("this world has no site \"{name}\"; use one of {}", known()))
    }
}
