//! One link out of this site, as one relay sees it.

use routing::Gateways;
use trunk::{Health, Quality};
use wire::{Instant, Rate, RelayId, SiteId, Span};

use super::Bandwidth;
use super::brake::{Backlog, STEP};
use super::round_robin::RoundRobin;
use crate::layout::LinkLayout;
use crate::load::LoadReport;
use crate::neighbours::{Neighbours, Tier};
use crate::view::{Cached, View};

/// How many different detours a link's traffic is spread over.
pub const DETOURS: usize = 4;

/// How long substitutes stay once the listed gateways run, in which the far end's next hello reaches those.
const HANDOVER: Span = Span::from_secs(5);

/// How long a substitute dials each group of the far site's relays, while it knows of none that runs.
const GUESS: Span = Span::from_secs(2);

/// An acknowledgement that is this much later than the RTT is overdue.
const OVERDUE: Span = Span::from_millis(30);

/// Video waits for one that is this much later than usual. What is usual grows by one part in so many of the time.
const UNUSUAL: Span = Span::from_millis(25);
const SCATTER_GROWTH: u64 = 8;

#[derive(Default)]
pub struct Link {
    pub near: Gateways,
    pub far: Gateways,
    /// How many of the near gateways, and of the far, are substitutes. They come last.
    substitutes: [usize; 2],
    /// Since when this relay has been a substitute that knows of no running relay at the far end.
    stranded_since: Option<Instant>,
    pub capacity: Rate,
    /// How many lanes this relay has.
    lanes: u8,
    /// The bandwidth that each far gateway can reserve, if all relays of the far site are gateways.
    pub(super) far_capacity: Rate,
    /// Whether this relay is one of its gateways.
    pub is_served: bool,
    /// Created on first use, since most links of a large network never carry a call.
    pub bandwidth: Option<Box<Bandwidth>>,
    pub onset: super::onset::Onset,
    pub spare: super::spare::Spare,
    pub lost: super::lost::LostGateways,
    pub(super) choice: Choice,
    pub(super) doubted_since: Option<Instant>,
    /// When video should next make it check whether acknowledgements are overdue.
    pub(super) next_check: Instant,
    /// How late acknowledgements usually come, and when that was worked out.
    scatter: (Span, Instant),
    pub(super) detours: Option<Box<[Cached; DETOURS]>>,
}

impl Link {
    pub(super) fn follow(
        &mut self,
        view: &View,
        LinkLayout { near, far, capacity, far_capacity }: LinkLayout,
    ) {
        (self.near, self.far, self.capacity) = (near, far, capacity);
        (self.lanes, self.substitutes) = (view.lane.count(), [0; 2]);
        self.far_capacity = far_capacity.unwrap_or_default();
        self.bandwidth.iter_mut().for_each(|bandwidth| bandwidth.set_capacity(capacity));
    }

    /// Adds substitutes for the gateways that are listed but have never run, or have all stopped, and works out
    /// whether this relay serves the link. Returns whether anything has changed.
    pub(super) fn review_gateways(
        &mut self,
        now: Instant,
        view: &View,
        far: SiteId,
        neighbours: &Neighbours,
    ) -> bool {
        let (me, mut has_changed, mut is_substitute) = (view.me, false, false);
        for (gateways, other, end) in [(&mut self.near, far, 0), (&mut self.far, me.site, 1)] {
            let before = gateways.ranked.split_off(gateways.ranked.len() - self.substitutes[end]);
            let wait = if before.is_empty() { Span::ZERO } else { HANDOVER };
            let has_stopped =
                |&it: &RelayId| neighbours.health(it) == Health::Down || neighbours.is_leaving(now, it);
            // A relay that hears no sibling may be the one that is cut off.
            let all_stopped = gateways.ranked.iter().all(has_stopped)
                && (!before.is_empty()
                    || neighbours.siblings.iter().any(|&it| neighbours.health(it) < Health::Down)
                    || end == 1);
            let has_run =
                |it| it == me || neighbours.endpoint.up_since(it).is_some_and(|since| now >= since + wait);
            let is_running = |it| !has_stopped(&it);
            let is_needed =
                if end == 0 { now >= neighbours.started + view.time_to_connect() } else { self.is_served };
            let mut substitutes = if is_needed {
                gateways.substitutes(&view.directory, other, |it| !all_stopped && has_run(it), is_running)
            } else {
                Vec::new()
            };
            // Substitutes dial the far end's listed gateways. If both ends have lost those, they must look for each other.
            if end == 1 {
                let is_stranded = is_substitute && all_stopped && substitutes.is_empty();
                self.stranded_since = is_stranded.then(|| self.stranded_since.unwrap_or(now));
                if let Some(since) = self.stranded_since {
                    substitutes =
                        gateways.guesses(&view.directory, other, ((now - since).0 / GUESS.0) as usize);
                }
            }
            is_substitute = substitutes.contains(&me);
            (self.substitutes[end], has_changed) = (substitutes.len(), has_changed || substitutes != before);
            gateways.ranked.extend(substitutes);
            if end == 0 {
                self.is_served = gateways.ranked.contains(&me);
            }
        }
        self.is_served &= !self.far.ranked.is_empty();
        self.bandwidth.take_if(|_| !self.is_served);
        has_changed
    }

