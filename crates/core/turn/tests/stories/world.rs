//! Three sites of two relays, each relay with a TURN server.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;

use meshline_turn::{Client, Commons, Rules, Server, Settings, Sockets};
use relay::{Policy, Relay, Setup};
use wire::embedded::{Batch, Item};
use wire::{Directory, Identity, Instant, Issuer, Member, Outbox, Rate, RelayId, Secret, Site, SiteId, Span};

use crate::overlay::handover::Tenure;

pub const LONDON: RelayId = RelayId { site: SiteId(0), index: 0 };
pub const PARIS: RelayId = RelayId { site: SiteId(1), index: 0 };
pub const NEW_YORK: RelayId = RelayId { site: SiteId(2), index: 0 };

/// One way, in milliseconds. From London to New York it is 35 through Paris, and 60 direct.
const DELAYS: [[u64; 3]; 3] = [[0, 5, 60], [5, 0, 30], [60, 30, 0]];

pub const SHARED_SECRET: &str = "known to the app";
pub const APP_KEY: Secret = Secret([98; 32]);
pub const FLEET_SECRET: Secret = Secret([99; 32]);
pub const UNIX_START: u64 = 1_800_000_000;
const START: Instant = Instant(3_600_000_000);

const RELAY_PORT: u16 = 7_400;

pub fn ip(relay: RelayId) -> IpAddr {
    Ipv4Addr::new(198, 51, relay.site.0, relay.index + 1).into()
}

pub fn floating_address(relay: RelayId) -> IpAddr {
    Ipv4Addr::new(198, 51, relay.site.0, relay.index + 101).into()
}

/// What a server has done with its sockets.
#[derive(Default)]
pub struct Wires {
    pub open: BTreeSet<u16>,
    pub to_clients: Vec<(Client, Vec<u8>)>,
    to_peers: Vec<(u16, SocketAddr, Vec<u8>)>,
}

impl Sockets for Wires {
    fn open(&mut self, port: u16) -> bool {
        self.open.insert(port)
    }

    fn open_second(&mut self, port: u16) -> bool {
        self.open.contains(&port)
    }

    fn close(&mut self, port: u16) {
        assert!(self.open.remove(&port));
    }

    fn send_to_client(&mut self, client: Client, message: &[u8]) {
        self.to_clients.push((client, message.into()));
    }

    fn relay_to_client(&mut self, client: Client, parts: &[&[u8]], _: Instant) {
        self.send_to_client(client, &parts.concat());
    }

    fn send_to_peer(&mut self, port: u16, peer: SocketAddr, datagram: &[u8]) {
        assert!(self.open.contains(&port));
        self.to_peers.push((port, peer, datagram.into()));
    }

    /// Each host has one worker.
    fn pass_to_workers(&mut self, _: u16, _: SocketAddr, _: &[u8]) {}
}

pub struct Host {
    pub relay: Relay,
    pub server: Server,
    pub settings: Settings,
    pub wires: Wires,
    /// How long the server's input waits, if it has piled up.
    pub backlog: Option<Span>,
    /// Its server is on a floating address.
    pub tenure: Option<Tenure>,
    /// If a story counts them: how many posts have come for its server, which gets none.
    pub posts: Option<usize>,
}

pub struct World {
    pub now: Instant,
    pub hosts: BTreeMap<RelayId, Host>,
    pub cut: BTreeSet<[SiteId; 2]>,
    /// A server whose posts are dropped, and those for it.
    pub without_posts: Option<RelayId>,
    /// What has reached each client, and when.
    pub inboxes: BTreeMap<SocketAddr, Vec<(Instant, Vec<u8>)>>,
    /// What was sent to addresses outside the fleet: from, to and what.
    pub outside: Vec<(SocketAddr, SocketAddr, Vec<u8>)>,
    /// What edges have logged of call legs.
    pub stretches: Vec<relay::Stretch>,
    /// The user and the reason of each refusal that was logged.
    pub refusals: Vec<(Option<wire::UserId>, wire::Trouble)>,
    in_flight: BTreeMap<(Instant, u64), (SocketAddr, SocketAddr, Vec<u8>)>,
    serial: u64,
}

fn identity(relay: RelayId) -> Identity {
    Identity::new(&Secret([relay.site.0 * 2 + relay.index; 32]))
}

