//! The gateway role's measurements: it derives link metrics from its trunks, and reports them to the site leader.
//!
//! This is where a link is reported down. A single dead gateway is handled in `links`.

use std::collections::BTreeMap;

use routing::{LinkMetrics, Reading};
use trunk::Quality;
use wire::{Instant, Rate, RelayId, SiteId, Span};

use crate::transit::TransitReport;
use forward::links::{Bandwidth, Link};
use forward::parts::Control;
use forward::signal::{Local, Signal};

/// The time between full reports. Changes are reported at once.
const REPORT_EVERY: Span = Span::from_secs(1);

/// A fall in a link's delay that is too large to be jitter.
const QUICKER: Span = Span::from_millis(10);

/// Receivers drop packets by the most that their age can be, so a link is advertised as they count it. Only so much of
/// its error is left out, which the planner's slack covers.
const USUAL_ERROR: Span = Span::from_millis(8);

/// Readings in one signal; each takes at most fourteen bytes.
const PAGE: usize = 88;

pub struct Gateway {
    started: Instant,
    reported: BTreeMap<SiteId, LinkMetrics>,
    /// The limits that the site leader has been told.
    limits: BTreeMap<SiteId, Rate>,
    reported_to: Option<RelayId>,
    next_report: Instant,
    transit: TransitReport,
}

impl Gateway {
    pub fn new(now: Instant) -> Self {
        Self {
            started: now,
            reported: BTreeMap::new(),
            limits: BTreeMap::new(),
            reported_to: None,
            next_report: now,
            transit: TransitReport::default(),
        }
    }

    /// Reports changes on the link to `only`, or on every link. A full report goes when due, or to a new site leader.
    pub fn report(&mut self, now: Instant, cx: &mut Control, only: Option<SiteId>) {
        let leader = cx.neighbours.leader(now);
        let all = self.reported_to.replace(leader) != Some(leader) || now >= self.next_report;
        if all {
            self.next_report = now + REPORT_EVERY;
        }
        // The first lane speaks for the links that carry no calls.
        let is_measured =
            |link: &Link| link.is_served && (cx.view.lane.is_first() || link.bandwidth.is_some());
        // A change of health is reported at once. Among many idle links, a lesser one waits for the full report.
        let is_watched = |link: &Link| link.is_watched(cx.view);
        let sites = cx.links.iter().filter(|(_, link)| is_measured(link));
        let mut readings: Vec<_> = sites
            .filter(|&(far, link)| all || only.map_or_else(|| is_watched(link), |only| only == far))
            .filter_map(|(far, _)| self.read(now, cx, far))
            .collect();
        readings.retain(|reading| {
            let before = self.reported.entry(reading.far).or_default();
            let worth_saying = all || Reading::is_news(reading.link_metrics, *before);
            if worth_saying {
                *before = reading.link_metrics;
            }
            worth_saying
        });
        for page in readings.chunks(PAGE) {
            cx.out.tell(leader, Signal::Local(Local::Readings(page.to_vec())));
        }
        if only.is_none() {
            self.report_limits(cx, leader, all);
        }
    }

    /// Tells the site leader if this lane has no time for calls in transit.
    pub fn report_transit(&mut self, now: Instant, cx: &mut Control) {
        self.transit.review(now, cx);
    }

    /// Tells the `leader` what limited links carry, unless it is one of their gateways: `all`, or those that have changed.
    fn report_limits(&mut self, cx: &mut Control, leader: RelayId, all: bool) {
        for (far, link) in cx.links.iter() {
            let Some(bandwidth) = link.bandwidth.as_ref().filter(|_| !link.near.ranked.contains(&leader))
            else {
                continue;
            };
            let (limit, told) = (bandwidth.limit(), self.limits.remove(&far));
            self.limits.extend(limit.map(|limit| (far, limit)));
            if limit != told || (all && limit.is_some()) {
                cx.out.tell(leader, Signal::Local(Local::Limit(far, limit)));
            }
        }
    }

    /// The link's metrics, from its healthiest trunks: one failing far gateway says nothing about the link.
    fn read(&self, now: Instant, cx: &Control, far: SiteId) -> Option<Reading> {
        let (link, neighbours) = (&cx.links[far], cx.neighbours);
        let gateways = link.far.ranked.iter().filter(|&&relay| !neighbours.is_slow(relay));
        let trunks = || gateways.clone().filter_map(|&relay| neighbours.quality(relay));
        let best = trunks().map(|trunk| trunk.health).min().filter(|&best| best < trunk::Health::Silent);
        // Behind a deep queue every trunk is silent, yet the link works, and senders must be told to send less.
        let best =
            best.or_else(|| trunks().map(|trunk| trunk.health).min().filter(|_| link.is_behind_a_queue(now)));
        // A draining relay reports its links down, so that calls leave its site if it was the only gateway.
        let Some(best) = best.filter(|_| !neighbours.is_leaving(now, cx.view.me)) else {
            let down = Reading { far, link_metrics: LinkMetrics::DOWN, sent: Rate::ZERO };
            return (now >= self.started + cx.view.time_to_connect()).then_some(down);
        };
        // The delay and loss of a congested link are its queue's. If they were reported, all calls would leave.
        let is_congested =
            link.is_limited() || link.is_braking() || cx.view.table.said(far, cx.view.me.site).shed > 0;
        let uncongested = self.reported.get(&far).filter(|before| before.works() && is_congested);
        let bandwidth = link.bandwidth.as_deref();
        let said =
            Some(cx.view.table.said(cx.view.me.site, far)).filter(|it| it.works()).map(|it| it.delay());
        let read = |trunk: Quality| {
            let [delay, latest] =
                [trunk.rtt, trunk.last_rtt].map(|it| it / 2 + (trunk.age_error - USUAL_ERROR));
            // A trunk whose host stalls takes a rise for that. It has no say against the others until it is quicker again.
            let risen = said.filter(|&it| (delay + QUICKER..=latest + QUICKER).contains(&it));
            // Congestion can't lower a link's delay, so such a fall is reported even then.
            let mut link_metrics = match uncongested {
                Some(before) if delay + QUICKER < before.delay() => {
                    LinkMetrics::up(delay, before.loss(), 0.0)
                }
                Some(&before) => before,
                None => LinkMetrics::up(risen.unwrap_or(delay), trunk.loss, 0.0),
            };
            link_metrics.shed = bandwidth.map_or(0, Bandwidth::shed_percent);
            Reading { far, link_metrics, sent: trunk.sent }
        };
        let mut readings: Vec<_> = trunks().filter(|trunk| trunk.health == best).map(read).collect();
        let own = Reading::median(&mut readings)?;
        // A link's load is read against its configured capacity, and decides whether it takes new calls.
        let sent = match bandwidth.and_then(|bandwidth| bandwidth.utilisation(now)) {
            Some(utilisation) => link.capacity.scaled(utilisation),
            None => own.sent + bandwidth.map_or(Rate::ZERO, Bandwidth::offloaded),
        };
        Some(Reading { sent, ..own })
    }
}
