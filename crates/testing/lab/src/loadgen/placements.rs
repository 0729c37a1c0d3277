//! The parties in one load generator: where each is, which datagrams are its own, and when it must be woken.

use std::net::{Ipv4Addr, SocketAddrV4};

use emulation::{Call, Handset, Log};
use rustc_hash::FxHashMap;
use scenario::ProfileId;
use wire::prefetch::{BATCH, Pass, Way};
use wire::{Instant, Outbox, Party, SiteId, SourcePort, Span};

use super::access::caller_ip;
use super::unread::{Input, Unread, can_wait};
use super::{Delivery, Legs, tick};
use crate::net::{ACCURACY, Batch, Pace, Slot, Wheel};
use crate::time;

/// A party with nothing to do is still woken this often, which keeps the wheel short.
const LONGEST_SLEEP: Span = Span::from_secs(1);

/// A party that is due this soon is talking. What it hears can wait for that, unless it says otherwise.
const NEXT_PACKET: Span = Span::from_millis(21);

/// A trunk's session, with the relay at its far end. Parties that share an address are told apart by it.
type Session = (SocketAddrV4, u32);

struct Placement {
    handset: Handset,
    leg: (u32, Party),
    home: SiteId,
    ip: Ipv4Addr,
    /// If it has many sockets, each has an address of its own in place of that.
    sockets: Vec<(SourcePort, Ipv4Addr)>,
    sessions: Vec<Session>,
    /// The one in which it last sent.
    last_session: Option<Session>,
}

pub struct Placements {
    placements: Vec<Option<Box<Placement>>>,
    vacant: Vec<usize>,
    by_leg: FxHashMap<(u32, Party), usize>,
    by_session: FxHashMap<Session, usize>,
    /// WebRTC and plain parties have no sessions, so each has an address of its own.
    by_address: FxHashMap<Ipv4Addr, usize>,
    /// When each is next due. Entries in the wheel that disagree with it have been overtaken.
    alarms: Vec<Instant>,
    wheel: Wheel<Vec<usize>>,
    inputs: Vec<Input>,
    unread: Unread,
    /// Those that have had input since they last ran.
    stirred: Vec<usize>,
    /// The datagrams that must be handed over at once, each with its party.
    pressing: Batch<(Delivery, usize)>,
    /// The party of each datagram in a batch.
    owners: Vec<Option<usize>>,
    shared_addresses: bool,
    addresses_given: u16,
    outbox: Outbox,
}

/// In `alarms`: the party is among those to be woken.
const STIRRED: Instant = Instant(0);

impl Placements {
    pub fn new(shared_addresses: bool) -> Self {
        Self {
            placements: Vec::new(),
            vacant: Vec::new(),
            by_leg: FxHashMap::default(),
            by_session: FxHashMap::default(),
            by_address: FxHashMap::default(),
            alarms: Vec::new(),
            wheel: Wheel::new(time::now(), tick(shared_addresses)),
            inputs: Vec::new(),
            unread: Unread::default(),
            stirred: Vec::new(),
            pressing: Batch::default(),
            owners: Vec::new(),
            shared_addresses,
            addresses_given: 0,
            outbox: Outbox::default(),
        }
    }

    pub fn taken(&self) -> usize {
        self.by_leg.len()
    }

    pub fn next_tick(&self) -> Instant {
        self.wheel.next_tick()
    }

    pub fn add_party(&mut self, call: &Call, party: Party, handset: Handset, is_plain: bool) {
        let index = self.vacant.pop().unwrap_or_else(|| {
            self.placements.push(None);
            self.alarms.push(Instant::NEVER);
            self.inputs.push(Input::Prompt);
            self.placements.len() - 1
        });
        let (leg, home) = ((call.number, party), call.homes[party as usize]);
        let has_no_session = is_plain || call.client != scenario::Client::Library;
        let ip =
            if self.shared_addresses && !has_no_session { caller_ip(home, 0) } else { self.fresh_ip(home) };
        self.by_address.extend(has_no_session.then_some((ip, index)));
        self.placements[index] = Some(Box::new(Placement {
            handset,
            leg,
            home,
            ip,
            sockets: Vec::new(),
            sessions: Vec::new(),
            last_session: None,
        }));
        self.by_leg.insert(leg, index);
        self.stir(index);
    }

    pub fn set_offline(&mut self, leg: (u32, Party), offline: bool, log: &mut Log) {
        let Some(&index) = self.by_leg.get(&leg) else { return };
        self.read_unread(index, log);
        if let Some(placement) = &mut self.placements[index] {
            placement.handset.set_offline(time::now(), offline);
            self.stir(index);
        }
    }

    pub fn set_profile(&mut self, leg: (u32, Party), profile: ProfileId, log: &mut Log) {
        let Some(&index) = self.by_leg.get(&leg) else { return };
        self.read_unread(index, log);
        if let Some(placement) = &mut self.placements[index] {
            placement.handset.set_profile(time::now(), profile);
            self.stir(index);
        }
    }

