//! Neighbour liveness: which of the relays at the far ends of this one's trunks are healthy, lossy or dead.
//!
//! There is no membership protocol. A relay is alive if it acknowledges what its trunk sends, so whoever sends to a
//! dead one detects that in a few tens of milliseconds. Idle trunks are probed, as in BFD.

use std::collections::{BTreeMap, BTreeSet};

use routing::Gateways;
use trunk::{Endpoint, Health, LinkId, Peer, Quality};
use wire::{Directory, Instant, LaneId, Rate, RelayId, STALL, Span};

use crate::load::{self, LoadReport};

/// The rendezvous hashing key that picks a site's leader.
pub(crate) const LEADER: u64 = 0;

/// For this long, a relay that has returned is used only if nothing better is left.
const PROBATION: Span = Span::from_secs(5);

/// A site's leader is replaced only after this much silence, like OSPF's dead interval. A trunk suspects its peer much
/// sooner, and often wrongly on a busy machine. No media waits for a leader, but each change delays new calls.
const LEADER_DEAD_AFTER: Span = Span::from_millis(400);

/// After hearing from no relay for this long, this one may have been paused or cut off, and replaced as leader. It is
/// well under a new site leader's resync time.
pub const ISOLATED_AFTER: Span = Span::from_millis(1_500);

/// A neighbour is slow if its RTT is this much more than that of another which should be as far or farther.
const SLOW: Span = Span::from_millis(100);

/// The gaps in what it receives by which a relay suspects its own loss: one in 100 datagrams, or in 30 across links.
const GAPS_FROM_SIBLINGS: (u32, u32) = (1, 100);
const GAPS_FROM_AFAR: (u32, u32) = (1, 30);

/// A relay that loses a tenth receives this many datagrams in a row once in 200 times.
const CLEAN_DATAGRAMS: u32 = 50;

/// After this relay's own loss has ended, its trunks recover one by one within this time. The last is not to blame.
const OWN_LOSS_FADES: Span = Span::from_secs(2);

/// How long datagrams may still arrive after a relay is cut off, and the silence which shows that those were the last.
const LONGEST_FLIGHT: Span = Span::from_millis(400);
const STRAGGLERS_OVER: Span = Span::from_millis(200);

/// How long a neighbour's `Leaving` or `StruckOff` signal is remembered. A draining relay has exited by then.
const FAREWELL: Span = Span::from_secs(6);

/// How long, beyond two RTTs, a neighbour that has only restarted may take to recognise this relay again.
const SHUNNED_AFTER: Span = Span::from_millis(100);

/// For each neighbour that does not recognise this relay, so many more are asked whether they do.
const ASKED_FOR_EACH_STRANGER: usize = 8;

/// The probes that each relay may send on idle trunks, each second. With the answers, 8,400 idle relays send 340,000
/// probes a second, however many sites and relays there are.
pub const PROBES_INSIDE_SITE: u64 = 8;
const PROBES_ACROSS_LINKS: u64 = 12;

/// No trunk is probed more often than this, unless callers rely on this relay to watch their edge.
const FASTEST_PROBE: Span = Span::from_millis(200);
pub const WATCHED_PROBE: Span = Span::from_millis(20);

/// A relay with no more siblings than this probes each that it relies on. Sharing that work would save little.
const FEW_SIBLINGS: usize = 3;

/// A probe and the answer to the far end's, with their headers. They may take 0.4% of a link.
const PROBE_BYTES: u64 = 2 * 80;
const PROBE_SHARE: u64 = 250;

/// A neighbour's rank as a next hop, by its health. The first is best.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Tier {
    Settled,
    Returned,
    Drained,
    Leaving,
    Lossy,
    Slow,
    Silent,
    #[default]
    Down,
}

impl Tier {
    pub fn answers(self) -> bool {
        self < Self::Silent
    }

    pub fn is_sound(self) -> bool {
        self < Self::Lossy
    }
}

/// A link of which this relay is a gateway.
pub struct ServedLink<'a> {
    pub near: &'a Gateways,
    pub far: &'a Gateways,
    pub capacity: Rate,
}

