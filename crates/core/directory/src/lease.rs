//! The lease under which a relay starts calls (Gray and Cheriton, 1989).
//!
//! A lease rests on one fact: *at time T, no directory newer than mine had been confirmed*. It lasts until T + [`LEASE`],
//! so a publisher who waits that long knows that every relay has its change, or starts no calls.
//!
//! A voter learns that fact by polling the other voters. Any relay that knows it passes it on to the neighbours that have
//! subscribed, with T in the subscriber's own clock, and never later than it truly was. So a lease can't grow on its way,
//! and relays that are cut off can't renew each other's. Each relay subscribes to one neighbour, and asks others only
//! when a renewal is late. Its work does not depend on the size of the fleet.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use wire::{Instant, RelayId, Secret, Span};

use crate::{Ballot, Message, Version, Voters};

/// How long a lease lasts. It is longer than a failover or a stall, neither of which should refuse a call.
pub const LEASE: Span = wire::DIRECTORY_LEASE;

/// How often a voter polls the others. One lost round makes no renewal late.
const POLL_EVERY: Span = Span::from_millis(500);

/// The least gain for which a renewal is passed on: that of every second poll.
const LEAST_RENEWAL: Span = Span::from_millis(900);

/// How often a subscription is refreshed, and how long it lasts without that.
const SUBSCRIBE_EVERY: Span = Span::from_secs(1);
const SUBSCRIPTION: Span = Span::from_millis(2_500);

/// A lease this old should have been renewed, even from the far side of the world.
const LATE: Span = Span::from_secs(2);

/// How often more neighbours are asked then, until the lease has run out.
const SEARCH_EVERY: Span = Span::from_millis(250);

/// A request for renewals.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Subscription {
    /// Names the sender's process, and so its clock.
    pub incarnation: u64,
    /// When it was sent.
    pub sent: Instant,
    /// When the sender's present lease began.
    pub as_of: Instant,
    /// The sender's newest directory.
    pub held: Version,
}

/// A renewal: nothing newer than `version` had been confirmed `as_of` that time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Grant {
    /// That of the subscription.
    pub incarnation: u64,
    /// By the subscriber's clock.
    pub as_of: Instant,
    /// The directory that the subscriber needs in order to use it.
    pub version: Version,
    /// The newest ballot that the voters had promised, if that is newer.
    pub promised: Option<Ballot>,
}

/// A question to a voter.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Poll {
    /// A secret for that voter to repeat. A routed message may name any author, and only relays on its way see this.
    pub tag: u64,
    /// When it was sent.
    pub sent: Instant,
}

/// Where a relay stands, as it tells a voter that polls it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Standing {
    /// Its newest directory.
    pub held: Version,
    /// Whether it has caught up since it started.
    pub has_caught_up: bool,
    /// The newest ballot that it has seen, if that is newer than its directory in force.
    pub promised: Option<Ballot>,
}

/// What one voter has answered. The times are those of the polls.
#[derive(Default)]
struct Answers {
    /// The last answer, until the directory that it names is in force here.
    pending: Option<(Instant, Standing)>,
    /// When it last had nothing newer, and when it had also caught up.
    agreed: Instant,
    was_sure: Instant,
}

struct Subscriber {
    subscription: Subscription,
    received: Instant,
}

pub(crate) struct Lease {
    me: RelayId,
    secret: Secret,
    pub incarnation: u64,
    started: Instant,
    /// The directory in force, and the voters that it names.
    pub in_force: Version,
    pub voters: Voters,
    /// The latest time at which nothing newer had been confirmed.
    as_of: Instant,
    answers: BTreeMap<RelayId, Answers>,
    /// Grants that wait for their directory, by sender.
    pending: BTreeMap<RelayId, (Instant, Version)>,
    /// The neighbours whose trunks work, in the order of asking: voters, those at other sites, and siblings.
    sources: [Vec<RelayId>; 3],
    searches: usize,
    /// The neighbour that ended the last search.
    upstream: Option<RelayId>,
    subscribers: BTreeMap<RelayId, Subscriber>,
    polled: Option<Instant>,
    subscribed: Option<Instant>,
}

