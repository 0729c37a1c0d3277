//! The relay as callers see it. All that is kept for each call is kept here, at its two ends.
//!
//! - `guest`: a caller with a session; it is a standby's guest until it attaches
//! - `host`: an attached caller's leg, and its media
//! - `desk`: what all legs share
//! - `allowance`: what a leg may send
//! - `contact`: keeping in touch with the other party's edge
//! - `admission`: asking the stewards for room
//! - `window`: flow control for the requests of calls that are under way
//! - `rate`: raising and lowering a leg's video rate
//! - `escort`: copies of a new leg's media, on its backup
//! - `balance`: sending callers to a sibling that has less load
//! - `lodging`: room for a caller whose own site is dark
//! - `refuge`: where a caller should go if its site goes dark
//! - `steering`: leaving a bad path at once, and coming back slowly
//! - `offloaded`: legs whose media is carried by other means
//! - `webrtc`: legs of stock WebRTC clients
//! - `witness`: telling a standby's callers that their edge has failed
//! - `ticket`: what lets another edge carry on

mod admission;
mod allowance;
mod balance;
mod contact;
mod desk;
mod escort;
mod guest;
mod host;
mod lodging;
mod offloaded;
mod rate;
mod refuge;
mod steering;
mod ticket;
mod webrtc;
mod window;
mod witness;

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap, VecDeque};

use routing::{Ask, Change, Shortage};
use trunk::AccessId;
use wire::prefetch::Pass;
use wire::{CallId, Instant, Leg, Party, Secret, Span, WallClock, mail};

pub(crate) use self::contact::Hello;
use self::desk::{Context, Desk};
use self::guest::Guest;
use self::host::Host;
use crate::parts::Parts;
use crate::signal::Signal;
use crate::switch::Port;
use crate::{CallStatus, Ending, Notice, TICK};

/// So many legs are attended to in one go, so that moving 40,000 calls does not hold up their media.
const BATCH: usize = 32;

/// A caller whose token is void stays this long, to be told so and to ask another edge.
const VOID_STAY: Span = Span::from_secs(4);

pub(crate) struct Edge {
    /// By the slot of their trunk.
    guests: Vec<Option<Guest>>,
    alarms: BinaryHeap<Reverse<(Instant, AccessId)>>,
    /// Guests with void tokens, and when they must go. They unseat no earlier session, so they could pile up.
    overstayers: VecDeque<(Instant, AccessId)>,
    desk: Desk,
    ticks: u64,
    /// When it last told its callers that it is lossy.
    reported: Instant,
    /// The counts of reroutes and resumptions that have been made known.
    noticed: (u64, u64),
}

impl Edge {
    pub fn new(now: Instant, unix_time: u64, fleet_secrets: &[Secret], dice: u64) -> Self {
        Self {
            guests: Vec::new(),
            alarms: BinaryHeap::new(),
            overstayers: VecDeque::new(),
            desk: Desk::new(now, WallClock::read(now, unix_time), fleet_secrets, dice),
            ticks: dice >> 8,
            reported: Instant::default(),
            noticed: (0, 0),
        }
    }

    /// Each caller gets a fresh ticket at its next review, so that an old secret can soon be retired.
    pub fn set_fleet_secrets(&mut self, secrets: &[Secret]) {
        self.desk.set_fleet_secrets(secrets);
        for host in self.guests.iter_mut().flatten().filter_map(|guest| guest.host.as_mut()) {
            host.has_news = true;
        }
    }

    /// A caller has shown its token.
    pub fn on_greeting(&mut self, now: Instant, parts: &mut Parts, id: AccessId, token: &[u8]) {
        let guest = Guest::greet(parts, id, token, &self.desk.fleet_issuers);
        let Some(guest) = guest.filter(|_| !self.desk.is_draining) else {
            return parts.neighbours.endpoint.close(id);
        };
        if guest.is_void(&Context::new(now, parts, &mut self.desk)) {
            self.overstayers.push_back((now + VOID_STAY, id));
        }
        parts.neighbours.endpoint.accept(now, id);
        self.seat(now, parts, guest);
    }

    fn seat(&mut self, now: Instant, parts: &mut Parts, guest: Guest) {
        let id = guest.id;
        if self.guests.len() <= id.slot() {
            // Doubling would leave a third of a large table unused.
            if self.guests.capacity() <= id.slot() {
                self.guests.reserve_exact(id.slot() * 9 / 8 + 8 - self.guests.len());
            }
            self.guests.resize_with(id.slot() + 1, || None);
        }
        if let Some(earlier) = self.guests[id.slot()].replace(guest) {
            earlier.depart(&mut Context::new(now, parts, &mut self.desk), Ending::Vanished);
        }
    }

