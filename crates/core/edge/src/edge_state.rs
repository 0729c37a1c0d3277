//! The state that all legs at one edge share, and the context that a leg is given when it runs.

use std::collections::BTreeMap;

use routing::LocalReservations;
use rustc_hash::FxHashMap;
use trunk::AccessId;
use wire::access::Isolation;
use wire::{Instant, Leg, Rate, RelayId, Secret, Span, WallClock, mix};

use super::absence::Absentee;
use super::rekeying::FleetChanges;
use super::request_window::RequestWindow;
use super::shortages::Shortages;
use super::succession::Handovers;
use super::ticket::TicketSealer;
use super::vouching::Vouched;
use forward::flow::{Flows, Policer};
use forward::ice_agent::WebRtc;
use forward::links::Links;
use forward::load::Load;
use forward::neighbours::Neighbours;
use forward::outputs::Outputs;
use forward::parts::Parts;
use forward::view::{Cached, View};

/// What all legs share.
pub(super) struct EdgeState {
    pub local_reservations: LocalReservations,
    pub absentees: BTreeMap<Leg, Absentee>,
    pub handovers: Handovers,
    pub releases: super::succession::Releases,
    pub load: EdgeLoad,
    pub shortages: Shortages,
    pub usual_excess: super::rich_audio::UsualExcess,
    /// Until when the site is known to lack capacity for admitted calls.
    pub crowded_until: Instant,
    /// Until when this relay is taken to lose packets.
    pub lossy_until: Instant,
    /// The token buckets of legs that have just left, kept until they have refilled.
    pub debts: FxHashMap<Leg, Policer>,
    /// The sessions of denied parties that are settling their messages. They get only mail.
    pub parting: FxHashMap<Leg, AccessId>,
    /// How often each leg has sent its state lately, in any of its sessions.
    pub states_sent: FxHashMap<Leg, wire::Bucket>,
    /// The best paths from here, for calls without video and for those with it.
    pub best_paths: [Cached; 2],
    /// The paths from here that have only short hops.
    pub short_hops: Cached,
    pub seal: TicketSealer,
    pub wall_clock: WallClock,
    pub clocks: super::clocks::Clocks,
    /// When each trunk peer last restarted.
    pub restarts: BTreeMap<RelayId, Instant>,
    pub forgotten: super::orphans::Forgotten,
    pub far_edges: super::stretch_end::FarEdges,
    pub silent_runs: super::stretch_end::SilentRuns,
    pub vouched: Vouched,
    pub origins: super::origins::Origins,
    pub changes: FleetChanges,
    pub goodbyes: super::goodbyes::Goodbyes,
    pub register: super::sightings::Register,
    random: u64,
    /// Since when this relay has been shutting down.
    pub draining_since: Option<Instant>,
    /// The sites out of its reach, while this relay is on an [island](super::island).
    pub beyond_island: Vec<wire::SiteId>,
    pub isolation: Isolation,
    /// When it last came to have no way to other sites.
    pub isolated_since: Instant,
    pub window: RequestWindow,
    /// The rate limit on start-up copies: when the next leg may have them, if no burst were allowed.
    pub next_startup_copies: Instant,
}

impl EdgeState {
    pub fn new(now: Instant, wall_clock: WallClock, fleet_secrets: &[Secret], random: u64) -> Self {
        Self {
            local_reservations: LocalReservations::default(),
            absentees: BTreeMap::new(),
            handovers: Handovers::new(),
            releases: Default::default(),
            load: EdgeLoad::default(),
            shortages: Shortages::default(),
            usual_excess: Default::default(),
            crowded_until: now,
            lossy_until: now,
            debts: FxHashMap::default(),
            parting: FxHashMap::default(),
            states_sent: FxHashMap::default(),
            best_paths: Default::default(),
            short_hops: Default::default(),
            seal: TicketSealer::new(fleet_secrets),
            wall_clock,
            clocks: Default::default(),
            restarts: BTreeMap::new(),
            forgotten: Default::default(),
            far_edges: Default::default(),
            silent_runs: Default::default(),
            changes: FleetChanges::default(),
            goodbyes: Default::default(),
            register: Default::default(),
            vouched: Vouched::default(),
            origins: Default::default(),
            random,
            draining_since: None,
            beyond_island: Vec::new(),
            isolation: Isolation::None,
            isolated_since: now,
            window: RequestWindow::default(),
            next_startup_copies: now,
        }
    }

    pub fn set_fleet_secrets(&mut self, secrets: &[Secret]) {
        self.seal = TicketSealer::new(secrets);
    }
}

/// All that a leg may read or change.
pub(super) struct Context<'a> {
    pub now: Instant,
    pub view: &'a mut View,
    pub neighbours: &'a mut Neighbours,
    pub flows: &'a mut Flows,
    pub webrtc: &'a mut WebRtc,
    pub load: &'a mut Load,
    pub out: &'a mut Outputs,
    links: &'a Links,
    pub edge_state: &'a mut EdgeState,
}

impl<'a> Context<'a> {
    pub fn new(now: Instant, parts: &'a mut Parts, edge_state: &'a mut EdgeState) -> Self {
        let Parts { view, neighbours, links, flows, webrtc, load, out } = parts;
        Self { now, view, neighbours, flows, webrtc, load, out, links, edge_state }
    }

    pub fn report_load(&mut self) {
        self.load.work = self.edge_state.load.work;
        self.load.report(
            self.now,
            self.edge_state.load.staying(),
            self.view,
            self.neighbours,
            self.links,
            self.out,
        );
    }

    pub fn roll(&mut self) -> u64 {
        self.edge_state.random = mix(self.edge_state.random, 1);
        self.edge_state.random
    }

    /// A random time between half and one and a half times `span` from now, so that legs don't synchronise.
    pub fn in_about(&mut self, span: Span) -> Instant {
        self.now + span / 2 + Span(self.roll() % span.0)
    }

    pub fn unix_time(&self) -> u64 {
        self.edge_state.wall_clock.unix_time(self.now)
    }
}

/// The bandwidth that is reserved for all of an edge's callers.
#[derive(Default)]
pub(super) struct EdgeLoad {
    pub(super) reserved: Rate,
    /// The streams from and to all callers. Unlike `reserved` it grows with their CPU time, wherever the other party is.
    pub(super) work: forward::load::Work,
    /// The part of `reserved` that is moving to each sibling.
    pub(super) leaving: BTreeMap<RelayId, Rate>,
    /// The part of `reserved` that is unused because video is limited to the minimum.
    pub(super) withheld: Rate,
    /// When a caller last came from each sibling. That sibling may be losing packets, which an idle
    /// trunk is slow to show.
    pub arrivals: BTreeMap<RelayId, Instant>,
    pub(super) invitations: super::moves::Invitations,
}

impl EdgeLoad {
    /// What will be reserved once the callers that were told to move have gone, and those that were invited have come.
    pub fn staying(&self) -> Rate {
        self.reserved + self.invitations.kept - self.leaving.values().copied().sum()
    }
}
