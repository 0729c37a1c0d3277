//! Congestion control for one link, at one of its gateways: its available bandwidth, shaper rate and load shedding.
//!
//! The [`Estimator`] gives one rate for the whole link. That sets this gateway's [share](super::shares) in the
//! scheduler, the calls that must leave ([`Shedding`]), and what the site's leader may admit. A link's gateways
//! exchange [`Report`]s so that all have the same estimate and see the same load, but only while it matters.
//! Each lane of a gateway takes part in that as a gateway of its own.

mod witness;

use routing::{BANDS, Offered, Pressure, Shedding};
use trunk::{Estimator, Feedback, LinkLoad, Load, Meter};
use wire::{Instant, LaneId, Rate, RelayId, Span, TrafficClass};

pub use self::witness::Testimony;
use self::witness::Witness;
use super::Report;
use super::brake::{Backlog, Brake};
use super::shares::{self, Declared};

/// The share of the link's rate at which its gateways together send, so that its queue drains despite small errors.
const FILL: f64 = 0.99;

/// A gateway requests a larger share when its queueing delay exceeds this.
const SHORT: Span = Span::from_millis(5);

/// Reports are at least this far apart for each relay that gets them, so that a wide link costs a gateway no more than a narrow one.
const REPORT_SPACING: Span = Span::from_millis(5);

/// The time between reports while a link is limited and nothing changes, and the age at which a report is stale.
const REPORT_INTERVAL: Span = Span::from_millis(100);
const REPORT_LIFETIME: Span = Span::from_millis(500);

/// A limit is lifted once the link has carried `HEADROOM` times what its calls need, and at least
/// `LEAST_HEADROOM` more.
const HEADROOM: f64 = 1.15;
const LEAST_HEADROOM: Rate = Rate::from_kbps(2_000);

/// A link whose rate falls below this share of its load has been dropping or delaying too much to repair by itself.
const OVERFLOW: f64 = 0.75;

/// While the estimate is too low for the audio, there is no time for the flat start of the probing curve. This much of
/// the curve is skipped, and more for a first estimate, which is often far too low.
const SKIPPED: f64 = 0.3;
const SKIPPED_IF_FIRST: f64 = 0.5;

/// How long it takes to find a first estimate, and to test it.
const FIRST_ESTIMATE: Span = Span::from_millis(800);

/// After a deep queue has drained, video stays at the minimum until the estimate is confirmed, or for this long.
const THINNED_FOR: Span = Span::from_secs(1);

/// Probing goes on while under one gateway in so many is overloaded. Among dozens, one nearly always is.
const FEW_STRAINED: usize = 4;

/// What a packet costs on a trunk beyond its body: its own header and the payload's.
const PACKET_HEADERS: usize = 24;

/// What the rest of the relay knows about a link at the time of a review.
pub struct Situation<'a> {
    pub load: LinkLoad,
    pub queued_bytes: u64,
    pub me: RelayId,
    /// The link's other gateways, and the time up to which they have all acknowledged what they were sent.
    pub siblings: &'a [RelayId],
    pub acknowledged: Instant,
    /// Whether there is a quick way round the link. It is needed only while the link is limited.
    pub can_leave: bool,
    /// How far it has fallen behind, if there is no such way.
    pub backlog: Backlog,
    /// Whether this lane or the far gateway is overloaded. Padding would take the place of the video that it sheds.
    pub is_strained: bool,
}

/// What the relay must do after a review.
pub struct Decision {
    /// The scheduler's rate for the link.
    pub rate: Rate,
    /// Whether to probe for bandwidth by padding up to that rate.
    pub probes: bool,
    /// A report to send to the siblings.
    pub report: Option<Report>,
    /// What the link has not acknowledged should be sent round it.
    pub has_overflowed: bool,
}

#[derive(Default)]
pub struct Bandwidth {
    /// How many lanes this relay has.
    lanes: u8,
    estimator: Estimator,
    declared: Declared,
    heard: Vec<(LaneId, Instant, Report)>,
    reported: Instant,
    /// Since the last report: whether the estimate has changed, and whether a sibling has requested a report.
    has_news: bool,
    is_asked: bool,
    witness: Witness,
    /// How many of the siblings may be running, at the last feedback.
    running: usize,
    /// Admitted audio and video, by band of hash buckets.
    offered: [[Meter<250>; BANDS]; 2],
    stuck: Meter<250>,
    shedding: Shedding,
    /// Calls whose hash bucket is below this are sent round the link by this gateway, without waiting for their edges.
    diverted: u8,
    /// The link's available bandwidth at the last review.
    available: Rate,
    /// While the link is limited, there is no need to probe for more than this.
    enough: Rate,
    pub offload: Option<Box<Offload>>,
    /// At the last review, while the link is limited: this gateway's rate, and whether it pads up to that.
    pace: Option<(Rate, bool)>,
    limited_since: Option<Instant>,
    pub(super) brake: Brake,
    /// The link had a confirmed limit when the brake last came on.
    was_confirmed: bool,
    /// All calls are shed until then, whatever the estimate.
    thinned_until: Option<Instant>,
    reviewed: Instant,
}

