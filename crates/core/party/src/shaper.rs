//! Shapes a party's media to its reservation, in the way that its congestion control understands: by delay first, and
//! only then by loss.
//!
//! The shaper is a bottleneck with a short queue. Audio waits in it too, because GCC (Google Congestion Control)
//! ignores reordered packets, and so would not see a delay of video alone. For a party that does not slow down, delay
//! only does harm: then whole frames are dropped (early packet discard, as in ATM), and the rest are only paced. Audio
//! is never dropped.
//!
//! A bandwidth estimator takes half a minute to recover from a queue, so the party may exceed its rate while more can
//! be reserved.

use std::collections::VecDeque;

use rtp::Header;
use wire::{Bucket, Deadline, Instant, Kind, Rate, Span, VideoRate, mix};

use crate::Media;

/// The burst allowances. A party with a bandwidth estimator, which needs an RTP header extension, paces its packets in
/// bursts of the first length. Any other may send a whole key frame at once.
const PACED_BURST: Span = Span::from_millis(40);
const KEY_FRAME: Span = Span::from_millis(200);

/// The burst allowance while more can be reserved. The edge's policer allows a little more.
const ADVANCE: Span = Span::from_millis(500);

/// An estimator probes in its first seconds. Probes that passed as bursts would promise it a rate that is not there.
const PROBING: Span = Span::from_secs(3);

/// A frame that would wait longer is dropped. That is time for GCC to see a sudden excess, and answer it.
const LONGEST_WAIT: Span = Span::from_millis(250);

/// By then GCC has seen the queue, and a longer wait could make audio late.
const LONGEST_AUDIO_WAIT: Span = Span::from_millis(100);

/// A packet's age, its wait and the path come to no more than this, which leaves room for the last edge's margins.
const TIMELY: Span = Span::from_millis(300);

/// Nothing waits for this long after the queue has overflowed.
const UNRESPONSIVE: Span = Span::from_secs(2);

/// The time of one frame at the minimum rate. The excess of a larger frame is left to the edge's policer.
const LONGEST_FRAME: Span = Span::from_millis(300);

/// However low the rate, a frame passes this often, so that the loss of one or two leaves a gap of under a second.
/// The jitter keeps the frames apart of the many parties that one congested link cuts down at the same moment.
const FRAME_INTERVAL: Span = Span::from_millis(240);
const FRAME_JITTER: Span = Span::from_millis(100);

/// At the minimum rate a frame's packets are this far apart. They have a high priority, and must not come in bursts.
const PACKET_SPACING: Span = Span::from_millis(25);

/// Between those, a frame goes as best effort this often. Nobody repairs a last mile, which may lose several in a row.
const EXCESS_INTERVAL: Span = Span::from_millis(120);

/// What a packet costs beyond its bytes, as a reservation counts it.
const OVERHEAD: usize = 85;

/// What a `packet` takes of a reservation. One that must be cut in two costs as much as two.
pub fn cost(packet: &[u8]) -> usize {
    packet.len()
        + if packet.len() > wire::MAX_SEALED { 2 * (OVERHEAD + rtp::pieces::HEADER) } else { OVERHEAD }
}

/// What becomes of a packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// It goes on now.
    Pass,
    /// It may go on, but only where there is capacity to spare.
    Excess,
    /// It will come from [`Shaper::release`].
    Held,
    /// It is beyond the rate.
    Dropped,
}

/// One party's shaper.
#[derive(Default)]
pub struct Shaper {
    /// The allowed video rate, or `None` until the edge has reported it.
    allowed: Option<VideoRate>,
    /// More could be reserved, as far as is known.
    may_grow: bool,
    bucket: Bucket,
    /// Packets, in the order of the times at which they may leave.
    queue: VecDeque<(Instant, Media, Vec<u8>)>,
    /// The SSRC and timestamp of the latest frame of video, and what becomes of it.
    frame: Option<((u32, u32), Verdict)>,
    /// When the last frame began that was passed, and the last that was not dropped.
    passed: (Instant, Instant),
    /// When the last packet of video leaves that was paced at the minimum rate.
    paced: Instant,
    probing_until: Instant,
    unresponsive_until: Instant,
    path_delay: Span,
    deadline: Deadline,
}

impl Shaper {
    /// Sets the `allowed` video, and says whether more could be reserved.
    pub fn set_rate(&mut self, allowed: VideoRate, may_grow: bool) {
        // Forgive the excess so far, since paying it back would cause a sudden queue.
        // Forgive a debt from a lower rate too, which a party that keeps to the new one would never pay back.
        let has_risen = self.allowed.is_some_and(|before| before < allowed);
        if self.may_grow && !may_grow || has_risen {
            self.bucket = Bucket::default();
        }
        (self.allowed, self.may_grow) = (Some(allowed), may_grow);
    }

    /// Notes how long a packet takes from here to the other party. No wait may make it miss its `deadline`.
    pub fn set_path_delay(&mut self, delay: Span, deadline: Deadline) {
        (self.path_delay, self.deadline) = (delay, deadline);
    }

    /// Whether the party has run further ahead than a key frame explains.
    #[inline]
    pub fn is_outgrown(&self, now: Instant) -> bool {
        self.bucket.debt(now) > KEY_FRAME
    }

