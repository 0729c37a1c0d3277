//! Edge selection and failover: which relay to send through, which to name as the standby, and when to move.

use trunk::{Health, Payloads, Peer};
use wire::access::{FAR_FALLBACK_SITE, Up};
use wire::{Instant, Kind, RelayId, SiteId, Span};

use super::Attachment;
use super::edges::EdgeRank;

/// When all trunks are new, how long to wait for a nearer site than the one that answered: time for another hello.
const WAIT_FOR_NEARER: Span = Span::from_millis(550);

/// On joining, the wait for a better-ranked sibling. Two parties at one site save a hop if both take the first.
const WAIT_FOR_BETTER: Span = Span::from_millis(200);

/// On joining, the wait for the standby to answer too, which saves telling everyone about it a moment later.
const WAIT_FOR_STANDBY: Span = Span::from_millis(10);

/// How long a poor but working edge is kept rather than left for a farther site. That is time to dial its siblings, and
/// a quarter of a drain.
const WAIT_BEFORE_FARTHER: Span = Span::from_secs(1);

/// How long a preferred relay must be stable before the caller reverts to it. Until then it takes only new calls and
/// failovers.
const HOME_STEADY: Span = Span::from_secs(5);

/// The shorter wait for a caller that is badly served away from home: only long enough for link state to converge.
const HOME_READY: Span = Span::from_millis(700);

/// The most jitter added to that wait, so that callers do not all revert at once.
const HOME_SPREAD: Span = Span::from_secs(3);

/// The backoff between voluntary moves. If the loss is on the caller's own network, no move helps.
const BETWEEN_MOVES: [Span; 2] = [Span::from_secs(2), Span::from_secs(30)];

/// How long an edge that was left for packet loss is avoided.
const LOSSY_HOLD_DOWN: Span = Span::from_secs(10);

/// A lossy edge is left for a farther site only if the RTT grows by less than this: the time of two retransmissions.
const WORTH_A_DETOUR: Span = Span::from_millis(50);

/// A standby keeps its role through a silence this short, since a change must be signalled to the other party.
const STANDBY_GRACE: Span = Span::from_millis(500);

impl Attachment {
    /// The name of the relay that ranks first.
    pub fn preferred_edge(&self) -> Option<&str> {
        self.edges.iter().min_by_key(|edge| edge.rank).map(|edge| edge.hint.name.as_str())
    }

    /// The best relay that answers, other than the edge. Nearness comes before loss, since a short hop repairs
    /// its losses in less time than it takes to reach another site.
    pub(super) fn runner_up(&self, now: Instant) -> Option<usize> {
        let others = (0..self.edges.len()).filter(|&at| Some(at) != self.edge);
        let working = others.filter(|&at| self.edges[at].edge_rank(now) < EdgeRank::Dead);
        working.min_by_key(|&at| {
            let edge = &self.edges[at];
            (edge.is_dismissed(), edge.distance, edge.edge_rank(now), edge.merit(), Some(at) != self.standby)
        })
    }

    /// Changes the edge and the standby, if there is reason to.
    pub(super) fn choose(&mut self, now: Instant) {
        if let Some(next) = self.runner_up(now).filter(|&next| self.should_move(now, next)) {
            return self.move_to(now, next);
        }
        let standby = self.choose_standby(now);
        if self.edge.is_some() && standby != self.standby {
            self.standby = standby;
            self.admission.moved(now, false);
        }
    }

    /// Handles the edge's advice to move to a less loaded `sibling`. The sibling becomes the first choice permanently,
    /// or the caller would soon revert.
    pub(super) fn prefer(&mut self, now: Instant, sibling: RelayId) {
        let Some(at) = self.edges.iter().position(|edge| edge.hint.id == sibling && edge.distance == 0)
        else {
            return;
        };
        // The sibling may be lightly loaded only because its callers have failed over from it, as this one has.
        if self.edges[at].fled.is_some_and(|fled| now - fled < HOME_STEADY) {
            return;
        }
        let rank = self.edges[at].rank;
        self.edges.iter_mut().filter(|edge| edge.rank < rank).for_each(|edge| edge.rank += 1);
        (self.edges[at].rank, self.recommended) = (0, Some(at));
        self.dial_first(now, |edge| edge.hint.id == sibling);
    }

