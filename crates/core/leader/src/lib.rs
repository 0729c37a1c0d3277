//! The site leader role: one relay in each site publishes its link-state advertisement (LSA), and grants or denies
//! reservations on the site's relays and outgoing links.
//!
//! There is no election. The leader is the first live relay by rendezvous hashing, and all that it knows is soft state
//! that is refreshed with its successor. No call's media, and no repair, ever waits for it.

#![allow(missing_docs, reason = "its users are the relay's other crates, and plain fields need no comment")]

mod cut;
mod distribution;
mod gateway;
mod graceful_restart;
mod preemption;
mod priority;
mod rivals;
mod throttle;
mod transit;

use std::collections::BTreeSet;

use routing::{
    Holdings, LinkMetrics, LinkStatus, Lsa, Overbooking, REFRESH, Reading, Refresh, Requester,
    ReservationRequest, ReservationTable, Resource, Survey,
};
use trunk::Health;
use wire::{Identity, Instant, LaneId, Rate, RelayId, SiteId, Span};

pub use self::cut::time_to_notice_a_cut;
pub use self::distribution::LsaDistribution;
pub use self::gateway::Gateway;
use self::graceful_restart::{GracefulRestart, QUARTER};
use self::preemption::Preemption;
use self::priority::{Priority, Turn};
use self::rivals::Rivals;
use self::throttle::Throttle;
use forward::neighbours::Tier;
use forward::outputs::Outputs;
use forward::parts::Control;
use forward::signal::{Local, Signal};
use forward::view::View;
use forward::{Ledger, Notice};

/// The resync time, in which every edge can refresh twice. Until then a new leader grants only by [`GracefulRestart`].
const RESYNC: Span = Span(REFRESH.0 * 11 / 5);

/// How long after a whole site begins to serve its callers may still be coming back with their tickets: their longest
/// pause between dials, the handover, and a refresh. No new call is admitted until then.
const COLD_START: Span = Span::from_millis(4_500);

/// A new leader publishes nothing for this long, so that a brief false suspicion does not give the site two authors.
const HESITATION: Span = Span::from_millis(300);

/// A leader that starts beside working siblings stands aside for this long, in which the next in rank comes to stay. It
/// may have restarted too quickly to be missed, and may do so again before it has finished its resync.
const STANDS_ASIDE: Span = Span(HESITATION.0 * 2);

/// A changed LSA is sent again this soon, in case it was lost in the failure that it reports.
const ECHO: Span = Span::from_millis(300);

/// The time between LSAs when nothing changes: a second, or about `QUIET_GAP_PER_SITE` for each site if that is
/// longer. It then varies by a fifth either way, or leaders that started together would all publish together.
const QUIET_GAP: Span = Span::from_secs(1);
const QUIET_GAP_PER_SITE: Span = Span::from_millis(25);

/// On an overloaded host, LSAs are that overload apart for every so many sites, each of which must read them.
const SITES_PER_RESPITE: u64 = 12;

pub struct Leader {
    identity: Identity,
    term: Option<Term>,
    graceful_restart: GracefulRestart,
    /// The siblings that have shown, since they last restarted or were silent, that they heed `Incumbent` and `Unfit`.
    heeding: BTreeSet<RelayId>,
    /// When the [`COLD_START`] ends, unless it has.
    cold_until: Option<Instant>,
    /// See [`STANDS_ASIDE`].
    aside_until: Instant,
    /// Since when this relay has lost most of its neighbours. They may follow another leader, which it can't learn of.
    outnumbered_since: Option<Instant>,
}

struct Term {
    since: Instant,
    survey: Survey,
    reservation_table: ReservationTable,
    priority: Priority,
    preemption: Preemption,
    rivals: Rivals,
    /// The highest sequence number of this site's LSA that another site is known to hold.
    known_seq: u64,
    /// That of its own last LSA.
    last_seq: u64,
    /// No LSA is published before this time.
    paced_until: Instant,
    /// No LSA is published before this time either, since this relay was lately cut off.
    mute_until: Instant,
    throttle: Throttle,
    next_lsa: Instant,
    has_news: bool,
    has_published: bool,
    transit: transit::TransitShedding,
    next_sweep: Instant,
}

