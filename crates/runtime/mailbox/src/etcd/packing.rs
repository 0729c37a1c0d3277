//! Packing: a ledger that goes to its [shelf](super::shelf) takes its fragments along, and their keys and marks go.
//!
//! So a missed call has no key while its mail waits for the day. Packed fragments are part of their ledger's value from then
//! on, also if that gets a key again.

use std::collections::BTreeMap;

use tonic::Status;
use wire::Leg;
use wire::mail::RECORD;

use super::Client;
use super::audit::Database;
use super::expiry::{list, vouches_for};
use super::kept::Kept;
use super::proto::{KeyValue, Range};
use crate::keys::{self, Kind};

/// No ledger is packed beyond this size, which holds a message of 6 kB. A proxy writes up to 112 in one request of 1.5 MB.
const LARGEST_LEDGER: usize = 10 << 10;
/// What a packed fragment takes beside its body, at most.
const OVERHEAD: usize = 16;
/// Most keys that go with one ledger. The sweep's transaction leaves room for 44.
const MOST_KEYS: usize = 40;

/// The marks of some fragments, by the fragment's key. One that was put twice may have a mark in two groups.
#[derive(Default)]
pub struct Marks(BTreeMap<Vec<u8>, Vec<KeyValue>>);

impl Marks {
    /// Those of the keys from `first` to `last`, in any group.
    pub async fn between(own: &Client, first: &[u8], last: &[u8]) -> Result<Self, Status> {
        let in_group = |countdown: &KeyValue| {
            let group = keys::number(&countdown.key);
            Range {
                end: [keys::mark(group, last), vec![0]].concat(),
                ..Range::local(keys::mark(group, first))
            }
        };
        let ranges = list(own, keys::countdowns(), 0).await?.iter().map(in_group).collect();
        let mut marks = Self::default();
        for mark in own.read(ranges).await? {
            if let Kind::Mark { of, .. } = keys::kind(&mark.key) {
                marks.0.entry(of.into()).or_default().push(mark);
            }
        }
        Ok(marks)
    }

    /// Packs those of the `sender`'s `fragments` that fit into its ledger, and returns the keys that are then to go.
    ///
    /// All nodes get this node's copy. So a fragment is packed only if its mark shows that it is undamaged.
    pub fn pack(&self, sender: Leg, kept: &mut Kept, fragments: &[KeyValue]) -> Vec<Vec<u8>> {
        let (mut size, mut keys) = (kept.encode(sender).len(), Vec::new());
        for fragment in fragments.iter().filter(|_| kept.may_pack && !kept.is_forgotten) {
            let (number, marks) =
                (keys::number(&fragment.key), self.0.get(&fragment.key).map_or(&[][..], |it| it));
            let is_sound = marks.iter().any(|mark| !mark.value.is_empty() && vouches_for(mark, fragment));
            let fits = size + fragment.value.len() + OVERHEAD <= LARGEST_LEDGER
                && keys.len() + marks.len() < MOST_KEYS;
            if is_sound && fits && number != RECORD && kept.ledger.contains(number) {
                size += fragment.value.len() + OVERHEAD;
                kept.packed.insert(number, fragment.value.clone());
                keys.extend(marks.iter().chain([fragment]).map(|it| it.key.clone()));
            }
        }
        keys
    }
}

#[cfg(test)]
mod tests {
    use wire::mail::MessageFragment;
    use wire::{CallId, Party};

    use super::*;
    use crate::Limits;
    use crate::etcd::expiry::Groups;
    use crate::etcd::proto::Operation;
    use crate::rules::{Account, Ledger};

    const SENDER: Leg = Leg { call: CallId(7), party: Party::A };

    /// A ledger with so many fragments of this size, their entries, and their marks.
    fn stored(count: u64, bytes: usize) -> (Kept, Vec<KeyValue>, Marks) {
        let (mut account, mut fragments, mut marks) = (Account::default(), Vec::new(), Marks::default());
        let group = Groups::new(Limits::default()).take(0, 1);
        for number in 1..=count {
            let body = vec![number as u8 | 128; bytes];
            account.admit(&MessageFragment { number, body: body.clone() }, None, None, count).unwrap();
            let [mark, fragment] = group.put(keys::fragment(SENDER, number), body).map(|put| {
                let Operation::Put(put) = put else { unreachable!() };
                KeyValue { key: put.key, value: put.value, ..KeyValue::default() }
            });
            marks.0.insert(fragment.key.clone(), vec![mark]);
            fragments.push(fragment);
        }
        (Kept { ledger: account.ledger, may_pack: true, ..Kept::default() }, fragments, marks)
    }

    #[test]
    fn a_damaged_fragment_is_not_packed_nor_any_that_an_earlier_proxy_has_stored() {
        let (mut kept, mut fragments, marks) = stored(3, 10);
        assert!(marks.pack(SENDER, &mut Kept { may_pack: false, ..kept.clone() }, &fragments).is_empty());
        fragments[1].value[0] ^= 1;
        assert_eq!(marks.pack(SENDER, &mut kept, &fragments).len(), 4);
        assert_eq!(Vec::from_iter(kept.packed.into_keys()), [1, 3]);
    }

    #[test]
    fn a_ledger_takes_only_what_fits_and_no_earlier_reader_takes_that_for_expired() {
        for (bytes, fit) in [(1_150, 8), (1, 20)] {
            let (mut kept, fragments, marks) = stored(50, bytes);
            assert!(marks.pack(SENDER, &mut kept, &fragments).len() <= MOST_KEYS);
            let value = kept.encode(SENDER);
            assert!(kept.packed.len() == fit && value.len() <= LARGEST_LEDGER);
            assert_eq!((Kept::decode(SENDER, &value), Ledger::decode(&value)), (Some(kept), None));
        }
    }

    #[test]
    fn no_flipped_bit_of_packed_mail_is_believed() {
        let (mut kept, fragments, marks) = stored(2, 10);
        marks.pack(SENDER, &mut kept, &fragments);
        for bit in 0..8 * kept.encode(SENDER).len() {
            let mut value = kept.encode(SENDER);
            value[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(Kept::decode(SENDER, &value), None);
        }
    }
}
