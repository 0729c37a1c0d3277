//! One load figure for each relay, by which calls are admitted and balanced.
//!
//! It is the greatest of three shares: of bandwidth reserved for its own callers, of bandwidth in use, and of CPU time.
//! At 1 the relay is full. It then refuses new calls as an edge, and its site refuses them on a link whose gateways are
//! mostly full. Admitted calls, and those that fail over from a sibling, are still served.
//!
//! A busy relay reports its load to its siblings, and to the far gateways that choose among them. So does one that has lost
//! its siblings. Others say nothing.

mod chores;
mod cpu_overload;
mod inheritance;
mod lane_shares;
mod processor;
mod report;
mod work;

use wire::{Instant, Rate, SiteId};

pub use self::chores::{Chore, Chores};
pub use self::cpu_overload::CpuOverload;
pub use self::lane_shares::LaneShares;
use self::processor::Packets;
pub use self::processor::{BUSY_EVERY, WAKING};
pub use self::processor::{Motive, Processor};
pub use self::report::{LoadReport, REPEAT};
pub use self::work::Work;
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
pub const LOAD_STEP: f64 = 0.025;

/// With more far gateways than this, only those of links that are in use get reports. A small site has hundreds, and
/// the reports of a fleet that is short of time would keep it so.
const MOST_IDLE_CHOOSERS: usize = 24;

/// This relay's load.
#[derive(Default)]
pub struct Load {
    pub own: LoadReport,
    pub cpu_overload: CpuOverload,
    pub processor: Processor,
    inheritance: inheritance::Inheritance,
    /// All streams from and to its callers.
    pub work: Work,
    /// At the last reading of CPU use: the packets that it had passed to other relays, those of its callers, and `work`.
    counted: (u64, u64, Work),
    pub chores: Chores,
    reported: (LoadReport, Instant),
    /// The bytes sent by the last tick, when that was, and the rate over about the last four.
    sent: (u64, Instant),
    sending: Rate,
    /// The greater of bandwidth use and CPU use, as a load.
    measured: f64,
}

impl Load {
    /// Takes the share of its time for which this relay has lately been busy, and whether media `is_offloaded`, and so
    /// missing from its counts of packets.
    pub fn note_busy(&mut self, share: f64, out: &Outputs, is_offloaded: bool) {
        let (forwarded, of_callers, work) =
            std::mem::replace(&mut self.counted, (out.counters.forwarded, out.callers_packets, self.work));
        let each_second = |count: u64| count as f64 * 1e3 / BUSY_EVERY.as_millis_f64();
        let packets = Packets {
            forwarded: each_second(out.counters.forwarded - forwarded),
            of_callers: each_second(out.callers_packets - of_callers),
            reserved: if is_offloaded { 0.0 } else { work.packets().min(self.work.packets()) },
        };
        let was_overloaded = self.cpu_overload.note_busy(share);
        self.processor.note_busy(share, was_overloaded, self.work, packets);
    }

    /// The greater of the shares of this lane's bandwidth that it sends, and that are reserved for its own callers.
    pub fn bandwidth_used(&self, view: &View) -> f64 {
        (share(self.sending, view.rate) / FULL_RELAY).max(share(self.own.callers, view.bandwidth_model.each))
    }

    /// Measures the use of bandwidth and of the processor.
    pub fn measure(&mut self, now: Instant, view: &View, neighbours: &Neighbours, out: &mut Outputs) {
        let working = neighbours.siblings.iter().filter(|&&it| neighbours.tier(now, it).answers());
        let times_own = working.map(|&it| neighbours.load_of(now, it).times(self.own));
        self.processor.note_siblings(times_own.map(|times| self.work.scaled(times)));
        self.processor.inherited =
            self.inheritance.share(&view.directory, view.me, |it| neighbours.tier(now, it).answers());
        self.processor.expire_promises(now);
        let (bytes, processor) = (neighbours.endpoint.bytes_sent(), self.processor_load(now, view));
        self.cpu_overload.has_only_audio = self.work.is_only_audio();
        self.cpu_overload.suspension.is_mostly_stock = self.work.stock_share() > 0.5;
        self.cpu_overload.is_standing_in =
            neighbours.siblings.iter().any(|&it| neighbours.tier(now, it) != Tier::Settled);
        let (before, since) = std::mem::replace(&mut self.sent, (bytes, now));
        self.sending = (self.sending * 3 + Rate::of(bytes - before, now - since)) / 4;
        let bandwidth = share(self.sending, view.rate);
        let load = (bandwidth / FULL_RELAY).max(processor).min(1.0 + DECAY);
        let last = self.measured;
        self.measured = load.max(last - DECAY * (now - since).as_millis_f64() / 1e3);
        if last < 1.0 && load >= 1.0 {
            let [bandwidth_percent, processor_percent] =
                [bandwidth, processor * view.policy.most_busy].map(|it| (it.min(1.0) * 100.0) as u8);
            out.notice(Notice::Full { bandwidth_percent, processor_percent });
        }
    }

    /// The share of the allowed CPU time that this relay would need in a failure.
    fn processor_load(&self, now: Instant, view: &View) -> f64 {
        // A nearly idle lane falls behind only when its host stalls. Refusing calls would spare no other call that.
        let is_overloaded = self.cpu_overload.is_recent(now) && !self.processor.is_nearly_idle(self.work);
        let needed = if is_overloaded { f64::MAX } else { self.processor.needed(self.work) };
        (needed / view.policy.most_busy).min(1.0 + DECAY)
    }

    /// Whether this relay lacks the CPU time for another call, counting those admitted until this moment.
    pub fn lacks_time(&self, now: Instant, view: &View) -> bool {
        self.processor_load(now, view) >= 1.0
    }

    /// Whether it has the CPU time for an admitted call that moves here with `more` work.
    pub fn has_room(&self, now: Instant, more: Work, motive: Motive, view: &View) -> bool {
        let is_short = match motive {
            Motive::Flight => self.cpu_overload.sheds_own_calls(),
            Motive::Choice => self.cpu_overload.is_recent(now),
        };
        !is_short && self.processor.has_room(self.work, more, motive, view.policy.most_busy)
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
        let is_apart = now < out.last_media + REPEAT
            && !neighbours.siblings.is_empty()
            && neighbours.siblings.iter().all(|&it| now >= neighbours.given_up_at(it));
        let packets = (self.processor.is_measured() || is_apart).then_some(self.work.packets() as u64);
        // The site's reservations leave room for a death only if its callers spread evenly.
        let with_inherited =
            callers.scaled(1.0 + self.processor.inherited.unwrap_or(0.0) * self.work.stock_share());
        self.own = LoadReport {
            load: self.measured.max(share(with_inherited, view.bandwidth_model.each)),
            callers,
            packets,
            is_apart,
        };
        let (report, (last, at)) = (self.own, self.reported);
        let level = |it: LoadReport| (it.is_nearly_full(), it.is_full(), it.is_apart);
        let has_moved =
            share(Rate(last.callers.0.abs_diff(callers.0)), view.bandwidth_model.each) >= LOAD_STEP;
        let is_due = level(report) != level(last) || has_moved || now >= at + REPEAT;
        let is_notable = |it: LoadReport| it.is_busy() || it.is_apart;
        if !is_due || !(is_notable(report) || is_notable(last)) || neighbours.siblings.is_empty() {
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
