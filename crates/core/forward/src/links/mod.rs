//! The links out of this site, as one relay sees them.
//!
//! - `link`: the state of one link
//! - `gateway_choice`, `round_robin`: which gateways to use at each end, avoiding dead ones
//! - `liveness`: whether a silent gateway means that the link has failed
//! - `lost`: which gateways of this site can't cross a link that works for the others
//! - `bandwidth`: how much a link can carry, and which calls must leave it
//! - `onset`: the copies that bridge the start of heavy loss or lateness
//! - `spare`: room for the copies of video that cross it as a backup
//! - `brake`: what it is sent when it suddenly falls behind
//! - `shares`, `report`: how its gateways divide that bandwidth

mod bandwidth;
mod brake;
mod gateway_choice;
mod link;
mod liveness;
mod lost;
mod onset;
mod report;
mod round_robin;
mod shares;
mod spare;

use std::ops::{Index, IndexMut};

use trunk::{Arrivals, Feedback, LinkId, Peer};
use wire::{Instant, Path, Rate, RelayId, SiteId, Span};

pub use self::bandwidth::Bandwidth;
pub use self::bandwidth::Offload;
use self::bandwidth::Situation;
pub use self::link::{DETOURS, Link};
pub use self::liveness::Trust;
pub use self::report::Report;
use crate::layout::LinkLayout;
use crate::load::LoadReport;
use crate::neighbours::Neighbours;
use crate::outputs::Outputs;
use crate::signal::{Local, Signal};
use crate::view::View;

/// How often a link is reviewed while it is limited, or has packets waiting.
const REVIEW_INTERVAL: Span = Span::from_millis(2);

/// How often a link that carries video is checked for overdue acknowledgements.
const CHECK_INTERVAL: Span = Span::from_millis(4);

/// A link that is limited to less than this, and loses so much, may have a buffer that is smaller than a bundle.
const SLOW_LINK: Rate = Rate::from_kbps(2_400);
const SHALLOW_LOSS: f32 = 0.05;

/// A call is better off on a congested link than on a path where packets are older than this at the far site.
pub(crate) const USABLE_AGE: Span = Span::from_millis(285);

#[derive(Default)]
pub struct Links {
    by_site: Vec<Link>,
    /// The links that are limited, and so need reviews more often than the relay's tick; and when the next is due.
    limited: Vec<SiteId>,
    next_review: Instant,
    next_gateway_review: Instant,
    /// The links whose shedding threshold has changed since the gateway last reported.
    pub changed: Vec<SiteId>,
    /// The links on which copies have begun, and whose last frames are yet to be replayed.
    onsets: Vec<SiteId>,
    /// This relay's load, at the last feedback.
    own_load: LoadReport,
}

impl Links {
    pub fn follow(&mut self, now: Instant, layouts: Vec<LinkLayout>, view: &View, neighbours: &Neighbours) {
        // It never shrinks: packets may still be waiting for the link to a site that has been removed.
        self.by_site.resize_with(view.table.lsas().len().max(self.by_site.len()), Link::default);
        let mut layouts = layouts.into_iter();
        for (far, link) in (0..=u8::MAX).map(SiteId).zip(&mut self.by_site) {
            link.follow(view, layouts.next().unwrap_or_default());
            link.review_gateways(now, view, far, neighbours);
            link.reconsider();
        }
    }

    /// Follows the gateways that have begun to run. Returns whether any link's gateways have changed.
    pub fn review_gateways(&mut self, now: Instant, view: &View, neighbours: &Neighbours) -> bool {
        if now < self.next_gateway_review {
            return false;
        }
        self.next_gateway_review = now + view.idle_review();
        let mut has_changed = false;
        for (far, link) in (0..=u8::MAX).map(SiteId).zip(&mut self.by_site) {
            if link.review_gateways(now, view, far, neighbours) {
                link.reconsider();
                has_changed = true;
            }
        }
        has_changed
    }

