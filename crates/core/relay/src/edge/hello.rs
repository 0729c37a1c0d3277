//! The message in which the two edges of a call tell each other the state of their legs.

use routing::Stream;
use serde::{Deserialize, Serialize};
use wire::access::{AllowedVideo, Epoch, Refusal};
use wire::{Leg, Location, Route, Span, VideoRate};

/// One party's location and call state, sent by its edge to the other party's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Hello {
    pub leg: Leg,
    pub location: Location,
    pub epoch: Epoch,
    pub stage: Stage,
    /// The rate reserved for the party or, until it is admitted, the rate that it requests.
    pub video: VideoRate,
    /// The rate that the sender knows to be reserved for the receiver's party.
    pub far_video: VideoRate,
    /// The most video that the party can receive, if there is a limit.
    pub receivable: Option<AllowedVideo>,
    pub proposal: Option<Proposal>,
    pub verdict: Option<Verdict>,
    /// Changes with any of the above.
    pub(super) version: u32,
    /// The one-way latency between the party and its edge.
    pub access: Span,
    /// The latest version that the sender has received from the other edge: an acknowledgement.
    pub(super) heard: Option<u32>,
    pub(super) wants_answer: bool,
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

/// A request for a joint increase, sent from one edge to the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Proposal {
    pub(super) id: u32,
    pub(super) stream: Stream,
    /// Whether the proposer's own edge can carry it.
    pub(super) is_feasible: bool,
}

/// The answer to the [`Proposal`] with this `id`: party A's route if it was granted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Verdict {
    pub(super) id: u32,
    pub(super) route: Option<Route>,
}
