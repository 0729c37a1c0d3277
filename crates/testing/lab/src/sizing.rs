//! Chooses the numbers of threads and lanes for a scenario, given this machine's cores.

use scenario::{Group, Scenario};
use wire::VideoRate;

use crate::addresses::MAX_LANES;

/// Callers' packets a second that keep one thread of each kind about half busy; or a lane nearly full, when
/// it has its share of a dead sibling's. With any more it would refuse calls.
const PER_LANE: f64 = 80_000.0;
const PER_LOADGEN: f64 = 40_000.0;

/// A last mile wakes its party for each datagram, in both directions, where otherwise one wake-up serves a whole frame.
const LAST_MILE_COST: f64 = 3.0;

/// The same for a switch that is a quarter busy: detours and replays can treble what it carries.
const PER_SWITCH: f64 = 50_000.0;

/// The datagrams a second that each relay of a large fleet sends to others while it starts.
const EACH_RELAY: f64 = 500.0;

/// In a large run one relay may inherit all the transit at once, and a replay of three times as much on top.
const PER_TRANSIT_LANE: f64 = 220_000.0;

/// Up to this many packets a second, each caller has its own address and costs its edge what a real one
/// would. Beyond it, one kernel can't carry them one by one, and a load generator's callers share an address.
const MOST_UNSHARED: f64 = 600_000.0;

/// What a call takes in the lab and its relays together, with headroom for a failure; and the least that a
/// machine has for each core.
const MEMORY_PER_CALL: usize = 256 << 10;
const MEMORY_PER_CORE: usize = 256 << 20;

/// The sides of the grid of draws from which each site's share of a group is estimated.
const DRAWS: u32 = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sizing {
    /// The most that any relay has, which a relay gets if the scenario does not say.
    pub lanes: u8,
    pub switches_per_lane: usize,
    pub loadgens: usize,
    pub shared_addresses: bool,
    /// The bytes that its calls will take.
    pub memory: usize,
}

impl Sizing {
    /// For a lab that has these `cores` to itself. A relay has one lane unless the scenario gives it more.
    ///
    /// When relays fail at peak load, callers' work can double. So they are spread over all the cores.
    pub fn beside_pinned_relays(scenario: &Scenario, cores: usize) -> Self {
        let world = &scenario.world;
        let lanes = world.relays().filter_map(|relay| world.lanes(relay)).max().unwrap_or(1);
        let total: f64 = scenario.groups.iter().map(|group| 2.0 * packets_each_way(group)).sum();
        Self {
            lanes,
            switches_per_lane: threads(total, PER_SWITCH, cores.div_ceil(4)).div_ceil(lanes.into()),
            loadgens: threads(total, PER_LOADGEN / 4.0, cores),
            // Shared addresses would make each call cheaper for the relays that are being measured.
            shared_addresses: false,
            ..Self::of(scenario, cores)
        }
    }

    /// For a lab that shares these `cores` with its relays.
    pub fn of(scenario: &Scenario, cores: usize) -> Self {
        let world = &scenario.world;
        let mut by_site = vec![0.0; world.sites.len()];
        for group in &scenario.groups {
            let middle = |step| (f64::from(step) + 0.5) / f64::from(DRAWS);
            let draws = (0..DRAWS * DRAWS).map(|n| [middle(n / DRAWS), middle(n % DRAWS)]);
            for site in draws.flat_map(|draw| group.draw_sites(world, draw)) {
                by_site[site.index()] += packets_each_way(group) / f64::from(DRAWS * DRAWS);
            }
        }
        let total: f64 = by_site.iter().sum();
        let busiest_edge =
            by_site.iter().zip(&world.sites).map(|(load, site)| load / f64::from(site.relays.max(2) - 1));
        let busiest_edge = busiest_edge.fold(0.0, f64::max);

        // Callers cost about as much as the relays that serve them, and the wires between far less.
        let as_transit = if total > MOST_UNSHARED { threads(total, PER_TRANSIT_LANE, cores / 4) } else { 1 };
        let lanes = threads(busiest_edge, PER_LANE, cores / 4).max(as_transit).min(MAX_LANES.into()) as u8;
        let lanes = world.relays().filter_map(|relay| world.lanes(relay)).max().unwrap_or(lanes);
        let has_last_miles = world.profiles.len() > 1;
        let loadgens = threads(
            total * if has_last_miles { LAST_MILE_COST } else { 1.0 },
            PER_LOADGEN,
            (cores * 9).div_ceil(16),
        );
        // A switch sleeps while it has nothing to carry, and one that falls behind makes every link look slow.
        let most_switches = (cores / 8).max(cores.min(8) / 2);
        let for_relays = threads(EACH_RELAY * world.relays().count() as f64, PER_SWITCH, cores / 2);
        let calls: usize = scenario.groups.iter().map(|group| group.count as usize).sum();
        Self {
            lanes,
            switches_per_lane: threads(total, PER_SWITCH, most_switches)
                .max(for_relays)
                .div_ceil(lanes.into()),
            // The same number for each lane, if there are enough to go round.
            loadgens: if loadgens > lanes.into() {
                loadgens - loadgens % usize::from(lanes)
            } else {
                loadgens
            },
            shared_addresses: total > MOST_UNSHARED,
            memory: (calls * MEMORY_PER_CALL).min(cores * MEMORY_PER_CORE),
        }
    }
}

fn threads(load: f64, each: f64, most: usize) -> usize {
    ((load / each).ceil() as usize).clamp(1, most.max(1))
}

fn packets_each_way(group: &Group) -> f64 {
    let (audio, video) = (VideoRate::NONE.packets() as f64, group.video_rate.packets() as f64);
    f64::from(group.count) * (audio + group.video_share * (video - audio))
}
