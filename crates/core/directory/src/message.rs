//! What neighbours say to each other about the directory. Any message may be lost, duplicated or reordered.

use serde::{Deserialize, Serialize};
use wire::Instant;

use crate::{Ballot, Hash, Head, Missing, Vote};

/// A message between two replicas.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    /// The sender's status, which asks for the receiver's.
    Announce(Status),
    /// The answer to that.
    Reply(Status),
    /// A request for pieces, by name.
    Want(Vec<Hash>),
    /// One of them. Its hash says which.
    Piece(Vec<u8>),
    /// A ballot that is passed on for a publisher who can reach only the sender, and a number for the answer to repeat.
    Ballot(u64, Ballot),
    /// The answer to that.
    Vote(u64, Vote),
}

/// Where a replica stands.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// The directory that it holds, or that it lacks if it is [`Stage::Behind`].
    pub head: Head,
    /// Whether it has caught up since it started.
    pub stage: Stage,
    /// The newest ballot that it has seen, if that is newer than its directory.
    #[serde(default)]
    pub promised: Option<Ballot>,
    /// The voters that it has yet to hear of, if it is waiting for a quorum.
    #[serde(default)]
    pub missing: Missing,
    /// In an announcement, when its sender began to doubt its directory. A reply repeats that, and so shows that it is later.
    #[serde(default)]
    pub asked: Option<Instant>,
}

impl Status {
    /// One with no promise, and no word of other voters.
    pub fn new(head: Head, stage: Stage) -> Self {
        Self { head, stage, promised: None, missing: Missing::default(), asked: None }
    }
}

/// A replica's progress since its relay started.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    /// It does not know yet whether its directory is the newest.
    Starting,
    /// It has heard of a newer one. It says so, lest the rest of a site that restarted with it begin to serve.
    Behind,
    /// It has caught up.
    Serving,
    /// It has caught up and has forgotten nothing since, but may have missed a change, in a pause or a cut.
    Doubting,
}
