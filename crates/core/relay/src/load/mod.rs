//! One load figure for each relay, by which calls are admitted and balanced.
//!
//! It is the greatest of three shares: of bandwidth reserved for its own callers, of bandwidth in use, and of CPU time.
//! At 1 the relay is full. It then refuses new calls as an edge, and its site refuses them on a link whose gateways are
//! mostly full. Admitted calls, and those that fail over to it, are still served.
//!
//! A busy relay reports its load to its siblings, and to the far gateways that choose among them. Others say nothing.

mod cpu_overload;
mod lane_shares;
mod report;

use wire::{Instant, Rate, SiteId, Span};

pub(crate) use self::cpu_overload::CpuOverload;
use self::cpu_overload::HOLD_DOWN;
pub(crate) use self::lane_shares::LaneShares;
pub(crate) use self::report::{LoadReport, REPEAT};
use crate::Notice;
use crate::links::{Link, Links};
use crate::neighbours::{Neighbours, Tier};
use crate::outputs::Outputs;
use crate::signal::Signal;
use crate::view::View;

/// A relay is full when it sends this share of its rate, whatever is reserved: reservations do not count parity. A
/// link's figure is smoother, and needs less margin over the 0.88 that may be reserved.
const FULL_RELAY: f64 = 0.94;
const FULL_LINK: f32 = 0.9;

/// The measured load rises at once, but falls by only this much a second, and is never more than this above 1.
/// So a relay that has been overloaded stays full for a second.
const DECAY: f64 = 0.25;

/// The least difference in load that matters. A smaller change is not reported early, and moves no caller.
pub(crate) const LOAD_STEP: f64 = 0.025;

/// With more far gateways than this, only those of links that are in use get reports. A small site has hundreds, and
/// the reports of a fleet that is short of time would keep it so.
const MOST_IDLE_CHOOSERS: usize = 24;

/// How often the shell reports CPU use. The least of a second's readings counts, since a replay, or the arrival of a
/// dead sibling's callers, is over sooner.
pub const BUSY_EVERY: Span = Span::from_millis(250);

/// The share of a core that periodic wake-ups cost, however many calls there are.
pub const WAKING: f64 = 0.15;

/// A reading says nothing of a load that has grown by more than this many times itself.
const MOST_GROWTH: f64 = 2.0;

/// For so long after a relay was short of time, a fall in what it sends may be only a pause before the next overload.
const LONGEST_LULL: Span = Span::from_secs(5);

/// One reading of CPU use, with what was then reserved for the relay's callers, and what it sent.
#[derive(Clone, Copy, Default)]
struct Busy {
    share: f64,
    callers: Rate,
    sending: Rate,
}

impl Busy {
    /// What it will be with these `callers`. Those admitted since are taken to cost as much for their bandwidth.
    fn with(self, callers: Rate) -> f64 {
        let growth = share(callers - self.callers, self.sending.max(self.callers)).min(MOST_GROWTH);
        self.share + (self.share - WAKING).max(0.0) * growth
    }
}

/// This relay's load.
#[derive(Default)]
pub(crate) struct Load {
    pub own: LoadReport,
    pub cpu_overload: CpuOverload,
    reported: (LoadReport, Instant),
    /// The bytes sent by the last tick, when that was, and the rate over about the last four.
    sent: (u64, Instant),
    sending: Rate,
    processor: [Busy; 4],
    /// The greater of bandwidth use and CPU use, as a load.
    measured: f64,
    /// When it was last short of time, and the reading at which it sent most during that spell.
    spell: Option<(Instant, Busy)>,
    /// Until then, its readings are of a lull.
    lull_until: Instant,
}

impl Load {
    /// Takes the share of its time for which this relay has lately been busy.
    pub fn note_busy(&mut self, share: f64) {
        self.processor.rotate_right(1);
        self.processor[0] = Busy { share, callers: self.own.callers, sending: self.sending };
    }

    /// The greater of the shares of this lane's bandwidth that it sends, and that are reserved for its own callers.
    pub fn bandwidth_used(&self, view: &View) -> f64 {
        (share(self.sending, view.rate) / FULL_RELAY).max(share(self.own.callers, view.bandwidth_model.each))
    }

