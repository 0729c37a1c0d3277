//! One relay's host: it does for the shipped [`Relay`] what the daemon and the operating system do.

mod cores;
mod costs;
mod floating;
mod plain;
mod process;
mod socket;
mod spread;
mod thread;
mod turn;

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::sync::Arc;

use directory::Signed;
use emulation::{Act, Clock, Dice, Fleet, Use};
use relay::{Event, Policy, Relay, Setup};
use scenario::{Ration, Scenario, Stalled};
use wire::embedded::{self, ToEdge};
use wire::{Directory, Identity, Instant, Lane, Leg, Outbox, Rate, RelayId, SourcePort, Span};

pub use self::cores::Cores;
pub use self::costs::Costs;
use self::floating::Floating;
use self::plain::PlainHost;
use self::process::Process;
pub use self::spread::Disk;
use self::spread::Spread;
use self::thread::Thread;
use self::turn::{Sent, Turn};
use crate::engine::{Envelope, TICK};
use crate::layout::Address;
use crate::stalls::Stalls;

/// Unless its scenario gives it lanes, a relay has a core for each so much of its rate: about what an edge's core sends
/// when a quarter of its calls have video.
const RATE_PER_CORE: Rate = Rate::from_kbps(1_000_000);

/// Link state, reservations and the calls that send packets, get one of those cores for each so much, and at least one.
const RATE_PER_CONTROL_CORE: Rate = Rate::from_kbps(25_000_000);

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
    /// How many lanes its relay runs.
    pub lanes: u8,
    fleet: Arc<Fleet>,
    policy: Policy,
    costs: Costs,
    cores: u64,
    /// What a `starve` fault leaves of them.
    ration: Option<Ration>,
    dice: Dice,
    stalls: Stalls,
    process: Option<Process>,
    disk: Option<Disk>,
    /// What runs in the relay's place, if there is no overlay.
    plain: Option<PlainHost>,
    /// Start the relay as soon as none is running, and whether to pause it at once.
    start: Option<bool>,
}

impl Machine {
    /// A host that starts its relay when it is first advanced.
    pub fn new(id: RelayId, fleet: Arc<Fleet>, policy: Policy, costs: Costs, scenario: &Scenario) -> Self {
        let (dice, rate) =
            (Dice::new(scenario.seed, Use::Clock, id.weight(0)), scenario.world.site(id.site).relay_rate);
        Self {
            id,
            wall_clock_offset: 0,
            lanes: fleet.directory.lanes(id),
            cores: scenario.world.lanes(id).map_or(rate.0.div_ceil(RATE_PER_CORE.0), u64::from),
            plain: scenario.plain.then(|| PlainHost::new(id.site, fleet.directory.clone())),
            fleet,
            policy,
            costs,
            ration: None,
            dice,
            stalls: Stalls::new(scenario, Stalled::Relay, id.weight(0)),
            process: None,
            disk: None,
            start: Some(false),
        }
    }

    /// The relay's first lane and what its clock reads, unless it is dead or paused.
    pub fn running(&mut self, now: Instant) -> Option<(&mut Relay, Instant)> {
        self.running_lanes(now).next()
    }

    /// The same for every lane.
    pub fn running_lanes(&mut self, now: Instant) -> impl Iterator<Item = (&mut Relay, Instant)> {
        self.process.iter_mut().filter(|process| !process.paused).flat_map(move |process| {
            let reading = process.clock.read(now);
            process.threads.iter_mut().map(move |thread| (&mut thread.relay, reading))
        })
    }

    /// The address from which a `lane` sends by `port`. The ports that only send come after those of the lanes.
    pub fn source(&self, lane: u8, port: SourcePort) -> SocketAddrV4 {
        let first = SocketAddrV4::from(Address::Relay(self.id));
        let offset = if port == SourcePort::LISTENING {
            lane.into()
        } else {
            u16::from(self.lanes - 1) + u16::from(port.0)
        };
        SocketAddrV4::new(*first.ip(), first.port() + offset)
    }

    /// The lane that listens at `address`, if any does.
    pub fn lane_at(&self, address: SocketAddrV4) -> Option<usize> {
        let lane = address.port().checked_sub(self.source(0, SourcePort::LISTENING).port())?;
        (lane < self.lanes.into()).then_some(lane.into())
    }

