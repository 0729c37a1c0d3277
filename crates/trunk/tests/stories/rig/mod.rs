//! Two endpoints, a seeded network between them, and calls to cross it, all in virtual time.
//! Every delivery is checked: it must be whole, new, and not said to be younger than it is.

mod wire;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::net::SocketAddr;
use std::sync::Arc;

use ::wire::{
    Directory, Identity, Instant, LIFETIME, Member, Outbox, Rate, RelayId, Secret, Site, SiteId, Span, mix,
};
use meshline_trunk::{Endpoint, Event, Health, Parcel, Parcels, Peer, Quality, Settings};

pub use self::wire::{Conditions, Wire};

/// The two ends. In a story of an access trunk, the caller is near and its edge is far.
pub const NEAR: usize = 0;
pub const FAR: usize = 1;
pub const GREETING: &[u8] = b"a token";
/// The access leg before the hop, and the one after it.
const ACCESS: Span = ms(10);
/// What the layers above add to a payload.
const HEADERS: usize = 40;

pub const fn ms(millis: u64) -> Span {
    Span::from_millis(millis)
}

/// A path with this round trip, 1 ms of jitter, and no faults.
pub fn path(rtt_ms: u64) -> Conditions {
    Conditions { delay: ms(rtt_ms) / 2, jitter: ms(1), ..Conditions::default() }
}

pub fn relay_id(end: usize) -> RelayId {
    RelayId { site: SiteId(end as u8), index: 0 }
}

pub fn identity(end: usize) -> Identity {
    Identity::new(&Secret([end as u8; 32]))
}

pub fn address(end: usize) -> SocketAddr {
    SocketAddr::from(([10, 0, 0, end as u8], 7_000))
}

pub fn directory() -> Directory {
    let site = |end: usize| {
        let member = Member {
            address: address(end),
            exchange_key: identity(end).exchange_key(),
            signing_key: identity(end).signing_key(),
            rate: Rate::from_mbps(1e3),
            packets: None,
        };
        let site = Site {
            name: end.to_string(),
            position: (0.0, 0.0),
            neighbours: vec![],
            relays: [(0, member)].into(),
        };
        (SiteId(end as u8), site)
    };
    let (links, cells) = (BTreeMap::new(), BTreeMap::new());
    Directory {
        sites: [site(NEAR), site(FAR)].into(),
        link_rate: Rate::ZERO,
        links,
        issuers: vec![],
        cells,
        lanes: 1,
    }
}

pub fn secret_seed(seed: u64) -> [u8; 32] {
    Secret([0; 32]).derive(&seed.to_le_bytes()).0
}

pub struct Machine {
    pub endpoint: Endpoint,
    /// The other end, as this one knows it.
    pub peer: Option<Peer>,
    pub address: SocketAddr,
    /// Until then it does nothing, and datagrams wait for it.
    pub paused_until: Instant,
    /// While it is short of processor time: how many datagrams it reads in a turn, and how long a turn takes.
    pub turns: Option<(usize, Span)>,
    /// Its clock's lead over true time, and how many parts per million fast it runs.
    pub lead: Span,
    pub drift: u64,
    pub events: Vec<(Instant, Event)>,
    /// The way out of it.
    pub wire: Wire,
}

impl Machine {
    pub fn clock(&self, now: Instant) -> Instant {
        now + self.lead + Span(now.0 * self.drift / 1_000_000)
    }

    fn wakes(&self) -> Instant {
        let local = u128::from((self.endpoint.deadline() - self.lead).0);
        Instant(
            (local * 1_000_000).div_ceil(u128::from(1_000_000 + self.drift)).try_into().unwrap_or(u64::MAX),
        )
    }
}

/// A parcel that was sent, and what became of it.
pub struct Packet {
    pub from: usize,
    pub born: Instant,
    pub payload: usize,
    /// Its age on arrival: in truth, and as the trunk told it.
    pub ages: Option<(Span, Span)>,
}

