//! A call whose two ends are at one relay has no end left to [yield](super::takeover) when that relay dies.
//!
//! So each end leaves a *will* with a sibling: what a claim must show, and the video that is reserved. The sibling's edge hands
//! that to a claim that fits, if it has seen the relay fail. At a floating address the heir has the whole call instead.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use wire::{Instant, Leg, RelayId, Span, VideoRate};

use super::takeover::Claim;

/// A will is sent again this often, and when it changes.
pub const RENEW_EVERY: Span = Span::from_secs(5);

/// That leaves ten seconds for an ICE restart, which takes Chromium five to eight.
const VALID_FOR: Span = Span::from_secs(15);

/// Bounds what a stolen relay can make a worker remember.
const MOST: usize = 1 << 16;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Will {
    pub leg: Leg,
    /// The hashes of the near user and the far one.
    pub owners: [u64; 2],
    pub session: Option<u64>,
    pub streams: Vec<u32>,
    pub video: VideoRate,
}

/// A will, as the sibling has it.
pub struct Lodged {
    pub will: Will,
    pub author: RelayId,
    pub since: Instant,
    /// The one leg that may have it. Any later pair takes over from that.
    heir: Option<Leg>,
}

#[derive(Default)]
pub struct Wills {
    by_owners: BTreeMap<[u64; 2], Vec<Lodged>>,
    count: usize,
    next_sweep: Instant,
}

impl Wills {
    pub fn insert(&mut self, now: Instant, author: RelayId, will: Will) {
        if now >= self.next_sweep {
            self.next_sweep = now + VALID_FOR;
            self.by_owners.values_mut().for_each(|all| all.retain(|it| now < it.since + VALID_FOR));
            self.by_owners.retain(|_, all| !all.is_empty());
            self.count = self.by_owners.values().map(Vec::len).sum();
        }
        if self.count < MOST {
            let all = self.by_owners.entry(will.owners).or_default();
            self.count = self.count + 1 - all.extract_if(.., |it| it.will.leg == will.leg).count();
            all.push(Lodged { will, author, since: now, heir: None });
        }
    }

    /// The will that a `claim` is for, if there is one.
    pub fn find(&mut self, now: Instant, claim: &Claim) -> Option<&Lodged> {
        let fits = |Lodged { will, since, heir, .. }: &Lodged| {
            now < *since + VALID_FOR
                && will.leg.call != claim.heir.call
                && heir.is_none_or(|it| it == claim.heir)
                && claim.evidence.shows(&will.streams, (true, will.session))
        };
        // Several may fit, if they have only a data channel. The claim keeps to the one that it has had.
        let all = self.by_owners.get_mut(&claim.owners)?;
        let lodged = all.iter_mut().filter(|it| fits(it)).max_by_key(|it| it.heir.is_some())?;
        lodged.heir = Some(claim.heir);
        Some(lodged)
    }
}
