//! What follows from a directory for one lane. It takes milliseconds for a large fleet, so a shell may work it out on
//! another thread.

use std::sync::Arc;

use routing::{Gateways, SiteBandwidthModel, Topology};
use wire::{Directory, LaneId, Member, Rate, RelayId, SiteId};

pub struct Layout {
    pub topology: Topology,
    /// The model of this site, with an even share of each relay for this lane.
    pub bandwidth_model: SiteBandwidthModel,
    /// Indexed by far site.
    pub links: Vec<LinkLayout>,
}

#[derive(Default)]
pub struct LinkLayout {
    pub near: Gateways,
    /// The far gateways that this relay faces.
    pub far: Gateways,
    pub capacity: Rate,
    /// The bandwidth that each far gateway can reserve, if all relays of the far site are gateways.
    pub far_capacity: Option<Rate>,
}

impl Layout {
    pub fn new(directory: &Arc<Directory>, LaneId { relay: me, lane }: LaneId) -> Self {
        let model = |site| SiteBandwidthModel::of(directory, site).for_lane(lane.count());
        let link = |site| {
            let near = Gateways::of(directory, me.site, site);
            let rank = near.ranked.iter().position(|&near| near == me);
            let far = Gateways::of(directory, site, me.site).facing(rank.unwrap_or(0));
            let far_capacity = far.whole_site.then(|| model(site).each);
            LinkLayout { near, far, capacity: directory.capacity(me.site, site), far_capacity }
        };
        let sites = directory.sites.last_key_value().into_iter().flat_map(|(last, _)| 0..=last.0).map(SiteId);
        Self {
            topology: Topology::new(directory.clone()),
            bandwidth_model: model(me.site),
            links: sites
                .map(|site| if site == me.site { LinkLayout::default() } else { link(site) })
                .collect(),
        }
    }
}

/// A relay that a new directory adds, removes or alters.
pub struct RelayChange {
    pub relay: RelayId,
    pub old: Option<Member>,
    pub new: Option<Member>,
}

impl RelayChange {
    pub fn between(old: &Directory, new: &Directory) -> Vec<Self> {
        let all = old.relays().chain(new.relays().filter(|&it| old.member(it).is_none()));
        let change = |relay| Self { relay, old: old.member(relay).cloned(), new: new.member(relay).cloned() };
        all.filter(|&it| old.member(it) != new.member(it)).map(change).collect()
    }

    /// Whether this `part` of its entry differs, or only one directory has it.
    pub fn alters<T: PartialEq>(&self, part: impl Fn(&Member) -> T) -> bool {
        self.old.as_ref().map(&part) != self.new.as_ref().map(&part)
    }

    /// Whether it was removed, or has another key.
    pub fn loses_key(&self) -> bool {
        self.old.is_some() && self.alters(|it| it.exchange_key)
    }
}