    /// Makes `site` the first fallback site: from now on it counts as the nearest to home.
    pub(super) fn fall_back_to(&mut self, now: Instant, site: SiteId) {
        let distance = self.edges.iter().find(|edge| edge.hint.id.site == site).map(|edge| edge.distance);
        let Some(distance @ 2..) = distance else { return };
        for edge in self.edges.iter_mut().filter(|edge| (1..=distance).contains(&edge.distance)) {
            edge.distance = if edge.distance == distance { 1 } else { edge.distance + 1 };
        }
        if self.edge.is_some_and(|at| self.edges[at].distance > 1) {
            let there = (0..self.edges.len()).filter(|&at| self.edges[at].distance == 1);
            self.recommended = there.min_by_key(|&at| self.edges[at].merit());
        }
        self.dial_first(now, |edge| edge.distance == 1);
    }

    fn choose_standby(&self, now: Instant) -> Option<usize> {
        let only_hesitates = |&at: &usize| {
            let session = self.edges[at].session.as_ref();
            session.is_some_and(|it| it.health == Health::Silent && now - it.since < STANDBY_GRACE)
        };
        let is_willing = |&at: &usize| !self.edges[at].is_dismissed();
        self.standby.filter(only_hesitates).or_else(|| self.runner_up(now)).filter(is_willing)
    }

    fn should_move(&self, now: Instant, next: usize) -> bool {
        let (candidate, since) = (&self.edges[next], self.session(next).since);
        let Some(at) = self.edge else {
            let ringing = self.edges.iter().position(|edge| edge.is_ringing());
            // The waits run from the oldest connection, so a relay that has long been connected is taken at once.
            let connected = self.edges.iter().filter_map(|edge| edge.session.as_ref()?.connected);
            let since = connected.min().unwrap_or(since);
            return match ringing {
                Some(other) if self.edges[other].distance < candidate.distance => {
                    now - since >= WAIT_FOR_NEARER
                }
                Some(_) if self.admission.has_asked() => true,
                Some(other) if other < next => now - since >= WAIT_FOR_BETTER,
                Some(_) => now - since >= WAIT_FOR_STANDBY,
                None => true,
            };
        };
        let (edge, session) = (&self.edges[at], self.session(at));
        let as_near = candidate.distance <= edge.distance;
        let waited = now - session.dismissed.unwrap_or(session.since) >= WAIT_BEFORE_FARTHER;
        match (edge.edge_rank(now), candidate.edge_rank(now)) {
            _ if self.has_edge_failed(now, at, next) => true,
            (EdgeRank::Dead, _) => as_near && self.is_edge_reported(now) && now >= self.patient_until,
            _ if edge.is_dismissed() => !candidate.is_dismissed() && (as_near || waited),
            // Media is late anyway, so take a nearer relay whatever its record.
            _ if self.admission.is_late
                && candidate.distance < edge.distance
                && !candidate.is_dismissed() =>
            {
                true
            }
            (EdgeRank::Poor, EdgeRank::Fit) => {
                let is_close = self.round_trip(next) < self.round_trip(at) + WORTH_A_DETOUR;
                // A policer on the last mile also drops video, and it takes a while to rule that out.
                let sends_video = self.admission.video.request.video.is_some();
                let is_policed = self.trunks.is_last_mile_limited(session.id) || sends_video && !waited;
                let is_to_blame = self.is_edge_reported(now) || !is_policed;
                is_to_blame && self.next_free_move.is_due(now) && (as_near || waited && is_close)
            }
            (EdgeRank::Fit, EdgeRank::Poor) => {
                let has_healed = self.session(next).health == Health::Good && !candidate.is_dismissed();
                has_healed
                    && now - since >= HOME_READY
                    && self.round_trip(at) > self.round_trip(next) + WORTH_A_DETOUR
            }
            (EdgeRank::Fit, EdgeRank::Fit) if self.recommended == Some(next) => true,
            (EdgeRank::Fit, EdgeRank::Fit) => {
                let is_suffering = edge.distance > 0
                    && (self.admission.is_video_shed()
                        || self.round_trip(at) > self.round_trip(next) + WORTH_A_DETOUR);
                let wait = if is_suffering {
                    HOME_READY.scaled(1.0 + self.jitter)
                } else {
                    HOME_STEADY + HOME_SPREAD.scaled(self.jitter)
                };
                // A better rank among siblings is not worth more loss.
                let is_no_worse = candidate.distance < edge.distance || self.loss(next) <= self.loss(at);
                candidate.merit() < edge.merit() && is_no_worse && now - since >= wait
            }
            _ => false,
        }
    }

