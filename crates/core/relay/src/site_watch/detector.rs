//! A watcher's verdict on one target.
//!
//! One trunk to the target is probed as often as a standby probes its sibling. When nothing is heard, the others are probed
//! too, and a ping goes round the link. The target has failed if the answers by both ways are overdue. If there is no
//! quick way round, all those trunks must be silent, which allows for their loss.
//! Some other neighbour must have answered meanwhile, or it is this relay that is cut off.
//! Where no trunk works, pings alone decide, which takes longer.

use ice::{Message, Watched};
use trunk::{Health, Peer, Quality};
use wire::{Address, Instant, RelayId, STALL, Span};

use forward::neighbours::Neighbours;
use forward::parts::Parts;
use forward::signal::Signal;

/// The least and the most time between probes. In between it is a quarter of the RTT.
const PROBE_INTERVAL: (Span, Span) = (Span::from_millis(20), PING_INTERVAL);

/// An answer that is later than usual by this much raises a doubt.
const JITTER: Span = Span::from_millis(8);

/// Reviews are on a grid of this step, so that all of a relay's detectors share their wake-ups.
const STEP: Span = Span::from_millis(5);

const PING_INTERVAL: Span = Span::from_millis(75);

/// So many pings must go unanswered where they are all the evidence, or where the link has a queue.
const MISSED_PINGS: u64 = 4;

/// The longest wait for a ping that goes round the link. With any more, callers would gain nothing by the trunks.
const LONGEST_WAY_ROUND: Span = Span::from_millis(150);

/// The first ping may take the RTT of the longest link.
const FIRST_ANSWER: Span = Span::from_millis(450);

/// The stall that is allowed a lone relay which has shown none. With much more, its death would be heard.
const FIRST_STALL: Span = Span::from_millis(40);

/// So many other neighbours are probed, to show that it is not this relay that has been cut off.
const WITNESSES: usize = 2;

/// A time in which the target has not been heard.
#[derive(Clone, Copy)]
struct Doubt {
    since: Instant,
    /// When the probes' answers are overdue, if any trunk worked; and whether that of a ping round the link is by then too.
    overdue: Instant,
    has_way_round: bool,
    /// How many more pings must go unanswered. They are counted, so that a pause of this relay is not blamed on the target.
    pings_left: u64,
    has_witnesses: bool,
    is_upheld: bool,
}

impl Doubt {
    /// Probes the trunks to `target`, which were last `heard` then. The first ping leaves at `next_ping`.
    fn raise(
        now: Instant,
        target: Watched,
        (heard, next_ping): (Instant, Instant),
        parts: &mut Parts,
    ) -> Self {
        let Parts { view, neighbours, .. } = parts;
        let path = view.path_to(target.site());
        // A party's echo must follow the verdict, and an answer from the target would overtake that.
        let spared = (view.table.delay(&path).0 * 2 / PING_INTERVAL.0).min(MISSED_PINGS / 2);
        let answers = |it: &RelayId| neighbours.health(*it) < Health::Silent;
        let suspects: Vec<_> = trunks(target, neighbours).map(|(relay, _)| relay).filter(answers).collect();
        let others = neighbours.siblings.iter().chain(&neighbours.far_gateways).copied();
        let witnesses: Vec<_> =
            others.filter(|it| !suspects.contains(it) && answers(it)).take(WITNESSES).collect();
        let has_witnesses = !witnesses.is_empty();
        let slowest = suspects.iter().filter_map(|&it| Some(neighbours.quality(it)?.rtt)).max();
        suspects.into_iter().chain(witnesses).for_each(|it| neighbours.endpoint.probe(now, Peer::Relay(it)));
        let round = way_round(target, parts);
        let overdue = slowest.map_or(Instant::NEVER, |rtt| {
            let pinged = now.max(next_ping) + round.unwrap_or_default().min(LONGEST_WAY_ROUND);
            (pinged.max(now + rtt + JITTER) + JITTER).max(heard + stall(target, parts))
        });
        let has_way_round = round.is_some_and(|it| it <= LONGEST_WAY_ROUND);
        let pings_left = MISSED_PINGS - spared - u64::from(slowest.is_some());
        Self { since: now, overdue, has_way_round, pings_left, has_witnesses, is_upheld: false }
    }
}

pub(super) struct Detector {
    began: Instant,
    ponged: Instant,
    next_ping: Instant,
    doubt: Option<Doubt>,
}

impl Detector {
    pub fn new(now: Instant) -> Self {
        Self { began: now, ponged: Instant(0), next_ping: now, doubt: None }
    }

    pub fn has_failed(&self) -> bool {
        self.doubt.is_some_and(|it| it.is_upheld)
    }

    pub fn on_pong(&mut self, now: Instant) {
        self.ponged = now;
    }

