//! Sends fragments directly to the other party, retransmits them, and detects when that does not work.

use wire::{Instant, Span};

use super::outgoing::Outgoing;
use crate::backoff::Backoff;
use crate::control::fragment::{MAX_TEXT, MessageFragment};
use crate::control::slot::Slot;

/// The RTT assumed before one is measured: about one and a half ocean crossings.
const FIRST_ROUND_TRIP: Span = Span::from_millis(250);

/// The cap on RTT samples. No path that carries media takes longer, so a longer wait means a loss.
const LONGEST_ROUND_TRIP: Span = Span::from_millis(800);

/// Added to two RTTs to give the retransmission timeout. It allows for the receiver's disk and scheduler.
const SLACK: Span = Span::from_millis(60);

/// The longest retransmission timeout.
const LONGEST_PAUSE: Span = Span::from_secs(2);

/// Fragments retransmitted after a timeout: enough to get a receipt if the path works again, and few enough to leave
/// the rate limit to the mailbox.
const FRAGMENTS_WHILE_STALLED: u64 = 4;

/// How long a receiver may take to record a stored message: a few tries at a cell on three continents.
const LONGEST_WRITE: Span = Span::from_secs(5);

/// A go-back-N sender. Each hop repairs its own losses, so end-to-end loss comes in long runs.
pub struct Direct {
    /// Fragments up to this one have been sent.
    position: u64,
    /// The receiver says that fragments up to this one have arrived.
    arrived: u64,
    round_trip: Option<Span>,
    /// The fragment that is being timed for an RTT sample, and when it was sent.
    timed: Option<(u64, Instant)>,
    overdue: Backoff,
    /// While a receipt is overdue: the last fragment to be tried meanwhile.
    stalled: Option<u64>,
    /// The slot that the receiver last waited to record, and until when that explains an overdue receipt.
    recording: (Slot, Instant),
}

impl Direct {
    pub fn new() -> Self {
        let overdue = Backoff::starting(Instant::NEVER);
        let recording = Default::default();
        Self { position: 0, arrived: 0, round_trip: None, timed: None, overdue, stalled: None, recording }
    }

    /// Notes that the receiver has the next message, and waits for its record to pass the stored one in `slot`.
    pub fn handle_recording(&mut self, now: Instant, slot: Slot) {
        if slot > self.recording.0 {
            self.recording = (slot, now + LONGEST_WRITE);
        }
    }

    /// Whether the receiver is working through stored messages. If more were stored for that, it might never catch up.
    pub fn is_receiver_recording(&self, now: Instant) -> bool {
        now < self.recording.1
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

    /// Takes as many waiting fragments as fit in one note.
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
            self.overdue = Backoff::starting(now + self.timeout());
        }
        fragments
    }

    /// Handles a receipt: fragments up to `arrived` have arrived, and `delivered` tells whether the cursor advanced.
    pub fn handle_progress(&mut self, now: Instant, stream: &Outgoing, arrived: u64, delivered: bool) {
        if let Some((_, sent)) = self.timed.take_if(|&mut (number, _)| arrived >= number) {
            let sample = (now - sent).min(LONGEST_ROUND_TRIP);
            self.round_trip = Some(self.round_trip.map_or(sample, |mean| (mean * 3 + sample) / 4));
        }
        // `arrived` goes back if the receiver restarted.
        let advanced = std::mem::replace(&mut self.arrived, arrived) < arrived;
        if advanced || delivered {
            self.position = self.position.max(arrived);
            let waiting = self.position > stream.delivered.number;
            self.overdue = Backoff::starting(if waiting { now + self.timeout() } else { Instant::NEVER });
            self.stalled = None;
        }
    }

    /// Starts again from the first fragment without a receipt, because the other party has become reachable.
    pub fn restart(&mut self) {
        *self = Self { round_trip: self.round_trip, ..Self::new() };
    }

    /// Runs the timer.
    pub fn advance(&mut self, now: Instant, stream: &Outgoing) {
        if self.overdue.is_due(now) {
            self.overdue.tried(now, [self.timeout(), LONGEST_PAUSE]);
            // If all have arrived then the receipt was lost, and retransmitting one fragment will get another.
            self.position = self.arrived.min(stream.released().saturating_sub(1));
            self.stalled = Some(self.position.max(stream.first() - 1) + FRAGMENTS_WHILE_STALLED);
        }
    }

    fn timeout(&self) -> Span {
        self.round_trip.unwrap_or(FIRST_ROUND_TRIP) * 2 + SLACK
    }
}
