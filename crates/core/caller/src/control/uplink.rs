//! The congestion window for notes and mailbox requests on the caller's uplink.
//!
//! They go ahead of video and beside audio, so a long message must not fill a thin uplink's queue. The window follows that
//! queue's delay, as in LEDBAT (RFC 6817), and is clocked by the trunk's acknowledgements.

use std::collections::VecDeque;

use wire::{Instant, Span};

/// The least window, which is also the first: one fragment. On a thin uplink even that is late, and is sent again.
const LEAST_BYTES: usize = 1_000;

/// An uplink whose RTT has never varied by this much is no thin one, so its window begins with room for the longest message.
const STEADY: Span = Span::from_millis(2);
const STEADY_BYTES: usize = 20_000;

/// The queueing delay above which it is halved, beyond the path's jitter.
const TARGET: Span = Span::from_millis(40);

/// A party that has hung up has no audio to protect. Much more than this would overflow a thin uplink's queue.
const TARGET_WITHOUT_MEDIA: Span = Span::from_millis(120);

/// What has had no acknowledgement for this long is taken to be lost. A window that was unused for as long begins afresh.
const TIMEOUT: Span = Span::from_secs(1);

pub struct UplinkWindow {
    bytes: usize,
    /// When each payload was sent, and its size.
    in_flight: VecDeque<(Instant, usize)>,
    /// When it last had a burst in flight.
    last_used: Instant,
    has_queued: bool,
    /// How much the RTT varied while it was last unused. No smaller window would lessen that.
    jitter: Span,
}

impl Default for UplinkWindow {
    fn default() -> Self {
        Self {
            bytes: LEAST_BYTES,
            in_flight: VecDeque::new(),
            last_used: Instant::default(),
            has_queued: false,
            jitter: Span::ZERO,
        }
    }
}

impl UplinkWindow {
    pub fn is_open(&self) -> bool {
        self.bytes_in_flight() < self.bytes
    }

    fn bytes_in_flight(&self) -> usize {
        self.in_flight.iter().map(|&(_, bytes)| bytes).sum()
    }

    pub fn note_sent(&mut self, now: Instant, bytes: usize) {
        self.in_flight.push_back((now, bytes));
    }

    /// Begins afresh if the edge was silent behind a burst, as TCP does after a timeout. By now the queue has drained, so
    /// the trunk would not show it.
    pub fn handle_silence(&mut self, lasted: Span) {
        if self.bytes_in_flight() > LEAST_BYTES && lasted > self.jitter + TARGET_WITHOUT_MEDIA {
            (self.bytes, self.has_queued) = (LEAST_BYTES, true);
            self.in_flight.clear();
        }
    }

    /// Takes what the `trunk` to the edge has had acknowledged. Only a window that was full grows.
    pub fn review(&mut self, now: Instant, trunk: &trunk::Quality, has_hung_up: bool) {
        self.has_queued |= trunk.scatter >= STEADY;
        let target = self.jitter + if has_hung_up { TARGET_WITHOUT_MEDIA } else { TARGET };
        let (before, mut is_queued) = (self.bytes_in_flight(), trunk.last_rtt > trunk.rtt + target);
        let has_landed = |sent| sent <= trunk.confirmed && sent < trunk.awaited;
        let is_over = |&mut (sent, _): &mut (Instant, usize)| has_landed(sent) || now >= sent + TIMEOUT;
        while let Some((sent, _)) = self.in_flight.pop_front_if(is_over) {
            is_queued |= !has_landed(sent);
        }
        let landed = before - self.bytes_in_flight();
        if before >= LEAST_BYTES {
            self.last_used = now;
            if landed > 0 && is_queued {
                self.bytes = LEAST_BYTES.max(self.bytes.min(before) / 2);
            } else if before >= self.bytes {
                self.bytes += landed;
            }
        } else if now >= self.last_used + TIMEOUT {
            self.jitter = trunk.scatter;
            self.bytes = if self.has_queued { LEAST_BYTES } else { STEADY_BYTES };
        }
    }
}
