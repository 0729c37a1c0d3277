//! Link-state distribution: how LSAs reach every relay.
//!
//! There is no flooding between sites: each site leader sends its signed LSA straight to every other, over the overlay,
//! which routes it round failed links. Inside a site the leader passes on only the changes (deltas), bundled and paced.
//! A digest of sequence numbers each second repairs whatever was missed, in either direction.

use std::collections::{BTreeMap, BTreeSet};

use routing::{Delta, Lsa, Urgency};
use wire::{Instant, RelayId, SiteId, Span};

use forward::parts::Control;
use forward::signal::{Local, Signal};

/// The longest that a change which can move a call waits to be bundled. It caps a burst at 25
/// bundles a second to each relay.
const URGENT_PACE: Span = Span::from_millis(40);

/// News that is no alarm may cause a burst of so many bundles, and then one each `NEWS_PACE`. The rest waits as other
/// changes do. Among thousands of links some always have news, and each bundle empties every relay's cache of paths.
const NEWS_BURST: u64 = 8;
const NEWS_PACE: Span = Span::from_secs(2);

/// How long other changes wait: load, small changes of delay, and a new sequence number alone.
const LAZY_PACE: Span = Span::from_millis(500);

/// The time between digests. A relay that missed the last delta is then out of date for no longer than one LSA refresh.
const DIGEST_EVERY: Span = Span::from_secs(1);

/// A relay that is catching up gets this many LSAs for a digest, and sends another digest within `CATCH_UP`.
const LSAS_PER_DIGEST: usize = 24;
const CATCH_UP: Span = Span::from_millis(100);

/// The least time between two answers to a site's outdated LSAs. Most of those have only been overtaken.
const ANSWER_OUTDATED_EVERY: Span = Span::from_millis(250);

/// What fits in a signal, counting five bytes for each link and at most 20 for a delta's own.
const BUNDLE_BYTES: usize = 1_200;

/// By this long after its removal, no relay of the site believes a sibling any more.
const REMOVAL_OVER: Span = Span::from_secs(10);

#[derive(Default)]
pub struct LsaDistribution {
    unsent: Vec<Delta>,
    last_bundle: Instant,
    next_bundle: Option<Instant>,
    /// When the token bucket for news is full again.
    news_paid_at: Instant,
    next_digest: Instant,
    digest_went_to: Option<RelayId>,
    /// When each site may next be told that its LSA is outdated.
    next_answer: BTreeMap<SiteId, Instant>,
    /// When to stop trusting what a removed sibling may have sent, and the sites whose whole LSA is wanted for that reason.
    distrust_at: Option<Instant>,
    distrusted: BTreeSet<SiteId>,
}

impl LsaDistribution {
    /// A sibling has been removed, and may have been stolen. A false delta that keeps its sequence number shows in no digest,
    /// so each site's deltas are skipped until a digest has fetched its whole LSA.
    pub fn on_sibling_removed(&mut self, now: Instant) {
        self.distrust_at = Some(now + REMOVAL_OVER);
    }

    /// Handles an LSA from another site's leader. It must be signed by a relay of that site.
    pub fn on_signed_lsa(
        &mut self,
        now: Instant,
        cx: &mut Control,
        author: RelayId,
        bytes: &[u8],
        signature: &[u8],
    ) {
        let Some(lsa) = wire::decode::<Lsa>(bytes).ok().filter(|lsa| lsa.site == author.site) else {
            return cx.out.counters.bad_link_state += 1;
        };
        // Detours and replays bring copies, and a signature is costly to check.
        let seq = cx.view.table.seq(lsa.site);
        let is_answered = self.next_answer.get(&lsa.site).is_some_and(|&next| now < next);
        if lsa.seq == seq || (lsa.seq < seq && is_answered) {
            return;
        }
        if !cx.view.directory.member(author).is_some_and(|it| it.signing_key.signed(bytes, signature)) {
            cx.out.counters.bad_link_state += 1;
        } else if lsa.seq < seq {
            self.next_answer.insert(lsa.site, now + ANSWER_OUTDATED_EVERY);
            cx.out.tell(author, Signal::Outdated { seq });
        } else {
            self.learn(now, cx, &lsa);
        }
    }

    /// Stores an LSA, and queues its delta for the rest of the site.
    pub fn learn(&mut self, now: Instant, cx: &mut Control, lsa: &Lsa) {
        let urgency = cx.view.table.urgency(lsa);
        let Some(delta) = cx.view.table.insert(lsa) else { return };
        self.distrusted.remove(&lsa.site);
        self.unsent.push(delta);
        // The site's own links carry all of its calls.
        let is_own_news = urgency == Urgency::News && lsa.site == cx.view.me.site;
        self.schedule(now, if is_own_news { Urgency::Alarm } else { urgency });
    }

    /// Brings the next bundle forward for a change of this `urgency`.
    fn schedule(&mut self, now: Instant, urgency: Urgency) {
        let soonest = self.last_bundle + URGENT_PACE;
        let is_urgent = match urgency {
            Urgency::Routine => false,
            Urgency::News => self.deadline() > soonest.max(now) && self.pay_for_news(now),
            Urgency::Alarm => true,
        };
        self.next_bundle = Some(self.deadline().min(if is_urgent { soonest } else { now + LAZY_PACE }));
    }