    pub(super) fn siblings(&self) -> &[RelayId] {
        &self.choice.siblings
    }

    /// How many of the siblings are carrying a part of its traffic.
    pub fn active_siblings(&self) -> usize {
        self.choice.near.len().saturating_sub(1)
    }

    /// How many of them should be, and have not been down for long.
    pub(super) fn running_siblings(&self) -> usize {
        self.choice.running.saturating_sub(1)
    }

    /// Its bandwidth, if this relay is one of its gateways.
    pub fn bandwidth(&mut self) -> Option<&mut Bandwidth> {
        let new = || Box::new(Bandwidth::new(self.capacity, self.lanes));
        self.is_served.then(|| &mut **self.bandwidth.get_or_insert_with(new))
    }

    /// Whether every change on it is followed at once. In a fleet of many sites, only a link that has carried calls is.
    pub fn is_watched(&self, view: &View) -> bool {
        self.bandwidth.is_some() || view.idle_review() == Span::ZERO
    }

    /// Whether it is taken to carry less than its configured capacity.
    pub fn is_limited(&self) -> bool {
        self.bandwidth.as_ref().is_some_and(|bandwidth| bandwidth.is_limited())
    }

    /// How far it has fallen behind. A queue at one far gateway is not the link's, so an acknowledgement on any trunk
    /// answers for all that was sent before, and an overflow counts only if most of what is sent is overdue.
    pub(super) fn backlog(&mut self, now: Instant, neighbours: &Neighbours) -> Backlog {
        let trunks: Vec<_> = trunks(&self.far, neighbours).collect();
        let latest = |of: fn(&Quality) -> Instant| trunks.iter().map(of).max().unwrap_or_default();
        let (heard, promptly) = (latest(|it| it.heard), latest(|it| it.heard_promptly));
        let confirmed = latest(|it| it.confirmed);
        let scatter = trunks.iter().filter(|it| it.confirmed == confirmed).map(|it| it.scatter).max();
        let most = self.scatter.0 + (now - self.scatter.1) / SCATTER_GROWTH;
        self.scatter = (scatter.unwrap_or_default().min(most), now);
        let released = self.bandwidth.as_ref().map_or(Instant(0), |it| it.brake.released);
        let waited = |trunk: &Quality| now - trunk.awaited.max(confirmed).max(released);
        let overdue = trunks.iter().filter(|it| now - it.awaited > it.rtt + OVERDUE).map(|it| it.sent);
        let is_shared = overdue.sum::<Rate>() * 2 > trunks.iter().map(|it| it.sent).sum();
        let overflows = trunks.iter().filter_map(|it| it.overflow).filter(|it| it.rose > released);
        let is_slow = |trunk: &Quality| trunk.confirmed == confirmed && trunk.last_rtt >= trunk.rtt + STEP;
        let unusual = trunks.iter().map(|it| waited(it) - (it.rtt + it.ack_delay + self.scatter.0));
        let unusual = unusual.max().unwrap_or_default();
        let waiting = trunks.iter().filter(|it| now - it.awaited > it.rtt + it.ack_delay + STEP);
        Backlog {
            overdue: trunks.iter().map(|it| waited(it) - it.rtt).max().unwrap_or_default(),
            // The replays for a silent gateway must not get ahead of the brake.
            is_overdue: unusual > if self.doubted_since.is_some() { UNUSUAL / 3 } else { UNUSUAL },
            is_prompt: unusual <= UNUSUAL / 3 && heard - promptly < OVERDUE + self.scatter.0,
            in_flight: trunks.iter().map(|it| u64::from(it.in_flight)).sum(),
            rtt: trunks.iter().map(|it| it.rtt).min().unwrap_or_default(),
            inbound: (heard - promptly >= OVERDUE).then_some(now - promptly),
            is_the_links: self.is_cut()
                || waiting.count() > 1
                || heard - promptly >= STEP
                || trunks.iter().any(is_slow),
            heard,
            confirmed,
            overflow: overflows.max_by_key(|it| it.is_deep).filter(|_| is_shared || self.is_braking()),
        }
    }

