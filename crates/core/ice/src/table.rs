//! The session table, indexed by slot, leg, address, audio SSRC and timer.
//!
//! To borrow a session for a change voids its record's terms, so no packet is carried on terms that are out of date.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::offset_of;
use std::net::{IpAddr, SocketAddr};
use std::ops::{Index, IndexMut, Range};

use rustc_hash::FxHashMap;
use wire::prefetch::{Pass, Way, find_page};
use wire::reception::Echoes;
use wire::{Instant, Leg, RelayId};

use crate::Handle;
use crate::addresses::Addresses;
use crate::alarms::Alarms;
use crate::carrier::Carrier;
use crate::election::{Election, QUIET};
use crate::floating::Afloat;
use crate::session::{Session, Shared};

/// The most streams that are indexed for one session: twice as many as a message names.
const MOST_NAMES: usize = 20;

/// The address that a datagram has come from, and whose that was when it was looked up.
#[derive(Clone, Copy, Debug)]
pub struct Source {
    /// The address.
    pub address: SocketAddr,
    slot: Option<u32>,
    /// The table's count of changes of address then. After another, it is looked up again.
    changes: u32,
}

#[derive(Default)]
pub struct Table {
    slots: Vec<Option<Box<Session>>>,
    /// A copy of each session's `flow` and leg, which can be read before the session has been prefetched.
    flows: Vec<Option<(u32, Leg)>>,
    /// The reverse, for prefetching only.
    by_flow: Vec<Option<u32>>,
    free: Vec<usize>,
    by_leg: FxHashMap<Leg, usize>,
    by_address: Addresses,
    /// How often `by_address` has changed. It wraps.
    changes: u32,
    /// Whose check last came from an address, which it may not have validated yet.
    by_check: Addresses,
    /// Whose stream last seemed to go on from an address that was not validated.
    by_stray: Addresses,
    by_ssrc: BTreeSet<(u32, usize)>,
    /// All the streams that each session knew when it last heard from its edge.
    by_name: BTreeSet<(u32, usize)>,
    /// How many parties would come here if each relay that is alone at another site failed.
    by_lone_edge: BTreeMap<RelayId, u64>,
    alarms: Alarms,
    /// The records of the sessions on floating addresses that have been removed.
    pub departed: Vec<(IpAddr, Leg)>,
}

impl Table {
    pub fn of(&self, leg: Leg) -> Option<usize> {
        self.by_leg.get(&leg).copied()
    }

    #[inline]
    pub fn find(&self, Handle { leg, slot }: Handle) -> Option<usize> {
        let leg_of =
            |session: &Session| session.media.settled.map_or_else(|| session.leg(), |terms| terms.leg);
        Some(slot as usize).filter(|&slot| self.get(slot).map(leg_of) == Some(leg)).or_else(|| self.of(leg))
    }

    #[inline]
    pub fn at(&self, address: SocketAddr) -> Option<usize> {
        self.by_address.get(address)
    }

    #[inline]
    pub fn source(&self, address: SocketAddr) -> Source {
        Source { address, slot: self.at(address).map(|slot| slot as u32), changes: self.changes }
    }

    #[inline]
    pub fn slot_of(&self, source: Source) -> Option<usize> {
        if source.changes == self.changes {
            source.slot.map(|it| it as usize)
        } else {
            self.at(source.address)
        }
    }

    #[inline]
    pub fn flow_of(&self, source: Source) -> Option<(usize, Leg)> {
        self.flows.get(self.slot_of(source)?)?.map(|(flow, leg)| (flow as usize, leg))
    }

    /// The slot of the party whose flow is in this slot.
    #[inline]
    pub fn of_flow(&self, flow: usize) -> Option<usize> {
        self.by_flow.get(flow).copied().flatten().map(|slot| slot as usize)
    }

    /// [Finds the pages](find_page) of what a packet needs that goes this `way`. Most sessions lie across two.
    #[inline(always)]
    pub fn find_pages(&self, slot: usize, way: Way) {
        if let Some(session) = self.get(slot) {
            find_page(session);
            session.media.find_page(way);
        }
    }

    /// Prefetches what a usual packet needs of the party in `slot`.
    #[inline(always)]
    pub fn prefetch(&self, pass: Pass, slot: usize) -> Option<()> {
        let session = self.get(slot).filter(|_| pass.is_here() || pass.third().is_some())?;
        session.paths.prefetch(pass, false);
        session.media.prefetch(pass);
        Some(())
    }

    /// Prefetches what a review needs, or else an echo.
    #[inline(always)]
    pub fn prefetch_control(&self, pass: Pass, slot: usize, is_echo: bool) -> Option<()> {
        let session = self.get(slot)?;
        session.paths.prefetch(pass, true);
        session.media.prefetch_control(pass, is_echo);
        let usual = offset_of!(Session, election) + Election::USUAL_BYTES;
        if !is_echo {
            pass.fetch_part(session, offset_of!(Session, afloat)..usual);
        }
        let is_needed = || if is_echo { session.media.settled.is_none() } else { session.calm.is_none() };
        let pass = pass.third().filter(|_| is_needed())?;
        pass.fetch_part(session, offset_of!(Session, afloat)..size_of::<Session>());
        Some(())
    }