    /// Brings the verdict up to date, and returns when to do so again.
    pub fn review(&mut self, now: Instant, target: Watched, parts: &mut Parts) -> Instant {
        let probed = trunk_to_probe(target, &parts.neighbours);
        let heard = last_heard(target, &parts.neighbours).unwrap_or_default();
        let is_congested = keeps_link_congested(target, parts);
        self.doubt.take_if(|it| is_congested || heard.max(self.ponged) > it.since);
        let overdue = probed.map_or(now, |(_, every)| heard.max(self.began) + every + JITTER);
        if self.doubt.is_none() && !is_congested && now >= overdue {
            self.doubt = Some(Doubt::raise(now, target, (heard, self.next_ping), parts));
        }
        let Some(doubt) = &mut self.doubt else {
            return on_grid(if is_congested { now + PING_INTERVAL } else { overdue });
        };
        let mut is_unanswered = false;
        if now >= self.next_ping {
            let has_had_time = heard.max(self.ponged) > self.began || now >= self.began + FIRST_ANSWER;
            is_unanswered = doubt.pings_left == 0;
            doubt.pings_left = doubt.pings_left.saturating_sub(has_had_time.into());
            self.next_ping = now + PING_INTERVAL;
            ping(target, parts);
        }
        let Parts { neighbours, links, .. } = parts;
        let decides = if doubt.has_way_round || probed.is_none() { doubt.overdue } else { Instant::NEVER };
        let is_silent =
            now >= decides && !links.get(target.site()).is_some_and(|it| it.has_queue(now, neighbours));
        let may_be_deaf = doubt.has_witnesses && neighbours.endpoint.last_heard() <= doubt.since;
        doubt.is_upheld |= (is_silent || is_unanswered) && !may_be_deaf;
        if now < decides { decides.min(self.next_ping) } else { self.next_ping }
    }
}

fn on_grid(time: Instant) -> Instant {
    Instant(time.0.div_ceil(STEP.0) * STEP.0)
}

/// The trunks on which `target` would be heard.
fn trunks(target: Watched, neighbours: &Neighbours) -> impl Iterator<Item = (RelayId, Quality)> {
    let gateways = neighbours.far_gateways.iter().filter(move |&&it| match target {
        Watched::Site(site) => it.site == site,
        Watched::Sibling(relay) | Watched::Relay(relay) => it == relay,
    });
    gateways.filter_map(|&it| Some((it, neighbours.quality(it)?)))
}

pub(super) fn last_heard(target: Watched, neighbours: &Neighbours) -> Option<Instant> {
    trunks(target, neighbours).map(|(_, trunk)| trunk.heard).max()
}

/// The first of those trunks that is not silent, and how often to probe it.
pub(super) fn trunk_to_probe(target: Watched, neighbours: &Neighbours) -> Option<(RelayId, Span)> {
    let (relay, trunk) = trunks(target, neighbours).find(|(_, trunk)| trunk.health < Health::Silent)?;
    let steps = (trunk.rtt / 4).0 / STEP.0;
    Some((relay, (STEP * steps).clamp(PROBE_INTERVAL.0, PROBE_INTERVAL.1)))
}

/// The RTT of the best way round the link to `target`.
fn way_round(target: Watched, Parts { view, links, .. }: &mut Parts) -> Option<Span> {
    links.way_round(view, target.site(), target.site(), 0).map(|path| view.table.delay(&path) * 2)
}

/// How long `target` may be silent without having failed. One host may stall, but hardly several at once. The only relay of
/// a site has no sibling to hide its death, so it is given no more than twice its longest recent stall.
fn stall(target: Watched, Parts { view, neighbours, .. }: &Parts) -> Span {
    let is_lone = view.directory.relays_at(target.site()).nth(1).is_none();
    let mut trunks = trunks(target, neighbours);
    match (trunks.next(), trunks.next()) {
        (Some(_), Some(_)) => Span::ZERO,
        (Some((_, only)), None) if is_lone => {
            (only.false_alarm * 2).clamp(FIRST_STALL, STALL) + PROBE_INTERVAL.0
        }
        _ => STALL + PROBE_INTERVAL.0,
    }
}

/// Whether `target` is a site whose link is congested. That loses probes and pings alike, but shows that it is alive.
fn keeps_link_congested(target: Watched, Parts { view, .. }: &Parts) -> bool {
    matches!(target, Watched::Site(site)
        if view.table.said(view.me.site, site).works() && view.planner().is_congested(view.me.site, site))
}

/// Pings `target` on the best path, and also round the link if that may be what has failed.
pub(super) fn ping(target: Watched, Parts { view, out, .. }: &mut Parts) {
    let (site, ping) = (target.site(), || Signal::Ice(Message::Ping(target)));
    let to = match target {
        Watched::Site(_) => Address::Role(view.me.weight(0)),
        Watched::Sibling(relay) | Watched::Relay(relay) => Address::Relay(relay.index),
    };
    out.signal(site, to, ping());
    if view.path_to(site).sites().len() == 2 {
        out.signal_round(site, to, ping());
    }
}
