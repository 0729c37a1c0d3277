//! The directory: the fleet's sites, relays, links and keys. The operator signs it, and the relays spread it.

use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::net::{IpAddr, Ipv6Addr, SocketAddr};

use crate::{
    CallId, CellId, Claims, Denied, Drained, Floating, Identity, PublicKey, Rate, RelayId, Shared, SiteId,
    TokenError,
};

/// How many edges a credential names at the home site, and then at each of its nearest neighbours.
const EDGES_BY_SITE: [usize; 3] = [EDGES_AT_HOME, 2, 1];

/// How many relays of its home site a credential names: the first by rendezvous hashing of the call.
pub const EDGES_AT_HOME: usize = 4;

/// How many more relays of its home site a credential has as spares. With two thirds of a fleet of large sites stopped,
/// one party in 100,000 then knows no relay that runs, where it would be one in 19.
const SPARES: usize = 16;

/// How many removed issuers are remembered: far more than are removed in the life of one token.
const FORMER_ISSUERS: usize = 16;

/// The sites, relays and capacities that all relays agree on.
#[derive(Clone, Debug, PartialEq)]
pub struct Directory {
    /// The sites.
    pub sites: Shared<BTreeMap<SiteId, Site>>,
    /// What each direction of a link can carry, unless `links` says otherwise.
    pub link_rate: Rate,
    /// The capacities that differ from `link_rate`, by (lower site, higher site).
    pub links: BTreeMap<(SiteId, SiteId), Rate>,
    /// What a byte costs on the links where that is not 1, under (lower site, higher site).
    pub prices: BTreeMap<(SiteId, SiteId), f64>,
    /// Shared-risk link groups by name: links that fail together, each as (lower site, higher site).
    pub risks: BTreeMap<String, BTreeSet<(SiteId, SiteId)>>,
    /// The keys whose tokens are honoured. There are two while one replaces the other.
    pub issuers: Vec<PublicKey>,
    /// The last few that were removed. Their tokens start no call, but those of admitted calls can be vouched for.
    pub former_issuers: Vec<PublicKey>,
    /// The name that tokens must bear, so that those for another fleet with the same issuer are not honoured.
    pub audience: Option<String>,
    /// A WebRTC party's ufrag must bear an issuer's signature, so that no relay can make one.
    pub signed_ufrags: bool,
    /// The calls and users that are shut out.
    pub denied: Denied,
    /// The relays, links and sites that are out of use.
    pub drained: Drained,
    /// Where control messages are stored.
    pub cells: BTreeMap<CellId, Cell>,
    /// The cells that get no new calls. They still serve those whose tokens name them.
    pub retiring: BTreeSet<CellId>,
    /// The cells that are one file, and so acknowledge nothing.
    pub one_file: BTreeSet<CellId>,
    /// The cells that were given another number after a possible loss. All else here knows a cell by its first.
    pub renewals: BTreeMap<CellId, Renewal>,
}

/// A place with relays.
#[derive(Clone, Debug, PartialEq)]
pub struct Site {
    /// Its name.
    pub name: String,
    /// Degrees north and east, for the map, and for the least time that a link can take.
    pub position: (f64, f64),
    /// Its fallback sites, where its callers go if it fails, best first.
    pub neighbours: Vec<SiteId>,
    /// How many of the first neighbours share its callers evenly.
    pub spread: u8,
    /// Its relays, by number.
    pub relays: BTreeMap<u8, Member>,
}

/// A relay, as the others know it.
#[derive(Clone, Debug, PartialEq)]
pub struct Member {
    /// The address that it advertises, to clients and to other sites.
    pub address: SocketAddr,
    /// Its address on its site's own network, with the same ports. Siblings that both have one use it between them.
    pub private: Option<IpAddr>,
    /// How many [lanes](crate::Lane) it runs: one for each core. They listen at consecutive ports, from that of `address`.
    pub lanes: u8,
    /// A second address for clients, with the same ports.
    pub ipv6: Option<Ipv6Addr>,
    /// The addresses for clients on UDP that it holds while it is well. They have the same ports.
    pub floating: Vec<Floating>,
    /// Its TCP port for clients, at either of its own addresses.
    pub tcp_port: Option<u16>,
    /// Its key for handshakes.
    pub exchange_key: PublicKey,
    /// Its key for link state.
    pub signing_key: PublicKey,
    /// Its egress capacity.
    pub rate: Rate,
    /// How many packets a second it may send, if that runs out before `rate` does.
    pub packets: Option<u64>,
    /// The URL at which web pages open a WebSocket to it.
    pub web: Option<String>,
    /// Whether it leaves the fleet when it stops, or has been silent for long.
    pub is_ephemeral: bool,
    /// How many keys its name had had before it was listed. It is 0 unless its number has been used again.
    pub generation: u32,
}

