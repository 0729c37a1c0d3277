//! Status queries for operators: readiness, trunks, links and calls.

use std::collections::BTreeSet;

use routing::{Refused, ReservationRequest, Shortage, Trip};
use wire::{CallId, Instant, RelayId, Route, SiteId, Span, TrafficClass, VideoRate};

use crate::{CallStatus, Census, Counters, Hop, Relay, Status, TrunkStatus};
use forward::hop;
use forward::load::LoadReport;
use forward::observe::health_name;
use forward::parts::Parts;
use forward::view::View;

/// A relay is not ready until its site's leader can have had a refresh of every reservation made before it started.
const WARM_UP: Span = Span::from_millis(2_800);

/// After this long it no longer waits to hear from every site.
pub(super) const LONGEST_WARM_UP: Span = Span::from_secs(15);

/// What a standby allocates when it becomes a party's edge, and a lane for a busy sibling's packets in transit. The second is
/// its trunks' stores and its backlog. Both were measured by page faults, in `meshline bench big`.
const MEMORY_FOR_A_LEG: usize = 8 << 10;
const MEMORY_FOR_TRANSIT: usize = 32 << 20;

/// How far a lane has got with a takeover. The counts are those of its [`Status`].
pub struct Pulse {
    /// The legs that it has resumed.
    pub resumed: u64,
    /// The WebRTC parties that it has taken over.
    pub webrtc_takeovers: u64,
    /// The packets that it has passed to other relays.
    pub forwarded: u64,
    /// How short of time it is.
    pub load: crate::LaneLoad,
}

impl Relay {
    /// Whether calls can be placed through this relay. The first lane answers for what they all share.
    pub fn is_ready(&self) -> bool {
        self.is_serving() && !self.leader.is_resync(self.now)
    }

    /// The same, but for the time that a new site leader needs to learn the reservations.
    fn is_serving(&self) -> bool {
        let (uptime, parts) = (self.now - self.started, &self.parts);
        let is_warm = || uptime >= WARM_UP && !self.leader.is_cold() && self.knows_every_link();
        self.draining_since.is_none()
            && !parts.view.is_drained()
            && self.is_in_touch()
            && !parts.view.is_catching_up
            && (!parts.view.lane.is_first() || is_warm())
    }

    /// Whether it has heard of every link, or has stopped waiting for that.
    pub(super) fn knows_every_link(&self) -> bool {
        let (view, topology) = (&self.parts.view, self.parts.view.planner().topology);
        let sites = || view.directory.sites.keys().copied();
        let is_known = |from, to| {
            view.table.said(from, to).link_status != routing::LinkStatus::Unknown
                || !topology.has_link(from, to)
        };
        self.now >= self.awaits_links_until || sites().all(|from| sites().all(|to| is_known(from, to)))
    }

    /// The relays of its site, itself included, on which no new call should be placed because of their load.
    pub fn hot_spots(&self, now: Instant) -> Vec<RelayId> {
        let Parts { view, neighbours, load, .. } = &self.parts;
        let working = neighbours.siblings.iter().filter(|&&it| neighbours.tier(now, it).answers());
        let siblings = working.map(|&it| (it, neighbours.load_of(now, it)));
        LoadReport::hot_spots(siblings.chain([(view.me, load.own)]).collect())
    }