/// The fate of some packets.
#[derive(Debug)]
pub struct Tally {
    /// The shares that never came in time, and that took 300 ms or more.
    pub lost: f64,
    pub late: f64,
    /// From mouth to ear.
    pub p99: Span,
    pub payload: u64,
}

/// The next packet of a stream: when, from which end, and for video, which frame.
type Due = Reverse<(Instant, usize, Option<u64>)>;

pub struct Rig {
    pub now: Instant,
    pub ends: [Machine; 2],
    pub packets: Vec<Packet>,
    /// By how much a parcel may be said to be younger than it is.
    pub flattery: Span,
    streams: BinaryHeap<Due>,
    settings: Settings,
    seed: u64,
}

impl Rig {
    /// Two relays that have not been linked.
    pub fn strangers(conditions: Conditions, settings: Settings, seed: u64) -> Self {
        let machine = |end: usize| {
            // Clocks far apart, one of them about to wrap on the wire.
            let lead = [Span::from_secs(10), Span((7 << 32) - 3_000_000)][end];
            let secret = secret_seed(mix(seed, end as u64));
            let directory = Arc::new(directory());
            Machine {
                endpoint: Endpoint::for_relay(
                    Instant(lead.0),
                    relay_id(end),
                    &identity(end),
                    directory,
                    settings,
                    secret,
                ),
                peer: Some(Peer::Relay(relay_id(1 - end))),
                address: address(end),
                paused_until: Instant(0),
                turns: None,
                lead,
                drift: 0,
                events: Vec::new(),
                wire: Wire::new(conditions, mix(seed, 2 + end as u64)),
            }
        };
        let (ends, flattery) = ([machine(NEAR), machine(FAR)], ms(3) + conditions.jitter / 2);
        Self {
            now: Instant(0),
            ends,
            packets: Vec::new(),
            flattery,
            streams: BinaryHeap::new(),
            settings,
            seed,
        }
    }

    /// Two relays whose trunk has been up for a while.
    pub fn relays_with(conditions: Conditions, settings: Settings, seed: u64) -> Self {
        let mut rig = Self::strangers(conditions, settings, seed);
        rig.link(NEAR);
        rig.link(FAR);
        rig.run(ms(4_000));
        rig
    }

    pub fn relays(conditions: Conditions, seed: u64) -> Self {
        Self::relays_with(conditions, Settings::default(), seed)
    }

    /// A caller that has just dialled its edge.
    pub fn dialling(conditions: Conditions, seed: u64) -> Self {
        let mut rig = Self::strangers(conditions, Settings::default(), seed);
        let (caller, now) = rig.at(NEAR);
        *caller = Endpoint::for_caller(now, Settings::default(), secret_seed(seed));
        let id = caller.dial(now, address(FAR), identity(FAR).exchange_key(), GREETING);
        (rig.ends[NEAR].peer, rig.ends[FAR].peer) = (Some(Peer::Access(id)), None);
        rig
    }

    /// A caller whose trunk has been up for a while.
    pub fn access(conditions: Conditions, seed: u64) -> Self {
        let mut rig = Self::dialling(conditions, seed);
        rig.run(ms(2_000));
        rig
    }

    /// An endpoint, and the time by its clock.
    pub fn at(&mut self, end: usize) -> (&mut Endpoint, Instant) {
        let now = self.ends[end].clock(self.now);
        (&mut self.ends[end].endpoint, now)
    }

    pub fn link(&mut self, end: usize) {
        let (endpoint, now) = self.at(end);
        endpoint.link(now, relay_id(1 - end), ms(1_000));
    }

    /// Replaces a relay by a new process, with a new clock, that has linked to nobody.
    pub fn restart(&mut self, end: usize) {
        self.seed += 1 << 32;
        self.ends[end].lead += Span::from_secs(1_000);
        let (settings, seed) = (self.settings, secret_seed(self.seed));
        let (endpoint, now) = self.at(end);
        *endpoint =
            Endpoint::for_relay(now, relay_id(end), &identity(end), Arc::new(directory()), settings, seed);
    }

