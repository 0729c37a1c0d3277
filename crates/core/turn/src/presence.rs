//! Finds that a client on UDP has left, so that its call does not go to whoever a NAT gives its address next.
//!
//! TURN lets a client be silent for minutes. But one whose ICE agent has answered a challenge, or its peer's check, can be asked again.

use party::Attendance;
use wire::{Instant, Span};

/// A client that is sent data is challenged once it has been silent for this long, and then at this interval.
const QUIET: (Span, Span) = (Span::from_millis(200), Span::from_millis(50));

/// It may have left once at least so many of those have gone unanswered, for so long beyond one RTT. Each goes with a
/// packet, so there are few if those come seldom.
const UNANSWERED: (u64, Span) = (3, Span::from_millis(400));

/// A client that has come back from so many such silences, and has sent no echo, has shut its ICE agent down.
const DEAF: u8 = 2;

#[derive(Default)]
pub struct Presence {
    heard: Instant,
    /// The challenges of the present silence: how many, and when the first and the last were sent.
    unanswered: (u64, Instant, Instant),
    /// The heir of a floating address is told this.
    pub attendance: Attendance,
}

impl Presence {
    /// Notes data or a request from the client.
    pub fn on_heard(&mut self, now: Instant) {
        let Attendance { is_absent, returns } = &mut self.attendance;
        *returns = returns.saturating_add(std::mem::take(is_absent).into());
        (self.heard, self.unanswered.0) = (now, 0);
    }

    pub fn on_echo(&mut self) {
        self.attendance.returns = 0;
    }

    /// Whether it has been heard so lately that there is nothing to ask.
    pub fn is_fresh(&self, now: Instant) -> bool {
        now < self.heard + QUIET.0 && !self.attendance.is_absent
    }

    /// Notes a packet for the client, and says whether to challenge it.
    pub fn is_challenge_due(&mut self, now: Instant, round_trip: Span) -> bool {
        let (count, first, last) = self.unanswered;
        let interval = if self.attendance.is_absent { QUIET.0 } else { QUIET.1 };
        if self.attendance.returns >= DEAF || now < self.heard + QUIET.0 || now < last + interval {
            return false;
        }
        self.unanswered = (count + 1, if count == 0 { now } else { first }, now);
        self.attendance.is_absent |= count >= UNANSWERED.0 && now >= first + UNANSWERED.1 + round_trip;
        true
    }

    pub fn heard(&self) -> Instant {
        self.heard
    }

    pub fn is_absent(&self) -> bool {
        self.attendance.is_absent
    }
}
