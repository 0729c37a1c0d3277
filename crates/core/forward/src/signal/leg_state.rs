//! The message in which the two edges of a call tell each other the state of their legs.

use routing::Stream;
use serde::{Deserialize, Serialize};
use wire::access::{AllowedVideo, Epoch, Refusal};
use wire::{Deadline, Leg, Location, Route, Span, VideoRate};

/// One party's location and call state, sent by its edge to the other party's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LegState {
    pub leg: Leg,
    pub location: Location,
    /// The caller's own count of its moves. It orders states that come from different edges.
    pub epoch: Epoch,
    pub stage: Stage,
    /// The rate reserved for the party or, until it is admitted, the rate that it requests.
    pub video: VideoRate,
    /// The rate reserved for the other party, as far as the sending edge knows, or [`Self::RELEASED`].
    pub peer_video: VideoRate,
    /// The most video that the party can receive, if there is a limit.
    pub receivable: Option<AllowedVideo>,
    pub joint_request: Option<JointRequest>,
    pub joint_reply: Option<JointReply>,
    /// The sending edge's counter, raised when any of the above changes. It starts at random.
    pub version: u32,
    /// The one-way latency between the party and its edge.
    pub last_mile_delay: Span,
    /// The latest version that the sender has received from the other edge: an acknowledgement.
    pub acked_version: Option<u32>,
    /// `version` has not been acknowledged yet.
    pub wants_answer: bool,
    /// What its last mile adds to the bound on a packet's age beyond that latency, in ms: from the party, and to it.
    #[serde(default)]
    pub age_errors_ms: (u16, u16),
    /// Empty unless an increase concerns a party that is away from home. Fields are known by their position, so it may
    /// be left out only if the next is too.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub remote_increase: Option<RemoteIncrease>,
    /// Whether the party is a stock WebRTC client. It is said only once either party is known to be one, or if the next
    /// field is there, and never by a relay of an earlier version.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub is_webrtc: Option<bool>,
    #[serde(default, skip_serializing_if = "Deadline::is_usual")]
    pub deadline: Deadline,
}

/// A version that is further behind another is taken to be from another session, whose count began elsewhere.
const MOST_OVERTAKEN: u32 = 1 << 12;

impl LegState {
    /// The other party has been gone for so long that nothing is reserved for it. Earlier versions admit it all the same.
    pub const RELEASED: VideoRate = VideoRate(u32::MAX);

    /// Whether `other` is known to have been written later.
    pub fn is_before(&self, other: &Self) -> bool {
        let is_same_count = (self.epoch, self.location.edge) == (other.epoch, other.location.edge);
        self.epoch.is_before(other.epoch)
            || is_same_count && (1..MOST_OVERTAKEN).contains(&other.version.wrapping_sub(self.version))
    }

    pub fn is_admitted(&self) -> bool {
        matches!(self.stage, Stage::Admitted(_))
    }
}

/// A leg's admission state, as its edge reports it to the other party's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    Waiting,
    /// Waiting, at an edge that can take no more calls.
    EdgeFull,
    /// Admitted, with the route that it started on.
    Admitted(Route),
    Refused(Refusal),
    HungUp,
}

/// A request to raise both parties' video rates, or else neither (a *joint* increase), sent to the other edge.
///
/// One for a rate that its party already has says that this was granted alone, so the other party need not wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JointRequest {
    pub id: u32,
    pub stream: Stream,
    /// Whether the requester's own edge can carry it.
    pub is_feasible: bool,
}

/// An increase also needs bandwidth on the link by which the other party reaches its edge, which only that edge can ask for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RemoteIncrease {
    /// The rate that the sender's party wants.
    pub wanted: Option<VideoRate>,
    /// If that party is away: the rate that its link has been granted, and whether more was denied.
    pub link: Option<(VideoRate, bool)>,
}

/// The reply to the [`JointRequest`] with this `id`. It comes from party A's edge, which reserves both directions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JointReply {
    pub id: u32,
    /// The route reserved from party A to party B, or `None` if the increase was refused.
    pub route: Option<Route>,
}

#[cfg(test)]
mod tests {
    use wire::{CallId, Party, RelayId, SiteId};

    use super::*;

    fn state(index: u8, moves: u32, version: u32) -> LegState {
        LegState {
            leg: Leg { call: CallId(1), party: Party::A },
            location: Location { edge: RelayId { site: SiteId(0), index }, standby: None },
            epoch: Epoch { incarnation: 1, moves },
            stage: Stage::Waiting,
            video: VideoRate::NONE,
            peer_video: VideoRate::NONE,
            receivable: None,
            joint_request: None,
            joint_reply: None,
            version,
            last_mile_delay: Span::ZERO,
            acked_version: None,
            wants_answer: false,
            age_errors_ms: (0, 0),
            remote_increase: None,
            is_webrtc: None,
            deadline: Deadline::USUAL,
        }
    }

    #[test]
    fn a_state_that_was_held_up_is_before_the_later_ones_of_its_edge() {
        let known = state(0, 1, 2);
        assert!(
            [state(0, 1, 1), state(0, 1, u32::MAX), state(1, 0, 9)].iter().all(|it| it.is_before(&known))
        );
        let others = [known, state(0, 1, 3), state(1, 1, 1), state(0, 2, 1), state(0, 1, 1 << 31)];
        assert!(!others.iter().any(|it| it.is_before(&known)));
    }
}