    /// Starts the period in which the party's estimator probes, as its media is about to begin.
    pub fn expect_probes(&mut self, now: Instant) {
        self.probing_until = now + PROBING;
    }

    /// An overloaded relay holds nothing back. Its backlog is delay enough, and its timers run late.
    #[inline]
    pub fn offer(&mut self, now: Instant, media: Media, packet: &[u8], is_overloaded: bool) -> Verdict {
        match self.allowed {
            Some(VideoRate::NONE) if media.kind == Kind::Video => Verdict::Dropped,
            Some(video) if video.is_some() && media.kind.is_media() => {
                self.shape(now, video.wire_rate(), media, packet, is_overloaded)
            }
            _ => Verdict::Pass,
        }
    }

    fn shape(
        &mut self,
        now: Instant,
        rate: Rate,
        media: Media,
        packet: &[u8],
        is_overloaded: bool,
    ) -> Verdict {
        // Feedback is about the other direction, whose sender must not be kept waiting.
        let Some(header) = Header::of(packet) else {
            self.bucket.charge(now, cost(packet), rate, ADVANCE + LONGEST_WAIT + LONGEST_FRAME);
            return Verdict::Pass;
        };
        let burst = match header.has_extension {
            _ if self.may_grow => ADVANCE,
            true if now < self.probing_until => Span::ZERO,
            true => PACED_BURST,
            false => KEY_FRAME,
        };
        let wait = self.bucket.debt(now) - burst;
        if wait > LONGEST_WAIT && now >= std::mem::replace(&mut self.unresponsive_until, now + UNRESPONSIVE) {
            self.queue.iter_mut().for_each(|(at, ..)| *at = now);
        }
        if media.kind == Kind::Video
            && let verdict @ (Verdict::Excess | Verdict::Dropped) =
                self.judge_frame(now, header, wait <= LONGEST_WAIT)
        {
            return verdict;
        }
        self.bucket.charge(now, cost(packet), rate, burst + LONGEST_WAIT + LONGEST_FRAME);
        let spare = TIMELY + self.deadline.extra() - self.path_delay - (now - media.sent);
        let at = match media.kind {
            Kind::Video if now < self.unresponsive_until && self.allowed <= Some(VideoRate::LEAST) => {
                self.paced = (self.paced + PACKET_SPACING).clamp(now, now + spare / 2);
                self.paced
            }
            _ if now < self.unresponsive_until => now,
            Kind::Audio => now + wait.min(LONGEST_AUDIO_WAIT).min(spare),
            _ => now + wait.min(spare),
        };
        if is_overloaded || at == now && self.queue.is_empty() {
            return Verdict::Pass;
        }
        self.queue
            .insert(self.queue.partition_point(|&(other, ..)| other <= at), (at, media, packet.to_vec()));
        Verdict::Held
    }

    /// What becomes of the frame of a packet. A frame's first packet decides for all of it.
    fn judge_frame(&mut self, now: Instant, header: Header, fits: bool) -> Verdict {
        let frame = (header.ssrc, header.timestamp);
        if let Some((_, verdict)) = self.frame.filter(|&(latest, _)| latest == frame) {
            return verdict;
        }
        let jitter = Span(mix(self.passed.0.0, header.ssrc.into()) % FRAME_JITTER.0);
        let verdict = if fits || now >= self.passed.0 + FRAME_INTERVAL + jitter {
            self.passed = (now, now);
            Verdict::Pass
        } else if now >= self.passed.1 + EXCESS_INTERVAL {
            self.passed.1 = now;
            Verdict::Excess
        } else {
            Verdict::Dropped
        };
        self.frame = Some((frame, verdict));
        verdict
    }

    /// The next packet that has waited long enough.
    pub fn release(&mut self, now: Instant) -> Option<(Media, Vec<u8>)> {
        self.queue.pop_front_if(|(at, ..)| now >= *at).map(|(_, media, packet)| (media, packet))
    }

    /// When that is.
    #[inline]
    pub fn deadline(&self) -> Instant {
        self.queue.front().map_or(Instant::NEVER, |&(at, ..)| at)
    }
}

#[cfg(test)]
mod tests {
    use wire::{CallId, Leg, Party};

    use super::*;

    /// The longest wait in a burst of frames that are so old already, with 100 ms still to go.
    fn longest_wait(age_ms: u64) -> Span {
        let (now, mut shaper) = (Instant(10_000_000), Shaper::default());
        shaper.set_rate(VideoRate::LEAST, false);
        shaper.set_path_delay(Span::from_millis(100), Deadline::USUAL);
        let (leg, sent) = (Leg { call: CallId(1), party: Party::A }, now - Span::from_millis(age_ms));
        let media = Media { leg, flow: 0, kind: Kind::Video, sent, is_excess: false, is_unreserved: false };
        let packet = [&[0x80, 96][..], &[0; 200]].concat();
        while shaper.bucket.debt(now) < KEY_FRAME + Span::from_millis(220) {
            shaper.offer(now, media, &packet, false);
        }
        shaper.queue.back().expect("some have to wait").0 - now
    }

    #[test]
    fn a_packet_that_is_old_already_waits_that_much_less() {
        assert_eq!([40, 150].map(longest_wait), [160, 50].map(Span::from_millis));
    }
}
