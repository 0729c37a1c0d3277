//! What one leg may send. It outlives the leg's sessions, so that leaving and coming back wins nothing.

use wire::{Bucket, Instant, Kind, Rate, Span, TrafficClass, VideoRate};

/// A leg may run this far ahead of its reservation: a key frame, and a replay from its last edge on top.
const BURST: Span = Span::from_millis(600);

/// Audio may run this much further, so that a leg which sends too much video loses only video.
const AUDIO_HEADROOM: Span = Span::from_millis(100);

/// Audio goes ahead of everything, so only this much of a reservation may be spent on it: Opus at 128 kbit/s.
const SPEECH: Rate = Rate::from_kbps(176);

/// Video at the minimum rate has the priority of audio. With its headers it takes this, and a key frame is the burst.
const MINIMUM_VIDEO: Rate = Rate::from_kbps(96);
const MINIMUM_VIDEO_BURST: Span = Span::from_millis(300);

/// Beyond its reservation, a leg may send this much as best effort: enough for the richest audio codecs.
const EXCESS: Rate = Rate::from_kbps(384);

/// What a frame costs a link beyond its body, as reservations count it.
const PACKET_OVERHEAD: usize = 85;

/// What a caller may send besides media. The burst holds several of the largest control messages.
const CONTROL: Rate = Rate::from_kbps(256);
const CONTROL_BURST: Span = Span::from_secs(2);

/// Each signal counts as at least this many bytes, since it costs more than its size.
const SIGNAL_BYTES: usize = 200;

/// No room is reserved for control, so all but this much travels as best effort. The burst is one largest message.
const SURE_CONTROL: Rate = Rate::from_kbps(32);
const SURE_CONTROL_BURST: Span = Span::from_millis(4_500);

#[derive(Default)]
pub(super) struct Allowance {
    minimum_video: Bucket,
    reserved: Bucket,
    speech: Bucket,
    excess: Bucket,
    control: Bucket,
    sure_control: Bucket,
}

impl Allowance {
    /// The class of a media packet that is within the leg's reservation of `video`. That may be cut to the `minimum` for now.
    pub fn classify(
        &mut self,
        now: Instant,
        video: VideoRate,
        minimum: bool,
        kind: Kind,
        bytes: usize,
    ) -> Option<TrafficClass> {
        let (bytes, has_claim) = (bytes + PACKET_OVERHEAD, kind == Kind::Audio || video.is_some());
        if !(has_claim && self.reserved.take(now, bytes, video.wire_rate(), depth(kind))) {
            return None;
        }
        let is_small = match kind {
            Kind::Audio => self.speech.take(now, bytes, SPEECH, depth(kind)),
            _ if minimum => self.minimum_video.take(now, bytes, MINIMUM_VIDEO, MINIMUM_VIDEO_BURST),
            _ => return Some(TrafficClass::Video),
        };
        Some(if is_small { TrafficClass::Audio } else { TrafficClass::BestEffort })
    }

    /// Whether a packet that is beyond the reservation may go as best effort.
    pub fn tolerates(&mut self, now: Instant, kind: Kind, bytes: usize) -> bool {
        self.excess.take(now, bytes + PACKET_OVERHEAD, EXCESS, depth(kind))
    }

    /// Whether a payload that is not media is heeded at all.
    pub fn heeds(&mut self, now: Instant, bytes: usize) -> bool {
        self.control.take(now, bytes.max(SIGNAL_BYTES), CONTROL, CONTROL_BURST)
    }

    /// Whether a control frame has the same right of way as admitted media.
    pub fn assures(&mut self, now: Instant, bytes: usize) -> bool {
        self.sure_control.take(now, bytes + PACKET_OVERHEAD, SURE_CONTROL, SURE_CONTROL_BURST)
    }

    /// Whether a new one would allow more.
    pub fn is_in_debt(&self, now: Instant) -> bool {
        let Self { reserved, speech, excess, control, sure_control, .. } = self;
        [reserved, speech, excess, control, sure_control].iter().any(|it| it.debt(now) > Span::ZERO)
    }
}

fn depth(kind: Kind) -> Span {
    if kind == Kind::Audio { BURST + AUDIO_HEADROOM } else { BURST }
}