impl Leader {
    pub fn new(now: Instant, identity: Identity) -> Self {
        Self {
            identity,
            term: None,
            graceful_restart: GracefulRestart::default(),
            heeding: BTreeSet::new(),
            cold_until: Some(now + COLD_START),
            aside_until: now,
            outnumbered_since: None,
        }
    }

    /// Whether callers that this site had before it started may not all be back.
    pub fn is_cold(&self) -> bool {
        self.cold_until.is_some()
    }

    /// A sibling has been serving all along, so the site's callers have had an edge.
    pub fn on_warm_sibling(&mut self, now: Instant) {
        if self.cold_until.take().is_some() && self.is_leading() {
            self.aside_until = now + STANDS_ASIDE;
        }
    }

    /// Spares a sibling that has restarted its cold start.
    pub fn on_restart(&mut self, cx: &mut Control, relay: RelayId) {
        self.heeding.remove(&relay);
        if relay.site == cx.view.me.site && cx.view.lane.is_first() && !self.is_cold() {
            cx.out.tell(relay, Signal::Local(Local::Warm));
        }
    }

    pub fn is_leading(&self) -> bool {
        self.term.is_some()
    }

    pub fn is_resync(&self, now: Instant) -> bool {
        self.term.as_ref().is_some_and(|term| now < term.since + RESYNC)
    }

    /// Starts or ends a term as leader, according to the health of this site's other relays.
    pub fn review(&mut self, now: Instant, cx: &mut Control) {
        let leading = cx.view.lane.is_first() && cx.neighbours.leader(now) == cx.view.me;
        if leading != self.is_leading() {
            self.hand_over(now, cx);
            self.term = leading.then(|| Term::new(now, cx));
            cx.out.notice(Notice::Leader { leading });
        }
    }

    /// Whether this relay should go on leading, though it is outranked by one that has failed. Each change of leader
    /// delays new calls, so one that fails again and again must not have the lead whenever it is back.
    ///
    /// It must have led the whole site. A relay that has just started, or was cut off, has led only itself.
    fn stays(&self, now: Instant, cx: &Control) -> bool {
        let has_led = |term: &Term| term.last_seq > 0 && now >= term.mute_until && !term.rivals.exist(now);
        self.term.as_ref().is_some_and(has_led) && !self.is_cold() && cx.neighbours.is_standing_in(now)
    }

    /// Tells the site that this relay stays or stands aside. A sibling that ignored that would follow another leader than
    /// the rest, so while any that answers has yet to show that it heeds it, only those are told.
    fn announce(&self, cx: &mut Control, stance: Local) {
        let (neighbours, me) = (cx.neighbours, cx.view.me);
        let is_in_doubt =
            |it: &RelayId| *it != me && neighbours.health(*it) < Health::Silent && !self.heeding.contains(it);
        let is_agreed = !neighbours.siblings.iter().any(is_in_doubt);
        for &relay in neighbours.siblings.iter().chain([&me]).filter(|it| is_agreed || is_in_doubt(it)) {
            cx.out.tell(relay, Signal::Local(stance.clone()));
        }
    }

    /// Goes along with a relay of this site that stays or stands aside, and tells it so.
    pub fn heed(&mut self, now: Instant, cx: &mut Control, from: RelayId) {
        if from != cx.view.me && cx.view.lane.is_first() {
            cx.out.tell(from, Signal::Local(Local::Heeded));
        }
        self.review(now, cx);
    }

    pub fn on_heeded(&mut self, sibling: RelayId) {
        self.heeding.insert(sibling);
    }

    /// Starts a new term after this relay was paused or cut off, since another may have granted reservations meanwhile.
    pub fn start_over(&mut self, now: Instant, cx: &Control) {
        if let Some(term) = &mut self.term {
            *term = Term::new(now, cx);
        }
        self.graceful_restart.forget();
    }

