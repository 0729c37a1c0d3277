//! A scenario's relays as they would be deployed: a directory, keys, and an issuer of credentials.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use relay::{Policy, Setup};
use scenario::{Client, Scenario, World};
use wire::{
    CallId, Cell, CellId, Credential, Directory, IceKey, Identity, Invitation, Issuer, Member, Party,
    RelayId, Secret, Site, SiteId, VideoRate,
};

use crate::{Call, IceServers};

/// With two proxies at each of its sites, a cell is still reached there after one relay dies.
const PROXIES_PER_SITE: usize = 2;

/// RFC 8656, section 4.1.
const TURN_PORT: u16 = 3_478;

/// What the app's backend gives one party.
pub struct Minted {
    /// Its credential.
    pub credential: Credential,
    /// What a party by TURN uses in place of that.
    pub ice_servers: Option<IceServers>,
}

/// The relays of one run.
pub struct Fleet {
    /// What every relay is told.
    pub directory: Arc<Directory>,
    /// For each cell, the sites of its store nodes.
    pub cells: Vec<Vec<SiteId>>,
    root: Secret,
    /// Signs its tokens.
    pub issuer: Issuer,
    /// Where each relay serves TURN, at its own IP address.
    pub turn_port: u16,
    has_turn: bool,
}

impl Fleet {
    /// The fleet of `scenario`, with every key derived from `root` and each relay with its `lanes` at its `address`.
    pub fn new(
        scenario: &Scenario,
        root: Secret,
        lanes: impl Fn(RelayId) -> u8,
        mut address: impl FnMut(RelayId) -> SocketAddr,
    ) -> Self {
        let world = &scenario.world;
        let issuer = Issuer::new(&root.derive(b"issuer"));
        let mut member = |id: RelayId| {
            let identity = Identity::new(&relay_secret(&root, id));
            Member { lanes: lanes(id), ..Member::new(address(id), &identity, world.site(id.site).relay_rate) }
        };
        let site = |site: SiteId| {
            let scenario::Site { city, relays, .. } = world.site(site);
            let relays = (0..*relays).map(|index| (index, member(RelayId { site, index }))).collect();
            let (name, position) = (city.name.clone(), (city.lat, city.lon));
            (site, Site { position, ..Site::new(name, relays) })
        };
        let pairs = || world.ids().flat_map(|a| world.ids().filter(move |&b| a < b).map(move |b| (a, b)));
        let rates = || pairs().map(|(a, b)| ((a, b), world.link(a, b).rate));
        let link_rate = median(rates().map(|(_, rate)| rate).collect()).unwrap_or(world.sites[0].relay_rate);
        let prices = pairs().map(|(a, b)| ((a, b), world.link(a, b).price));
        let mut directory = Directory {
            sites: world.ids().map(site).collect(),
            links: rates().filter(|&(_, rate)| rate != link_rate).collect(),
            prices: prices.filter(|&(_, price)| price != 1.0).collect(),
            risks: world.risks.iter().map(|risk| (risk.name.clone(), risk.links.clone())).collect(),
            issuers: vec![issuer.public_key()],
            signed_ufrags: true,
            cells: (0..).map(CellId).zip(world.stores.iter().map(|sites| cell(world, sites))).collect(),
            ..Directory::new([].into(), link_rate)
        };
        directory.drained.relays.extend(world.relays().filter(|&it| world.is_drained(it)));
        directory.choose_neighbours(|a, b| world.link(a, b).delay);
        let (directory, cells) = (Arc::new(directory), world.stores.clone());
        Self { directory, cells, root, issuer, turn_port: TURN_PORT, has_turn: scenario.has_turn() }
    }

    /// Gives each relay so many floating addresses. The `address` of each goes by its relay and its place.
    pub fn with_floating(mut self, count: u8, mut address: impl FnMut(RelayId, u8) -> IpAddr) -> Self {
        for (&site, entry) in Arc::make_mut(&mut self.directory).sites.iter_mut() {
            for (&index, member) in &mut entry.relays {
                member.floating = (0..count).map(|it| address(RelayId { site, index }, it).into()).collect();
            }
        }
        self
    }

    /// What starts a relay of one lane, at the start of 1970.
    pub fn setup(&self, id: RelayId, policy: Policy, seed: [u8; 32]) -> Setup {
        let (identity, directory) = (Identity::new(&self.secret(id)), self.directory.clone());
        let (lane, fleet_secrets) = (Default::default(), vec![self.fleet_secret()]);
        Setup { id, lane, identity, directory, fleet_secrets, policy, unix_time: 0, seed }
    }

    /// What is in a relay's key file.
    pub fn secret(&self, relay: RelayId) -> Secret {
        relay_secret(&self.root, relay)
    }