fn directory(link_mbps: f64) -> Directory {
    let member = |id| Member::new((ip(id), RELAY_PORT).into(), &identity(id), Rate::from_mbps(1_000.0));
    let site = |(name, site): (&str, u8)| {
        let relays = (0..2).map(|index| (index, member(RelayId { site: SiteId(site), index }))).collect();
        (SiteId(site), Site::new(name, relays))
    };
    let sites = ["london", "paris", "new-york"].into_iter().zip(0..).map(site).collect();
    let issuers = vec![Issuer::new(&APP_KEY).public_key()];
    Directory { issuers, ..Directory::new(sites, Rate::from_mbps(link_mbps)) }
}

impl World {
    /// A whole fleet, ready for calls.
    pub fn new(link_mbps: f64, rules: Rules) -> Self {
        Self::warm(directory(link_mbps), &rules)
    }

    /// The same, with a floating address listed for each relay.
    pub fn with_floating_addresses(rules: Rules) -> Self {
        let mut directory = directory(100.0);
        for relay in Vec::from_iter(directory.relays()) {
            let member = directory.sites.get_mut(&relay.site).unwrap().relays.get_mut(&relay.index).unwrap();
            member.floating = vec![floating_address(relay).into()];
        }
        Self::warm(directory, &rules)
    }

    /// A whole fleet in which London's relays have only this much capacity.
    pub fn with_small_relays(mbps: f64) -> Self {
        let mut directory = directory(100.0);
        let relays = directory.sites.get_mut(&LONDON.site).unwrap().relays.values_mut();
        relays.for_each(|it| it.rate = Rate::from_mbps(mbps));
        Self::warm(directory, &Rules::default())
    }

    fn warm(directory: Directory, rules: &Rules) -> Self {
        let mut world = Self::cold(directory, rules);
        world.run(Span::from_secs(12));
        assert!(world.hosts.values().all(|host| host.relay.is_ready()));
        world
    }

    /// London's first host alone, for stories that need no overlay.
    pub fn lone(rules: Rules) -> Self {
        let mut world = Self::cold(directory(100.0), &rules);
        world.hosts.retain(|&id, _| id == LONDON);
        world
    }

    fn cold(directory: Directory, rules: &Rules) -> Self {
        let directory = Arc::new(directory);
        let host = |id: RelayId| {
            let (fleet_secrets, policy) = (vec![FLEET_SECRET], Policy::default());
            let settings = Settings {
                relay: id,
                directory: directory.clone(),
                fleet_secrets: fleet_secrets.clone(),
                shared_secrets: vec![SHARED_SECRET.into()],
                rules: rules.clone(),
            };
            let (identity, directory, unix_time) = (identity(id), directory.clone(), UNIX_START);
            let [seed, other_seed] = [b"relay", b"turn "].map(|it| identity.exchange_secret().derive(it).0);
            let relay = Relay::new(
                START,
                Setup {
                    id,
                    lane: Default::default(),
                    identity,
                    directory,
                    fleet_secrets,
                    policy,
                    unix_time,
                    seed,
                },
            );
            let server =
                Server::new(START, unix_time, settings.clone(), Commons::new(rules, 1).into(), other_seed);
            (
                id,
                Host {
                    relay,
                    server,
                    settings,
                    wires: Wires::default(),
                    backlog: None,
                    tenure: None,
                    posts: None,
                },
            )
        };
        Self {
            now: START,
            hosts: directory.relays().map(host).collect(),
            cut: BTreeSet::new(),
            without_posts: None,
            inboxes: BTreeMap::new(),
            outside: Vec::new(),
            stretches: Vec::new(),
            refusals: Vec::new(),
            in_flight: BTreeMap::new(),
            serial: 0,
        }
    }

    pub fn host(&mut self, id: RelayId) -> &mut Host {
        self.hosts.get_mut(&id).unwrap()
    }

    /// Clients stand right beside their servers.
    pub fn client_sends(&mut self, client: Client, to: RelayId, message: &[u8]) {
        let (now, Host { server, wires, .. }) = (self.now, self.host(to));
        server.handle_client(now, now, client, message, wires);
    }

