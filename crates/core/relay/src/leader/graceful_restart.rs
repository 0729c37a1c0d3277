//! Graceful restart: lets a new site leader admit calls before every reservation has been refreshed with it.
//!
//! A copy of the ledgers would lack the latest grants. But a site leader can tell its siblings which ledgers are
//! *tight* (over half full), at the moment that one becomes so. Its successor may then grant a quarter of any other.

use std::collections::BTreeSet;

use routing::{REFRESH, Resource};
use wire::{Instant, RelayId, Span};

use crate::parts::Control;
use crate::signal::{Local, Signal};

/// How long a leader's list is valid for a successor: time for the next list to be missed, and for the failover.
const LIFETIME: Span = Span(REFRESH.0 * 5 / 2);

#[derive(Default)]
pub(super) struct GracefulRestart {
    heard: Option<(Instant, RelayId, BTreeSet<Resource>)>,
    /// How many tight ledgers this relay last announced, and when the next announcement is due.
    said: usize,
    next_announcement: Instant,
}

impl GracefulRestart {
    /// Takes a list `from` a sibling. That of a rival does not replace that of the `leader` which this relay follows.
    pub fn hear(&mut self, now: Instant, from: RelayId, leader: RelayId, tight: BTreeSet<Resource>) {
        let has_leaders = self.heard.as_ref().is_some_and(|&(at, by, _)| by == leader && now < at + LIFETIME);
        if from == leader || !has_leaders {
            self.heard = Some((now, from, tight));
        }
    }

    pub fn forget(&mut self) {
        self.heard = None;
    }

    /// The ledgers that may have been over half full for a site leader whose term began at `since`, if that is known.
    pub fn tight(&self, since: Instant) -> Option<&BTreeSet<Resource>> {
        self.heard.as_ref().filter(|(at, ..)| since < *at + LIFETIME).map(|(.., tight)| tight)
    }

    /// Whether the siblings should be told again.
    pub fn is_due(&self, now: Instant) -> bool {
        now >= self.next_announcement
    }

    /// Whether `tight` has grown since the last announcement. It can't shrink between two of them.
    pub fn is_news(&self, tight: &BTreeSet<Resource>) -> bool {
        tight.len() > self.said
    }

    /// Announces the `tight` ledgers to the site's other relays.
    pub fn leave(&mut self, now: Instant, cx: &mut Control, tight: &BTreeSet<Resource>) {
        (self.said, self.next_announcement) = (tight.len(), now + REFRESH);
        for &sibling in &cx.neighbours.siblings {
            cx.out.tell(sibling, Signal::Local(Local::Tight(tight.clone())));
        }
    }
}
