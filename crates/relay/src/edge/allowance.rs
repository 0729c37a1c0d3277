//! What one leg may send. It outlives the leg's sessions, so that leaving and coming back wins nothing.

use wire::access::Trickle;
use wire::{Bucket, Instant, Kind, Rate, Span, VideoRate};

use crate::switch::Lag;

/// A leg may run this far ahead of its reservation: a key frame, and a replay from its last edge on top.
const BURST: Span = Span::from_millis(600);

/// A burst is no more than a key frame until the leg is this far ahead. Beyond that it is sure of its way only
/// while it would fill no more than half of a link's queue.
const KEY_FRAME: Span = Span::from_millis(200);
const HALF_A_QUEUE: Span = Span::from_millis(50);

/// Audio may run this much further, so that a leg which sends too much video loses only video.
const AUDIO_HEADROOM: Span = Span::from_millis(100);

/// Audio goes ahead of everything, so only this much of a reservation may be spent on it: Opus at 128 kbit/s.
const SPEECH: Rate = Rate::from_kbps(176);

/// Beyond its reservation, a leg may send this much as spare frames: enough for the richest audio codecs.
const EXCESS: Rate = Rate::from_kbps(384);

/// What a frame costs a link beyond its body, as reservations count it.
const FRAME_OVERHEAD: usize = 85;

/// What a caller may send besides media. The burst holds several of the largest control messages.
const CONTROL: Rate = Rate::from_kbps(256);
const CONTROL_BURST: Span = Span::from_secs(2);

/// Each signal counts as at least this many bytes, since it costs more than its size.
const SIGNAL_BYTES: usize = 200;

/// No room is reserved for control, so all but this much travels as spare. The burst is one largest message.
const SURE_CONTROL: Rate = Rate::from_kbps(32);
const SURE_CONTROL_BURST: Span = Span::from_millis(4_500);

#[derive(Default)]
pub(super) struct Allowance {
    trickle: Trickle,
    /// The end of the last packet of the trickle, which is as good as random.
    last_vital: Option<[u8; 4]>,
    pub lag: Lag,
    reserved: Bucket,
    speech: Bucket,
    excess: Bucket,
    control: Bucket,
    sure_control: Bucket,
}

impl Allowance {
    /// Whether a media frame is within the leg's reservation.
    pub fn covers(&mut self, now: Instant, video: VideoRate, kind: Kind, bytes: usize) -> bool {
        let has_claim = kind == Kind::Audio || video.is_some();
        has_claim && self.reserved.take(now, bytes + FRAME_OVERHEAD, video.wire_rate(), depth(kind))
    }

    /// Whether a packet of video is part of the trickle. A caller may send one several times, and it counts once.
    pub fn is_vital(&mut self, now: Instant, body: &[u8]) -> bool {
        let mark = body.last_chunk().copied();
        let is_vital = mark != self.last_vital && self.trickle.lets_through(now, body.len());
        if is_vital {
            self.last_vital = mark;
        }
        is_vital
    }

    /// Whether audio that it covers is no more than speech.
    pub fn is_speech(&mut self, now: Instant, bytes: usize) -> bool {
        self.speech.take(now, bytes + FRAME_OVERHEAD, SPEECH, depth(Kind::Audio))
    }

    /// Whether a burst that it covers has grown too long for the `thinnest` link on its way.
    pub fn swamps(&self, now: Instant, video: VideoRate, thinnest: impl FnOnce() -> Option<Rate>) -> bool {
        let ahead = self.reserved.debt(now);
        ahead > KEY_FRAME
            && thinnest().is_some_and(|link| video.wire_rate().bytes_in(ahead) > link.bytes_in(HALF_A_QUEUE))
    }

    /// Whether a frame that is not covered may go as a spare frame.
    pub fn tolerates(&mut self, now: Instant, kind: Kind, bytes: usize) -> bool {
        self.excess.take(now, bytes + FRAME_OVERHEAD, EXCESS, depth(kind))
    }

    /// Whether a parcel that is not media is heeded at all.
    pub fn heeds(&mut self, now: Instant, bytes: usize) -> bool {
        self.control.take(now, bytes.max(SIGNAL_BYTES), CONTROL, CONTROL_BURST)
    }

    /// Whether a control frame has the same right of way as admitted media.
    pub fn assures(&mut self, now: Instant, bytes: usize) -> bool {
        self.sure_control.take(now, bytes + FRAME_OVERHEAD, SURE_CONTROL, SURE_CONTROL_BURST)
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
