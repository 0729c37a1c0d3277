//! What a relay knows of the world: the directory, the link state, and the paths that follow from them.

use std::sync::Arc;

use routing::{Planner, SiteBandwidthModel, Table, Topology, Tree};
use wire::{CallId, CellId, Directory, Instant, Lane, LaneId, Path, Rate, RelayId, SiteId, Span, VideoRate};

use crate::{Policy, TICK};

/// So many idle links are reviewed for each tick, on average, however many sites there are.
const LINKS_FOR_EACH_TICK: u64 = 25;

pub struct View {
    pub me: RelayId,
    pub lane: Lane,
    pub directory: Arc<Directory>,
    /// The relay has just started, and its directory may be out of date.
    pub is_catching_up: bool,
    /// After this it starts no call, since it may have missed a directory.
    pub current_until: Instant,
    pub policy: Policy,
    pub table: Table,
    /// What this lane may send in all: its share of the relay's rate.
    pub rate: Rate,
    /// The bandwidth model of this site, with this lane's share of each relay.
    pub bandwidth_model: SiteBandwidthModel,
    /// That share, as a multiple of an even one; and the rate and the model that an even one gives.
    pub share: f64,
    even: (Rate, SiteBandwidthModel),
    topology: Topology,
    signal_paths: Cached,
}

/// Paths that hold for one version of the table.
#[derive(Default)]
pub struct Cached(Option<(u64, Tree)>);

impl Cached {
    pub fn get(&mut self, table: &Table, grow: impl FnOnce() -> Tree) -> &Tree {
        self.0.take_if(|(version, _)| *version != table.version());
        &self.0.get_or_insert_with(|| (table.version(), grow())).1
    }
}

impl View {
    /// Whether its lease shows that it has been in touch with half of the fleet's voters `since` then.
    pub fn has_quorum_since(&self, since: Instant) -> bool {
        self.current_until > since + wire::DIRECTORY_LEASE
    }

    /// Makes an empty view, which must then [follow](Self::follow) the same `directory`.
    pub fn new(me: RelayId, lane: Lane, directory: Arc<Directory>, policy: Policy) -> Self {
        let (table, rate, bandwidth_model, signal_paths) = Default::default();
        Self {
            me,
            lane,
            topology: Topology::new(directory.clone()),
            directory,
            is_catching_up: false,
            current_until: Instant::NEVER,
            policy,
            table,
            rate,
            bandwidth_model,
            share: 1.0,
            even: Default::default(),
            signal_paths,
        }
    }

    /// Follows a directory with other sites or links, whose `topology` and `bandwidth_model` these are.
    pub fn follow(
        &mut self,
        directory: Arc<Directory>,
        topology: Topology,
        bandwidth_model: SiteBandwidthModel,
    ) {
        self.table.grow(directory.sites.last_key_value().map_or(0, |(last, _)| last.index() + 1));
        let rate = directory.member(self.me).map_or(self.even.0, |me| me.rate / self.lanes());
        (self.directory, self.topology, self.even) = (directory, topology, (rate, bandwidth_model));
        self.set_share(self.share);
    }

    /// Follows a directory that has the same sites and links.
    pub fn amend(&mut self, directory: Arc<Directory>) {
        if directory.drained != self.directory.drained {
            self.table.touch();
        }
        self.topology.amend(directory.clone());
        self.directory = directory;
    }

    pub fn set_share(&mut self, share: f64) {
        (self.share, (self.rate, self.bandwidth_model)) = (share, self.even);
        (self.rate, self.bandwidth_model.each) =
            (self.rate.scaled(share), self.bandwidth_model.each.scaled(share));
    }

    pub fn id(&self) -> LaneId {
        LaneId { relay: self.me, lane: self.lane }
    }

    /// How long the review of a link may wait while nothing happens on it. In a fleet of a few dozen sites it does not.
    pub fn idle_review(&self) -> Span {
        TICK * (self.table.lsas().len() as u64 / LINKS_FOR_EACH_TICK)
    }

    /// The time that a relay which has just started is given to connect its trunks. It is longer if there are many.
    pub fn time_to_connect(&self) -> Span {
        Span::from_secs(2) + self.idle_review() * 20
    }

    /// Whether the operator has drained this relay, or its site.
    pub fn is_drained(&self) -> bool {
        self.directory.drained.has_relay(self.me)
    }

    /// How many lanes this relay has.
    pub fn lanes(&self) -> u64 {
        self.lane.count().into()
    }

    /// The planner for all but the choice of a primary path. It counts price as for a call without video.
    pub fn planner(&self) -> Planner<'_> {
        planner(&self.table, &self.topology, &self.policy)
    }

    /// The planner for a call with this much `video`.
    pub fn planner_for(&self, video: VideoRate) -> Planner<'_> {
        Planner { has_video: video.is_some(), ..self.planner() }
    }

    /// The paths that signals take from here.
    pub fn signal_paths(&mut self) -> &Tree {
        let planner = planner(&self.table, &self.topology, &self.policy);
        self.signal_paths.get(&self.table, || planner.for_signals(self.me.site))
    }

    /// The best path to `site`, or the direct link if none is known to work.
    pub fn path_to(&mut self, site: SiteId) -> Path {
        let direct = Path::new([self.me.site, site]).expect("two sites fit");
        self.signal_paths().path_to(site).unwrap_or(direct)
    }

    /// The store proxy of `cell` to use: the nearest at first, and then each in turn.
    pub fn store_proxy(&mut self, cell: CellId, call: CallId, attempt: u8) -> Option<RelayId> {
        let mut proxies = self.directory.cells.get(&self.directory.cell_named(cell).0)?.proxies.clone();
        let paths = self.signal_paths();
        proxies.retain(|proxy| paths.cost_to(proxy.site).is_some());
        proxies.sort_by_key(|proxy| (paths.cost_to(proxy.site), proxy.weight(call.0)));
        proxies.get(usize::from(attempt) % proxies.len().max(1)).copied()
    }
}

fn planner<'a>(table: &'a Table, topology: &'a Topology, policy: &Policy) -> Planner<'a> {
    let [long_hop_cost, price_weight] = [policy.long_hop_cost_ms, policy.price_ms].map(Span::from_millis_f64);
    Planner { table, topology, long_hop_cost, price_weight, has_video: false }
}
