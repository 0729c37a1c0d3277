//! Party A at site 0, party B at site 1, and site 2 as the neighbour of both.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;

use meshline_caller::{Caller, Options};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use wire::access::Down;
use wire::mail::{Assurance, Request};
use wire::{
    Cell, CellId, Directory, Instant, Invitation, Issuer, Member, Outbox, Party, Purpose, Rate, RelayId,
    Secret, Site, SiteId, Span, VideoRate,
};

use crate::app::App;
use crate::edge::{Edge, Fleet, Packet, identity, signal};
use crate::store::Store;

pub const A: usize = 0;
pub const B: usize = 1;

pub fn ms(millis: u64) -> Span {
    Span::from_millis(millis)
}

enum InFlight {
    Datagram { from: SocketAddr, to: SocketAddr, bytes: Vec<u8> },
    Packet(Packet),
    Request(Party, Request),
}

/// What the overlay does to frames and to mail.
#[derive(Clone, Copy, Debug)]
pub struct Weather {
    pub delay: Span,
    pub jitter: Span,
    pub loss: f64,
    pub duplication: f64,
}

pub struct World {
    pub now: Instant,
    pub apps: [App; 2],
    /// Incarnations that were replaced, and still run.
    pub replaced: Vec<App>,
    pub edges: BTreeMap<RelayId, Edge>,
    /// The share of their datagrams that these relays lose.
    pub lossy: BTreeMap<RelayId, f64>,
    pub weather: Weather,
    /// What is added to the delay from party A to its relays, but not to the way back.
    pub uplink_queue: Span,
    /// The rate of that uplink, if it is thin, and the time that its queue holds.
    pub uplink: Option<(Rate, Span)>,
    uplink_backlog: wire::Bucket,
    /// The same for party B's downlink.
    pub downlink: Option<(Rate, Span)>,
    downlink_backlog: wire::Bucket,
    /// Up to so much more is added at random, in order. And when the last such datagram leaves.
    pub uplink_jitter: Span,
    uplink_clear: Instant,
    /// A stolen relay keeps every third packet of audio for this long, and then says that it is new.
    pub theft: Option<Span>,
    pub store: Store,
    /// How long a put waits before the store takes it.
    pub store_queue: Span,
    pub options: Options,
    /// The sessions that party A has tried to open.
    pub hellos: BTreeSet<u32>,
    /// How many datagrams party A has sent.
    pub datagrams: u64,
    /// Their bytes, with IP and UDP headers.
    pub bytes: usize,
    /// How many of them were pings.
    pub pings: usize,
    /// Every ping is answered with "busy", even where no relay runs.
    pub is_busy: bool,
    /// If there are any, each incarnation takes one of these in place of a random seed.
    pub seeds: Vec<[u8; 32]>,
    directory: Arc<Directory>,
    fleet: Fleet,
    in_flight: BTreeMap<(Instant, u64), InFlight>,
    sent: u64,
    random: ChaCha8Rng,
}

fn address(id: RelayId) -> SocketAddr {
    ([10, id.site.0, 0, id.index], 7400).into()
}

fn directory(relays_per_site: u8, has_mailbox: bool) -> Directory {
    let rate = Rate::from_mbps(100.0);
    let site = |number| {
        let member = |index| {
            let id = RelayId { site: SiteId(number), index };
            (index, Member::new(address(id), &identity(id), rate))
        };
        let site = Site::new(format!("site{number}"), (0..relays_per_site).map(member).collect());
        (SiteId(number), Site { neighbours: vec![SiteId(2)], ..site })
    };
    let cells = has_mailbox.then(|| (CellId(0), Cell { proxies: Vec::new() })).into_iter().collect();
    Directory { cells, ..Directory::new((0..3).map(site).collect(), rate) }
}