    /// Changes both directions of the path.
    pub fn set_path(&mut self, conditions: Conditions) {
        self.ends.iter_mut().for_each(|end| end.wire.conditions = conditions);
    }

    pub fn pause(&mut self, end: usize, span: Span) {
        self.ends[end].paused_until = self.now + span;
    }

    /// Starts so many two-way calls, of which `video` have video too.
    pub fn start_calls(&mut self, calls: u64, video: u64) {
        self.start_streams(NEAR, calls, video);
        self.start_streams(FAR, calls, video);
    }

    pub fn start_streams(&mut self, from: usize, calls: u64, video: u64) {
        for call in 0..calls {
            let luck = mix(mix(self.seed, self.now.0), call * 2 + from as u64);
            self.streams.push(Reverse((self.now + Span(luck % 20_000), from, None)));
            if call < video {
                self.streams.push(Reverse((self.now + Span(luck % 33_333), from, Some(luck >> 40))));
            }
        }
    }

    pub fn stop_calls(&mut self) {
        self.streams.clear();
    }

    /// Hands one parcel to a trunk.
    pub fn send(&mut self, from: usize, payload: usize) -> bool {
        let (id, peer) = (self.packets.len() as u64, self.ends[from].peer);
        self.packets.push(Packet { from, born: self.now - ACCESS, payload, ages: None });
        let (endpoint, now) = self.at(from);
        let (born, body) = (now - ACCESS, &[id as u8; 1_300][..payload + HEADERS - 8]);
        let parcel =
            Parcel { born, due: born + LIFETIME - ACCESS, link_state: false, head: &id.to_le_bytes(), body };
        peer.is_some_and(|peer| endpoint.send(now, peer, parcel))
    }

    pub fn run(&mut self, span: Span) {
        let until = self.now + span;
        while self.step(until) {}
    }

    /// Runs until `done`, and says how long that took.
    #[track_caller]
    pub fn run_until(&mut self, done: impl Fn(&Self) -> bool) -> Span {
        let began = self.now;
        while !done(self) {
            assert!(self.step(began + Span::from_secs(60)), "it did not happen within a minute");
        }
        self.now - began
    }

    pub fn health(&self, end: usize) -> Health {
        self.ends[end].peer.map_or(Health::Down, |peer| self.ends[end].endpoint.health(peer))
    }

    pub fn is_up(&self) -> bool {
        self.health(NEAR) == Health::Good && self.health(FAR) == Health::Good
    }

    pub fn quality(&self, end: usize) -> Quality {
        self.ends[end]
            .peer
            .and_then(|peer| self.ends[end].endpoint.quality(peer))
            .expect("there is a session")
    }

    /// When the near end reported congestion, and what share it said was delivered.
    pub fn congestion(&self) -> Vec<(Instant, f32)> {
        let report = |(at, event): &(Instant, Event)| match event {
            Event::Congested { delivered, .. } => Some((*at, *delivered)),
            _ => None,
        };
        self.ends[NEAR].events.iter().filter_map(report).collect()
    }

    /// Stops the calls, lets their packets land, and tallies those sent from `since` on.
    pub fn finish(&mut self, since: Instant) -> Tally {
        self.stop_calls();
        self.run(LIFETIME);
        let packets = || self.packets.iter().filter(|packet| packet.born + ACCESS >= since);
        let mut delays: Vec<_> = packets().filter_map(|packet| Some(packet.ages?.0 + ACCESS)).collect();
        delays.retain(|&delay| delay <= LIFETIME);
        delays.sort_unstable();
        let sent = packets().count() as f64;
        Tally {
            lost: 1.0 - delays.len() as f64 / sent,
            late: delays.iter().filter(|&&delay| delay >= ms(300)).count() as f64 / sent,
            p99: delays.get(delays.len() * 99 / 100).copied().unwrap_or_default(),
            payload: packets().map(|packet| packet.payload as u64).sum(),
        }
    }