    pub fn run(&mut self, span: Span) {
        let (end, mut spins) = (self.now + span, 0);
        loop {
            while let Some(due) = self.in_flight.first_entry().filter(|first| first.key().0 <= self.now) {
                let (from, to, datagram) = due.remove();
                self.arrive(from, to, datagram);
            }
            self.hosts.keys().copied().collect::<Vec<_>>().into_iter().for_each(|id| self.advance(id));
            let deadlines =
                self.hosts.values().flat_map(|host| [host.relay.deadline(), host.server.deadline()]);
            let next = deadlines.chain(self.in_flight.keys().next().map(|key| key.0)).min();
            if self.now == end {
                return;
            }
            spins = if next.is_some_and(|next| next <= self.now + Span(1)) { spins + 1 } else { 0 };
            assert!(spins < 1_000, "a deadline never moves on");
            self.now = next.unwrap_or(end).clamp(self.now + Span(1), end);
        }
    }

    pub fn arrive(&mut self, from: SocketAddr, to: SocketAddr, mut datagram: Vec<u8>) {
        let Some(host) = self.hosts.get_mut(&owner(to)) else { return };
        match to.port() {
            RELAY_PORT => host.relay.handle_datagram(self.now, from, &mut datagram),
            port => host.server.handle_peer(self.now, port, from, &datagram, &mut host.wires),
        }
    }

    fn advance(&mut self, id: RelayId) {
        let (now, mut relayed) = (self.now, Outbox::default());
        let Host { relay, server, wires, backlog, tenure, posts, .. } = self.hosts.get_mut(&id).unwrap();
        backlog.iter().for_each(|&wait| relay.note_embedded_backlog(wait));
        tenure.iter_mut().for_each(|it| it.attend(now, server));
        server.follow_lane(now, 0, || relay.spare(now));
        server.advance(now, wires);
        tenure.iter_mut().for_each(|it| it.attend(now, server));
        if self.without_posts == Some(id) {
            drop_posts(server.outboxes());
        }
        relay.handle_embedded_batch(now, &mut server.outboxes()[0]);
        relay.advance(now, &mut relayed);
        while let Some(event) = relay.poll_event() {
            match event {
                relay::Event::Stretch(stretch) => self.stretches.push(*stretch),
                relay::Event::Refusal(_, user, trouble) => self.refusals.push((user, trouble)),
                _ => {}
            }
        }
        if self.without_posts == Some(id) {
            drop_posts(relay.embedded_outboxes());
        }
        if let Some(posts) = posts {
            *posts += drop_posts(relay.embedded_outboxes());
        }
        relay.embedded_outboxes().iter_mut().for_each(|batch| server.handle_edge(now, batch, wires));
        for (client, message) in wires.to_clients.drain(..) {
            self.inboxes.entry(client.address).or_default().push((now, message));
        }
        let mut sent = std::mem::take(&mut wires.to_peers);
        sent.extend(relayed.iter().map(|(to, datagram)| (RELAY_PORT, to, datagram.to_vec())));
        for (port, to, datagram) in sent {
            let (from, far) = (SocketAddr::new(ip(id), port), owner(to));
            if to.is_ipv6() || ip(far) != to.ip() {
                self.outside.push((from, to, datagram));
            } else if !self.cut.contains(&[id.site, far.site]) && !self.cut.contains(&[far.site, id.site]) {
                let delay =
                    Span::from_millis(DELAYS[id.site.index()][far.site.index()]) + Span::from_micros(100);
                self.serial += 1;
                self.in_flight.insert((now + delay, self.serial), (from, to, datagram));
            }
        }
    }
}

/// Returns how many there were.
fn drop_posts<M>(batches: &mut [Batch<M>]) -> usize {
    let mut count = 0;
    for batch in batches {
        std::mem::take(batch).drain(|item| match item {
            Item::Message(envelope) => batch.tell(*envelope),
            Item::Packet(packet, _) if packet.kind == wire::Kind::Signal => count += 1,
            Item::Packet(packet, body) => batch.send(packet, &[], body),
        });
    }
    count
}

/// The relay at `address`, if one is. Whatever comes to an address of IPv6 is for London's first.
fn owner(address: SocketAddr) -> RelayId {
    let IpAddr::V4(ip) = address.ip() else { return LONDON };
    RelayId { site: SiteId(ip.octets()[2]), index: ip.octets()[3].wrapping_sub(1) }
}