    /// Its state in general.
    pub fn status(&self, now: Instant) -> Status {
        let Parts { view, neighbours, out, .. } = &self.parts;
        let (View { me, directory, .. }, counters) = (view, &out.counters);
        let trunk = |&relay| {
            let quality = neighbours.quality(relay);
            TrunkStatus {
                peer: directory.relay_name(relay),
                health: health_name(neighbours.health(relay)),
                rtt_ms: quality.as_ref().map_or(0.0, |trunk| trunk.rtt.as_millis_f64()),
                loss: quality.as_ref().map_or(0.0, |trunk| trunk.loss),
                mbps: quality.map_or(0.0, |trunk| trunk.sent.as_mbps()),
            }
        };
        let expired = |class| neighbours.endpoint.expired(class);
        let (expired_audio, expired_video) = (expired(TrafficClass::Audio), expired(TrafficClass::Video));
        let expired_other =
            TrafficClass::ALL.into_iter().filter(|class| !class.is_admitted()).map(expired).sum();
        let far_site = |link: trunk::LinkId| link.site().map_or("", |site| directory.site_name(site));
        let (callers, standbys) = (self.edge.caller_count(), self.edge.standby_count());
        Status {
            name: directory.relay_name(*me),
            uptime_s: (now - self.started).as_millis_f64() / 1e3,
            ready: self.is_ready(),
            taking_over: self.is_serving() && !self.is_ready(),
            draining: self.draining_since.is_some() || view.is_drained(),
            leader: self.leader.is_leading(),
            callers,
            standbys,
            counters: Counters { expired_audio, expired_video, expired_other, ..counters.clone() },
            trunk_counters: neighbours.endpoint.counters().clone(),
            ice_counters: self.parts.webrtc.agent.counters().clone(),
            trunks: neighbours.siblings.iter().chain(&neighbours.far_gateways).map(trunk).collect(),
            link_bytes: neighbours
                .endpoint
                .bytes_by_link()
                .map(|(link, bytes)| (far_site(link).to_owned(), bytes))
                .collect(),
            ledgers: self.leader.ledgers(view),
            lane_loads: vec![self.parts.load.cpu_overload.report(now)],
        }
    }

    /// The CPU time that this lane would need in a failure, as a share of what it may use. It refuses calls at 1.
    /// A rig's lane that refuses none is judged as if it could use its whole core.
    pub fn cpu_fullness(&self) -> f64 {
        let Parts { load, view, .. } = &self.parts;
        load.processor.needed(load.work) / view.policy.most_busy.min(1.0)
    }

    /// About how many more bytes this lane would need at once, if a sibling failed.
    pub fn memory_for_takeover(&self, now: Instant) -> usize {
        let Parts { neighbours, load, .. } = &self.parts;
        let standbys = self.edge.session_slots().saturating_sub(load.work.callers() as usize);
        let is_site_busy = neighbours.siblings.iter().any(|&it| neighbours.load_of(now, it).is_busy());
        // A WebRTC party has sessions at up to three siblings, of which one takes it.
        let for_legs = standbys * MEMORY_FOR_A_LEG / neighbours.siblings.len().clamp(1, 3);
        for_legs.max(if is_site_busy { MEMORY_FOR_TRANSIT } else { 0 })
    }

    /// A few of those figures, which cost nothing to read.
    pub fn pulse(&self, now: Instant) -> Pulse {
        let Parts { out, webrtc, load, .. } = &self.parts;
        Pulse {
            resumed: out.counters.resumed,
            webrtc_takeovers: webrtc.agent.counters().takeovers,
            forwarded: out.counters.forwarded,
            load: load.cpu_overload.report(now),
        }
    }

    /// Every link in the world, as this relay knows it.
    pub fn links(&self) -> Vec<Hop> {
        self.parts.view.directory.sites.keys().flat_map(|&from| self.links_from(from)).collect()
    }

    /// Those out of one site.
    pub fn links_from(&self, from: SiteId) -> Vec<Hop> {
        let (directory, is_reached) = (&self.parts.view.directory, self.reaches(from));
        let describe = |&to| {
            let mut hop = self.link(from, to);
            // No news can come of a link between sites that are out of reach, so its last report stands for ever.
            if hop.link_status != routing::LinkStatus::Down && !is_reached {
                hop.link_status = routing::LinkStatus::Unknown;
            }
            hop
        };
        directory
            .sites
            .keys()
            .filter(|&&to| to != from && directory.has_link(from, to))
            .map(describe)
            .collect()
    }

    /// Whether working links join its own site to another.
    fn reaches(&self, site: SiteId) -> bool {
        let View { me, table, directory, .. } = &self.parts.view;
        let (mut reached, mut next) = (BTreeSet::from([me.site]), vec![me.site]);
        while let Some(from) = next.pop().filter(|_| !reached.contains(&site)) {
            next.extend(
                directory.sites.keys().filter(|&&to| table.link(from, to).works() && reached.insert(to)),
            );
        }
        reached.contains(&site)
    }