    pub fn bytes(&self) -> u64 {
        self.ends.iter().map(|end| end.wire.bytes).sum()
    }

    /// Moves to the next moment at which something happens, unless that is after `until`.
    fn step(&mut self, until: Instant) -> bool {
        let wakes = |end: usize| {
            let arrival =
                self.ends[1 - end].wire.travelling.keys().next().map_or(Instant::NEVER, |key| key.0);
            arrival.min(self.ends[end].wakes()).max(self.ends[end].paused_until)
        };
        let stream = self.streams.peek().map_or(Instant::NEVER, |due| due.0.0);
        let next = stream.min(wakes(NEAR)).min(wakes(FAR)).max(self.now);
        self.now = next.min(until);
        if next > until {
            return false;
        }
        while self.streams.peek().is_some_and(|due| due.0.0 <= self.now) {
            self.speak();
        }
        for end in [NEAR, FAR] {
            if self.now >= self.ends[end].paused_until {
                self.run_machine(end);
            }
        }
        true
    }

    /// Sends the next audio packet or video frame: 1.5 Mbit/s, with every sixtieth frame five times the size.
    fn speak(&mut self) {
        let Some(Reverse((at, from, frame))) = self.streams.pop() else { return };
        let (mut bytes, period) = match frame {
            None => (100, ms(20)),
            Some(frame) => (if frame % 60 == 0 { 5 * 5_860 } else { 5_860 }, Span(33_333)),
        };
        self.streams.push(Reverse((at + period, from, frame.map(|frame| frame + 1))));
        while bytes > 0 && self.now >= self.ends[from].paused_until {
            self.send(from, bytes.min(1_200));
            bytes -= bytes.min(1_200);
        }
    }

    fn run_machine(&mut self, end: usize) {
        let (now, mut parcels) = (self.ends[end].clock(self.now), Parcels::default());
        let (most, takes) = self.ends[end].turns.unwrap_or((usize::MAX, Span::ZERO));
        self.pause(end, takes);
        for _ in 0..most {
            let first = self.ends[1 - end].wire.travelling.first_entry();
            let Some(next) = first.filter(|next| next.key().0 <= self.now) else { break };
            let (from, to, mut datagram) = next.remove();
            if to == self.ends[end].address {
                self.ends[end].endpoint.handle_datagram(now, from, &mut datagram, &mut parcels);
            }
        }
        if self.ends[1 - end].wire.travelling.keys().next().is_some_and(|key| key.0 <= self.now) {
            self.ends[end].endpoint.note_backlog(now);
        }
        parcels.iter().for_each(|(born, parcel)| self.check(now - born, parcel));

        let (machine, mut out) = (&mut self.ends[end], Outbox::default());
        if machine.endpoint.deadline() <= now {
            machine.endpoint.advance(now, &mut out);
            assert!(machine.endpoint.deadline() > now, "an advance must do all that is due");
        }
        out.iter().for_each(|(to, datagram)| machine.wire.carry(self.now, machine.address, to, datagram));
        while let Some(event) = machine.endpoint.poll_event() {
            if let Event::Greeted { id, greeting } = &event
                && greeting == GREETING
            {
                machine.endpoint.accept(now, *id);
            } else if let Event::Health(peer, Health::Good) = event {
                machine.peer = Some(peer);
            }
            machine.events.push((self.now, event));
        }
    }

    fn check(&mut self, told: Span, parcel: &[u8]) {
        let (id, body) = parcel.split_first_chunk().expect("a parcel begins with its number");
        let packet = &mut self.packets[u64::from_le_bytes(*id) as usize];
        assert!(
            parcel.len() == packet.payload + HEADERS && body.iter().all(|&byte| byte == id[0]),
            "damaged"
        );
        let age = self.now - packet.born;
        // A clock that reads under a minute can't tell of a birth long before.
        assert!(told + self.flattery >= age.min(Span::from_secs(10)), "{age:?} old, but said to be {told:?}");
        assert_eq!(packet.ages.replace((age, told)), None, "delivered twice");
    }
}