impl Bandwidth {
    pub fn new(capacity: Rate, lanes: u8) -> Self {
        let mut bandwidth = Self { lanes, available: capacity, ..Self::default() };
        bandwidth.set_capacity(capacity);
        bandwidth
    }

    pub fn set_capacity(&mut self, capacity: Rate) {
        self.estimator.set_capacity(capacity);
    }

    /// Counts an admitted packet of a call in this hash `bucket`, and says whether it must go round the link if it can.
    pub fn offer(&mut self, now: Instant, bucket: u8, class: TrafficClass, bytes: usize) -> bool {
        self.offered[usize::from(class == TrafficClass::Video)][Offered::band(bucket)]
            .add(now, bytes + PACKET_HEADERS);
        bucket < self.diverted
    }

    /// Counts audio that had to go round the link, and could not.
    pub fn note_stuck(&mut self, now: Instant, bytes: usize) {
        self.stuck.add(now, bytes + PACKET_HEADERS);
    }

    /// Takes a trunk's feedback, and says whether a review is needed now. So many of the siblings are `active`, and so
    /// many may be `running`: to a host that is slow, the others seem silent.
    pub fn handle_feedback(
        &mut self,
        now: Instant,
        feedback: &Feedback,
        [active, running]: [usize; 2],
        load: impl FnOnce() -> LinkLoad,
    ) -> bool {
        self.running = running;
        self.brake.handle_feedback(now, feedback);
        if feedback.sent_at < self.brake.drained && self.brake.measured(now).is_some() {
            return true;
        }
        // With its video held back, the link says nothing of the rate that is being tested.
        if self.brake.is_about_held_load(feedback) {
            return self.has_news;
        }
        let (offloaded, needs_witnesses) = (self.offloaded(), witness::are_needed(running + 1));
        let load = || self.brake.load_before().unwrap_or_else(load);
        let (was_suspicious, is_loss) = (self.estimator.is_suspicious(), self.estimator.suspects_loss());
        let load = || {
            let (LinkLoad { sent, sent_to_callers, .. }, fresh) = (load(), fresh(&self.heard, now));
            let unheard = |siblings| unheard(siblings, self.lanes, fresh.clone().map(|(from, _)| from));
            let heard = self.heard.iter().map(|(_, at, report)| (*at, report.testimony, report.sent));
            let (mine, others) = (sent + offloaded, fresh.clone().count() + unheard(running));
            Load {
                own: sent - sent_to_callers,
                others: fresh.clone().map(|(_, report)| report.sent).sum::<Rate>()
                    + mine * unheard(active) as u64
                    + sent_to_callers
                    + offloaded,
                witnesses: needs_witnesses.then(|| self.witness.weigh(now, (mine, is_loss), heard, others)),
            }
        };
        self.has_news |= self.estimator.handle_feedback(now, feedback, load);
        self.has_news |=
            needs_witnesses && self.witness.note(now, self.estimator.is_suspicious(), self.reported);
        self.has_news || (self.estimator.is_suspicious() && !was_suspicious)
    }

    /// Undoes a rate cut for loss that is not yet confirmed, because a relay at either end may be
    /// the cause of the loss.
    pub fn excuse_loss(&mut self, now: Instant) {
        let before = self.estimator.share(now);
        self.estimator.excuse_loss(now, 0.0);
        self.has_news |= self.estimator.share(now) != before;
    }

    /// One of the link's trunks has lost datagrams for their length.
    pub fn note_black_hole(&mut self, now: Instant) -> bool {
        let before = self.estimator.share(now);
        self.estimator.note_black_hole(now);
        self.has_news |= self.estimator.share(now) != before;
        self.has_news
    }

    /// One of the link's trunks has fallen silent.
    pub fn note_silence(&mut self) {
        self.estimator.note_silence();
    }

    pub fn handle_report(&mut self, now: Instant, from: LaneId, report: Report) {
        self.estimator.adopt(now, report.estimate);
        self.is_asked |= report.wants_answer;
        let is_current = |other: LaneId| other.relay != from.relay || other.lane.count() == from.lane.count();
        self.heard.retain(|&(other, ..)| other != from && is_current(other));
        self.heard.push((from, now, report));
    }