    pub fn get(&self, far: SiteId) -> Option<&Link> {
        self.by_site.get(far.index())
    }

    pub fn get_mut(&mut self, far: SiteId) -> Option<&mut Link> {
        self.by_site.get_mut(far.index())
    }

    pub fn iter(&self) -> impl Iterator<Item = (SiteId, &Link)> {
        (0..=u8::MAX).map(SiteId).zip(&self.by_site)
    }

    /// Suspects the link to the far gateway `relay`, which has been silent for longer than its false alarms last.
    pub fn doubt(
        &mut self,
        now: Instant,
        relay: RelayId,
        view: &View,
        neighbours: &mut Neighbours,
        out: &mut Outputs,
    ) {
        let far = relay.site;
        let Some(link) = self.get_mut(far).filter(|link| link.is_served) else { return };
        link.doubt(now, relay, neighbours);
        // With no quick detour, only the ingress edges can repair the link's failure. They hear of
        // it once every gateway has probed the link, so the others begin now, and not an RTT later
        // when the site leader tells them to.
        // With no detour at all there is nothing to gain, and their probes may be what fills a narrow link.
        if !link.is_cut()
            && link.is_watched(view)
            && !link.siblings().is_empty()
            && !self.has_way_round(view, far)
            && self.way_round(view, far, far, 0).is_some()
        {
            self[far]
                .siblings()
                .iter()
                .for_each(|&it| out.tell_neighbour(it, Signal::Local(Local::Look(far))));
        }
    }

    /// Chooses gateways again, since the health of `relay` has changed.
    pub fn reconsider(&mut self, now: Instant, relay: RelayId, me: RelayId, neighbours: &Neighbours) {
        if relay.site == me.site {
            self.by_site.iter_mut().for_each(Link::reconsider);
        } else if let Some(link) = self.get_mut(relay.site) {
            link.reconsider();
            link.refresh(now, me, neighbours);
            // Detours that were worked out earlier may lead over this link.
            self.by_site.iter_mut().for_each(|link| link.detours = None);
        }
    }

    /// One of the quickest paths to the site `to` that do not begin with the link to `next`.
    pub fn way_round(&mut self, view: &View, to: SiteId, next: SiteId, variant: usize) -> Option<Path> {
        let mut detours = self.get_mut(next)?.detours.take().unwrap_or_default();
        let closed = |site| self.get(site).is_none_or(Link::is_cut);
        let grow = || view.planner().detours(view.me.site, next, variant as u64, closed);
        let path = detours[variant % DETOURS].get(&view.table, grow).path_to(to);
        self[next].detours = Some(detours);
        path
    }

    fn has_way_round(&mut self, view: &View, far: SiteId) -> bool {
        self.way_round(view, far, far, 0).is_some_and(|path| view.table.delay(&path) < USABLE_AGE / 2)
    }

    /// Handles delivery feedback from the trunk to a far `gateway`. Returns whether the link needs a review now.
    pub fn on_feedback(
        &mut self,
        now: Instant,
        gateway: RelayId,
        feedback: &Feedback,
        neighbours: &Neighbours,
        own_load: LoadReport,
    ) -> bool {
        let far = gateway.site;
        self.own_load = own_load;
        let Some(link) = self.get_mut(far) else { return false };
        let siblings = [link.active_siblings(), link.running_siblings()];
        // The loss of a relay at either end is not congestion of the link.
        let mut feedback = *feedback;
        if neighbours.may_be_lossy() || neighbours.is_lossy_alone(gateway) {
            feedback.bytes_delivered = feedback.bytes_sent;
            link.bandwidth.iter_mut().for_each(|it| it.excuse_loss(now));
        }
        let load = || neighbours.endpoint.link_load(now, LinkId::to_site(far));
        let has_news =
            link.bandwidth.as_mut().is_some_and(|it| it.handle_feedback(now, &feedback, siblings, load));
        let arrivals = |&far: &RelayId| neighbours.endpoint.arrivals(now, far);
        let is_heavy_inbound = arrivals(&gateway).has_gaps((1, 100))
            && link
                .far
                .ranked
                .iter()
                .map(arrivals)
                .sum::<Arrivals>()
                .has_gaps(onset::heavy_gaps(link::trunks(&link.far, neighbours)));
        let is_losing = is_heavy_inbound || link.bandwidth.as_ref().is_some_and(|it| it.suspects_loss());
        if is_losing
            && link.has_room_for_copies(now, neighbours, own_load)
            && link.onset.note_loss(now, now - feedback.sent_at)
        {
            self.onsets.push(far);
        }
        has_news || neighbours.quality(gateway).is_some_and(|trunk| trunk.overflow.is_some())
    }