    /// What is sent to the party's old address is lost from now on.
    pub fn roam(&mut self, leg: (u32, Party), log: &mut Log) {
        let Some(&index) = self.by_leg.get(&leg) else { return };
        self.read_unread(index, log);
        if let Some(mut placement) = self.placements[index].take() {
            let old = std::mem::replace(&mut placement.ip, self.fresh_ip(placement.home));
            if self.by_address.remove(&old).is_some() {
                self.by_address.insert(placement.ip, index);
            }
            placement.sockets.drain(..).for_each(|(_, ip)| _ = self.by_address.remove(&ip));
            placement.handset.roam(time::now());
            self.placements[index] = Some(placement);
            self.stir(index);
        }
    }

    /// Hands each datagram to the party whose it is, or keeps it for that party's next turn. Leaves `arrived` empty.
    pub fn deliver(&mut self, arrived: &mut Batch<Delivery>, log: &mut Log, pace: &mut Pace) {
        let (mut owners, mut pressing) =
            (std::mem::take(&mut self.owners), std::mem::take(&mut self.pressing));
        // In a loop of their own, the lookups' cache misses overlap.
        owners.extend((0..arrived.len()).map(|place| self.owner(arrived.get(place))));
        let (now, mut waiting) = (time::now(), 0);
        for (place, owner) in owners.drain(..).enumerate() {
            let (delivery, datagram) = arrived.get(place);
            match owner.filter(|&index| !self.leave_unread(index, place, delivery, datagram)) {
                Some(index) => _ = pressing.push((delivery, index), datagram),
                None => {
                    waiting += usize::from(owner.is_some());
                    pace.note(1, now - delivery.due);
                }
            }
        }
        self.unread.keep(now, arrived, waiting);
        for place in 0..pressing.len() {
            if place % BATCH == 0 {
                self.prefetch(Way::In, (place..pressing.len()).take(BATCH).map(|it| pressing.get(it).0.1));
            }
            let (now, ((delivery, index), datagram)) = (time::now(), pressing.get_mut(place));
            pace.note(1, now - delivery.due);
            self.hand_over(now, index, delivery, datagram, log);
        }
        pressing.clear();
        (self.owners, self.pressing) = (owners, pressing);
    }

    /// Says whether the datagram at this `place` of the batch will wait until its party runs.
    fn leave_unread(&mut self, index: usize, place: usize, by: Delivery, datagram: &[u8]) -> bool {
        let Input::MayWait(address) = self.inputs[index] else { return false };
        let waits = address == by.ends.local && can_wait(datagram);
        self.inputs[index] =
            if waits { Input::Waiting(self.unread.next_place(place)) } else { Input::Prompt };
        waits
    }

    fn read_unread(&mut self, index: usize, log: &mut Log) {
        let Input::Waiting(place) = std::mem::replace(&mut self.inputs[index], Input::Prompt) else { return };
        let (arrived, from, datagram) = self.unread.take(place);
        if let Some(placement) = &mut self.placements[index] {
            placement.handset.receive(arrived, (SourcePort::LISTENING, from), datagram, log);
        }
    }

    fn owner(&self, (delivery, datagram): (Delivery, &[u8])) -> Option<usize> {
        let by_session = || self.by_session.get(&(delivery.ends.remote, trunk::session_of(datagram)?));
        self.by_address.get(&delivery.ends.local).or_else(by_session).copied()
    }

    fn hand_over(&mut self, now: Instant, index: usize, by: Delivery, datagram: &mut [u8], log: &mut Log) {
        self.read_unread(index, log);
        let Some(placement) = &mut self.placements[index] else { return };
        let mut sockets =
            [(SourcePort::LISTENING, placement.ip)].into_iter().chain(placement.sockets.iter().copied());
        let Some((socket, _)) = sockets.find(|&(_, ip)| ip == by.ends.local) else { return };
        if now - by.due > ACCURACY {
            placement.handset.note_overdue(now, datagram, now - by.due, log);
        }
        placement.handset.receive(now, (socket, by.from), datagram, log);
        if placement.handset.deadline() < self.alarms[index] || self.alarms[index] > now + NEXT_PACKET {
            self.stir(index);
        }
    }

