//! The best paths that existed, worked out from the world and its faults alone.

use std::collections::BTreeSet;

use scenario::{Action, Buffer, Degradation, LinkHarm, RelayHarm, World};
use wire::{Rate, SiteId, Span};

use super::call::PLAUSIBLE_STRETCH;
use super::faults::{Faults, Strike};
use super::last_miles::LastMiles;
use super::stream::SLOW;
use super::time::{LIFETIME, Period, Periods, Time, time};
use crate::Target;

/// The delay where there is no way through. Several can be added without overflow.
const BLOCKED: Time = Time::MAX / 8;

/// One packet of audio, with nothing but its IP and UDP headers. A queue with less space than this drops them all.
const LEAST_DATAGRAM: u64 = 128;

pub struct Paths {
    /// The least delay between callers at each pair of sites, with no faults and both access legs included.
    best: Vec<Vec<Time>>,
    /// The same in each period between two changes of the faults in force.
    epochs: Vec<(Period, Vec<Vec<Time>>)>,
}

impl Paths {
    pub fn new(world: &World, faults: &Faults, curtain: Time) -> Self {
        let failures = || faults.strikes.iter().filter(|strike| strike.is_failure());
        let changes = failures().flat_map(|strike| [strike.in_force.start, strike.in_force.end]);
        let changes: Vec<_> = changes.chain([0, curtain]).collect::<BTreeSet<_>>().into_iter().collect();
        let epoch = |&[start, end]: &[Time; 2]| {
            let in_force: Vec<_> = failures().filter(|strike| strike.in_force.contains(start)).collect();
            (Period { start, end }, delays(world, &in_force))
        };
        Self { best: delays(world, &[]), epochs: changes.array_windows().map(epoch).collect() }
    }

    /// The best path's delay, with the plain last mile at both ends.
    pub fn best(&self, [a, b]: [SiteId; 2]) -> Time {
        self.best[a.index()][b.index()]
    }

    /// The most that failures added to the best path's delay in `period`, up to a packet's lifetime.
    pub fn lengthening(&self, homes: [SiteId; 2], period: Period) -> Time {
        let [a, b] = homes.map(SiteId::index);
        let epochs = self.epochs.iter().filter(|(epoch, _)| epoch.within(period).len() > 0);
        let longest = epochs.map(|(_, delays)| delays[a][b].max(delays[b][a])).max().unwrap_or(0);
        (longest.min(LIFETIME) - self.best(homes)).max(0)
    }

    /// What failures had added to the best path's delay at `moment`, in the quicker direction, if there was a path.
    pub fn detour_at(&self, homes: [SiteId; 2], moment: Time) -> Time {
        let [a, b] = homes.map(SiteId::index);
        let epoch = self.epochs.iter().find(|(epoch, _)| epoch.contains(moment));
        let delay = epoch.map(|(_, delays)| delays[a][b].min(delays[b][a])).filter(|&delay| delay < LIFETIME);
        delay.map_or(0, |delay| (delay - self.best(homes)).max(0))
    }

    /// When the best path was so long that a plausible one could be too slow for a usable call.
    pub fn long(&self, homes: [SiteId; 2], last_miles: &LastMiles) -> Periods {
        self.at_least(SLOW - PLAUSIBLE_STRETCH, homes, last_miles)
    }

    /// When the best path had so little time to spare that jitter alone could make many packets late.
    pub fn only_just(&self, homes: [SiteId; 2], last_miles: &LastMiles) -> Periods {
        self.at_least(LIFETIME - PLAUSIBLE_STRETCH, homes, last_miles)
    }

    /// When one direction or the other had no path under 400 ms.
    pub fn none(&self, homes: [SiteId; 2], last_miles: &LastMiles) -> Periods {
        self.at_least(LIFETIME, homes, last_miles)
    }