    fn round_trip(&self, at: usize) -> Span {
        self.quality(at).map_or(Span::ZERO, |quality| quality.rtt)
    }

    fn loss(&self, at: usize) -> f32 {
        self.trunks.quality(Peer::Access(self.session(at).id)).map_or(0.0, |quality| quality.loss)
    }

    /// Attaches to `next`, and replays there whatever the old edge has not acknowledged.
    fn move_to(&mut self, now: Instant, next: usize) {
        let old = self.edge.replace(next);
        let has_failed = old.is_some_and(|old| self.edges[old].edge_rank(now) != EdgeRank::Fit)
            || self.is_edge_reported(now);
        (self.recommended, self.reported, self.overtaken) = (None, Instant::default(), None);
        if let Some(home) = old.filter(|&old| self.edges[old].distance == 0) {
            self.last_mile = self.trunks.base_rtt(Peer::Access(self.session(home).id)).or(self.last_mile);
        }
        self.describe_path(now, next);
        self.session_mut(next).attached = true;
        self.admission.moved(now, true);
        let is_away = self.edges[next].distance > 0;
        let is_far = is_away && self.round_trip(next) > FAR_FALLBACK_SITE;
        // A silence is often a false alarm, and a status from so distant an edge would come too late to undo the move.
        let is_late = is_far && old.is_some_and(|old| self.edges[old].edge_rank(now) == EdgeRank::Dead);
        let holds_video = is_far || (is_away && self.admission.is_fallback_site_narrow);
        (self.admission.is_late, self.admission.holds_video) = (is_late, holds_video);
        let is_worth_replaying = |kind| match kind {
            // Signals were meant for the old edge.
            Kind::Signal => false,
            Kind::Video => !holds_video,
            // The move is audible anyway, and old audio queued on so long a path would make new audio late too.
            Kind::Audio => !is_far,
            Kind::Control => true,
        };
        let mut unacknowledged = Payloads::default();
        if let Some(old) = old {
            let id = self.session(old).id;
            if has_failed {
                self.edges[old].fled = Some(now);
            }
            let is_lossy = self.session(old).health == Health::Lossy;
            if is_lossy {
                self.session_mut(old).avoided_until = now + LOSSY_HOLD_DOWN;
                self.next_free_move.tried(now, BETWEEN_MOVES);
            }
            self.trunks.reclaim(now, Peer::Access(id), &mut unacknowledged);
            self.trunks.excuse_loss(now);
            if self.edges[old].distance == self.edges[next].distance && !is_lossy {
                self.trunks.hand_over_uplink(now, id, self.session(next).id);
            }
            self.tell(now, old, &Up::StandBy { epoch: self.admission.epoch });
        }
        self.standby = None;
        self.standby = self.choose_standby(now);
        self.send_attach(now);
        for (sent_at, payload) in unacknowledged.iter() {
            if let Some((kind, body)) = super::split(payload).filter(|&(kind, _)| is_worth_replaying(kind)) {
                self.send(now, sent_at.at, kind, body);
            }
        }
    }
}
