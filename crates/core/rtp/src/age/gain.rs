//! By how much a stream's clock is fast. Timestamps that gain would hide a queue that grows no faster.

use wire::Span;

/// The gain is measured between the quickest packets of periods of this length, so that jitter does not count.
const PERIOD: Span = Span::from_millis(750);

/// A clock is fast if it has gained in so many periods in a row. A sender that catches up does so at once.
const RUN: usize = 3;

/// A lesser gain, in parts per million, can't be told from jitter so soon.
const LEAST: u64 = 5_000;

/// What one stream's timestamps have gained on the time of their arrival.
#[derive(Clone, Default)]
pub struct Gain {
    /// The gain that counts, in parts per million, and those of the latest periods.
    pace: u64,
    recent: [u64; RUN],
    /// The length of this period so far, and whether a queue may have drained in it.
    period: (Span, bool),
    lead: Lead,
    /// The queue that there must be, if the clock has kept that pace.
    hidden: Span,
}

/// The lead in µs over the last period's quickest packet: of the newest packet, and of this period's quickest.
#[derive(Clone, Copy)]
pub struct Lead {
    newest: i64,
    best: i64,
}

impl Default for Lead {
    fn default() -> Self {
        Self { newest: 0, best: i64::MIN }
    }
}

impl Lead {
    /// Notes a packet whose timestamp has `counted` so much in the `interval` since the last.
    #[inline]
    pub fn on_packet(&mut self, counted: Span, interval: Span) {
        self.newest += counted.0.cast_signed() - interval.0.cast_signed();
        self.best = self.best.max(self.newest);
    }
}

impl Gain {
    /// Its lead, and for how long packets will change nothing else, unless the clock is fast.
    pub fn steady(&self) -> Option<(Lead, Span)> {
        (self.pace == 0).then(|| (self.lead, PERIOD - self.period.0))
    }

    /// How much of the time that timestamps have `counted` has really passed.
    pub fn correct(&self, counted: Span) -> Span {
        Span(counted.0.saturating_mul(1_000_000) / (1_000_000 + self.pace))
    }

    /// Notes a packet whose timestamp has `counted` so much in the `interval` since one that had this `wait`.
    pub fn on_packet(&mut self, counted: Span, interval: Span, wait: Span) {
        let mut lead = self.lead;
        lead.on_packet(counted, interval);
        self.on_lead(lead, interval, wait);
    }

    /// Takes its `lead` after an `interval`, which began with a packet that had this `wait`.
    pub fn on_lead(&mut self, lead: Lead, interval: Span, wait: Span) {
        self.lead = lead;
        self.period = (self.period.0 + interval, self.period.1 || wait >= super::NOTABLE);
        if self.period.0 < PERIOD {
            return;
        }
        let (time, may_have_drained) = std::mem::take(&mut self.period);
        let gained = Span(lead.best.try_into().unwrap_or(0));
        self.lead = Lead { newest: lead.newest - lead.best, ..Lead::default() };
        self.hidden = self.hidden + time * self.pace / 1_000_000 - gained;
        self.recent.rotate_right(1);
        self.recent[0] = if may_have_drained { 0 } else { gained.min(time).0 * 1_000_000 / time.0 };
        let mut paces = self.recent;
        paces.sort_unstable();
        if paces[0] >= LEAST && paces[0] >= self.pace - self.pace / 10 {
            self.pace = paces[RUN / 2];
        }
    }

    /// Takes the `queue` that an echo has met. If that is too short, the clock has stopped gaining.
    pub fn on_echo(&mut self, queue: Span) {
        if queue < self.hidden / 2 {
            (self.pace, self.hidden) = (0, Span::ZERO);
        }
    }
}
