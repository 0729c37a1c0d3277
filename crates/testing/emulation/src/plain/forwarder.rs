//! The relay of a run with no overlay.

use std::net::SocketAddr;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use wire::{Directory, EdgeHint, Leg, Outbox, SiteId};

use super::{Header, relay_for};

/// Passes each datagram on once. It learns callers' addresses from what they send, so a restart heals itself.
pub struct Forwarder {
    site: SiteId,
    directory: Arc<Directory>,
    callers: FxHashMap<Leg, Attached>,
}

struct Attached {
    address: SocketAddr,
    /// The other party's relay, unless that is this one.
    far_relay: Option<SocketAddr>,
}

impl Forwarder {
    /// A relay at `site` that has just started.
    pub fn new(site: SiteId, directory: Arc<Directory>) -> Self {
        Self { site, directory, callers: FxHashMap::default() }
    }

    /// Takes in a datagram, and writes out the one that follows from it, if any.
    pub fn handle_datagram(&mut self, from: SocketAddr, datagram: &[u8], out: &mut Outbox) {
        let Some((header, payload)) = Header::read(datagram) else { return };
        let far_relay = if header.forwarded { None } else { self.register(from, header) };
        let next = far_relay.or_else(|| Some(self.callers.get(&header.sender.other())?.address));
        if let Some(next) = next.filter(|_| !payload.is_empty()) {
            out.write(next, |datagram| Header { forwarded: true, ..header }.write(payload, datagram));
        }
    }

    /// Notes where a caller is, and gives the relay to which its media goes.
    fn register(&mut self, address: SocketAddr, header: Header) -> Option<SocketAddr> {
        let Self { site, directory, callers } = self;
        let call = header.sender.call;
        let far_relay = || {
            let relay =
                relay_for(call, directory.relays_at(header.to)).filter(|relay| relay.site != *site)?;
            Some(EdgeHint::new(directory, relay, call)?.address)
        };
        let caller =
            callers.entry(header.sender).or_insert_with(|| Attached { address, far_relay: far_relay() });
        caller.address = address;
        caller.far_relay
    }
}
