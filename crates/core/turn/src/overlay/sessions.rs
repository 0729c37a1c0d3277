//! The ICE sessions whose checks are dropped, on all pairs or on some.
//!
//! | its call | checks are dropped | so that |
//! |---|---|---|
//! | has just been refused, at any server of this site | on every pair | the agent finds that it has no connection, and does not go on to try each of its pairs, over a link that is full |
//! | is up between two sites | on new pairs between others | the agent does not move it to sites that may be full, and could no longer refuse it |
//!
//! Only a user who has servers at several sites has pairs between others. Its far user's server names those sites.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use wire::{Instant, SiteId, Span};

/// It outlasts the pause after which the refused pair asks again, and the wait for that answer.
const REFUSED_FOR: Span = Span::from_secs(8);

/// A call that is up says so every second. Once it has stopped, ICE needs its other pairs.
const SETTLED_FOR: Span = Span::from_millis(2_500);

/// It says so until it is this old. By then an agent has given up the pairs that never worked (RFC 7675, section 5.1).
pub const SETTLING: Span = Span::from_secs(30);

/// Bounds what a stolen relay can make a worker remember.
const MOST: usize = 1 << 16;

/// One user's part in a [session](super::takeover::Evidence::session).
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Session {
    pub owner: u64,
    pub digest: u64,
}

/// Some of the sites at which a user has servers.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Sites([Option<SiteId>; 4]);

impl Sites {
    pub fn insert(&mut self, site: SiteId) {
        if let Some(place) = self.0.iter_mut().find(|it| it.is_none_or(|known| known == site)) {
            *place = Some(site);
        }
    }

    pub fn iter(self) -> impl Iterator<Item = SiteId> {
        self.0.into_iter().flatten()
    }

    pub fn has_several(self) -> bool {
        self.0[1].is_some()
    }
}

#[derive(Clone, Copy, Default)]
struct Standing {
    refused_until: Instant,
    /// The user's site and the far one, and until when.
    settled: Option<([SiteId; 2], Instant)>,
}

#[derive(Default)]
pub struct Sessions {
    standings: BTreeMap<Session, Standing>,
    next_sweep: Instant,
}

impl Sessions {
    pub fn on_refused(&mut self, now: Instant, session: Session) {
        self.entry(now, session).into_iter().for_each(|it| it.refused_until = now + REFUSED_FOR);
    }

    pub fn on_settled(&mut self, now: Instant, session: Session, sites: [SiteId; 2]) {
        self.entry(now, session).into_iter().for_each(|it| it.settled = Some((sites, now + SETTLED_FOR)));
    }

    /// Whether to drop the checks of a pair between these `sites`, on which one `has_passed` or not.
    pub fn bars(&self, now: Instant, session: Session, sites: [SiteId; 2], has_passed: bool) -> bool {
        self.standings.get(&session).is_some_and(|it| {
            let is_elsewhere = it.settled.is_some_and(|(settled, until)| settled != sites && now < until);
            now < it.refused_until || (is_elsewhere && !has_passed)
        })
    }

    fn entry(&mut self, now: Instant, session: Session) -> Option<&mut Standing> {
        if now >= self.next_sweep {
            self.next_sweep = now + REFUSED_FOR;
            self.standings.retain(|_, it| now < it.refused_until || it.settled.is_some_and(|it| now < it.1));
        }
        (self.standings.len() < MOST).then(|| self.standings.entry(session).or_default())
    }
}
