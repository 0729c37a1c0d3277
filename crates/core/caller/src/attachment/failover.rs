//! Edge selection and failover: which relay to send through, which to name as the standby, and when to move.
//!
//! Candidates are compared by `distance` (which site), then `fitness` (how well it works now), then `priority` (which
//! relay of the home site). `preference` is distance and priority alone: the order when nothing has failed.

use trunk::{Health, Payloads, Peer};
use wire::access::{FAR_FALLBACK_SITE, Up};
use wire::{Instant, Kind, RelayId, SiteId, Span};

use super::Attachment;
use super::edges::Fitness;

/// When all trunks are new, how long to wait for a nearer site than the one that answered: time for another hello.
const WAIT_FOR_NEARER: Span = Span::from_millis(550);

/// On joining, the wait for a sibling of higher priority. Both parties of a call have the same order of a site's
/// relays, so two at one site can share an edge and save a hop.
const WAIT_FOR_BETTER: Span = Span::from_millis(200);

/// On joining, the wait for the standby to answer too, which saves telling everyone about it a moment later.
const WAIT_FOR_STANDBY: Span = Span::from_millis(10);

/// How long a poor but working edge is kept rather than left for a farther site. That is time to dial its siblings, and
/// well within the 3.8 s for which a draining relay keeps forwarding.
const WAIT_BEFORE_FARTHER: Span = Span::from_secs(1);

/// How long a preferred relay must be stable before the caller reverts to it. Until then it takes only new calls and
/// failovers.
const REVERT_AFTER: Span = Span::from_secs(5);

/// The shorter wait for a caller that is badly served away from home: only long enough for link state to converge.
const FAST_REVERT_AFTER: Span = Span::from_millis(700);

/// The most jitter added to [`REVERT_AFTER`], so that callers do not all revert at once.
const REVERT_JITTER: Span = Span::from_secs(3);

/// The backoff between moves away from packet loss. If the loss is on the caller's own network, no move helps.
const LOSS_MOVE_BACKOFF: [Span; 2] = [Span::from_secs(2), Span::from_secs(30)];

/// How long an edge that was left for packet loss is avoided.
const LOSSY_HOLD_DOWN: Span = Span::from_secs(10);

/// The same when all that it has to offer is a better priority. An idle trunk can't show that the loss has ended, so
/// going back is a gamble, and a sibling serves as well meanwhile.
const LOSSY_SIBLING_HOLD_DOWN: Span = Span::from_secs(120);

/// The most RTT that a farther site may add for the sake of less loss: the time of two retransmissions.
const MAX_EXTRA_RTT: Span = Span::from_millis(50);

/// A relay is avoided like a lossy one if its RTT is this much more than that of another which should be no nearer.
const SLOW: Span = Span::from_millis(150);

/// A standby keeps its role through a silence this short, since a change must be signalled to the other party.
const STANDBY_GRACE: Span = Span::from_millis(500);

impl Attachment {
    /// The name of the relay with the highest priority.
    pub fn preferred_edge(&self) -> Option<&str> {
        self.candidates.iter().min_by_key(|edge| edge.priority).map(|edge| edge.hint.name.as_str())
    }

    pub fn edge(&self) -> Option<&wire::EdgeHint> {
        Some(&self.candidates[self.active?].hint)
    }

    /// The best relay that answers, other than the edge. Nearness comes before loss, since a short hop repairs
    /// its losses in less time than it takes to reach another site.
    pub(super) fn runner_up(&self, now: Instant) -> Option<usize> {
        let others = (0..self.candidates.len()).filter(|&index| Some(index) != self.active);
        let working = others.filter(|&index| self.candidates[index].fitness(now) < Fitness::Dead);
        working.min_by_key(|&index| {
            let edge = &self.candidates[index];
            (
                edge.has_rejected(),
                edge.is_isolated(now),
                edge.distance,
                edge.isolation(now),
                edge.fitness(now),
                edge.preference(),
                Some(index) != self.standby,
            )
        })
    }

    /// Changes the edge and the standby, if there is reason to.
    pub(super) fn choose(&mut self, now: Instant) {
        if self.active.is_none() && self.nearest_site.is_in_doubt() {
            return;
        }
        self.avoid_slow_relays(now);
        if let Some(next) = self.runner_up(now).filter(|&next| self.should_move(now, next)) {
            return self.move_to(now, next);
        }
        let standby = self.choose_standby(now);
        if self.active.is_some() && standby != self.standby {
            self.standby = standby;
            self.admission.start_epoch(now);
        }
    }

