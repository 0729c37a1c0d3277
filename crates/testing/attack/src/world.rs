//! The hosts of an attack test, and the event loop that runs them.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV6};
use std::sync::Arc;

use caller::{Caller, Checkpoint, Options};
use emulation::{ServerAgent, ServerKind};
use relay::{Event, MailJob, Policy, Relay, Setup, Status};
use sidecar::{Request, ServerIce};
use trunk::{Endpoint, Peer};
use wire::{
    CallId, Credential, Directory, Identity, Instant, Invitation, Issuer, LIFETIME, Lane, Leg, Outbox,
    RelayId, Secret, SiteId, Span, VideoRate,
};

use crate::network::{Datagram, Network};
use crate::{
    APP_KEY, Browser, FLEET_SECRET, Phone, Rogue, START, SidecarHost, UNIX_START, address, identity,
    private_address,
};

/// A host is known by its address.
pub type Handle = SocketAddr;

/// How long the tokens of [`World::mint`] last.
const TOKEN_LIFETIME_S: u64 = 60;

/// A host that asks to run this many times in a row, each within a microsecond, is spinning.
const MOST_TURNS: usize = 1_000;

enum Host {
    Relay(Box<Relay>),
    Phone(Box<Phone>),
    Browser(Box<Browser>),
    Rogue(Box<Rogue>),
    /// Its handle has port 0.
    Sidecar(Box<SidecarHost>),
}

/// Relays, callers and rogues, on one virtual clock.
pub struct World {
    /// That clock.
    pub now: Instant,
    /// The fleet as it now is.
    pub directory: Arc<Directory>,
    /// A capture of every datagram sent, if this is `Some`.
    pub tap: Option<Vec<Datagram>>,
    /// Nothing gets from the first of each pair to the second.
    pub broken_paths: BTreeSet<[Handle; 2]>,
    /// What goes from the first of each pair to the second takes so much longer.
    pub slow_paths: BTreeMap<[Handle; 2], Span>,
    /// No datagram of more bytes than this gets from the first of each pair to the second.
    pub narrow_paths: BTreeMap<[Handle; 2], usize>,
    /// The requests that store proxies were given.
    pub mail: Vec<(Handle, MailJob)>,
    /// The relays that have had something for a page.
    pub page_relays: BTreeSet<Handle>,
    /// What edges have logged of call legs.
    pub stretches: Vec<relay::Stretch>,
    /// The user and the reason of each refusal that was logged.
    pub refusals: Vec<(Option<wire::UserId>, wire::Trouble)>,
    /// The messages about the directory that relays have received, and from whom.
    pub(crate) directory_messages: Vec<(Handle, RelayId, wire::Channel, Vec<u8>)>,
    hosts: BTreeMap<Handle, Host>,
    /// They run no timers, and lose what is sent to them.
    paused: BTreeSet<Handle>,
    /// They run and send, but nothing reaches them.
    deaf: BTreeSet<Handle>,
    /// The pairs of hosts that can't reach each other.
    severed: BTreeSet<[Handle; 2]>,
    /// The sites' private networks deliver nothing.
    pub is_private_network_down: bool,
    /// A host whose NAT gives it another port for each relay.
    pub symmetric_nat: Option<Handle>,
    /// The relays for which that NAT keeps the host's own port all the same.
    pub keeps_port_for: Vec<Handle>,
    /// A host that relays take to be on TCP, and the time to which their shells date all that it sends from then on.
    pub on_tcp: Option<(Handle, Instant)>,
    /// The key with which calls are minted.
    pub app_key: Secret,
    /// The secrets with which relays start.
    pub fleet_secrets: Vec<Secret>,
    /// The keys with which relays start, where those are not their first.
    pub identities: BTreeMap<RelayId, Secret>,
    /// Relays read their input only at this interval, all at once, as a busy lane does.
    pub beat: Option<Span>,
    /// What waits for that.
    gathered: BTreeMap<Handle, Vec<(Instant, Handle, Vec<u8>)>>,
    network: Network,
    serial: u32,
}