pub struct Neighbours {
    pub endpoint: Endpoint,
    pub started: Instant,
    /// The other relays of this site.
    pub siblings: Vec<RelayId>,
    /// The far gateways of the links that this relay serves.
    pub far_gateways: Vec<RelayId>,
    /// The relays that the operator has drained one by one. A whole site's are alike, and so not listed.
    pub drained: BTreeSet<RelayId>,
    /// The last load report of each neighbour's lanes that share calls with this one, and when it came.
    loads: BTreeMap<(RelayId, u8), (LoadReport, Instant)>,
    /// When a trunk last fell silent.
    last_silence: Instant,
    /// The sibling that is taken to be losing packets.
    blamed: Option<RelayId>,
    /// Until then it may be this relay that loses packets, so it blames no sibling.
    suspects_itself_until: Instant,
    me: RelayId,
    /// The siblings that this relay watches closely, as the standby of their callers.
    watched: BTreeSet<RelayId>,
    /// The siblings that it watches for the whole site. It must soon notice when one of them is back.
    wards: BTreeSet<RelayId>,
    /// The time between probes of each far gateway: the usual one, and that of the few that are watched closely.
    far_probes: BTreeMap<RelayId, Span>,
    watched_abroad: BTreeMap<RelayId, Span>,
    leaving: BTreeMap<RelayId, Instant>,
    /// The site leader that has said that it goes on leading, and until when that holds.
    incumbent: Option<(RelayId, Instant)>,
    /// The relays of this site that have said that they should not lead, and until when that holds.
    unfit: BTreeMap<RelayId, Instant>,
    /// How many neighbours did not recognise this relay at the last check.
    strangers: usize,
    shunned_since: Option<Instant>,
    /// When each neighbour last said that its directory does not list this relay.
    struck_off_by: BTreeMap<RelayId, Instant>,
}

/// The time between probes on each of so many idle `trunks` that share a `budget` for each second.
fn probe_interval(trunks: usize, budget: u64) -> Span {
    FASTEST_PROBE.max(Span::from_secs(trunks as u64) / budget)
}

impl Neighbours {
    pub fn new(now: Instant, me: RelayId, endpoint: Endpoint) -> Self {
        Self {
            endpoint,
            started: now,
            siblings: Vec::new(),
            far_gateways: Vec::new(),
            drained: BTreeSet::new(),
            loads: BTreeMap::new(),
            me,
            blamed: None,
            suspects_itself_until: Instant(0),
            last_silence: Instant(0),
            watched: BTreeSet::new(),
            wards: BTreeSet::new(),
            far_probes: BTreeMap::new(),
            watched_abroad: BTreeMap::new(),
            leaving: BTreeMap::new(),
            incumbent: None,
            unfit: BTreeMap::new(),
            strangers: 0,
            shunned_since: None,
            struck_off_by: BTreeMap::new(),
        }
    }

    pub fn follow(&mut self, now: Instant, directory: &Directory, served: &[ServedLink]) {
        self.siblings = directory.relays_at(self.me.site).filter(|&relay| relay != self.me).collect();
        let far_gateways = served.iter().flat_map(|link| link.far.ranked.iter().copied());
        let kept = BTreeSet::from_iter(far_gateways.clone());
        let former = std::mem::replace(&mut self.far_gateways, far_gateways.collect());
        former.into_iter().filter(|it| !kept.contains(it)).for_each(|it| self.endpoint.unlink(now, it));
        self.endpoint.set_far_trunks(self.far_gateways.len());

        self.probe_siblings(now);
        self.far_probes.clear();
        for link in served {
            let bytes = PROBE_BYTES * (link.near.ranked.len() * link.far.ranked.len()) as u64;
            let affordable = Span(Rate::of(bytes * PROBE_SHARE, Span(link.capacity.0)).0);
            for &far in &link.far.ranked {
                let every = probe_interval(self.far_gateways.len(), PROBES_ACROSS_LINKS).max(affordable);
                self.far_probes.insert(far, every);
                self.probe_far_gateway(now, far);
                self.endpoint.set_link(Peer::Relay(far), LinkId::to_site(far.site));
            }
        }
    }

    /// Whether the site is so large that its relays watch their neighbours for each other.
    pub fn shares_watch(&self) -> bool {
        self.siblings.len() > FEW_SIBLINGS
    }

