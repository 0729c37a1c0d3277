//! Makes an unmodified media server a party of many calls. `docs/use/sidecar.md` tells how to use it.
//!
//! ```text
//! server ── ICE ── sidecar ── ICE ── edge ══ overlay
//!                          ╰─ ICE ── standby
//! ```
//!
//! Each party has two UDP ports, one for each [`Side`]. DTLS and SRTP pass between them unopened.
//!
//! - `party`: forwarding between the sides, each packet at most once and in time
//! - `server`: a full ICE agent, towards the server
//! - `edges`: an ICE agent that follows its edge as libwebrtc does, so that a standby can take over
//! - `flight`: repeating the server's first DTLS flight until the call is admitted
//! - `renewal`: trying a new credential before the old one is given up
//! - `probe`, [`stun`]: the checks of one address, and their messages
//! - `request`, `status`, `saved`: what the app gives, what it is told, and what outlives a restart

mod echoes;
mod edges;
mod flight;
mod party;
mod probe;
mod renewal;
mod request;
mod saved;
mod server;
mod status;
pub mod stun;

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;
use slab::Slab;
use wire::{IceCredential, Instant, Leg, Span, Timers};

use self::party::Party;
pub use self::request::{Error, Request, ServerIce, udp_address};
pub use self::saved::Saved;
use self::saved::SavedParty;
pub use self::status::{Counters, State, Status};

/// A removed party's ports stay closed to others until nothing has come from its server for this long. By then neither
/// the server nor an edge has consent to send there, so the next party gets no packet of this call.
const QUARANTINE: Span = probe::CONSENT;

/// A server has stopped sending to the ports of an earlier process by then. It may notice the end of consent a little late.
pub const QUIET_TIME: Span = Span::from_secs(35);

/// The most parties handled in one call to `advance`, so that their checks do not delay media.
const BATCH: usize = 64;

/// Which of a party's two ports.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Side {
    /// The one that the server sends to.
    Server,
    /// The one that edges send to.
    Overlay,
}

impl Side {
    /// In the order of their numbers.
    pub const BOTH: [Self; 2] = [Self::Server, Self::Overlay];
}

/// The runtime's sockets. Each pair has a `slot`, which is a small number.
pub trait Sockets {
    /// Opens a socket at `port`, or at any if that is 0. Returns the port, or why there is none.
    ///
    /// On the server's side it chooses none that a party of any process has had within [`QUIET_TIME`].
    fn open(&mut self, slot: usize, side: Side, port: u16) -> Result<u16, String>;

    /// Exchanges the sockets that two slots have on the server's side.
    fn swap(&mut self, slots: [usize; 2]);

    /// Closes a pair.
    fn close(&mut self, slot: usize);

    /// Sends a datagram, unless it `expires` before it can leave the host.
    fn send(&mut self, slot: usize, side: Side, to: SocketAddr, datagram: &[u8], expires: Instant);
}

/// What does not change while a sidecar runs.
#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// Where the ports of each [`Side`] are. The first is what the server is told to send to.
    pub ips: [IpAddr; 2],
    /// More parties than this are refused.
    pub most_parties: usize,
}

/// What a party is lent while it handles something.
struct Context<'a> {
    now: Instant,
    slot: usize,
    sockets: &'a mut dyn Sockets,
    random: &'a mut ChaCha20Rng,
    counters: &'a mut Counters,
    /// While it [keeps quiet](Sidecar::keep_quiet), the addresses beside loopback at which a new party hears its server.
    only_from: Option<&'a [IpAddr]>,
    /// The party must be saved again.
    has_changed: bool,
}

impl Context<'_> {
    fn transaction(&mut self) -> stun::TransactionId {
        (self.random.random::<u128>() >> 32).into()
    }

    fn send(&mut self, side: Side, to: SocketAddr, datagram: &[u8]) {
        self.sockets.send(self.slot, side, to, datagram, Instant::NEVER);
    }
}

/// A pair of ports. They are in quarantine if they have no party.
struct Slot {
    ports: [u16; 2],
    party: Option<Party>,
}

/// All the parties of one server.
pub struct Sidecar {
    settings: Settings,
    slots: Slab<Slot>,
    by_name: BTreeMap<String, usize>,
    by_leg: BTreeMap<Leg, String>,
    timers: Timers,
    changed: BTreeSet<usize>,
    counters: Counters,
    quiet_until: Instant,
    host_ips: Vec<IpAddr>,
    random: ChaCha20Rng,
}

