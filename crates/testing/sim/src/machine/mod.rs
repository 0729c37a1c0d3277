//! One relay's host: it does for the shipped [`Relay`] what the daemon and the operating system do.

mod costs;
mod plain;
mod process;

use std::collections::BTreeMap;
use std::net::SocketAddrV4;
use std::sync::Arc;

use emulation::{Act, Clock, Dice, Fleet, Use};
use relay::{Event, Notice, Offloaded, Policy, Relay, Setup};
use scenario::{Scenario, Stalled};
use wire::{Identity, Instant, Leg, Outbox, Purpose, Rate, RelayId, Span};

pub use self::costs::Costs;
use self::plain::PlainHost;
use self::process::Process;
use crate::cell::Question;
use crate::engine::{Envelope, Sack, TICK};
use crate::layout::Address;
use crate::stalls::Stalls;

/// What a process's socket holds before the kernel drops datagrams, as the daemon sizes it.
const SOCKET_BUFFER: usize = 8 << 20;

/// A shorter part of a handshake, such as a cookie, took no key exchange.
const KEY_BYTES: usize = 32;

/// A relay has a core for control for each so much of its rate, and at least one. A real one has many more lanes.
const RATE_PER_CORE: Rate = Rate::from_kbps(25_000_000);

/// The wall clock when the world is switched on: the first second of 2027.
const SWITCHED_ON: u64 = 1_798_761_600;

/// The true time, in seconds since 1970.
pub fn unix_time(now: Instant) -> u64 {
    SWITCHED_ON + now.0 / 1_000_000
}

/// A host, whose relay may be running, paused or dead.
pub struct Machine {
    /// The relay that runs here.
    pub id: RelayId,
    /// How far its wall clock is ahead, in seconds. A relay reads it only when it starts.
    pub wall_clock_offset: i64,
    fleet: Arc<Fleet>,
    policy: Policy,
    costs: Costs,
    dice: Dice,
    stalls: Stalls,
    process: Option<Process>,
    /// What runs in the relay's place, if there is no overlay.
    plain: Option<PlainHost>,
    /// Start the relay as soon as none is running, and whether to pause it at once.
    start: Option<bool>,
    questions: u64,
}

impl Machine {
    /// A host that starts its relay when it is first advanced.
    pub fn new(id: RelayId, fleet: Arc<Fleet>, policy: Policy, costs: Costs, scenario: &Scenario) -> Self {
        let dice = Dice::new(scenario.seed, Use::Clock, id.weight(0));
        Self {
            id,
            wall_clock_offset: 0,
            plain: scenario.plain.then(|| PlainHost::new(id.site, fleet.directory.clone())),
            fleet,
            policy,
            costs,
            dice,
            stalls: Stalls::new(scenario, Stalled::Relay, id.weight(0)),
            process: None,
            start: Some(false),
            questions: 0,
        }
    }

    /// The relay and what its clock reads, unless it is dead or paused.
    pub fn running(&mut self, now: Instant) -> Option<(&mut Relay, Instant)> {
        let process = self.process.as_mut().filter(|process| !process.paused)?;
        Some((&mut process.relay, process.clock.read(now)))
    }

    /// Whether its relay runs, and means to go on.
    pub fn is_serving(&self) -> bool {
        self.process.as_ref().is_some_and(|process| !process.paused && !process.told_to_drain)
    }

    /// An offloaded leg attaches, which costs what its message would. [`Self::advance`] must follow.
    pub fn attach(&mut self, now: Instant, caller: Offloaded) {
        if let Some(process) = self.process.as_mut().filter(|process| !process.paused) {
            process.relay.attach(process.clock.read(now), caller);
            process.spend(now, self.costs.datagram + self.costs.signal);
        }
    }

    /// An offloaded leg has gone. A paused relay would hear of that when it woke, before it could act.
    pub fn detach(&mut self, now: Instant, leg: Leg) {
        if let Some(process) = &mut self.process {
            process.relay.detach(process.clock.read(now), leg);
        }
    }

