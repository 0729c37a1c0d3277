//! Holding a party to its reservation in the way that its own estimator understands: by delay, and only then by loss.
//!
//! Audio waits its turn among the video. GCC ignores a packet that has been overtaken, so it would not see a
//! delay of video alone. But audio is never dropped, and stops waiting for a party that does not slow down.

use std::collections::VecDeque;

use wire::{Bucket, Instant, Kind, Rate, Span, VideoRate};

use crate::Media;

/// A party may run this far ahead of its rate without waiting: a key frame.
const BURST: Span = Span::from_millis(200);

/// Video that would wait longer is dropped. GCC backs off well before.
const LONGEST_WAIT: Span = Span::from_millis(150);

/// Audio does not wait for this long after a drop.
const UNRESPONSIVE: Span = Span::from_secs(2);

/// What a packet costs beyond its bytes, as a reservation counts it.
const OVERHEAD: usize = 85;

/// What becomes of a packet.
#[derive(Debug, PartialEq, Eq)]
pub enum Verdict {
    Pass,
    Held,
    Dropped,
}

#[derive(Default)]
pub struct Shaper {
    /// Nothing, if there is no video to speak of. What the party sends is then left to the edge's policer.
    rate: Option<Rate>,
    bucket: Bucket,
    /// Packets, and when each may leave.
    queue: VecDeque<(Instant, Media, Vec<u8>)>,
    unresponsive_until: Instant,
}

impl Shaper {
    pub fn set_rate(&mut self, allowed: VideoRate) {
        self.rate = (allowed > VideoRate::LEAST).then(|| allowed.wire_rate());
    }

    pub fn offer(&mut self, now: Instant, media: Media, packet: &[u8]) -> Verdict {
        let Some(rate) = self.rate.filter(|_| media.kind.is_media()) else { return Verdict::Pass };
        let wait = self.bucket.debt(now) - BURST;
        if media.kind == Kind::Video && wait > LONGEST_WAIT {
            self.unresponsive_until = now + UNRESPONSIVE;
            return Verdict::Dropped;
        }
        self.bucket.charge(now, packet.len() + OVERHEAD, rate, BURST + LONGEST_WAIT * 2);
        // Feedback is about the other direction, whose sender must not be kept waiting.
        let is_exempt = crate::media::is_rtcp(packet) || now < self.unresponsive_until || wait > LONGEST_WAIT;
        if (media.kind == Kind::Audio && is_exempt) || (wait == Span::ZERO && self.queue.is_empty()) {
            return Verdict::Pass;
        }
        self.queue.push_back((now + wait, media, packet.to_vec()));
        Verdict::Held
    }

    /// The next packet that has waited long enough.
    pub fn release(&mut self, now: Instant) -> Option<(Media, Vec<u8>)> {
        self.queue.pop_front_if(|(at, ..)| now >= *at).map(|(_, media, packet)| (media, packet))
    }

    pub fn deadline(&self) -> Instant {
        self.queue.front().map_or(Instant::NEVER, |&(at, ..)| at)
    }
}