    /// A sibling that is site leader, or was until now, has said which ledgers are tight.
    pub fn on_graceful_restart(
        &mut self,
        now: Instant,
        cx: &Control,
        from: RelayId,
        tight: BTreeSet<Resource>,
    ) {
        // One that leads too, though the two hear each other. A predecessor's last list comes as the term begins.
        if let Some(term) = self.term.as_mut().filter(|it| now >= it.since + REFRESH / 2)
            && cx.neighbours.tier(now, from).answers()
        {
            term.rivals.note(now, tight.iter().copied());
        }
        self.graceful_restart.hear(now, from, cx.neighbours.leader(now), tight, QUARTER);
        self.on_warm_sibling(now);
    }

    /// A sibling whose term has just begun has passed on its predecessor's list.
    pub fn on_inherited(
        &mut self,
        now: Instant,
        cx: &Control,
        from: RelayId,
        tight: BTreeSet<Resource>,
        shares: u8,
    ) {
        self.graceful_restart.hear(now, from, cx.neighbours.leader(now), tight, shares);
    }

    /// Tells the siblings which ledgers are tight, if this relay is leading and has finished its resync. One that is
    /// cut off knows less than its successor, which would take a list that came as the cut ended for a rival's.
    fn hand_over(&mut self, now: Instant, cx: &mut Control) {
        if !self.is_resync(now)
            && !cx.neighbours.is_alone(now)
            && !self.is_cold()
            && let Some(term) = &mut self.term
        {
            term.reservation_table.find_tight(&cx.view.directory, &cx.view.table);
            self.graceful_restart.leave(now, cx, term.reservation_table.tight(), term.rivals.exist(now));
        }
    }

    pub fn on_readings(&mut self, now: Instant, cx: &mut Control, gateway: LaneId, readings: &[Reading]) {
        let Some(term) = &mut self.term else { return };
        for &reading in readings {
            for other in term.survey.record(now, gateway, reading) {
                cx.out.tell(other, Signal::Local(Local::Look(reading.far)));
            }
        }
        term.survey(now, cx);
    }

    /// Whether to ignore `lsa` because it is of this site, whose links this leader knows better. If so, its own next
    /// LSA gets a higher sequence number.
    pub fn overrules(&mut self, now: Instant, cx: &Control, lsa: &Lsa) -> bool {
        let knows_better =
            lsa.site == cx.view.me.site && self.term.as_ref().is_some_and(|it| it.has_published);
        if knows_better {
            self.on_outdated(now, cx, lsa.seq);
        }
        knows_better
    }

    pub fn on_outdated(&mut self, now: Instant, cx: &Control, seq: u64) {
        // The others would believe no LSA that followed an implausible number.
        if let Some(term) =
            self.term.as_mut().filter(|it| it.known_seq <= seq && cx.view.table.is_plausible(seq))
            // One that this leader has reached already shows only that its LSAs overtook each other.
            && seq > term.last_seq
        {
            term.known_seq = seq;
            term.hurry(now);
        }
    }

    /// Grants or denies a reservation request. One that can't be answered yet is ignored, and the edge sends it again.
    pub fn on_request(&mut self, now: Instant, cx: &mut Control, edge: RelayId, request: ReservationRequest) {
        let (is_resync, site) = (self.is_resync(now), cx.view.me.site);
        let is_cold = self.is_cold();
        // A survivor goes on renewing its lease. A relay that is cut off can't, though the lease lasts for a while.
        let may_be_cut_off = self.outnumbered_since.is_some_and(|since| !cx.view.has_quorum_since(since));
        let Some(Term { since, reservation_table, priority, rivals, .. }) = &mut self.term else { return };
        if ((is_cold || may_be_cut_off) && request.requester == Requester::New)
            || reservation_table.is_overtaken(&request)
        {
            return;
        }
        if reservation_table.has_granted(&request) {
            return cx.out.tell(edge, Signal::Answer { request, short: Vec::new() });
        }
        let mut is_safe = |allowance| {
            reservation_table.is_safe_unheard(&request, site, allowance, &cx.view.directory, &cx.view.table)
        };
        if is_resync && !self.graceful_restart.allowance(*since, site).is_some_and(&mut is_safe) {
            return;
        }
        let short = reservation_table.request(now, &request, site, &cx.view.directory, &cx.view.table).err();
        let turn = priority.review(now, &request, short.unwrap_or_default(), reservation_table, cx);
        let turn = match turn {
            Turn::Now if rivals.may_clash(now, &request, reservation_table.tight()) => Turn::Later,
            turn => turn,
        };
        if !matches!(turn, Turn::Now) {
            reservation_table.withdraw(&request);
        }
        if !is_resync && !is_cold && self.graceful_restart.is_news(reservation_table.tight()) {
            self.graceful_restart.leave(now, cx, reservation_table.tight(), rivals.exist(now));
        }
        match turn {
            Turn::Now => cx.out.tell(edge, Signal::Answer { request, short: Vec::new() }),
            Turn::Never(short) => cx.out.tell(edge, Signal::Answer { request, short }),
            Turn::Later => {}
        }
    }