    /// Avoids each relay that has grown slow. Its trunk soon takes the longer RTT for its path's, and is healthy again.
    ///
    /// The caller's own network slows every trunk, so the quicker one must have been measured at least as lately.
    fn avoid_slow_relays(&mut self, now: Instant) {
        let trunk = |this: &Self, index: usize| {
            this.candidates[index].session.as_ref().filter(|it| it.health == Health::Good)?;
            this.quality(index)
        };
        for index in 0..self.candidates.len() {
            let Some(slow) = trunk(self, index).filter(|it| it.rtt > SLOW) else { continue };
            let distance = self.candidates[index].distance;
            let is_peer = |&other: &usize| distance == 0 || self.candidates[other].distance == distance;
            let mut peers = (0..self.candidates.len()).filter(is_peer).filter_map(|it| trunk(self, it));
            let is_slow =
                peers.any(|it| it.rtt.max(it.last_rtt) + SLOW < slow.rtt && it.confirmed >= slow.confirmed);
            if is_slow && slow.confirmed > self.session(index).since {
                self.session_mut(index).avoided_until = now + LOSSY_HOLD_DOWN;
            }
        }
    }

    /// Handles the edge's advice to move to a less loaded `sibling`. The sibling becomes the first choice permanently,
    /// or the caller would soon revert.
    pub(super) fn prefer(&mut self, now: Instant, sibling: RelayId) {
        let Some(index) =
            self.candidates.iter().position(|edge| edge.hint.id == sibling && edge.distance == 0)
        else {
            return;
        };
        // The sibling may be lightly loaded only because its callers have failed over from it, as this one has. That is
        // worth the risk only if this edge has no bandwidth for our video.
        let has_failed = self.candidates[index].failed_over_at.is_some_and(|at| now - at < REVERT_AFTER);
        if has_failed && !self.admission.is_video_shed() {
            return;
        }
        let priority = self.candidates[index].priority;
        self.candidates
            .iter_mut()
            .filter(|edge| edge.priority < priority)
            .for_each(|edge| edge.priority += 1);
        (self.candidates[index].priority, self.recommended) = (0, Some(index));
        self.dial_first(now, |edge| edge.hint.id == sibling);
    }

    /// Makes `site` the first fallback site: from now on it counts as the nearest to home.
    pub(super) fn fall_back_to(&mut self, now: Instant, site: SiteId) {
        let distance =
            self.candidates.iter().find(|edge| edge.hint.id.site == site).map(|edge| edge.distance);
        let Some(distance @ 2..) = distance else { return };
        for edge in self.candidates.iter_mut().filter(|edge| (1..=distance).contains(&edge.distance)) {
            edge.distance = if edge.distance == distance { 1 } else { edge.distance + 1 };
        }
        if self.active.is_some_and(|index| self.candidates[index].distance > 1) {
            let there = (0..self.candidates.len()).filter(|&index| self.candidates[index].distance == 1);
            self.recommended = there.min_by_key(|&index| self.candidates[index].preference());
        }
        self.dial_first(now, |edge| edge.distance == 1);
    }

    fn choose_standby(&self, now: Instant) -> Option<usize> {
        // Its silence says nothing while the caller is cut off, so the grace runs from the edge's return.
        let edge_since = self.active.map_or(Instant::default(), |index| self.session(index).since);
        let is_briefly_silent = |&index: &usize| {
            let silent = self.candidates[index].session.as_ref().filter(|it| it.health >= Health::Silent);
            silent.is_some_and(|it| self.is_cut_off() || now - it.since.max(edge_since) < STANDBY_GRACE)
        };
        let is_willing = |&index: &usize| !self.candidates[index].has_rejected();
        self.standby.filter(is_briefly_silent).or_else(|| self.runner_up(now)).filter(is_willing)
    }