    pub fn link_flow(&mut self, slot: usize, flow: u32) {
        self.by_flow.resize(self.by_flow.len().max(flow as usize + 1), None);
        self.by_flow[flow as usize] = Some(slot as u32);
        self.flows.resize(self.slots.len(), None);
        (self.flows[slot], self[slot].flow) = (Some((flow, self[slot].leg())), flow);
    }

    /// The sessions that send this `ssrc`. An app may use one for all its calls.
    pub fn sending(&self, ssrc: u32) -> impl Iterator<Item = usize> {
        self.by_ssrc.range((ssrc, 0)..=(ssrc, usize::MAX)).map(|&(_, slot)| slot)
    }

    pub fn only_sender(&self, ssrc: u32) -> Option<usize> {
        let mut senders = self.sending(ssrc);
        senders.next().filter(|_| senders.next().is_none())
    }

    pub fn change_ssrc(&mut self, slot: usize, old: Option<u32>, new: Option<u32>) {
        old.inspect(|&old| _ = self.by_ssrc.remove(&(old, slot)));
        self.by_ssrc.extend(new.map(|new| (new, slot)));
    }

    /// The sessions whose edges have named this `ssrc`.
    pub fn named(&self, ssrc: u32) -> impl Iterator<Item = usize> {
        self.by_name.range((ssrc, 0)..=(ssrc, usize::MAX)).map(|&(_, slot)| slot)
    }

    /// Indexes the streams of the session of `leg`, after a message from its edge. Unless that `has_named_all`, earlier names stay.
    pub fn note_names(&mut self, leg: Leg, has_named_all: bool) {
        if let Some(slot) = self.of(leg) {
            let mut streams = self[slot].media.classifier.streams();
            let earlier =
                self[slot].named_streams.iter().filter(|it| !has_named_all && !streams.contains(it));
            streams.extend(Vec::from_iter(earlier));
            self.set_names(slot, streams);
        }
    }

    /// Indexes these `streams` for the session in `slot`. That does not make them proof of its party.
    pub fn set_names(&mut self, slot: usize, mut streams: Vec<u32>) {
        streams.truncate(MOST_NAMES);
        for old in std::mem::take(&mut self[slot].named_streams) {
            self.by_name.remove(&(old, slot));
        }
        self.by_name.extend(streams.iter().map(|&ssrc| (ssrc, slot)));
        self[slot].named_streams = streams;
    }

    pub fn get(&self, slot: usize) -> Option<&Session> {
        self.slots.get(slot)?.as_deref()
    }

    pub fn get_mut(&mut self, slot: usize) -> Option<&mut Session> {
        let session = self.slots.get_mut(slot)?.as_deref_mut()?;
        (session.media.settled, session.calm) = (None, None);
        Some(session)
    }

    /// Runs `act` on the carrier of the party in `slot`, if that is settled. Its terms stay, since a carrier can't change them.
    #[inline]
    pub fn carry<T>(&mut self, slot: usize, act: impl FnOnce(&mut Carrier) -> Option<T>) -> Option<T> {
        let Session { media, paths, .. } = self.slots.get_mut(slot)?.as_deref_mut()?;
        let outcome = act(&mut Carrier { slot, terms: media.settled?, media, paths })?;
        let next = media.deadline();
        // Its alarm lies outside the record, and is read only if a packet is held.
        if next != Instant::NEVER {
            self.wake_by(slot, next);
        }
        Some(outcome)
    }

    /// What the session in `slot` keeps of its floating address. Its terms stay, since they do not depend on that.
    #[inline]
    pub fn afloat(&mut self, slot: usize) -> Option<&mut Afloat> {
        self.slots.get_mut(slot)?.as_deref_mut()?.afloat.as_deref_mut()
    }

    /// Takes the count of the echoes of the session in `slot`. Its terms stay too.
    pub fn take_echoes(&mut self, slot: usize) -> Echoes {
        self.slots[slot].as_deref_mut().map(|it| std::mem::take(&mut it.paths.echoes)).unwrap_or_default()
    }

    /// Every slot that may be in use.
    pub fn slots(&self) -> Range<usize> {
        0..self.slots.len()
    }

    pub fn insert(&mut self, now: Instant, session: impl FnOnce(usize) -> Session) -> usize {
        let slot = self.free.pop().unwrap_or(self.slots.len());
        let session = session(slot);
        self.slots.resize_with(self.slots.len().max(slot + 1), || None);
        self.by_leg.insert(session.leg(), slot);
        self.slots[slot] = Some(Box::new(session));
        self.wake_by(slot, now);
        slot
    }

    pub fn remove(&mut self, slot: usize) -> Box<Session> {
        self.set_names(slot, Vec::new());
        self.count_lone_edge(slot, None);
        let session = self.slots[slot].take().expect("the slot is in use");
        self.by_leg.remove(&session.leg());
        self.departed.extend(session.record_key());
        self.by_flow.get_mut(session.flow as usize).and_then(|it| it.take_if(|it| *it as usize == slot));
        session.paths.addresses().for_each(|address| self.unbind(slot, address));
        self.change_ssrc(slot, session.media.ssrc(), None);
        self.free.push(slot);
        session
    }

