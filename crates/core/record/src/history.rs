//! A leg's history, in the form that its ticket carries from edge to edge.

use serde::{Deserialize, Serialize};
use wire::reception::{Echoes, Packed, Reception};
use wire::{Path, RelayId};

use crate::{Cause, Failovers, Media};

/// What has happened to a leg since its admission.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct History {
    /// When the leg was admitted, in seconds since 1970.
    pub began: u64,
    /// The first move and the latest few.
    pub moves: Vec<Move>,
    /// The moves since admission, those that were not kept included.
    pub move_count: u32,
    /// It was moved by a failure, or some of its audio came by fast reroute.
    pub is_hit: bool,
    /// One of its edges has failed.
    pub has_lost_edge: bool,
    /// The party's media as it reached the party's edges.
    pub from_party: Packed,
    /// The other party's media as it reached them.
    pub for_party: Packed,
    /// By how many seconds its writer's date is ahead of `began` plus the time that the leg has lasted.
    #[serde(default)]
    pub ahead_s: i64,
    /// How a stock party has answered its edges' challenges.
    #[serde(default)]
    pub echoes: Option<Echoes>,
    /// What a WebRTC party missed when its edges failed.
    #[serde(default)]
    pub failovers: Option<Failovers>,
}

impl History {
    /// How long the leg has lasted, when its writer's clock shows this `date`.
    pub fn age_s(&self, date: u64) -> u64 {
        date.saturating_sub_signed(self.ahead_s).saturating_sub(self.began).min(u32::MAX.into())
    }

    /// Its totals.
    pub fn media(&self) -> Media {
        let totals = |Packed(it)| Reception { final_silence_ms: 0, ..it };
        Media {
            from_party: totals(self.from_party),
            for_party: totals(self.for_party),
            echoes: self.echoes.unwrap_or_default(),
        }
    }
}

/// The leg's taking of an edge or of a path.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Move {
    /// When, in seconds since admission.
    pub after_s: u64,
    /// Why.
    pub cause: Cause,
    /// Its edge from then on.
    pub edge: RelayId,
    /// Its primary path from then on.
    pub path: Path,
}