    /// Watches `sibling` closely from now on, for callers whose edge it is.
    pub fn watch(&mut self, now: Instant, sibling: RelayId) {
        match (self.watched.insert(sibling), self.shares_watch()) {
            (true, false) => self.probe_siblings(now),
            (true, true) => self.endpoint.probe(now, Peer::Relay(sibling)),
            (false, _) => {}
        }
    }

    /// Stops watching the siblings that are not `wanted`.
    pub fn watch_only(&mut self, now: Instant, wanted: impl Iterator<Item = RelayId>) {
        if !self.watched.is_empty() {
            self.watched = wanted.collect();
            if !self.shares_watch() {
                self.probe_siblings(now);
            }
        }
    }

    pub fn is_watched(&self, sibling: RelayId) -> bool {
        self.watched.contains(&sibling)
    }

    pub fn watches_any(&self) -> bool {
        !self.watched.is_empty()
    }

    pub fn set_wards(&mut self, now: Instant, wards: BTreeSet<RelayId>) {
        self.wards = wards;
        self.probe_siblings(now);
    }

    /// Watches these far gateways closely, each with its own time between probes, and no others.
    pub fn watch_abroad(&mut self, now: Instant, wanted: BTreeMap<RelayId, Span>) {
        if wanted != self.watched_abroad {
            let before = std::mem::replace(&mut self.watched_abroad, wanted.clone());
            before.into_keys().chain(wanted.into_keys()).for_each(|far| self.probe_far_gateway(now, far));
        }
    }

    fn probe_far_gateway(&mut self, now: Instant, far: RelayId) {
        let Some(&usual) = self.far_probes.get(&far) else { return };
        self.endpoint.link(now, far, usual);
        if let Some(&every) = self.watched_abroad.get(&far) {
            self.endpoint.watch(now, far, every);
        }
    }

    fn probe_siblings(&mut self, now: Instant) {
        let usual = probe_interval(self.siblings.len(), PROBES_INSIDE_SITE);
        for &sibling in &self.siblings {
            self.endpoint.link(now, sibling, usual);
            if self.watched.contains(&sibling) && !self.shares_watch() {
                self.endpoint.watch(now, sibling, WATCHED_PROBE);
            } else if self.wards.contains(&sibling) {
                self.endpoint.watch(now, sibling, FASTEST_PROBE);
            }
        }
    }

    pub fn quality(&self, relay: RelayId) -> Option<Quality> {
        self.endpoint.quality(Peer::Relay(relay))
    }

    pub fn health(&self, relay: RelayId) -> Health {
        if relay == self.me { Health::Good } else { self.endpoint.health(Peer::Relay(relay)) }
    }

    /// Whether `sibling` is silent, slow or lossy.
    pub fn has_failed(&self, sibling: RelayId) -> bool {
        match self.health(sibling) {
            Health::Good => self.is_slow(sibling),
            Health::Lossy => self.blamed == Some(sibling),
            Health::Silent | Health::Down => true,
        }
    }

    /// Decides which end of a lossy trunk inside the site is at fault. It is the far end if no other trunk shares the loss.
    ///
    /// Light loss is found sooner on that trunk than on others, so it also takes clean traffic from other relays.
    pub fn review_blame(&mut self, now: Instant) {
        let is_lossy = |relay: &RelayId| self.health(*relay) == Health::Lossy;
        let Some(sibling) = self.siblings.iter().copied().find(is_lossy) else { return self.blamed = None };
        let is_only_sibling = self.siblings.len() == 1;
        let peers = if is_only_sibling { &self.far_gateways } else { &self.siblings };
        let mut peers = peers.iter().filter(|&&it| it != sibling);
        let arrivals: trunk::Arrivals = peers.clone().map(|&it| self.endpoint.arrivals(now, it)).sum();
        let is_light = self.quality(sibling).is_some_and(|it| !it.is_losing_much);
        let has_gaps = arrivals.has_gaps(if is_only_sibling { GAPS_FROM_AFAR } else { GAPS_FROM_SIBLINGS });
        let is_proven = !is_light
            || !is_only_sibling
            || arrivals.count >= CLEAN_DATAGRAMS
            || self.blamed == Some(sibling);
        if peers.any(is_lossy) || has_gaps && (is_light && self.blamed.is_none() || !is_only_sibling) {
            self.suspects_itself_until = now + OWN_LOSS_FADES;
        }
        self.blamed = Some(sibling).filter(|_| is_proven && !self.suspects_itself(now));
    }

