//! The emulated network. It moves no bytes: it says when each datagram arrives, if it does.

mod change;
mod codel;
mod gauge;
mod last_mile;
mod link;
mod noise;
mod port;
mod queue;
mod stream;

use std::net::SocketAddrV4;

pub use change::{Change, Harm};
use check::Totals;
use gauge::Zero;
pub use last_mile::{Crossing, LastMile};
pub use link::{Arrivals, Link};
pub use port::{LossyRelays, Port};
pub use queue::Queue;
use scenario::{INSIDE_SITE, Scenario};
use wire::{IP_UDP_OVERHEAD, Instant, Purpose, Rate, RelayId, SiteId, Span};

/// A datagram's source and destination, as its headers give them.
pub type Flow = [SocketAddrV4; 2];

/// One end of a datagram's trip.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Host {
    /// A relay.
    Relay(RelayId),
    /// A caller whose home is this site.
    Caller(SiteId),
    /// A store node at this site.
    Store(SiteId),
}

impl Host {
    /// Where it is.
    pub fn site(self) -> SiteId {
        match self {
            Self::Relay(RelayId { site, .. }) | Self::Caller(site) | Self::Store(site) => site,
        }
    }
}

/// Everything that leaves one site: its relays' ports and its links to the others.
///
/// No two sites share any of it, so each can belong to a different thread.
#[derive(Debug)]
pub struct SiteNet {
    site: SiteId,
    access: Span,
    ports: Vec<Port>,
    /// By the site at the far end. This site's own is never used.
    links: Vec<Link>,
    lossy: LossyRelays,
    zero: Zero,
    totals: Totals,
    tallied: Instant,
}

impl SiteNet {
    /// The network at `site`, unharmed.
    pub fn new(scenario: &Scenario, site: SiteId) -> Self {
        let world = &scenario.world;
        Self {
            site,
            access: world.shortest_access(),
            ports: (0..world.site(site).relays)
                .map(|index| Port::new(scenario, RelayId { site, index }))
                .collect(),
            links: world.ids().map(|to| Link::new(scenario, site, to)).collect(),
            lossy: LossyRelays::new(scenario, site.0.into()),
            zero: Zero::default(),
            totals: Totals::default(),
            tallied: Instant(0),
        }
    }

    /// Says when time 0 is. Nothing before it is counted.
    pub fn begin(&mut self, zero: Instant) {
        self.zero = Zero(Some(zero));
        self.ports.iter_mut().for_each(|port| port.begin(zero));
        self.links.iter_mut().for_each(|link| link.begin(zero));
    }

    /// The delay that every caller has to its own site. A [`LastMile`] adds the rest.
    pub fn access(&self) -> Span {
        self.access
    }

    /// Begins or undoes a fault.
    pub fn apply(&mut self, now: Instant, change: &Change) {
        self.lossy.apply(change);
        self.links.iter_mut().for_each(|link| link.apply(now, change));
    }

    /// Sends a datagram from a host at this site, and perhaps damages it on the way.
    ///
    /// Access legs are left out: add [`Self::access`] for each end that is a caller. The link's queue is
    /// consulted now rather than when the datagram is out of its port, and the two waits are added.
    pub fn send(&mut self, now: Instant, from: Host, to: Host, flow: Flow, datagram: &mut [u8]) -> Arrivals {
        self.count(now, from, to, datagram);
        let mut wait = Span::ZERO;
        if let Host::Relay(relay) = from {
            match self.ports[usize::from(relay.index)].send(now, datagram) {
                Some(queued) if !self.lossy.loses(now, relay) => wait = queued,
                _ => return Arrivals::NEVER,
            }
        }
        if matches!((from, to), (Host::Relay(from), Host::Relay(to)) if self.lossy.is_severed(from, to)) {
            return Arrivals::NEVER;
        }
        let arrivals = match (from, to) {
            _ if to.site() != self.site => self.links[to.site().index()].carry(now, flow, datagram),
            (Host::Caller(_), _) | (_, Host::Caller(_)) => Arrivals::once(now),
            _ => Arrivals::once(now + INSIDE_SITE),
        };
        match to {
            Host::Relay(relay) if self.lossy.loses(now, relay) => Arrivals::NEVER,
            _ => arrivals.later(wait),
        }
    }

    /// From now on so much is sent steadily over the link to `to`, beside the datagrams.
    pub fn set_stream(&mut self, now: Instant, to: SiteId, rate: Rate) {
        self.links[to.index()].set_stream(now, rate);
    }

    /// Counts what was sent as rates, by `callers` too, and takes what each of the `relays` sends from now on.
    pub fn tally(&mut self, now: Instant, relays: &[Rate], callers: Rate) {
        self.links.iter_mut().for_each(|link| link.tally(now));
        let by_relays: u64 =
            self.ports.iter_mut().zip(relays).map(|(port, &rate)| port.tally(now, rate)).sum();
        let by_callers = callers.bytes_in(now - std::mem::replace(&mut self.tallied, now));
        if let Some(since) = self.zero.since(now - Span(1)) {
            self.totals.sent(since, by_relays + by_callers);
        }
    }

    /// The queue on the link to `to`.
    pub fn backlog(&self, now: Instant, to: SiteId) -> Span {
        self.links[to.index()].backlog(now)
    }

    /// Whether a datagram is lost that a router has just given to `relay`, as the holder of a floating address.
    pub fn loses_at(&mut self, now: Instant, relay: RelayId) -> bool {
        self.lossy.loses(now, relay)
    }

    /// Whether nothing reaches or leaves `relay`.
    pub fn is_isolated(&self, relay: RelayId) -> bool {
        self.lossy.is_isolated(relay)
    }

    /// When traffic that repairs its own losses would reach `to`. `None` while the link is cut.
    pub fn transit(&self, now: Instant, to: SiteId) -> Option<Instant> {
        Some(now + if to == self.site { INSIDE_SITE } else { self.links[to.index()].delay(now)? })
    }

    /// The capacity that the fault with this number left to a link from here, if it congested one.
    pub fn fell_to(&self, fault: usize) -> Option<Rate> {
        self.links.iter().find_map(|link| link.fell_to(fault))
    }

    /// Adds what has left this site to the record of a run.
    pub fn report(&self, network: &mut check::Network) {
        for (to, link) in (0..=u8::MAX).map(SiteId).zip(&self.links).filter(|(to, _)| *to != self.site) {
            network.links.insert([self.site, to], link.meter().clone());
        }
        for (index, port) in (0..=u8::MAX).zip(&self.ports) {
            network.relays.insert(RelayId { site: self.site, index }, port.meter().clone());
        }
        network.totals.merge(&self.totals);
    }

    fn count(&mut self, now: Instant, from: Host, to: Host, datagram: &[u8]) {
        let Some(since) = self.zero.since(now) else { return };
        self.totals.sent(since, (datagram.len() + IP_UDP_OVERHEAD) as u64);
        if let (Host::Relay(_), Host::Relay(_)) = (from, to) {
            self.totals.between_relays(since, Purpose::of(datagram), 1);
        }
    }
}
