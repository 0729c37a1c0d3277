//! Where a leg's media goes, for a carrier of offloaded media.

use wire::{RelayId, Route, VideoRate};

/// What an edge would write in the header of each of a leg's packets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Dispatch {
    /// Its paths.
    pub route: Route,
    /// The other party's edge.
    pub far_edge: RelayId,
    /// Whether its route is reserved. If not, its video is carried in the lower, protection class.
    pub is_reserved: bool,
    /// The video that it may send.
    pub video: VideoRate,
    /// What the other party has reserved.
    pub far_video: VideoRate,
    /// A best-effort copy of its audio is sent on the backup.
    pub is_audio_doubled: bool,
}