    /// The secret that seals tickets.
    pub fn fleet_secret(&self) -> Secret {
        self.root.derive(b"fleet")
    }

    /// The key from which WebRTC parties' passwords are derived.
    pub fn ice_key(&self) -> IceKey {
        IceKey::of_fleet(&self.fleet_secret())
    }

    /// The secret from which TURN's passwords are made.
    pub fn turn_secret(&self) -> Secret {
        self.root.derive(b"turn")
    }

    /// Whether any of its calls go by TURN.
    pub fn has_turn(&self) -> bool {
        self.has_turn
    }

    /// The key of the app's backend.
    pub fn issuer_secret(&self) -> Secret {
        self.root.derive(b"issuer")
    }

    /// The key that signs the directory.
    pub fn publisher_secret(&self) -> Secret {
        self.root.derive(b"publisher")
    }

    /// The credentials of parties A and B, minted `since` and good until `expires` seconds after 1970.
    pub fn mint(
        &self,
        call: &str,
        video: VideoRate,
        homes: [SiteId; 2],
        [since, expires]: [u64; 2],
    ) -> [Credential; 2] {
        let secret = self.root.derive(format!("call {call}").as_bytes());
        self.issuer.mint(
            &self.directory,
            &Invitation { call: call.into(), video: [video; 2], homes, since, expires, secret },
        )
    }

    /// Those of a `call` of the workload. Only a WebRTC party's has the `ice` part, which takes time to mint.
    pub fn mint_for(&self, call: &Call, valid: [u64; 2]) -> [Minted; 2] {
        let credentials = self.mint(&call.name(), call.video, call.guessed_homes, valid);
        credentials.map(|it| {
            let it = self.issuer.with_deadline(it, call.deadline);
            let by_turn = call.client == Client::Turn && self.has_turn;
            let ice_servers = by_turn.then(|| self.ice_servers(call, it.party, valid[1]));
            let has_ice = call.client == Client::Webrtc;
            Minted { credential: if has_ice { self.with_ice(it) } else { it }, ice_servers }
        })
    }

    /// Adds the `ice` part. A model party names its candidates after its `edges`, so those are made to match any floating addresses.
    pub fn with_ice(&self, credential: Credential) -> Credential {
        let mut credential =
            credential.with_ice(&self.ice_key(), &self.issuer).at_floating(&self.directory, |_| true);
        let call = CallId::named(&credential.call);
        let floating = |relay| self.directory.floating_for(relay, call);
        credential
            .edges
            .dedup_by(|later, first| later.id.site == first.id.site && floating(first.id).is_some());
        for edge in &mut credential.edges {
            floating(edge.id).into_iter().for_each(|it| edge.address.set_ip(it.address));
        }
        credential
    }

    /// What a minting service that takes every relay to be in service gives one `party`.
    fn ice_servers(&self, call: &Call, party: Party, expires: u64) -> IceServers {
        let (user, home) = (call.user(party), call.guessed_homes[party as usize]);
        let server = |relay: RelayId| {
            let site = &self.directory.sites[&relay.site];
            let address = SocketAddr::new(site.relays[&relay.index].address.ip(), self.turn_port);
            (format!("{}/{}", site.name, relay.index), address)
        };
        let relays = turn::servers_for(&self.directory, home, CallId::named(&user), |_| true, |_| true);
        // A backend knows which calls begin with video.
        let video = Some(call.video).filter(|it| it.is_some() && call.video_from.is_none());
        let terms = turn::Terms { expires, deadline: call.deadline, video, is_fleet_only: true };
        let username = self.issuer.turn_name(&user, terms);
        let password = turn::password(&String::from(self.turn_secret()), &username);
        let floating = relays.iter().filter_map(|&it| self.directory.floating_for(it, CallId::named(&user)));
        let floating = floating.map(|it| SocketAddr::new(it.address, self.turn_port)).collect();
        IceServers { servers: relays.into_iter().map(server).collect(), floating, username, password }
    }
}

fn relay_secret(root: &Secret, relay: RelayId) -> Secret {
    root.derive(&[b'r', relay.site.0, relay.index])
}

/// One relay from each site comes before any site's second, so that a retry goes to another site.
fn cell(world: &World, sites: &[SiteId]) -> Cell {
    let is_proxy =
        |relay: &RelayId| sites.contains(&relay.site) && usize::from(relay.index) < PROXIES_PER_SITE;
    let mut proxies: Vec<_> = world.relays().filter(is_proxy).collect();
    proxies.sort_by_key(|relay| relay.index);
    Cell { proxies }
}

fn median<T: Ord + Copy>(mut values: Vec<T>) -> Option<T> {
    values.sort_unstable();
    values.get(values.len() / 2).copied()
}
