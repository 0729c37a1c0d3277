//! A call's record: how each party's media fared, and what was to blame if it was unusable.
//!
//! - `history`, `ending`: what has happened to a leg, and how it left an edge
//! - `stretch`: what one edge logs of one leg
//! - `round_trips`: those that an edge measures
//! - `merge`: from any edges' stretches to the call's record
//! - `partial`: what can be said of a call that may go on, or that lacks a stretch
//! - `blame`: which part of the way did the harm
//! - `absence`, `overlay`: the evidence against a party that was away, and against the overlay where a meter missed a part
//! - `client_report`: what a WebRTC party says that it has received
//! - `downlink`, `failover`: the evidence of what a stock client missed where no meter is
//! - `length`: how long a leg lasted
//! - `report`: every kind of line in a log, and each call's record together with its refusals
//! - `half`: the form in which release `61ee3f41` sent and stored a stretch

mod absence;
mod blame;
mod client_report;
mod downlink;
mod ending;
mod failover;
mod half;
mod history;
mod length;
mod merge;
mod overlay;
mod partial;
mod report;
mod round_trips;
mod stretch;

use serde::{Deserialize, Serialize};
use wire::reception::{Echoes, Reception};
use wire::{Deadline, Party};

pub use self::blame::Blame;
pub use self::client_report::{ClientReport, ClientReports, Packets, Reported};
pub use self::downlink::Downlink;
pub use self::ending::Ending;
pub use self::failover::Failovers;
pub use self::half::Half;
pub use self::history::{History, Move};
pub use self::length::Timing;
pub use self::merge::merge;
pub use self::report::{AdmissionRecord, CallReport, Line, RefusalRecord, reports};
pub use self::round_trips::{RoundTripMeter, RoundTrips};
pub use self::stretch::{Media, Stretch, Unheard};

/// How a call went.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CallRecord {
    /// The call's identifier, in hexadecimal.
    pub call: String,
    /// When it was admitted, in seconds since 1970.
    pub began: u64,
    /// From then until the first party left for good. It is the least that it can be, unless the record is complete.
    pub seconds: u64,
    /// No monotonic clock measured all of that time. So it goes by two relays' dates, and may have their difference in it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_length_by_dates: bool,
    /// Both parties are known to have left. Otherwise the call may go on, or a stretch is missing.
    #[serde(default)]
    pub is_complete: bool,
    /// Whether a failure in the overlay touched it.
    pub is_hit: bool,
    /// What made it unusable, if it was. If both directions were, the overlay's fault is named first.
    pub blame: Option<Blame>,
    /// The longer of its parties' deadlines.
    #[serde(default, rename = "deadline_ms", skip_serializing_if = "Deadline::is_usual")]
    pub deadline: Deadline,
    /// The parties that have a stretch.
    pub parties: Vec<PartyRecord>,
}

/// Where one party was, and what it received.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PartyRecord {
    /// Which end.
    pub party: Party,
    /// The hash of its user's name, in hexadecimal, if its credential has one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub user: Option<String>,
    /// How its last stretch ended.
    pub ending: Ending,
    /// Its first edge and path, and its latest few.
    pub placements: Vec<Placement>,
    /// How often it changed either.
    pub moves: u32,
    /// Its round trips, if any of its edges has logged them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub round_trips: Option<RoundTrips>,
    /// The other party's media as it reached that party's own edge.
    pub at_far_edge: Option<Reception>,
    /// As it reached this party's edge.
    pub at_edge: Reception,
    /// As it reached this party, unless that is a WebRTC client, which has no such meter.
    pub at_party: Option<Reception>,
    /// The packets that a WebRTC client says it has received and lost. Unless they cover the call, its downlink is `not_measured`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reported: Option<Reported>,
    /// How a stock client answered its edges' challenges, which is the other evidence of its downlink.
    #[serde(default, skip_serializing_if = "Echoes::is_empty")]
    pub echoes: Echoes,
    /// The parts of that media's way that no meter saw.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub not_measured: Vec<Unmeasured>,
    /// What made that media unusable, if it was.
    pub blame: Option<Blame>,
}

/// A part of the way to a party that no meter saw.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Unmeasured {
    /// From its edge to the party. Only the library and `clients/js` report what they receive.
    Downlink,
    /// From the failure of a stock client's edge until the next had taken over. That gap and loss are estimates.
    Failover,
    /// Why the sender made a new DTLS handshake, in which it sent nothing. As a rule this party's page was reloaded.
    Handshake,
    /// Whether its video froze or only paused. See [`Reception::possible_freeze_ms`].
    Freeze,
}

impl PartyRecord {
    /// The other party's media at the last point where it was measured.
    pub fn received(&self) -> Reception {
        self.at_party.unwrap_or(self.at_edge)
    }
}

/// An edge and a path that a party had.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Placement {
    /// From how long after its admission.
    pub after_s: u64,
    /// Why it took them.
    pub cause: Cause,
    /// The edge.
    pub edge: String,
    /// The sites that its media crossed.
    pub path: Vec<String>,
}

/// Why a party took an edge or a path.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Cause {
    /// The call began.
    #[default]
    Admitted,
    /// Its edge, or its site, failed.
    EdgeFailed,
    /// Its edge was draining or busy, or a better one came back.
    EdgeChanged,
    /// Its path failed, or was congested.
    PathFailed,
    /// There was a better path, or one of the parties had changed site.
    PathChanged,
}

impl Cause {
    /// Whether the party came from another edge.
    pub fn is_of_edge(self) -> bool {
        matches!(self, Self::EdgeFailed | Self::EdgeChanged)
    }
}
