//! What passes between [`Addresses`](crate::Addresses) and the *shards* that serve clients: the lanes and the TURN workers.

use std::collections::VecDeque;
use std::net::IpAddr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use wire::{Floating, Instant, LIFETIME, Leg, RelayId};

use crate::probes::{HORIZON, LEASE};

/// A relay's right to send from an address. The default one allows nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Lease {
    /// The term that it is for.
    pub term: u64,
    /// No former holder's [horizon](Self::horizon) was later than this. It may move on before there is a lease, or after a lapse.
    pub from: Instant,
    /// No datagram may leave after this.
    pub until: Instant,
    /// The relay that would take over.
    pub heir: Option<RelayId>,
    /// The former holder kept to the [floors](crate::Floor) in its records. After a slow move that is not known.
    pub trusts_floors: bool,
}

impl Lease {
    /// A packet that comes after this must wait for a later lease.
    #[inline]
    pub fn horizon(&self) -> Instant {
        self.until - (LEASE - HORIZON)
    }
}

/// One relay's time as the holder of an address.
#[derive(Clone, Debug)]
pub struct Term {
    /// The address.
    pub floating: Floating,
    /// It is higher than that of any term whose records this one has.
    pub number: u64,
    /// The former holder has failed, and did not ask to be relieved.
    pub is_failover: bool,
    /// What the former holder's shards had written.
    pub records: Arc<[Record]>,
}

/// A client's state, as an heir gets it.
#[derive(Clone, Debug)]
pub struct Record {
    /// Whose it is.
    pub key: Key,
    /// When it was written, by this relay's clock, or a little later.
    pub written: Instant,
    /// How many terms ago that was. Add it to a call's epoch, to be later than any of those.
    pub moves: u64,
    /// What the shard wrote.
    pub bytes: Arc<[u8]>,
}

/// Names a record, among those of its address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Key {
    /// A TURN allocation, by its relayed port.
    Allocation(u16),
    /// A party of ICE.
    Party(Leg),
    /// A relayed port that is in quarantine, or is kept for a token. It is no client.
    Port(u16),
}

/// One of the state machines that serve an address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Shard {
    /// A TURN worker.
    Turn(u8),
    /// A lane.
    Lane(u8),
}

/// A change of one record.
#[derive(Clone, Debug)]
pub struct Write {
    /// The address.
    pub address: IpAddr,
    /// The term that it was made in.
    pub term: u64,
    /// Who made it. Each shard's writes must arrive in order, and none may be lost.
    pub shard: Shard,
    /// Its number among that shard's.
    pub mark: u64,
    /// The record.
    pub key: Key,
    /// Its new bytes, which are never empty, unless it is deleted.
    pub record: Option<Vec<u8>>,
}

/// One shard's part in a term.
pub struct Holding {
    floating: Floating,
    is_failover: bool,
    shard: Shard,
    lease: Lease,
    /// Packets wait for a lease until then. Later ones would only fill the memory.
    pub(crate) waits_until: Instant,
    /// The marks of its last write, and of the last that is saved.
    written: u64,
    saved: u64,
    writes: VecDeque<Write>,
}

impl Holding {
    /// It has no lease yet.
    pub fn new(term: &Term, shard: Shard) -> Self {
        let lease = Lease { term: term.number, from: Instant::NEVER, ..Lease::default() };
        Self {
            floating: term.floating,
            is_failover: term.is_failover,
            shard,
            lease,
            waits_until: Instant(0),
            written: 0,
            saved: 0,
            writes: VecDeque::new(),
        }
    }

    /// The address.
    pub fn floating(&self) -> Floating {
        self.floating
    }

    /// See [`Term::is_failover`].
    pub fn is_failover(&self) -> bool {
        self.is_failover
    }

    /// The latest lease.
    #[inline]
    pub fn lease(&self) -> &Lease {
        &self.lease
    }

    /// Takes the relay's latest `lease` on the address, and says whether that is new. One for another term is ignored.
    pub fn set_lease(&mut self, lease: Lease) -> bool {
        let is_new = lease.term == self.lease.term && lease != self.lease;
        if is_new {
            (self.lease, self.waits_until) =
                (lease, self.waits_until.max(lease.until.max(lease.from) + LIFETIME));
        }
        is_new
    }

    /// Whether it may send from the address.
    #[inline]
    pub fn is_leased(&self, now: Instant) -> bool {
        now < self.lease.until
    }

    /// Changes or deletes a record, and returns the write's mark.
    pub fn write(&mut self, key: Key, record: Option<Vec<u8>>) -> u64 {
        self.written += 1;
        let (address, term, shard, mark) = (self.floating.address, self.lease.term, self.shard, self.written);
        self.writes.push_back(Write { address, term, shard, mark, key, record });
        mark
    }

    /// The next write for [`Addresses::write`](crate::Addresses::write).
    pub fn poll_write(&mut self) -> Option<Write> {
        self.writes.pop_front()
    }

    /// The mark of its last write. An answer that rests on its state must wait until that [is saved](Self::is_saved).
    pub fn written(&self) -> u64 {
        self.written
    }

    /// Takes the mark of an [`Event::Saved`](crate::Event::Saved) for this shard and term.
    pub fn on_saved(&mut self, mark: u64) {
        self.saved = self.saved.max(mark.min(self.written));
    }

    /// Whether any relay that may take over has the write with this `mark`.
    #[inline]
    pub fn is_saved(&self, mark: u64) -> bool {
        mark <= self.saved
    }
}