    /// What is too full here for a `request`, if this relay leads and its ledgers are whole. Nothing is granted.
    pub fn rehearse(
        &mut self,
        now: Instant,
        view: &View,
        request: &ReservationRequest,
    ) -> Option<Vec<routing::Shortage>> {
        let is_whole = !self.is_resync(now) && !self.is_cold();
        let term = self.term.as_mut().filter(|_| is_whole)?;
        Some(term.reservation_table.rehearse(request, view.me.site, &view.directory, &view.table))
    }

    /// One of this site's links has failed, or has come back.
    pub fn on_topology_change(&mut self, now: Instant, cx: &Control, from: SiteId, to: SiteId) {
        if let Some(term) = &mut self.term {
            let link = Resource::Link(from, to);
            term.priority.on_link_change(
                now,
                link,
                term.reservation_table.exceeds(link, Rate::ZERO, &cx.view.directory),
            );
        }
    }

    /// A gateway has said what the link to `far` is known to carry.
    pub fn on_limit(&mut self, now: Instant, far: SiteId, limit: Option<Rate>) {
        if let Some(term) = &mut self.term {
            term.priority.on_limit(now, far, limit);
        }
    }

    /// A relay of this site drops the calls in transit whose hash bucket is below `percent`.
    pub fn on_transit_shed(&mut self, now: Instant, percent: u8) {
        if let Some(term) = &mut self.term
            && term.transit.note(now, percent)
        {
            term.hurry(now);
        }
    }

    pub fn on_withdraw(&mut self, request: &ReservationRequest) {
        if let Some(term) = &mut self.term {
            term.reservation_table.withdraw(request);
        }
    }

    pub fn on_refresh(&mut self, now: Instant, cx: &Control, edge: LaneId, refresh: Refresh) {
        if let Some(term) = &mut self.term {
            term.reservation_table.apply_refresh(now, cx.view.me.site, edge, refresh, &cx.view.directory);
        }
    }

    pub fn on_holdings(&mut self, edge: LaneId, overbooking: Overbooking, holdings: Holdings) {
        if let Some(term) = &mut self.term {
            term.preemption.on_holdings(edge, overbooking, holdings);
        }
    }