impl Sidecar {
    /// One with no parties. The `seed` must be secret, and new at each start.
    pub fn new(settings: Settings, seed: [u8; 32]) -> Self {
        let (slots, by_name, by_leg, timers, changed, counters, quiet_until, host_ips) = Default::default();
        let random = ChaCha20Rng::from_seed(seed);
        Self { settings, slots, by_name, by_leg, timers, changed, counters, quiet_until, host_ips, random }
    }

    /// Says that the ports of the last process are not known. For [`QUIET_TIME`], as in TCP (RFC 9293, section 3.4.3), no
    /// new party then hears a server on another host, which may still send to its port for another call.
    ///
    /// A server at one of the `host_ips` can't have outlived this kernel, and [`Sockets::open`] has that remember the ports.
    pub fn keep_quiet(&mut self, now: Instant, host_ips: Vec<IpAddr>) {
        if !self.settings.ips[0].is_loopback() {
            (self.quiet_until, self.host_ips) = (now + QUIET_TIME, host_ips);
        }
    }

    /// Adds the party called `name`, or changes it. After an error nothing has changed.
    ///
    /// A request that would replace a working credential waits for a relay's answer: see [`Self::verdict`].
    pub fn put(
        &mut self,
        now: Instant,
        name: &str,
        request: Request,
        sockets: &mut dyn Sockets,
    ) -> Result<(), Error> {
        let leg = request.check(name, self.settings.ips)?;
        if let Some(other) = leg.and_then(|leg| self.by_leg.get(&leg)).filter(|&other| other != name) {
            return Err(Error::LegTaken(other.clone()));
        }
        let slot = match self.by_name.get(name) {
            Some(_) if leg.is_some_and(|leg| !self.by_leg.contains_key(&leg)) => return Err(Error::OtherLeg),
            Some(&slot) => slot,
            None => {
                let credential = request.credential.clone().ok_or(Error::NoCredential)?;
                if self.by_name.len() >= self.settings.most_parties {
                    return Err(Error::Full(self.settings.most_parties));
                }
                let party = Some(SavedParty::new(name, credential, &mut self.random));
                self.restore(now, Saved { ports: [0; 2], party }, sockets)?
            }
        };
        self.with(now, slot, sockets, |party, cx| party.update(cx, request)).transpose()?;
        self.timers.set(slot as u32, now);
        Ok(())
    }

    /// How a request with this `credential` has ended. There is no verdict while relays are being asked, for 2 s at most.
    ///
    /// Ask before the next request for that party, which may change the answer.
    pub fn verdict(&self, name: &str, credential: &IceCredential) -> Option<Result<(), Error>> {
        let party = self.by_name.get(name).and_then(|&slot| self.slots[slot].party.as_ref());
        party.map_or(Some(Err(Error::NoCredential)), |party| party.verdict(credential))
    }

    /// Takes up what an earlier process `saved`, at the same ports if those are free. Returns its slot.
    pub fn restore(&mut self, now: Instant, saved: Saved, sockets: &mut dyn Sockets) -> Result<usize, Error> {
        let party = saved.party.map(|it| Party::new(now, it, self.settings.ips)).transpose()?;
        let is_known =
            |it: &&Party| self.by_leg.contains_key(&it.leg()) || self.by_name.contains_key(it.name());
        if let Some(party) = party.as_ref().filter(is_known) {
            return Err(Error::LegTaken(party.name().into()));
        }
        let (slot, mut ports) = (self.slots.vacant_key(), saved.ports);
        for (side, port) in Side::BOTH.into_iter().zip(&mut ports) {
            let opened = sockets.open(slot, side, *port).or_else(|_| sockets.open(slot, side, 0));
            *port = opened.inspect_err(|_| sockets.close(slot)).map_err(Error::NoPort)?;
        }
        if let Some(party) = &party {
            self.by_name.insert(party.name().into(), slot);
            self.by_leg.insert(party.leg(), party.name().into());
        }
        self.timers.set(slot as u32, if party.is_some() { now } else { now + QUARANTINE });
        self.changed.insert(slot);
        Ok(self.slots.insert(Slot { ports, party }))
    }

    /// Removes a party, and says whether there was one. Its edge ends the call after 20 s of silence.
    pub fn remove(&mut self, now: Instant, name: &str) -> bool {
        let Some(slot) = self.by_name.remove(name) else { return false };
        let party = self.slots[slot].party.take().expect("a name is a party's");
        self.by_leg.remove(&party.leg());
        self.timers.set(slot as u32, now + QUARANTINE);
        self.changed.insert(slot);
        true
    }

