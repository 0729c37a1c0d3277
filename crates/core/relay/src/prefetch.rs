//! Cache prefetching of the callers' state that the next few datagrams or packets will need. See [`wire::prefetch`].

use trunk::Endpoint;
use wire::prefetch::{BATCH, Pass, Way};
use wire::{Header, Leg};

use edge::Edge;
use forward::parts::Parts;

/// The slots of a batch's callers.
type Slots = [Option<usize>; BATCH];

fn slots<T>(batch: impl IntoIterator<Item = T>, slot_of: impl Fn(T) -> Option<usize>) -> Slots {
    let mut slots = [None; BATCH];
    slots.iter_mut().zip(batch).for_each(|(slot, item)| *slot = slot_of(item));
    slots
}

/// Prefetches the callers that these `datagrams` are from, and their other parties if those are here too.
pub fn prefetch_senders<'a>(parts: &Parts, edge: &Edge, datagrams: impl Iterator<Item = &'a [u8]>) {
    let endpoint = &parts.neighbours.endpoint;
    let is_read = |&slot: &usize| !parts.load.cpu_overload.suspension.has_caller(slot);
    let senders = slots(datagrams, |datagram| endpoint.slot_of(datagram).filter(is_read));
    for pass in Pass::all(Way::In, Endpoint::PREFETCH_DEPTH) {
        for &slot in senders.iter().flatten() {
            endpoint.prefetch_trunk(pass, slot);
            edge.prefetch(pass, slot);
        }
    }
    prefetch_ports(parts, senders.map(|slot| edge.leg_at(slot?).map(Leg::other)));
}

/// Prefetches the local callers that these `packets` are for.
pub fn prefetch_receivers<'a>(parts: &Parts, packets: impl Iterator<Item = &'a [u8]>) {
    prefetch_ports(parts, packets.map(Header::peek_caller));
}

fn prefetch_ports(parts: &Parts, legs: impl IntoIterator<Item = Option<Leg>>) {
    let receivers = slots(legs, |leg| {
        let port =
            parts.ports.get(&leg.filter(|leg| !parts.load.cpu_overload.suspension.has_call(leg.call))?)?;
        Pass::all(Way::Out, 1).zip(&port.meter).for_each(|(pass, port)| port.meter.prefetch(pass));
        Some(port.id.slot())
    });
    for pass in Pass::all(Way::Out, Endpoint::PREFETCH_DEPTH) {
        receivers.iter().flatten().for_each(|&slot| parts.neighbours.endpoint.prefetch_trunk(pass, slot));
    }
}
