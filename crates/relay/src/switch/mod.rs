//! The packet path. A frame's header says where it is going, so nothing here is kept for each call,
//! but for which callers are attached to this very relay.
//!
//! - `forward`, `fate`: the next step for one frame, and what became of it
//! - `link`: the gateways of one link, and whether it can be trusted
//! - `congestion`: following each link's available rate
//! - `detour`: the way round a link that can't be trusted
//! - `repeats`: keeping second copies off the way to a caller
//! - `silence`: what happens when a neighbour goes silent
//! - `load`: how loaded this relay and its neighbours are
//! - `overwork`: who goes without when processor time has run out
//! - `parting`: seeing off relays that have left the directory
//! - `neighbours`: the relays at the far ends of this one's trunks, and how far each is trusted

mod census;
mod congestion;
mod detour;
mod fate;
mod forward;
mod link;
mod load;
mod neighbours;
mod overwork;
mod parting;
mod repeats;
mod silence;
mod webrtc;

use std::collections::VecDeque;
use std::sync::Arc;

use routing::{Planner, SiteTariff, Standing, Table, Topology, Tree};
use rustc_hash::FxHashMap;
use trunk::{AccessId, Endpoint, Parcel, Peer};
use wire::access::Down;
use wire::{
    Address, CellId, Directory, Header, Instant, Kind, Leg, Outbox, Path, Rate, RelayId, SiteId, Span,
    TrafficClass, mail,
};

pub use self::census::Census;
use self::congestion::Watchlist;
pub(crate) use self::forward::Frame;
pub(crate) use self::link::{Bandwidth, Link, Report};
pub use self::load::BUSY_EVERY;
pub(crate) use self::load::{LOAD_STEP, LoadReport};
pub(crate) use self::neighbours::{Neighbours, Tier};
use self::overwork::Overwork;
use self::parting::Parting;
pub(crate) use self::repeats::Repeats;
use self::silence::Backlog;
use crate::signal::{Envelope, Signal};
use crate::webrtc::WebRtc;
use crate::{Counters, Event, Notice, Policy};

/// How long a hop goes on repairing a frame that has no lifetime of its own: two tries on the longest link.
const SIGNAL_PATIENCE: Span = Span::from_millis(900);

/// The key for which a site's heaviest relay is its steward.
const STEWARD: u64 = 0;

/// A caller that frames can be delivered to.
#[derive(Debug)]
pub(crate) struct Port {
    pub id: AccessId,
    /// It is reached through the ICE agent, and has no trunk.
    pub is_webrtc: bool,
    pub last_frame: Instant,
    pub frames: u64,
    /// Kept while it is sent video or copies, or if the way to it crosses a link.
    pub repeats: Option<Box<Repeats>>,
    /// That link has no capacity for its video, but at the minimum rate.
    pub is_thinned: bool,
    /// This relay has no room for it, so its video has no priority.
    pub is_surplus: bool,
}

/// Trunks, link state and forwarding: what every role of a relay stands on.
pub(crate) struct Switch {
    pub me: RelayId,
    pub directory: Arc<Directory>,
    pub policy: Policy,
    pub neighbours: Neighbours,
    pub table: Table,
    topology: Topology,
    /// By far site.
    pub links: Vec<Link>,
    pub ports: FxHashMap<Leg, Port>,
    pub webrtc: WebRtc,
    pub census: Census,
    pub counters: Counters,
    pub inbox: VecDeque<Envelope>,
    pub events: VecDeque<Event>,
    pub last_media: Instant,
    /// What this relay may send in all.
    pub rate: Rate,
    /// That of this site.
    pub tariff: SiteTariff,
    pub overwork: Overwork,
    backlog: Backlog,
    watchlist: Watchlist,
    parting: Parting,
    signal_paths: Cached,
}

/// Paths that hold for one version of the table.
#[derive(Default)]
pub(crate) struct Cached(Option<(u64, Tree)>);

impl Cached {
    pub fn get(&mut self, table: &Table, grow: impl FnOnce() -> Tree) -> &Tree {
        self.0.take_if(|(version, _)| *version != table.version());
        &self.0.get_or_insert_with(|| (table.version(), grow())).1
    }
}

impl Switch {
    pub fn new(
        now: Instant,
        me: RelayId,
        endpoint: Endpoint,
        webrtc: WebRtc,
        directory: Arc<Directory>,
        policy: Policy,
    ) -> Self {
        let mut switch = Self {
            me,
            directory: directory.clone(),
            policy,
            neighbours: Neighbours::new(me, endpoint),
            table: Table::default(),
            topology: Topology::new(directory.clone()),
            links: Vec::new(),
            ports: FxHashMap::default(),
            webrtc,
            census: Census::default(),
            counters: Counters::default(),
            inbox: VecDeque::new(),
            events: VecDeque::new(),
            last_media: now,
            rate: Rate::ZERO,
            tariff: SiteTariff::default(),
            overwork: Overwork::default(),
            backlog: Backlog::default(),
            watchlist: Watchlist::default(),
            parting: Parting::default(),
            signal_paths: Cached::default(),
        };
        switch.follow(now, directory);
        switch
    }

    /// Works out this relay's links and trunks from `directory`.
    fn follow(&mut self, now: Instant, directory: Arc<Directory>) {
        let sites = directory.sites.last_key_value().map_or(0, |(last, _)| last.index() + 1);
        self.table.grow(sites);
        // It never shrinks: frames may still be waiting for the link to a site that has been removed.
        self.links.resize_with(sites.max(self.links.len()), Link::default);
        for (far, link) in (0..=u8::MAX).map(SiteId).zip(&mut self.links) {
            link.follow(&directory, self.me, far);
        }
        self.rate = directory.member(self.me).map_or(self.rate, |me| me.rate);
        self.neighbours.endpoint.set_rate(now, self.rate);
        self.tariff = SiteTariff::of(&directory, self.me.site);
        self.neighbours.follow(now, &directory, &self.links);
        if !Arc::ptr_eq(&self.directory, &directory) {
            self.topology = Topology::new(directory.clone());
        }
        self.directory = directory;
    }