    /// Counts the session in `slot` for this [lone edge](Session::lone_edge), in place of its last.
    pub fn count_lone_edge(&mut self, slot: usize, edge: Option<RelayId>) {
        let Some(session) = self.slots[slot].as_deref_mut().filter(|it| it.counted_edge != edge) else {
            return;
        };
        if let Some(before) = std::mem::replace(&mut session.counted_edge, edge) {
            *self.by_lone_edge.entry(before).or_default() -= 1;
        }
        if let Some(edge) = edge {
            *self.by_lone_edge.entry(edge).or_default() += 1;
        }
    }

    pub fn most_from_a_lone_edge(&self) -> u64 {
        self.by_lone_edge.values().copied().max().unwrap_or(0)
    }

    /// Gives the session in `slot` the media from an address that it has validated.
    pub fn bind(&mut self, slot: usize, address: SocketAddr) {
        let has_changed = self.by_address.insert(address, slot);
        self.changes = self.changes.wrapping_add(has_changed.into());
    }

    pub fn note_check(&mut self, slot: usize, address: SocketAddr) {
        self.by_check.insert(address, slot);
    }

    pub fn note_stray(&mut self, slot: usize, address: SocketAddr) {
        self.by_stray.insert(address, slot);
    }

    pub fn strayed_to(&self, address: SocketAddr) -> Option<usize> {
        self.by_stray.get(address)
    }

    /// Whether a session other than that in `slot` has validated `address`, or had the last check from it.
    pub fn is_anothers(&self, slot: usize, address: SocketAddr) -> bool {
        [&self.by_address, &self.by_check].iter().any(|index| index.get(address).is_some_and(|it| it != slot))
    }

    pub fn unbind(&mut self, slot: usize, address: SocketAddr) {
        self.changes = self.changes.wrapping_add(1);
        for index in [&mut self.by_address, &mut self.by_check, &mut self.by_stray] {
            index.remove(address, slot);
        }
    }

    /// Makes the session due at `time`, unless it is due sooner.
    pub fn wake_by(&mut self, slot: usize, time: Instant) {
        if self.set_alarm(slot, time) {
            self.alarms.push((time, slot));
        }
    }

    /// The same for one that was due `now`.
    pub fn wake_again(&mut self, now: Instant, slot: usize, time: Instant) {
        if time != now + QUIET {
            self.wake_by(slot, time);
        } else if self.set_alarm(slot, time) {
            self.alarms.push_review((time, slot));
        }
    }

    fn set_alarm(&mut self, slot: usize, time: Instant) -> bool {
        self.slots[slot].as_deref_mut().filter(|it| time < it.alarm).map(|it| it.alarm = time).is_some()
    }

    pub fn deadline(&self) -> Instant {
        self.alarms.first().map_or(Instant::NEVER, |(time, _)| time)
    }

    /// [Finds the pages](find_page) of so many sessions whose reviews are due, and prefetches the first two.
    pub fn prefetch_reviews(&self, now: Instant, count: usize) {
        let due = || (0..count).map_while(|it| self.alarms.review_after(now, it));
        for session in due().filter_map(|slot| self.get(slot)) {
            find_page(session);
            find_page(&session.alarm);
        }
        due().take(2).for_each(|slot| _ = self.prefetch_control(Pass::hint(Way::In, 0), slot, false));
    }

    /// Prefetches the sessions that will be due next.
    pub fn prefetch_due(&self, now: Instant) {
        for (ahead, pointers) in [(0, 2), (1, 0)] {
            let slot = self.alarms.review_after(now, ahead);
            slot.and_then(|slot| self.prefetch_control(Pass::hint(Way::In, pointers), slot, false));
        }
        self.alarms
            .first_other(now)
            .and_then(|slot| self.prefetch_control(Pass::hint(Way::In, 0), slot, false));
    }

    /// See [`Session::review_calmly`]. Its terms stay.
    pub fn review_calmly(&mut self, now: Instant, slot: usize, shared: &mut Shared) -> Option<Instant> {
        self.slots[slot].as_deref_mut()?.review_calmly(now, shared)
    }

    /// The next session that is due. Its alarm is cleared.
    pub fn pop_due(&mut self, now: Instant) -> Option<usize> {
        loop {
            let (time, slot) = self.alarms.pop(now)?;
            if let Some(session) = self.slots[slot].as_deref_mut().filter(|session| session.alarm == time) {
                session.alarm = Instant::NEVER;
                return Some(slot);
            }
        }
    }
}

impl Index<usize> for Table {
    type Output = Session;
    fn index(&self, slot: usize) -> &Session {
        self.slots[slot].as_deref().expect("the slot is in use")
    }
}

impl IndexMut<usize> for Table {
    fn index_mut(&mut self, slot: usize) -> &mut Session {
        self.get_mut(slot).expect("the slot is in use")
    }
}