/// One store of control messages.
#[derive(Clone, Debug, PartialEq)]
pub struct Cell {
    /// The relays that are connected to it. The others reach it through them, over the overlay.
    pub proxies: Vec<RelayId>,
}

/// A cell's later numbers. Each tells the calls that began after a possible loss of mail from those before.
#[derive(Clone, Debug, PartialEq)]
pub struct Renewal {
    /// The number that new calls get.
    pub number: CellId,
    /// The cell's own name for the time since that loss.
    pub epoch: u64,
    /// The numbers that it has had in between.
    pub superseded: Vec<CellId>,
}

/// Which of a cell's numbers a token has.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Numbering {
    /// The one that it was founded under.
    First,
    /// One from a renewal that another has followed.
    Superseded,
    /// The one from its last renewal.
    Renewed {
        /// See [`Renewal::epoch`].
        epoch: u64,
    },
}

impl Site {
    /// A site with no position and no neighbours.
    pub fn new(name: impl Into<String>, relays: BTreeMap<u8, Member>) -> Self {
        Self { name: name.into(), position: (0.0, 0.0), neighbours: Vec::new(), spread: 1, relays }
    }
}

impl Member {
    /// The entry of the relay that has this `identity`, one lane, and no limit on packets.
    pub fn new(address: SocketAddr, identity: &Identity, rate: Rate) -> Self {
        let (exchange_key, signing_key) = (identity.exchange_key(), identity.signing_key());
        Self {
            address,
            private: None,
            lanes: 1,
            ipv6: None,
            floating: Vec::new(),
            tcp_port: None,
            exchange_key,
            signing_key,
            rate,
            packets: None,
            web: None,
            is_ephemeral: false,
            generation: 0,
        }
    }

    /// The address of the lane with this number.
    pub fn lane_address(&self, lane: u8) -> SocketAddr {
        SocketAddr::new(self.address.ip(), self.address.port() + u16::from(lane))
    }
}

impl Directory {
    /// A fleet whose links are all alike. It has no issuers and no cells.
    pub fn new(sites: BTreeMap<SiteId, Site>, link_rate: Rate) -> Self {
        Self {
            sites: sites.into(),
            link_rate,
            links: BTreeMap::new(),
            prices: BTreeMap::new(),
            risks: BTreeMap::new(),
            issuers: Vec::new(),
            former_issuers: Vec::new(),
            audience: None,
            signed_ufrags: false,
            denied: Denied::default(),
            drained: Drained::default(),
            cells: BTreeMap::new(),
            retiring: BTreeSet::new(),
            one_file: BTreeSet::new(),
            renewals: BTreeMap::new(),
        }
    }

    /// Whether `other` has the same sites, relays and links. That is quick if one was cloned from the other.
    pub fn has_same_fleet(&self, other: &Self) -> bool {
        (&self.sites, self.link_rate, &self.links, &self.prices, &self.risks)
            == (&other.sites, other.link_rate, &other.links, &other.prices, &other.risks)
    }

    /// The first number of the cell that a token calls `number`, and which of its numbers that is.
    pub fn cell_named(&self, number: CellId) -> (CellId, Numbering) {
        let numbering = |it: &Renewal| match it.number == number {
            true => Some(Numbering::Renewed { epoch: it.epoch }),
            false => it.superseded.contains(&number).then_some(Numbering::Superseded),
        };
        let renewed = self.renewals.iter().find_map(|(&first, renewal)| Some((first, numbering(renewal)?)));
        renewed.unwrap_or((number, Numbering::First))
    }

    /// The number that new calls get for the cell with this `first` one.
    pub fn present_number(&self, first: CellId) -> CellId {
        self.renewals.get(&first).map_or(first, |renewal| renewal.number)
    }

    /// The claims of a token that one of its issuers signed for this fleet.
    pub fn verify(&self, token: &[u8]) -> Result<Claims, TokenError> {
        Claims::verify(token, &self.issuers, self.audience.as_deref())
    }

    /// Whether a present or former issuer signed `token`, for any audience. No relay can make such a token.
    pub fn is_genuine(&self, token: &[u8]) -> bool {
        self.signer(token).is_some()
    }

    /// Which of them it was.
    pub fn signer(&self, token: &[u8]) -> Option<PublicKey> {
        let audience = Claims::peek(str::from_utf8(token).ok()?).ok()?.aud;
        let mut issuers = self.issuers.iter().chain(&self.former_issuers).copied();
        issuers.find(|&key| Claims::verify(token, &[key], audience.as_deref()).is_ok())
    }

    /// The claims of a token for this fleet, if one of the former issuers that are `wanted` has signed it.
    pub fn verify_former(&self, token: &[u8], wanted: impl Fn(PublicKey) -> bool) -> Option<Claims> {
        let keys = Vec::from_iter(self.former_issuers.iter().copied().filter(|&key| wanted(key)));
        Claims::verify(token, &keys, self.audience.as_deref()).ok()
    }

