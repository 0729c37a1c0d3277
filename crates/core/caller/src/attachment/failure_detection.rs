//! Edge failure detection: tells a failed edge from trouble on the caller's own network.
//!
//! A stall of the caller's own network makes the edge look dead, and a full uplink makes it look lossy. Moving cures
//! neither, so the caller moves only with a second opinion from a *witness*. That is either a report from the standby,
//! which watches the edge over the site's network, or another relay's reply to a probe sent after everything that the
//! edge has acknowledged.

use trunk::{Health, Peer, Quality};
use wire::access::{FAILING_FOR, Up};
use wire::{Instant, Span};

use super::Attachment;
use super::edges::Fitness;

/// The longest normal silence of an edge during a call: 20 ms between audio packets, a delayed ACK, and some jitter.
pub(super) const HEARD_EVERY: Span = Span::from_millis(50);

/// How long another relay must stay ahead of the edge after recent loss or an outage, when any relay may be the first
/// to answer. The longer time applies if the edge is still heard, or its witness reports no failure.
const CONFIRMATION: Span = Span::from_millis(30);
const ONE_WAY_CONFIRMATION: Span = Span::from_millis(200);

/// A last mile that has never stalled, and whose RTT varies by less than this, is taken to be wired and not radio.
/// Moving to another site without a second opinion needs the stricter limit.
const STEADY: Span = Span::from_millis(3);
const FLAWLESS: Span = Span::from_millis(1);

/// On a lossless last mile with a shorter RTT, a caller gets its own second opinion before a witness could report.
const NEAR: Span = Span::from_millis(5);

/// The longest silence of a relay that is short of CPU, as its siblings usually are too. Each move adds to their work,
/// so after one needless move the caller tolerates such silences for the period below.
const SLOW_RELAY: Span = Span::from_millis(75);
const TOLERANT_FOR: Span = Span::from_secs(60);

/// A caller that would lose its video at the fallback site bears a silence this long, which a busy host's stall can cause.
const BEFORE_LOSING_VIDEO: Span = Span::from_millis(100);

/// The same if its edge and that one's sibling are both silent: a stall of 100 ms, and the pause between two packets.
/// It is not told how full the link to its fallback site is, and finding both silent takes most of this time anyway.
const BEFORE_GIVING_UP_TWO: Span = Span::from_millis(120);

/// When all relays are silent, no more are dialled for this long, which outlasts most stalls.
const LONGEST_STALL: Span = Span::from_millis(300);

/// The longest stop of a mobile network's uplink. It applies while the edge is still heard, but acknowledges nothing.
const LONGEST_STOP: Span = Span::from_secs(5);

impl Attachment {
    /// Asks a standby at the edge's site to watch the edge. That costs probes, so a wired last mile does without.
    pub(super) fn appoint_witness(&mut self, now: Instant) {
        let Some((edge, standby)) = self.active.zip(self.standby) else { return };
        let is_near = |trunk: &Quality| trunk.loss == 0.0 && trunk.rtt < NEAR;
        if self.quality(edge).is_none_or(|trunk| self.is_cable(&trunk) || is_near(&trunk)) {
            return;
        }
        let watched = self.candidates[edge].hint.id;
        let is_sibling = self.candidates[standby].hint.id.site == watched.site;
        if is_sibling && self.session_mut(standby).watches.replace(watched) != Some(watched) {
            self.tell(now, standby, &Up::Watch(watched));
        }
    }

    /// Whether an acknowledgement is overdue on a wired last mile, though the edge is not yet silent. A standby at its
    /// site is then probed once, so that its answer is there by that time, and is not behind the other callers' failovers.
    pub(super) fn is_edge_overdue(&self, now: Instant) -> bool {
        let Some((edge, standby)) = self.active.zip(self.standby).filter(|_| !self.is_edge_punctual(now))
        else {
            return false;
        };
        let is_overdue = |it: Quality| {
            let delay = now - it.awaited;
            it.health < Health::Silent && delay >= it.rtt + it.ack_delay + STEADY && self.is_cable(&it)
        };
        self.candidates[edge].distance == self.candidates[standby].distance
            && self.quality(edge).is_some_and(is_overdue)
    }

