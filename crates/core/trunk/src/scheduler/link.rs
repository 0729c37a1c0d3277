//! One link's part of the scheduler: its shaper, a queue for each class, and meters of its load.

use wire::{Bucket, Instant, Rate, Span, TrafficClass};

use super::fair_queue::FairQueue;
use super::shaper::Shaper;
use crate::measure::Meter;

const CLASSES: usize = TrafficClass::ALL.len();

/// Control messages have priority for one part in this many of a link. Beyond that they share the audio class.
const CONTROL_SHARE: u64 = 4;
const CONTROL_BURST: Span = Span::from_millis(500);

/// Probes are sent whatever the queues hold, so they may take only one part in so many of a trunk's share of its link.
const PROBE_SHARE: u64 = 12;
const PROBE_BITS: u64 = 600;
const LONGEST_PROBE_SPACING: Span = Span::from_millis(500);

/// A link needs the rate that would clear its queues in this time, on top of what is arriving.
const CLEARING_TIME: Span = Span::from_millis(50);

/// The recent offered load on a link.
#[derive(Clone, Copy, Debug, Default)]
pub struct LinkLoad {
    /// The rate that each class needs, highest class first.
    pub needs: [Rate; CLASSES],
    /// Everything that was sent, with headers, repair and padding.
    pub sent: Rate,
    /// The part of that which went to callers.
    pub sent_to_callers: Rate,
    /// The bytes of datagram headers and acknowledgements for each byte of payload.
    pub overhead: f32,
}

#[derive(Default)]
pub struct Link {
    pub shaper: Shaper,
    /// The link's shaper had capacity at its last turn.
    pub is_being_served: bool,
    /// Most links never have to queue anything.
    queues: Option<Box<[FairQueue; CLASSES]>>,
    pub rate: Option<Rate>,
    /// The one-way delay. A packet that leaves less than this before its deadline comes too late.
    pub delay: Span,
    pub probe_spacing: Span,
    /// Video and all below it wait, whatever the shaper allows.
    pub holds_video: bool,
    control: Bucket,
    acknowledgements: Bucket,
    offered: [Meter<50>; CLASSES],
    pub sent: Meter<100>,
    pub sent_to_callers: Meter<100>,
    pub payload: Meter<200>,
    pub overhead: Meter<200>,
}

impl Link {
    pub fn set_rate(&mut self, now: Instant, rate: Rate) {
        self.rate = Some(rate);
        self.shaper.set_rate(now, rate);
    }

    /// Whether it takes packets of this `class` now.
    pub fn is_open_to(&self, class: TrafficClass) -> bool {
        !self.holds_video || class < TrafficClass::Video
    }

    pub fn space_probes(&mut self, rate: Rate) {
        self.probe_spacing =
            Span(PROBE_BITS * PROBE_SHARE * 1_000_000 / rate.0.max(1)).min(LONGEST_PROBE_SPACING);
    }

    /// Counts offered bytes, and returns their class. Control traffic over its cap is demoted to audio.
    pub fn offer(&mut self, now: Instant, class: TrafficClass, bytes: usize) -> TrafficClass {
        let is_over_cap = class == TrafficClass::Control
            && self
                .rate
                .is_some_and(|rate| !self.control.take(now, bytes, rate / CONTROL_SHARE, CONTROL_BURST));
        let class = if is_over_cap { TrafficClass::Audio } else { class };
        self.note_offered(now, class, bytes);
        class
    }

    /// Whether to charge the link for a bare acknowledgement or probe. These are always sent, but are charged only up
    /// to their share, so that they can't starve audio.
    pub fn charges_for_bare(&mut self, now: Instant, bytes: usize) -> bool {
        self.rate
            .is_none_or(|rate| self.acknowledgements.take(now, bytes, rate / CONTROL_SHARE, CLEARING_TIME))
    }

    pub fn note_offered(&mut self, now: Instant, class: TrafficClass, bytes: usize) {
        self.offered[class as usize].add(now, bytes);
    }

    pub fn queue(&mut self, class: TrafficClass) -> &mut FairQueue {
        &mut self.queues.get_or_insert_default()[class as usize]
    }

    /// The highest class that has packets waiting.
    pub fn first_waiting(&self) -> Option<TrafficClass> {
        let queues = self.queues.as_deref()?;
        TrafficClass::ALL.into_iter().find(|&class| !queues[class as usize].is_empty())
    }

    /// Frees the queues, if nothing waits in them.
    pub fn release_if_idle(&mut self, now: Instant) -> bool {
        let is_idle = self.first_waiting().is_none();
        if is_idle {
            self.queues = None;
            self.shaper.set_backlogged(now, false);
        }
        is_idle
    }

    pub fn queued_bytes(&self) -> u64 {
        self.queues.iter().flat_map(|queues| queues.iter()).map(|queue| queue.bytes() as u64).sum()
    }

    pub fn load(&self, now: Instant) -> LinkLoad {
        let waiting = |class: usize| self.queues.as_ref().map_or(0, |queues| queues[class].bytes());
        let need =
            |class: usize| self.offered[class].rate(now) + Rate::of(waiting(class) as u64, CLEARING_TIME);
        LinkLoad {
            needs: std::array::from_fn(need),
            sent: self.sent.rate(now),
            sent_to_callers: self.sent_to_callers.rate(now),
            overhead: (self.overhead.rate(now).0 as f32 / self.payload.rate(now).0.max(1) as f32).min(1.0),
        }
    }
}
