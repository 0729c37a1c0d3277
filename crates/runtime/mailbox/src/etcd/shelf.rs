//! A *shelf*: one key that holds the idle ledgers of many calls.
//!
//! etcd needs over 500 bytes of memory for each key, and visits every key at each compaction. So a crowded cell moves a
//! ledger to its call's shelf once nobody writes it. No answer changes by that, and the next write gives it a key again.
//!
//! The ledger's fragments are [packed](super::packing) into it. Those that were collected go once both parties have said goodbye.
//!
//! When both have said goodbye and their mail has expired, only the call's identifier stays. A party that comes
//! even later is told that the cell has forgotten the call. Without the identifier, it would pass for a new one.

use prost::Message;
use wire::{CallId, Leg, Party};

use super::kept::Kept;
use super::lifetimes::Lifetimes;
use super::proto::{Delete, KeyValue, Operation, Put};
use crate::rules::{checked, with_checksum};

/// All times are by the cell's [clock](super::clock).
#[derive(Clone, PartialEq, Message)]
pub struct Shelf {
    #[prost(bytes = "vec", tag = "1")]
    key: Vec<u8>,
    #[prost(message, repeated, tag = "2")]
    ledgers: Vec<Shelved>,
    /// The calls that have ended, and when each may be dropped.
    #[prost(fixed64, repeated, tag = "3")]
    ended: Vec<u64>,
    #[prost(uint64, repeated, tag = "4")]
    ended_until: Vec<u64>,
}

#[derive(Clone, PartialEq, Message)]
struct Shelved {
    #[prost(fixed64, tag = "1")]
    call: u64,
    #[prost(bool, tag = "2")]
    is_of_b: bool,
    #[prost(bytes = "vec", tag = "3")]
    value: Vec<u8>,
    #[prost(uint64, tag = "4")]
    until: u64,
    /// If its party has said goodbye: when the last of its mail expires.
    #[prost(uint64, optional, tag = "5")]
    ends: Option<u64>,
}

impl Shelved {
    fn sender(&self) -> Leg {
        Leg { call: CallId(self.call), party: if self.is_of_b { Party::B } else { Party::A } }
    }

    /// Whether it has said goodbye, and none of its mail is kept any more for its `receiver`.
    fn is_over(&self, receiver: &Self, now: u64) -> bool {
        let [own, theirs] = [self, receiver].map(|it| Kept::decode(it.sender(), &it.value));
        let end = own.as_ref().and_then(|own| {
            let lifetimes = own.lifetimes?.of_mail();
            let is_collected =
                !own.has_mail() || theirs.is_some_and(|it| it.ledger.has_collected_all(&own.ledger));
            Some(
                self.written(lifetimes)
                    + if is_collected { lifetimes.collected_s() } else { lifetimes.mail_s },
            )
        });
        self.ends.is_some_and(|ends| end.unwrap_or(ends) <= now)
    }

    /// When it was written, if it has these `lifetimes`.
    fn written(&self, lifetimes: Lifetimes) -> u64 {
        self.until.saturating_sub(lifetimes.ledger_s)
    }
}

impl Shelf {
    pub fn new(key: &[u8]) -> Self {
        Self { key: key.into(), ..Self::default() }
    }

    /// The shelf at `key`, where a node has this `entry`. `None` if it is damaged.
    pub fn at(key: &[u8], entry: Option<&KeyValue>) -> Option<Self> {
        let Some(entry) = entry else { return Some(Self::new(key)) };
        Self::decode(checked(&entry.value)?).ok().filter(|it| it.key == key && entry.key == key)
    }

    /// What writes it, or deletes it if it is empty.
    pub fn store(&self) -> Operation {
        let key = self.key.clone();
        if self.ledgers.is_empty() && self.ended.is_empty() {
            return Operation::Delete(Delete { key });
        }
        Operation::Put(Put { key, value: with_checksum(self.encode_to_vec()) })
    }

    /// The sender's ledger, which is empty if it has none here. `None` if it is damaged.
    pub fn get(&self, sender: Leg) -> Option<Kept> {
        match self.ledgers.iter().find(|it| it.sender() == sender) {
            Some(shelved) => Kept::decode(sender, &shelved.value),
            None => Some(Kept { is_forgotten: self.ended.contains(&sender.call.0), ..Kept::default() }),
        }
    }

