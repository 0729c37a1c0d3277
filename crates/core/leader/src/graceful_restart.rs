//! Graceful restart: lets a new site leader admit calls before every reservation has been refreshed with it.
//!
//! A copy of the ledgers would lack the latest grants. But a site leader can tell its siblings which ledgers are
//! *tight* (over half full), at the moment that one becomes so. Its successor may then grant a quarter of any other.
//!
//! A leader that has a rival knows only some of the reservations. It marks its list, and no successor grants by that.

use std::collections::BTreeSet;

use routing::{REFRESH, Resource};
use wire::{Instant, RelayId, SiteId, Span};

use forward::parts::Control;
use forward::signal::{Local, Signal};

/// How long a leader's list is valid for a successor: time for the next list to be missed, and for the failover.
const LIFETIME: Span = Span(REFRESH.0 * 5 / 2);

/// Marks a list as partial. No such link exists, so earlier versions read the list as before.
const fn partial(site: SiteId) -> Resource {
    Resource::Link(site, site)
}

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

    /// The same, if the list's author knew all the reservations at this `site`.
    pub fn all_tight(&self, since: Instant, site: SiteId) -> Option<&BTreeSet<Resource>> {
        self.tight(since).filter(|it| !it.contains(&partial(site)))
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
    pub fn leave(&mut self, now: Instant, cx: &mut Control, tight: &BTreeSet<Resource>, is_partial: bool) {
        (self.said, self.next_announcement) = (tight.len(), now + REFRESH);
        let mut tight = tight.clone();
        tight.extend(is_partial.then_some(partial(cx.view.me.site)));
        for &sibling in &cx.neighbours.siblings {
            cx.out.tell(sibling, Signal::Local(Local::Tight(tight.clone())));
        }
    }
}
