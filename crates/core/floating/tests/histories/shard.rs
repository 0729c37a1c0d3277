//! What a lane or a TURN worker does with an address, cut down to the rules of [`Holding`] and [`Floor`].

use std::collections::{BTreeSet, VecDeque};
use std::net::IpAddr;

use meshline_floating::{Floor, Holding, Key, Lease, Right, Term};
use wire::{Instant, Span, Timestamp};

use crate::judge::{Judge, Lineage};

/// The record that has the lineage, and the floor of the address's one stream of packets.
const CALL: Key = Key::Allocation(0);

/// A rule that is left out, to see that the judge notices.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Without {
    Lease,
    Floor,
    WaitingForHeir,
}

pub struct Shard {
    address: IpAddr,
    pub holding: Holding,
    pub lineage: Lineage,
    pub clients: BTreeSet<u16>,
    floor: Floor,
    sent: BTreeSet<u64>,
    /// The packets that wait for a later lease, each with when it arrived.
    waiting: Vec<(Instant, u64, Timestamp)>,
    /// Each with the mark that it waits for, and when it was asked for.
    answers: VecDeque<(u64, Instant, (u16, bool))>,
    /// When the lease ends by which it was last judged to serve.
    served_until: Instant,
    /// It began with records, and has yet to serve.
    is_inherited: bool,
    without: Option<Without>,
}

impl Shard {
    pub fn new(term: &Term, new_lineage: Lineage, without: Option<Without>) -> Self {
        let call = term.records.iter().find(|it| it.key == CALL).map(|it| wire::decode(&it.bytes).unwrap());
        let (lineage, floor) = call.unwrap_or((new_lineage, None));
        let port = |it: &meshline_floating::Record| {
            if let Key::Allocation(port @ 1..) = it.key { Some(port) } else { None }
        };
        let mut shard = Self {
            address: term.floating.address,
            holding: Holding::new(term, meshline_floating::Shard::Turn(0)),
            lineage,
            clients: term.records.iter().filter_map(port).collect(),
            floor: Floor::inherit(floor),
            sent: BTreeSet::new(),
            waiting: Vec::new(),
            answers: VecDeque::new(),
            served_until: Instant(0),
            is_inherited: call.is_some(),
            without,
        };
        shard.write_call();
        shard
    }

    fn write_call(&mut self) {
        let mark = self.holding.write(CALL, Some(wire::encode(&(self.lineage, self.floor.named()))));
        self.floor.on_written(mark);
    }

    /// The judge's time is `real`, and the relay's is `now`.
    pub fn set_lease(
        &mut self,
        (real, now): (Instant, Instant),
        relay: usize,
        mut lease: Lease,
        judge: &mut Judge,
    ) {
        if self.without == Some(Without::Lease) {
            (lease.from, lease.until) = (Instant(0), now + meshline_floating::LEASE);
        }
        if self.holding.set_lease(lease) {
            for (arrived, number, sent) in std::mem::take(&mut self.waiting) {
                self.on_packet((real, now, arrived), number, sent, judge);
            }
        }
        if !self.holding.is_leased(now) {
            return;
        }
        if std::mem::take(&mut self.is_inherited) && !lease.trusts_floors {
            judge.on_slow_move(self.lineage);
        }
        judge.on_lease(real, self.address, relay, real + (lease.until - now));
        if now >= std::mem::replace(&mut self.served_until, lease.until) {
            judge.on_serving(real, self.address, self.lineage, &self.clients);
        }
        while let Some(&(mark, asked, answer)) = self.answers.front()
            && (self.holding.is_saved(mark) || self.without == Some(Without::WaitingForHeir))
        {
            self.answers.pop_front();
            judge.before_answer(real, self.address, &self.clients);
            if answer.1 || self.clients.contains(&answer.0) {
                judge.on_answer(self.address, self.lineage, answer, now - asked);
            }
        }
    }

    /// A `new` client asks for an allocation with a record of this `length`, or the oldest is denied if there are many.
    pub fn on_request(&mut self, now: Instant, new: u16, length: usize, judge: &mut Judge) {
        let denied = self.clients.first().copied().filter(|_| self.clients.len() > 20);
        let client = denied.unwrap_or(new);
        _ = if denied.is_some() { self.clients.remove(&client) } else { self.clients.insert(client) };
        denied.inspect(|&it| judge.on_asked_to_end(self.address, it));
        let mark = self.holding.write(Key::Allocation(client), denied.is_none().then(|| vec![7; length]));
        self.answers.push_back((mark, now, (client, denied.is_some())));
    }

    pub fn on_packet(
        &mut self,
        (real, now, arrived): (Instant, Instant, Instant),
        number: u64,
        sent: Timestamp,
        judge: &mut Judge,
    ) {
        if now - sent.earliest() > Span::from_millis(400) {
            return;
        }
        let may_send = match self.without {
            Some(Without::Floor) => self.holding.is_leased(now),
            _ => {
                let right = self.floor.right((now, arrived), sent, &self.holding);
                self.waiting.extend((right == Right::Wait).then_some((arrived, number, sent)));
                right == Right::Send
            }
        };
        if may_send && self.sent.insert(number) {
            judge.on_packet(real, self.address, number);
        }
        if self.floor.has_changed() {
            self.write_call();
        }
    }
}
