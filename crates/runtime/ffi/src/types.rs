//! C-compatible versions of the caller library's types.

use std::ffi::{CString, c_char};

use sdk::SendError;

/// How a function fared.
#[repr(C)]
pub enum Status {
    /// It did what was asked.
    Ok,
    /// Nothing came in time.
    TimedOut,
    /// The call is over.
    Ended,
    /// Media can't be sent before admission.
    NotAdmitted,
    /// A message holds 16,384 bytes, and a media packet 65,535.
    TooLarge,
    /// Too many messages are waiting to be acknowledged.
    Full,
    /// The state file was out of date, so no message can be sent. Join again without it.
    StaleState,
    /// More video was asked for than the token allows.
    OverLimit,
    /// A pointer was NULL, or a stream was neither audio nor video.
    Invalid,
    /// The call has no mailbox of its own, so it carries no messages.
    NoMailbox,
}

impl From<SendError> for Status {
    fn from(error: SendError) -> Self {
        match error {
            SendError::NotAdmitted => Self::NotAdmitted,
            SendError::TooLarge => Self::TooLarge,
            SendError::OverLimit(_) => Self::OverLimit,
            SendError::Full => Self::Full,
            SendError::StaleState => Self::StaleState,
            SendError::NoMailbox => Self::NoMailbox,
            SendError::Ended => Self::Ended,
        }
    }
}

/// One of a party's two flows of media.
#[repr(C)]
pub enum Stream {
    /// It is shed last.
    Audio,
    /// It is shed first.
    Video,
}

impl Stream {
    /// C may pass any number for an enum, so one is taken as a number and checked.
    pub(crate) fn numbered(number: u32) -> Option<Self> {
        [Self::Audio, Self::Video].into_iter().nth(number as usize)
    }
}

impl From<Stream> for sdk::Stream {
    fn from(stream: Stream) -> Self {
        if matches!(stream, Stream::Audio) { Self::Audio } else { Self::Video }
    }
}

impl From<sdk::Stream> for Stream {
    fn from(stream: sdk::Stream) -> Self {
        if stream == sdk::Stream::Audio { Self::Audio } else { Self::Video }
    }
}

/// A media packet from the other party.
#[repr(C)]
pub struct Packet {
    /// Its stream.
    pub stream: Stream,
    /// What was sent.
    pub data: *const u8,
    /// Its length.
    pub len: usize,
    /// How long ago it was sent, in microseconds: under its deadline.
    pub age_us: u32,
}

/// What happened.
#[repr(C)]
pub enum EventKind {
    /// Media can be sent from now on. `text` is the edge and the path.
    Admitted,
    /// The edge, the standby or a path changed. `text` is as above.
    Route,
    /// The call was not admitted. `text` says why, and `number` is the milliseconds to wait before another.
    Refused,
    /// Send no more than `number` kbit/s of video now. `text` says why: `access`, `overlay` or `none`.
    Rate,
    /// The `number` kbit/s of video that were asked for are reserved.
    VideoGranted,
    /// There is no capacity for `number` kbit/s of video. The call goes on as it was, and may ask again.
    VideoRefused,
    /// `number` more of our packets were over the rate, and were dropped or carried only as best effort.
    OverRate,
    /// Nothing is getting through. `text` says why: our `network`, the `peer`, or media that comes too `late`.
    Interrupted,
    /// The interruption is over.
    Restored,
    /// Our message `number` is safe: with the other party, or on a quorum of disks.
    Acked,
    /// The other party has our message `number`.
    Delivered,
    /// The other party's message `number` is in `data`.
    Message,
    /// Call control is in trouble, as `text` explains. Media is not affected.
    Error,
    /// The other party hung up, and all of its messages came before this.
    PeerHungUp,
    /// The last event. `meshline_summary` says why.
    Ended,
}

/// Something that happened to the call, other than media. Fields that its kind does not mention are empty.
#[repr(C)]
pub struct Event {
    /// What happened.
    pub kind: EventKind,
    /// See the kind.
    pub number: u64,
    /// A message's bytes.
    pub data: *const u8,
    /// Their length.
    pub len: usize,
    /// A C string for people, never NULL.
    pub text: *const c_char,
}

/// The memory that an [`Event`] points into.
#[derive(Default)]
pub(crate) struct Lent {
    body: Vec<u8>,
    text: CString,
}

