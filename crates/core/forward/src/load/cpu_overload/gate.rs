//! Drops datagrams before they are decrypted, which costs about a tenth of carrying them.
//!
//! Each sender's input stays in order of arrival, so no trunk sees reordering. It is dropped at the queue's head, where
//! its age and its call are known.

use ice::Source;
use wire::{CallId, Instant, Kind, Purpose, Span};

use super::CpuOverload;
use super::backlog::TOO_OLD;
use super::suspension::{KEEPALIVE, TOLD_FOR, WEBRTC_KEEPALIVE};
use crate::parts::Parts;

/// New parties of TURN give way from this wait on, well before any video does. One that has been refused is not told, and
/// checks twenty times a second until it gives up. So a surge of them can fill a lane.
const NEW_PARTIES_FROM: Span = Span::from_millis(40);

impl CpuOverload {
    /// Whether embedded parties' input must be looked at, so that some can be [turned away](Self::turns_away).
    pub fn has_gate(&self, now: Instant) -> bool {
        self.is_overloaded(now) || self.is_on() || self.embedded_wait >= NEW_PARTIES_FROM
    }

    /// Whether this lane, if it is overloaded, has no time for an embedded party's packet of this `kind`, which has had this
    /// `wait`. Without a `call` it is a new party's check.
    pub fn turns_away(&self, call: Option<CallId>, kind: Kind, wait: Span) -> bool {
        let Some(call) = call else {
            return self.suspension.is_recent() || self.embedded_wait >= NEW_PARTIES_FROM;
        };
        wait >= TOO_OLD || self.suspension.has_call(call) || kind == Kind::Video && self.video.drops(call)
    }
}

impl Parts {
    /// Measures a datagram's wait, and says whether this lane has no time to read it.
    pub fn turns_away(&mut self, now: Instant, arrived: Instant, from: Source, datagram: &[u8]) -> bool {
        self.load.cpu_overload.backlog.note_read(now, arrived);
        let is_old = now - arrived >= TOO_OLD;
        let is_dropped = self.load.cpu_overload.is_overloaded(now)
            && if self.load.cpu_overload.is_on() {
                self.is_shed(now, is_old, from, datagram)
            } else {
                is_old
            };
        self.out.counters.unread += u64::from(is_dropped);
        is_dropped
    }

    /// Puts a guest's datagram in the guests' queue, if the lane's own callers must go first. Returns whether it did.
    #[inline]
    pub fn puts_off(&mut self, now: Instant, arrived: Instant, from: Source, datagram: &[u8]) -> bool {
        let is_overloaded = self.load.cpu_overload.is_overloaded(now);
        let CpuOverload { guest_queue, backlog, .. } = &mut self.load.cpu_overload;
        if !guest_queue.is_needed(if is_overloaded { now - arrived } else { Span::ZERO }) {
            return false;
        }
        backlog.note_wait(now - guest_queue.oldest().unwrap_or(now));
        let stock_client = self.webrtc.agent.flow_of(from).map(|(slot, _)| slot);
        let slot = stock_client.or_else(|| self.neighbours.endpoint.slot_of(datagram));
        let is_guest = slot.is_some_and(|slot| self.flows.is_guest(slot));
        if is_guest {
            self.out.counters.put_off += 1;
            self.out.counters.unread += guest_queue.push(now, (arrived, from.address, datagram.to_vec()));
        }
        is_guest
    }

    /// Whether it is media that would only be dropped further on. A caller with a trunk is told to slow its video, and
    /// soon does. A WebRTC party can't be told. A new one would only be refused, and admitted calls must not pay for that.
    ///
    /// All else is shed too if it `is_old`, but for what a suspended caller sends beside probes. That holds its messages.
    fn is_shed(&mut self, now: Instant, is_old: bool, from: Source, datagram: &[u8]) -> bool {
        let CpuOverload { video, suspension, .. } = &mut self.load.cpu_overload;
        let (agent, endpoint) = (&self.webrtc.agent, &mut self.neighbours.endpoint);
        if let Some((slot, leg)) = agent.flow_of(from) {
            return is_old
                || video.drops(leg.call) && agent.is_video(from, datagram)
                || suspension.has_caller(slot)
                    && is_rtp(datagram)
                    && !suspension.take_keepalive(now, slot, WEBRTC_KEEPALIVE);
        }
        let Some(slot) = endpoint.slot_of(datagram).filter(|&slot| suspension.has_caller(slot)) else {
            return is_old || suspension.is_recent() && agent.is_check_of_new_party(from, datagram);
        };
        let is_dropped = match Purpose::of(datagram) {
            Purpose::Probe => is_old || !suspension.take_keepalive(now, slot, KEEPALIVE),
            _ => (is_old || trunk::may_hold_media(datagram)) && !suspension.take_turn(now, slot),
        };
        if !is_dropped {
            endpoint.suspend(slot, now + TOLD_FOR);
        }
        is_dropped
    }
}

/// RTP or RTCP, as opposed to STUN and DTLS (RFC 7983).
fn is_rtp(datagram: &[u8]) -> bool {
    matches!(datagram.first(), Some(128..=191))
}