    pub fn tick(&mut self, now: Instant, cx: &mut Control) {
        let cold_until = |until| if cx.view.is_catching_up { now + COLD_START } else { until };
        self.cold_until = self.cold_until.map(cold_until).filter(|&until| now < until);
        self.heeding.retain(|&it| cx.neighbours.health(it) < Health::Silent);
        let is_outnumbered =
            cx.view.lane.is_first() && (cx.neighbours.is_alone(now) || cx.neighbours.has_lost_most());
        self.outnumbered_since = is_outnumbered.then(|| self.outnumbered_since.unwrap_or(now));
        let stance = match now < self.aside_until {
            true => Some(Local::Unfit),
            false => self.stays(now, cx).then_some(Local::Incumbent),
        };
        if let Some(stance) = stance {
            self.announce(cx, stance);
        }
        self.review(now, cx);
        self.on_transit_shed(now, 0);
        // Its ledgers have emptied, since the edges refresh with another leader, and nobody can tell it so.
        if !self.is_cold() && cx.neighbours.is_unheard(now) {
            self.start_over(now, cx);
        }
        if self.graceful_restart.is_due(now) {
            self.hand_over(now, cx);
        }
        let Some(term) = &mut self.term else { return };
        // After isolation its trunks come back one by one, and it must not advertise the rest as down meanwhile.
        if cx.neighbours.is_alone(now) {
            term.mute_until = now + HESITATION;
        }
        term.survey(now, cx);
        if now >= term.next_sweep {
            term.next_sweep = now + REFRESH / 2;
            term.reservation_table.expire(now, cx.view.me.site, &cx.view.directory);
            if term.priority.has_waiting_list(now) || term.reservation_table.is_crowded(&cx.view.directory) {
                for &relay in cx.neighbours.siblings.iter().chain([&cx.view.me]) {
                    cx.out.tell(relay, Signal::Local(Local::Crowded));
                }
            }
        }
        term.preemption.tick(now, cx.view, cx.out, &term.reservation_table);
        // Later, each list for the siblings does this.
        if now < term.since + RESYNC {
            term.reservation_table.find_tight(&cx.view.directory, &cx.view.table);
            if !term.rivals.exist(now) && !cx.neighbours.is_alone(now) {
                self.graceful_restart.bequeath(now, cx, term.since, term.reservation_table.tight());
            }
        }
        term.rivals.announce(now, cx, term.reservation_table.tight());
        let gateways = |far: SiteId| cx.links.get(far).map(|link| &link.near);
        term.reservation_table.limit_by_gateways(
            cx.view.me.site,
            gateways,
            &cx.view.directory,
            &cx.view.table,
        );
    }

    pub fn deadline(&self) -> Instant {
        self.term.as_ref().map_or(Instant::NEVER, |term| term.next_lsa.min(term.survey.deadline()))
    }

    /// Sends this site's LSA to every other site leader, if one is due.
    pub fn publish(&mut self, now: Instant, cx: &mut Control, distribution: &mut LsaDistribution) {
        if let Some(term) = self.term.as_mut().filter(|term| now >= term.survey.deadline()) {
            term.survey(now, cx);
        }
        let Some(term) = self.term.as_mut().filter(|term| now >= term.next_lsa) else { return };
        let sites: Vec<SiteId> = cx.view.directory.sites.keys().copied().collect();
        let site = cx.view.me.site;
        let seq = Lsa::seq_after(cx.view.table.seq(site).max(term.known_seq), cx.view.me);
        let percent = 80 + wire::mix(seq, site.0.into()) % 41;
        let quiet_gap = QUIET_GAP.max(QUIET_GAP_PER_SITE * sites.len() as u64 * percent / 100);
        let has_news = std::mem::take(&mut term.has_news);
        term.paced_until = term.throttle.spend(now, has_news, sites.len(), quiet_gap);
        let respite = cx.neighbours.endpoint.overload(now) * sites.len() as u64 / SITES_PER_RESPITE;
        term.paced_until = term.paced_until.max(now + respite.min(quiet_gap));
        term.next_lsa = term.paced_until.max(now + if has_news { ECHO } else { quiet_gap });

        term.has_published = true;
        let mut lsa = Lsa { site, seq, links: term.survey.all_link_metrics() };
        for (far, link) in (0..=u8::MAX).map(SiteId).zip(&mut lsa.links) {
            match link.link_status {
                // Nobody measures a link or a site that has left the directory.
                _ if link.works() && !cx.view.directory.has_link(site, far) => *link = LinkMetrics::DOWN,
                // Nor one whose gateways are all gone. Part of a site that is cut off would seem to reach the whole fleet.
                _ if link.works() && has_no_gateway(now, cx, far) => *link = LinkMetrics::DOWN,
                LinkStatus::Unknown => *link = cx.view.table.said(site, far),
                _ => {}
            }
        }
        if term.transit.percent > 0 && lsa.links.len() <= site.index() {
            lsa.links.resize(site.index() + 1, LinkMetrics::default());
        }
        if let Some(own) = lsa.links.get_mut(site.index()) {
            *own = LinkMetrics::of_own_site(term.transit.percent);
        }
        // If the fault is this relay's own, its siblings have another site leader, which knows better. The LSA is not
        // even stored, since a sibling's next digest would fetch it.
        if now < term.mute_until || cx.neighbours.is_alone(now) {
            term.next_lsa = term.mute_until.max(term.paced_until);
            return;
        }
        term.last_seq = seq;
        term.survey.note_published();
        distribution.learn(now, cx, &lsa);
        let lsa = wire::encode(&lsa);
        let signature = self.identity.sign(&lsa);
        let tell = if has_news { Outputs::tell_leader } else { Outputs::tell_leader_directly };
        for other in sites.into_iter().filter(|&other| other != site) {
            tell(cx.out, other, Signal::SignedLsa { lsa: lsa.clone(), signature: signature.clone() });
        }
    }