    /// Its sound ledgers, and when each was written.
    pub fn ledgers(&self) -> impl Iterator<Item = (Leg, Kept, u64)> {
        self.ledgers.iter().filter_map(|it| {
            let kept = Kept::decode(it.sender(), &it.value)?;
            let written = it.written(kept.lifetimes?);
            Some((it.sender(), kept, written))
        })
    }

    /// Replaces the sender's ledger by one that was `written` no later than that time.
    pub fn insert(&mut self, sender: Leg, kept: &Kept, written: u64) {
        let lifetimes = kept.lifetimes.expect("a ledger in an earlier form is never shelved");
        self.ledgers.retain(|it| it.sender() != sender);
        self.ledgers.push(Shelved {
            call: sender.call.0,
            is_of_b: sender.party == Party::B,
            value: kept.encode(sender),
            until: written + lifetimes.ledger_s,
            ends: kept.ledger.has_goodbye().then_some(written + lifetimes.mail_s),
        });
    }

    /// Remembers `until` then that the `call` has ended.
    pub fn insert_ended(&mut self, call: CallId, until: u64) {
        self.ended.push(call.0);
        self.ended_until.push(until);
    }

    /// Drops the packed fragments that have expired at `now`, and those that were collected in a call that both have left.
    fn prune_mail(&mut self, now: u64) {
        for place in 0..self.ledgers.len() {
            let (shelved, sender) = (&self.ledgers[place], self.ledgers[place].sender());
            let Some(mut kept) = Kept::decode(sender, &shelved.value).filter(|it| !it.packed.is_empty())
            else {
                continue;
            };
            let has_expired =
                kept.lifetimes.is_some_and(|it| shelved.written(it) + it.of_mail().mail_s <= now);
            let receiver = self.get(sender.other()).filter(|_| kept.ledger.has_goodbye()).unwrap_or_default();
            let count = kept.packed.len();
            kept.packed
                .retain(|&number, _| !has_expired && !receiver.ledger.has_collected(&kept.ledger, number));
            if kept.packed.len() < count {
                self.ledgers[place].value = kept.encode(sender);
            }
        }
    }

    /// Drops all that is no longer owed at `now`.
    pub fn prune(&mut self, now: u64) {
        self.prune_mail(now);
        let closed = || self.ledgers.iter().filter(|it| it.ends.is_some());
        let with_peer = |a: &Shelved| {
            let b = closed().find(|b| b.sender() == a.sender().other())?;
            (a.is_over(b, now) && b.is_over(a, now)).then(|| (CallId(a.call), a.until.max(b.until)))
        };
        let ended: Vec<_> = closed().filter(|it| !it.is_of_b).filter_map(with_peer).collect();
        self.ledgers.retain(|it| now < it.until && ended.iter().all(|(call, _)| call.0 != it.call));
        ended.into_iter().for_each(|(call, until)| self.insert_ended(call, until));
        let all = self.ended.iter().zip(&self.ended_until);
        (self.ended, self.ended_until) = all.filter(|&(_, &until)| now < until).unzip();
    }
}

#[cfg(test)]
mod tests {
    use wire::mail::{Assurance, CLOSING, Claim, FIRST_NUMBER, MessageFragment, OPEN, RECORD, SUMMARY};

    use super::*;
    use crate::etcd::proto::Ranged;
    use crate::keys;
    use crate::rules::{Account, Ledger};

    const A: Leg = Leg { call: CallId(7), party: Party::A };

    /// A ledger whose record has had a version with each of these first bytes.
    fn kept(records: &[u8]) -> Kept {
        let mut account = Account::default();
        for (after, &first) in (0..).zip(records) {
            let record = MessageFragment { number: RECORD, body: vec![first, 9] };
            account.admit(&record, Some(Claim::new(1, after)), None, 1).unwrap();
        }
        let lifetimes = Some(Lifetimes { ledger_s: 1_000, mail_s: 100, collection_s: 0, is_exact: true });
        Kept { ledger: account.ledger, lifetimes, ..Kept::default() }
    }

    fn shelf_with(a: &Kept, b: Option<&Kept>) -> Shelf {
        let mut shelf = Shelf::new(&keys::shelf(A.call));
        shelf.insert(A, a, 0);
        b.inspect(|b| shelf.insert(A.other(), b, 50));
        shelf
    }

    fn answer(key: Vec<u8>, value: Vec<u8>) -> Ranged {
        Ranged { found: vec![KeyValue { key, value, ..KeyValue::default() }], count: 1 }
    }

