//! What the edge has decided about a party's packets: their ready header, their class, and the copies that they get.

use wire::{Header, Instant, Kind, Location, Path, Route, TrafficClass, VideoRate};

/// Where a party's packets go. The edge writes it anew whenever the leg changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Plan {
    /// Where the other party is.
    pub peer: Location,
    /// The call is admitted, or was. All else goes as best effort.
    pub is_assured: bool,
    /// There is none without a route to the other party. Control then takes the best path, and media is dropped.
    pub media: Option<MediaPlan>,
}

/// How an admitted party's media is sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MediaPlan {
    pub route: Route,
    /// The video that is reserved.
    pub video: VideoRate,
    /// Its video is limited to the minimum rate for now.
    pub is_minimal: bool,
    pub entitlement: Entitlement,
    /// Which packets of audio are copied onto the backup.
    pub copies: Copies,
    /// Its admitted video is copied there too.
    pub copies_video: bool,
    pub startup_copies: StartupCopies,
    /// A quicker path that the leg had to leave. While that is broken, it gets a copy of what has the class of audio.
    pub hedge: Option<Path>,
}

/// A leg's right to the bandwidth of its route.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Entitlement {
    Reserved,
    /// It has moved without waiting for a grant, so its video ranks below that of other calls.
    Unreserved,
    /// Its reservation is another call's, so all its media ranks below theirs.
    Lapsed,
    /// The same, by a site leader's choice. Like a detour, its audio shares the class of admitted video while a link's
    /// queue is short.
    Preempted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Copies {
    None,
    EveryOther,
    All,
}

/// Until when a new leg's audio is copied onto its backup, and until when its video is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StartupCopies {
    pub audio_until: Instant,
    pub video_until: Instant,
}

impl StartupCopies {
    pub(super) fn covers(self, now: Instant, kind: Kind) -> bool {
        (kind == Kind::Audio && now < self.audio_until) || (kind == Kind::Video && now < self.video_until)
    }
}

/// What a party's access has found out about one packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Grade {
    Usual,
    /// Its party has another edge, so it goes as best effort.
    Unreserved,
    /// It is beyond its party's rate, and is not charged to the reservation.
    Excess,
}

impl Entitlement {
    /// Sets the class in the `header` of a packet of media, given the class that its rate has `earned`.
    pub(super) fn mark(self, header: Header, earned: TrafficClass) -> Header {
        let is_demoted = match self {
            Self::Reserved => false,
            Self::Unreserved => earned == TrafficClass::Video,
            Self::Lapsed | Self::Preempted => true,
        };
        let class = if is_demoted { earned.max(TrafficClass::VideoProtection) } else { earned };
        Header {
            class,
            detours: u8::from(self == Self::Preempted && earned == TrafficClass::Audio),
            ..header
        }
    }
}
