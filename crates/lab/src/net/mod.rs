//! The emulated wide-area network. `stage` says what becomes of each datagram; this makes it so.

mod batch;
mod guests;
mod pace;
mod socket;
mod switch;
mod tunnel;
mod wheel;

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::{Mutex, MutexGuard};
use scenario::{Scenario, World};
use stage::{Change, Host, SiteNet, StoreNode};
use wire::{Instant, RelayId, SiteId, Span};

pub use batch::{Batch, Ends};
pub use pace::Pace;
pub use socket::{Arrival, Socket};
pub use switch::Switch;
pub use tunnel::Tunnels;
pub use wheel::{Slot, Wheel};

use crate::addresses::Addresses;
use guests::Guests;

/// What the threads that carry traffic have in common.
pub struct Network {
    pub addresses: Addresses,
    /// How the switches have kept up.
    pub switches_pace: Mutex<Pace>,
    /// The store nodes whose hosts are down.
    pub dark: Mutex<BTreeSet<StoreNode>>,
    world: World,
    /// Whether it is past time 0.
    has_begun: AtomicBool,
    /// Each site's queues and outgoing links. A lock is held for arithmetic and copying, never for a
    /// system call, and is taken once for a run of datagrams.
    sites: Vec<Mutex<SiteNet>>,
    guests: Mutex<Guests>,
}

/// One site's part of the network, held for a moment.
pub struct WayOut<'a>(MutexGuard<'a, SiteNet>);

impl Network {
    pub fn new(scenario: &Scenario, addresses: Addresses) -> Self {
        Self {
            addresses,
            switches_pace: Mutex::default(),
            dark: Mutex::default(),
            has_begun: AtomicBool::new(false),
            world: scenario.world.clone(),
            sites: scenario.world.ids().map(|site| Mutex::new(SiteNet::new(scenario, site))).collect(),
            guests: Mutex::default(),
        }
    }

    pub fn has(&self, relay: RelayId) -> bool {
        self.has_site(relay.site) && relay.index < self.world.site(relay.site).relays
    }

    fn has_site(&self, site: SiteId) -> bool {
        site.index() < self.sites.len()
    }

    pub fn way_out(&self, site: SiteId) -> WayOut<'_> {
        WayOut(self.sites[site.index()].lock())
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

impl WayOut<'_> {
    /// When each copy of a datagram arrives, a caller's access leg included. Its bytes may be corrupted.
    pub fn send(
        &mut self,
        now: Instant,
        from: Host,
        to: Host,
        datagram: &mut [u8],
    ) -> impl Iterator<Item = Instant> + use<> {
        let has_caller = matches!(from, Host::Caller(_)) || matches!(to, Host::Caller(_));
        let access = if has_caller { self.0.access() } else { Span::ZERO };
        self.0.send(now, from, to, datagram).map(move |arrival| arrival + access)
    }
}
