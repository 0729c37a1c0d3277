//! What the parties send, and when. The rates are those measured of Chromium.

use std::ops::Range;

use wire::Span;

/// What the calls of one trial have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Media {
    /// 50 packets a second, of 40 to 160 bytes.
    Audio,
    /// Audio in every call, and video as well in a quarter of them.
    Mixed,
    /// Video alone: 30 frames a second, at 0.5 to 1.5 Mbit/s.
    Video,
    /// One audio packet a second. Such a caller also probes its edge twenty times a second.
    Murmur,
}

impl Media {
    /// What each party sends in the call of this `number`.
    pub(crate) fn of_call(self, number: usize) -> Tracks {
        match self {
            Self::Audio => Tracks::of(Track::Audio),
            Self::Mixed => Tracks::call(number % 4 == 1),
            Self::Video => Tracks::of(Track::Video),
            Self::Murmur => Tracks::of(Track::Murmur),
        }
    }
}

/// One stream of a party. Each sends a frame at a fixed interval.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Track {
    Audio,
    Video,
    Murmur,
    /// A stock client's RTCP without video: nine reports of transport feedback a second, and one other.
    Reports,
    /// The same with video, for which it sends sixteen.
    VideoReports,
}

impl Track {
    pub const ALL: [Self; 5] = [Self::Audio, Self::Video, Self::Murmur, Self::Reports, Self::VideoReports];

    pub fn interval(self) -> Span {
        match self {
            Self::Audio => Span::from_millis(20),
            Self::Video => Span::from_micros(33_300),
            Self::Murmur => Span::from_secs(1),
            Self::Reports => Span::from_millis(100),
            Self::VideoReports => Span::from_micros(58_800),
        }
    }

    /// Each party's usual frame has a size from this range.
    pub fn frame_bytes(self) -> Range<u64> {
        match self {
            Self::Audio | Self::Murmur => 40..161,
            Self::Video => 1_950..5_850,
            Self::Reports | Self::VideoReports => 32..57,
        }
    }

    pub fn is_rtcp(self) -> bool {
        matches!(self, Self::Reports | Self::VideoReports)
    }
}

/// A set of tracks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tracks(u8);

impl Tracks {
    fn of(track: Track) -> Self {
        Self(1 << track as u8)
    }

    /// Audio, and perhaps video.
    pub fn call(has_video: bool) -> Self {
        Self(Self::of(Track::Audio).0 | u8::from(has_video) << Track::Video as u8)
    }

    /// These, and the RTCP that a stock client sends with them.
    pub fn with_reports(self) -> Self {
        Self(self.0 | Self::of(if self.has_video() { Track::VideoReports } else { Track::Reports }).0)
    }

    pub fn has_video(self) -> bool {
        self.iter().any(|track| track == Track::Video)
    }

    pub fn iter(self) -> impl Iterator<Item = Track> {
        Track::ALL.into_iter().filter(move |&track| self.0 & Self::of(track).0 != 0)
    }
}