impl Lease {
    pub fn new(now: Instant, me: RelayId, secret: Secret) -> Self {
        Self {
            me,
            incarnation: tag(&secret, me).max(1),
            secret,
            started: now,
            in_force: Version::default(),
            voters: Voters::default(),
            as_of: Instant::default(),
            answers: BTreeMap::new(),
            pending: BTreeMap::new(),
            sources: Default::default(),
            searches: 0,
            upstream: None,
            subscribers: BTreeMap::new(),
            polled: None,
            subscribed: None,
        }
    }

    /// When it ends. What was true before this process started counts for nothing, since its disk may have voted then.
    pub fn until(&self) -> Option<Instant> {
        (self.as_of > self.started).then(|| self.as_of + LEASE)
    }

    pub fn set_in_force(&mut self, version: Version, voters: Voters) {
        self.answers.retain(|&id, _| voters.contains(id));
        (self.in_force, self.voters) = (version, voters);
        self.set_sources(self.sources.concat());
    }

    /// Sets the neighbours that can be asked.
    pub fn set_sources(&mut self, mut neighbours: Vec<RelayId>) {
        neighbours.sort_by_key(|id| id.weight(self.incarnation));
        self.sources = Default::default();
        for id in neighbours {
            let kind = if self.voters.contains(id) { 0 } else { 1 + usize::from(id.site == self.me.site) };
            self.sources[kind].push(id);
        }
    }

    /// The neighbours that it gets renewals from, or gives them to.
    pub fn partners(&self) -> impl Iterator<Item = RelayId> {
        self.subscribers.keys().copied().chain(self.upstream)
    }

    /// See [`Poll::tag`].
    pub fn tag(&self, voter: RelayId) -> u64 {
        tag(&self.secret, voter)
    }

    pub fn handle_subscription(&mut self, now: Instant, from: RelayId, subscription: Subscription) {
        self.subscribers.insert(from, Subscriber { subscription, received: now });
    }

    /// An earlier grant is kept for a while, so that a relay which is always one change behind still gets some.
    pub fn handle_grant(&mut self, now: Instant, from: RelayId, as_of: Instant, version: Version) {
        let keeps_earlier =
            version > self.in_force && self.pending.get(&from).is_some_and(|it| now < it.0 + LATE);
        if as_of <= now && !keeps_earlier {
            self.pending.insert(from, (as_of, version));
        }
    }

    pub fn handle_answer(&mut self, now: Instant, from: RelayId, polled: Instant, standing: Standing) {
        if polled <= now && self.voters.contains(from) {
            self.answers.entry(from).or_default().pending = Some((polled, standing));
        }
    }

    /// Does what is due for a relay with this `standing`, and says when it next needs to.
    pub fn advance(
        &mut self,
        now: Instant,
        standing: &Standing,
        out: &mut Vec<(RelayId, Message)>,
    ) -> Instant {
        let next_poll = self.poll(now, out);
        if let Some(polled) = self.polled {
            self.handle_answer(now, self.me, polled, standing.clone());
        }
        self.count_answers();
        self.take_grants(now);
        self.subscribers.retain(|_, it| now < it.received + SUBSCRIPTION);
        if standing.has_caught_up {
            self.grant(standing, out);
        }
        next_poll.min(self.subscribe(now, standing.held, out))
    }

    fn poll(&mut self, now: Instant, out: &mut Vec<(RelayId, Message)>) -> Instant {
        if !self.voters.contains(self.me) {
            return Instant::NEVER;
        }
        if let Some(due) = self.polled.map(|it| it + POLL_EVERY).filter(|&due| now < due) {
            return due;
        }
        self.polled = Some(now);
        let others = self.voters.all().into_iter().filter(|&id| id != self.me);
        out.extend(others.map(|id| (id, Message::Poll(Poll { tag: self.tag(id), sent: now }))));
        now + POLL_EVERY
    }