    /// Whether its relay runs, and means to go on.
    pub fn is_serving(&self) -> bool {
        self.process.as_ref().is_some_and(|process| !process.paused && !process.told_to_drain)
    }

    /// A modelled caller, which is an embedded party, sends a message. A paused relay would read it when it woke, before it could act.
    /// [`Self::advance`] must follow.
    pub fn signal(&mut self, now: Instant, leg: Leg, message: ToEdge) {
        if let Some(Process { threads, clock, .. }) = &mut self.process {
            threads[0].relay.handle_embedded(clock.read(now), embedded::Envelope { worker: 0, leg, message });
            threads[0].cores.add(now, self.costs.datagram + self.costs.signal);
        }
    }

    /// A modelled caller opens a session.
    pub fn shake_hands(&mut self, now: Instant) {
        self.work(now, self.costs.handshake);
    }

    /// Modelled calls take so much processor time, once.
    pub fn work(&mut self, now: Instant, work: Span) {
        self.process.iter_mut().for_each(|process| process.threads[0].cores.add(now, work));
    }

    /// From now on they take so much in each second. If it is time, the relay is told, as the daemon would tell it.
    pub fn set_media(&mut self, now: Instant, each_second: Span, is_time_to_tell: bool) {
        let Some(Thread { cores, relay, .. }) = self.process.as_mut().map(|it| &mut it.threads[0]) else {
            return;
        };
        cores.set_media(now, each_second);
        if is_time_to_tell {
            relay.note_busy_with_offloaded(cores.busy().min(1.0));
        }
    }

    /// The directory that its relay has, or would start with.
    pub fn directory(&self) -> Arc<Directory> {
        self.disk.as_ref().map_or(&self.fleet.directory, |it| &it.catalogue.versions[it.version].1).clone()
    }

    /// The serial of that, if it has a disk.
    pub fn serial(&self) -> u64 {
        self.disk.as_ref().map_or(0, |it| it.catalogue.versions[it.version].0.version().serial)
    }

    /// Has its relay, which is yet to start, keep a replica of the directory and a lease.
    pub fn insert_disk(&mut self, disk: Disk) {
        self.disk = Some(disk);
    }

    /// Gives its relay a new directory. [`Self::advance`] must follow.
    pub fn publish(&mut self, now: Instant, signed: Arc<Signed>) {
        if let Some(Process { spread: Some(spread), clock, .. }) = &mut self.process {
            spread.publish(clock.read(now), signed);
        }
    }

    /// What its replica has sent.
    pub fn directory_bytes(&self) -> u64 {
        self.process.iter().flat_map(|it| &it.spread).map(|it| it.replica.counters().sent_bytes).sum()
    }

    /// Its running relay's cores.
    pub fn cores(&self) -> Option<Cores> {
        Some(self.process.as_ref()?.threads[0].cores)
    }