impl World {
    /// A fleet of which no relay runs yet.
    pub fn empty(directory: Directory) -> Self {
        let (hosts, paused, deaf, network, mail) = Default::default();
        Self {
            now: START,
            directory: directory.into(),
            tap: None,
            broken_paths: BTreeSet::new(),
            slow_paths: BTreeMap::new(),
            narrow_paths: BTreeMap::new(),
            mail,
            page_relays: BTreeSet::new(),
            stretches: Vec::new(),
            refusals: Vec::new(),
            directory_messages: Vec::new(),
            hosts,
            paused,
            deaf,
            severed: BTreeSet::new(),
            is_private_network_down: false,
            symmetric_nat: None,
            keeps_port_for: Vec::new(),
            on_tcp: None,
            app_key: APP_KEY,
            fleet_secrets: vec![FLEET_SECRET],
            identities: BTreeMap::new(),
            beat: None,
            gathered: BTreeMap::new(),
            network,
            serial: 0,
        }
    }

    /// A fleet that is ready for calls.
    pub fn new(directory: Directory) -> Self {
        let mut world = Self::empty(directory);
        let relays: Vec<_> = world.directory.relays().collect();
        relays.iter().for_each(|&id| world.start(id));
        world.run(Span::from_secs(5));
        assert!(relays.iter().all(|&id| world.relay(id).is_ready()));
        world
    }

    /// Starts a relay, in place of whatever was at its address.
    pub fn start(&mut self, id: RelayId) {
        self.start_with(id, self.identities.get(&id).map_or_else(|| identity(id), Identity::new));
    }

    /// The same, with what it had saved of its calls if it `has_its_disk`.
    pub fn restart(&mut self, id: RelayId, has_its_disk: bool) {
        let now = self.now;
        let saved = if has_its_disk { self.relay(id).admissions(now) } else { Vec::new() };
        let hang_ups = self.relay(id).take_hang_ups().filter(|_| has_its_disk);
        self.start(id);
        self.relay(id).restore_admissions(now, &saved);
        self.relay(id).restore_hang_ups(now, &hang_ups.unwrap_or_default());
    }

    /// Starts a relay with other keys than its first.
    pub fn start_with(&mut self, id: RelayId, identity: Identity) {
        self.start_lane(id, identity, Lane::of(0, self.directory.lanes(id)));
    }

    /// Starts one lane of a relay. The other ways to start one run only its first.
    pub fn start_lane(&mut self, id: RelayId, identity: Identity, lane: Lane) {
        let setup = Setup {
            lane,
            id,
            identity,
            directory: self.directory.clone(),
            fleet_secrets: self.fleet_secrets.clone(),
            policy: Policy::default(),
            unix_time: self.unix_time(),
            seed: self.seed(),
        };
        self.hosts
            .insert(lane_address(address(id), lane.index()), Host::Relay(Relay::new(self.now, setup).into()));
    }

    /// Ends a host without a word.
    pub fn kill(&mut self, host: Handle) {
        self.hosts.remove(&host);
    }

    /// Gives a host another address.
    pub fn move_host(&mut self, from: Handle, to: Handle) {
        let host = self.hosts.remove(&from);
        self.hosts.extend(host.map(|host| (to, host)));
    }

    /// Whether a host is there, and not frozen.
    pub fn is_running(&self, host: Handle) -> bool {
        self.hosts.contains_key(&host) && !self.paused.contains(&host)
    }

    /// Freezes a host.
    pub fn pause(&mut self, host: Handle) {
        self.paused.insert(host);
    }

    /// Loses all that is sent to a host.
    pub fn deafen(&mut self, host: Handle) {
        self.deaf.insert(host);
    }

    /// Lets it run and hear again.
    pub fn wake(&mut self, host: Handle) {
        self.deaf.remove(&host);
        self.paused.remove(&host);
    }

    /// Loses all that two hosts send each other, or stops doing so.
    pub fn sever(&mut self, a: Handle, b: Handle, is_severed: bool) {
        for pair in [[a, b], [b, a]] {
            _ = if is_severed { self.severed.insert(pair) } else { self.severed.remove(&pair) };
        }
    }