impl World {
    /// Nobody has joined yet.
    pub fn new(relays_per_site: u8, has_mailbox: bool, seed: u64) -> Self {
        let directory = Arc::new(directory(relays_per_site, has_mailbox));
        let (homes, secret) = ([SiteId(0), SiteId(1)], Secret([5; 32]));
        let invitation = Invitation {
            call: "story".into(),
            video: [VideoRate::USUAL; 2],
            homes,
            since: 0,
            expires: 1,
            secret,
        };
        let app = |it: wire::Credential| {
            let address = ([20, it.party as u8, 0, 1], 5_000).into();
            App::new(it, address)
        };
        let mut world = Self {
            now: Instant(1_000_000),
            apps: Issuer::new(&Secret([6; 32])).mint(&directory, &invitation).map(app),
            replaced: Vec::new(),
            edges: BTreeMap::new(),
            lossy: BTreeMap::new(),
            weather: Weather { delay: ms(30), jitter: Span::ZERO, loss: 0.0, duplication: 0.0 },
            uplink_queue: Span::ZERO,
            uplink: None,
            uplink_backlog: Default::default(),
            downlink: None,
            downlink_backlog: Default::default(),
            uplink_jitter: Span::ZERO,
            uplink_clear: Instant::default(),
            theft: None,
            store: Store::default(),
            store_queue: Span::ZERO,

            options: Options::default(),
            hellos: BTreeSet::new(),
            datagrams: 0,
            bytes: 0,
            pings: 0,
            is_busy: false,
            seeds: Vec::new(),
            directory: directory.clone(),
            fleet: Fleet::default(),
            in_flight: BTreeMap::new(),
            sent: 0,
            random: ChaCha8Rng::seed_from_u64(seed),
        };
        directory.relays().for_each(|id| world.start_relay(id));
        world
    }

    /// The same with two relays at each site, and a mailbox that gives this `assurance`.
    pub fn with_mailbox(assurance: Assurance, seed: u64) -> Self {
        let mut world = Self::new(2, true, seed);
        world.store.assurance = assurance;
        world
    }

    /// Both parties have been talking for a while.
    pub fn talking(relays_per_site: u8) -> Self {
        Self::new(relays_per_site, true, 1).joined()
    }

    /// The same, with video reserved.
    pub fn with_video() -> Self {
        let mut world = Self::new(2, true, 1);
        world.fleet.video = VideoRate::USUAL;
        world.joined()
    }

    pub fn joined(mut self) -> Self {
        self.join(A);
        self.join(B);
        self.run(ms(2_000));
        self
    }

    /// Starts a party, or starts it again.
    pub fn join(&mut self, party: usize) {
        self.fleet.hung_up[party] = false;
        let seed = self.random.random();
        self.apps[party].start(self.now, self.options.clone(), self.seeds.pop().unwrap_or(seed));
    }

    pub fn caller(&mut self, party: usize) -> &mut Caller {
        self.apps[party].caller.as_mut().expect("the party is running")
    }

    pub fn send(&mut self, party: usize, body: &[u8]) {
        let now = self.now;
        self.caller(party).send_control(now, body).unwrap();
    }

    pub fn hang_up(&mut self, party: usize) {
        let now = self.now;
        self.caller(party).hang_up(now);
    }

    pub fn receivable(&self, party: usize) -> Option<VideoRate> {
        self.fleet.receivable[party]
    }

    pub fn deny(&mut self, party: usize) {
        self.fleet.denied[party] = true;
    }

    /// Has the edges act on a denial, which they tell the party of only at their next sweep.
    pub fn deny_silently(&mut self, party: usize, span: Span) {
        (self.fleet.denied[party], self.fleet.sweeps_at) = (true, self.now + span);
    }

    /// Lets the token of `party` expire, or mints it again.
    pub fn set_expired(&mut self, party: usize, is_expired: bool) {
        self.fleet.expired[party] = is_expired;
    }

    pub fn is_expired(&self, party: usize) -> bool {
        self.fleet.expired[party]
    }

    /// The store proxy that `party` last asked.
    pub fn proxy(&self, party: usize) -> u8 {
        self.fleet.proxies[party]
    }

    /// From now on no relay learns of an incarnation, or tells of one.
    pub fn ignore_introductions(&mut self) {
        self.fleet.ignores_introductions = true;
    }

    pub fn stop_proxy(&mut self, proxy: u8) {
        self.fleet.stopped_proxy = Some(proxy);
    }