    /// Whether all the credentials that `signer` signed are denied. Only those of a former issuer can be.
    pub fn denies_issuer(&self, signer: Option<PublicKey>) -> bool {
        signer.is_some_and(|key| {
            !self.issuers.contains(&key) && self.denied.users.contains(&crate::UserId::of_issuer(key))
        })
    }

    /// The former issuers of a directory that replaces this one, and has these `issuers`. The latest comes first.
    pub fn former_issuers_beside(&self, issuers: &[PublicKey]) -> Vec<PublicKey> {
        let mut former = Vec::new();
        for key in self.issuers.iter().chain(&self.former_issuers) {
            if !issuers.contains(key) && !former.contains(key) && former.len() < FORMER_ISSUERS {
                former.push(*key);
            }
        }
        former
    }

    /// The entry for `relay`.
    pub fn member(&self, relay: RelayId) -> Option<&Member> {
        self.sites.get(&relay.site)?.relays.get(&relay.index)
    }

    /// Where the relay `from` sends to reach this `lane` of the relay `to`.
    pub fn trunk_address(&self, from: RelayId, to: RelayId, lane: u8) -> Option<SocketAddr> {
        let member = self.member(to)?;
        let public = member.lane_address(lane);
        let shares_network = from.site == to.site && self.member(from).is_some_and(|it| it.private.is_some());
        Some(member.private.filter(|_| shares_network).map_or(public, |ip| (ip, public.port()).into()))
    }

    /// How many lanes `relay` runs. One that is not listed counts as having one.
    pub fn lanes(&self, relay: RelayId) -> u8 {
        self.member(relay).map_or(1, |member| member.lanes)
    }

