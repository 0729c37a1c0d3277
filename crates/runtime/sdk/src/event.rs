//! The media packets and events that a call delivers to the app.

use std::time::Instant;

use crate::{AllowedVideo, ControlError, Interruption, Placement, Refusal, Stream, Summary, VideoRate};

/// A media packet from the other party.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Packet {
    /// Its stream.
    pub stream: Stream,
    /// What was sent.
    pub payload: Vec<u8>,
    /// The earliest that it can have been sent, by this machine's clock.
    pub sent: Instant,
    pub(crate) due: Instant,
}

impl Packet {
    /// The packet's deadline. It is delivered by then, or not at all.
    pub fn due(&self) -> Instant {
        self.due
    }
}

/// Something that happened to the call, other than media.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// Media can be sent from now on.
    Admitted(Placement),
    /// The edge, the standby or a path changed.
    Route(Placement),
    /// The call was not admitted. [`Event::Ended`] follows.
    Refused(Refusal),
    /// How much video to send now, and why. It follows [`Event::Admitted`], and each change.
    Rate(AllowedVideo),
    /// The requested video rate is reserved.
    VideoGranted(VideoRate),
    /// There is no capacity for that rate. The call goes on as it was, and may request it again.
    VideoRefused(VideoRate),
    /// This many more of our packets were over the rate, and were dropped or carried only as best effort.
    OverRate(u32),
    /// Nothing is getting through. The call goes on trying for a minute.
    Interrupted(Interruption),
    /// The interruption is over.
    Restored,
    /// Our message with this number is safe: with the other party, or on a quorum of disks.
    Acked(u64),
    /// The other party has our message with this number.
    Delivered(u64),
    /// The other party's next message.
    Message {
        /// Its number, from 1.
        seq: u64,
        /// What was sent.
        body: Vec<u8>,
    },
    /// Call control is in trouble. Media is not affected.
    ControlFailed(ControlError),
    /// The state file can't be written. No message is sent or handed over until it can.
    SaveFailed(String),
    /// The other party hung up first, and all of its messages came before this.
    PeerHungUp,
    /// The last event.
    Ended(Summary),
}

impl Event {
    /// Whether it must not be handed over again after a restart.
    pub(crate) fn is_delivery(&self) -> bool {
        matches!(self, Self::Message { .. } | Self::PeerHungUp)
    }
}
