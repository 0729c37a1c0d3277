//! The one detector of failures at other sites: whether a site is dark, or a relay there that has no standby.
//!
//! The ICE agent says what its candidates need watched. Each target has one *watcher* at this site, the first gateway of
//! the link to it, which keeps a [`detector`] and tells its verdicts to the siblings that have asked. So the cost does not
//! grow with the number of parties, lanes or relays.

mod detector;

use std::collections::{BTreeMap, BTreeSet};

use ice::Watched;
use trunk::{Health, Peer};
use wire::{Instant, RelayId, Span};

use self::detector::Detector;
use forward::parts::Parts;
use forward::signal::{Local, Signal};

/// A relay repeats its request this often. The watcher forgets it after two and a half times as long.
const RENEWAL: Span = Span::from_secs(4);

/// A watcher that has not answered within this time is passed over. It may be of an earlier version.
const PATIENCE: Span = Span::from_millis(300);

/// For this long a relay then watches by itself. So it does after a verdict that its own trunks show to be wrong.
const DISTRUST: Span = Span::from_secs(20);

/// A target that this relay has heard within this time has not failed, whatever its watcher says.
const JUST_HEARD: Span = Span::from_millis(30);

/// What this lane has asked of a watcher.
struct Interest {
    watcher: RelayId,
    /// When it asked, if it has no answer yet.
    asked: Option<Instant>,
    answered: Instant,
    /// The watcher's clock at its last verdict.
    dated: Instant,
    has_failed: bool,
}

/// What this relay watches, and for which relays until when.
struct Duty {
    detector: Detector,
    /// The verdict that they have been told.
    has_failed: bool,
    clients: BTreeMap<RelayId, Instant>,
}

#[derive(Default)]
pub(crate) struct SiteWatch {
    interests: BTreeMap<Watched, Interest>,
    /// The watchers that are passed over, and until when.
    distrusted: BTreeMap<RelayId, Instant>,
    duties: BTreeMap<Watched, Duty>,
    next_review: Option<Instant>,
}

/// As a relay that needs verdicts.
impl SiteWatch {
    /// Asks the watchers for what the agent needs.
    pub fn tick(&mut self, now: Instant, parts: &mut Parts) {
        let targets: Vec<_> = parts.webrtc.agent.watched_abroad().collect();
        self.interests.retain(|target, _| targets.contains(target));
        self.distrusted.retain(|_, &mut until| now < until);
        for target in targets {
            let known = self.interests.get(&target);
            if let Some(it) = known.filter(|it| it.asked.is_some_and(|asked| now >= asked + PATIENCE)) {
                self.distrusted.insert(it.watcher, now + DISTRUST);
            }
            let watcher = self.watcher(target, parts);
            if known
                .is_none_or(|it| it.watcher != watcher || now >= it.asked.unwrap_or(it.answered) + RENEWAL)
            {
                let has_failed = known.is_some_and(|it| it.has_failed);
                let interest =
                    Interest { watcher, asked: Some(now), answered: now, dated: Instant(0), has_failed };
                self.interests.insert(target, interest);
                parts.out.tell(watcher, Signal::Local(Local::Watch(target)));
            }
        }
    }

    fn watcher(&self, target: Watched, Parts { view, neighbours, links, .. }: &Parts) -> RelayId {
        let gateways = links.get(target.site()).into_iter().flat_map(|link| &link.near.ranked);
        let first = gateways.copied().find(|&it| neighbours.health(it) < Health::Silent);
        first.filter(|it| !self.distrusted.contains_key(it)).unwrap_or(view.me)
    }

    /// Takes a verdict that a watcher has `dated`, and passes it to the agent.
    pub fn on_verdict(
        &mut self,
        now: Instant,
        parts: &mut Parts,
        (from, dated): (RelayId, Instant),
        target: Watched,
        has_failed: bool,
    ) {
        let is_current = |it: &&mut Interest| it.watcher == from && dated >= it.dated;
        let Some(interest) = self.interests.get_mut(&target).filter(is_current) else { return };
        (interest.asked, interest.answered, interest.dated) = (None, now, dated);
        if std::mem::replace(&mut interest.has_failed, has_failed) == has_failed {
            return;
        }
        if has_failed && from != parts.view.me {
            // It may be the watcher that is deaf. Any answer is back before a party's echo could be.
            if detector::last_heard(target, &parts.neighbours).is_some_and(|heard| now < heard + JUST_HEARD) {
                return self.overrule(now, parts, target);
            }
            detector::ping(target, parts);
        }
        parts.webrtc.agent.handle_abroad(now, target, has_failed);
    }

