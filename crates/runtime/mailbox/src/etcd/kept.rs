//! A ledger as etcd keeps it, in each form that a release has written.
//!
//! | written by | the value | expires by |
//! |---|---|---|
//! | `84367a9` | the ledger, which may have lost its record | a lease |
//! | `857a11e`, `61ee3f41` | the ledger | a [mark](super::expiry) |
//! | later ones | the ledger and a trailer, which earlier readers skip | the [sweep](super::sweep) |
//! | the sweep, since `6a4c57e6` | the same, with [packed](super::packing) fragments in the trailer | the sweep |
//!
//! Earlier readers would take packed fragments for expired. So that form has its checksum inverted, and they give no answer.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tonic::Status;
use tracing::warn;
use wire::Leg;
use wire::mail::{Assurance, RECORD};

use super::Client;
use super::confirm::read;
use super::lifetimes::Lifetimes;
use super::proto::{KeyValue, Range, Ranged};
use super::shelf::Shelf;
use super::watermark::Stamp;
use crate::rules::{Ledger, checked, with_checksum};
use crate::{Limits, keys};

/// Most ledgers that are read in one transaction, at two operations each.
const SENDERS_AT_ONCE: usize = 60;

/// A sender's ledger, and what a cell needs to know of it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Kept {
    pub ledger: Ledger,
    /// There are none in an earlier form, or if the ledger has never been written.
    pub lifetimes: Option<Lifetimes>,
    /// The cell has dropped an earlier ledger of this sender, because its call had ended.
    pub is_forgotten: bool,
    /// The proxy that wrote it last can read packed fragments.
    pub may_pack: bool,
    /// The bodies of the fragments that have no key of their own, by number.
    pub packed: BTreeMap<u64, Vec<u8>>,
}

#[derive(Serialize, Deserialize)]
struct Trailer {
    /// Of the key, which etcd does not check either.
    checksum: u32,
    lifetimes: Option<Lifetimes>,
    is_forgotten: bool,
    #[serde(default)]
    may_pack: bool,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    packed: BTreeMap<u64, Vec<u8>>,
}

fn with_checksum_inverted(mut value: Vec<u8>) -> Vec<u8> {
    value.iter_mut().rev().take(size_of::<u32>()).for_each(|byte| *byte = !*byte);
    value
}

impl Kept {
    /// Whether its sender has ever stored more than its record.
    pub fn has_mail(&self) -> bool {
        self.ledger.lists_from(RECORD + 1)
    }

    /// Lengthens its lifetimes for a write that is to last `extra_s` beyond the retention. It `had_mail` before that write.
    pub fn outlast(&mut self, limits: Limits, extra_s: u64, had_mail: bool) {
        let collection_s = if self.has_mail() { limits.collection_within(extra_s) } else { 0 };
        let new = Lifetimes { collection_s, ..Lifetimes::new(limits, extra_s) };
        let earlier = self.lifetimes.map(|it| if had_mail { it.of_mail() } else { it });
        self.lifetimes = Some(earlier.map_or(new, |earlier| new.covering(earlier)));
    }

    pub fn encode(&self, sender: Leg) -> Vec<u8> {
        let Self { ledger, lifetimes, is_forgotten, may_pack, packed } = self.clone();
        let checksum = crc32c::crc32c(&keys::ledger(sender));
        let value = with_checksum(wire::encode(&(
            ledger,
            Trailer { checksum, lifetimes, is_forgotten, may_pack, packed },
        )));
        if self.packed.is_empty() { value } else { with_checksum_inverted(value) }
    }

    /// `None` if it is damaged, or is not this `sender`'s.
    pub fn decode(sender: Leg, value: &[u8]) -> Option<Self> {
        let parsed = match checked(value) {
            Some(body) => wire::decode(body),
            None => wire::decode(checked(&with_checksum_inverted(value.into()))?),
        };
        let Ok((ledger, Trailer { checksum, lifetimes, is_forgotten, may_pack, packed })) = parsed else {
            return Some(Self { ledger: Ledger::decode(value)?, ..Self::default() });
        };
        let kept = Self { ledger, lifetimes, is_forgotten, may_pack, packed };
        (checksum == crc32c::crc32c(&keys::ledger(sender))).then_some(kept)
    }

    /// The ledger by one node's answers for its `own` key and its `shelf`. `None` if the shelf is needed, and was not read.
    pub fn find(sender: Leg, own: &Ranged, shelf: Option<&Ranged>) -> Result<Option<Self>, Status> {
        // etcd finds an entry by an index in memory, and gives the key that is on its disk, even if that is damaged.
        let decode =
            |it: &KeyValue| Self::decode(sender, &it.value).filter(|_| it.key == keys::ledger(sender));
        let own = own.found.first().map(|it| decode(it).ok_or_else(damaged)).transpose()?;
        if own.as_ref().is_some_and(|it| it.lifetimes.is_some()) {
            return Ok(own);
        }
        let Some(shelf) = shelf else { return Ok(None) };
        let shelf = Shelf::at(&keys::shelf(sender.call), shelf.found.first()).ok_or_else(damaged)?;
        let shelved = shelf.get(sender).ok_or_else(damaged)?;
        // A ledger in an earlier form was written without a look at the shelf, which may have more.
        Ok(Some(match own.filter(|it| it.ledger.follows(&shelved.ledger)) {
            Some(own) => Self { is_forgotten: shelved.is_forgotten, ..own },
            None => shelved,
        }))
    }

    /// The ledgers of these `senders`, as one node has them. One that is damaged is `None`.
    pub async fn of_each(client: &Client, senders: &[Leg]) -> Result<Vec<Option<Self>>, Status> {
        let mut all = Vec::new();
        for some in senders.chunks(SENDERS_AT_ONCE) {
            let ranges =
                |&leg: &Leg| [keys::ledger(leg), keys::shelf(leg.call)].map(|key| Some(Range::of(key)));
            let found =
                read(client.clone(), some.iter().map(ranges).collect(), Stamp::default()).await?.items;
            all.extend(
                some.iter()
                    .zip(found)
                    .map(|(&leg, [own, shelf])| Self::find(leg, &own, Some(&shelf)).ok()?),
            );
        }
        Ok(all)
    }

    /// Gives it back a record that `84367a9` left out, from the copy that `61ee3f41` kept. It was read from `own`.
    pub async fn mend(mut self, client: &Client, sender: Leg, own: &Ranged) -> Result<Self, Status> {
        if let Some(entry) = own.found.first().filter(|_| self.ledger.has_lost_record()) {
            let keys = [keys::record_copy(sender), keys::fragment(sender, RECORD)];
            let ranges = vec![keys.map(|key| Some(Range::of(key)))];
            for found in read(client.clone(), ranges, Stamp::default()).await?.items {
                let [copy, latest] = found.each_ref().map(|range| range.found.first());
                if copy.is_some_and(|copy| copy.mod_revision > entry.mod_revision) {
                    return Err(Status::aborted("the ledger has been written again"));
                }
                let copy = copy.and_then(|copy| Ledger::decode(&copy.value)).unwrap_or_default();
                self.ledger.mend(copy, latest.map(|latest| &latest.value[..]));
            }
        }
        Ok(self)
    }

    pub fn assurance(&self) -> Assurance {
        if self.is_forgotten { Assurance::Unknown } else { self.ledger.assurance() }
    }
}

fn damaged() -> Status {
    warn!("a ledger is damaged on one of the cell's disks");
    Status::data_loss("a ledger is damaged")
}
