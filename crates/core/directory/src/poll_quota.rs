//! How many polls a replica answers.
//!
//! A poll is routed, and may name any author. A quota for each name would let a stolen relay use up a voter's, and so end
//! every lease. So a voter's process is known by its tag too, which only relays on the way can see.

use std::collections::BTreeMap;

use wire::{Bucket, Instant, Rate, RelayId, Span};

use crate::LEASE;

/// Twenty polls a second, which is ten times what a voter sends. Each is charged as one byte.
const RATE_OF_ONE: Rate = Rate(20 * 8);

/// That of all the rest together.
const RATE_OF_UNKNOWN: Rate = Rate(200 * 8);

const BURST: Span = Span::from_secs(2);

/// How many tags are known for one voter: its present process's, and its last one's.
const TAGS_OF_ONE: usize = 2;

#[derive(Default)]
pub(crate) struct PollQuota {
    known: BTreeMap<RelayId, Vec<Poller>>,
    unknown: Bucket,
}

struct Poller {
    tag: u64,
    heard: Instant,
    allowance: Bucket,
}

impl PollQuota {
    /// Whether to answer a poll with this `tag`, in the name of an `author` who may be a voter.
    pub fn admits(&mut self, now: Instant, author: RelayId, is_voter: bool, tag: u64) -> bool {
        if is_voter {
            let pollers = self.known.entry(author).or_default();
            if let Some(poller) = pollers.iter_mut().find(|it| it.tag == tag) {
                poller.heard = now;
                return poller.allowance.take(now, 1, RATE_OF_ONE, BURST);
            }
            pollers.retain(|it| now < it.heard + LEASE);
            if pollers.len() < TAGS_OF_ONE {
                pollers.push(Poller { tag, heard: now, allowance: Bucket::default() });
                return true;
            }
        }
        self.unknown.take(now, 1, RATE_OF_UNKNOWN, BURST)
    }
}