    /// Whether the loss on its trunks inside the site may be its own.
    pub fn suspects_itself(&self, now: Instant) -> bool {
        now < self.suspects_itself_until
    }

    /// Whether this relay loses packets itself: its trunks are lossy in two directions that share nothing else. If
    /// they all lead one way, the second direction is that of its callers.
    pub fn is_lossy(&self, are_callers_lossy: impl FnOnce() -> bool) -> bool {
        let way = |relay: &RelayId| (relay.site, (relay.site == self.me.site).then_some(relay.index));
        let trunks = self.siblings.iter().chain(&self.far_gateways);
        let mut lossy = trunks.clone().filter(|&&it| self.health(it) == Health::Lossy).map(way);
        lossy.next().is_some_and(|first| {
            lossy.any(|other| other != first) || trunks.map(way).all(|it| it == first) && are_callers_lossy()
        })
    }

    /// Whether the way to `relay` is slow, and neither this relay nor their link is the cause. A trunk soon takes a
    /// longer RTT for its path's, and is healthy again, so only a comparison shows this.
    pub fn is_slow(&self, relay: RelayId) -> bool {
        let Some((rtt, _)) = self.round_trips(relay).filter(|it| it.0 > SLOW) else { return false };
        let others = self.siblings.iter().chain(&self.far_gateways);
        others
            .filter(|it| relay.site == self.me.site || it.site == relay.site)
            .filter(|&&it| self.round_trips(it).is_some_and(|(path, last)| path.max(last) + SLOW < rtt))
            .any(|&it| self.health(it) == Health::Good)
    }

    /// Hosts that are late look slow to each other, and must not get more work by that.
    fn round_trips(&self, relay: RelayId) -> Option<(Span, Span)> {
        self.endpoint.round_trips(Peer::Relay(relay))
    }

    /// Whether it takes this relay long to reach each sibling that answers, and no trunk shows that they are the cause.
    pub fn is_slow_itself(&self) -> bool {
        let mut answering = self.siblings.iter().filter(|&&it| self.health(it) < Health::Silent).peekable();
        answering.peek().is_some()
            && answering
                .all(|&it| self.round_trips(it).is_some_and(|(rtt, _)| rtt > SLOW) && !self.is_slow(it))
    }

    /// When `relay` was, or will be, declared dead: once it has been silent for longer than a stall lasts.
    pub fn given_up_at(&self, relay: RelayId) -> Instant {
        match self.endpoint.health(Peer::Relay(relay)) {
            Health::Good | Health::Lossy => Instant::NEVER,
            Health::Silent => self.endpoint.silent_since(relay).map_or(Instant(0), |since| since + STALL),
            Health::Down => Instant(0),
        }
    }

    pub fn tier(&self, now: Instant, relay: RelayId) -> Tier {
        match self.health(relay) {
            Health::Down => Tier::Down,
            Health::Silent => Tier::Silent,
            _ if self.is_slow(relay) => Tier::Slow,
            Health::Lossy => Tier::Lossy,
            Health::Good if self.is_leaving(now, relay) => Tier::Leaving,
            Health::Good if self.drained.contains(&relay) => Tier::Drained,
            Health::Good if self.endpoint.up_since(relay).is_some_and(|since| now < since + PROBATION) => {
                Tier::Returned
            }
            Health::Good => Tier::Settled,
        }
    }

    /// The load of a neighbour, which is none unless it is busy.
    pub fn load_of(&self, now: Instant, relay: RelayId) -> LoadReport {
        let lanes = self.loads.range((relay, 0)..=(relay, u8::MAX)).map(|(_, heard)| heard);
        let fresh = lanes.filter(|(_, at)| now < *at + load::REPEAT * 5 / 2);
        fresh.map(|&(report, _)| report).reduce(LoadReport::max).unwrap_or_default()
    }