    /// Signals or starts the relay. [`Self::advance`] must follow.
    pub fn act(&mut self, act: Act) {
        if let Some(plain) = &mut self.plain {
            return plain.act(act);
        }
        match (act, &mut self.process) {
            (Act::Kill, _) => (self.process, self.start) = (None, None),
            (Act::Start(_), _) => self.start = Some(false),
            (Act::Terminate, process) => {
                self.start = None;
                process.iter_mut().for_each(|process| process.told_to_drain = true);
            }
            (Act::Stop | Act::Continue, Some(process)) => process.paused = act == Act::Stop,
            (Act::Stop | Act::Continue, None) => self.start = self.start.and(Some(act == Act::Stop)),
        }
    }

    /// A datagram reaches the host. [`Self::advance`] must follow.
    pub fn deliver(&mut self, envelope: Envelope, datagram: &[u8]) {
        if let Some(plain) = &mut self.plain {
            return plain.deliver(envelope, datagram);
        }
        if let Some(process) = self.process.as_mut().filter(|process| process.socket.bytes() < SOCKET_BUFFER)
        {
            process.socket.push(0, envelope, datagram);
        }
    }

    /// Lets the relay do what is due, and says when it next needs to.
    pub fn advance(&mut self, now: Instant, out: &mut Outbox, mut notice: impl FnMut(Notice)) -> Instant {
        if let Some(plain) = &mut self.plain {
            let free = self.stalls.delay(now);
            if free >= now + TICK {
                return free;
            }
            plain.advance(out);
            return Instant::NEVER;
        }
        if self.process.is_none() {
            self.process = self.start.take().map(|paused| self.boot(now, paused));
        }
        let Some(process) = self.process.as_mut().filter(|process| !process.paused) else {
            return Instant::NEVER;
        };
        let free = process.busy_until.max(self.stalls.delay(now));
        if free >= now + TICK {
            return free;
        }
        if process.read(now) {
            return process.busy_until;
        }
        let reading = process.clock.read(now);
        if process.told_to_drain && !process.draining {
            process.draining = true;
            process.relay.drain(reading);
        }
        process.relay.advance(reading, out);
        let Costs { datagram, handshake, .. } = self.costs;
        let has_key = |sent: &[u8]| Purpose::of(sent) == Purpose::Handshake && sent.len() > KEY_BYTES;
        let cost = |(_, sent)| if has_key(sent) { handshake } else { datagram };
        process.spend(now, out.iter().map(cost).sum());
        while let Some(event) = process.relay.poll_event() {
            match event {
                Event::Mail(job) => {
                    self.questions += 1;
                    process.asked.insert(self.questions, job.reply_to);
                    let question = Question { id: self.questions, asker: job.leg, request: job.request };
                    let cell = SocketAddrV4::from(Address::Cell(job.cell.0.into()));
                    out.push(cell.into(), &wire::encode(&question));
                }
                Event::Notice(what) => notice(what),
                Event::CallEnded(_) | Event::Page(..) | Event::Directory(..) => {}
            }
        }
        if process.draining && process.relay.is_drained() {
            self.process = None;
            return now;
        }
        if process.socket.is_empty() {
            process.clock.when(process.relay.deadline())
        } else {
            process.busy_until
        }
    }

    fn boot(&mut self, now: Instant, paused: bool) -> Process {
        let clock = Clock::new(now, &mut self.dice);
        let setup = Setup {
            id: self.id,
            identity: Identity::new(&self.fleet.secret(self.id)),
            directory: self.fleet.directory.clone(),
            fleet_secrets: vec![self.fleet.fleet_secret()],
            policy: self.policy,
            unix_time: unix_time(now).saturating_add_signed(self.wall_clock_offset),
            seed: self.dice.seed(),
        };
        Process {
            relay: Relay::new(clock.read(now), setup),
            clock,
            paused,
            socket: Sack::default(),
            turn_began: None,
            costs: self.costs,
            cores: self
                .fleet
                .directory
                .member(self.id)
                .map_or(1, |member| (member.rate.0 / RATE_PER_CORE.0).max(1)),
            busy_until: now,
            owed: Span::ZERO,
            asked: BTreeMap::new(),
            told_to_drain: false,
            draining: false,
        }
    }
}