    /// A caller has proved its address and keys, so frames may go to it. Any earlier session of its leg is over.
    pub fn on_proof(&mut self, now: Instant, parts: &mut Parts, id: AccessId) {
        let earlier = self.with(now, parts, id, |guest, cx| guest.open_port(cx)).flatten();
        if let Some(earlier) = earlier {
            self.on_closed(now, parts, earlier, Ending::Moved);
        }
        self.with(now, parts, id, |guest, cx| guest.inherit(cx));
    }

    pub fn on_closed(&mut self, now: Instant, parts: &mut Parts, id: AccessId, ending: Ending) {
        if let Some(guest) =
            self.guests.get_mut(id.slot()).and_then(|slot| slot.take_if(|guest| guest.id == id))
        {
            guest.depart(&mut Context::new(now, parts, &mut self.desk), ending);
        }
    }

    pub fn on_parcel(&mut self, now: Instant, parts: &mut Parts, id: AccessId, parcel: &[u8]) {
        if self.with(now, parts, id, |guest, cx| guest.on_parcel(cx, parcel)) == Some(guest::Stay::No) {
            self.on_closed(now, parts, id, Ending::Left);
        }
    }

    pub fn on_hello(&mut self, now: Instant, parts: &mut Parts, hello: Hello, first_hand: bool) {
        if let Some(&Port { id, .. }) = parts.ports.get(&hello.leg.other()) {
            self.with(now, parts, id, |guest, cx| guest.on_hello(cx, hello, first_hand));
        }
    }

    /// What the caller's downlink can carry has changed.
    pub fn on_video_limit(&mut self, now: Instant, parts: &mut Parts, id: AccessId) {
        self.with_host(now, parts, id, |_, _| {});
    }

    pub fn on_mail(&mut self, now: Instant, parts: &mut Parts, leg: Leg, reply: mail::Reply) {
        if let Some(&Port { id, .. }) = parts.ports.get(&leg) {
            self.with(now, parts, id, |guest, cx| guest.on_mail(cx, reply));
        }
    }

    pub fn on_answer(
        &mut self,
        now: Instant,
        parts: &mut Parts,
        from: wire::SiteId,
        ask: &Ask,
        short: &[Shortage],
    ) {
        self.desk.shortages.note(now, ask, short);
        if let Some(&Port { id, .. }) = parts.ports.get(&ask.leg) {
            self.with_host(now, parts, id, |host, cx| host.on_answer(cx, from, ask, short.is_empty()));
        }
    }

    /// Wakes the legs that a change in the link state may have harmed.
    pub fn on_changes(&mut self, now: Instant, changes: &[Change]) {
        let worse = changes.iter().filter(|change| change.is_for_the_worse());
        let links: BTreeSet<_> = worse.flat_map(|Change { link: (a, b), .. }| [(*a, *b), (*b, *a)]).collect();
        if !links.is_empty() {
            self.wake(now, |host| host.crosses(|link| links.contains(&link)));
        }
    }

    /// Wakes the legs whose video must now fall to the minimum, for lack of processor time.
    pub fn on_overload(&mut self, now: Instant, sheds: impl Fn(CallId) -> bool) {
        self.wake(now, |host| host.has_full_video() && sheds(host.pass.leg.call));
    }

    fn wake(&mut self, now: Instant, is_concerned: impl Fn(&Host) -> bool) {
        for guest in self.guests.iter_mut().flatten() {
            if guest.alarm > now && guest.host.as_deref().is_some_and(&is_concerned) {
                guest.alarm = now;
                self.alarms.push(Reverse((now, guest.id)));
            }
        }
    }

    pub fn prefetch(&self, pass: Pass, slot: usize) -> Option<()> {
        let guest = self.guests.get(slot)?;
        pass.follow(guest)?.fetch(guest.as_ref()?.host.as_deref()?);
        Some(())
    }

    /// The leg of the caller in `slot`, if this is its edge.
    pub fn leg_at(&self, slot: usize) -> Option<Leg> {
        Some(self.guests.get(slot)?.as_ref()?.host.as_ref()?.pass.leg)
    }

    pub fn deadline(&self) -> Instant {
        if self.desk.window.is_ready() {
            return Instant(0);
        }
        self.alarms.peek().map_or(Instant::NEVER, |Reverse((at, _))| *at)
    }

    /// Attends to some of the legs whose time has come.
    pub fn advance(&mut self, now: Instant, parts: &mut Parts) {
        for _ in 0..BATCH {
            let Some(id) = self.desk.window.poll_turn() else { break };
            self.with_host(now, parts, id, Host::take_turn);
        }
        for _ in 0..BATCH {
            let Some(&Reverse((at, id))) = self.alarms.peek().filter(|Reverse((at, _))| *at <= now) else {
                return;
            };
            self.alarms.pop();
            self.with(now, parts, id, |guest, cx| {
                if guest.alarm == at {
                    guest.alarm = Instant::NEVER;
                    guest.attend(cx);
                }
            });
        }
    }

