//! Whether a stopped etcd's database has the members that its log has.
//!
//! etcd 3.7 takes Raft's voters from its database, where they have no checksum, and are in no hash that the stores compare.
//! With one flipped bit a node elects itself alone, or never hears its leader. The log has checksums.

use std::collections::BTreeMap;

use serde::Deserialize;

use super::wal::Wal;
use super::{Config, database};

/// A cell's members, by their identifiers.
pub type Members = BTreeMap<u64, Member>;

/// A member, as a log has it.
#[derive(Debug)]
pub struct Member {
    pub is_learner: bool,
    /// Its peer URL, if the log still says that.
    pub address: Option<String>,
}

/// A member, as a database has it: in JSON, under its identifier in hexadecimal.
#[derive(Deserialize)]
struct Stored {
    id: u64,
    #[serde(rename = "peerURLs")]
    peer_urls: [String; 1],
    #[serde(rename = "isLearner", default)]
    is_learner: bool,
}

impl Config {
    /// Whether the database's members are shown not to be those that the log had at the same index.
    pub(super) fn has_damaged_members(&self) -> bool {
        let wal = Wal::read(&self.member_dir()).ok().flatten();
        let Some(mut expected) = wal.and_then(|wal| wal.applied_members) else { return false };
        let is_expected = |(key, value): &(Vec<u8>, Vec<u8>)| {
            let Ok(Stored { id, peer_urls: [url], is_learner }) = serde_json::from_slice(value) else {
                return false;
            };
            let is_same = |it: Member| it.is_learner == is_learner && it.address.is_none_or(|it| it == url);
            *key == format!("{id:x}").as_bytes() && expected.remove(&id).is_some_and(is_same)
        };
        !(database::members(&self.member_dir()).is_some_and(|all| all.iter().all(is_expected))
            && expected.is_empty())
    }
}