    pub fn review(&mut self, now: Instant, situation: &Situation) -> Decision {
        self.heard
            .retain(|(from, ..)| from.relay == situation.me || situation.siblings.contains(&from.relay));
        let elapsed = now - std::mem::replace(&mut self.reviewed, now);
        // A rate that is not really sent proves nothing about the link.
        let strains =
            fresh(&self.heard, now).map(|(_, report)| report.is_strained).chain([situation.is_strained]);
        if strains.clone().filter(|&it| it).count() * FEW_STRAINED >= strains.count() {
            self.estimator.postpone_probing(now, elapsed);
        }
        let most = self.brake(now, situation);
        let has_overflowed = self.shed(now, situation);
        let report = self.report(now, situation);
        let rate = self.share(now, situation);
        let rate = most.map_or(rate, |most| rate.min(most));
        let probes = self.estimator.is_probing(now) && !self.brake.is_on() && !situation.is_strained;
        self.pace = (self.is_limited() || most.is_some()).then_some((rate, probes));
        match &self.offload {
            Some(offload) => {
                // The packets that it does carry have reservations too, and so their part of the rate.
                let all = self.own_load(now, 0.0).0.total();
                let headroom = (rate.0 as f64 / all.0.max(1) as f64).min(2.0);
                let rate =
                    rate.scaled(offload.share_left).max((all - offload.offered.total()).scaled(headroom));
                Decision { rate, probes: false, report, has_overflowed }
            }
            None => Decision { rate, probes, report, has_overflowed },
        }
    }

    /// Whether the link is taken to carry less than its configured capacity.
    pub fn is_limited(&self) -> bool {
        self.estimator.is_limited()
    }

    /// Whether a queue or loss has been seen that may be congestion.
    pub fn is_suspect(&self) -> bool {
        self.estimator.is_suspicious()
    }

    /// Whether that is loss.
    pub fn suspects_loss(&self) -> bool {
        self.estimator.suspects_loss()
    }

    /// While the link is limited: this gateway's rate, and whether it pads up to that.
    pub fn pace(&self) -> Option<(Rate, bool)> {
        self.pace
    }

    /// What the whole link is known to carry, while it is limited.
    pub fn limit(&self) -> Option<Rate> {
        self.is_limited().then_some(self.available)
    }

    /// The rate that the whole link is known to carry.
    pub fn available(&self) -> Rate {
        self.available
    }

    /// The rate of the offloaded media that counts as this gateway's.
    pub fn offloaded(&self) -> Rate {
        self.offload.as_ref().map_or(Rate::ZERO, |offload| offload.sent)
    }

    /// The shedding threshold to advertise in the link state.
    pub fn shed_percent(&self) -> u8 {
        if self.thinned_until.is_some() { 100 } else { self.shedding.percent() }
    }

    /// Whether this gateway sends little, so that a queue drains.
    pub fn is_braking(&self) -> bool {
        self.brake.overflow().is_some()
    }

    /// The threshold that this gateway applies itself. It is the higher while the link's queue is being drained.
    pub fn diverted_percent(&self) -> u8 {
        self.diverted
    }

    /// While the link is limited, the share of its available rate that this gateway's admitted calls need. One that
    /// sheds takes no new calls anyway, and its load against its configured capacity shows how badly it has failed.
    pub fn utilisation(&self, now: Instant) -> Option<f64> {
        let needed = || self.own_load(now, 0.0).0.total().0 as f64 / self.available.0.max(1) as f64;
        (self.is_limited() && self.shed_percent() == 0).then(needed)
    }