impl Lent {
    pub fn lend(&mut self, event: sdk::Event) -> Event {
        let describe = |at: sdk::Placement| format!("{}: {}", at.edge, at.path.join(" > "));
        let bare = |kind, number| (kind, number, String::new());
        self.body.clear();
        let (kind, number, text) = match event {
            sdk::Event::Admitted(placement) => (EventKind::Admitted, 0, describe(placement)),
            sdk::Event::Route(placement) => (EventKind::Route, 0, describe(placement)),
            sdk::Event::Refused(it) => (EventKind::Refused, it.retry_after.0 / 1_000, it.reason.to_string()),
            sdk::Event::Rate(it) => {
                (EventKind::Rate, it.video.0.into(), format!("{:?}", it.reason).to_lowercase())
            }
            sdk::Event::VideoGranted(video) => bare(EventKind::VideoGranted, video.0.into()),
            sdk::Event::VideoRefused(video) => bare(EventKind::VideoRefused, video.0.into()),
            sdk::Event::OverRate(packets) => bare(EventKind::OverRate, packets.into()),
            sdk::Event::Interrupted(why) => (EventKind::Interrupted, 0, format!("{why:?}").to_lowercase()),
            sdk::Event::Restored => bare(EventKind::Restored, 0),
            sdk::Event::Acked(seq) => bare(EventKind::Acked, seq),
            sdk::Event::Delivered(seq) => bare(EventKind::Delivered, seq),
            sdk::Event::Message { seq, body } => {
                self.body = body;
                bare(EventKind::Message, seq)
            }
            sdk::Event::ControlFailed(error) => (EventKind::Error, 0, error.to_string()),
            sdk::Event::SaveFailed(error) => (EventKind::Error, 0, format!("cannot save the state: {error}")),
            sdk::Event::PeerHungUp => bare(EventKind::PeerHungUp, 0),
            sdk::Event::Ended(_) => bare(EventKind::Ended, 0),
        };
        self.text = c_string(&text);
        Event { kind, number, data: self.body.as_ptr(), len: self.body.len(), text: self.text.as_ptr() }
    }
}

pub(crate) fn c_string(text: &impl ToString) -> CString {
    CString::new(text.to_string().replace('\0', " ")).expect("every NUL was replaced")
}

/// A call's latest measurements. All are 0 before admission, and while it has no edge.
#[repr(C)]
pub struct Quality {
    /// To the other party and back, without queues, in microseconds.
    pub round_trip_us: u64,
    /// The share of the other party's media packets that were lost or late, in the last second. It is 0 if none came.
    pub loss: f32,
    /// To the edge and back, without queues, in microseconds.
    pub access_round_trip_us: u64,
    /// The share of datagrams to the edge that are lost, before repair.
    pub access_loss: f32,
}

impl From<sdk::Quality> for Quality {
    fn from(sdk::Quality { round_trip, loss, access_round_trip, access_loss, .. }: sdk::Quality) -> Self {
        Self { round_trip_us: round_trip.0, loss, access_round_trip_us: access_round_trip.0, access_loss }
    }
}

/// Why a call ended.
#[repr(C)]
pub enum EndReason {
    /// This party hung up first.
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

/// A call's figures, at the receiving end.
#[repr(C)]
pub struct Summary {
    /// Why it ended, once it has.
    pub reason: EndReason,
    /// Media packets delivered.
    pub received: u64,
    /// Media packets that came too late.
    pub late_dropped: u64,
    /// Further copies of a packet. Each failover makes a few.
    pub duplicates_dropped: u64,
    /// Whether it ended sure to have every message that the other party saw acknowledged.
    pub settled: bool,
}

impl From<sdk::Summary> for Summary {
    fn from(summary: sdk::Summary) -> Self {
        let sdk::Summary { reason, received, late_dropped, duplicates_dropped, settled, .. } = summary;
        let reason = match reason {
            sdk::EndReason::HungUp => EndReason::HungUp,
            sdk::EndReason::PeerHungUp => EndReason::PeerHungUp,
            sdk::EndReason::Refused => EndReason::Refused,
            sdk::EndReason::Lost => EndReason::Lost,
            sdk::EndReason::Superseded => EndReason::Superseded,
        };
        Self { reason, received, late_dropped, duplicates_dropped, settled }
    }
}