    /// Leaves each lane this much processor time, or its whole core again.
    pub fn starve(&mut self, now: Instant, ration: Option<Ration>) {
        self.ration = ration;
        self.process.iter_mut().flat_map(|it| &mut it.threads).for_each(|lane| lane.starve(now, ration));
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

    /// A datagram reaches a `lane`. [`Self::advance`] must follow.
    pub fn deliver(&mut self, lane: usize, envelope: Envelope, datagram: &[u8]) {
        if let Some(plain) = &mut self.plain {
            return plain.deliver(envelope, datagram);
        }
        if let Some(floating) = self.floating().filter(|_| matches!(envelope.from.into(), Address::Caller(_)))
        {
            floating.note_source(envelope.from, crate::layout::floating(envelope.to));
        }
        self.process.iter_mut().for_each(|process| process.threads[lane].deliver(envelope, datagram));
    }

    /// Its part in floating addresses, if it runs and has any.
    pub fn floating(&mut self) -> Option<&mut Floating> {
        self.process.as_mut()?.floating.as_deref_mut()
    }

    /// Whether one of those has no holder yet.
    pub fn awaits_addresses(&self, now: Instant) -> bool {
        self.process.as_ref().is_some_and(|it| {
            it.floating.as_ref().is_some_and(|floating| floating.has_vacancy(it.clock.read(now)))
        })
    }

    /// A datagram reaches the port of those. [`Self::advance`] must follow.
    pub fn deliver_to_floating(&mut self, datagram: &[u8]) {
        self.floating().into_iter().for_each(|it| it.deliver(datagram));
    }

    /// The floating address from which a lane answers a `party`, if it has sent to one.
    pub fn floating_source(&mut self, party: SocketAddr) -> Option<Ipv4Addr> {
        self.floating()?.sources.get(&party).copied()
    }

    /// A datagram reaches another port. Says whether the TURN server may read it, and so [`Self::advance`] must follow.
    pub fn deliver_to_turn(&mut self, envelope: Envelope, datagram: &[u8]) -> bool {
        self.turn().map(|turn| turn.deliver(envelope, datagram)).is_some()
    }

    /// What its TURN server has sent since this was last asked.
    pub fn take_sent_by_turn(&mut self) -> Sent {
        self.turn().map(|turn| std::mem::take(turn.sent())).unwrap_or_default()
    }

    /// Lets the relay do what is due, and says when it next needs to. Each lane has its own outbox.
    pub fn advance(&mut self, now: Instant, out: &mut [Outbox], log: impl FnMut(Event)) -> Instant {
        let next = self.advance_process(now, out, log);
        self.turn().map_or(next, |turn| next.min(turn.advance_connections(now)))
    }

    fn turn(&mut self) -> Option<&mut Turn> {
        self.process.as_mut()?.turn.as_deref_mut()
    }

    fn advance_process(&mut self, now: Instant, out: &mut [Outbox], log: impl FnMut(Event)) -> Instant {
        if let Some(plain) = &mut self.plain {
            let free = self.stalls.delay(now);
            if free >= now + TICK {
                return free;
            }
            plain.advance(&mut out[0]);
            return Instant::NEVER;
        }
        if self.process.is_none() {
            self.process = self.start.take().map(|paused| self.boot(now, paused));
            self.starve(now, self.ration);
        }
        let Some(process) = self.process.as_mut().filter(|process| !process.paused) else {
            return Instant::NEVER;
        };
        let free = self.stalls.delay(now);
        if free >= now + TICK {
            return free;
        }
        let next = process.advance(now, out, log);
        if let Some((disk, spread)) = self.disk.as_mut().zip(process.spread.as_ref()) {
            disk.version = spread.disk.version;
        }
        if self.process.take_if(|process| process.is_drained()).is_some() { now } else { next }
    }

    fn boot(&mut self, now: Instant, paused: bool) -> Process {
        let clock = Clock::new(now, &mut self.dice);
        let rate = self.fleet.directory.member(self.id).map_or(Rate::ZERO, |member| member.rate);
        let directory = self.directory();
        let control_cores = (rate.0 / RATE_PER_CONTROL_CORE.0 / u64::from(self.lanes)).max(1);
        let unix_time = unix_time(now).saturating_add_signed(self.wall_clock_offset);
        let start = |lane| {
            let setup = Setup {
                id: self.id,
                lane,
                identity: Identity::new(&self.fleet.secret(self.id)),
                directory: directory.clone(),
                fleet_secrets: vec![self.fleet.fleet_secret()],
                policy: self.policy,
                unix_time,
                seed: self.dice.seed(),
            };
            let mut relay = Relay::new(clock.read(now), setup);
            relay.set_catching_up(self.disk.is_some());
            Thread::new(now, relay, clock, self.costs, Cores::new(self.cores), control_cores)
        };
        let threads: Vec<_> = Lane::all(self.lanes).map(start).collect();
        let spread = self
            .disk
            .clone()
            .map(|disk| Spread::new(clock.read(now), self.id, disk, wire::Secret(self.dice.seed())).into());
        let has_floating = directory.member(self.id).is_some_and(|it| !it.floating.is_empty());
        let start_floating = || {
            let identity = Identity::new(&self.fleet.secret(self.id));
            Floating::start(clock.read(now), self.id, identity, directory.clone(), self.dice.seed()).into()
        };
        let floating = has_floating.then(start_floating);
        let start_turn =
            || Turn::start((now, clock, unix_time), self.id, (&self.fleet, directory), &mut self.dice).into();
        let turn = self.fleet.has_turn().then(start_turn);
        Process { threads, spread, turn, floating, clock, paused, told_to_drain: false }
    }
}
