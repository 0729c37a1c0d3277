//! Where a fleet's programs listen: all on this machine's loopback, or on separate machines.

use std::net::SocketAddr;
use std::ops::Range;

use emulation::StoreNode;
use wire::{RelayId, SiteId};

use crate::addresses::{Addresses, Service};

/// More relays than this would keep the emulated network from the cores.
const CROWD: usize = 100;

/// Where one relay listens.
pub struct RelayPorts {
    pub first_lane: SocketAddr,
    pub spares: Range<u16>,
    pub admin: SocketAddr,
    /// Its TCP port and its TURN port, if it has them.
    pub for_browsers: Option<[SocketAddr; 2]>,
    /// Those for its floating addresses, if it has any.
    pub floating: Option<daemon::Emulated>,
}

/// An address plan.
pub trait Places {
    /// Whether this machine runs it.
    fn has_relay(&self, relay: RelayId) -> bool;
    fn has_store(&self, node: StoreNode) -> bool;

    /// The command under which so many `relays` run on this machine. As a batch job, a relay that is sent a datagram does not
    /// preempt its sender. See journal/experiments/a-thousand-relays-on-one-machine.md.
    fn scheduling(&self, relays: usize) -> &'static [&'static str];

    fn relay(&self, relay: RelayId) -> RelayPorts;

    /// Where a store node listens.
    fn store(&self, node: StoreNode, service: Service) -> SocketAddr;

    /// Where programs at `home` reach it.
    fn store_from(&self, node: StoreNode, service: Service, home: Option<SiteId>) -> SocketAddr;
}

impl Places for Addresses {
    fn has_relay(&self, _: RelayId) -> bool {
        true
    }

    fn has_store(&self, _: StoreNode) -> bool {
        true
    }

    fn scheduling(&self, relays: usize) -> &'static [&'static str] {
        if relays > CROWD { &["chrt", "--batch", "0", "nice", "-n", "19"] } else { &[] }
    }

    fn relay(&self, relay: RelayId) -> RelayPorts {
        RelayPorts {
            first_lane: self.private(relay, 0).into(),
            spares: self.spare_ports(relay),
            admin: self.admin(relay),
            for_browsers: Some([self.web(relay), self.turn(relay)]),
            floating: self.has_own_ports().then(|| daemon::Emulated {
                port: self.probes(relay).port(),
                router_port: self.router_port(),
            }),
        }
    }

    fn store(&self, node: StoreNode, service: Service) -> SocketAddr {
        Addresses::store(self, node, service)
    }

    fn store_from(&self, node: StoreNode, service: Service, home: Option<SiteId>) -> SocketAddr {
        self.tunnel(node, service, home)
    }
}