    pub fn note_load(&mut self, now: Instant, from: LaneId, report: LoadReport) {
        self.loads.insert((from.relay, from.lane.index()), (report, now));
    }

    /// The trunk to `relay` has changed its health.
    pub fn on_health(&mut self, now: Instant, relay: RelayId, health: Health) {
        match health {
            Health::Silent => self.last_silence = now,
            Health::Down => self.set_leaving(now, relay, false),
            Health::Good | Health::Lossy => {}
        }
        self.review_blame(now);
    }

    /// This site's leader, as far as this relay can tell.
    pub fn leader(&self, now: Instant) -> RelayId {
        self.holder(now, LEADER)
    }

    /// Whether every sibling that outranks this relay as leader is dead or on probation, and there is one.
    pub fn is_standing_in(&self, now: Instant) -> bool {
        let rank = |relay: RelayId| (relay.weight(LEADER), relay);
        let is_steady = |&relay: &RelayId| {
            let trunk = self.quality(relay).filter(|_| !self.is_leaving(now, relay));
            trunk.is_some_and(|it| it.health < Health::Silent && now >= it.since + PROBATION)
        };
        let mut above = self.siblings.iter().filter(|&&it| rank(it) > rank(self.me)).peekable();
        above.peek().is_some() && !above.any(is_steady)
    }

    /// `relay`, which may be this one, has said that it goes on leading. Of two that say so, the higher in rank does.
    pub fn note_incumbent(&mut self, now: Instant, relay: RelayId) {
        let outranks =
            |(other, until): (RelayId, Instant)| now < until && other.weight(LEADER) > relay.weight(LEADER);
        // One that hears nothing from its siblings takes them for dead, and says the same.
        let hears_me = self.quality(relay).is_some_and(|it| now < it.confirmed + LEADER_DEAD_AFTER);
        if !hears_me && self.leader(now) != relay {
            self.endpoint.probe(now, Peer::Relay(relay));
        } else if !self.incumbent.is_some_and(outranks) {
            self.incumbent = Some((relay, now + LEADER_DEAD_AFTER));
        }
    }

    /// `relay`, which may be this one, has said that another should lead.
    pub fn note_unfit(&mut self, now: Instant, relay: RelayId) {
        self.unfit.insert(relay, now + LEADER_DEAD_AFTER);
        self.incumbent.take_if(|(incumbent, _)| *incumbent == relay);
    }

    /// The relay of this site that holds the role named by `key`: the first live one by rendezvous hashing, unless the
    /// site's leader has said that it stays.
    pub fn holder(&self, now: Instant, key: u64) -> RelayId {
        let patience = if key == LEADER { LEADER_DEAD_AFTER } else { Span::ZERO };
        let is_alive = |sibling| match self.health(sibling) {
            Health::Silent => self.quality(sibling).is_some_and(|trunk| now < trunk.silent_since + patience),
            health => health < Health::Silent,
        };
        if let Some((incumbent, until)) = self.incumbent
            && key == LEADER
            && now < until
            && is_alive(incumbent)
            && !self.is_leaving(now, incumbent)
        {
            return incumbent;
        }
        let is_fit = |relay| key != LEADER || self.unfit.get(&relay).is_none_or(|&until| now >= until);
        let mut best = (!self.is_leaving(now, self.me), is_fit(self.me), self.me.weight(key), self.me);
        for &sibling in &self.siblings {
            let bid = (true, is_fit(sibling), sibling.weight(key), sibling);
            if bid > best && is_alive(sibling) && !self.is_leaving(now, sibling) {
                best = bid;
            }
        }
        best.3
    }

    /// Whether this relay seems to be isolated itself: all its siblings are silent, and no relay at all has been heard
    /// since the last trunk fell silent, except for what was already on its way from afar.
    pub fn is_alone(&self, now: Instant) -> bool {
        let heard = self.endpoint.last_heard();
        let were_stragglers = heard < self.last_silence + LONGEST_FLIGHT && now >= heard + STRAGGLERS_OVER;
        !self.siblings.is_empty()
            && (heard < self.last_silence || were_stragglers)
            && self.siblings.iter().all(|&sibling| self.health(sibling) >= Health::Silent)
    }

