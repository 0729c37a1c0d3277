//! The promises, checked on what leaves the relays.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use wire::{Instant, Span};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Broken {
    /// Two relays could send from one address at once.
    TwoHolders,
    /// A client was sent a packet twice.
    Repeat,
    /// A holder serves a client whose end had been confirmed.
    DeniedIsBack,
    /// A holder has inherited an address, and lacks a client that had been confirmed.
    ConfirmedIsLost,
    /// A relay serves an address with none of the clients that had been confirmed. Only a [strict](Judge::be_strict) judge looks for this.
    BegunAfresh,
    /// A relay answers a client, and lacks another that had been confirmed. That is looked for only there too.
    AnsweredWithoutAll,
    /// Clients had no packet for a second, which is looked for only there too.
    Silence,
    /// After the faults, an address did not get back to its usual holder with a ready heir.
    Unsettled,
}

/// Names the terms that descend from one which began with no records.
pub type Lineage = u64;

/// What the clients of one address have seen.
#[derive(Default)]
struct Seen {
    /// When the lease ends that each relay's shard was last given.
    leases: BTreeMap<usize, Instant>,
    packets: BTreeSet<u64>,
    last_packet: Option<Instant>,
    longest_gap: Span,
    confirmed: BTreeMap<Lineage, BTreeSet<u16>>,
    denied: BTreeSet<u16>,
    /// That of the term which last began to serve.
    lineage: Lineage,
}

#[derive(Default)]
pub struct Judge {
    seen: BTreeMap<IpAddr, Seen>,
    pub broken: BTreeMap<Broken, (Instant, IpAddr)>,
    /// There is one fault at a time, so nothing excuses a lost client.
    is_strict: bool,
    /// A relay has failed to hear another through a router that both reach.
    pub has_had_filter: bool,
    /// The lineages that have since had a slow move. Their heir could not tell that filter from a death, and may lack records.
    pub doubtful: BTreeSet<Lineage>,
    pub answers: u64,
    pub slowest_answer: Span,
}

impl Judge {
    pub fn check(&mut self, now: Instant, address: IpAddr, promise: Broken, is_kept: bool) {
        if !is_kept {
            self.broken.entry(promise).or_insert((now, address));
        }
    }

    /// From now on there is one fault at a time. A term that has lost a race at the site's start is forgotten.
    pub fn be_strict(&mut self) {
        self.is_strict = true;
        for seen in self.seen.values_mut() {
            seen.confirmed.retain(|&lineage, _| lineage == seen.lineage);
        }
    }

    fn of(&mut self, address: IpAddr) -> &mut Seen {
        self.seen.entry(address).or_default()
    }

    /// A datagram that is queued now may leave until the lease ends, even if its relay is then paused or dead.
    pub fn on_lease(&mut self, now: Instant, address: IpAddr, relay: usize, until: Instant) {
        let leases = &mut self.of(address).leases;
        leases.insert(relay, until);
        let holders = leases.values().filter(|&&until| now < until).count();
        self.check(now, address, Broken::TwoHolders, holders <= 1);
    }

    pub fn on_packet(&mut self, now: Instant, address: IpAddr, number: u64) {
        let seen = self.of(address);
        seen.longest_gap = seen.longest_gap.max(now - seen.last_packet.replace(now).unwrap_or(now));
        let is_new = seen.packets.insert(number);
        self.check(now, address, Broken::Repeat, is_new);
    }

    /// How many packets the clients of an address have had.
    pub fn packets(&mut self, address: IpAddr) -> usize {
        self.of(address).packets.len()
    }

    pub fn on_asked_to_end(&mut self, address: IpAddr, client: u16) {
        self.of(address).confirmed.values_mut().for_each(|it| _ = it.remove(&client));
    }

    pub fn on_answer(
        &mut self,
        address: IpAddr,
        lineage: Lineage,
        (client, is_end): (u16, bool),
        waited: Span,
    ) {
        let seen = self.of(address);
        _ = if is_end {
            seen.denied.insert(client)
        } else {
            seen.confirmed.entry(lineage).or_default().insert(client)
        };
        self.answers += 1;
        self.slowest_answer = self.slowest_answer.max(waited);
    }

    /// A shard with these `clients` is about to answer one.
    pub fn before_answer(&mut self, now: Instant, address: IpAddr, clients: &BTreeSet<u16>) {
        let has_all = self.of(address).confirmed.values().all(|it| it.is_subset(clients));
        self.check(now, address, Broken::AnsweredWithoutAll, has_all || !self.is_strict);
    }

    /// An heir has got its first lease later than the holder's notice could have run out.
    pub fn on_slow_move(&mut self, lineage: Lineage) {
        self.doubtful.extend((self.has_had_filter && !self.is_strict).then_some(lineage));
    }

    /// A shard has got its lease, for the first time or again.
    pub fn on_serving(&mut self, now: Instant, address: IpAddr, lineage: Lineage, clients: &BTreeSet<u16>) {
        if self.doubtful.contains(&lineage) {
            return;
        }
        let seen = self.of(address);
        let has_all = seen.confirmed.get(&lineage).is_none_or(|it| it.is_subset(clients));
        let has_none_denied = seen.denied.is_disjoint(clients);
        seen.lineage = lineage;
        let is_only_lineage = seen.confirmed.keys().all(|&it| it == lineage);
        self.check(now, address, Broken::BegunAfresh, is_only_lineage || !self.is_strict);
        self.check(now, address, Broken::ConfirmedIsLost, has_all);
        self.check(now, address, Broken::DeniedIsBack, has_none_denied);
    }

    /// The longest time between two packets since this was last asked, or since the last of them.
    pub fn take_gap(&mut self, now: Instant, address: IpAddr) -> Span {
        let seen = self.of(address);
        std::mem::take(&mut seen.longest_gap).max(now - seen.last_packet.unwrap_or_default())
    }
}
