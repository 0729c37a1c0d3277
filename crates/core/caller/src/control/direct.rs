//! Sending fragments straight to the other party, and noticing when that does not work.

use wire::{Instant, Span};

use super::fragment::{MAX_TEXT, MessageFragment};
use super::outgoing::Outgoing;
use crate::backoff::Backoff;

/// The round trip assumed before one is measured: that of an ocean and a half.
const FIRST_ROUND_TRIP: Span = Span::from_millis(250);

/// No path that carries media takes longer, so a longer wait was a loss and not a round trip.
const LONGEST_ROUND_TRIP: Span = Span::from_millis(800);

/// Added to two round trips before a receipt is overdue, for the receiver's disk and scheduler.
const SLACK: Span = Span::from_millis(60);

/// The longest pause between resends.
const LONGEST_PAUSE: Span = Span::from_secs(2);

/// Enough to draw a receipt if the way is open again, and few enough to leave the pace to the mailbox.
const FRAGMENTS_WHILE_STALLED: u64 = 4;

/// Go-back-N. Each hop repairs its own losses, so what is lost from end to end is lost in long runs.
pub struct Direct {
    /// Fragments up to this one are on their way.
    position: u64,
    /// The receiver says that fragments up to this one have arrived.
    arrived: u64,
    round_trip: Option<Span>,
    /// The fragment that is being timed, and when it left.
    timed: Option<(u64, Instant)>,
    overdue: Backoff,
    /// While a receipt is overdue: the last fragment to be tried meanwhile.
    stalled: Option<u64>,
}

impl Direct {
    pub fn new() -> Self {
        let overdue = Backoff::starting(Instant::NEVER);
        Self { position: 0, arrived: 0, round_trip: None, timed: None, overdue, stalled: None }
    }

    /// Whether a receipt is overdue.
    pub fn is_stalled(&self) -> bool {
        self.stalled.is_some()
    }

    /// The last fragment that may be sent.
    pub fn limit(&self) -> u64 {
        self.stalled.unwrap_or(u64::MAX)
    }

    pub fn deadline(&self) -> Instant {
        self.overdue.at
    }

    /// Whether any fragment up to `limit` is waiting to leave.
    pub fn has_fragments(&self, stream: &Outgoing, limit: u64) -> bool {
        self.position.max(stream.first() - 1) < limit
    }

    /// As many of those as fit in one note.
    pub fn take_fragments(&mut self, now: Instant, stream: &Outgoing, limit: u64) -> Vec<MessageFragment> {
        let mut fragments: Vec<MessageFragment> = Vec::new();
        let mut size = 0;
        for fragment in stream.after(self.position).map(|pending| &pending.fragment) {
            size += fragment.size();
            if fragment.number > limit || size > MAX_TEXT && !fragments.is_empty() {
                break;
            }
            self.position = fragment.number;
            fragments.push(fragment.clone());
        }
        if self.overdue.at == Instant::NEVER && !fragments.is_empty() {
            self.timed = Some((self.position, now));
            self.overdue = Backoff::starting(now + self.patience());
        }
        fragments
    }

    /// The receiver says how far fragments have `arrived`; `delivered` is whether its receipt was news.
    pub fn handle_progress(&mut self, now: Instant, stream: &Outgoing, arrived: u64, delivered: bool) {
        if let Some((_, sent)) = self.timed.take_if(|&mut (number, _)| arrived >= number) {
            let sample = (now - sent).min(LONGEST_ROUND_TRIP);
            self.round_trip = Some(self.round_trip.map_or(sample, |mean| (mean * 3 + sample) / 4));
        }
        // It goes back if the receiver restarted.
        let advanced = std::mem::replace(&mut self.arrived, arrived) < arrived;
        if advanced || delivered {
            self.position = self.position.max(arrived);
            let waiting = self.position > stream.delivered.number;
            self.overdue = Backoff::starting(if waiting { now + self.patience() } else { Instant::NEVER });
            self.stalled = None;
        }
    }

    /// The way to the other party has just opened: start again from what it has.
    pub fn restart(&mut self) {
        *self = Self { round_trip: self.round_trip, ..Self::new() };
    }

    /// Runs the timer.
    pub fn advance(&mut self, now: Instant, stream: &Outgoing) {
        if self.overdue.is_due(now) {
            self.overdue.tried(now, [self.patience(), LONGEST_PAUSE]);
            // If all have arrived it is the receipt that was lost, and one fragment will draw another.
            self.position = self.arrived.min(stream.saved.saturating_sub(1));
            self.stalled = Some(self.position.max(stream.first() - 1) + FRAGMENTS_WHILE_STALLED);
        }
    }

    fn patience(&self) -> Span {
        self.round_trip.unwrap_or(FIRST_ROUND_TRIP) * 2 + SLACK
    }
}