    /// The next link on which copies have just begun, and that has a way round.
    pub fn take_onset(&mut self, view: &View) -> Option<SiteId> {
        loop {
            let far = self.onsets.pop()?;
            if view.policy.makes_detours() && self.has_way_round(view, far) {
                return Some(far);
            }
        }
    }

    /// Takes the news of a black hole on the link to `far`, and says whether that needs a review.
    ///
    /// A policer also drops long datagrams first, but lets one of that `size` through now and then, on some trunk.
    pub fn on_black_hole(&mut self, now: Instant, far: SiteId, size: u16, neighbours: &Neighbours) -> bool {
        let is_shared =
            |link: &&mut Link| link::trunks(&link.far, neighbours).all(|it| it.longest_carried < size);
        self.get_mut(far)
            .filter(is_shared)
            .and_then(|link| link.bandwidth.as_mut())
            .is_some_and(|it| it.note_black_hole(now))
    }

    /// Whether the link to `far`, which is about to be sent video, has fallen behind and needs a review first.
    /// One with a way round never does, since its video is copied there instead.
    pub fn is_behind(&mut self, now: Instant, far: SiteId, view: &View, neighbours: &Neighbours) -> bool {
        if now < self[far].next_check {
            return false;
        }
        self[far].next_check = now + CHECK_INTERVAL;
        let backlog = self[far].backlog(now, neighbours);
        if !self.has_way_round(view, far) {
            return backlog.is_overdue;
        }
        let is_late = !backlog.is_prompt && self[far].has_room_for_copies(now, neighbours, self.own_load);
        if self[far].onset.note_lateness(now, backlog.rtt, is_late) {
            self.onsets.push(far);
        }
        false
    }

    /// The links that are limited or have packets `waiting`, if it is time to review them.
    pub fn take_due(&mut self, now: Instant, waiting: &[LinkId]) -> Vec<SiteId> {
        if now < self.next_review || (waiting.is_empty() && self.limited.is_empty()) {
            return Vec::new();
        }
        self.next_review = now + REVIEW_INTERVAL;
        let waiting = waiting.iter().filter_map(|link| link.site()).filter(|far| !self.limited.contains(far));
        self.limited.iter().copied().chain(waiting).collect()
    }

    /// When the next review is due, apart from the scheduler's own deadline.
    pub fn deadline(&self) -> Instant {
        if self.limited.is_empty() { Instant::NEVER } else { self.next_review }
    }