    fn at_least(&self, limit: Time, homes: [SiteId; 2], last_miles: &LastMiles) -> Periods {
        let [a, b] = homes.map(SiteId::index);
        let over = |(period, extra): (Period, Time)| {
            let epochs =
                self.epochs.iter().filter(move |(_, delays)| delays[a][b].max(delays[b][a]) + extra >= limit);
            epochs.map(move |(epoch, _)| epoch.within(period))
        };
        last_miles.extra_delays().flat_map(over).collect()
    }
}

/// The least delay from a caller at each site to a caller at each other, with these faults in force.
fn delays(world: &World, in_force: &[&Strike]) -> Vec<Vec<Time>> {
    let row = |from| world.ids().map(|to| link_delay(world, [from, to], in_force)).collect();
    let mut delays: Vec<Vec<Time>> = world.ids().map(row).collect();
    let live: Vec<_> =
        world.ids().filter(|&site| is_live(world, site, in_force)).map(SiteId::index).collect();
    // The Floyd-Warshall algorithm. A caller reaches another site over the same link as a relay would, so a dead site
    // can begin or end a path, but can't be passed through.
    for &via in &live {
        let onward = delays[via].clone();
        for row in &mut delays {
            let there = row[via];
            row.iter_mut().zip(&onward).for_each(|(delay, onward)| *delay = (*delay).min(there + onward));
        }
    }
    let between = |a: usize, b: usize| {
        let through_a_relay = live.iter().map(|&via| delays[a][via] + delays[via][b]).min();
        through_a_relay.map_or(BLOCKED, |delay| (delay + 2 * time(world.access)).min(BLOCKED))
    };
    (0..delays.len()).map(|a| (0..delays.len()).map(|b| between(a, b)).collect()).collect()
}

fn link_delay(world: &World, [from, to]: [SiteId; 2], in_force: &[&Strike]) -> Time {
    if from == to {
        return 0;
    }
    let link = world.link(from, to);
    let harm = |strike: &&Strike| match strike.struck.action {
        _ if !strike.touches([from, to]) => 0,
        Action::Link(_, LinkHarm::Cut { one_way: true })
            if strike.struck.target != Target::Link([from, to]) =>
        {
            0
        }
        Action::Link(_, LinkHarm::Cut { .. }) | Action::CutRisk(_) | Action::Partition(_) => BLOCKED,
        _ if strike.bottleneck(link).is_some_and(is_too_narrow) => BLOCKED,
        Action::Link(_, LinkHarm::Degrade(worse)) if stops_everything(worse) => BLOCKED,
        Action::Link(_, LinkHarm::Degrade(worse)) => time(worse.add_delay),
        _ => 0,
    };
    let own = if link.loss >= 1.0 { BLOCKED } else { time(link.delay) };
    in_force.iter().map(harm).fold(own, |delay, harm| (delay + harm).min(BLOCKED))
}

/// Whether not even one packet of audio fits in the buffer, or gets through in its lifetime. A queue that
/// the overlay's own traffic fills excuses nothing, however deep it is.
fn is_too_narrow((rate, buffer): (Rate, Buffer)) -> bool {
    buffer.bytes(rate).min(rate.bytes_in(Span(LIFETIME as u64))) < LEAST_DATAGRAM
}

fn stops_everything(worse: Degradation) -> bool {
    worse.loss >= 1.0
        || worse.dead_flows >= 1.0
        || worse.mtu.is_some_and(|mtu| u64::from(mtu) < LEAST_DATAGRAM)
}

/// Whether any of the site's relays can carry a packet.
fn is_live(world: &World, site: SiteId, in_force: &[&Strike]) -> bool {
    let mut down = BTreeSet::new();
    for strike in in_force {
        match (&strike.struck.action, &strike.struck.target) {
            (Action::Outage(_), &Target::Site(dark)) if dark == site => return false,
            (Action::Relay(_, RelayHarm::Lossy(loss)), _) if *loss < 1.0 => {}
            (Action::Relay(_, RelayHarm::Starve(_)), _) => {}
            (_, Target::Relay(relay)) if relay.site == site => down.extend([relay.index]),
            _ => {}
        }
    }
    down.len() < world.site(site).relays.into()
}
