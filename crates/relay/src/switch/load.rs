//! One load figure for each relay, by which calls are admitted and balanced.
//!
//! It is the greatest of three shares: of bandwidth reserved for its own callers, of bandwidth in use, and of
//! processor time. At 1 the relay is full. It then takes no new call as an edge, and its site takes none on a link
//! whose gateways are mostly full. Admitted calls, and those that flee to it, are served as ever.
//!
//! A busy relay reports its load to its siblings, and to the far gateways that choose among them. Others say nothing.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use wire::{Instant, Rate, RelayId, SiteId, Span};

use super::Switch;
use crate::Notice;
use crate::signal::Signal;

/// A relay is full when it sends this share of its rate, whatever is reserved: reservations do not count parity.
/// A link's figure is smoother, and needs less margin over the 0.88 that is given out.
const FULL_RELAY: f64 = 0.94;
const FULL_LINK: f32 = 0.9;

/// Below this load, hashing would have to be out by a factor of two to fill a relay, so nothing is reported.
const BUSY: f64 = 0.5;

/// From this load a relay can't afford to pass on the second strands of braids.
const NEARLY_FULL: f64 = 0.9;

/// The measured load rises at once, but falls by only this much a second, and is never more than this above 1.
/// So a relay that has been overloaded stays full for a second.
const DECAY: f64 = 0.25;

/// Loads that differ by less than this are alike: the change is not reported early, and no caller is moved for it.
pub(crate) const LOAD_STEP: f64 = 0.025;

/// A report is repeated this often. One repeat may be lost.
const REPEAT: Span = Span::from_secs(1);

/// How often the shell says how busy the processor has been. The least of a second's readings counts, since a
/// replay, or the arrival of a dead sibling's callers, is over sooner.
pub const BUSY_EVERY: Span = Span::from_millis(250);

/// The share of a core that waking on the beat costs, however many calls there are.
const WAKING: f64 = 0.15;

/// How loaded a relay is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct LoadReport {
    load: f64,
    /// What is reserved for its own callers. Transit is shared out by this, which it can't change and so can't oscillate.
    pub callers: Rate,
}

impl LoadReport {
    pub fn is_busy(self) -> bool {
        self.load >= BUSY
    }

    pub fn is_nearly_full(self) -> bool {
        self.load >= NEARLY_FULL
    }

    pub fn is_full(self) -> bool {
        self.load >= 1.0
    }
}

/// This relay's load, and its neighbours' reports.
#[derive(Default)]
pub(crate) struct Loads {
    pub own: LoadReport,
    heard: BTreeMap<RelayId, (LoadReport, Instant)>,
    reported: (LoadReport, Instant),
    /// The bytes sent by the last tick, when that was, and the rate over about the last four.
    sent: (u64, Instant),
    sending: Rate,
    processor: [f64; 4],
    /// The greater of the two, as a load.
    measured: f64,
}

impl Loads {
    /// That of a neighbour, which is none unless it is busy.
    pub fn of(&self, now: Instant, relay: RelayId) -> LoadReport {
        let fresh = self.heard.get(&relay).filter(|(_, at)| now < *at + REPEAT * 5 / 2);
        fresh.map(|&(report, _)| report).unwrap_or_default()
    }

    /// Takes the share of its time for which this relay has lately been busy.
    pub fn note_busy(&mut self, share: f64) {
        self.processor.rotate_right(1);
        self.processor[0] = share;
    }
}

impl Switch {
    pub fn on_load_report(&mut self, now: Instant, from: RelayId, report: LoadReport) {
        self.neighbours.loads.heard.insert(from, (report, now));
        self.links.get_mut(from.site.index()).into_iter().for_each(super::Link::reconsider);
    }

    /// Measures the use of bandwidth and of the processor.
    pub fn measure_load(&mut self, now: Instant) {
        let (bytes, processor) = (self.neighbours.endpoint.bytes_sent(), self.processor_needed(now));
        let loads = &mut self.neighbours.loads;
        let (before, since) = std::mem::replace(&mut loads.sent, (bytes, now));
        loads.sending = (loads.sending * 3 + Rate::of(bytes - before, now - since)) / 4;
        let bandwidth = share(loads.sending, self.rate);
        let load = (bandwidth / FULL_RELAY).max(processor / self.policy.most_busy).min(1.0 + DECAY);
        let last = loads.measured;
        loads.measured = load.max(last - DECAY * (now - since).as_millis_f64() / 1e3);
        if last < 1.0 && load >= 1.0 {
            let [bandwidth_percent, processor_percent] =
                [bandwidth, processor].map(|it| (it.min(1.0) * 100.0) as u8);
            self.notice(Notice::Full { bandwidth_percent, processor_percent });
        }
    }

    /// The share of its time that this relay would need if a sibling died, and left each of the others an equal part.
    fn processor_needed(&self, now: Instant) -> f64 {
        if self.overwork.is_on() {
            return f64::MAX;
        }
        let busy = self.neighbours.loads.processor.into_iter().fold(f64::MAX, f64::min);
        match self.neighbours.mates.iter().filter(|&&mate| self.neighbours.tier(now, mate).answers()).count()
        {
            0 => busy,
            siblings => busy + (busy - WAKING).max(0.0) / siblings as f64,
        }
    }

    /// Notes what is reserved for this relay's `callers`, and reports its load if the neighbours need to know.
    pub fn report_load(&mut self, now: Instant, callers: Rate) {
        let loads = &mut self.neighbours.loads;
        loads.own = LoadReport { load: loads.measured.max(share(callers, self.tariff.each)), callers };
        let (report, (last, at)) = (loads.own, loads.reported);
        let level = |it: LoadReport| (it.is_nearly_full(), it.is_full());
        let has_moved = share(Rate(last.callers.0.abs_diff(callers.0)), self.tariff.each) >= LOAD_STEP;
        let is_due = level(report) != level(last) || has_moved || now >= at + REPEAT;
        if !is_due || !(report.is_busy() || last.is_busy()) || self.neighbours.mates.is_empty() {
            return;
        }
        loads.reported = (report, now);
        let choosers =
            self.links.iter().filter(|link| link.near.whole_site).flat_map(|link| &link.far.ranked);
        for neighbour in choosers.chain(&self.neighbours.mates).copied().collect::<Vec<_>>() {
            self.tell_neighbour(now, neighbour, Signal::Load(report));
        }
    }

    /// Whether the link to `far` is measured to be full, or most of its working gateways are.
    pub fn is_full_towards(&self, now: Instant, far: SiteId) -> bool {
        let Some(near) = self.links.get(far.index()).map(|link| &link.near) else { return false };
        let loads = &self.neighbours.loads;
        let working = near.ranked.iter().filter(|&&relay| self.neighbours.tier(now, relay).answers());
        let reports =
            working.take(near.width).map(|&it| if it == self.me { loads.own } else { loads.of(now, it) });
        reports.clone().filter(|report| report.is_full()).count() * 2 > reports.count()
            || self.table.said(self.me.site, far).load() > FULL_LINK
    }
}

fn share(part: Rate, whole: Rate) -> f64 {
    part.0 as f64 / whole.0.max(1) as f64
}
