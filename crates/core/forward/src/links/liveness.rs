//! Liveness detection for a link: decides whether a silent far gateway has died alone, or the whole link has failed.
//!
//! Each trunk detects its own peer's silence, as BFD does. The link is then suspect, and its other gateways are probed.
//! An acknowledgement from any of them clears it. If none answers for longer than a stall, it is cut.

use trunk::Peer;
use wire::{Instant, RelayId, STALL, Span};

use super::link::Link;
use crate::neighbours::{Neighbours, Tier};

/// The least time that a trunk takes to suspect its peer, beyond an RTT. So a packet sent within an RTT plus this of
/// the suspicion was sent after the failure, and its acknowledgement proves that the link works.
const AFTER_THE_TROUBLE: Span = Span::from_millis(12);

/// A link's liveness, as one of its gateways sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trust {
    Clear,
    /// A far gateway is silent, and it is too soon to know whether it or the link has failed, or only stalled.
    Doubted,
    /// No far gateway has answered for longer than a stall lasts.
    Cut,
}

impl Link {
    /// Suspects the link because the trunk to `far` is silent, and probes the other far gateways at once.
    pub fn doubt(&mut self, now: Instant, far: RelayId, neighbours: &mut Neighbours) {
        let rtt = neighbours.quality(far).map_or(Span::ZERO, |trunk| trunk.rtt);
        self.doubted_since = Some(now - rtt - AFTER_THE_TROUBLE);
        self.next_check = now;
        self.bandwidth.iter_mut().for_each(|bandwidth| bandwidth.note_silence());
        self.probe(now, neighbours);
    }

    pub fn probe(&self, now: Instant, neighbours: &mut Neighbours) {
        for &far in &self.far.ranked {
            if neighbours.tier(now, far).answers() {
                neighbours.endpoint.probe(now, Peer::Relay(far));
            }
        }
    }

    pub fn trust(&mut self, now: Instant, neighbours: &Neighbours) -> Trust {
        if self.is_cut() && self.is_given_up(now) {
            return Trust::Cut;
        }
        if self.is_cut() && self.doubted_since.is_some() {
            return Trust::Doubted;
        }
        // Every packet asks this for a round trip after a failure.
        let mut confirmed = self.far.ranked.iter().filter_map(|&it| neighbours.endpoint.confirmed(it));
        self.doubted_since.take_if(|since| confirmed.any(|at| at >= *since));
        if self.doubted_since.is_some() { Trust::Doubted } else { Trust::Clear }
    }

    /// Whether none of the far gateways has been heard lately, so that their whole site may be dark.
    pub fn is_unheard(&self, now: Instant, neighbours: &Neighbours) -> bool {
        let mut heard = self.far.ranked.iter().filter_map(|&far| neighbours.endpoint.heard(far));
        self.is_cut() || self.is_served && heard.all(|it| now >= it + AFTER_THE_TROUBLE * 2)
    }

    pub fn is_cut(&self) -> bool {
        self.is_served && !self.choice.far_tier.answers()
    }

    fn is_given_up(&self, now: Instant) -> bool {
        self.choice.cut_at.is_some_and(|at| now >= at)
    }

    /// Whether it has been cut for so long that the site would have declared it down, if no gateway could cross it.
    pub fn is_long_cut(&self, now: Instant) -> bool {
        self.is_cut() && self.is_given_up(now - STALL / 2)
    }

    /// Whether this relay has no trunk at all over a link that it serves, as when it has just started.
    pub fn is_unconnected(&self) -> bool {
        self.choice.far_tier == Tier::Down
    }
}
