//! A last mile that has stopped, as a mobile network's does for seconds at a time.
//!
//! All that is sent meanwhile waits in the network's buffer, and holds up fresh audio when the link returns. So a
//! session sends as little as it can without risk to audio that could still arrive:
//!
//! | it sees | so its own direction | it sends |
//! |---|---|---|
//! | no acknowledgement | may work: only the return direction may have stopped | audio, in bundles |
//! | fresh datagrams that acknowledge nothing recent | is *blocked* | only probes. The newest audio is held |

use wire::{Instant, Span};

use super::Session;
use crate::{Payload, Payloads, Peer, Queued};

/// With an acknowledgement this late, the last mile has stopped.
const STOPPED: Span = Span::from_millis(200);

/// The interval between datagrams then, as with Nagle's algorithm. Four audio packets in one cost what plain UDP does.
pub(super) const INTERVAL_WHILE_STOPPED: Span = Span::from_millis(80);

/// A blocked way is still given this many bytes, to keep it busy for the RTT that it takes to see its return.
const LEAST_WINDOW: u32 = 2_000;

/// How long a datagram from the peer counts as evidence that our direction is blocked. Its direction may stop too, and ours recover unseen.
const EVIDENCE_LASTS: Span = Span::from_millis(300);

/// Audio that has been held for longer has no time left for the rest of its way.
const LONGEST_HOLD: Span = Span::from_millis(320);

impl Session {
    pub(super) fn is_stopped(&self, now: Instant) -> bool {
        !self.side.is_relay() && self.overdue(now).is_some_and(|overdue| overdue >= STOPPED)
    }

    pub(super) fn is_blocked(&self, now: Instant) -> bool {
        // A delay that stands still becomes part of `rtt.path`, and audio may yet be in time behind it.
        !self.side.is_relay()
            && self.flight.bytes_in_flight() > LEAST_WINDOW
            && self.heard_promptly - self.flight.oldest_awaited() > self.rtt.path + STOPPED
            && now < self.heard_promptly + EVIDENCE_LASTS
    }

    /// When a datagram that is `wanted` only for an acknowledgement or a probe may leave.
    pub(super) fn bare_datagram_at(&self, now: Instant, wanted: Instant) -> Instant {
        // A caller compares its edge's answers with a witness's, so neither such a probe nor its answer may wait.
        let is_urgent = self.liveness.is_running() || self.receipts.is_urgent();
        let must_wait = (self.is_stopped(now) || self.is_blocked(now)) && !is_urgent;
        // Between relays, acknowledgements and probes alone can keep a narrow link's queue full.
        let must_wait = must_wait || self.overflow(now).is_some_and(|it| it.is_deep);
        if must_wait { wanted.max(self.last_sent + INTERVAL_WHILE_STOPPED) } else { wanted }
    }

    /// Holds back a packet of audio if the way is blocked, and says whether it did.
    pub(super) fn hold(&mut self, now: Instant, to: Peer, audio: &Payload) -> bool {
        let must_wait = self.has_held_audio() || self.is_blocked(now);
        if must_wait {
            let expires = audio.deadline.min(now + LONGEST_HOLD);
            self.open_outflow(now).held.push_back(Queued::new(to, audio, expires));
        }
        must_wait
    }

    /// Whether audio is held that [`Self::release`] would now send.
    pub(super) fn can_release(&self, now: Instant) -> bool {
        self.has_held_audio() && !self.is_blocked(now)
    }

    /// Drops the held audio that has expired, and sends the rest once the way is clear.
    pub(super) fn release(&mut self, now: Instant) {
        let is_clear = self.can_release(now);
        while let Some(outflow) = &mut self.outflow
            && let Some(packet) = outflow.held.pop_front_if(|packet| is_clear || now > packet.expires)
        {
            if now <= packet.expires {
                self.store_payload(now, &packet.payload());
            }
        }
    }

    /// Takes back the held audio.
    pub fn reclaim_held(&mut self, into: &mut Payloads) {
        for packet in self.outflow.iter_mut().flat_map(|outflow| outflow.held.drain(..)) {
            into.push(packet.payload().sent_at, packet.payload().body);
        }
    }

    fn has_held_audio(&self) -> bool {
        self.outflow.as_ref().is_some_and(|outflow| !outflow.held.is_empty())
    }
}
