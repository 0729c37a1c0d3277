//! Resolves a fault's target, such as "the busiest edge", at the moment that the fault starts.

use std::collections::BTreeSet;

use scenario::{CallerHarm, LinkHarm, LinkTarget, RelayTarget, Risk, SiteTarget, StoreTarget, World};
use wire::{Party, RelayId, SiteId};

use super::Witness;
use super::census::{Calls, Census, busiest};
use crate::{Dice, Harm, Workload};

/// What a fault turned out to be aimed at.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Target {
    /// One relay.
    Relay(RelayId),
    /// The link between two sites.
    Link([SiteId; 2]),
    /// The links that share a risk.
    Risk(Risk),
    /// All of a site's relays.
    Site(SiteId),
    /// The links between two sides.
    Sides([Vec<SiteId>; 2]),
    /// Every relay.
    Fleet,
    /// Store nodes.
    Stores(Vec<StoreNode>),
    /// One party of each of these calls, by number.
    Callers(Vec<(u32, Party)>),
}

/// All that is known when a fault starts.
pub(super) struct Aim<'a, W> {
    pub world: &'a World,
    pub census: &'a Census,
    pub workload: &'a Workload,
    /// Relays that another fault has taken out, which would make a poor choice.
    pub out: BTreeSet<RelayId>,
    pub witness: &'a mut W,
    pub dice: Dice,
}

impl<W: Witness> Aim<'_, W> {
    pub fn resolve(&mut self, action: &scenario::Action) -> Option<Target> {
        use scenario::Action::{Callers, CutRisk, Link, Outage, Partition, Relay, Store, Upkeep};
        match *action {
            Relay(target, _) => self.relay(target).map(Target::Relay),
            Link(target, _) => self.link(target).map(Target::Link),
            Outage(SiteTarget::Named(site)) => Some(Target::Site(site)),
            Outage(SiteTarget::Busiest) => {
                let load = |site| (site, self.census.on_relays(|relay| relay.site == site).len());
                busiest(self.world.ids().map(load)).map(Target::Site)
            }
            CutRisk(ref risk) => Some(Target::Risk(risk.clone())),
            Partition(ref sides) => Some(Target::Sides(sides.clone())),
            Upkeep(_) => Some(Target::Fleet),
            Store(target, _) => self.stores(target).map(Target::Stores),
            Callers { group, share, harm } => self.callers(group, share, harm).map(Target::Callers),
        }
    }

    /// The calls whose media `target` is carrying.
    pub fn hit(&self, action: &scenario::Action, target: &Target) -> Calls {
        let on_links = |harm: Harm| self.census.on_links(|from, to| harm.to_link(from, to).is_some());
        match *target {
            Target::Relay(target) => self.census.on_relays(|relay| relay == target),
            Target::Site(site) => self.census.on_relays(|relay| relay.site == site),
            Target::Link(ends) => {
                let one_way = matches!(action, scenario::Action::Link(_, LinkHarm::Cut { one_way: true }));
                on_links(Harm::Link(ends, LinkHarm::Cut { one_way }))
            }
            Target::Risk(ref risk) => on_links(Harm::Risk(risk.clone())),
            Target::Sides(ref sides) => on_links(Harm::Partition(sides.clone())),
            Target::Fleet if action.is_failure() => self.census.on_relays(|_| true),
            Target::Fleet | Target::Stores(_) => Calls::default(),
            Target::Callers(ref parties) => {
                Calls { unseen: parties.iter().map(|party| party.0).collect(), ..Calls::default() }
            }
        }
    }

    fn relay(&mut self, target: RelayTarget) -> Option<RelayId> {
        let running = self.world.relays().filter(|relay| !self.out.contains(relay));
        let loads = |own| self.census.relay_loads(own).filter(|(relay, _)| !self.out.contains(relay));
        match target {
            RelayTarget::Named(relay) => Some(relay),
            RelayTarget::Any => self.dice.pick(&running.collect::<Vec<_>>()),
            RelayTarget::AnyAt(site) => {
                self.dice.pick(&running.filter(|r| r.site == site).collect::<Vec<_>>())
            }
            RelayTarget::BusiestEdge => busiest(loads(true)),
            RelayTarget::BusiestTransit => busiest(loads(false)),
        }
    }

    fn link(&mut self, target: LinkTarget) -> Option<[SiteId; 2]> {
        match target {
            LinkTarget::Between(ends) => Some(ends),
            LinkTarget::Any => {
                self.dice.pick(&self.census.link_loads().map(|load| load.0).collect::<Vec<_>>())
            }
            LinkTarget::Busiest => busiest(self.census.link_loads()),
        }
    }

    /// `leader` and `any` mean one node of one cell, so that the fault is a single failure.
    fn stores(&mut self, target: StoreTarget) -> Option<Vec<StoreNode>> {
        let cells = &self.world.stores;
        let nodes = |cell: usize| (0..cells[cell].len()).map(move |node| StoreNode { cell, node });
        let all: Vec<_> = (0..cells.len()).flat_map(nodes).collect();
        let any = self.dice.pick(&all)?;
        Some(match target {
            StoreTarget::Leader => vec![StoreNode { node: self.witness.leader(any.cell)?, ..any }],
            StoreTarget::Any => vec![any],
            StoreTarget::All => all,
        })
    }

    /// Exactly the share asked for, rounded up, in order of number.
    fn callers(&mut self, group: usize, share: f64, harm: CallerHarm) -> Option<Vec<(u32, Party)>> {
        let calls = self.workload.live().filter(|call| call.group == group);
        let mut hash_buckets: Vec<_> = calls.map(|call| (self.dice.bits(), call.number)).collect();
        hash_buckets.sort_unstable();
        hash_buckets.truncate((hash_buckets.len() as f64 * share).ceil() as usize);
        let party = |hash_bucket: u64| {
            if hash_bucket & 1 == 0 || matches!(harm, CallerHarm::Access(_)) { Party::A } else { Party::B }
        };
        let mut chosen: Vec<_> =
            hash_buckets.into_iter().map(|(hash_bucket, number)| (number, party(hash_bucket))).collect();
        chosen.sort_unstable();
        (!chosen.is_empty()).then_some(chosen)
    }
}

/// One node of one store cell, both by index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct StoreNode {
    /// The cell.
    pub cell: usize,
    /// The node.
    pub node: usize,
}