    /// Whether most of its neighbours are silent. Either they have failed, or this relay is cut off, perhaps with a few others.
    pub fn has_lost_most(&self) -> bool {
        let all = self.siblings.iter().chain(&self.far_gateways);
        all.clone().filter(|&&it| self.health(it) >= Health::Silent).count() * 2 > all.count()
    }

    /// Whether this relay hears others, though none has heard it for so long that its siblings follow another leader.
    pub fn is_unheard(&self, now: Instant) -> bool {
        let is_deaf = |&it: &RelayId| now - self.given_up_at(it) >= LEADER_DEAD_AFTER;
        now < self.endpoint.last_heard() + ISOLATED_AFTER
            && !self.siblings.is_empty()
            && self.siblings.iter().chain(&self.far_gateways).all(is_deaf)
            && !self.is_alone(now)
    }

    /// Whether packets are being lost to every sibling that answers, which may be this relay's own fault.
    pub fn may_be_lossy(&self) -> bool {
        let mut healths = self.siblings.iter().map(|&sibling| self.health(sibling));
        healths.clone().all(|health| health != Health::Good) && healths.any(|health| health == Health::Lossy)
    }

    /// Whether packets are being lost to a far `gateway`, and not to another across the same link. A queue
    /// would treat both alike.
    pub fn is_lossy_alone(&self, gateway: RelayId) -> bool {
        let Some(lossy) = self.quality(gateway).filter(|trunk| trunk.health == Health::Lossy) else {
            return false;
        };
        let others = self.far_gateways.iter().filter(|&&it| it.site == gateway.site && it != gateway);
        let mut others = others.filter_map(|&it| self.quality(it));
        !others.clone().any(|it| it.is_losing_much)
            && others.any(|it| {
                it.health == Health::Good && it.loss < lossy.loss / 4.0 && it.sent * 4 >= lossy.sent
            })
    }

    pub fn note_struck_off(&mut self, now: Instant, by: RelayId) {
        self.struck_off_by.insert(by, now);
    }

    /// Whether this relay has been removed from the directory: most neighbours say so, or keep failing to recognise it.
    /// Its callers still reach it, so nothing else would tell them to leave.
    pub fn is_struck_off(&mut self, now: Instant) -> bool {
        let all = self.siblings.iter().chain(&self.far_gateways);
        self.struck_off_by.retain(|_, said| now < *said + FAREWELL);
        let is_stranger = |&relay: &RelayId| {
            self.struck_off_by.contains_key(&relay) || self.endpoint.has_forgotten(Peer::Relay(relay))
        };
        let strangers = all.clone().filter(|relay| is_stranger(relay));
        let farthest =
            strangers.clone().filter_map(|&relay| self.quality(relay)).map(|trunk| trunk.rtt).max();
        let count = strangers.count();
        // An idle trunk would find out only at its next probe. Asking them all would do so for each neighbour's restart.
        if count > std::mem::replace(&mut self.strangers, count) {
            let asked: Vec<_> = all
                .clone()
                .filter(|relay| !is_stranger(relay))
                .take(count * ASKED_FOR_EACH_STRANGER)
                .collect();
            asked.into_iter().for_each(|&relay| self.endpoint.probe(now, Peer::Relay(relay)));
        }
        let is_shunned = count > 1 && count * 2 > all.count();
        self.shunned_since = is_shunned.then(|| self.shunned_since.unwrap_or(now));
        // Neighbours that have only restarted would not have sent `StruckOff`.
        let was_told = is_shunned && !self.struck_off_by.is_empty();
        was_told
            || self
                .shunned_since
                .zip(farthest)
                .is_some_and(|(since, rtt)| now >= since + rtt * 2 + SHUNNED_AFTER)
    }

    pub fn is_leaving(&self, now: Instant, relay: RelayId) -> bool {
        self.leaving.get(&relay).is_some_and(|&said| now < said + FAREWELL)
    }

    pub fn set_leaving(&mut self, now: Instant, relay: RelayId, leaving: bool) {
        if leaving {
            self.leaving.insert(relay, now);
        } else {
            self.leaving.remove(&relay);
        }
    }
}
