//! Detecting that this relay has lost the other relays, although its callers may still reach it.
//!
//! Idle trunks are probed too seldom to show that in time. So when one trunk stays silent, others are probed as
//! witnesses: first the siblings, and then the gateways of the nearest sites. Any acknowledgement ends the suspicion.

use std::collections::BTreeSet;

use trunk::{Health, Peer, Quality};
use wire::access::Isolation;
use wire::{Instant, RelayId, SiteId, Span};

use forward::neighbours::Neighbours;
use forward::parts::Parts;
use forward::signal::Signal;
use forward::view::View;

/// A silence that ends sooner than this causes no probes.
const LASTING: Span = Span::from_millis(40);

/// How long witnesses have to answer, beyond their RTT. It is more than a stall lasts.
const PATIENCE: Span = Span::from_millis(150);

/// The time between reviews while an answer is awaited.
const REVIEW: Span = Span::from_millis(20);

/// The time between notices to callers and far gateways, while the isolation lasts.
const REPEAT: Span = Span::from_secs(1);

/// A relay that has just started gives its handshakes this long.
const GRACE: Span = Span::from_secs(1);

/// How long a site's only link must be down before callers leave. One that has only grown longer or lossy seems so for a
/// moment, and a caller that moved would most likely reach the other site over that very link.
const ONLY_LINK_DOWN: Span = Span::from_millis(450);

/// The gateways of so many sites are witnesses. One link alone may have failed.
const WITNESS_SITES: usize = 2;

/// Whether any relay of one group still answers.
#[derive(Default)]
struct Check {
    /// When its witnesses were probed, and by when they must answer.
    open: Option<(Instant, Instant)>,
}

pub(crate) struct IsolationWatch {
    siblings: Check,
    links: Check,
    /// The site's gateways, if this relay is none.
    gateways: Check,
    /// It takes far longer than it should to reach any other relay.
    is_slow: bool,
    /// Since when every link of its site has been down.
    down_since: Option<Instant>,
    verdict: Isolation,
    /// No neighbour answers, and there are too many for one failure elsewhere to explain that.
    is_total: bool,
    /// It has lost relays at two sites or more and has none left, or all its siblings at a large site.
    is_cut_off: bool,
    next_review: Instant,
    next_notice: Instant,
}

impl IsolationWatch {
    pub fn new(now: Instant) -> Self {
        let (siblings, links, gateways, is_slow, verdict, is_total, is_cut_off) = Default::default();
        let (next_review, next_notice) = (now + GRACE, now);
        Self {
            siblings,
            links,
            gateways,
            is_slow,
            down_since: None,
            verdict,
            is_total,
            is_cut_off,
            next_review,
            next_notice,
        }
    }

    /// Whether the relay has lost all its neighbours.
    pub fn is_total(&self) -> bool {
        self.is_total
    }

    /// Whether the fault is most likely its own, and leaves it unable to carry calls.
    pub fn is_cut_off(&self) -> bool {
        self.is_cut_off
    }

    pub fn deadline(&self) -> Instant {
        self.next_review
    }

    /// A trunk to a relay has changed its health, or one of this site's links its status.
    pub fn on_change(&mut self, now: Instant) {
        let wait =
            if self.verdict == Isolation::None && self.down_since.is_none() { LASTING } else { Span::ZERO };
        self.next_review = self.next_review.min(now + wait);
    }

    /// Notes whether the relay [is slow](Neighbours::is_slow_itself), which no change of health shows.
    pub fn set_slow(&mut self, now: Instant, is_slow: bool) {
        if std::mem::replace(&mut self.is_slow, is_slow) != is_slow {
            self.next_review = self.next_review.min(now);
        }
    }

