//! Graceful restart: lets a new site leader admit calls before every reservation has been refreshed with it.
//!
//! A copy of the ledgers would lack the latest grants. But a site leader can tell its siblings which ledgers are
//! *tight* (over half full), at the moment that one becomes so. Its successor may then grant a quarter of any other.
//!
//! That successor may fail before its own ledgers are whole. So it passes the list on meanwhile, and the next may grant
//! half of what it may. However many follow each other, they grant less than the other half of a ledger.
//!
//! A leader that has a rival knows only some of the reservations. It marks its list, and no successor grants by that.

use std::collections::BTreeSet;

use routing::{REFRESH, Resource};
use wire::{Instant, RelayId, SiteId, Span};

use forward::parts::Control;
use forward::signal::{Local, Signal};

/// How long a leader's list is valid for a successor: time for the next list to be missed, and for the failover.
const LIFETIME: Span = Span(REFRESH.0 * 5 / 2);

/// The successor of a leader with whole ledgers may grant one in so many shares of each that is not tight.
pub(super) const QUARTER: u8 = 4;

/// Marks a list as partial. No such link exists, so earlier versions read the list as before.
const fn partial(site: SiteId) -> Resource {
    Resource::Link(site, site)
}

/// A sibling's list, and when it came.
struct List {
    at: Instant,
    by: RelayId,
    tight: BTreeSet<Resource>,
    /// One in so many shares of any other ledger may be granted.
    shares: u8,
}

#[derive(Default)]
pub(super) struct GracefulRestart {
    heard: Option<List>,
    /// How many tight ledgers this relay last announced, and when the next announcement is due.
    said: usize,
    next_announcement: Instant,
    /// When it next passes on the list that it has inherited.
    next_bequest: Instant,
}

impl GracefulRestart {
    /// Takes a list `from` a sibling. That of a rival does not replace that of the `leader` which this relay follows.
    pub fn hear(
        &mut self,
        now: Instant,
        from: RelayId,
        leader: RelayId,
        tight: BTreeSet<Resource>,
        shares: u8,
    ) {
        let has_leaders = self.heard.as_ref().is_some_and(|it| it.by == leader && now < it.at + LIFETIME);
        if from == leader || !has_leaders {
            self.heard = Some(List { at: now, by: from, tight, shares: shares.max(QUARTER) });
        }
    }

    pub fn forget(&mut self) {
        self.heard = None;
    }

    fn list(&self, since: Instant) -> Option<&List> {
        self.heard.as_ref().filter(|it| since < it.at + LIFETIME)
    }

    /// The ledgers that may have been over half full for a site leader whose term began at `since`, if that is known.
    pub fn tight(&self, since: Instant) -> Option<&BTreeSet<Resource>> {
        self.list(since).map(|it| &it.tight)
    }

    /// The same, if the list's author knew all the reservations at this `site`. With it, the shares of any other ledger
    /// of which one may be granted.
    pub fn allowance(&self, since: Instant, site: SiteId) -> Option<(&BTreeSet<Resource>, u8)> {
        self.list(since).filter(|it| !it.tight.contains(&partial(site))).map(|it| (&it.tight, it.shares))
    }

    /// Passes on half of the allowance of a term that began at `since`, if that is due. Its `own` tight ledgers are added.
    pub fn bequeath(&mut self, now: Instant, cx: &mut Control, since: Instant, own: &BTreeSet<Resource>) {
        if now >= self.next_bequest
            && let Some((tight, shares)) = self.allowance(since, cx.view.me.site)
            && let Some(shares) = shares.checked_mul(2)
        {
            let bequest = Local::Inherited { tight: tight | own, shares };
            cx.neighbours.siblings.iter().for_each(|&it| cx.out.tell(it, Signal::Local(bequest.clone())));
            // Its own list must follow as soon as it grants more than its allowance.
            (self.next_bequest, self.said, self.next_announcement) = (now + REFRESH / 2, 0, now);
        }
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
