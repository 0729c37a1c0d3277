//! Calls with no overlay, as the baseline for comparisons (`--plain`).
//!
//! Each packet is sent once, in a plain datagram, through one relay at each party's site and the direct link.
//! There is no admission, repair, failover or call control.

mod forwarder;
mod sender;

use std::collections::{BTreeMap, BTreeSet};

use caller::Stream;
use relay::Sighting;
use scenario::World;
use wire::{CallId, Leg, Party, Purpose, RelayId, SiteId};

pub use self::forwarder::Forwarder;
pub(crate) use self::sender::PlainCaller;
use crate::Workload;

/// What precedes each payload: flags(1) far site(1) call(8). With no payload, it only registers an address.
#[derive(Clone, Copy)]
struct Header {
    sender: Leg,
    stream: Stream,
    /// The receiver's site.
    to: SiteId,
    /// It comes from a relay, not from the sender.
    forwarded: bool,
}

// The low two bits of the flags are the datagram's `Purpose`, by which the network counts it.
const FROM_B: u8 = 1 << 2;
const VIDEO: u8 = 1 << 3;
const FORWARDED: u8 = 1 << 4;

impl Header {
    fn write(self, payload: &[u8], datagram: &mut Vec<u8>) {
        let flags = [
            (self.sender.party == Party::B, FROM_B),
            (self.stream == Stream::Video, VIDEO),
            (self.forwarded, FORWARDED),
        ];
        let flags: u8 = flags.iter().map(|&(is_set, flag)| if is_set { flag } else { 0 }).sum();
        datagram.extend([Purpose::Traffic as u8 | flags, self.to.0]);
        datagram.extend(self.sender.call.0.to_be_bytes());
        datagram.extend(payload);
    }

    fn read(datagram: &[u8]) -> Option<(Self, &[u8])> {
        let (&[flags, to], rest) = datagram.split_first_chunk()?;
        let (&call, payload) = rest.split_first_chunk()?;
        let party = if flags & FROM_B == 0 { Party::A } else { Party::B };
        let header = Self {
            sender: Leg { call: CallId(u64::from_be_bytes(call)), party },
            stream: if flags & VIDEO == 0 { Stream::Audio } else { Stream::Video },
            to: SiteId(to),
            forwarded: flags & FORWARDED != 0,
        };
        Some((header, payload))
    }
}

/// The one of a site's `relays` that carries `call`, by rendezvous hashing. It never changes.
fn relay_for(call: CallId, relays: impl Iterator<Item = RelayId>) -> Option<RelayId> {
    relays.max_by_key(|relay| relay.weight(call.0))
}

/// What each relay is carrying. Routes are fixed, so no relay needs to be asked.
pub(crate) fn census(
    world: &World,
    workload: &Workload,
    down: &BTreeSet<RelayId>,
) -> Vec<(RelayId, Vec<Sighting>)> {
    let mut relays = BTreeMap::<_, Vec<_>>::new();
    for live in workload.live() {
        let (call, [a, b]) = (live.id(), live.homes);
        for (site, far) in BTreeSet::from([(a, b), (b, a)]) {
            let at_site = (0..world.site(site).relays).map(|index| RelayId { site, index });
            if let Some(relay) = relay_for(call, at_site).filter(|relay| !down.contains(relay)) {
                relays.entry(relay).or_default().push(Sighting {
                    call,
                    own_caller: true,
                    links: vec![far],
                    user: None,
                });
            }
        }
    }
    relays.into_iter().collect()
}
