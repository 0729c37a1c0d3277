//! The emulated wide-area network. `emulation` decides each datagram's fate; this module delays or drops the real one.

mod batch;
mod entrance;
mod externals;
mod message;
mod pace;
mod socket;
mod switch;
mod tunnel;
mod wheel;

use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::sync::atomic::{AtomicBool, AtomicU8, Ordering};

use emulation::{Change, SiteNet, StoreNode};
use parking_lot::{Mutex, MutexGuard};
use scenario::{Scenario, World};
use wire::{Instant, RelayId, SiteId};

pub use batch::{Batch, Ends};
pub use entrance::{Entrance, Trip};
pub use pace::{ACCURACY, Pace};
pub use socket::{Arrival, Socket};
pub use switch::Switch;
pub use tunnel::Tunnels;
pub use wheel::{Slot, Wheel};

use crate::addresses::{Addresses, Name, floating_number};
use externals::ExternalCallers;

/// What the threads that carry traffic have in common.
pub struct Network {
    pub addresses: Addresses,
    /// How the switches have kept up.
    pub switches_pace: Mutex<Pace>,
    /// The store nodes whose hosts are down.
    pub dark: Mutex<BTreeSet<StoreNode>>,
    /// The relays whose hosts are.
    pub crashed: Mutex<BTreeSet<RelayId>>,
    world: World,
    /// Whether it is past time 0.
    has_begun: AtomicBool,
    /// Each site's queues and outgoing links. Traffic reaches them through an [`Entrance`].
    sites: Vec<Mutex<SiteNet>>,
    externals: Mutex<ExternalCallers>,
    /// For each floating address, its site and the number of the relay that last claimed it.
    holders: Vec<(SiteId, AtomicU8)>,
}

impl Network {
    /// Each floating address begins at its usual holder.
    pub fn new(scenario: &Scenario, addresses: Addresses, holders: &[RelayId]) -> Self {
        Self {
            addresses,
            switches_pace: Mutex::default(),
            dark: Mutex::default(),
            crashed: Mutex::default(),
            has_begun: AtomicBool::new(false),
            world: scenario.world.clone(),
            sites: scenario.world.ids().map(|site| Mutex::new(SiteNet::new(scenario, site))).collect(),
            externals: Mutex::default(),
            holders: holders.iter().map(|it| (it.site, it.index.into())).collect(),
        }
    }

    pub fn has(&self, relay: RelayId) -> bool {
        self.has_site(relay.site) && relay.index < self.world.site(relay.site).relays
    }

    /// The relay that gets what is sent to `ip`, which may be a floating address.
    pub fn relay_at(&self, ip: Ipv4Addr) -> Option<RelayId> {
        let Some(number) = floating_number(ip) else {
            return if let Name::Relay(relay, None) = Name::of(ip)? { Some(relay) } else { None }
                .filter(|&it| self.has(it));
        };
        self.holders
            .get(number)
            .map(|(site, index)| RelayId { site: *site, index: index.load(Ordering::Relaxed) })
    }

    /// Moves the floating address `ip` to a `relay` of its site, unless that is cut off.
    fn claim(&self, ip: Ipv4Addr, relay: RelayId) {
        let holder = floating_number(ip).and_then(|it| self.holders.get(it)).filter(|it| it.0 == relay.site);
        if let Some((_, index)) = holder.filter(|_| !self.sites[relay.site.index()].lock().is_isolated(relay))
        {
            index.store(relay.index, Ordering::Relaxed);
        }
    }

    fn has_site(&self, site: SiteId) -> bool {
        site.index() < self.sites.len()
    }

    /// One site's part, if it can be had by `until`.
    fn try_site(&self, site: SiteId, until: Instant) -> Option<MutexGuard<'_, SiteNet>> {
        loop {
            match self.sites[site.index()].try_lock() {
                None if crate::time::now() < until => std::hint::spin_loop(),
                held => return held,
            }
        }
    }

    /// Each site's part in turn.
    pub fn sites(&self) -> impl Iterator<Item = MutexGuard<'_, SiteNet>> {
        self.sites.iter().map(Mutex::lock)
    }

    /// Starts the counting.
    pub fn begin(&self, zero: Instant) {
        self.sites().for_each(|mut site| site.begin(zero));
        *self.switches_pace.lock() = Pace::default();
        self.has_begun.store(true, Ordering::Relaxed);
    }

    pub fn apply(&self, now: Instant, change: &Change) {
        self.sites().for_each(|mut site| site.apply(now, change));
    }
}
