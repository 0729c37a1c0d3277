//! The events and errors that a caller reports to its owner, the application.

use std::collections::VecDeque;

use serde::Serialize;
use wire::access::{AllowedVideo, Refusal};
use wire::mail::Rejection;
use wire::{Instant, Kind, VideoRate};

use crate::MAX_MESSAGE;

/// The largest media packet: whatever a UDP datagram can hold. Over 1,231 bytes it travels in pieces.
pub const MAX_PAYLOAD: usize = 65_535;

/// Events that the owner has yet to take.
pub(crate) type Events = VecDeque<Event>;

/// One of a party's two flows of media.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Stream {
    /// It is shed last.
    Audio,
    /// It is shed first.
    Video,
}

impl From<Stream> for Kind {
    fn from(stream: Stream) -> Self {
        match stream {
            Stream::Audio => Self::Audio,
            Stream::Video => Self::Video,
        }
    }
}

/// Something that happened to the call.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// Media can be sent from now on.
    Admitted(Placement),
    /// The edge, the standby or a path changed.
    Route(Placement),
    /// The call was not admitted, or a party was denied. [`Event::Ended`] follows, once any messages are settled.
    Refused(Refusal),
    /// A packet from the other party.
    Media {
        /// Its stream.
        stream: Stream,
        /// What was sent.
        payload: Vec<u8>,
        /// The earliest time at which it can have been sent, by the local clock. Code that queues it must recheck its
        /// age.
        sent_at: Instant,
    },
    /// How much video this party should now send, and why. It follows [`Event::Admitted`], and each change.
    Rate(AllowedVideo),
    /// The rate that was asked for with [`crate::Caller::request_video`] is reserved.
    VideoGranted(VideoRate),
    /// There is no capacity for that rate. The call goes on as it was, and may ask again.
    VideoRefused(VideoRate),
    /// This party has sent more than its rate. It is told so at most once a second.
    OverRate {
        /// How many more packets were dropped for it, or carried only as best effort.
        packets: u32,
    },
    /// Nothing is getting through. The call goes on trying, until it is [`EndReason::Lost`].
    Interrupted(Interruption),
    /// The interruption is over.
    Restored,
    /// This party's message is safe: it and all before it are with the other party or on a quorum of disks.
    Acked {
        /// Its number.
        seq: u64,
    },
    /// The other party has this message.
    Delivered {
        /// Its number.
        seq: u64,
    },
    /// The other party's next message.
    Control {
        /// Its number, from 1. A party that restarts without its state counts from 1 again.
        seq: u64,
        /// What was sent.
        body: Vec<u8>,
    },
    /// Call control is in trouble. Media is not affected.
    ControlFailed(ControlError),
    /// For a durable caller: something waits for [`crate::Caller::checkpoint`] to be saved.
    Save,
    /// The other party hung up, and all of its messages came before this. This party now hangs up too,
    /// unless it had already.
    PeerHungUp,
    /// The last event.
    Ended(Summary),
}

/// Where this party's media goes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Placement {
    /// The relay that it sends through, such as `london/0`.
    pub edge: String,
    /// The relay that it will fail over to.
    pub standby: Option<String>,
    /// The sites crossed.
    pub path: Vec<String>,
    /// The backup path.
    pub backup: Option<Vec<String>>,
}

/// Why a call ended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum EndReason {
    /// This party hung up first.
    #[default]
    HungUp,
    /// The other one did.
    PeerHungUp,
    /// It was not admitted, one of its parties was denied, or this one came with an expired token.
    Refused,
    /// No edge, or no other party, could be reached for too long. Or this party was held up as it joined, and can't tell
    /// whether it has joined elsewhere since. Either way it may join again.
    Lost,
    /// This party has joined again elsewhere, and the call goes on there.
    Superseded,
}