    /// Gives a new directory to those that it lists, one by one, and starts those that are new. It notes any issuer that
    /// this removes, as a publisher does.
    pub fn reload(&mut self, mut directory: Directory) {
        directory.former_issuers = self.directory.former_issuers_beside(&directory.issuers);
        self.directory = directory.into();
        for id in self.directory.clone().relays() {
            match self.hosts.get_mut(&address(id)) {
                Some(Host::Relay(relay)) => relay.set_directory(self.now, self.directory.clone()),
                Some(_) => {}
                None => self.start(id),
            }
            self.run(Span::from_millis(50));
        }
    }

    /// The credentials of a new call between two sites.
    pub fn mint(&mut self, video: VideoRate, homes: [u8; 2]) -> [Credential; 2] {
        self.mint_named(format!("call-{}", self.serial + 1), video, homes)
    }

    /// The same for a `call` of this name.
    pub fn mint_named(&mut self, call: String, video: VideoRate, homes: [u8; 2]) -> [Credential; 2] {
        let (secret, expires) = (Secret(self.seed()), self.unix_time() + TOKEN_LIFETIME_S);
        let homes = homes.map(SiteId);
        Issuer::new(&self.app_key).mint(
            &self.directory,
            &Invitation { call, video: [video; 2], homes, since: self.unix_time(), expires, secret },
        )
    }

    /// An honest party starts to join.
    pub fn join(&mut self, credential: &Credential, video: VideoRate) -> Handle {
        self.join_with(credential, video, Options::default())
    }

    /// A party that was killed starts again from what it had saved.
    pub fn resume(&mut self, credential: &Credential, video: VideoRate, saved: Checkpoint) -> Handle {
        self.join_with(credential, video, Options { resume: Some(saved), ..Options::default() })
    }

    /// An honest party starts to join with these `options`.
    pub fn join_with(&mut self, credential: &Credential, video: VideoRate, options: Options) -> Handle {
        let caller = Caller::new(self.now, credential, options, self.seed());
        let leg = Leg { call: CallId::named(&credential.call), party: credential.party };
        let phone = Phone::new(caller, leg, video.is_some());
        self.settle(credential.edges[0].id.site, Host::Phone(phone.into()))
    }

    /// An honest call, which has had a second to be admitted or refused.
    pub fn call(&mut self, video: VideoRate, homes: [u8; 2]) -> [Handle; 2] {
        let parties = self.mint(video, homes).map(|credential| self.join(&credential, video));
        self.run(Span::from_secs(1));
        parties
    }

    /// The same credentials as [`Self::mint`] gives, with their `ice` parts.
    pub fn mint_ice(&mut self, video: VideoRate, homes: [u8; 2]) -> [Credential; 2] {
        self.mint(video, homes).map(crate::with_ice)
    }

    /// A stock WebRTC client starts to connect.
    pub fn browse(&mut self, credential: &Credential) -> Handle {
        let seed = u64::from_le_bytes(*self.seed().first_chunk().expect("32 bytes"));
        self.settle(
            credential.edges[0].id.site,
            Host::Browser(Browser::new(self.now, credential, seed).into()),
        )
    }

    /// A stock WebRTC client.
    pub fn browser(&mut self, handle: Handle) -> &mut Browser {
        let Some(Host::Browser(it)) = self.hosts.get_mut(&handle) else { panic!("{handle} is no browser") };
        it
    }

    /// Starts a sidecar at `site`.
    pub fn start_sidecar(&mut self, site: u8) -> Handle {
        let (seed, ip) = (self.seed(), Ipv4Addr::new(192, 168, site, self.serial as u8).into());
        self.hosts.insert(Handle::new(ip, 0), Host::Sidecar(SidecarHost::new(ip, seed).into()));
        Handle::new(ip, 0)
    }

    /// A sidecar.
    pub fn sidecar(&mut self, handle: Handle) -> &mut SidecarHost {
        let Some(Host::Sidecar(it)) = self.hosts.get_mut(&handle) else { panic!("{handle} is no sidecar") };
        it
    }