    /// Updates the scheduler's rate for a link. Returns whether its unacknowledged packets should
    /// be replayed on a detour.
    pub fn review(
        &mut self,
        now: Instant,
        far: SiteId,
        view: &View,
        neighbours: &mut Neighbours,
        out: &mut Outputs,
    ) -> bool {
        self.limited.retain(|&other| other != far);
        let id = LinkId::to_site(far);
        let Some(link) = self.by_site.get_mut(far.index()).filter(|link| link.is_served) else {
            neighbours.endpoint.set_link_rate(now, id, view.rate, None);
            neighbours.endpoint.hold_video(id, false);
            return false;
        };
        link.refresh(now, view.me, neighbours);
        let can_leave = link.is_limited() && view.policy.makes_detours() && self.has_way_round(view, far);
        let is_rising = self[far].is_delay_rising(neighbours);
        // With a way round, the calls leave a link whose acknowledgements are overdue, and need no brake.
        let mut backlog = self[far].backlog(now, neighbours);
        if (backlog.is_overdue || backlog.overflow.is_some()) && self.has_way_round(view, far) {
            (backlog.is_overdue, backlog.is_prompt, backlog.overflow) = (false, true, None);
        }

        let link = &mut self.by_site[far.index()];
        let (siblings, probed) = (link.siblings().to_vec(), link.gateway_to_probe(view.me));
        let confirmed = siblings.iter().filter_map(|&sibling| Some(neighbours.quality(sibling)?.confirmed));
        let is_lossy = link::trunks(&link.far, neighbours).any(|it| it.loss >= SHALLOW_LOSS);
        let trunks = link.far.ranked.len() as u64;
        let acknowledged = confirmed.min().unwrap_or(now);
        let situation = Situation {
            load: neighbours.endpoint.link_load(now, id),
            queued_bytes: neighbours.endpoint.queued_bytes(id),
            me: view.me,
            siblings: &siblings,
            acknowledged,
            can_leave,
            backlog,
            is_strained: probed.is_some_and(|it| neighbours.endpoint.is_strained(now, Peer::Relay(it))),
        };
        let Some(bandwidth) = link.bandwidth() else { return false };
        let (shed_before, was_held) = (bandwidth.shed_percent(), bandwidth.brake.is_on());
        let decision = bandwidth.review(now, &situation);

        neighbours
            .endpoint
            .set_shallow(id, is_lossy && bandwidth.is_limited() && bandwidth.available() < SLOW_LINK);
        neighbours.endpoint.set_link_rate(
            now,
            id,
            decision.rate,
            probed.filter(|_| decision.probes).map(Peer::Relay),
        );
        // An idle gateway has next to no share, and must still be able to probe.
        let share = bandwidth.available() / ((siblings.len() as u64 + 1) * view.lanes());
        let share = bandwidth
            .brake
            .kept_up_with()
            .filter(|_| bandwidth.brake.is_for_a_queue())
            .map_or(share, |it| it.min(share));
        neighbours.endpoint.set_link_delay(id, backlog.rtt / 2);
        neighbours.endpoint.space_probes(id, share / trunks);
        neighbours.endpoint.hold_video(id, bandwidth.brake.is_on());
        // If the link has grown longer, what has waited would come late, and make fresh frames late behind it.
        if let Some(longer) = backlog.inbound.filter(|_| was_held && !bandwidth.brake.is_on()) {
            neighbours.endpoint.expire_video(id, now + backlog.rtt / 2 + longer);
        }
        let is_limited = bandwidth.is_limited() || is_rising || bandwidth.brake.is_on();
        self.limited.extend(is_limited.then_some(far));
        self.changed.extend((bandwidth.shed_percent() != shed_before).then_some(far));
        for (&sibling, report) in siblings.iter().zip(decision.report.iter().cycle()) {
            out.tell_neighbour(sibling, Signal::Local(Local::Bandwidth(far, report.clone())));
        }
        if let Some(report) = decision.report.filter(|_| !view.lane.is_only()) {
            out.tell(view.me, Signal::Local(Local::Bandwidth(far, report)));
        }
        decision.has_overflowed && can_leave
    }
}

impl Index<SiteId> for Links {
    type Output = Link;

    fn index(&self, far: SiteId) -> &Link {
        &self.by_site[far.index()]
    }
}

impl IndexMut<SiteId> for Links {
    fn index_mut(&mut self, far: SiteId) -> &mut Link {
        &mut self.by_site[far.index()]
    }
}
