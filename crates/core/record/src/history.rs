//! A leg's history, in the form that its ticket carries from edge to edge.

use serde::{Deserialize, Serialize};
use wire::reception::Packed;
use wire::{Path, RelayId};

use crate::Cause;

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