    /// A media server starts to connect through a `sidecar`, as the party that has its call's name. It is a [`Browser`] too.
    pub fn serve(&mut self, sidecar: Handle, credential: &Credential, kind: ServerKind) -> Handle {
        let (now, name) = (self.now, &credential.call);
        let seed = u64::from_le_bytes(*self.seed().first_chunk().expect("32 bytes"));
        let host = self.sidecar(sidecar);
        host.put(now, name, Request { credential: credential.ice.clone(), ..Request::default() })
            .expect("valid");
        let ice = host.sidecar.status(now, 0, name).expect("it was just added").ice;

        let mut own =
            ServerIce { ufrag: format!("{seed:x}"), pwd: format!("{seed}"), candidates: Vec::new() };
        let agent = ServerAgent::new(kind, &own, &ice);
        let mut server = Browser::new(now, &Credential { ice: Some(ice), ..credential.clone() }, seed);
        server.client = server.client.serving(agent);
        let handle = self.settle(credential.edges[0].id.site, Host::Browser(server.into()));
        let candidate = format!("candidate:1 1 udp 1 {} {} typ host", handle.ip(), handle.port());
        own.candidates.extend((kind == ServerKind::Lite).then_some(candidate));
        self.sidecar(sidecar)
            .put(now, name, Request { server: Some(own), ..Request::default() })
            .expect("valid");
        handle
    }

    /// A hand-made caller, which has had time to shake hands with `edge`.
    pub fn intrude(&mut self, edge: RelayId, token: &str) -> Handle {
        self.greet(edge, token.as_bytes())
    }

    /// The same, with any bytes for its `greeting`.
    pub fn greet(&mut self, edge: RelayId, greeting: &[u8]) -> Handle {
        let handle = self.dial(edge, greeting);
        self.run(Span::from_millis(3));
        handle
    }

    /// The same, before it has sent anything.
    pub fn dial(&mut self, edge: RelayId, greeting: &[u8]) -> Handle {
        let mut endpoint = Endpoint::for_caller(self.now, trunk::Settings::default(), self.seed());
        let id = endpoint.dial(self.now, address(edge), identity(edge).exchange_key(), greeting);
        let rogue = Rogue::new(self.now, endpoint, Some(Peer::Access(id)), self.serial);
        self.settle(edge.site, Host::Rogue(rogue.into()))
    }

    /// A rogue takes the address of the relay `id`, says that it is that relay, and dials all the others.
    pub fn pose(&mut self, id: RelayId, keys: &Identity) -> Handle {
        let (directory, settings) = (self.directory.clone(), trunk::Settings::default());
        let mut endpoint = Endpoint::for_relay(self.now, id, keys, directory, settings, self.seed());
        self.directory.relays().for_each(|other| endpoint.link(self.now, other, Span::from_secs(1)));
        self.hosts.insert(address(id), Host::Rogue(Rogue::new(self.now, endpoint, None, 0).into()));
        address(id)
    }

    /// A running relay.
    pub fn relay(&mut self, id: RelayId) -> &mut Relay {
        let Some(Host::Relay(relay)) = self.hosts.get_mut(&address(id)) else {
            panic!("{id:?} is not running")
        };
        relay
    }

    /// A running relay's state.
    pub fn status(&mut self, id: RelayId) -> Status {
        let now = self.now;
        self.relay(id).status(now)
    }

    /// The sum of something over all running relays.
    pub fn total<T: std::iter::Sum>(&self, of: impl Fn(Status) -> T) -> T {
        let relays =
            self.hosts.values().filter_map(|host| if let Host::Relay(it) = host { Some(it) } else { None });
        relays.map(|relay| of(relay.status(self.now))).sum()
    }

    /// An honest party.
    pub fn phone(&mut self, handle: Handle) -> &mut Phone {
        let Some(Host::Phone(phone)) = self.hosts.get_mut(&handle) else { panic!("{handle} is no phone") };
        phone
    }

    /// Notes that a stolen relay has sent on some `sealed` audio for `to` as if it were new.
    pub fn note_lie(&mut self, to: Leg, sealed: &[u8]) {
        for host in self.hosts.values_mut() {
            if let Host::Phone(phone) = host {
                phone.note_lie(self.now, to, sealed);
            }
        }
    }

    /// A rogue, ready to send.
    pub fn rogue(&mut self, handle: Handle) -> &mut Rogue {
        let Some(Host::Rogue(rogue)) = self.hosts.get_mut(&handle) else { panic!("{handle} is no rogue") };
        rogue.now = self.now;
        rogue
    }

