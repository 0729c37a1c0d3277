//! How the world is split into islands, and the addresses that lead to them.
//!
//! Each site is an island, with its relays and all that leaves it. Its callers are in one or more load generators,
//! which talk only to that site, and each store cell is an island too. The split follows from the scenario
//! alone, never from the number of threads.

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::ops::Range;

use emulation::{Dice, Use};
use scenario::Scenario;
use wire::{RelayId, SiteId, Span};

use crate::Sample;
use crate::engine::Ferry;

/// Apart from crossing links, etcd answers a synced write in some 5 ms. Half is charged each way.
pub const HALF_SERVICE: Span = Span::from_micros(2_500);

/// A load generator sends about as much as this many parties with audio alone. Smaller load generators would gain
/// nothing, because their site carries all of its load generators and is the slower island.
const LOADGEN_LOAD: f64 = 500.0;

/// A party with video sends about four times the packets.
const VIDEO_LOAD: f64 = 4.0;

/// More load generators for one site would outnumber the cores.
const MOST_LOADGENS: usize = 32;

/// Enough draws to find a site's share of a group's calls to within a few percent of the whole.
const DRAWS: u32 = 1_000;

/// The first bytes of addresses. A caller's is that of the first load generator, plus the number of its own.
const SIGNALLING: u8 = 7;
const FLUID_MODELS: u8 = 8;
const CELLS: u8 = 9;
const RELAYS: u8 = 10;
const LOADGENS: u8 = 128;

const RELAY_PORT: u16 = 7_400;

/// What a made-up IPv4 address stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Address {
    /// A relay.
    Relay(RelayId),
    /// A store cell, by index.
    Cell(usize),
    /// A caller.
    Caller(Placement),
    /// The calls at a site that are not in the sample.
    FluidModel(SiteId),
    /// The app's signalling, for the party that the call with this number has at a site.
    Signalling(SiteId, u32),
}

/// Where a caller runs in the simulator.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Placement {
    /// Its home.
    pub site: SiteId,
    /// Which of that site's load generators.
    pub loadgen: u8,
    /// Its place in the load generator.
    pub number: u16,
    /// Differs for each caller that has had the place, so that none gets another's datagrams.
    pub port: u16,
}

impl From<Address> for SocketAddrV4 {
    fn from(address: Address) -> Self {
        let (first, second, rest, port) = match address {
            Address::Relay(relay) => (RELAYS, relay.site.0, [relay.index, 1], RELAY_PORT),
            Address::FluidModel(site) => (FLUID_MODELS, site.0, [0; 2], 0),
            Address::Signalling(site, call) => {
                (SIGNALLING, site.0, ((call >> 16) as u16).to_be_bytes(), call as u16)
            }
            Address::Cell(cell) => (CELLS, 0, (cell as u16).to_be_bytes(), 0),
            Address::Caller(placement) => (
                LOADGENS + placement.loadgen,
                placement.site.0,
                placement.number.to_be_bytes(),
                placement.port,
            ),
        };
        Self::new(Ipv4Addr::new(first, second, rest[0], rest[1]), port)
    }
}

impl From<SocketAddrV4> for Address {
    fn from(address: SocketAddrV4) -> Self {
        let [first, second, high, low] = address.ip().octets();
        let (site, number) = (SiteId(second), u16::from_be_bytes([high, low]));
        match first {
            RELAYS => Self::Relay(RelayId { site, index: high }),
            FLUID_MODELS => Self::FluidModel(site),
            SIGNALLING => Self::Signalling(site, u32::from(number) << 16 | u32::from(address.port())),
            CELLS => Self::Cell(number.into()),
            _ => Self::Caller(Placement { site, loadgen: first - LOADGENS, number, port: address.port() }),
        }
    }
}

/// The floating address with this `number` that `relay` usually holds. As an [`Address`] it stands for that relay.
pub fn floating_address(relay: RelayId, number: u8) -> Ipv4Addr {
    Ipv4Addr::new(RELAYS, relay.site.0, relay.index, 2 + number)
}

/// The IP address of `address`, if that is a floating one.
pub fn floating(address: SocketAddrV4) -> Option<Ipv4Addr> {
    matches!(address.ip().octets(), [RELAYS, _, _, 2..=u8::MAX]).then_some(*address.ip())
}

/// The address that a state machine wrote, which it can only have learned from the simulator.
pub fn v4(address: SocketAddr) -> SocketAddrV4 {
    match address {
        SocketAddr::V4(address) => address,
        SocketAddr::V6(_) => unreachable!("the simulated world has only IPv4 addresses"),
    }
}

/// The numbers of the islands: the sites, then the cells, then each site's load generators.
#[derive(Debug)]
pub struct Layout {
    loadgens: Vec<Range<usize>>,
}

impl Layout {
    /// The split for `scenario`.
    pub fn new(scenario: &Scenario, sample: &Sample) -> Self {
        let world = &scenario.world;
        let mut loads = vec![0.0; world.sites.len()];
        let mut dice = Dice::new(0, Use::Calls, 0);
        for (index, group) in scenario.groups.iter().enumerate() {
            let load =
                f64::from(group.count) * sample.share(index) * (1.0 + group.video_share * (VIDEO_LOAD - 1.0));
            for _ in 0..DRAWS {
                for home in group.draw_sites(world, [dice.fraction(), dice.fraction()]) {
                    loads[home.index()] += load / f64::from(DRAWS);
                }
            }
        }
        let mut next = world.sites.len() + world.stores.len();
        let loadgens = |load: f64| {
            let count = ((load / LOADGEN_LOAD).ceil() as usize).clamp(1, MOST_LOADGENS);
            next += count;
            next - count..next
        };
        Self { loadgens: loads.into_iter().map(loadgens).collect() }
    }

    /// The island of a site's relays.
    pub fn site(site: SiteId) -> usize {
        site.index()
    }

    /// The island of a cell.
    pub fn cell(&self, cell: usize) -> usize {
        self.loadgens.len() + cell
    }

    /// The islands of a site's callers.
    pub fn loadgens(&self, site: SiteId) -> Range<usize> {
        self.loadgens[site.index()].clone()
    }

    /// The island where the call with this number has a party whose home is `site`.
    pub fn loadgen_of(&self, site: SiteId, call: u32) -> usize {
        let loadgens = self.loadgens(site);
        loadgens.start + call as usize % loadgens.len()
    }

    /// Every channel between two islands.
    pub fn ferries(&self, scenario: &Scenario) -> Vec<Ferry> {
        let world = &scenario.world;
        let mut ferries = Vec::new();
        let mut join =
            |a, b, takes| ferries.extend([(a, b), (b, a)].map(|(from, to)| Ferry { from, to, takes }));
        for site in world.ids() {
            for other in world.ids().filter(|&other| other < site) {
                join(Self::site(site), Self::site(other), world.link(site, other).delay);
            }
            for loadgen in self.loadgens(site) {
                join(Self::site(site), loadgen, world.shortest_access());
            }
            for (cell, _) in world.stores.iter().enumerate().filter(|(_, sites)| sites.contains(&site)) {
                join(Self::site(site), self.cell(cell), HALF_SERVICE);
            }
        }
        ferries
    }
}
