//! Frames go onto a link through its [gate](super::gate), at the pace of this gateway's [share](super::shares).

use trunk::{Health, Peer};
use wire::{Instant, Rate, RelayId, SiteId, Span};

use super::fate::Fate;
use super::link::Trust;
use super::{Frame, Switch};
use crate::signal::{Local, Signal};

/// A frame should leave its gate this long before it is due: then it arrives 20 ms short of the 300 that
/// make a call unusable.
pub(super) const COMFORT: Span = Span::from_millis(120);

impl Switch {
    /// Sends over the link itself, now or in its turn. A frame that also went round it is not worth repairing.
    pub(super) fn send_across(&mut self, now: Instant, frame: Frame, next: SiteId, repair: bool) -> Fate {
        self.links[next.index()].audit(now, &self.neighbours);
        if self.links[next.index()].is_review_due(now) {
            self.review_congestion(now, next);
        }
        if !self.egress.fits(&frame.header) || !self.links[next.index()].takes(now, &frame) {
            return Fate::Shed;
        }
        let Self { links, table, paced, .. } = self;
        let link = &mut links[next.index()];
        let comfortable = || frame.due(now, table, 0) - COMFORT;
        if link.gate.lets_through(now, &frame, repair, comfortable) {
            return self.put_on_link(now, frame, next, repair);
        }
        if !paced.contains(&next) {
            paced.push(next);
        }
        Fate::Sent
    }

    /// Sends the frames whose turn has come.
    pub fn pace(&mut self, now: Instant) {
        for at in (0..self.paced.len()).rev() {
            let next = self.paced[at];
            if now >= self.links[next.index()].gate.next_turn() {
                self.take_turn(now, next);
            }
            if self.links[next.index()].gate.next_turn() == Instant::NEVER {
                self.paced.swap_remove(at);
            }
        }
    }

    pub fn pace_deadline(&self) -> Instant {
        self.paced.iter().map(|far| self.links[far.index()].gate.next_turn()).min().unwrap_or(Instant::NEVER)
    }

    /// Looks at whether the link to `far` is overflowing, if it is suspect.
    pub fn review_congestion(&mut self, now: Instant, far: SiteId) {
        // Every call is stuck on the only way, though none of those that pass this gateway may have been told to leave.
        if self.links[far.index()].relief.shed(now).percent > 0 && self.way_round(far, far, 0).is_none() {
            self.links[far.index()].last_stuck = now;
        }
        let said = [self.table.said(self.me.site, far), self.table.said(far, self.me.site)];
        let link = &mut self.links[far.index()];
        let was_watched = link.is_watched();
        link.review_congestion(now, said, &mut self.neighbours);
        if link.is_watched() && !was_watched && !self.neighbours.is_slow_elsewhere(now, far) {
            let steward = self.steward(now);
            self.tell(now, steward, Signal::Local(Local::Warning(far)));
        }
    }

    /// Another gateway of the link to `far` says what it needs, and wants to hear the same if it `is_short`.
    pub fn on_need(&mut self, now: Instant, sibling: RelayId, far: SiteId, need: Rate, is_short: bool) {
        let Some(link) = self.links.get_mut(far.index()).filter(|link| link.is_served) else { return };
        link.refresh(now, self.me, &self.neighbours);
        link.shares.note_need(sibling, need);
        link.divide(now, &self.neighbours);
        if is_short && link.may_ask(now) {
            self.declare_need(now, far, false);
        }
    }

    fn take_turn(&mut self, now: Instant, next: SiteId) {
        let link = &mut self.links[next.index()];
        link.refresh(now, self.me, &self.neighbours);
        link.divide(now, &self.neighbours);
        link.audit(now, &self.neighbours);
        self.counters.shed += link.gate.expire(now);
        let is_in_doubt = matches!(link.trust(now, &self.neighbours), Trust::Doubted | Trust::Cut);
        while let Some(waiting) = self.links[next.index()].gate.release(now) {
            // The link may have fallen silent while it waited.
            let went_round =
                !waiting.is_only_copy || (is_in_doubt && self.detour(now, waiting.frame(), next).is_sent());
            let fate = self.put_on_link(now, waiting.frame(), next, !went_round);
            self.count(fate);
        }
        let link = &mut self.links[next.index()];
        if link.gate.is_short() {
            link.last_short = now;
            // A young trunk sends parity against loss that it has yet to see, and that is the first to go.
            // Room is kept for that of a single file.
            for &far in &link.far.ranked {
                let is_guessing = self.neighbours.quality(far).is_some_and(|it| it.loss == 0.0);
                if link.gate.is_swamped(now) || (is_guessing && !link.far.in_single_file) {
                    self.neighbours.endpoint.economise(now, Peer::Relay(far));
                }
            }
        }
        if link.gate.is_short() && link.may_ask(now) {
            self.declare_need(now, next, true);
        }
    }

    fn declare_need(&mut self, now: Instant, far: SiteId, is_short: bool) {
        let link = &mut self.links[far.index()];
        let need = link.shares.declare(now, link.gate.backlog());
        for sibling in link.siblings().to_vec() {
            self.tell_neighbour(now, sibling, Signal::Local(Local::Need { far, need, is_short }));
        }
    }

    fn put_on_link(&mut self, now: Instant, mut frame: Frame, next: SiteId, repair: bool) -> Fate {
        let link = &mut self.links[next.index()];
        // A new directory may have taken the link away while the frame waited.
        if !link.is_served {
            return Fate::Stranded;
        }
        let far = link.far_gateway(&mut frame, self.policy.braid);
        let due = if repair { frame.due(now, &self.table, 1) } else { now };
        // The trickle may be all that is left of a stream, and five losses in a row would be a second's gap.
        if frame.header.vital && self.neighbours.health(far) == Health::Lossy {
            return self.pass(now, far, frame, now).max(self.pass(now, far, frame, due));
        }
        self.pass(now, far, frame, due)
    }
}