    /// The usual case, which is checked first because each packet asks.
    pub(super) fn is_edge_punctual(&self, now: Instant) -> bool {
        self.active.is_some_and(|index| self.trunks.is_punctual(now, self.session(index).id, HEARD_EVERY))
    }

    /// While the edge is silent, probes it and then the witnesses: the best other relay, and the nearest at another site.
    ///
    /// The probes may be queueing in the caller's own network, so they back off, and wait for the last to be answered.
    pub(super) fn probe_witnesses(&mut self, now: Instant) {
        let Some(edge) = self.active.filter(|&index| self.session(index).health >= Health::Silent) else {
            return;
        };
        let (since, site) = (self.session(edge).since, self.candidates[edge].hint.id.site);
        if now < self.probed + ((self.probed - since) / 2).clamp(HEARD_EVERY, LONGEST_STALL) {
            return;
        }
        let others = self.candidates.iter().enumerate();
        let abroad = others.filter(|(_, it)| it.hint.id.site != site && it.fitness(now) < Fitness::Dead);
        let abroad = abroad.min_by_key(|(_, it)| it.distance).map(|(index, _)| index);
        let lately = since.min(now - HEARD_EVERY)..=now;
        let is_free = |&index: &usize| self.quality(index).is_some_and(|it| !lately.contains(&it.awaited));
        let witnesses = [self.runner_up(now).filter(|&index| Some(index) != abroad), abroad];
        let witnesses = witnesses.map(|witness| witness.filter(is_free));
        if witnesses != [None; 2] {
            self.probed = now;
            for index in [edge].into_iter().chain(witnesses.into_iter().flatten()) {
                self.trunks.probe(now, Peer::Access(self.session(index).id));
            }
        }
    }

    /// Notes a datagram from a relay, which a failover may be waiting for. If it `brings_media` while the edge is
    /// quiet, the overlay has given up on the edge, so the edge is probed at once, even by a muted party.
    pub fn note_heard(&mut self, now: Instant, brings_media: bool) {
        if self.is_edge_punctual(now) {
            return;
        }
        let Some((index, edge)) = self.active.zip(self.edge_quality()) else { return };
        if edge.health >= Health::Silent || edge.is_suspended {
            self.review_at = now;
        } else if brings_media && now >= edge.heard + HEARD_EVERY {
            self.trunks.probe(now, Peer::Access(self.session(index).id));
        }
    }

    /// Notes whether the best other relay has acknowledged a datagram sent an RTT later than any that the edge has,
    /// and later than one that the edge has not.
    pub(super) fn weigh_answers(&mut self, now: Instant) {
        let edge = self.edge_quality().filter(|edge| edge.health >= Health::Silent);
        let is_ahead = edge.is_some_and(|edge| {
            let other = self.runner_up(now).and_then(|index| self.quality(index));
            let unanswered = edge.awaited.max(edge.confirmed + edge.rtt);
            other.is_some_and(|other| other.confirmed >= unanswered + (edge.rtt - other.rtt))
        });
        self.overtaken = is_ahead.then(|| self.overtaken.unwrap_or(now));
    }

    /// Whether the edge at `index` has failed, so that the caller should fail over to the relay at `next`.
    pub(super) fn has_edge_failed(&self, now: Instant, index: usize, next: usize) -> bool {
        let Some(edge) = self.quality(index) else { return true };
        // A network that stalls may stall again between two answers, so there the other relay must be heard again.
        let heard = self.quality(next).filter(|_| self.has_stalled).map_or(now, |other| other.heard);
        let has_lasted = |span: Span| self.overtaken.is_some_and(|since| heard >= since + span);
        if self.trunks.has_forgotten(Peer::Access(self.session(index).id)) {
            return true;
        } else if now < edge.heard + if now < self.tolerant_until { SLOW_RELAY } else { HEARD_EVERY }
            || self.waits_for_videos_sake(now, index, next)
        {
            return has_lasted(ONE_WAY_CONFIRMATION);
        }
        let is_clean = edge.loss == 0.0 && now >= self.session(next).since + LONGEST_STALL;
        // A second opinion from another site takes so long that the gap would be audible, so a wired caller goes
        // without.
        let is_far = self.candidates[next].hint.id.site != self.candidates[index].hint.id.site;
        let is_flawless = is_clean && self.is_cable(&edge) && edge.queueing_delay < FLAWLESS;
        let confirmation = match self.session(next).watches {
            _ if is_clean && !self.has_stalled => Span::ZERO,
            // A witness that answers and reports no failure is evidence that the edge works.
            Some(_) if edge.loss > 0.0 => ONE_WAY_CONFIRMATION,
            _ => CONFIRMATION,
        };
        self.reported > edge.heard
            || has_lasted(confirmation)
            || edge.health >= Health::Silent && is_far && is_flawless && self.standby == Some(next)
    }

