//! How a stretch ends.

use serde::{Deserialize, Serialize};

/// Why a relay ceased to be a leg's edge.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Ending {
    /// One of the parties hung up.
    HungUp,
    /// The caller closed its session.
    Left,
    /// It went to another edge, or to a new session with this one.
    Moved,
    /// The caller's session timed out or was closed by the relay.
    Vanished,
    /// Its user or its call was denied.
    Denied,
    /// A WebRTC party did not follow when this relay took it over, and so lost its call with its last edge.
    Stranded,
    /// The relay stopped, or was paused or cut off, and so does not know what became of the party.
    Interrupted,
    /// A TURN call has fallen silent, and its server has logged nothing since. Only a merged record has this.
    Idle,
}

impl Ending {
    /// Whether the party has left the call, unless it comes back.
    pub fn is_final(self) -> bool {
        !matches!(self, Self::Moved | Self::Interrupted | Self::Idle)
    }
}