    pub fn endpoint(&mut self) -> &mut Endpoint {
        &mut self.neighbours.endpoint
    }

    /// Writes out all that is due, from the trunks and for WebRTC parties.
    pub fn transmit(&mut self, now: Instant, out: &mut Outbox) {
        self.endpoint().advance(now, out);
        self.transmit_to_webrtc(now, out);
    }

    pub fn planner(&self) -> Planner<'_> {
        planner(&self.table, &self.topology, &self.policy)
    }

    /// This site's steward, as far as this relay can tell.
    pub fn steward(&self, now: Instant) -> RelayId {
        self.neighbours.holder(now, STEWARD)
    }

    /// The paths that signals take from here.
    pub fn signal_paths(&mut self) -> &Tree {
        let planner = planner(&self.table, &self.topology, &self.policy);
        self.signal_paths.get(&self.table, || planner.for_signals(self.me.site))
    }

    /// The best path to `site`, or the direct link if none is known to work.
    pub fn path_to(&mut self, site: SiteId) -> Path {
        let direct = Path::new([self.me.site, site]).expect("two sites fit");
        self.signal_paths().path_to(site).unwrap_or(direct)
    }

    pub fn tell(&mut self, now: Instant, relay: RelayId, signal: Signal) {
        self.signal(now, relay.site, Address::Relay(relay.index), signal);
    }

    /// Sends a request to a store proxy of `cell`: the nearest at first, and then each in turn.
    pub fn post(&mut self, now: Instant, cell: CellId, leg: Leg, attempt: u8, request: mail::Request) {
        let Some(mut offices) = self.directory.cells.get(&cell).map(|cell| cell.offices.clone()) else {
            return;
        };
        let paths = self.signal_paths();
        offices.retain(|office| paths.cost_to(office.site).is_some());
        offices.sort_by_key(|office| (paths.cost_to(office.site), office.weight(leg.call.0)));
        if let Some(&office) = offices.get(usize::from(attempt) % offices.len().max(1)) {
            self.tell(now, office, Signal::Mail { cell, leg, request });
        }
    }

    pub fn tell_steward(&mut self, now: Instant, site: SiteId, signal: Signal) {
        self.signal(now, site, Address::Role(STEWARD), signal);
    }

    pub fn signal(&mut self, now: Instant, site: SiteId, to: Address, signal: Signal) {
        let path = if site == self.me.site { Path::at(site) } else { self.path_to(site) };
        self.signal_by(now, path, to, signal);
    }

    /// For what can wait, and every site sends to every other. On the best paths it would all crowd onto a
    /// few links, so it takes its own unless that is in trouble.
    pub fn tell_steward_directly(&mut self, now: Instant, site: SiteId, signal: Signal) {
        let link = self.table.link(self.me.site, site);
        let is_sound = link.standing == Standing::Up && link.shed == 0 && link.badness() == link.delay();
        match Path::new([self.me.site, site]).filter(|_| is_sound) {
            Some(path) => self.signal_by(now, path, Address::Role(STEWARD), signal),
            None => self.tell_steward(now, site, signal),
        }
    }

    fn signal_by(&mut self, now: Instant, path: Path, to: Address, signal: Signal) {
        let header = Header {
            link_state: signal.is_link_state(),
            class: signal.class(),
            ..Header::new(Kind::Signal, to, path)
        };
        let body = wire::encode(&Envelope { from: self.me, signal });
        self.forward(now, Frame { header, born: now.into(), body: &body, via: self.me });
    }

    /// Sends a signal on the trunk to `neighbour` itself, whatever the link state says.
    pub fn tell_neighbour(&mut self, now: Instant, neighbour: RelayId, signal: Signal) {
        let crossing = (neighbour.site != self.me.site).then_some(self.me.site);
        let path = Path::new(crossing.into_iter().chain([neighbour.site])).expect("two sites fit");
        let header = Header::new(Kind::Signal, Address::Relay(neighbour.index), path);
        let body = wire::encode(&Envelope { from: self.me, signal });
        let fate =
            self.pass(now, neighbour, Frame { header, born: now.into(), body: &body, via: self.me }, now);
        self.count(fate);
    }

    pub fn tell_caller(&mut self, now: Instant, id: AccessId, message: &Down) {
        if let Some(&leg) = self.webrtc.legs.get(&id) {
            return self.webrtc.agent.handle_signal(now, leg, message);
        }
        let class =
            if matches!(message, Down::Mail(_)) { TrafficClass::BestEffort } else { TrafficClass::Control };
        let (head, body) = (&[Kind::Signal as u8], &wire::encode(message));
        let parcel = Parcel {
            born: now.into(),
            due: now + SIGNAL_PATIENCE,
            class,
            flow: id.slot() as u32,
            link_state: false,
            head,
            body,
        };
        self.endpoint().send(now, Peer::Access(id), parcel);
    }

    pub fn notice(&mut self, notice: Notice) {
        self.events.push_back(Event::Notice(notice));
    }
}

fn planner<'a>(table: &'a Table, topology: &'a Topology, policy: &Policy) -> Planner<'a> {
    Planner { table, topology, long_hop_cost: Span::from_millis_f64(policy.long_hop_cost_ms) }
}