    pub fn ledgers(&self, view: &View) -> Vec<Ledger> {
        let balances =
            self.term.iter().flat_map(|term| term.reservation_table.balances(&view.directory, &view.table));
        let ledger = |balance: routing::Balance| Ledger {
            to: match balance.resource {
                Resource::Site(_) => None,
                Resource::Link(_, to) => Some(view.directory.site_name(to).to_owned()),
            },
            capacity_mbps: balance.capacity.as_mbps(),
            primary_mbps: balance.primary.as_mbps(),
            peak_mbps: balance.peak.as_mbps(),
        };
        balances.map(ledger).collect()
    }
}

impl Term {
    fn new(now: Instant, cx: &Control) -> Self {
        Self {
            since: now,
            survey: last_survey(now, cx),
            reservation_table: ReservationTable::default(),
            priority: Priority::default(),
            preemption: Preemption::default(),
            rivals: Rivals::default(),
            known_seq: 0,
            last_seq: 0,
            paced_until: now,
            mute_until: now,
            throttle: Throttle::default(),
            next_lsa: now + HESITATION,
            has_news: false,
            has_published: false,
            transit: Default::default(),
            next_sweep: now,
        }
    }

    fn survey(&mut self, now: Instant, cx: &Control) {
        // What a relay reads while it is cut off says nothing of the links.
        if cx.neighbours.is_alone(now) {
            return self.survey = last_survey(now, cx);
        }
        // A relay that loses packets sees that loss on every link, and takes all its siblings for lossy too.
        let tier = |relay| cx.neighbours.tier(now, relay);
        let may_be_sick = !cx.neighbours.siblings.iter().any(|&sibling| tier(sibling).is_sound());
        let credit = |gateway, seen: LinkMetrics| match tier(gateway) {
            // It also misses their acknowledgements for a moment, which must not leave its own
            // readings as the only ones.
            Tier::Silent if may_be_sick && now < cx.neighbours.given_up_at(gateway) => Some(1),
            Tier::Silent | Tier::Down => None,
            _ if gateway == cx.view.me && may_be_sick && seen.is_lossy() => Some(2),
            _ if gateway == cx.view.me && cx.neighbours.is_slow_itself() => Some(1),
            tier => Some(u8::from(!tier.is_sound())),
        };
        let (site, idle_review) = (cx.view.me.site, cx.view.idle_review());
        // When one of many sites goes dark, every leader would otherwise tell every other at once.
        let needed =
            |far| idle_review == Span::ZERO || self.reservation_table.is_in_use(Resource::Link(site, far));
        if self.survey.update(now, idle_review, credit, |far| cx.view.directory.capacity(site, far), needed) {
            self.hurry(now);
        }
    }

    fn hurry(&mut self, now: Instant) {
        let earliest = now.max(self.paced_until).max(self.since + HESITATION);
        (self.next_lsa, self.has_news) = (self.next_lsa.min(earliest), true);
    }
}

/// Whether this relay has given up on every gateway of its site's link to `far`.
fn has_no_gateway(now: Instant, cx: &Control, far: SiteId) -> bool {
    let is_gone = |&gateway: &RelayId| gateway != cx.view.me && now >= cx.neighbours.given_up_at(gateway);
    let gateways = cx.links.get(far).map(|link| &link.near.ranked);
    gateways.is_some_and(|it| !it.is_empty() && it.iter().all(is_gone))
}

/// A survey that continues from the site's last published LSA.
fn last_survey(now: Instant, cx: &Control) -> Survey {
    Survey::resume(now, cx.view.table.lsas().get(cx.view.me.site.index()).unwrap_or(&Lsa::default()))
}