    pub fn tick(&mut self, now: Instant, parts: &mut Parts) {
        // Each tick refreshes the claims at a different share of the sites, to spread the signals.
        let phases = routing::REFRESH.0 / TICK.0;
        self.ticks += 1;
        let phase = self.ticks % phases;
        for site in self.desk.holdings.sites_to_tell(|site| u64::from(site.0) % phases == phase) {
            for claims in self.desk.holdings.claims(site) {
                parts.out.tell_steward(site, Signal::Claims(claims));
            }
        }
        self.review_own_loss(now, parts);
        Context::new(now, parts, &mut self.desk).report_load();
        self.desk.shortages.forget(now);
        self.desk.window.follow(&parts.view.directory);
        self.desk.orders.shrink_to_fit();
        self.desk.debts.retain(|_, allowance| allowance.is_in_debt(now));
        while let Some((_, id)) = self.overstayers.pop_front_if(|(until, _)| now >= *until) {
            self.on_closed(now, parts, id, Ending::Vanished);
        }
        if parts.neighbours.is_struck_off(now) {
            self.send_away(now, parts, |_| true);
        } else if self.desk.is_draining {
            let turn = self.ticks % 4;
            self.send_away(now, parts, |slot| slot as u64 % 4 == turn);
        }
        if phase == 0 {
            self.give_notice(parts);
            self.review_watches(now, parts);
        }
    }

    pub fn drain(&mut self) {
        self.desk.is_draining = true;
    }

    /// How many callers it is the edge of, and how many the standby.
    pub fn population(&self) -> (u64, u64) {
        let count =
            |hosted| self.guests.iter().flatten().filter(|guest| guest.host.is_some() == hosted).count();
        (count(true) as u64, count(false) as u64)
    }

    pub fn describe_all(&self, now: Instant, parts: &Parts) -> impl Iterator<Item = CallStatus> {
        self.guests.iter().flatten().filter_map(move |guest| {
            Some(guest.host.as_ref()?.describe(
                now,
                &parts.view,
                &parts.neighbours,
                &parts.ports,
                &parts.webrtc,
            ))
        })
    }

    pub fn describe(&self, now: Instant, parts: &Parts, call: CallId) -> Vec<CallStatus> {
        let ports =
            [Party::A, Party::B].into_iter().filter_map(|party| parts.ports.get(&Leg { call, party }));
        let hosts = ports.filter_map(|port| self.guests.get(port.id.slot())?.as_ref()?.host.as_ref());
        hosts
            .map(|host| host.describe(now, &parts.view, &parts.neighbours, &parts.ports, &parts.webrtc))
            .collect()
    }

    fn send_away(&mut self, now: Instant, parts: &mut Parts, is_due: impl Fn(usize) -> bool) {
        for guest in self.guests.iter_mut().flatten().filter(|guest| is_due(guest.id.slot())) {
            guest.send_away(&mut Context::new(now, parts, &mut self.desk));
        }
    }

    fn give_notice(&mut self, parts: &mut Parts) {
        let (reroutes, resumed) = (parts.out.counters.reroutes, parts.out.counters.resumed);
        let before = std::mem::replace(&mut self.noticed, (reroutes, resumed));
        if reroutes > before.0 {
            parts.out.notice(Notice::Rerouted { calls: reroutes - before.0 });
        }
        if resumed > before.1 {
            parts.out.notice(Notice::Resumed { calls: resumed - before.1 });
        }
    }

    fn with_host(
        &mut self,
        now: Instant,
        parts: &mut Parts,
        id: AccessId,
        act: impl FnOnce(&mut Host, &mut Context),
    ) {
        self.with(now, parts, id, |guest, cx| {
            if let Some(host) = &mut guest.host {
                act(host, cx);
                guest.attend(cx);
            }
        });
    }

    /// Lets `act` at one guest, and sets the alarm that it leaves.
    fn with<T>(
        &mut self,
        now: Instant,
        parts: &mut Parts,
        id: AccessId,
        act: impl FnOnce(&mut Guest, &mut Context) -> T,
    ) -> Option<T> {
        let guest = self.guests.get_mut(id.slot())?.as_mut().filter(|guest| guest.id == id)?;
        let alarm = guest.alarm;
        let outcome = act(guest, &mut Context::new(now, parts, &mut self.desk));
        if guest.alarm != alarm && guest.alarm != Instant::NEVER {
            self.alarms.push(Reverse((guest.alarm, id)));
        }
        Some(outcome)
    }
}
