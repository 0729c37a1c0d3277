//! An election's timer table.

use wire::Instant;

use super::TURN;

/// A timer that wakes the session when it is due.
#[derive(Clone, Copy)]
pub(super) enum Timer {
    /// Send the next offer.
    Offer,
    /// This candidate's turn in the succession has come.
    Turn,
    /// See whether the party can still be reached. If it is away, also measure the RTT, and see whether it can go home.
    Party,
    /// Repeat the bid. An edge bids too, for a party that does not send to it yet.
    Bid,
    /// The party has had time to move to its new edge.
    Linger,
    /// Stop carrying the media of a party that has another edge, unless it still sends here.
    Detach,
    /// Ask for a fresh ticket.
    Ticket,
    /// Forget a party that was refused.
    Refusal,
}

impl Timer {
    pub(super) const ALL: [Self; 8] = [
        Self::Offer,
        Self::Turn,
        Self::Party,
        Self::Bid,
        Self::Linger,
        Self::Detach,
        Self::Ticket,
        Self::Refusal,
    ];
}

/// A timer that only runs out. Nothing needs doing when it does.
#[derive(Clone, Copy)]
pub(super) enum Period {
    /// The current bid may be repeated.
    Bid,
    /// A former edge may carry the media of a party that does not follow the new one.
    Carrying,
    /// A new call's handshake may wait for a successor.
    HandshakeHold,
    /// The relay wants the party moved to the sibling that it prefers.
    Preference,
    /// The party's home site is known to have no place for the call.
    StayAway,
    /// The edge has lately said that the party is silent.
    Absence,
    /// No check makes the edge repeat its lead.
    AfterCheck,
    /// Nor does the party's page.
    AfterPage,
    /// The edge does not look for a rival again.
    AfterSearch,
    /// It reminds no other candidate.
    AfterReminder,
    /// It does not warn of the party's absence again.
    AfterWarning,
    /// A candidate does not ask the edge again about media that came here.
    AfterQuestion,
}

#[derive(Default)]
#[repr(C)]
pub(super) struct Timers {
    /// The earliest of `due`, which is asked for after every packet.
    next: Option<Instant>,
    due: [Option<Instant>; Timer::ALL.len()],
    ends: [Instant; Period::AfterQuestion as usize + 1],
}

impl Timers {
    /// Setting one needs only so many of its first bytes.
    pub const USUAL_BYTES: usize = std::mem::offset_of!(Self, ends);

    /// The earliest of all but one `timer`.
    pub fn deadline_without(&self, timer: Timer) -> Instant {
        let others = self.due.into_iter().enumerate().filter(|&(index, _)| index != timer as usize);
        others.filter_map(|(_, due)| due).min().unwrap_or(Instant::NEVER)
    }

    pub fn deadline(&self) -> Instant {
        self.next.unwrap_or(Instant::NEVER)
    }

    pub fn set(&mut self, timer: Timer, at: Option<Instant>) {
        if std::mem::replace(&mut self.due[timer as usize], at) != at {
            self.next = self.due.into_iter().flatten().min();
        }
    }

    pub fn get(&self, timer: Timer) -> Option<Instant> {
        self.due[timer as usize]
    }

    pub fn is_set(&self, timer: Timer) -> bool {
        self.get(timer).is_some()
    }

    /// Stops `timer` if it is due, and says whether it was.
    pub fn fires(&mut self, now: Instant, timer: Timer) -> bool {
        let is_due = self.get(timer).is_some_and(|at| now >= at);
        if is_due {
            self.set(timer, None);
        }
        is_due
    }

    pub fn stop_all(&mut self) {
        (self.next, self.due) = Default::default();
    }

    pub fn run_until(&mut self, period: Period, end: Instant) {
        self.ends[period as usize] = end;
    }

    pub fn end(&self, period: Period) -> Instant {
        self.ends[period as usize]
    }

    pub fn is_running(&self, now: Instant, period: Period) -> bool {
        now < self.end(period)
    }

    /// Starts `period` for one turn, unless it is running, and says whether it did. This limits the signals that a party
    /// can prompt, since they have no reservation and go ahead of media.
    pub fn may_repeat(&mut self, now: Instant, period: Period) -> bool {
        let is_due = !self.is_running(now, period);
        if is_due {
            self.run_until(period, now + TURN);
        }
        is_due
    }
}
