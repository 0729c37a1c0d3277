//! The index of flows by leg. Every packet for a party looks here, so an entry is as small as it can be: a slot and a part
//! of the leg's hash. The leg itself is in the flow.

use hashbrown::HashTable;
use wire::Leg;

#[derive(Clone, Copy, PartialEq)]
struct Entry {
    digest: u32,
    slot: u32,
}

#[derive(Default)]
pub struct Receivers(HashTable<Entry>);

impl Receivers {
    pub fn insert(&mut self, leg: Leg, slot: usize) {
        let digest = digest(leg);
        self.0.insert_unique(hash(digest), Entry { digest, slot: slot as u32 }, |it| hash(it.digest));
    }

    pub fn remove(&mut self, leg: Leg, slot: usize) {
        let entry = Entry { digest: digest(leg), slot: slot as u32 };
        if let Ok(found) = self.0.find_entry(hash(entry.digest), |it| *it == entry) {
            found.remove();
        }
    }

    /// The slot with the digest of `leg` that proves to be `its`.
    #[inline]
    pub fn find(&self, leg: Leg, is_its: impl Fn(usize) -> bool) -> Option<usize> {
        let digest = digest(leg);
        let found = self.0.find(hash(digest), |it| it.digest == digest && is_its(it.slot as usize));
        found.map(|it| it.slot as usize)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

#[inline]
fn digest(leg: Leg) -> u32 {
    wire::mix(leg.call.0, leg.party as u64) as u32
}

/// The table reads both ends of a hash.
#[inline]
fn hash(digest: u32) -> u64 {
    u64::from(digest) << 32 | u64::from(digest)
}

#[cfg(test)]
mod tests {
    use rustc_hash::FxHashMap;
    use wire::{CallId, Party};

    use super::*;

    #[test]
    fn legs_with_one_digest_are_told_apart() {
        let (leg, mut seen) = (|call| Leg { call: CallId(call), party: Party::A }, FxHashMap::default());
        let legs =
            (0..).find_map(|call| Some([seen.insert(digest(leg(call)), call)?, call])).unwrap().map(leg);
        let mut receivers = Receivers::default();
        let find = |receivers: &Receivers| legs.map(|leg| receivers.find(leg, |slot| legs[slot] == leg));
        (0..2).for_each(|slot| receivers.insert(legs[slot], slot));
        assert_eq!(find(&receivers), [Some(0), Some(1)]);
        receivers.remove(legs[0], 0);
        assert_eq!(find(&receivers), [None, Some(1)]);
    }
}