    /// How many of the packets that an admitted call has sent so far never arrive.
    pub fn lost(&mut self, [a, b]: [Handle; 2]) -> usize {
        let said = [a, b].map(|party| self.phone(party).said.clone());
        assert!(said.iter().all(|packets| !packets.is_empty()), "the call was not admitted");
        self.run(LIFETIME);
        let mut lost =
            |said: &[_], listener| said.iter().filter(|it| !self.phone(listener).heard.contains(it)).count();
        lost(&said[0], b) + lost(&said[1], a)
    }

    /// Puts a datagram on the network, with any source.
    pub fn inject(&mut self, from: SocketAddr, to: SocketAddr, datagram: &[u8]) {
        self.tap.iter_mut().for_each(|tap| tap.push((from, to, datagram.to_vec())));
        if !self.severed.contains(&[from, to]) {
            let extra = self.slow_paths.get(&[from, to]).copied().unwrap_or_default();
            self.network.send(self.now, self.directory.link_rate, extra, (from, to, datagram.to_vec()));
        }
    }

    /// Lets time pass.
    pub fn run(&mut self, span: Span) {
        let (end, mut turns) = (self.now + span, 0);
        loop {
            let next = self.turn();
            if next > end {
                return self.now = end;
            }
            turns = if next > self.now + Span(1) { 0 } else { turns + 1 };
            assert!(turns < MOST_TURNS, "a machine's deadline never moves on");
            self.now = self.now.max(next);
        }
    }

    /// Hands over the datagrams that are due, and returns their receivers.
    fn deliver(&mut self) -> Vec<Handle> {
        let (now, mut woken) = (self.now, Vec::new());
        while let Some((mut from, mut to, mut datagram)) = self.network.poll(now) {
            if let Some(receiver) = self.directory.relays().find(|&id| private_address(id) == to) {
                let sender = self.directory.relays().find(|&id| address(id) == from);
                let Some(sender) = sender.filter(|_| !self.is_private_network_down) else { continue };
                (from, to) = (private_address(sender), address(receiver));
            }
            if let Some(host) = self.symmetric_nat.filter(|_| !self.keeps_port_for.contains(&to)) {
                let port_for = |relay| {
                    host.port()
                        + 1
                        + self.directory.relays().take_while(|&id| address(id) != relay).count() as u16
                };
                if from == host {
                    from.set_port(port_for(to));
                } else if (to.ip(), to.port()) == (host.ip(), port_for(from)) {
                    to = host;
                }
            }
            let is_too_long = self.narrow_paths.get(&[from, to]).is_some_and(|&most| datagram.len() > most);
            if is_too_long || self.broken_paths.contains(&[from, to]) {
                continue;
            }
            let port = to;
            to = Some(Handle::new(to.ip(), 0)).filter(|it| self.hosts.contains_key(it)).unwrap_or(to);
            match self.hosts.get_mut(&to).filter(|_| !self.paused.contains(&to) && !self.deaf.contains(&to)) {
                Some(Host::Relay(_)) if self.beat.is_some() => {
                    self.gathered.entry(to).or_default().push((now, from, datagram));
                    continue;
                }
                Some(Host::Relay(relay)) => match self.on_tcp.filter(|&(host, _)| host == from) {
                    Some((_, since)) => {
                        relay.handle_waited(now, now.min(since), connection_of(from), &mut datagram)
                    }
                    None => relay.handle_datagram(now, from, &mut datagram),
                },
                Some(Host::Phone(phone)) => phone.caller.handle_datagram(now, from, &mut datagram),
                Some(Host::Browser(browser)) => browser.client.handle_datagram(now, from, &datagram),
                Some(Host::Rogue(rogue)) => rogue.handle_datagram(now, from, &mut datagram),
                Some(Host::Sidecar(sidecar)) => sidecar.receive(now, (from, port, datagram)),
                None => {}
            }
            woken.push(to);
        }
        if self.next_beat() == now {
            for (to, mut batch) in std::mem::take(&mut self.gathered) {
                let Some(Host::Relay(relay)) = self.hosts.get_mut(&to) else { continue };
                relay.handle_datagrams(now, batch.iter_mut().map(|(at, from, it)| (*at, *from, &mut it[..])));
                woken.push(to);
            }
        }
        woken
    }

