//! The network's queues: how full they were, and when they were overfilled.

use scenario::{Action, Discipline, QUEUE, World};
use wire::{Rate, RelayId, SiteId};

use super::faults::{Faults, Strike};
use super::time::{Period, Periods, SECOND, Time, time};
use crate::{Links, Meter, Network, Relays, Target, WINDOW};

const WINDOWS_A_SECOND: usize = (SECOND as u64 / WINDOW.0) as usize;

/// A queue that takes this much of its capacity for a whole window is growing or standing, drops or no drops.
const FULL: f64 = 0.98;

/// Where a queue is.
#[derive(Clone, Copy)]
pub enum Place {
    Link([SiteId; 2]),
    Relay(RelayId),
}

impl Place {
    /// Where packets enter it, and where they leave it.
    pub fn sites(self) -> [SiteId; 2] {
        match self {
            Self::Link(sites) => sites,
            Self::Relay(relay) => [relay.site; 2],
        }
    }

    pub fn name(self, world: &World) -> String {
        match self {
            Self::Link([from, to]) => format!("{} → {}", world.name(from), world.name(to)),
            Self::Relay(relay) => world.relay_name(relay),
        }
    }
}

pub struct Queue<'a> {
    pub place: Place,
    pub meter: &'a Meter,
    rate: Rate,
    congestion: Vec<(Period, Rate)>,
    /// When a fault was touching it, or what had queued meanwhile was still leaving.
    touched: Periods,
    pub is_named_by_a_fault: bool,
    /// The windows until sending stopped.
    windows: usize,
}

pub fn window(index: usize) -> Period {
    Period { start: index as Time * time(WINDOW), end: (index as Time + 1) * time(WINDOW) }
}

/// Every queue that was metered: the links', then the relays'.
pub fn all<'a>(network: &'a Network, world: &World, faults: &Faults, windows: usize) -> Vec<Queue<'a>> {
    let links = network.links.iter().filter(|([from, to], _)| from != to).map(|(&link, meter)| {
        let touching = || faults.strikes.iter().filter(|strike| strike.touches(link));
        let unharmed = world.link(link[0], link[1]);
        Queue {
            place: Place::Link(link),
            meter,
            rate: unharmed.rate,
            congestion: touching()
                .filter_map(|strike| Some((strike.in_force, strike.struck.capacity?)))
                .collect(),
            touched: touching()
                .map(|strike| strike.in_force.widened(0, draining(strike, unharmed)))
                .collect(),
            is_named_by_a_fault: touching().any(|strike| {
                matches!(strike.struck.target, Target::Link(_))
                    || matches!(strike.struck.action, Action::CutRisk(_))
            }),
            windows,
        }
    });
    let relays = network.relays.iter().map(|(&relay, meter)| Queue {
        place: Place::Relay(relay),
        meter,
        rate: world.site(relay.site).relay_rate,
        congestion: Vec::new(),
        touched: Periods::default(),
        is_named_by_a_fault: false,
        windows,
    });
    links.chain(relays).collect()
}

/// How long after a fault's undo what had queued on `link` may still be leaving, at the link's own rate.
fn draining(strike: &Strike, link: &scenario::Link) -> Time {
    let queue = strike.bottleneck(link).filter(|(_, buffer)| buffer.discipline != Discipline::Policer);
    let drain = queue.map(|(rate, buffer)| buffer.depth.scaled(rate.0 as f64 / link.rate.0 as f64));
    time(drain.unwrap_or_default().max(QUEUE))
}

/// The figures over the links that no fault was touching, and over the relays.
pub fn figures(queues: &[Queue], world: &World) -> (Links, Relays) {
    let of_links = |queue: &&Queue| matches!(queue.place, Place::Link(_));
    let (links, relays): (Vec<_>, Vec<_>) = queues.iter().partition(of_links);
    let drops = |queues: &[&Queue]| queues.iter().map(|queue| queue.untouched_drops()).sum();
    let peaks = links.iter().map(|queue| (queue.peak_utilisation(), queue.place));
    let fullest = peaks.max_by(|a, b| a.0.total_cmp(&b.0));
    let links = Links {
        queue_drops: drops(&links),
        peak_utilisation: fullest.map_or(0.0, |(peak, _)| peak),
        fullest: fullest.map(|(_, place)| place.name(world)),
    };
    (links, Relays { queue_drops: drops(&relays) })
}

impl Queue<'_> {
    pub fn capacity(&self, period: Period) -> Rate {
        let lowered = self.congestion.iter().filter(|(congested, _)| congested.overlap(period) > 0);
        lowered.map(|&(_, rate)| rate).fold(self.rate, Rate::min)
    }

    pub fn overfilled(&self) -> Periods {
        let is_full = |&index: &usize| {
            let room = self.capacity(window(index)).bytes_in(WINDOW).max(1) as f64;
            self.meter.drops.at(index) > 0 || self.meter.bytes.at(index) as f64 >= FULL * room
        };
        (0..self.windows).filter(is_full).map(window).collect()
    }

    pub fn untouched_drops(&self) -> u64 {
        let drops = self.meter.drops.first(self.windows).iter().enumerate();
        drops.filter(|&(index, _)| self.touched.overlap(window(index)) == 0).map(|(_, drops)| drops).sum()
    }

    /// The peak utilisation over any second in which no fault was touching the queue.
    pub fn peak_utilisation(&self) -> f64 {
        let bytes = self.meter.bytes.first(self.windows);
        let untouched = |&index: &usize| {
            self.touched.overlap(Period { start: window(index).start, end: window(index).start + SECOND })
                == 0
        };
        let second = |index| bytes[index..].iter().take(WINDOWS_A_SECOND).sum::<u64>();
        (0..bytes.len()).filter(untouched).map(second).max().unwrap_or(0) as f64 * 8.0
            / self.rate.0.max(1) as f64
    }
}