    /// A confirmed change is known to one of any half of the voters that have caught up, and is on the disk of one of all.
    fn count_answers(&mut self) {
        for answers in self.answers.values_mut() {
            if let Some((polled, standing)) = answers.pending.take_if(|it| it.1.held <= self.in_force) {
                answers.agreed = answers.agreed.max(polled);
                if standing.has_caught_up {
                    answers.was_sure = answers.was_sure.max(polled);
                }
            }
        }
        let oldest_of = |count: usize, set: &BTreeSet<RelayId>, time: fn(&Answers) -> Instant| {
            let mut times = Vec::from_iter(set.iter().filter_map(|id| self.answers.get(id)).map(time));
            times.sort_unstable();
            times.into_iter().nth_back(count.checked_sub(1)?)
        };
        let by_half =
            self.voters.sets().map(|set| oldest_of(set.len().div_ceil(2), set, |it| it.was_sure)).min();
        let by_all = self.voters.sets().map(|set| oldest_of(set.len(), set, |it| it.agreed)).min();
        if let Some(as_of) = by_half.max(by_all).flatten().filter(|&it| it > self.as_of) {
            (self.as_of, self.upstream) = (as_of, None);
        }
    }

    fn take_grants(&mut self, now: Instant) {
        self.pending.retain(|_, it| now < it.0 + LEASE);
        for (from, (as_of, _)) in Vec::from_iter(self.pending.extract_if(.., |_, it| it.1 <= self.in_force)) {
            if as_of > self.as_of {
                self.upstream = if self.is_late(now) { Some(from) } else { self.upstream };
                self.as_of = as_of;
            }
        }
    }

    fn is_late(&self, now: Instant) -> bool {
        self.until().is_none() || now >= self.as_of + LATE
    }

    fn grant(&mut self, standing: &Standing, out: &mut Vec<(RelayId, Message)>) {
        for (&id, Subscriber { subscription, received }) in &mut self.subscribers {
            // The subscription is taken to have come in no time, which makes the lease older than it is.
            let as_of = Instant(subscription.sent.0.saturating_add(self.as_of.0).saturating_sub(received.0));
            if as_of - subscription.as_of >= LEAST_RENEWAL {
                subscription.as_of = as_of;
                let (incarnation, promised) = (subscription.incarnation, standing.promised.clone());
                out.push((
                    id,
                    Message::Grant(Grant { incarnation, as_of, version: self.in_force, promised }),
                ));
            }
        }
    }

    fn subscribe(&mut self, now: Instant, held: Version, out: &mut Vec<(RelayId, Message)>) -> Instant {
        let is_late = self.is_late(now);
        let is_urgent = is_late && now < self.as_of.max(self.started) + LEASE;
        let interval = if is_urgent { SEARCH_EVERY } else { SUBSCRIBE_EVERY };
        if self.subscribed.is_none_or(|it| now >= it + interval) {
            let mut asked = BTreeSet::from_iter(self.upstream);
            if is_late {
                self.searches += 1;
                for kind in self.sources.iter().filter(|it| !it.is_empty()) {
                    asked.extend([0, 1].map(|step| kind[(2 * self.searches + step) % kind.len()]));
                }
            }
            let subscription =
                Subscription { incarnation: self.incarnation, sent: now, as_of: self.as_of, held };
            out.extend(asked.into_iter().map(|id| (id, Message::Subscribe(subscription.clone()))));
            self.subscribed = Some(now);
        }
        let next = self.subscribed.unwrap_or(now) + interval;
        if is_late { next } else { next.min(self.as_of + LATE) }
    }
}

fn tag(secret: &Secret, relay: RelayId) -> u64 {
    u64::from_le_bytes(*secret.derive(&[relay.site.0, relay.index]).0.first_chunk().expect("32 bytes"))
}