    /// Takes back a sibling's verdict that `target` has failed.
    fn overrule(&mut self, now: Instant, parts: &mut Parts, target: Watched) {
        let is_wrong = |it: &&mut Interest| it.has_failed && it.watcher != parts.view.me;
        if let Some(interest) = self.interests.get_mut(&target).filter(is_wrong) {
            interest.has_failed = false;
            self.distrusted.insert(interest.watcher, now + DISTRUST);
            parts.webrtc.agent.handle_abroad(now, target, false);
            self.tick(now, parts);
        }
    }
}

/// As a watcher.
impl SiteWatch {
    /// Watches `target` for a `client`, and tells it the present verdict.
    pub fn on_request(&mut self, now: Instant, parts: &mut Parts, client: RelayId, target: Watched) {
        if target.site() == parts.view.me.site || !parts.view.directory.sites.contains_key(&target.site()) {
            return;
        }
        let new = || Duty { detector: Detector::new(now), has_failed: false, clients: BTreeMap::new() };
        let duty = self.duties.entry(target).or_insert_with(new);
        duty.clients.insert(client, now + RENEWAL * 5 / 2);
        let has_failed = duty.has_failed;
        parts.out.tell(client, Signal::Local(Local::Verdict { target, has_failed, dated: now }));
        self.hurry(now);
    }

    /// `target` has answered a ping.
    pub fn on_pong(&mut self, now: Instant, parts: &mut Parts, target: Watched) {
        self.overrule(now, parts, target);
        if let Some(duty) = self.duties.get_mut(&target) {
            duty.detector.on_pong(now);
            self.hurry(now);
        }
    }

    /// Tells those who watch its site that `relay` has restarted. They may have no trunk to it.
    pub fn on_restart(&self, parts: &mut Parts, relay: RelayId) {
        let duties = self.duties.iter().filter(|(target, _)| target.site() == relay.site);
        let clients: BTreeSet<_> = duties.flat_map(|(_, duty)| duty.clients.keys().copied()).collect();
        clients.into_iter().for_each(|client| parts.out.tell(client, Signal::Local(Local::Restarted(relay))));
    }

    /// Has the verdicts reviewed at once, as when a trunk has changed its health.
    pub fn hurry(&mut self, now: Instant) {
        self.next_review = (!self.duties.is_empty()).then_some(now);
    }

    pub fn deadline(&self) -> Instant {
        self.next_review.unwrap_or(Instant::NEVER)
    }

    /// Runs the detectors, if that is due.
    pub fn advance(&mut self, now: Instant, parts: &mut Parts) {
        if now < self.deadline() {
            return;
        }
        self.duties.retain(|_, duty| {
            duty.clients.retain(|_, &mut until| now < until);
            !duty.clients.is_empty()
        });
        let (mut probed, mut next) = (BTreeMap::new(), None);
        for (&target, Duty { detector, has_failed, clients }) in &mut self.duties {
            let due = detector.review(now, target, parts);
            next = Some(due.min(next.unwrap_or(due)));
            probed.extend(detector::trunk_to_probe(target, &parts.neighbours));
            if std::mem::replace(has_failed, detector.has_failed()) != *has_failed {
                let verdict = Local::Verdict { target, has_failed: *has_failed, dated: now };
                clients.keys().for_each(|&client| parts.out.tell(client, Signal::Local(verdict.clone())));
            }
        }
        parts.neighbours.watch_abroad(now, probed);
        self.next_review = next;
    }
}

/// Answers a ping `from` another site. It may be the link between them that has failed, so one answer goes round it.
pub(crate) fn answer_ping(parts: &mut Parts, from: RelayId, target: Watched) {
    let pong = || Signal::Ice(ice::Message::Pong(target));
    parts.out.tell(from, pong());
    if parts.neighbours.endpoint.quality(Peer::Relay(from)).is_some() {
        parts.out.signal_round(from.site, wire::Address::Relay(from.index), pong());
    }
}