    /// Returns what callers must be told now, if anything.
    pub fn review(&mut self, now: Instant, parts: &mut Parts) -> Option<Isolation> {
        if now < self.next_review {
            return None;
        }
        let Parts { view, neighbours, links, out, .. } = parts;
        let (siblings, far) = (neighbours.siblings.clone(), neighbours.far_gateways.clone());
        let silences = trunks(neighbours, &siblings).chain(trunks(neighbours, &far));
        let (lasting, young): (Vec<_>, Vec<_>) = silences
            .map(|trunk| trunk.silent_since)
            .filter(|&since| since <= now)
            .partition(|&since| now >= since + LASTING);
        let trouble = lasting.into_iter().max().unwrap_or_default();

        let is_second_step = siblings.is_empty() || self.siblings.open.is_some();
        let lost_siblings = self.siblings.review(now, neighbours, &siblings, trouble, |_| siblings.clone());
        if !siblings.is_empty() && self.siblings.open.is_none() {
            self.links.open = None;
        }
        let lost_links = is_second_step
            && (siblings.is_empty() || self.siblings.open.is_some())
            && self.links.review(now, neighbours, &far, trouble, |it| nearest(it, &far));

        let own_links = || links.iter().filter(|(_, link)| !link.near.ranked.is_empty());
        let needs_siblings = own_links().any(|(_, link)| !link.is_served);
        let is_down = |far| view.table.said(view.me.site, far).link_status == routing::LinkStatus::Down;
        let gateways = own_links().filter(|_| far.is_empty()).flat_map(|(_, link)| &link.near.ranked);
        let gateways = Vec::from_iter(gateways.copied().collect::<BTreeSet<_>>());
        let lost_gateways = self.gateways.review(now, neighbours, &gateways, trouble, |_| gateways.clone());
        let are_all_down = own_links().count() > 0 && own_links().all(|(far, _)| is_down(far));
        let is_site_slow = || are_all_slow(now, view, neighbours, own_links().map(|(far, _)| far));
        self.down_since = are_all_down.then(|| self.down_since.unwrap_or(now));
        let believed_at = self.down_since.map_or(Instant::NEVER, |since| since + ONLY_LINK_DOWN);
        let verdict = if lost_gateways {
            Isolation::Relay
        } else if (are_all_down || is_site_slow()) && own_links().count() > 1 {
            Isolation::Site
        } else if lost_links && (lost_siblings || siblings.is_empty()) || lost_siblings && needs_siblings {
            Isolation::Relay
        } else if now >= believed_at {
            Isolation::Site
        } else if lost_siblings && siblings.len() > 1 || self.is_slow {
            Isolation::Siblings
        } else {
            Isolation::None
        };
        self.is_total = (lost_siblings || siblings.is_empty())
            && (lost_links || far.is_empty())
            && siblings.len() + far.len() > 1;
        let is_widespread =
            siblings.iter().chain(&far).any(|it| far.last().is_some_and(|far| it.site != far.site));
        let has_lost_large_site = lost_siblings && own_links().any(|(_, link)| !link.near.whole_site);
        self.is_cut_off = self.is_total && is_widespread || has_lost_large_site;

        let is_news = std::mem::replace(&mut self.verdict, verdict) != verdict;
        let is_due = is_news || verdict != Isolation::None && now >= self.next_notice;
        if is_due {
            self.next_notice = now + REPEAT;
            // What they send to this gateway for other edges would end here. In a small site they send to those.
            if has_lost_large_site {
                far.iter().for_each(|&gateway| out.tell_neighbour(gateway, Signal::Leaving));
            }
        }
        let awaits = |check: &Check| check.open.is_some_and(|(_, verdict)| now < verdict);
        let checks = [&self.siblings, &self.links, &self.gateways];
        self.next_review = if checks.into_iter().any(awaits) || !young.is_empty() {
            now + REVIEW
        } else if verdict != Isolation::None || checks.iter().any(|it| it.open.is_some()) {
            self.next_notice.max(now + REPEAT / 4)
        } else {
            Instant::NEVER
        };
        if now < believed_at {
            self.next_review = self.next_review.min(believed_at);
        }
        is_due.then_some(verdict)
    }
}

impl Check {
    /// Whether the `group` is lost. Its `witnesses` are probed if none of it has answered since the `trouble` began.
    fn review(
        &mut self,
        now: Instant,
        neighbours: &mut Neighbours,
        group: &[RelayId],
        trouble: Instant,
        witnesses: impl FnOnce(&Neighbours) -> Vec<RelayId>,
    ) -> bool {
        let answers = |trunk: &Quality| trunk.health < Health::Silent;
        let confirmed = trunks(neighbours, group).filter(answers).map(|trunk| trunk.confirmed).max();
        if group.is_empty() || confirmed >= Some(self.open.map_or(trouble, |(asked, _)| asked)) {
            self.open = None;
            return false;
        }
        let (asked, mut verdict) = self.open.unwrap_or_else(|| {
            let witnesses = witnesses(neighbours);
            let rtt = trunks(neighbours, &witnesses).filter(answers).map(|trunk| trunk.rtt).max();
            for witness in witnesses {
                if neighbours.health(witness) < Health::Silent {
                    neighbours.endpoint.probe(now, Peer::Relay(witness));
                }
            }
            (now, now + rtt.unwrap_or_default() + PATIENCE)
        });
        if confirmed.is_none() {
            verdict = verdict.min(now + PATIENCE);
        }
        self.open = Some((asked, verdict));
        now >= verdict
    }
}

/// Whether this site's links to these `sites` are all slow or down. A site's only relay has no sibling to find it slow.
///
/// Only a link that carries media shows which direction is the slow one, and the others give each half. If hosts are
/// late, other sites' links look slow too.
fn are_all_slow(
    now: Instant,
    view: &View,
    neighbours: &Neighbours,
    mut sites: impl Iterator<Item = SiteId>,
) -> bool {
    let is_slow = |link: &routing::LinkMetrics| link.delay() > wire::MAX_AGE / 2;
    let mut is_any_late = false;
    let are_all = sites.all(|far| {
        let link = view.table.said(view.me.site, far);
        let mut onward = view.table.lsas().get(far.index()).into_iter().flat_map(|lsa| &lsa.links);
        is_any_late |= link.is_too_slow();
        link.link_status == routing::LinkStatus::Down
            || is_slow(&link) && onward.any(|it| it.works() && !is_slow(it))
    });
    are_all && is_any_late && neighbours.endpoint.overload(now) == Span::ZERO
}

fn trunks<'a>(neighbours: &'a Neighbours, group: &'a [RelayId]) -> impl Iterator<Item = Quality> + 'a {
    group.iter().filter_map(|&relay| neighbours.quality(relay))
}

/// The `far` gateways of the nearest sites that seem to answer.
fn nearest(neighbours: &Neighbours, far: &[RelayId]) -> Vec<RelayId> {
    let answering = |&relay: &RelayId| neighbours.quality(relay).filter(|it| it.health < Health::Silent);
    let mut by_rtt: Vec<_> = far.iter().filter_map(|it| Some((answering(it)?.rtt, it.site))).collect();
    by_rtt.sort_unstable();
    let mut sites = Vec::<SiteId>::new();
    for (_, site) in by_rtt {
        if sites.len() < WITNESS_SITES && !sites.contains(&site) {
            sites.push(site);
        }
    }
    far.iter().copied().filter(|relay| sites.contains(&relay.site)).collect()
}
