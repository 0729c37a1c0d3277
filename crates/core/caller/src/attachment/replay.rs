//! Replay: sending the new edge what the old one did not acknowledge.
//!
//! All of a dead edge's callers do this at once, and nearly all the bytes are video. If that went first, it would queue
//! ahead of the other callers' `Attach`. So only what ends the gap goes at once, and older video follows.

use trunk::Payloads;
use wire::{Instant, Kind, Span};

use super::Attachment;

/// Video of this last stretch is replayed at once. It holds a whole frame.
const NEWEST: Span = Span::from_millis(35);

/// The longest that older video waits. By then the other callers have failed over too.
const LONGEST_HOLD: Span = Span::from_millis(40);

/// It waits only if it would still arrive at this age, which leaves 100 ms for a busy edge before it makes a call unusable.
const COMFORTABLE_AGE: Span = Span::from_millis(200);

/// Video that is yet to be replayed, and when.
pub struct HeldVideo {
    pub due: Instant,
    payloads: Payloads,
}

impl Attachment {
    /// Replays the `unacknowledged` payloads that are `wanted` and can still arrive in time.
    pub(super) fn replay(&mut self, now: Instant, unacknowledged: &Payloads, wanted: impl Fn(Kind) -> bool) {
        let to_edge = self.edge_quality().map_or(Span::ZERO, |trunk| trunk.rtt);
        let way = (to_edge + self.admission.round_trip_beyond_edge) / 2;
        let oldest = unacknowledged.iter().map(|(sent_at, _)| sent_at.at).min().unwrap_or(now);
        let due = (oldest + COMFORTABLE_AGE - way).min(now + LONGEST_HOLD);
        let may_hold = self.admission.is_failover && due > now;
        for (sent_at, payload) in unacknowledged.iter() {
            let Some((kind, body)) = super::split(payload).filter(|&(kind, _)| wanted(kind)) else {
                continue;
            };
            if kind == Kind::Video && may_hold && sent_at.at + NEWEST < now {
                let held =
                    self.held_video.get_or_insert_with(|| HeldVideo { due, payloads: Payloads::default() });
                held.payloads.push(sent_at, body);
            } else if !kind.is_media() || now + to_edge / 2 < sent_at.at + self.media_deadline.span() {
                self.send(now, sent_at.at, kind, body);
            }
        }
    }

    /// Sends the older video, if that is due.
    pub(super) fn finish_replay(&mut self, now: Instant) {
        if let Some(held) = self.held_video.take_if(|held| now >= held.due) {
            held.payloads.iter().for_each(|(sent_at, body)| self.send(now, sent_at.at, Kind::Video, body));
        }
    }
}
