//! The message in which the two edges of a call tell each other the state of their legs.

use routing::Stream;
use serde::{Deserialize, Serialize};
use wire::access::{AllowedVideo, Epoch, Refusal};
use wire::{Leg, Location, Route, Span, VideoRate};

/// Where one party is, and how its call stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Hello {
    pub leg: Leg,
    pub location: Location,
    pub epoch: Epoch,
    pub stage: Stage,
    /// What is reserved for the party or, until it is admitted, what it asks for.
    pub video: VideoRate,
    /// What the author knows to be reserved for the reader's party.
    pub far_video: VideoRate,
    /// The most of the reader's video that can reach the party, if there is such a limit.
    pub receivable: Option<AllowedVideo>,
    pub proposal: Option<Proposal>,
    pub verdict: Option<Verdict>,
    /// Changes with any of the above.
    pub(super) version: u32,
    /// One way between the party and its edge.
    pub access: Span,
    /// The version that the author has of the reader's.
    pub(super) heard: Option<u32>,
    pub(super) wants_answer: bool,
}

/// Where a leg stands, as its edge tells the other party's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Stage {
    Waiting,
    /// Waiting, at an edge that can take no more calls.
    Crowded,
    /// On this route, at first.
    Admitted(Route),
    Refused(Refusal),
    HungUp,
}

/// A joint increase, as one edge tells the other.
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
