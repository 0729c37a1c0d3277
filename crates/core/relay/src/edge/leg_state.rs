//! The message in which the two edges of a call tell each other the state of their legs.

use routing::Stream;
use serde::{Deserialize, Serialize};
use wire::access::{AllowedVideo, Epoch, Refusal};
use wire::{Leg, Location, Route, Span, VideoRate};

/// One party's location and call state, sent by its edge to the other party's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LegState {
    pub leg: Leg,
    pub location: Location,
    /// The caller's own count of its moves. It orders states that come from different edges.
    pub epoch: Epoch,
    pub stage: Stage,
    /// The rate reserved for the party or, until it is admitted, the rate that it requests.
    pub video: VideoRate,
    /// The rate reserved for the other party, as far as the sending edge knows.
    pub peer_video: VideoRate,
    /// The most video that the party can receive, if there is a limit.
    pub receivable: Option<AllowedVideo>,
    pub joint_request: Option<JointRequest>,
    pub joint_reply: Option<JointReply>,
    /// The sending edge's counter, raised when any of the above changes. It serves only for acknowledgement.
    pub(super) version: u32,
    /// The one-way latency between the party and its edge.
    pub last_mile_delay: Span,
    /// The latest version that the sender has received from the other edge: an acknowledgement.
    pub(super) acked_version: Option<u32>,
    /// `version` has not been acknowledged yet.
    pub(super) wants_answer: bool,
    /// What its last mile adds to the bound on a packet's age beyond that latency, in ms: from the party, and to it.
    #[serde(default)]
    pub age_errors_ms: (u16, u16),
}

impl LegState {
    pub fn is_admitted(&self) -> bool {
        matches!(self.stage, Stage::Admitted(_))
    }
}

/// A leg's admission state, as its edge reports it to the other party's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Stage {
    Waiting,
    /// Waiting, at an edge that can take no more calls.
    EdgeFull,
    /// Admitted, with the route that it started on.
    Admitted(Route),
    Refused(Refusal),
    HungUp,
}

/// A request to raise both parties' video rates, or else neither (a *joint* increase), sent to the other edge.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct JointRequest {
    pub(super) id: u32,
    pub(super) stream: Stream,
    /// Whether the requester's own edge can carry it.
    pub(super) is_feasible: bool,
}

/// The reply to the [`JointRequest`] with this `id`. It comes from party A's edge, which reserves both directions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct JointReply {
    pub(super) id: u32,
    /// The route reserved from party A to party B, or `None` if the increase was refused.
    pub(super) route: Option<Route>,
}