    pub fn start_relay(&mut self, id: RelayId) {
        self.edges.insert(id, Edge::new(self.now, id, self.directory.clone(), self.random.random()));
    }

    /// The relay that party A's credential names in this place.
    pub fn ranked(&self, rank: usize) -> RelayId {
        self.apps[A].credential.edges[rank].id
    }

    pub fn name(&self, id: RelayId) -> String {
        self.directory.relay_name(id)
    }

    /// Party A's edge, by its own account.
    pub fn edge(&self) -> RelayId {
        self.directory.relay_named(&self.apps[A].seat().0).unwrap()
    }

    pub fn relay(&mut self, id: RelayId) -> &mut Edge {
        self.edges.get_mut(&id).expect("the relay is running")
    }

    pub fn run(&mut self, span: Span) {
        let (end, mut turns_at_once) = (self.now + span, 0);
        loop {
            self.turn();
            let apps = self.apps.iter().chain(&self.replaced).map(App::deadline);
            let edges = self.edges.values().map(|edge| edge.trunks.deadline());
            let next = apps.chain(edges).chain(self.in_flight.keys().next().map(|key| key.0)).min().unwrap();
            turns_at_once = if next > self.now { 0 } else { turns_at_once + 1 };
            assert!(turns_at_once < 20, "something keeps asking for a turn, and does nothing with it");
            self.now = next.clamp(self.now, end);
            if next > end {
                return;
            }
        }
    }

    fn turn(&mut self) {
        let (now, mut out) = (self.now, Outbox::default());
        while let Some(entry) = self.in_flight.first_entry().filter(|entry| entry.key().0 <= now) {
            match entry.remove() {
                InFlight::Datagram { from, to, mut bytes } => self.arrive(from, to, &mut bytes),
                InFlight::Packet(packet) => self.deliver(&packet),
                InFlight::Request(to, request) => {
                    for reply in self.store.answer(to, request) {
                        let packet = Packet { to, sent_at: now.into(), payload: signal(&Down::Mail(reply)) };
                        self.cross_overlay(|| InFlight::Packet(packet.clone()));
                    }
                }
            }
        }
        for index in 0..2 + self.replaced.len() {
            let app = self.apps.iter_mut().chain(&mut self.replaced).nth(index).unwrap();
            app.give_input(now);
            if let Some(caller) = app.caller.as_mut().filter(|caller| caller.deadline() <= now) {
                caller.advance(now, &mut out);
            }
            app.take_output(now);
            let address = app.address;
            self.transmit(address, &mut out);
        }
        for id in self.edges.keys().copied().collect::<Vec<_>>() {
            let edge = self.edges.get_mut(&id).unwrap();
            edge.volunteer(now, &self.fleet);
            edge.trunks.advance(now, &mut out);
            self.transmit(address(id), &mut out);
        }
        for packet in std::mem::take(&mut self.fleet.packets) {
            let is_audio = packet.payload[0] == wire::Kind::Audio as u8;
            let is_third = self.apps[packet.to.other() as usize].spoken.is_multiple_of(3);
            match self.theft.filter(|_| is_audio && is_third) {
                Some(held) => {
                    self.launch(held, InFlight::Packet(Packet { sent_at: (now + held).into(), ..packet }))
                }
                None => self.cross_overlay(|| InFlight::Packet(packet.clone())),
            }
        }
        for (party, request) in std::mem::take(&mut self.fleet.requests) {
            self.cross_overlay(|| InFlight::Request(party, request.clone()));
        }
    }

    fn launch(&mut self, delay: Span, item: InFlight) {
        self.sent += 1;
        self.in_flight.insert((self.now + delay, self.sent), item);
    }

    fn cross_overlay(&mut self, item: impl Fn() -> InFlight) {
        let Weather { delay, jitter, loss, duplication } = self.weather;
        for chance in [1.0 - loss, duplication] {
            if self.random.random_bool(chance) {
                let delay = delay + jitter.scaled(self.random.random());
                let item = item();
                let is_put = matches!(item, InFlight::Request(_, Request::Put(..)));
                self.launch(if is_put { delay + self.store_queue } else { delay }, item);
            }
        }
    }