    /// Whether the edge at `index` has been silent too briefly for a move to `next` that would cut the call's video.
    pub(super) fn waits_for_videos_sake(&self, now: Instant, index: usize, next: usize) -> bool {
        let (edge, sends_video) = (&self.candidates[index], self.admission.video.request.video.is_some());
        let has_sibling = self.standby.is_some_and(|it| self.candidates[it].distance == edge.distance);
        let borne = match self.admission.is_fallback_site_narrow {
            true => BEFORE_LOSING_VIDEO,
            false if sends_video && has_sibling => BEFORE_GIVING_UP_TWO,
            false => return false,
        };
        let is_brief = |edge: Quality| edge.health >= Health::Silent && now < edge.heard + borne;
        self.candidates[next].distance > edge.distance && self.quality(index).is_some_and(is_brief)
    }

    /// Notes that the relay at `index` answers again. If it was left a moment ago, then that was a false alarm.
    pub(super) fn note_return(&mut self, now: Instant, index: usize) {
        if self.candidates[index].failed_over_at.is_some_and(|at| now < at + SLOW_RELAY) {
            self.tolerant_until = now + TOLERANT_FOR;
        }
    }

    pub(super) fn is_cable(&self, edge: &Quality) -> bool {
        edge.loss == 0.0 && edge.queueing_delay < STEADY && !self.has_stalled
    }

    /// Whether there is evidence that the edge has failed, which only needs to last a little longer.
    pub(super) fn is_edge_in_doubt(&self) -> bool {
        self.overtaken.is_some() || self.edge_quality().is_some_and(|edge| self.reported > edge.heard)
    }

    /// Handles a report that the edge is failing. Loss on its trunk is then no evidence about the uplink.
    pub(super) fn handle_report(&mut self, now: Instant) {
        self.reported = now;
        self.trunks.excuse_loss(now + FAILING_FOR);
    }

    /// Whether a relay has lately reported that the edge is silent or lossy.
    pub(super) fn is_reported_failing(&self, now: Instant) -> bool {
        now < self.reported + FAILING_FOR
    }

    /// Whether it is too soon to dial more relays, although the edge at `index` is silent.
    pub(super) fn awaits_witness(&self, now: Instant, index: usize) -> bool {
        let Some(edge) = self.quality(index) else { return false };
        let is_brief = edge.health == Health::Silent && now < self.session(index).since + LONGEST_STALL;
        let has_witness = self.is_cut_off() || self.runner_up(now).is_some();
        let is_uplink_stopped =
            has_witness && now < edge.heard + LONGEST_STALL && now < edge.confirmed + LONGEST_STOP;
        is_uplink_stopped || is_brief && (self.has_second_site() || self.runner_up(now).is_some())
    }

    /// Whether relays at two sites are silent, and no other answers.
    pub(super) fn is_cut_off(&self) -> bool {
        self.has_second_site()
            && self
                .candidates
                .iter()
                .filter_map(|it| it.session.as_ref())
                .all(|it| it.health >= Health::Silent)
    }

    fn has_second_site(&self) -> bool {
        let mut sites = self.candidates.iter().filter(|it| it.is_connected()).map(|it| it.hint.id.site);
        sites.next().is_some_and(|first| sites.any(|site| site != first))
    }

    pub(super) fn quality(&self, index: usize) -> Option<Quality> {
        self.trunks.quality(Peer::Access(self.session(index).id))
    }
}
