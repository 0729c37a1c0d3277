//! Connects each link's [`Bandwidth`] to the trunks' feedback, the scheduler and the link's other gateways.

use trunk::{AccessId, Feedback, LinkId, Peer};
use wire::{Instant, RelayId, SiteId, Span};

use super::link::{Report, Situation};
use super::{Link, Switch};
use crate::Steering;
use crate::signal::{Local, Signal};

/// How often a link is reviewed while it is limited, or has packets waiting.
const REVIEW_INTERVAL: Span = Span::from_millis(2);

/// The links that need more than the relay's tick.
#[derive(Default)]
pub(super) struct Watchlist {
    limited: Vec<SiteId>,
    next_review: Instant,
    /// The links whose threshold has changed since the gateway last reported.
    changed: Vec<SiteId>,
}

impl Switch {
    /// The trunk to `far` has been told how its datagrams fared.
    pub fn on_feedback(&mut self, now: Instant, far: SiteId, feedback: &Feedback) {
        let Some(link) =
            self.links.get_mut(far.index()).filter(|_| self.policy.steering == Steering::Reserved)
        else {
            return;
        };
        let (active, endpoint) = (link.active_siblings(), &self.neighbours.endpoint);
        // A relay that loses packets itself would take that for congestion, and its siblings would believe it.
        let bytes_delivered =
            if self.neighbours.may_be_lossy() { feedback.bytes_sent } else { feedback.bytes_delivered };
        let feedback = &Feedback { bytes_delivered, ..*feedback };
        let load = || endpoint.link_load(now, LinkId::to_site(far));
        if link.bandwidth.as_mut().is_some_and(|it| it.handle_feedback(now, feedback, active, load)) {
            self.review_link(now, far);
        }
    }

    /// Another gateway of the link to `far` has reported on it.
    pub fn on_link_report(&mut self, now: Instant, sibling: RelayId, far: SiteId, report: Report) {
        if let Some(bandwidth) = self.links.get_mut(far.index()).and_then(Link::bandwidth) {
            bandwidth.handle_report(now, sibling, report);
            self.review_link(now, far);
        }
    }

    /// Has what is sent to a caller share the link to its `home`.
    pub fn reach_over_link(&mut self, caller: AccessId, home: SiteId) {
        if self.links.get_mut(home.index()).and_then(Link::bandwidth).is_some() {
            self.endpoint().set_link(Peer::Access(caller), LinkId::to_site(home));
        }
    }

    /// Reviews the links that are limited or have packets waiting, if it is time to.
    pub fn review_busy_links(&mut self, now: Instant) {
        let waiting = self.neighbours.endpoint.waiting_links();
        if now < self.watchlist.next_review || (waiting.is_empty() && self.watchlist.limited.is_empty()) {
            return;
        }
        self.watchlist.next_review = now + REVIEW_INTERVAL;
        let mut busy = self.watchlist.limited.clone();
        busy.extend(
            waiting.iter().filter_map(|link| link.site()).filter(|far| !self.watchlist.limited.contains(far)),
        );
        busy.into_iter().for_each(|far| self.review_link(now, far));
    }

    /// Reviews every link that is in use, since its gateways may have changed.
    pub fn review_all_links(&mut self, now: Instant) {
        for far in (0..=u8::MAX).map(SiteId).take(self.links.len()) {
            if self.links[far.index()].bandwidth.is_some() {
                self.review_link(now, far);
            }
        }
    }

    /// When [`Self::review_busy_links`] is next needed, beyond the scheduler's own deadline.
    pub fn link_review_deadline(&self) -> Instant {
        if self.watchlist.limited.is_empty() { Instant::NEVER } else { self.watchlist.next_review }
    }

    /// The next link of which the site's leader should hear.
    pub fn poll_changed_link(&mut self) -> Option<SiteId> {
        self.watchlist.changed.pop()
    }

    pub(super) fn review_link(&mut self, now: Instant, far: SiteId) {
        self.watchlist.limited.retain(|&other| other != far);
        let id = LinkId::to_site(far);
        let Some(link) = self.links.get_mut(far.index()).filter(|link| link.is_served) else {
            return self.neighbours.endpoint.set_link_rate(now, id, self.rate, None);
        };
        link.refresh(now, self.me, &self.neighbours);
        let can_leave = link.is_limited() && self.policy.makes_detours() && self.has_way_round(far);

        let (link, neighbours) = (&mut self.links[far.index()], &mut self.neighbours);
        let (siblings, probed) = (link.siblings().to_vec(), link.gateway_to_probe(self.me));
        let confirmed = siblings.iter().filter_map(|&sibling| Some(neighbours.quality(sibling)?.confirmed));
        let acknowledged = confirmed.min().unwrap_or(now);
        let situation = Situation {
            load: neighbours.endpoint.link_load(now, id),
            queued_bytes: neighbours.endpoint.queued_bytes(id),
            siblings: &siblings,
            acknowledged,
            can_leave,
        };
        let Some(bandwidth) = link.bandwidth() else { return };
        let shed_before = bandwidth.shed_percent();
        let decision = bandwidth.review(now, &situation);

        neighbours.endpoint.set_link_rate(
            now,
            id,
            decision.rate,
            probed.filter(|_| decision.probes).map(Peer::Relay),
        );
        // An idle gateway has next to no share, and must still be able to probe.
        neighbours.endpoint.space_probes(id, bandwidth.available() / (siblings.len() as u64 + 1));
        let is_limited = bandwidth.is_limited();
        self.watchlist.limited.extend(is_limited.then_some(far));
        self.watchlist.changed.extend((bandwidth.shed_percent() != shed_before).then_some(far));
        for (&sibling, report) in siblings.iter().zip(decision.report.iter().cycle()) {
            self.tell_neighbour(now, sibling, Signal::Local(Local::Bandwidth(far, report.clone())));
        }
        if decision.has_overflowed && can_leave {
            self.replay_round(now, far);
        }
    }
}
