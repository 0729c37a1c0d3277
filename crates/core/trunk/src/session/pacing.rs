//! Pacing on an access trunk, through its [`LastMile`]. A session that carries only audio has none.

use wire::{Instant, Outbox, Span, TrafficClass};

use super::overload::LONGEST_BUNDLE;
use super::stopped::INTERVAL_WHILE_STOPPED;
use super::{Session, Shared};
use crate::scheduler::LastMile;
use crate::{Payload, Peer};

/// Video and repair stop while the network's queue seems this long: more than radio jitter or one key frame causes.
const WINDOW: Span = Span::from_millis(100);

impl Session {
    pub fn last_mile(&self) -> Option<&LastMile> {
        self.outflow.as_ref()?.last_mile.as_deref()
    }

    pub fn last_mile_mut(&mut self) -> Option<&mut LastMile> {
        self.outflow.as_mut()?.last_mile.as_deref_mut()
    }

    /// Takes the last mile's state, to move it to another session that crosses the same last mile.
    pub fn take_last_mile(&mut self) -> Option<Box<LastMile>> {
        self.outflow.as_mut()?.last_mile.take()
    }

    pub fn set_last_mile(&mut self, now: Instant, last_mile: Box<LastMile>) {
        self.open_outflow(now).last_mile = Some(last_mile);
    }

    /// Says whether `payload` may be sent at once. If not, it waits for [`Self::send_paced`].
    pub(super) fn submit(&mut self, now: Instant, to: Peer, payload: &Payload) -> bool {
        let is_video = matches!(payload.class, TrafficClass::Video | TrafficClass::VideoProtection);
        let must_wait = is_video || (payload.class == TrafficClass::BestEffort && self.last_mile().is_some());
        if let Some(last_mile) = self.last_mile_mut().filter(|_| payload.class == TrafficClass::Audio) {
            last_mile.note_audio(now);
        }
        if self.side.is_relay() {
            return true;
        } else if !must_wait {
            return payload.class != TrafficClass::Audio || !self.hold(now, to, payload);
        }
        let is_window_open = self.is_window_open(now);
        let last_mile = self.open_outflow(now).last_mile.get_or_insert_with(|| LastMile::new(now));
        last_mile.submit(now, to, payload, is_window_open)
    }

    /// Sends the packets whose turn has come.
    pub(super) fn send_paced(&mut self, now: Instant, out: &mut Outbox, shared: &mut Shared) {
        let Some(last_mile) = self.last_mile_mut() else { return };
        last_mile.expire(now, &mut shared.scheduler.expired);
        let may_send = self.is_window_open(now) && self.may_send();
        while let Some(packet) = self
            .last_mile_mut()
            .filter(|_| may_send)
            .and_then(|it| it.poll(now, &mut shared.scheduler.expired))
        {
            self.store_payload(now, &packet.payload());
            self.send_bundles(now, true, out, shared);
        }
    }

    /// When [`Self::send_paced`] is next needed. It takes an acknowledgement to open the window.
    pub(super) fn pacing_deadline(&self, now: Instant) -> Instant {
        self.last_mile()
            .filter(|_| self.is_window_open(now) && self.may_send())
            .map_or(Instant::NEVER, |it| it.deadline(now))
    }

    /// Whether the last mile, if the session crosses one, has capacity for a retransmission.
    pub(super) fn has_capacity_for_resend(&mut self, now: Instant) -> bool {
        self.side.is_relay()
            || (self.is_window_open(now) && self.last_mile_mut().is_none_or(|it| it.allows_resend(now)))
    }

    /// Whether the last mile has capacity for parity. A limited one never has, since most parity goes unused.
    pub(super) fn has_capacity_for_parity(&self, now: Instant) -> bool {
        self.side.is_relay()
            || (self.is_window_open(now) && !self.last_mile().is_some_and(LastMile::is_limited))
    }

    /// When the open bundle is sent. Audio waits on a working last mile only if the edge is overloaded.
    pub(super) fn bundle_closes(&self, now: Instant, flushed: Instant) -> Instant {
        let usual = if self.is_bundling() { LONGEST_BUNDLE } else { self.side.bundling() };
        flushed + if self.is_stopped(now) { INTERVAL_WHILE_STOPPED } else { usual }
    }

    fn is_window_open(&self, now: Instant) -> bool {
        let queue = self.last_mile().map_or(Span::ZERO, LastMile::network_queue);
        self.overdue(now).is_none_or(|overdue| queue + overdue < WINDOW)
    }

    /// How late the next acknowledgement is, if one is awaited.
    pub(super) fn overdue(&self, now: Instant) -> Option<Span> {
        // Acknowledgements that keep arriving are not late, whatever the delay of the return path.
        let expected = (self.flight.awaited?.at + self.rtt.path).max(self.flight.answered_at);
        Some(now - (expected + self.flight.ack_delay))
    }
}
