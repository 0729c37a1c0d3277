//! Retransmission (ARQ): sends a lost bundle again, if it can still arrive before its deadline.
//!
//! `loss_detection.rs` decides what was lost. A retransmission is a new datagram with a new number, as in QUIC.

use wire::{Instant, Outbox, Span};

use super::transmit::Load;
use super::{Session, Shared};
use crate::Counters;
use crate::format::DATAGRAM_OVERHEAD;
use crate::measure::RoundTrip;

/// An acknowledgement that is less late than this shows no loss.
pub(super) const LEAST_LOSS_MARGIN: Span = Span::from_millis(4);

/// How late an acknowledgement must be to show a loss.
pub(super) fn loss_margin(rtt: &RoundTrip) -> Span {
    (rtt.spread * 4).max(LEAST_LOSS_MARGIN)
}

impl Session {
    /// The retransmission timeout: how long an acknowledgement may take before its bundle counts as lost.
    pub(super) fn loss_timeout(&self) -> Span {
        // The greater of smoothed and latest RTT, as in RFC 9002, or a deep queue would all be retransmitted.
        self.rtt.usual.max(self.rtt.latest)
            + self.flight.ack_delay
            + self.liveness.patience
            + self.liveness.own_wait
            + loss_margin(&self.rtt)
    }

    /// Queues the bundles that loss detection reports for retransmission.
    pub(super) fn find_losses(&mut self, now: Instant, counters: &mut Counters) {
        let is_excused = self.is_peer_overloaded();
        // On a silent trunk everything looks lost. The owner may reclaim it, or it waits for recovery.
        while self.liveness.silent_since.is_none()
            && let Some(index) =
                self.flight.poll_lost(now, self.loss_timeout(), self.loss.share(), &mut self.mtu, is_excused)
        {
            if let Some(outflow) = &mut self.outflow {
                outflow.lost.push_back(index);
            }
        }
        if self.mtu.detect_black_hole(self.flight.next_number()) {
            counters.mtu_black_holes += 1;
            self.black_hole = self.side.is_relay().then_some(now);
        }
    }

    /// Says once that a black hole has stood for two frames of video. Behind a policer, some long datagram arrives.
    pub fn poll_black_hole(&mut self, now: Instant) -> Option<u16> {
        const STANDING: Span = Span::from_millis(70);
        self.black_hole.take_if(|found| now >= *found + STANDING).and_then(|_| self.mtu.black_hole())
    }

    /// Retransmits the lost bundles that can still arrive in time, as far as the budget and the scheduler allow.
    pub(super) fn retransmit(&mut self, now: Instant, out: &mut Outbox, shared: &mut Shared) {
        let (arrival, is_silent) = (now + self.one_way(), self.liveness.silent_since.is_some());
        // Bundles before `next` wait for the scheduler, which may still have capacity for audio behind them.
        let mut next = 0;
        while let Some(&index) = self.outflow.as_ref().and_then(|outflow| outflow.lost.get(next))
            && let (may_send, Some(outflow)) =
                (self.may_send() && self.has_capacity_for_resend(now), &mut self.outflow)
        {
            let wanted =
                outflow.store.get(index).filter(|bundle| !bundle.settled && arrival <= bundle.last_deadline);
            let Some(bundle) = wanted else {
                outflow.lost.remove(next);
                continue;
            };
            if is_silent || !may_send || !outflow.budget.allows_resend() {
                break;
            }
            if !shared.scheduler.allows_repair(now, self.link, bundle.class.protection()) {
                next += 1;
                continue;
            }
            outflow.budget.spend(usize::from(bundle.len) + DATAGRAM_OVERHEAD);
            outflow.lost.remove(next);
            shared.counters.resent += 1;
            self.emit(now, Load::Bundle { index, pad_to: (0, 0) }, true, out, shared);
        }
    }
}