    /// Measures the use of bandwidth and of the processor.
    pub fn measure(&mut self, now: Instant, view: &View, neighbours: &Neighbours, out: &mut Outputs) {
        let (bytes, processor) = (neighbours.endpoint.bytes_sent(), self.processor_needed(now, neighbours));
        self.cpu_overload.is_standing_in =
            neighbours.siblings.iter().any(|&it| neighbours.tier(now, it) != Tier::Settled);
        let (before, since) = std::mem::replace(&mut self.sent, (bytes, now));
        self.sending = (self.sending * 3 + Rate::of(bytes - before, now - since)) / 4;
        let bandwidth = share(self.sending, view.rate);
        let processor =
            if self.is_in_lull(now, processor >= view.policy.most_busy) { f64::MAX } else { processor };
        let load = (bandwidth / FULL_RELAY).max(processor / view.policy.most_busy).min(1.0 + DECAY);
        let last = self.measured;
        self.measured = load.max(last - DECAY * (now - since).as_millis_f64() / 1e3);
        if last < 1.0 && load >= 1.0 {
            let [bandwidth_percent, processor_percent] =
                [bandwidth, processor].map(|it| (it.min(1.0) * 100.0) as u8);
            out.notice(Notice::Full { bandwidth_percent, processor_percent });
        }
    }

    /// Whether this relay has time to spare only because its callers, who are still there, have slowed down since it
    /// was last `short` of it. Others may have told them to, if they took its lateness for a congested link.
    fn is_in_lull(&mut self, now: Instant, is_short: bool) -> bool {
        self.spell.take_if(|(at, _)| now >= *at + LONGEST_LULL);
        if is_short {
            let readings = self.processor.into_iter().chain(self.spell.map(|(_, peak)| peak));
            self.spell = readings.max_by_key(|it| it.sending).map(|peak| (now, peak));
        }
        let is_hidden = |(_, peak): (_, Busy)| {
            self.sending < peak.sending.min(self.own.callers).scaled(0.75)
                && self.own.callers >= peak.callers.scaled(0.9)
        };
        if self.spell.is_some_and(is_hidden) {
            self.lull_until = now + HOLD_DOWN;
        }
        now < self.lull_until
    }

    /// The share of its time that this relay would need if a sibling died, and left each of the others an equal part.
    fn processor_needed(&self, now: Instant, neighbours: &Neighbours) -> f64 {
        if self.cpu_overload.is_recent(now) {
            return f64::MAX;
        }
        let busy =
            self.processor.into_iter().map(|busy| busy.with(self.own.callers)).fold(f64::MAX, f64::min);
        match neighbours.siblings.iter().filter(|&&sibling| neighbours.tier(now, sibling).answers()).count() {
            0 => busy,
            siblings => busy + (busy - WAKING).max(0.0) / siblings as f64,
        }
    }

    /// Notes what is reserved for this relay's `callers`, and reports its load if the neighbours need to know.
    pub fn report(
        &mut self,
        now: Instant,
        callers: Rate,
        view: &View,
        neighbours: &Neighbours,
        links: &Links,
        out: &mut Outputs,
    ) {
        self.own = LoadReport { load: self.measured.max(share(callers, view.bandwidth_model.each)), callers };
        let (report, (last, at)) = (self.own, self.reported);
        let level = |it: LoadReport| (it.is_nearly_full(), it.is_full());
        let has_moved =
            share(Rate(last.callers.0.abs_diff(callers.0)), view.bandwidth_model.each) >= LOAD_STEP;
        let is_due = level(report) != level(last) || has_moved || now >= at + REPEAT;
        if !is_due || !(report.is_busy() || last.is_busy()) || neighbours.siblings.is_empty() {
            return;
        }
        self.reported = (report, now);
        let chosen = || links.iter().filter(|(_, link)| link.near.whole_site);
        let tells_all = chosen().map(|(_, link)| link.far.ranked.len()).sum::<usize>() <= MOST_IDLE_CHOOSERS;
        let is_used =
            |far, link: &Link| link.bandwidth.is_some() || view.table.said(far, view.me.site).load() > 0.0;
        let choosers = chosen()
            .filter(|&(far, link)| tells_all || is_used(far, link))
            .flat_map(|(_, link)| &link.far.ranked);
        for &neighbour in choosers.chain(&neighbours.siblings) {
            out.tell_neighbour(neighbour, Signal::Load(report));
        }
    }

    /// Whether the link to `far` is measured to be full, or most of its working gateways are.
    pub fn is_full_towards(
        &self,
        now: Instant,
        far: SiteId,
        view: &View,
        neighbours: &Neighbours,
        links: &Links,
    ) -> bool {
        let Some(near) = links.get(far).map(|link| &link.near) else { return false };
        let working = near.ranked.iter().filter(|&&relay| neighbours.tier(now, relay).answers());
        let reports = working
            .take(near.width)
            .map(|&it| if it == view.me { self.own } else { neighbours.load_of(now, it) });
        reports.clone().filter(|report| report.is_full()).count() * 2 > reports.count()
            || view.table.said(view.me.site, far).load() > FULL_LINK
    }
}

fn share(part: Rate, whole: Rate) -> f64 {
    part.0 as f64 / whole.0.max(1) as f64
}
