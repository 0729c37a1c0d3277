//! A stretch: the time for which one edge carried one leg, and what that edge measured. It is one line of its log.
//!
//! Logs outlive programs, so a field may be added if it has a default, and none may be renamed.

use serde::{Deserialize, Serialize};
use wire::access::Epoch;
use wire::reception::{Echoes, Reception};
use wire::{Deadline, Directory, Leg, Party};

use super::{CallRecord, Cause, Failovers, Placement, RoundTrips, Timing};
use crate::ClientReports;
use crate::Ending;
use crate::History;

/// What one edge knows of one leg when it ceases to carry it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stretch {
    /// The call's identifier, in hexadecimal.
    pub call: String,
    /// Which end.
    pub party: Party,
    /// The hash of its user's name, in hexadecimal, if its credential has one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub user: Option<String>,
    /// The party's last epoch at this edge. It orders the stretches of a leg without any clock.
    pub epoch: Epoch,
    /// The edge.
    pub edge: String,
    /// The standby that wrote this from the edge's last ticket, because the edge had died.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub written_by: Option<String>,
    /// When the leg was admitted, in seconds since 1970. A party that comes back without a ticket is admitted again.
    pub admitted: u64,
    /// When this edge took the leg.
    pub began: u64,
    /// When it wrote this.
    pub ended: u64,
    /// Its place in the leg, by monotonic clocks.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub timing: Option<Timing>,
    /// In a line that has no `timing`: by how many seconds this edge's clock was stepped forward meanwhile.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stepped_s: Option<i64>,
    /// Why it took the leg.
    pub cause: Cause,
    /// Why it ceased to carry it.
    pub ending: Ending,
    /// The edge still had the leg, which had fallen silent or whose page had hung up. A later line of the same stretch replaces this one.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_provisional: bool,
    /// For how long before `ended` the party had been gone.
    pub gone_ms: u32,
    /// For how long it had sent no media, if it ever did.
    pub idle_ms: Option<u32>,
    /// For how long it says that it had heard nothing, when it should have.
    pub missed_ms: u32,
    /// For how much of that time nothing had come for it to this edge.
    pub missed_at_edge_ms: u32,
    /// The audio that came for the library's party after it was last heard.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unheard: Option<Unheard>,
    /// That of the party's previous run, if this edge had that too.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unheard_before: Option<Unheard>,
    /// The time between two packets of the party's audio, if that is more than the usual 20 ms.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub packet_ms: Option<u32>,
    /// The party paused its audio.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_paused: bool,
    /// The other party did.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_far_paused: bool,
    /// A failure in the overlay has touched the leg since its admission.
    pub is_hit: bool,
    /// The other party changed edge, and there was a gap. It counts as a hit only where that party's stretches are missing.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_be_far_failover: bool,
    /// Nothing had come from the other party for some seconds when it ended.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_far_silent: bool,
    /// When the party's credential expires, in seconds since 1970. It tells one credential from the next.
    #[serde(default)]
    pub expires: u64,
    /// The party's deadline. Packets count as slow from 100 ms before it.
    #[serde(default, rename = "deadline_ms", skip_serializing_if = "Deadline::is_usual")]
    pub deadline: Deadline,
    /// One of its edges has failed.
    pub has_lost_edge: bool,
    /// What a WebRTC party missed then.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub failovers: Option<Failovers>,
    /// Its first edge and path, and its latest few.
    pub placements: Vec<Placement>,
    /// How often it has changed either.
    pub moves: u32,
    /// Its round trips while this edge had it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub round_trips: Option<RoundTrips>,
    /// What its earlier edges had measured when the last of them wrote its ticket, and the gap of the move.
    pub before: Media,
    /// What this edge has measured.
    pub carried: Media,
    /// If a WebRTC party made a new DTLS handshake: what it has sent here, without the loss and the gap around that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub besides_handshakes: Option<Reception>,
    /// If a WebRTC party made a new handshake: the longest silence that a new stream of audio ended, from it and for it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub restarts_ms: Option<[u32; 2]>,
    /// What the party says has reached it since its admission. Only the library does.
    pub at_party: Option<Reception>,
    /// What a WebRTC party has told this edge instead, if it has `clients/js`.
    #[serde(default, skip_serializing_if = "ClientReports::is_empty")]
    pub reports: ClientReports,
}

/// Audio that an edge sent to a party that no longer answered. If the party had crashed, no meter has it as lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unheard {
    /// How many packets.
    pub packets: u32,
    /// How long they last.
    pub ms: u32,
}

/// Both directions of a leg's media, as they reached its edge.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Media {
    /// Over the party's last mile.
    pub from_party: Reception,
    /// Over the overlay.
    pub for_party: Reception,
    /// How a stock party answered challenges.
    #[serde(default, skip_serializing_if = "Echoes::is_empty")]
    pub echoes: Echoes,
}

impl Media {
    /// The total of this period and a `later` one.
    pub fn then(self, later: Self) -> Self {
        Self {
            from_party: self.from_party.then(later.from_party),
            for_party: self.for_party.then(later.for_party),
            echoes: self.echoes.then(later.echoes),
        }
    }
}

impl Stretch {
    /// One that has only what a `history` says, and that `ended` at its last edge.
    pub fn of_history(
        leg: Leg,
        epoch: Epoch,
        history: &History,
        (ending, ended): (Ending, u64),
        directory: &Directory,
    ) -> Self {
        let placements = Vec::from_iter(history.moves.iter().map(|it| Placement {
            after_s: it.after_s,
            cause: it.cause,
            edge: directory.relay_name(it.edge),
            path: it.path.sites().iter().map(|&site| directory.site_name(site).to_owned()).collect(),
        }));
        Self {
            call: leg.call.to_string(),
            party: leg.party,
            user: None,
            epoch,
            edge: placements.last().map(|it| it.edge.clone()).unwrap_or_default(),
            written_by: None,
            admitted: history.began,
            began: history.began,
            ended,
            timing: None,
            stepped_s: None,
            cause: history.moves.iter().map(|it| it.cause).rfind(|it| it.is_of_edge()).unwrap_or_default(),
            ending,
            is_provisional: false,
            gone_ms: 0,
            idle_ms: None,
            missed_ms: 0,
            missed_at_edge_ms: 0,
            unheard: None,
            unheard_before: None,
            packet_ms: None,
            has_paused: false,
            has_far_paused: false,
            is_hit: history.is_hit,
            may_be_far_failover: false,
            is_far_silent: false,
            expires: 0,
            deadline: Deadline::USUAL,
            has_lost_edge: history.has_lost_edge,
            failovers: history.failovers,
            placements,
            moves: history.move_count,
            round_trips: None,
            before: history.media(),
            carried: Media::default(),
            besides_handshakes: None,
            restarts_ms: None,
            at_party: None,
            reports: ClientReports::default(),
        }
    }

    /// Whether it is its leg's last, by which an edge counts that leg.
    pub fn is_last(&self) -> bool {
        self.ending.is_final() && !self.is_provisional
    }

    /// When its party was last there, in seconds since 1970.
    pub fn left(&self) -> u64 {
        self.ended.saturating_sub(u64::from(self.gone_ms.saturating_add(500) / 1_000))
    }

    /// The verdict on its leg, as far as this stretch alone can tell. An edge counts by that.
    pub fn verdict(&self) -> CallRecord {
        super::merge::record_of(&[self])
    }
}