    /// When relays next read what has gathered.
    fn next_beat(&self) -> Instant {
        let beat = self.beat.filter(|_| !self.gathered.is_empty());
        beat.map_or(Instant::NEVER, |beat| Instant(self.now.0.next_multiple_of(beat.0)))
    }

    /// Does all that is due now, and says when more will be.
    fn turn(&mut self) -> Instant {
        let (now, woken) = (self.now, self.deliver());
        let (mut next, mut sent, mut for_lanes) = (Instant::NEVER, Vec::new(), Vec::new());
        for (&handle, host) in self.hosts.iter_mut().filter(|(handle, _)| !self.paused.contains(handle)) {
            if host.deadline() <= now || woken.contains(&handle) {
                let mut out = Outbox::default();
                host.advance(now, &mut out, |event| match event {
                    Event::Stretch(stretch) => self.stretches.push(*stretch),
                    Event::Refusal(_, user, trouble) => self.refusals.push((user, trouble)),
                    Event::Page(..) => self.page_relays.extend([handle]),
                    Event::Mail(job) => self.mail.push((handle, job)),
                    Event::Directory(from, channel, message) => {
                        self.directory_messages.push((handle, from, channel, message))
                    }
                    _ => {}
                });
                sent.extend(out.iter().map(|(to, datagram)| (handle, to, datagram.to_vec())));
                if let Host::Sidecar(sidecar) = host {
                    sent.extend(sidecar.take_output());
                }
                if let Host::Relay(relay) = host {
                    let messages = std::iter::from_fn(|| relay.poll_lane_message());
                    for_lanes.extend(messages.map(|it| (lane_address(handle, it.to), it)));
                }
            }
            next = next.min(host.deadline());
        }
        for (to, message) in for_lanes {
            if let Some(Host::Relay(relay)) = self.hosts.get_mut(&to) {
                relay.handle_lane_message(now, message);
                next = next.min(relay.deadline());
            }
        }
        for (from, to, datagram) in sent {
            let to = self.on_tcp.map(|(host, _)| host).filter(|&it| connection_of(it) == to).unwrap_or(to);
            self.inject(from, to, &datagram);
        }
        next.min(self.network.deadline()).min(self.next_beat())
    }

    /// Gives a caller an address of its own at `site`.
    fn settle(&mut self, site: SiteId, host: Host) -> Handle {
        let [_, _, high, low] = self.serial.to_be_bytes();
        let handle = (Ipv4Addr::new(10, high, site.0, low), 5_000).into();
        self.hosts.insert(handle, host);
        handle
    }

    fn seed(&mut self) -> [u8; 32] {
        self.serial += 1;
        Secret([7; 32]).derive(&self.serial.to_le_bytes()).0
    }

    /// The wall clock of all its hosts.
    pub fn unix_time(&self) -> u64 {
        UNIX_START + (self.now - START).0 / Span::from_secs(1).0
    }
}

/// The address by which a relay knows the TCP connection of a `host`.
fn connection_of(host: Handle) -> SocketAddr {
    let SocketAddr::V4(host) = host else { return host };
    SocketAddrV6::new(host.ip().to_ipv6_mapped(), host.port(), 1, 0).into()
}

/// The address of a `lane` of the relay that has a lane at `other`.
fn lane_address(other: Handle, lane: u8) -> Handle {
    (other.ip(), address(crate::relay(0, 0)).port() + u16::from(lane)).into()
}

impl Host {
    fn deadline(&self) -> Instant {
        match self {
            Self::Relay(relay) => relay.deadline(),
            Self::Phone(phone) => phone.deadline(),
            Self::Browser(browser) => browser.deadline(),
            Self::Rogue(rogue) => rogue.endpoint.deadline(),
            Self::Sidecar(sidecar) => sidecar.deadline(),
        }
    }

    fn advance(&mut self, now: Instant, out: &mut Outbox, handle_event: impl FnMut(Event)) {
        match self {
            Self::Phone(phone) => phone.advance(now, out),
            Self::Browser(browser) => browser.advance(now, out),
            Self::Rogue(rogue) => rogue.advance(now, out),
            Self::Sidecar(sidecar) => sidecar.advance(now),
            Self::Relay(relay) => {
                relay.advance(now, out);
                std::iter::from_fn(|| relay.poll_event()).for_each(handle_event);
            }
        }
    }
}