    /// Runs every party that input has given something to do, or that is due.
    pub fn advance(&mut self, access: &mut impl Legs, log: &mut Log, pace: &mut Pace) {
        let mut stirred = std::mem::take(&mut self.stirred);
        stirred.drain(..).for_each(|index| self.run(index, access, log));
        stirred.append(&mut self.stirred);
        self.stirred = stirred;

        let now = time::now();
        while let Some((due, mut sleepers)) = self.wheel.take(now) {
            // A party may be listed twice, and its first entry takes the alarm.
            sleepers.retain(|&index| {
                let is_due = self.alarms[index] <= due;
                if is_due {
                    self.alarms[index] = Instant::NEVER;
                }
                is_due
            });
            for batch in sleepers.chunks(BATCH) {
                self.prefetch(
                    if self.shared_addresses { Way::Both } else { Way::Out },
                    batch.iter().copied(),
                );
                batch.iter().for_each(|&index| self.run(index, access, log));
            }
            pace.note(sleepers.len(), time::now() - due);
            self.wheel.hand_back(sleepers);
        }
    }

    fn prefetch(&self, way: Way, batch: impl Iterator<Item = usize> + Clone) {
        for pass in Pass::all(way, 1 + Handset::DEPTH) {
            for index in batch.clone() {
                pass.fetch(&self.inputs[index]);
                let Some(pass) = pass.follow(&self.placements[index]) else { continue };
                let Some(placement) = &self.placements[index] else { continue };
                if let Input::Waiting(place) = self.inputs[index] {
                    self.unread.prefetch(pass, place);
                }
                pass.fetch(&placement.ip);
                pass.fetch(&placement.last_session);
                placement.handset.prefetch(pass);
            }
        }
    }

    pub fn finish(mut self, log: &mut Log) {
        (0..self.placements.len()).for_each(|index| self.read_unread(index, log));
        self.placements
            .into_iter()
            .flatten()
            .for_each(|mut placement| placement.handset.finish(time::now(), log));
    }

    fn run(&mut self, index: usize, access: &mut impl Legs, log: &mut Log) {
        self.read_unread(index, log);
        let Some(placement) = &mut self.placements[index] else { return };
        let now = time::now();
        placement.handset.advance(now, &mut self.outbox, log);
        for (socket, to, datagram) in self.outbox.with_ports() {
            if placement.handset.has_many_sockets() {
                let known = placement.sockets.iter().find(|it| it.0 == socket).map(|it| it.1);
                let ip = known.unwrap_or_else(|| {
                    let ip = next_ip(&mut self.addresses_given, &self.by_address, placement.home);
                    self.by_address.insert(ip, index);
                    placement.sockets.push((socket, ip));
                    ip
                });
                access.send(now, ip, to, datagram);
            } else if let Some(ends) = access.send(now, placement.ip, to, datagram)
                && let Some(session) = trunk::session_of(datagram).map(|session| (ends.remote, session))
                && placement.last_session.replace(session) != Some(session)
                && !placement.sessions.iter().rev().any(|&known| known == session)
                && !self.by_address.contains_key(&placement.ip)
            {
                // An edge gives an alias to another party once the first has left.
                self.by_session.insert(session, index);
                placement.sessions.push(session);
            }
        }
        self.outbox.clear();

        if placement.handset.is_done() {
            self.vacate(index);
        } else {
            self.alarms[index] = placement.handset.deadline().clamp(now + Span(1), now + LONGEST_SLEEP);
            self.wheel.at(self.alarms[index]).push(index);
            let is_talking = self.alarms[index] <= now + NEXT_PACKET && placement.handset.is_bare_library();
            if self.shared_addresses && is_talking {
                self.inputs[index] = Input::MayWait(placement.ip);
            }
        }
        // Both parties of a call are here.
        for signal in log.signals.drain(..) {
            let Some(&other) = self.by_leg.get(&signal.to) else { continue };
            self.placements[other].iter_mut().for_each(|it| it.handset.handle_signal(signal));
            self.stir(other);
        }
    }

    fn stir(&mut self, index: usize) {
        if std::mem::replace(&mut self.alarms[index], STIRRED) != STIRRED {
            self.stirred.push(index);
        }
    }

    fn vacate(&mut self, index: usize) {
        let Some(placement) = self.placements[index].take() else { return };
        for session in &placement.sessions {
            if self.by_session.get(session) == Some(&index) {
                self.by_session.remove(session);
            }
        }
        self.by_address.remove(&placement.ip);
        placement.sockets.iter().for_each(|(_, ip)| _ = self.by_address.remove(ip));
        self.by_leg.remove(&placement.leg);
        self.alarms[index] = Instant::NEVER;
        self.vacant.push(index);
    }

    fn fresh_ip(&mut self, home: SiteId) -> Ipv4Addr {
        next_ip(&mut self.addresses_given, &self.by_address, home)
    }
}

/// The next address at `home` that is not `taken`, after so many have been `given`.
fn next_ip(given: &mut u16, taken: &FxHashMap<Ipv4Addr, usize>, home: SiteId) -> Ipv4Addr {
    let draw = |_| {
        *given = given.wrapping_add(1);
        caller_ip(home, *given)
    };
    (0..=u16::MAX).map(draw).find(|ip| !taken.contains_key(ip)).expect("a thread plays fewer parties")
}
