//! Traffic classes: which packet goes first at a bottleneck, as with DiffServ (RFC 2474).

/// A packet's priority, highest first. The ingress edge sets it, and later relays may only lower it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[repr(u8)]
pub enum TrafficClass {
    /// Messages that relays write themselves. It is capped, so that it can't starve audio.
    Control,
    /// Admitted audio, and video that has been cut to the minimum rate, which is as small.
    Audio,
    /// Retransmissions and failover copies of audio, and callers' messages within their allowance.
    AudioProtection,
    /// Admitted video.
    Video,
    /// Retransmissions, parity and failover copies of video, and video that has no reservation where it is.
    VideoProtection,
    /// Traffic with no guarantee.
    BestEffort,
}

impl TrafficClass {
    /// Every class, highest first.
    pub const ALL: [Self; 6] = [
        Self::Control,
        Self::Audio,
        Self::AudioProtection,
        Self::Video,
        Self::VideoProtection,
        Self::BestEffort,
    ];

    /// The class of a second copy of such a packet, or of the packet itself where it has no reservation.
    pub fn protection(self) -> Self {
        match self {
            Self::Audio => Self::AudioProtection,
            Self::Video => Self::VideoProtection,
            _ => self,
        }
    }

    /// Whether it is media for which bandwidth is reserved.
    pub fn is_admitted(self) -> bool {
        matches!(self, Self::Audio | Self::Video)
    }
}