/// A call's statistics, at the receiving end.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Summary {
    /// Why it ended, once it has.
    pub reason: EndReason,
    /// Media packets delivered.
    pub received: u64,
    /// Media packets that came too late.
    pub late_dropped: u64,
    /// Further copies of a packet. Each failover makes a few.
    pub duplicates_dropped: u64,
    /// Packets that were forged, from another call, or meant for an earlier incarnation of this party.
    pub unreadable_dropped: u64,
    /// Whether, at the end, it was sure to have every message that the other party saw acknowledged, and a cell
    /// knew that.
    pub settled: bool,
    /// How many of this party's own messages were not acknowledged at the end. They may never arrive.
    pub unacknowledged: u64,
}

/// Why something was not sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SendError {
    /// Media, before [`Event::Admitted`].
    #[error("the call has not been admitted yet")]
    NotAdmitted,
    /// Over [`MAX_MESSAGE`] or [`MAX_PAYLOAD`].
    #[error("too large: a control message holds {MAX_MESSAGE} bytes and a media packet {MAX_PAYLOAD}")]
    TooLarge,
    /// A request for more video than the token allows.
    #[error("the token allows at most {} kbit/s of video", .0.0)]
    OverLimit(VideoRate),
    /// Back-pressure: try again later. Receipts make room even while a cell is down, when no [`Event::Acked`] comes.
    #[error("too many control messages are waiting to be acknowledged")]
    Full,
    /// See [`ControlError::StaleState`].
    #[error("control messages can't be sent, because the saved state may be out of date")]
    StaleState,
    /// The token names no cell, or the mailbox is [another call's](ControlError::NameInUse).
    #[error("control messages need a mailbox: the token must name a `cell`, and the call's name must be new")]
    NoMailbox,
    /// One of the parties has hung up.
    #[error("the call is over")]
    Ended,
}

/// Trouble with control messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ControlError {
    /// The mailbox would not take this party's message.
    #[error("message {seq} was not stored ({why}); it stays unacknowledged while it is tried again")]
    Rejected {
        /// Its number.
        seq: u64,
        /// The mailbox's reason.
        why: Rejection,
    },
    /// This party came too late for a message. None after it is delivered, unless its sender returns with it.
    #[error("the other party's message {seq} was stored, and expired before it was collected")]
    Expired {
        /// Its number.
        seq: u64,
    },
    /// No copy that the mailbox gave of a message could be opened. It is asked for again, and none after it is delivered meanwhile.
    #[error("the other party's message {seq} is damaged in the mailbox; it is being asked for again")]
    Damaged {
        /// Its number.
        seq: u64,
    },
    /// The mailbox was emptied, replaced or restored during this call. Messages still go both ways, but only receipts
    /// acknowledge them, and the call can't end `settled`.
    #[error("the mailbox may have lost messages of this call")]
    Forgotten,
    /// This party restarted without its latest state. Delivery goes on after the messages that it forgot.
    #[error("the other party's messages up to {seq} were delivered before this party restarted")]
    AlreadyDelivered {
        /// The last of them.
        seq: u64,
    },
    /// The call's name was used before, with another secret. A party whose record is the other call's sends no message.
    #[error(
        "the mailbox belongs to another call with this name, so messages can't be relied on; use a new name for each call"
    )]
    NameInUse,
    /// This party resumed from old state, so the messages after [`crate::Checkpoint::sent`] may have left after all. It
    /// sends no more, since they may be repeats, and none is acknowledged. It still receives.
    ///
    /// The same holds if nothing can show that its messages are later than another run's: see [`crate::Options::uptime`].
    /// And it holds for [a checkpoint of the former version](crate::Checkpoint::decode_former), which should be kept until this event.
    #[error("the saved state is out of date, so this party's messages can't be sent; join without it")]
    StaleState,
}

/// Why nothing gets through.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Interruption {
    /// No edge answers, so it is most likely this party's own network.
    Network,
    /// The edge answers, but nothing comes from the other party.
    Peer,
    /// The other party's media comes, but too late to be delivered. No quicker path is known.
    Late,
}