    fn pay_for_news(&mut self, now: Instant) -> bool {
        let can_pay = self.news_paid_at < now + NEWS_PACE * NEWS_BURST;
        if can_pay {
            self.news_paid_at = self.news_paid_at.max(now) + NEWS_PACE;
        }
        can_pay
    }

    pub fn on_deltas(&mut self, now: Instant, cx: &mut Control, deltas: &[Delta]) {
        for delta in deltas {
            if self.distrusted.contains(&delta.site) || !cx.view.table.apply(delta) {
                self.catch_up(now, cx);
            }
        }
    }

    pub fn on_lsa(&mut self, now: Instant, cx: &mut Control, lsa: &Lsa) {
        if cx.view.table.insert(lsa).is_some() {
            self.distrusted.remove(&lsa.site);
            self.catch_up(now, cx);
        }
    }

    pub fn on_digest(
        &mut self,
        now: Instant,
        cx: &mut Control,
        from: RelayId,
        theirs: &[u64],
        leading: bool,
    ) {
        // What is still queued will reach them anyway, and far more cheaply.
        let seqs = || cx.view.table.lsas().iter().zip(theirs.iter().copied());
        let queued = |lsa: &Lsa, theirs| self.unsent.iter().any(|delta| delta.follows(lsa.site, theirs));
        let missing = seqs().filter(|&(lsa, theirs)| theirs < lsa.seq && !queued(lsa, theirs));
        let lsas: Vec<_> = missing.map(|(lsa, _)| lsa.clone()).take(LSAS_PER_DIGEST).collect();
        let is_behind = seqs().any(|(lsa, theirs)| lsa.seq < theirs);
        for lsa in lsas {
            cx.out.tell(from, Signal::Local(Local::Lsa(lsa)));
        }
        if leading && is_behind && now >= self.next_digest {
            self.next_digest = now + CATCH_UP / 4;
            send_digest(cx, from);
        }
    }

    pub fn tick(&mut self, now: Instant, cx: &mut Control) {
        if self.distrust_at.take_if(|at| now >= *at).is_some() {
            self.distrusted = cx.view.directory.sites.keys().copied().collect();
        }
        let leader = cx.neighbours.leader(now);
        let is_new = self.digest_went_to.replace(leader) != Some(leader);
        if leader == cx.view.me {
            self.next_digest = self.next_digest.min(now);
        } else if is_new || now >= self.next_digest {
            self.next_digest = now + DIGEST_EVERY;
            send_digest(cx, leader);
        }
    }

    pub fn deadline(&self) -> Instant {
        self.next_bundle.unwrap_or(Instant::NEVER)
    }

    /// Sends the queued changes to the rest of the site, if it is time.
    pub fn flush(&mut self, now: Instant, cx: &mut Control) {
        if self.next_bundle.take_if(|deadline| now >= *deadline).is_none() {
            return;
        }
        self.last_bundle = now;
        let size = |delta: &Delta| 20 + 5 * delta.links.len();
        // A delta too large for a bundle is a site's first LSA. The digests fetch it whole.
        let mut unsent = self.unsent.drain(..).filter(|delta| size(delta) <= BUNDLE_BYTES).peekable();
        while unsent.peek().is_some() {
            let mut bytes_left = BUNDLE_BYTES;
            let mut fits =
                |delta: &Delta| bytes_left.checked_sub(size(delta)).map(|left| bytes_left = left).is_some();
            let bundle: Vec<_> = std::iter::from_fn(|| unsent.next_if(&mut fits)).collect();
            for &sibling in &cx.neighbours.siblings {
                cx.out.tell(sibling, Signal::Local(Local::Deltas(bundle.clone())));
            }
        }
    }

    /// On an overloaded host a digest is out of date before it is read, and draws LSAs that are on their way already.
    fn catch_up(&mut self, now: Instant, cx: &Control) {
        let wait = CATCH_UP / 2 + cx.neighbours.endpoint.overload(now) * 2;
        self.next_digest = self.next_digest.min(now + wait);
    }
}

fn send_digest(cx: &mut Control, to: RelayId) {
    let seqs = cx.view.table.lsas().iter().map(|lsa| lsa.seq).collect();
    cx.out.tell(to, Signal::Local(Local::Digest(seqs)));
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When bundles leave in a minute, in ms, if a change of the `urgency` for its time comes every 25 ms.
    fn bundles(urgency: impl Fn(u64) -> Urgency) -> Vec<u64> {
        let mut distribution = LsaDistribution::default();
        let leaves = |&ms: &u64| {
            let now = Instant(3_600_000_000) + Span::from_millis(ms);
            if ms % 25 == 0 {
                distribution.schedule(now, urgency(ms));
            }
            distribution
                .next_bundle
                .take_if(|at| now >= *at)
                .map(|_| distribution.last_bundle = now)
                .is_some()
        };
        (0..60_000).filter(leaves).collect()
    }

    #[test]
    fn endless_news_is_slowed_after_a_burst_and_holds_up_no_alarm() {
        let sent = bundles(|ms| if ms == 30_100 { Urgency::Alarm } else { Urgency::News });
        assert_eq!(sent[..4], [0, 40, 80, 120]);
        assert!(sent.len() <= 150, "{} bundles", sent.len());
        assert!(sent.iter().any(|ms| (30_100..=30_140).contains(ms)));
    }
}