    fn stored(shelf: &Shelf) -> Ranged {
        let Operation::Put(Put { key, value }) = shelf.store() else { panic!("it is empty") };
        answer(key, value)
    }

    #[test]
    fn a_call_is_whole_for_the_day_only_if_it_has_mail_that_was_not_collected() {
        let (last, lifetimes) =
            (FIRST_NUMBER + 2, Lifetimes { ledger_s: 1_000, mail_s: 900, collection_s: 700, is_exact: true });
        let put = |kept: Kept, number, claim| {
            let mut account = Account { ledger: kept.ledger, waiting: 0 };
            account.admit(&MessageFragment { number, body: vec![CLOSING] }, Some(claim), None, 1).unwrap();
            Kept { ledger: account.ledger, ..kept }
        };
        let sender = Kept { lifetimes: Some(lifetimes), ..put(kept(&[CLOSING]), last, Claim::new(1, 0)) };
        let is_whole = |collected, now| {
            let receiver = put(kept(&[OPEN]), RECORD, Claim { collected, ..Claim::new(1, 1) });
            let mut shelf = shelf_with(&sender, Some(&receiver));
            shelf.prune(now);
            shelf.get(A).as_ref() == Some(&sender)
        };
        assert!(is_whole(last, 199) && !is_whole(last, 200));
        assert!(is_whole(last - 1, 899) && is_whole(0, 899) && !is_whole(0, 900));
    }

    #[test]
    fn a_call_that_both_have_left_is_whole_while_it_has_mail_and_then_known_to_be_forgotten() {
        let closed = kept(&[OPEN, CLOSING]);
        let mut shelf = shelf_with(&closed, Some(&closed));
        let mut at = |now| {
            shelf.prune(now);
            [A, A.other()].map(|leg| shelf.get(leg).unwrap())
        };
        assert_eq!(at(149), [closed.clone(), closed]);
        for now in [150, 1_049] {
            assert_eq!(at(now).map(|it| it.assurance()), [Assurance::Unknown; 2]);
        }
        assert_eq!(at(1_050), [Kept::default(), Kept::default()]);
        assert!(matches!(shelf.store(), Operation::Delete(_)));
    }

    #[test]
    fn a_call_is_whole_for_all_of_its_memory_if_one_party_has_not_said_goodbye() {
        let closed = kept(&[CLOSING]);
        for peer in [None, Some(kept(&[OPEN])), Some(kept(&[SUMMARY]))] {
            let mut shelf = shelf_with(&closed, peer.as_ref());
            shelf.prune(999);
            assert_eq!(shelf.get(A).as_ref(), Some(&closed));
            assert_eq!(shelf.get(A.other()), Some(peer.unwrap_or_default()));
        }
    }

    #[test]
    fn no_flipped_bit_of_a_shelf_is_believed() {
        let sound = stored(&shelf_with(&kept(&[OPEN]), None));
        for bit in 0..8 * (sound.found[0].key.len() + sound.found[0].value.len()) {
            let mut damaged = sound.clone();
            let KeyValue { key, value, .. } = &mut damaged.found[0];
            *key.iter_mut().chain(value).nth(bit / 8).unwrap() ^= 1 << (bit % 8);
            assert!(Kept::find(A, &Ranged::default(), Some(&damaged)).is_err());
        }
    }

    #[test]
    fn a_released_proxy_reads_a_ledger_and_hides_no_shelved_one_by_writing_it_afresh() {
        let shelved = kept(&[OPEN, OPEN]);
        assert_eq!(Ledger::decode(&shelved.encode(A)).as_ref(), Some(&shelved.ledger));
        let shelf = stored(&shelf_with(&shelved, None));
        let after_its_write = |records: &[u8], shelf| {
            let own = answer(keys::ledger(A), kept(records).ledger.encode());
            Kept::find(A, &own, shelf).unwrap().map(|it| it.ledger)
        };
        assert_eq!(after_its_write(&[OPEN], None), None);
        assert_eq!(after_its_write(&[OPEN], Some(&shelf)), Some(shelved.ledger.clone()));
        assert_eq!(after_its_write(&[OPEN, CLOSING], Some(&shelf)), Some(shelved.ledger));
        assert_eq!(after_its_write(&[OPEN; 3], Some(&shelf)), Some(kept(&[OPEN; 3]).ledger));
    }
}
