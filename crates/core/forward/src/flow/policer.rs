//! The policer: token buckets that limit what one leg may send, and set each packet's traffic class.
//!
//! The buckets outlive the leg's sessions, so that reconnecting does not refill them.

use wire::{Bucket, Instant, Kind, Rate, Span, TrafficClass, VideoRate};

/// The burst allowed above a leg's reserved rate: a key frame, plus a replay of what it sent to its previous edge.
const BURST: Span = Span::from_millis(600);

/// Extra burst for audio, so that a leg which sends too much video loses only video.
const AUDIO_HEADROOM: Span = Span::from_millis(100);

/// The most that may be sent as audio, since audio has priority over video: Opus at 128 kbit/s, with headers.
const SPEECH: Rate = Rate::from_kbps(176);

/// The minimum video rate with its headers. Such video has the priority of audio, and its burst is one key frame.
const MINIMUM_VIDEO: Rate = Rate::from_kbps(96);
const MINIMUM_VIDEO_BURST: Span = Span::from_millis(300);

/// A WebRTC party may not have slowed down, and then its shaper passes whole frames of the old size: 12 kB in 300 ms.
const WHOLE_FRAMES: (Rate, Span) = (Rate::from_kbps(320), Span::from_millis(300));

/// Beyond its reservation, a leg may send this much as best effort: enough for the richest audio codecs.
const EXCESS: Rate = Rate::from_kbps(384);

/// The bytes that a packet takes on a link beyond its body, as reservations count them.
pub(super) const PACKET_OVERHEAD: usize = 85;

/// What a caller may send besides media. The burst holds several of the largest control messages.
const CONTROL: Rate = Rate::from_kbps(256);
const CONTROL_BURST: Span = Span::from_secs(2);

/// Each signal counts as at least this many bytes, since it costs more than its size.
const SIGNAL_BYTES: usize = 200;

/// No bandwidth is reserved for control, so all above this rate is best effort. The burst is one largest message.
const SURE_CONTROL: Rate = Rate::from_kbps(32);
const SURE_CONTROL_BURST: Span = Span::from_millis(4_500);

/// Each attach draws a status with a ticket, which goes ahead of media. A caller repeats one that has no answer every
/// 60 ms at most. This allows 20 a second, after a burst of 40. Each is charged as one byte.
const ATTACHES: Rate = Rate(20 * 8);
const ATTACHES_BURST: Span = Span::from_secs(2);

#[derive(Default)]
pub struct Policer {
    minimum_video: Bucket,
    reserved: Bucket,
    speech: Bucket,
    excess: Bucket,
    control: Bucket,
    sure_control: Bucket,
    attaches: Bucket,
}

impl Policer {
    /// The class of a media packet, or `None` if it exceeds the leg's reservation of `video`. `minimum` says that video
    /// is now limited to the minimum rate, and `is_shaped` that it is the edge that limits it.
    pub fn classify(
        &mut self,
        now: Instant,
        video: VideoRate,
        (minimum, is_shaped): (bool, bool),
        kind: Kind,
        bytes: usize,
    ) -> Option<TrafficClass> {
        let (bytes, is_covered) = (bytes + PACKET_OVERHEAD, kind == Kind::Audio || video.is_some());
        if !(is_covered && self.reserved.take(now, bytes, video.wire_rate(), depth(kind))) {
            return None;
        }
        let is_small = match kind {
            Kind::Audio if self.speech.take(now, bytes, SPEECH, depth(kind)) => true,
            // An SFU's further streams of audio use the reservation of video, and have its priority.
            Kind::Audio if minimum || !is_shaped || !video.is_some() => false,
            _ if minimum && is_shaped => self.minimum_video.take(now, bytes, WHOLE_FRAMES.0, WHOLE_FRAMES.1),
            _ if minimum => self.minimum_video.take(now, bytes, MINIMUM_VIDEO, MINIMUM_VIDEO_BURST),
            _ => return Some(TrafficClass::Video),
        };
        Some(if is_small { TrafficClass::Audio } else { TrafficClass::BestEffort })
    }

    /// Forgets what was sent ahead of a reservation that has grown. The debt is a time, and would use up the new one's burst too.
    pub fn forgive(&mut self) {
        self.reserved = Bucket::default();
    }

    /// Whether a packet that is beyond the reservation may go as best effort.
    pub fn tolerates(&mut self, now: Instant, kind: Kind, bytes: usize) -> bool {
        self.excess.take(now, bytes + PACKET_OVERHEAD, EXCESS, depth(kind))
    }

    /// Whether a payload that is not media is within its rate limit. If not, it is dropped.
    pub fn accepts_control(&mut self, now: Instant, bytes: usize) -> bool {
        self.control.take(now, bytes.max(SIGNAL_BYTES), CONTROL, CONTROL_BURST)
    }

    /// Whether an attach is within its rate limit. If not, it is dropped.
    pub fn accepts_attach(&mut self, now: Instant) -> bool {
        self.attaches.take(now, 1, ATTACHES, ATTACHES_BURST)
    }

    /// Whether a control packet keeps its priority. If not, it is sent as best effort.
    pub fn prioritises_control(&mut self, now: Instant, bytes: usize) -> bool {
        self.sure_control.take(now, bytes + PACKET_OVERHEAD, SURE_CONTROL, SURE_CONTROL_BURST)
    }

    /// Whether any bucket has yet to refill.
    pub fn is_in_debt(&self, now: Instant) -> bool {
        let Self { minimum_video, reserved, speech, excess, control, sure_control, attaches } = self;
        [minimum_video, reserved, speech, excess, control, sure_control, attaches]
            .iter()
            .any(|it| it.debt(now) > Span::ZERO)
    }
}

fn depth(kind: Kind) -> Span {
    if kind == Kind::Audio { BURST + AUDIO_HEADROOM } else { BURST }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_frame_that_the_shaper_passes_at_the_minimum_rate_has_one_class() {
        let mut policer = Policer::default();
        for frame in 1..10 {
            let now = Instant(0) + Span::from_millis(600) * frame;
            let class = |_| policer.classify(now, VideoRate::USUAL, (true, true), Kind::Video, 1_200);
            assert_eq!([(); 5].map(class), [Some(TrafficClass::Audio); 5]);
        }
    }
}
