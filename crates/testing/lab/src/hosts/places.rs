//! Where a fleet's programs listen: all on this machine's loopback, or on separate machines.

use std::net::SocketAddr;
use std::ops::Range;

use emulation::StoreNode;
use wire::{RelayId, SiteId};

use crate::addresses::{Addresses, Service};

/// Where one relay listens.
pub struct RelayPorts {
    pub first_lane: SocketAddr,
    pub spares: Range<u16>,
    pub admin: SocketAddr,
    /// Its TCP port and its TURN port, if it has them.
    pub for_browsers: Option<[SocketAddr; 2]>,
}

/// An address plan.
pub trait Places {
    /// Whether this machine runs the programs of `site`.
    fn is_here(&self, site: SiteId) -> bool;

    fn relay(&self, relay: RelayId) -> RelayPorts;

    /// Where a store node listens.
    fn store(&self, node: StoreNode, service: Service) -> SocketAddr;

    /// Where programs at `home` reach it.
    fn store_from(&self, node: StoreNode, service: Service, home: Option<SiteId>) -> SocketAddr;
}

impl Places for Addresses {
    fn is_here(&self, _: SiteId) -> bool {
        true
    }

    fn relay(&self, relay: RelayId) -> RelayPorts {
        RelayPorts {
            first_lane: self.private(relay, 0).into(),
            spares: self.spare_ports(),
            admin: self.admin(relay),
            for_browsers: Some([self.web(relay), self.turn(relay)]),
        }
    }

    fn store(&self, node: StoreNode, service: Service) -> SocketAddr {
        Addresses::store(self, node, service)
    }

    fn store_from(&self, node: StoreNode, service: Service, home: Option<SiteId>) -> SocketAddr {
        self.tunnel(node, service, home)
    }
}