    /// The second byte of an address is its site. A caller is 10 ms from its own, and 25 ms from another.
    fn transmit(&mut self, from: SocketAddr, out: &mut Outbox) {
        let site = |address: SocketAddr| address.ip().to_string().split('.').nth(1).map(String::from);
        for (to, bytes) in out.iter() {
            let ends = [from, to];
            self.bytes += if from == self.apps[A].address { bytes.len() + wire::IP_UDP_OVERHEAD } else { 0 };
            match from == self.apps[A].address {
                true if trunk::is_ping(bytes) => self.pings += 1,
                true if Purpose::of(bytes) == Purpose::Handshake => {
                    self.hellos.extend(trunk::session_of(bytes))
                }
                _ => {}
            }
            if let Some(nonce) = bytes[1..].first_chunk().filter(|_| self.is_busy && trunk::is_ping(bytes)) {
                let bytes = trunk::busy_pong(u32::from_le_bytes(*nonce));
                self.launch(ms(20), InFlight::Datagram { from: to, to: from, bytes });
            }
            self.datagrams += u64::from(from == self.apps[A].address);
            let loss = self
                .lossy
                .iter()
                .find(|(id, _)| ends.contains(&address(**id)))
                .map_or(0.0, |(_, loss)| *loss);
            let cut_off =
                self.apps.iter().chain(&self.replaced).any(|app| app.offline && ends.contains(&app.address));
            if !cut_off && !self.random.random_bool(loss) {
                let mut queue = if from == self.apps[A].address { self.uplink_queue } else { Span::ZERO };
                if let Some((rate, depth)) = self.uplink.filter(|_| from == self.apps[A].address) {
                    if !self.uplink_backlog.take(self.now, bytes.len() + wire::IP_UDP_OVERHEAD, rate, depth) {
                        continue;
                    }
                    queue += self.uplink_backlog.debt(self.now);
                }
                if let Some((rate, depth)) = self.downlink.filter(|_| to == self.apps[B].address) {
                    if !self.downlink_backlog.take(self.now, bytes.len() + wire::IP_UDP_OVERHEAD, rate, depth)
                    {
                        continue;
                    }
                    queue += self.downlink_backlog.debt(self.now);
                }
                if from == self.apps[A].address && self.uplink_jitter > Span::ZERO {
                    let leaves = self.now + queue + self.uplink_jitter.scaled(self.random.random());
                    self.uplink_clear = self.uplink_clear.max(leaves);
                    queue = self.uplink_clear - self.now;
                }
                let delay = ms(if site(from) == site(to) { 10 } else { 25 }) + queue;
                self.launch(delay, InFlight::Datagram { from, to, bytes: bytes.to_vec() });
            }
        }
        out.clear();
    }

    fn arrive(&mut self, from: SocketAddr, to: SocketAddr, bytes: &mut [u8]) {
        if let Some(edge) = self.edges.values_mut().find(|edge| address(edge.id) == to) {
            let (requests, packets) = (self.fleet.requests.len(), self.fleet.packets.len());
            edge.handle_datagram(self.now, from, bytes, &mut self.fleet);
            for app in self.apps.iter().chain(&self.replaced).filter(|app| app.address == from) {
                self.fleet.requests.truncate(if app.lacks_store { requests } else { usize::MAX });
                self.fleet.packets.truncate(if app.lacks_peer { packets } else { usize::MAX });
            }
        } else if let Some(App { caller: Some(caller), .. }) =
            self.apps.iter_mut().chain(&mut self.replaced).find(|app| app.address == to)
        {
            caller.handle_datagram(self.now, from, bytes);
        }
    }

    fn deliver(&mut self, packet: &Packet) {
        let Some((edge, standby)) = self.fleet.locations[packet.to as usize] else { return };
        if self.fleet.denied[packet.to as usize] && packet.payload[0] != wire::Kind::Signal as u8 {
            return;
        }
        for id in [edge].into_iter().chain(standby) {
            if self.edges.get_mut(&id).is_some_and(|edge| edge.deliver(self.now, packet)) {
                return;
            }
        }
    }
}
