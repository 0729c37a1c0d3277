//! Sharding: which parties one host plays, and which relays it watches.

use anyhow::{Context, Result};
use emulation::Call;
use scenario::World;
use wire::{Directory, SiteId};

/// One of several equal shares of what is at some sites.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Shard {
    /// None means all.
    sites: Vec<SiteId>,
    index: u32,
    count: u32,
    /// A party goes by the number of its first edge, and not by its call's. Every host must have the same directory.
    follows_edges: bool,
}

impl Shard {
    /// The `share`, written `I/N` and counted from 0, of the `sites` that are named, or else of all.
    pub fn new(world: &World, sites: &[String], share: &str) -> Result<Self> {
        let find =
            |name: &String| world.find(name).with_context(|| format!("the scenario has no site {name}"));
        let numbers =
            share.split_once('/').and_then(|(index, count)| index.parse().ok().zip(count.parse().ok()));
        let (index, count) = numbers
            .filter(|(index, count)| index < count)
            .with_context(|| format!("`{share}` is no shard: those of three hosts are 0/3, 1/3 and 2/3"))?;
        Ok(Self { sites: sites.iter().map(find).collect::<Result<_>>()?, index, count, follows_edges: false })
    }

    /// One of `count` shares of the relays at some `sites`, with the parties that try those relays first.
    pub(crate) fn beside_edges(sites: Vec<SiteId>, index: u32, count: u32) -> Self {
        Self { sites, index, count, follows_edges: true }
    }

    /// Whether it has the party of a `call` that is at `home`.
    pub(super) fn has_party(&self, directory: &Directory, call: &Call, home: SiteId) -> bool {
        let edge = (self.follows_edges && self.sites.contains(&home))
            .then(|| directory.edges_for(home, call.id()).next())
            .flatten();
        self.has(home, edge.map_or(call.number, |edge| edge.index.into()))
    }

    /// Whether it has the call's party, or the relay, that is at `site` and has this number.
    pub(super) fn has(&self, site: SiteId, number: u32) -> bool {
        (self.sites.is_empty() || self.sites.contains(&site)) && number % self.count == self.index
    }

    pub(super) fn name(&self, world: &World) -> String {
        let place = match self.sites[..] {
            [] => "all sites".into(),
            [site] => world.name(site).into(),
            [first, ..] => format!("{} sites from {}", self.sites.len(), world.name(first)),
        };
        format!("{}/{} of {place}", self.index, self.count)
    }
}
