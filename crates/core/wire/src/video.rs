//! Video rates, and what a stream costs the network at each.

use serde::{Deserialize, Serialize};

use crate::{Instant, Rate, Span};

/// One party's video, in kbit/s of payload. Its audio comes on top, and is always provided for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct VideoRate(pub u32);

/// 40 kbit/s of audio in 50 packets a second, with every header, if nothing is bundled.
const AUDIO: Rate = Rate::from_kbps(86);
const AUDIO_PACKETS: u64 = 50;

/// What each kbit/s of payload costs on the wire, in bit/s: about 103 bytes of headers on each 1,200.
const WIRE_BITS_PER_KBIT: u64 = 1_086;

/// The header overhead of the short packet that ends each video frame, at 30 frames a second.
const FRAME_ENDS: Rate = Rate::from_kbps(25);
const FRAME_END_PACKETS: u64 = 15;

impl VideoRate {
    /// Audio only.
    pub const NONE: Self = Self(0);

    /// The least at which codecs still give a picture.
    pub const LEAST: Self = Self(50);

    /// What commands and tests use when no rate is named: 720p.
    pub const USUAL: Self = Self(1_500);

    /// The most that is reserved for one party, whatever its token says. It keeps sums of rates in range.
    pub const MOST: Self = Self(100_000);

    /// Whether there is any video.
    pub const fn is_some(self) -> bool {
        self.0 > 0
    }

    /// The payload's rate.
    pub const fn payload(self) -> Rate {
        Rate::from_kbps(self.0 as u64)
    }

    /// What a party's audio and this much video cost a link.
    pub const fn wire_rate(self) -> Rate {
        Self::wire_rate_of(1, self.is_some() as u64, self.0 as u64)
    }

    /// The most video that fits in `rate` beside a party's audio.
    pub const fn fitting(rate: Rate) -> Self {
        Self((rate.0.saturating_sub(AUDIO.0 + FRAME_ENDS.0) / WIRE_BITS_PER_KBIT) as u32)
    }

    /// Packets a second of a party's audio and this much video.
    pub const fn packets(self) -> u64 {
        Self::packets_of(1, self.is_some() as u64, self.0 as u64)
    }

    /// [`Self::wire_rate`] summed over `parties`, of whom `with_video` send `kbps` in all.
    pub const fn wire_rate_of(parties: u64, with_video: u64, kbps: u64) -> Rate {
        Rate(AUDIO.0 * parties + FRAME_ENDS.0 * with_video + WIRE_BITS_PER_KBIT * kbps)
    }

    /// [`Self::packets`] summed in the same way. A full packet holds about 10 kbit.
    pub const fn packets_of(parties: u64, with_video: u64, kbps: u64) -> u64 {
        AUDIO_PACKETS * parties + FRAME_END_PACKETS * with_video + kbps / 10
    }

    /// The bits on the wire of a key frame, which is taken to hold a fifth of a second of the stream.
    pub const fn key_frame_bits(self) -> u64 {
        self.payload().0 / 5
    }
}

/// Passes or drops all the packets of a video frame together, since part of a frame can't be shown.
#[derive(Clone, Copy, Debug, Default)]
pub struct FrameDropper(Option<(Instant, bool)>);

impl FrameDropper {
    /// Packets made this close together are of one frame. Frames are at least three times as far apart.
    pub const SAME_FRAME: Span = Span::from_millis(5);

    /// Whether a packet `made` at this time passes. A frame's first packet passes if `has_capacity`; the rest follow
    /// it.
    pub fn passes(&mut self, made: Instant, has_capacity: bool) -> bool {
        self.0.take_if(|(first, _)| made.0.abs_diff(first.0) > Self::SAME_FRAME.0);
        self.0.get_or_insert((made, has_capacity)).1
    }
}