    /// A relay that is over half full has no room for copies, and may be where the packets are lost or held up.
    pub(super) fn has_room_for_copies(&self, now: Instant, neighbours: &Neighbours, own: LoadReport) -> bool {
        !self.far.ranked.iter().map(|&it| neighbours.load_of(now, it)).chain([own]).any(LoadReport::is_busy)
    }

    /// Whether a queue is growing on it, either way.
    pub fn is_delay_rising(&self, neighbours: &Neighbours) -> bool {
        trunks(&self.far, neighbours).any(|trunk| trunk.is_delay_rising)
    }

    /// Whether there is any sign of a queue on it, even one late datagram.
    pub fn has_queue(&self, now: Instant, neighbours: &Neighbours) -> bool {
        let latest = trunks(&self.far, neighbours).max_by_key(|it| it.heard);
        let is_late = |it: Quality| it.heard - it.heard_promptly >= STEP + self.scatter.0;
        self.is_behind_a_queue(now) || self.is_delay_rising(neighbours) || latest.is_some_and(is_late)
    }

    /// Whether its trunks are silent for a queue, if they are.
    pub fn is_behind_a_queue(&self, now: Instant) -> bool {
        self.bandwidth.as_ref().is_some_and(|bandwidth| {
            bandwidth.brake.is_for_a_queue() || bandwidth.brake.measured(now).is_some()
        })
    }

    /// Whether this gateway sends it little, so that its queue drains.
    pub fn is_braking(&self) -> bool {
        self.bandwidth.as_ref().is_some_and(|bandwidth| bandwidth.is_braking())
    }

    /// Whether this gateway sends the calls in this hash `bucket` round it.
    pub fn diverts(&self, bucket: u8) -> bool {
        self.bandwidth.as_ref().is_some_and(|bandwidth| bucket < bandwidth.diverted_percent())
    }
}

/// The trunks to the `far` gateways that have a session.
pub(super) fn trunks(far: &Gateways, neighbours: &Neighbours) -> impl Iterator<Item = Quality> + Clone {
    far.ranked.iter().filter_map(|&far| neighbours.quality(far))
}

/// The gateways in use, cached so that forwarding a packet reads no trunk's state.
#[derive(Default)]
pub(super) struct Choice {
    pub(super) until: Instant,
    pub near: Vec<RelayId>,
    pub(super) far: Vec<RelayId>,
    /// Far gateways that are healthy enough to be sent the packets addressed to them.
    pub(super) sound: Vec<RelayId>,
    pub far_tier: Tier,
    /// The hop is long, and the far gateways are able to pass braided packets on to each other.
    pub(super) is_braided: bool,
    pub(super) round_robin: RoundRobin,
    /// When the last far gateway was, or will be, declared dead.
    pub cut_at: Option<Instant>,
    /// The other gateways at this end, except those that have been declared dead.
    pub siblings: Vec<RelayId>,
    /// How many of the gateways in use at this end are not down.
    pub(super) running: usize,
    /// This relay's place among the near gateways, if each of them keeps to one far gateway.
    pub(super) partner: Option<usize>,
}
