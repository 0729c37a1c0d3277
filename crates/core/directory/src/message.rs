//! What relays say to each other about the directory. Any message may be lost, duplicated or reordered.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use wire::{Channel, Instant, SiteId};

use crate::{Ballot, Grant, Hash, Head, Poll, Standing, Subscription, Vote};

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
    /// A request to a neighbour for renewals of the lease.
    Subscribe(Subscription),
    /// One of them.
    Grant(Grant),
    /// A question from one voter to another.
    Poll(Poll),
    /// The answer to that.
    Standing(Poll, Standing),
    /// Says that the sender sets its own directory aside, if the one that it fetches has overruled that. 0.2.0 does not.
    SetsAside,
}

impl Message {
    /// How it usually travels.
    pub fn channel(&self) -> Channel {
        match self {
            Self::Subscribe(_) | Self::Grant(_) => Channel::Lease,
            Self::Poll(_) | Self::Standing(..) => Channel::Voters,
            _ => Channel::Spread,
        }
    }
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
    /// Unused. Fields are known by their place, and `61ee3f41` counts voters here.
    #[serde(default)]
    unused: BTreeMap<SiteId, (u8, u8)>,
    /// Unused.
    #[serde(default)]
    asked: Option<Instant>,
    /// Always true. Without it a relay of 0.2.0 would send this one no subscription and no poll.
    #[serde(default)]
    grants_leases: bool,
}

impl Status {
    /// One with no promise.
    pub fn new(head: Head, stage: Stage) -> Self {
        Self { head, stage, promised: None, unused: BTreeMap::new(), asked: None, grants_leases: true }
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
    /// It has caught up and has forgotten nothing since, but has no lease.
    Doubting,
}