    /// Whether to make the relay at `next` the edge now. Before a move by choice, that relay is asked for room.
    fn should_move(&mut self, now: Instant, next: usize) -> bool {
        let Some(active) = self.active else { return self.should_attach(now, next) };
        let (edge, candidate) = (&self.candidates[active], &self.candidates[next]);
        let as_near = candidate.distance <= edge.distance;
        match (edge.fitness(now), candidate.fitness(now)) {
            _ if self.has_edge_failed(now, active, next) => true,
            (Fitness::Dead, _) => as_near && self.is_reported_failing(now) && now >= self.tolerant_until,
            _ if edge.has_rejected() => {
                !candidate.has_rejected() && (as_near || self.has_waited_for_siblings(now, active))
            }
            _ if let Some(should_escape) = self.should_escape(now, active, next) => should_escape,
            // Media is late anyway, so take a nearer relay whatever its record.
            _ if self.admission.is_late
                && candidate.distance < edge.distance
                && !candidate.has_rejected() =>
            {
                true
            }
            // The edge has no time for this caller, which has nothing to lose. A guest only goes back towards home.
            (_, Fitness::Fit)
                if (edge.distance == 0 || candidate.distance < edge.distance)
                    && self.quality(active).is_some_and(|it| it.is_suspended) =>
            {
                // Another site may be overloaded and yet have room, and turns the caller away if it has none.
                !as_near || self.quality(next).is_some_and(|it| !it.is_overloaded)
            }
            // A sibling has kept time for it. A farther relay is asked early, since the move can't wait for its answer.
            (fitness, Fitness::Fit) if fitness == Fitness::Poor || self.is_loss_confirmed(now, active) => {
                (as_near || self.seek_room(now, next) != Some(false))
                    && self.should_leave_lossy_edge(now, active, next)
            }
            // A relay that was lossy a while ago is better than one that is so now.
            (_, Fitness::Poor) if self.is_loss_confirmed(now, active) => {
                let has_recovered =
                    self.quality(next).is_some_and(|it| it.health == Health::Good && !it.is_losing_much);
                has_recovered
                    && as_near
                    && !candidate.has_rejected()
                    && !self.is_much_farther(next, active)
                    && self.should_leave_lossy_edge(now, active, next)
            }
            _ if edge.distance > 0 && candidate.distance == 0 && now < self.stays_away_until => false,
            (Fitness::Fit, Fitness::Poor) => {
                self.should_end_hold_down(now, active, next) && self.seek_room(now, next) == Some(true)
            }
            (Fitness::Fit, Fitness::Fit) => {
                self.recommended == Some(next)
                    || self.should_revert(now, active, next) && self.seek_room(now, next) == Some(true)
            }
            _ => false,
        }
    }

    /// While there is no edge: whether to take `next`, or wait for a relay that is still connecting.
    fn should_attach(&self, now: Instant, next: usize) -> bool {
        let connecting = self.candidates.iter().position(|edge| edge.is_connecting());
        // The waits run from the oldest connection, so a relay that has long been connected is taken at once.
        let connected = self.candidates.iter().filter_map(|edge| edge.session.as_ref()?.connected);
        let waited = now - connected.min().unwrap_or(self.session(next).since);
        match connecting {
            Some(other) if self.candidates[other].distance < self.candidates[next].distance => {
                waited >= WAIT_FOR_NEARER
            }
            Some(_) if self.admission.has_asked() => true,
            Some(other) if other < next => waited >= WAIT_FOR_BETTER,
            Some(_) => waited >= WAIT_FOR_STANDBY,
            None => true,
        }
    }

    /// Whether the edge is losing packets by two accounts. Its own trunk need not then have reached a verdict.
    fn is_loss_confirmed(&self, now: Instant, edge: usize) -> bool {
        self.is_reported_failing(now) && self.quality(edge).is_some_and(|it| it.is_losing_much)
    }

    /// Whether moving to `next` is likely to cure the packet loss at the `active` edge, and is worth its latency.
    fn should_leave_lossy_edge(&self, now: Instant, active: usize, next: usize) -> bool {
        let as_near = self.candidates[next].distance <= self.candidates[active].distance;
        // The only relay of its site has no siblings to wait for, once it has owned up to the loss.
        let site = self.candidates[active].hint.id.site;
        let is_alone = self.candidates.iter().filter(|it| it.hint.id.site == site).count() == 1;
        let waited = self.has_waited_for_siblings(now, active) || is_alone && self.is_reported_failing(now);
        let is_close = self.round_trip(next) < self.round_trip(active) + MAX_EXTRA_RTT;
        // A policer on the last mile also drops video, and it takes a while to rule that out.
        let sends_video = self.admission.video.request.video.is_some();
        let is_policed = self.trunks.is_last_mile_limited(self.session(active).id) || sends_video && !waited;
        let is_to_blame = self.is_reported_failing(now) || !is_policed;
        let was_late = self.candidates[next].left_late_at.is_some_and(|at| now - at < LOSSY_HOLD_DOWN);
        is_to_blame && !was_late && self.loss_move_backoff.is_due(now) && (as_near || waited && is_close)
    }

    /// Whether to return to `next` before its [`LOSSY_HOLD_DOWN`] is over: it has recovered, and is much nearer.
    fn should_end_hold_down(&self, now: Instant, active: usize, next: usize) -> bool {
        let session = self.session(next);
        let has_recovered = session.health == Health::Good && !self.candidates[next].has_rejected();
        has_recovered && now - session.since >= FAST_REVERT_AFTER && self.is_much_farther(active, next)
    }

