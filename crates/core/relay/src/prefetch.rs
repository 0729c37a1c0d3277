//! Cache prefetching of the callers' state that the next few datagrams or packets will need. See [`wire::prefetch`].

use trunk::Endpoint;
use wire::prefetch::{BATCH, Pass, Way};
use wire::{Header, Leg};

use forward::parts::Parts;

/// The slots of a batch's callers.
type Slots = [Option<usize>; BATCH];

fn slots<T>(batch: impl IntoIterator<Item = T>, slot_of: impl Fn(T) -> Option<usize>) -> Slots {
    let mut slots = [None; BATCH];
    slots.iter_mut().zip(batch).for_each(|(slot, item)| *slot = slot_of(item));
    slots
}

/// Prefetches the callers that these `datagrams` are from, and their other parties if those are here too.
pub fn prefetch_senders<'a>(parts: &Parts, datagrams: impl Iterator<Item = &'a [u8]>) {
    let endpoint = &parts.neighbours.endpoint;
    let is_read = |&slot: &usize| !parts.load.cpu_overload.suspension.has_caller(slot);
    let senders = slots(datagrams, |datagram| endpoint.slot_of(datagram).filter(is_read));
    prefetch(parts, Way::In, senders);
    prefetch_legs(parts, senders.map(|slot| Some(parts.flows.in_slot(slot?)?.leg.other())));
}

/// Prefetches the flows of the embedded parties of these `legs`, which have sent packets.
pub fn prefetch_embedded(parts: &Parts, legs: [Option<Leg>; BATCH]) {
    prefetch(parts, Way::In, slots(legs, |leg| parts.flows.slot_of(&leg?)));
}

/// Prefetches the local callers that these `packets` are for.
pub fn prefetch_receivers<'a>(parts: &Parts, packets: impl Iterator<Item = &'a [u8]>) {
    prefetch_legs(parts, packets.map(Header::peek_caller));
}

fn prefetch_legs(parts: &Parts, legs: impl IntoIterator<Item = Option<Leg>>) {
    let suspension = &parts.load.cpu_overload.suspension;
    let receivers =
        slots(legs, |leg| parts.flows.slot_of(&leg.filter(|leg| !suspension.has_call(leg.call))?));
    prefetch(parts, Way::Out, receivers);
}

fn prefetch(parts: &Parts, way: Way, slots: Slots) {
    for pass in Pass::all(way, Endpoint::PREFETCH_DEPTH) {
        for &slot in slots.iter().flatten() {
            parts.neighbours.endpoint.prefetch_trunk(pass, slot);
            parts.flows.prefetch(pass, slot);
        }
    }
}