    /// Handles a datagram that `arrived` at the host then, at the earliest.
    pub fn handle_datagram(
        &mut self,
        (now, arrived): (Instant, Instant),
        (slot, side): (usize, Side),
        from: SocketAddr,
        datagram: &[u8],
        sockets: &mut dyn Sockets,
    ) {
        let handle = |party: &mut Party, cx: &mut Context| {
            party.handle_datagram(cx, arrived, side, from, datagram);
            // Media starts no timer.
            (!rtp::Protocol::of(datagram).is_media()).then(|| party.deadline(now))
        };
        match self.with(now, slot, sockets, handle) {
            Some(Some(deadline)) => self.timers.set(slot as u32, deadline),
            None if side == Side::Server && self.slots.contains(slot) => {
                self.timers.set(slot as u32, now + QUARANTINE);
            }
            _ => {}
        }
    }

    /// Does what is due.
    pub fn advance(&mut self, now: Instant, sockets: &mut dyn Sockets) {
        for _ in 0..BATCH {
            let Some(slot) = self.timers.due(now).map(|it| it as usize) else { return };
            if self.slots[slot].party.as_mut().is_some_and(|party| party.leaves_port(now)) {
                self.change_port(now, slot, sockets);
            }
            match &self.slots[slot].party {
                Some(party) if party.is_abandoned(now) => {
                    self.counters.abandoned += 1;
                    self.remove(now, &String::from(party.name()));
                }
                Some(_) => {
                    let next = self.with(now, slot, sockets, Party::advance).expect("it has a party");
                    self.timers.set(slot as u32, next);
                }
                None => {
                    sockets.close(slot);
                    self.slots.remove(slot);
                    self.changed.insert(slot);
                    self.timers.set(slot as u32, Instant::NEVER);
                }
            }
        }
    }

    /// Gives a party a new port towards its server, which learns of it from the checks. The old one goes into quarantine.
    fn change_port(&mut self, now: Instant, slot: usize, sockets: &mut dyn Sockets) {
        let Ok(spare) = self.restore(now, Saved::in_quarantine([0; 2]), sockets) else { return };
        sockets.swap([slot, spare]);
        let (own, spare) = self.slots.get2_mut(slot, spare).expect("both are open");
        std::mem::swap(&mut own.ports[0], &mut spare.ports[0]);
        self.changed.insert(slot);
    }

    /// When [`Self::advance`] is next needed.
    pub fn deadline(&self) -> Instant {
        self.timers.deadline()
    }

    /// The next slot that must be saved again, or forgotten.
    pub fn poll_change(&mut self) -> Option<(usize, Option<Saved>)> {
        let slot = self.changed.pop_first()?;
        let save = |it: &Slot| Saved { ports: it.ports, party: it.party.as_ref().map(Party::save) };
        Some((slot, self.slots.get(slot).map(save)))
    }

    /// How a party is doing. `unix_time` is only for telling that its credential has expired.
    pub fn status(&self, now: Instant, unix_time: u64, name: &str) -> Option<Status> {
        let Slot { ports, party } = &self.slots[*self.by_name.get(name)?];
        let mut status = party.as_ref()?.status(now, unix_time, (self.settings.ips[0], ports[0]).into());
        if status.state == State::SeekingServer && now < self.quiet_until {
            status.why = Some(
                "the sidecar has started with a new folder, and hears no server on another host for 35 s",
            );
        }
        Some(status)
    }

    /// The name and the state of every party.
    pub fn states(&self, now: Instant, unix_time: u64) -> impl Iterator<Item = (&str, State)> {
        let parties = self.slots.iter().filter_map(|(_, slot)| slot.party.as_ref());
        parties.map(move |party| (party.name(), party.state(now, unix_time)))
    }

    /// Totals since the start.
    pub fn counters(&self) -> Counters {
        self.counters
    }

    fn with<T>(
        &mut self,
        now: Instant,
        slot: usize,
        sockets: &mut dyn Sockets,
        act: impl FnOnce(&mut Party, &mut Context) -> T,
    ) -> Option<T> {
        let party = self.slots.get_mut(slot)?.party.as_mut()?;
        let (random, counters) = (&mut self.random, &mut self.counters);
        let only_from = (now < self.quiet_until).then_some(&self.host_ips[..]);
        let mut cx = Context { now, slot, sockets, random, counters, only_from, has_changed: false };
        let outcome = act(party, &mut cx);
        if cx.has_changed {
            self.changed.insert(slot);
        }
        Some(outcome)
    }
}