    /// Whether to leave a working edge for `next`, because that is preferred and has been stable for long enough.
    fn should_revert(&self, now: Instant, active: usize, next: usize) -> bool {
        let (edge, candidate) = (&self.candidates[active], &self.candidates[next]);
        let is_sent_home = candidate.distance == 0 && now < self.sent_home_until;
        let is_badly_served = edge.distance > 0
            && (is_sent_home || self.admission.is_video_shed() || self.is_much_farther(active, next));
        let wait = if is_badly_served {
            FAST_REVERT_AFTER.scaled(1.0 + self.jitter)
        } else {
            REVERT_AFTER + REVERT_JITTER.scaled(self.jitter)
        };
        // A better priority among siblings is not worth more loss.
        let was_lossy = candidate.left_for_loss_at.is_some_and(|at| now - at < LOSSY_SIBLING_HOLD_DOWN);
        let is_no_worse =
            candidate.distance < edge.distance || !was_lossy && self.loss(next) <= self.loss(active);
        let is_no_worse = is_no_worse && self.round_trip(next) <= self.round_trip(active) + SLOW;
        candidate.preference() < edge.preference() && is_no_worse && now - self.session(next).since >= wait
    }

    /// Whether [`WAIT_BEFORE_FARTHER`] has passed since the edge rejected us, or else since its health changed.
    fn has_waited_for_siblings(&self, now: Instant, active: usize) -> bool {
        let session = self.session(active);
        now - session.rejected_at.unwrap_or(session.since) >= WAIT_BEFORE_FARTHER
    }

    fn is_much_farther(&self, index: usize, other: usize) -> bool {
        self.round_trip(index) > self.round_trip(other) + MAX_EXTRA_RTT
    }

    fn round_trip(&self, index: usize) -> Span {
        self.quality(index).map_or(Span::ZERO, |quality| quality.rtt)
    }

    fn loss(&self, index: usize) -> f32 {
        self.trunks.quality(Peer::Access(self.session(index).id)).map_or(0.0, |quality| quality.loss)
    }

    /// Attaches to `next`, and replays there whatever the old edge has not acknowledged.
    fn move_to(&mut self, now: Instant, next: usize) {
        let old = self.active.replace(next);
        let is_lossy = old.is_some_and(|old| match self.session(old).health {
            Health::Good => self.is_loss_confirmed(now, old),
            health => health == Health::Lossy,
        });
        let has_failed = old.is_some_and(|old| self.candidates[old].fitness(now) != Fitness::Fit)
            || self.is_reported_failing(now);
        self.admission.is_failover =
            has_failed && old.is_some_and(|old| !self.candidates[old].has_rejected());
        (self.recommended, self.reported, self.overtaken) = (None, Instant::default(), None);
        if let Some(old) = old.filter(|_| self.admission.is_late) {
            self.candidates[old].left_late_at = Some(now);
        }
        if let Some(home) = old.filter(|&old| self.candidates[old].distance == 0) {
            self.last_mile = self.trunks.base_rtt(Peer::Access(self.session(home).id)).or(self.last_mile);
        }
        self.describe_path(now, next);
        self.session_mut(next).attached = true;
        self.admission.start_epoch_at_new_edge(now);
        let is_away = self.candidates[next].distance > 0;
        let is_far = is_away && self.round_trip(next) > FAR_FALLBACK_SITE;
        // A silence is often a false alarm, and a status from so distant an edge would come too late to undo the move.
        let is_late = is_far && old.is_some_and(|old| self.candidates[old].fitness(now) == Fitness::Dead);
        let caps_video = is_far || (is_away && self.admission.is_fallback_site_narrow);
        (self.admission.is_late, self.admission.caps_video) = (is_late, caps_video);
        let is_worth_replaying = |kind| match kind {
            // Signals were meant for the old edge.
            Kind::Signal => false,
            Kind::Video => !caps_video,
            // The move is audible anyway, and old audio queued on so long a path would make new audio late too.
            Kind::Audio => !is_far,
            Kind::Control => true,
        };
        let mut unacknowledged = Payloads::default();
        if let Some(old) = old {
            let id = self.session(old).id;
            if has_failed {
                self.candidates[old].failed_over_at = Some(now);
            }
            if is_lossy {
                self.session_mut(old).avoided_until = now + LOSSY_HOLD_DOWN;
                self.candidates[old].left_for_loss_at = Some(now);
                self.loss_move_backoff.tried(now, LOSS_MOVE_BACKOFF);
            }
            self.trunks.reclaim(now, Peer::Access(id), &mut unacknowledged);
            self.trunks.excuse_loss(now);
            if self.candidates[old].distance == self.candidates[next].distance && !is_lossy {
                self.trunks.hand_over_uplink(now, id, self.session(next).id);
            }
            self.tell(now, old, &Up::StandBy { epoch: self.admission.epoch, wants_room: None });
        }
        self.standby = None;
        self.standby = self.choose_standby(now);
        self.send_attach(now);
        self.replay(now, &unacknowledged, is_worth_replaying);
    }
}