    /// How many links, counting each direction, this relay takes for down.
    pub fn links_down(&self) -> usize {
        let sites = || self.parts.view.directory.sites.keys().copied();
        let is_down =
            |from, to| self.parts.view.table.link(from, to).link_status == routing::LinkStatus::Down;
        sites().map(|from| sites().filter(|&to| is_down(from, to)).count()).sum()
    }

    /// One link, as this relay knows it. One that is cut off knows of none that works, whatever it remembers.
    pub fn link(&self, from: SiteId, to: SiteId) -> Hop {
        let slower_ms = self.link_watch.slower_ms(self.now, &self.parts.view.table, from, to);
        let mut hop = Hop { slower_ms, ..hop(&self.parts.view, from, to) };
        if !self.is_in_touch() && hop.link_status != routing::LinkStatus::Down {
            hop.link_status = routing::LinkStatus::Unknown;
        }
        hop
    }

    /// Whether it hears enough of the fleet for its link table to be current.
    pub fn is_in_touch(&self) -> bool {
        !self.isolation.is_total() && self.now < self.parts.view.current_until
    }

    /// The legs of `call` whose edge this relay is.
    pub fn call(&self, now: Instant, call: CallId) -> Vec<CallStatus> {
        self.edge.describe(now, &self.parts, call)
    }

    /// Why it has lately not served the parties of `call`.
    pub fn troubles(&self, now: Instant, call: CallId) -> Vec<crate::TroubleStatus> {
        self.parts.out.troubles.of(now, call)
    }

    /// Whether a party of `call` has a session here at `address`. Each has only a few such addresses at a time.
    pub fn has_party_at(&self, call: CallId, address: std::net::SocketAddr) -> bool {
        let crate::Parts { flows, neighbours, webrtc, .. } = &self.parts;
        let address_of = |party| neighbours.endpoint.address_of(flows.get(&wire::Leg { call, party })?.id);
        webrtc.agent.leg_at(address).is_some_and(|leg| leg.call == call)
            || [wire::Party::A, wire::Party::B].map(address_of).contains(&Some(address))
    }

    /// Every leg whose edge this relay is. Each is described only when it is taken.
    pub fn legs(&self, now: Instant) -> impl Iterator<Item = CallStatus> {
        self.edge.describe_all(now, &self.parts)
    }

    /// The route that a new call without video from this site would request, after those that were `refused`.
    pub fn route_to(&self, to: SiteId, refused: &Refused) -> Option<Route> {
        let trip = Trip {
            call: CallId(0),
            from: self.parts.view.me.site,
            to,
            admitted: false,
            access: Span::ZERO,
            age_error: Span::ZERO,
            burst_bits: 0,
            denials: 0,
        };
        self.parts
            .view
            .planner()
            .route(refused.next_try(trip)?, |it, backup_of| refused.is_full(it, backup_of))
            .ok()
    }

    /// What is too full at this site for such a call's `route`. Only the site's leader knows.
    pub fn shortages(&mut self, route: Route) -> Option<Vec<Shortage>> {
        let request = ReservationRequest::rehearsed(CallId(0), route, VideoRate::NONE);
        let is_listed = request.sites().iter().all(|it| self.parts.view.directory.sites.contains_key(it));
        (is_listed && self.is_in_touch())
            .then(|| self.leader.rehearse(self.now, &self.parts.view, &request))?
    }

    /// How many signals it has acted on, which is most of what control costs it.
    pub fn signals_handled(&self) -> u64 {
        self.parts.out.counters.signals
    }

    /// Starts to note which calls' media passes.
    pub fn start_census(&mut self) {
        self.parts.out.census.start();
    }

    /// The calls seen since [`Self::start_census`].
    pub fn take_census(&mut self) -> Census {
        let mut census = std::mem::take(&mut self.parts.out.census);
        census.users.extend(self.edge.turn_users(&self.parts));
        census
    }
}
