//! How a publisher learns that its directory replaces the newest, and that it will last: the two phases of Paxos
//! (Lamport, 1998), with versions as ballots.
//!
//! Before a directory leaves its publisher, most voters promise its version, and say what they hold. It is confirmed when
//! most have it on disk and have promised nothing newer. The two sets overlap, so whoever publishes a newer one has been
//! told of it. A relay that restarts learns the promises again as it catches up.
//!
//! A relay that has just started may have an old disk, so its vote shows nothing by itself. As in Viewstamped
//! Replication (Liskov and Cowling, 2012), only relays that have caught up make a quorum. If those are too few, every
//! voter must agree.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use wire::{Identity, PublicKey, RelayId};

use crate::{Claim, Version, Voters};

/// A publisher's request for a promise. One for the default version only asks for votes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ballot {
    /// The version that it means to publish.
    pub version: Version,
    signature: Vec<u8>,
}

impl Ballot {
    /// Signs one.
    pub fn new(version: Version, publisher: &Identity) -> Self {
        Self { version, signature: publisher.sign(&statement(version)) }
    }

    /// Whether one of `publishers` signed it.
    pub fn is_signed_by(&self, publishers: &[PublicKey]) -> bool {
        publishers.iter().any(|key| key.signed(&statement(self.version), &self.signature))
    }
}

/// It differs from that of a head, so that nobody can announce a directory that was never published.
fn statement(Version { serial, digest }: Version) -> Vec<u8> {
    [b"meshline ballot", &serial.to_be_bytes()[..], &digest].concat()
}

/// Fingerprints of secrets, by the name of their file in the operator's folder.
pub type Fingerprints = BTreeMap<String, Vec<String>>;

/// A relay's answer to a [`Ballot`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vote {
    /// Whose it is.
    pub relay: RelayId,
    /// Whether it has caught up since it started.
    pub has_caught_up: bool,
    /// The newest directory that it has.
    pub held: Version,
    /// The newest that is both in force and on its disk.
    pub kept: Version,
    /// The newest ballot that it has seen.
    pub promised: Ballot,
    /// The newest promise that is on its disk.
    #[serde(default)]
    pub stored_promise: Version,
    /// The newest directory that is in force, whether or not it is on its disk.
    #[serde(default)]
    pub in_force: Version,
    /// Which secrets it has.
    #[serde(default)]
    pub secrets: Fingerprints,
    /// A number that differs each time the relay starts.
    #[serde(default)]
    pub incarnation: u64,
    /// How many lanes it runs, whatever the directory says.
    #[serde(default)]
    pub lanes: u8,
    /// Whether its program can read a directory that has floating addresses.
    #[serde(default)]
    pub knows_floating: bool,
    /// Whether it lacks the rights to move such an address.
    #[serde(default)]
    pub lacks_rights: bool,
}

impl Vote {
    /// Whether it counts towards confirming `version`.
    pub fn confirms(&self, version: Version) -> bool {
        self.kept == version && self.held == version && self.promised.version <= version
    }
}

/// The answers to one round of asking.
#[derive(Clone, Debug, Default)]
pub struct Votes(BTreeMap<RelayId, Vote>);

impl Votes {
    /// Adds one, in place of any from the same relay.
    pub fn insert(&mut self, vote: Vote) {
        self.0.insert(vote.relay, vote);
    }

    /// Whether `relay` gave one.
    pub fn has(&self, relay: RelayId) -> bool {
        self.0.contains_key(&relay)
    }

    /// The relays that gave one.
    pub fn relays(&self) -> BTreeSet<RelayId> {
        self.0.keys().copied().collect()
    }

    /// Each of them.
    pub fn iter(&self) -> impl Iterator<Item = &Vote> {
        self.0.values()
    }

    /// How many of these `relays` gave a vote that `counts`.
    pub fn count(&self, relays: &BTreeSet<RelayId>, counts: impl Fn(&Vote) -> bool) -> usize {
        self.iter().filter(|vote| relays.contains(&vote.relay) && counts(vote)).count()
    }

    /// The first set of `voters` in which too few gave one.
    pub fn short_of_quorum<'a>(
        &self,
        voters: &'a Voters,
        counts: impl Fn(&Vote) -> bool,
    ) -> Option<&'a BTreeSet<RelayId>> {
        voters.sets().find(|set| {
            self.count(set, |vote| vote.has_caught_up && counts(vote)) * 2 <= set.len()
                && self.count(set, &counts) < set.len()
        })
    }

    /// The newest version above the `known` one that has been promised to one of the `publishers`.
    pub fn rival(&self, known: Version, publishers: &[PublicKey]) -> Option<Version> {
        let ballots = self.iter().map(|vote| &vote.promised);
        ballots.filter(|it| it.version > known && it.is_signed_by(publishers)).map(|it| it.version).max()
    }

    /// The claim of `relay` to a vote after the `newest` directory, which has these `voters`. A follower must have caught up
    /// with that, which shows that it reaches them.
    pub fn claim(&self, relay: RelayId, newest: Version, voters: &Voters) -> Option<Claim> {
        match (voters.present.contains(&relay), self.0.get(&relay)) {
            (true, Some(_)) => Some(Claim::Voter),
            (true, None) => Some(Claim::SilentVoter),
            (false, vote) => vote.filter(|it| it.has_caught_up && it.held >= newest).map(|_| Claim::Follower),
        }
    }

    /// The votes of which something `holds`, as it did in an `earlier` round, with no restart between. So it held of them
    /// all at one moment. One relay might otherwise have forgotten it before the next could remind it.
    pub(crate) fn unchanged_since(&self, earlier: &Self, holds: impl Fn(&Vote) -> bool) -> Self {
        let unchanged = |vote: &Vote| {
            let before = earlier.0.get(&vote.relay).filter(|it| it.incarnation == vote.incarnation)?;
            (holds(before) && holds(vote))
                .then(|| Vote { has_caught_up: before.has_caught_up, ..vote.clone() })
        };
        self.iter().filter_map(unchanged).collect()
    }
}

impl FromIterator<Vote> for Votes {
    fn from_iter<I: IntoIterator<Item = Vote>>(votes: I) -> Self {
        Self(votes.into_iter().map(|vote| (vote.relay, vote)).collect())
    }
}