    /// The most that may be sent while a queue overflows. The estimate comes too late for that.
    fn brake(&mut self, now: Instant, situation: &Situation) -> Option<Rate> {
        self.thinned_until.take_if(|until| now >= *until || self.estimator.is_confirmed(now));
        let (was_on, load) = (self.brake.is_on(), situation.load);
        // A gateway that carries little has too few samples to see an overflow by itself.
        let (mut brake, mut backlog) = (std::mem::take(&mut self.brake), situation.backlog);
        let recent =
            self.heard.iter().filter(|(_, at, _)| now < *at + REPORT_LIFETIME && *at > brake.released);
        let theirs = recent.filter_map(|(.., report)| report.overflow).filter(|_| backlog.is_overdue);
        backlog.overflow = backlog.overflow.into_iter().chain(theirs).max_by_key(|it| it.is_deep);
        let stage = |brake: &Brake| brake.overflow().map(|it| it.is_deep);
        let before = stage(&brake);
        brake.review(now, backlog, || (load, self.own_load(now, load.overhead).0.total().min(load.sent)));
        self.has_news |= stage(&brake) != before;
        self.brake = brake;
        if self.brake.is_on() && !was_on {
            self.was_confirmed = self.estimator.is_confirmed(now);
            self.shedding.note_load(self.pressure(now, situation).offered);
        }
        // A slow host's brake is its own affair.
        let is_borne_out = self.is_overflow_borne_out(now);
        if let Some(overflow) = self.brake.overflow().filter(|_| is_borne_out) {
            self.thinned_until = Some(now + THINNED_FOR).filter(|_| overflow.is_deep).or(self.thinned_until);
            self.has_news |= self.estimator.note_overflow(now);
        }
        if self.brake.drained == now {
            self.has_news |= self.estimator.note_drained(now);
        }
        if let Some(own) = self.brake.measured(now).filter(|_| self.offload.is_none() && is_borne_out) {
            let heard = fresh(&self.heard, now);
            let unheard = unheard(situation.siblings.len(), self.lanes, heard.clone().map(|(from, _)| from));
            let pace = (own.0 as f64 / self.brake.sent_before.0.max(1) as f64).min(1.0);
            let others: Rate =
                heard.map(|(_, report)| report.delivered.unwrap_or(report.sent.scaled(pace))).sum();
            let rate = own * (1 + unheard as u64) + others;
            // A short queue gives a rough measurement, which is no reason to drop more audio than a first cut does.
            let audio = self.pressure(now, situation).offered.remaining(100, false).scaled(HEADROOM);
            let is_rough = !self.brake.was_deep() && self.is_limited() && !self.was_confirmed;
            let rate = if is_rough { rate.max(audio.min(self.available)) } else { rate };
            if !self.was_confirmed || self.brake.was_deep() || rate > self.available {
                self.has_news |= self.estimator.set_measured(self.brake.drained, rate);
            }
        }
        self.brake.most()
    }

    /// Whether half of the other gateways have answered, and don't say that all is well, if there are many.
    fn is_overflow_borne_out(&self, now: Instant) -> bool {
        let is_troubled = |(_, it): &(_, &Report)| {
            it.testimony != Testimony::Calm || it.overflow.is_some() || it.delivered.is_some()
        };
        let heard = fresh(&self.heard, now);
        let others =
            || heard.clone().count() + unheard(self.running, self.lanes, heard.clone().map(|(from, _)| from));
        !witness::are_needed(self.running + 1)
            || (heard.clone().filter(is_troubled).count() + 1) * 2 > others()
    }

    /// Sets both thresholds, and says whether the link has just overflowed.
    fn shed(&mut self, now: Instant, situation: &Situation) -> bool {
        let before = std::mem::replace(&mut self.available, self.estimator.available(now));
        if self.is_limited() {
            let pressure = self.pressure(now, situation);
            let is_first = now < *self.limited_since.get_or_insert(now) + FIRST_ESTIMATE;
            let drops_audio = !pressure.can_leave && pressure.offered.threshold(self.available, false) == 100;
            if drops_audio && self.brake.delivered(now).is_none() {
                self.estimator.hurry_probing(now, if is_first { SKIPPED_IF_FIRST } else { SKIPPED });
            }
            self.shedding.note_load(pressure.offered);
            if self.estimator.is_confirmed(now) {
                self.shedding.review(now, self.available, pressure);
            }
            let fits = pressure.offered.threshold(self.estimator.sending_rate(now), pressure.can_leave);
            let must_empty = pressure.can_leave && self.estimator.is_draining_deep_queue(now);
            self.diverted = if must_empty { 100 } else { fits.max(self.shedding.percent()) };
            let demand = self.shedding.demand(now, pressure.offered).total();
            self.enough = demand.scaled(HEADROOM).max(demand + LEAST_HEADROOM);
            self.has_news |= self.estimator.lift_limit(now, self.enough);
            if self.is_limited() {
                return self.available < before.min(pressure.offered.total()).scaled(OVERFLOW);
            }
        }
        self.limited_since = None;
        if !self.brake.is_on() {
            (self.shedding, self.diverted) = Default::default();
        }
        false
    }

