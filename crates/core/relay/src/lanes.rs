//! How a relay's lanes work together, by [`LaneMessage`]s.
//!
//! Every lane forwards packets and serves callers. Only the first keeps link state up to date, leads the site and probes
//! idle trunks often, so an idle relay costs about the same however many lanes it has.

use std::sync::Arc;

use routing::Lsa;
use trunk::{Health, Peer};
use wire::{Instant, Lane, RelayId, Span};

use crate::Relay;
use forward::lane_message::{LaneMessage, News};
use forward::parts::Parts;
use forward::signal::Envelope;

/// A lane other than the first stops its periodic work when it has had no caller and no media for this long. By then
/// it has withdrawn its reservations, and has reported that its load is gone.
const SLEEP_AFTER: Span = Span::from_secs(3);

impl Relay {
    /// The next message for another lane.
    pub fn poll_lane_message(&mut self) -> Option<LaneMessage> {
        self.parts.out.to_lanes.pop_front()
    }

    /// Takes a message from another lane.
    pub fn handle_lane_message(&mut self, now: Instant, message: LaneMessage) {
        match message.news {
            // That lane's own trunk to the site's leader has failed, so it takes this relay for the leader.
            News::Signal(envelope) if envelope.signal.is_for_ledgers() && !self.leader.is_leading() => {
                let leader = self.parts.neighbours.leader(now);
                self.parts.switch().pass_on(now, leader, &envelope);
            }
            News::Signal(envelope) => self.handle_signal(now, *envelope),
            News::LinkState(lsas) => lsas.iter().for_each(|lsa| drop(self.parts.view.table.insert(lsa))),
            News::Silent(relay) if self.parts.neighbours.health(relay) < Health::Silent => {
                self.parts.neighbours.endpoint.probe(now, Peer::Relay(relay));
            }
            News::Silent(_) => {}
            News::Uses(lane, used) => self.redivide_bandwidth(now, lane, used),
        }
        self.handle_signals(now);
    }

    /// Hands a signal to the other lanes that it is for, and returns it if it is also for this one.
    pub(super) fn steer_signal(&mut self, envelope: Envelope) -> Option<Envelope> {
        let me = self.parts.view.lane;
        let mut audience = Lane::covering(envelope.audience(), me.count());
        if audience.clone().any(|lane| lane != me) {
            self.tell_lanes(audience.clone(), true, &News::Signal(Box::new(envelope.clone())));
        }
        audience.any(|lane| lane == me).then_some(envelope)
    }

    /// Tells the first lane that `relay` is silent. The first tells all the others.
    pub(super) fn share_silence(&mut self, relay: RelayId) {
        let me = self.parts.view.lane;
        let lanes = Lane::all(me.count()).filter(|lane| me.is_first() || lane.is_first());
        self.tell_lanes(lanes, true, &News::Silent(relay));
    }

    /// In the first lane: passes on the LSAs that have changed since it last did.
    pub(super) fn share_link_state(&mut self, is_urgent: bool) {
        let (me, lsas) = (self.parts.view.lane, self.parts.view.table.lsas());
        if !me.is_first() || me.is_only() {
            return;
        }
        self.shared_seqs.resize(lsas.len(), 0);
        let seqs = lsas.iter().zip(&mut self.shared_seqs);
        let changed =
            seqs.filter_map(|(lsa, seq)| (std::mem::replace(seq, lsa.seq) != lsa.seq).then_some(lsa));
        let changed: Arc<[Lsa]> = changed.cloned().collect();
        if !changed.is_empty() {
            self.tell_lanes(Lane::all(me.count()), is_urgent, &News::LinkState(changed));
        }
    }

    /// Tells the other lanes if this one's use of the relay's bandwidth has changed.
    pub(super) fn review_bandwidth_share(&mut self, now: Instant) {
        let Parts { view, load, .. } = &self.parts;
        let (me, used) = (view.lane, || load.bandwidth_used(view) * view.share);
        if !me.is_only()
            && let Some(used) = self.lane_shares.to_declare(me, used())
        {
            self.tell_lanes(Lane::all(me.count()), false, &News::Uses(me, used));
            self.redivide_bandwidth(now, me, used);
        }
    }

    fn redivide_bandwidth(&mut self, now: Instant, lane: Lane, used: f64) {
        let Parts { view, neighbours, .. } = &mut self.parts;
        self.lane_shares.declare(lane, used);
        view.set_share(self.lane_shares.of(view.lane));
        neighbours.endpoint.set_rate(now, view.rate);
    }

    /// Whether this lane has nothing to do at its ticks. It then ticks only when something else wakes it.
    pub(super) fn is_asleep(&self) -> bool {
        !self.parts.view.lane.is_first()
            && self.draining_since.is_none()
            && self.parts.flows.is_empty()
            && self.rendezvous.is_empty()
            && self.now >= self.parts.out.last_media.max(self.last_caller) + SLEEP_AFTER
    }

    fn tell_lanes(&mut self, lanes: impl Iterator<Item = Lane>, is_urgent: bool, news: &News) {
        let others = lanes.filter(|&lane| lane != self.parts.view.lane);
        let messages = others.map(|lane| LaneMessage { to: lane.index(), is_urgent, news: news.clone() });
        self.parts.out.to_lanes.extend(messages);
    }
}
