//! One link out of this site, as one relay sees it.

use routing::{Gateways, SiteBandwidthModel};
use trunk::Quality;
use wire::{Instant, Rate, RelayId, SiteId};

use super::Bandwidth;
use super::round_robin::RoundRobin;
use crate::neighbours::{Neighbours, Tier};
use crate::view::{Cached, View};

/// How many different detours a link's traffic is spread over.
pub(crate) const DETOURS: usize = 4;

#[derive(Default)]
pub(crate) struct Link {
    pub near: Gateways,
    pub far: Gateways,
    pub capacity: Rate,
    /// How many lanes this relay has.
    lanes: u8,
    /// The bandwidth that each far gateway can reserve, if all relays of the far site are gateways.
    pub(super) far_capacity: Rate,
    /// Whether this relay is one of its gateways.
    pub is_served: bool,
    /// Created on first use, since most links of a large network never carry a call.
    pub bandwidth: Option<Box<Bandwidth>>,
    pub(super) choice: Choice,
    pub(super) doubted_since: Option<Instant>,
    pub(super) detours: Option<Box<[Cached; DETOURS]>>,
}

impl Link {
    pub(super) fn follow(&mut self, view: &View, far: SiteId) {
        let (directory, me) = (&*view.directory, view.me);
        self.lanes = view.lane.count();
        if far != me.site {
            self.near = Gateways::of(directory, me.site, far);
            let rank = self.near.ranked.iter().position(|&near| near == me);
            self.far = Gateways::of(directory, far, me.site).facing(rank.unwrap_or(0));
            self.capacity = directory.capacity(me.site, far);
            if self.far.whole_site {
                self.far_capacity = SiteBandwidthModel::of(directory, far).for_lane(self.lanes).each;
            }
            self.is_served = rank.is_some() && !self.far.ranked.is_empty();
            self.bandwidth.take_if(|_| !self.is_served);
            self.bandwidth.iter_mut().for_each(|bandwidth| bandwidth.set_capacity(self.capacity));
            self.reconsider();
        }
    }

    pub(super) fn siblings(&self) -> &[RelayId] {
        &self.choice.siblings
    }

    /// How many of the siblings are carrying a part of its traffic.
    pub fn active_siblings(&self) -> usize {
        self.choice.near.len().saturating_sub(1)
    }

    /// Its bandwidth, if this relay is one of its gateways.
    pub fn bandwidth(&mut self) -> Option<&mut Bandwidth> {
        let new = || Box::new(Bandwidth::new(self.capacity, self.lanes));
        self.is_served.then(|| &mut **self.bandwidth.get_or_insert_with(new))
    }

    /// Whether it is taken to carry less than its configured capacity.
    pub fn is_limited(&self) -> bool {
        self.bandwidth.as_ref().is_some_and(|bandwidth| bandwidth.is_limited())
    }

    /// Whether this gateway sends the calls in this hash `bucket` round it.
    pub fn diverts(&self, bucket: u8) -> bool {
        self.bandwidth.as_ref().is_some_and(|bandwidth| bucket < bandwidth.diverted_percent())
    }
}

/// The trunks to the `far` gateways that have a session.
pub(super) fn trunks(far: &Gateways, neighbours: &Neighbours) -> impl Iterator<Item = Quality> + Clone {
    far.ranked.iter().filter_map(|&far| neighbours.quality(far))
}

/// The gateways in use, cached so that forwarding a packet reads no trunk's state.
#[derive(Default)]
pub(super) struct Choice {
    pub(super) until: Instant,
    pub near: Vec<RelayId>,
    pub(super) far: Vec<RelayId>,
    /// Far gateways that are healthy enough to be sent the packets addressed to them.
    pub(super) sound: Vec<RelayId>,
    pub far_tier: Tier,
    /// The hop is long, and the far gateways have the capacity to pass braided packets on to each other.
    pub(super) is_braided: bool,
    pub(super) round_robin: RoundRobin,
    /// When the last far gateway was, or will be, declared dead.
    pub cut_at: Option<Instant>,
    /// The other gateways at this end, except those that have been declared dead.
    pub siblings: Vec<RelayId>,
    /// This relay's place among the near gateways, if each of them keeps to one far gateway.
    pub(super) partner: Option<usize>,
}