    /// The load of all the gateways. Siblings that have not reported yet are taken to have as much as this one.
    /// But one that is unheard when the link has long been limited has only just come back, and carries nothing.
    fn pressure(&self, now: Instant, situation: &Situation) -> Pressure {
        let own = self.own_load(now, situation.load.overhead);
        let theirs =
            fresh(&self.heard, now).filter_map(|(from, report)| Some((from, *report.load.as_deref()?)));
        let unheard = unheard(situation.siblings.len(), self.lanes, theirs.clone().map(|(from, _)| from));
        let is_new = self.limited_since.is_none_or(|since| now < since + REPORT_LIFETIME);
        let guessed = std::iter::repeat_n(own, if is_new { unheard } else { 0 });
        let all = theirs.map(|(_, load)| load).chain(guessed);
        let (offered, stuck) = all.fold(own, |sum, one| (sum.0.plus(one.0), sum.1 + one.1));
        Pressure { offered, stuck, can_leave: situation.can_leave }
    }

    fn own_load(&self, now: Instant, overhead: f32) -> (Offered, Rate) {
        let on_the_wire = |meter: &Meter<250>| meter.rate(now).scaled(f64::from(1.0 + overhead));
        let [audio, video] = self
            .offered
            .each_ref()
            .map(|bands| bands.each_ref().map(|band| (on_the_wire(band).0 / 1_000) as u32));
        let offloaded = self.offload.as_ref().map(|offload| offload.offered).unwrap_or_default();
        (Offered { audio, video }.plus(offloaded), on_the_wire(&self.stuck))
    }

    fn share(&mut self, now: Instant, situation: &Situation) -> Rate {
        let theirs =
            std::array::from_fn(|class| self.heard.iter().map(|(.., report)| report.needs[class]).sum());
        let rate = self.estimator.sending_rate(now).min(self.enough.max(self.available)).scaled(FILL);
        let mine = self.declared.needs(situation.acknowledged);
        shares::share(rate, mine, theirs, (situation.siblings.len() + 1) * usize::from(self.lanes))
    }

    /// A report, if one is due.
    fn report(&mut self, now: Instant, situation: &Situation) -> Option<Report> {
        let &Situation { load, siblings, .. } = situation;
        let is_short = situation.queued_bytes > self.share(now, situation).bytes_in(SHORT);
        let wants_answer = self.has_news || is_short || self.estimator.is_suspicious();
        let is_wanted = wants_answer
            || self.is_asked
            || ((self.is_limited() || self.is_braking()) && now >= self.reported + REPORT_INTERVAL);
        let relays_told = siblings.len() as u64 + u64::from(self.lanes > 1);
        let may_report = self.declared.is_confirmed() && now >= self.reported + REPORT_SPACING * relays_told;
        if !(self.has_news || (is_wanted && may_report)) {
            return None;
        }
        let is_alert = self.is_limited()
            || self.estimator.is_suspicious()
            || (self.is_asked
                && fresh(&self.heard, now).any(|(_, report)| report.wants_answer && report.load.is_some()));
        (self.reported, self.has_news, self.is_asked) = (now, false, false);
        self.declared.declare(now, load.needs);
        Some(Report {
            needs: load.needs,
            sent: self.brake.load_before().unwrap_or(load).sent + self.offloaded(),
            estimate: self.estimator.share(now),
            load: is_alert.then(|| Box::new(self.own_load(now, load.overhead))),
            wants_answer,
            delivered: self.brake.delivered(now),
            overflow: situation.backlog.overflow.filter(|_| self.is_braking()),
            is_strained: situation.is_strained,
            testimony: self.witness.testimony(now),
        })
    }
}

fn fresh(
    heard: &[(LaneId, Instant, Report)],
    now: Instant,
) -> impl Iterator<Item = (LaneId, &Report)> + Clone {
    heard
        .iter()
        .filter(move |(_, at, _)| now < *at + REPORT_LIFETIME)
        .map(|(from, _, report)| (*from, report))
}

/// How much of this relay and of so many `siblings` has not been `heard` from, counted in lanes of this one's size.
fn unheard(siblings: usize, lanes: u8, heard: impl Iterator<Item = LaneId>) -> usize {
    let relays_heard: f64 = heard.map(|from| 1.0 / f64::from(from.lane.count())).sum();
    ((siblings as f64 + 1.0 - relays_heard) * f64::from(lanes) - 1.0).round() as usize
}

/// The offloaded media on one link that counts as one gateway's. It adds to the link's load like any other.
#[derive(Clone, Copy, Debug)]
pub struct Offload {
    /// The offered load, including what is then sent round the link.
    pub offered: routing::Offered,
    /// What is sent.
    pub sent: Rate,
    /// The share of the gateway's rate that is left to its scheduler.
    pub share_left: f64,
}

#[cfg(test)]
mod tests;
