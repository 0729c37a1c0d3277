//! How a publisher learns that its directory replaces the newest, and that it will last: the two phases of Paxos
//! (Lamport, 1998), with versions as ballots.
//!
//! Before a directory leaves its publisher, most voters promise its version, and say what they hold. It is confirmed when
//! most have it on disk and have promised nothing newer. The two sets overlap, so whoever publishes a newer one has been
//! told of it. A relay that restarts learns the promises again as it catches up.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use wire::{Identity, PublicKey, RelayId};

use crate::Version;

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
    /// Which secrets it has. A relay of `61ee3f41` names none.
    #[serde(default)]
    pub secrets: Fingerprints,
}

impl Vote {
    /// Whether it counts towards confirming `version`.
    pub fn confirms(&self, version: Version) -> bool {
        self.kept == version && self.held == version && self.promised.version <= version
    }
}