    /// The relays at `site`.
    pub fn relays_at(&self, site: SiteId) -> impl Iterator<Item = RelayId> + '_ {
        let numbers = self.sites.get(&site).into_iter().flat_map(|site| site.relays.keys());
        numbers.map(move |&index| RelayId { site, index })
    }

    /// Every relay.
    pub fn relays(&self) -> impl Iterator<Item = RelayId> + '_ {
        self.sites.keys().flat_map(|&site| self.relays_at(site))
    }

    /// The relays that a credential for `call` from `home` names, best first. They are ranked by the call
    /// alone, so that two parties at one site share an edge and save a hop.
    pub fn edges_for(&self, home: SiteId, call: CallId) -> impl Iterator<Item = RelayId> {
        let counts = self.edge_sites(home, call).zip(EDGES_BY_SITE);
        counts.flat_map(move |(site, count)| self.ranked(site, call).take(count))
    }

    /// The relays at `home` that come next, for a party that finds those stopped.
    pub fn spares_for(&self, home: SiteId, call: CallId) -> impl Iterator<Item = RelayId> {
        self.ranked(home, call).skip(EDGES_AT_HOME).take(SPARES)
    }

    /// The relays at `site`, in the order in which `call` prefers them.
    pub fn ranked(&self, site: SiteId, call: CallId) -> impl Iterator<Item = RelayId> + use<> {
        // A heap, since few callers want more than the first few.
        let mut heap = BinaryHeap::with_capacity(self.sites.get(&site).map_or(0, |it| it.relays.len()));
        heap.extend(self.relays_at(site).map(|relay| (relay.weight(call.0), relay.index)));
        std::iter::from_fn(move || heap.pop()).map(move |(_, index)| RelayId { site, index })
    }

    /// The relays that a WebRTC credential may have as its candidates, which its ufrag does not name. If its `home` has
    /// been removed, any site may have been a neighbour.
    pub fn ice_candidates(&self, home: SiteId, call: CallId) -> Vec<RelayId> {
        match self.sites.contains_key(&home) {
            true => self.with_heirs(self.edges_for(home, call).collect(), call),
            false => self.sites.keys().flat_map(|&it| self.ranked(it, call).take(EDGES_BY_SITE[1])).collect(),
        }
    }

    /// Their sites, starting with `home`.
    pub fn edge_sites(&self, home: SiteId, call: CallId) -> impl Iterator<Item = SiteId> {
        [home].into_iter().chain(self.fallback_sites(home, call)).take(EDGES_BY_SITE.len())
    }

    /// Twice the most relays that a credential names at one site.
    pub const NEAREST: usize = 8;

    /// Whether a credential for `call` from `home` could name `relay`, allowing for sites to have doubled in size since
    /// it was minted. A floating address names its heirs too.
    pub fn is_near(&self, home: SiteId, call: CallId, relay: RelayId) -> bool {
        let is_neighbour = self.sites.get(&home).is_some_and(|home| home.neighbours.contains(&relay.site));
        let heavier = self.relays_at(relay.site).filter(|other| other.weight(call.0) > relay.weight(call.0));
        let is_heir = || {
            self.member(relay).is_some_and(|it| !it.floating.is_empty())
                && self.near(home, call, |site| site == relay.site).any(|it| it == relay)
        };
        (relay.site == home || is_neighbour) && (heavier.count() < Self::NEAREST || is_heir())
    }

    /// Every relay that [is near](Self::is_near), at the sites that are `wanted`.
    pub fn near(
        &self,
        home: SiteId,
        call: CallId,
        wanted: impl Fn(SiteId) -> bool,
    ) -> impl Iterator<Item = RelayId> {
        let neighbours = self.sites.get(&home).into_iter().flat_map(|home| home.neighbours.iter().copied());
        let sites = [home].into_iter().chain(neighbours).filter(move |&site| wanted(site));
        sites.flat_map(move |site| {
            let mut near = Vec::from_iter(self.ranked(site, call).take(Self::NEAREST));
            for heir in Vec::from_iter(near.iter().flat_map(|&it| self.heirs_of(it))) {
                near.extend((!near.contains(&heir)).then_some(heir));
            }
            near
        })
    }

    /// What each direction between two sites can carry: nothing, if they have no link.
    pub fn capacity(&self, a: SiteId, b: SiteId) -> Rate {
        self.links.get(&(a.min(b), a.max(b))).copied().unwrap_or(self.link_rate)
    }

    /// What a byte costs between two sites. The usual price is 1.
    pub fn price(&self, a: SiteId, b: SiteId) -> f64 {
        self.prices.get(&(a.min(b), a.max(b))).copied().unwrap_or(1.0)
    }

    /// The names of the shared risks of the link between two sites.
    pub fn risks_of(&self, a: SiteId, b: SiteId) -> impl Iterator<Item = &str> {
        let link = (a.min(b), a.max(b));
        self.risks.iter().filter(move |(_, links)| links.contains(&link)).map(|(name, _)| name.as_str())
    }

    /// A site's name, or `?` for one that is not listed.
    pub fn site_name(&self, site: SiteId) -> &str {
        self.sites.get(&site).map_or("?", |site| &site.name)
    }

    /// A name such as `london/2`.
    pub fn relay_name(&self, relay: RelayId) -> String {
        format!("{}/{}", self.site_name(relay.site), relay.index)
    }

    /// A name that no other relay has had: `london/2`, or `london/2@1` if that number has been used again.
    pub fn unique_name(&self, relay: RelayId) -> String {
        match self.member(relay).map_or(0, |it| it.generation) {
            0 => self.relay_name(relay),
            generation => format!("{}@{generation}", self.relay_name(relay)),
        }
    }

    /// The site called `name`.
    pub fn site_named(&self, name: &str) -> Option<SiteId> {
        self.sites.iter().find(|(_, site)| site.name == name).map(|(&id, _)| id)
    }

    /// The relay called `name`.
    pub fn relay_named(&self, name: &str) -> Option<RelayId> {
        let (site, index) = name.rsplit_once('/')?;
        let relay = RelayId { site: self.site_named(site)?, index: index.parse().ok()? };
        self.member(relay).map(|_| relay)
    }
}

/// A relay that a caller may attach to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EdgeHint {
    /// Its name, such as `london/2`.
    pub name: String,
    /// Its identifier.
    pub id: RelayId,
    /// The address of the lane that carries this call.
    pub address: SocketAddr,
    /// A second address, with the same ports.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ipv6: Option<Ipv6Addr>,
    /// Its TCP port for clients, at either address.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tcp_port: Option<u16>,
    /// Its key for handshakes.
    pub key: PublicKey,
    /// The URL of its WebSocket, for a web page.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub web: Option<String>,
}

impl EdgeHint {
    /// How `call` reaches the relay `id`, if the directory lists it.
    pub fn new(directory: &Directory, id: RelayId, call: CallId) -> Option<Self> {
        let member = directory.member(id)?;
        let address = member.lane_address(call.lane(member.lanes));
        let Member { ipv6, tcp_port, exchange_key: key, .. } = *member;
        Some(Self {
            name: directory.relay_name(id),
            id,
            address,
            ipv6,
            tcp_port,
            key,
            web: member.web.clone(),
        })
    }

    /// Its addresses for UDP, IPv6 first.
    pub fn udp(&self) -> impl Iterator<Item = SocketAddr> {
        self.ipv6.map(|ip| (ip, self.address.port()).into()).into_iter().chain([self.address])
    }

    /// Its addresses for TCP, IPv6 first.
    pub fn tcp(&self) -> impl Iterator<Item = SocketAddr> {
        self.udp().filter_map(|address| Some((address.ip(), self.tcp_port?).into()))
    }
}
