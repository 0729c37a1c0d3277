//! Times a client by its answers to its peer's ICE checks, which pass through this server.
//!
//! pion, libdatachannel and werift ignore a challenge, since it is unsigned. But an agent answers a signed check however
//! often it comes, as it may be a retransmission (RFC 8489, section 6.3.1). So the server can ask by repeating one.
//!
//! All answers to one check are alike. The n-th that comes was sent after the n-th time that the check was handed over,
//! so a loss can only make a round trip seem longer.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use wire::{Instant, LIFETIME, Span};

/// So many checks are kept, so that one whose answer was lost need not be used again.
const MOST_CHECKS: usize = 4;

/// No check is longer, with the longest user name (RFC 8445, section 7.2.2).
const LONGEST_CHECK: usize = 640;

/// A check is repeated only while it is owed fewer answers than STUN makes attempts (RFC 8489, section 6.2.1).
const MOST_OWED: usize = 7;

/// So many probes are counted: those of half a minute, by when ICE has failed (RFC 7675).
const MOST_PROBES: usize = 160;

/// A peer that has been silent for this long may have gone, and its checks must not make it seem alive.
const PEER_SILENCE: Span = Span::from_secs(10);

/// An answer is lost if a packet has come that was sent this long after the check was handed over.
const LOST: Span = Span::from_secs(2);

/// An agent that goes on checking does so at least this often (RFC 7675, section 5.1).
const CHECK_INTERVAL: Span = Span::from_secs(6);

/// No backlog is coming in if, for so long, packets' ages have changed by no more than this.
const STEADY: (Span, Span) = (Span::from_secs(1), Span::from_millis(150));

struct Check {
    bytes: Vec<u8>,
    /// When it was handed over, for each answer that is owed.
    owed: VecDeque<Instant>,
    /// The peer itself still waits for an answer.
    is_awaited: bool,
    /// When it was last answered.
    answered: Instant,
}

/// An answer to a check.
pub struct Answer {
    /// The check that it answers was handed over in this time.
    pub asked: RangeInclusive<Instant>,
    pub is_for_peer: bool,
}

#[derive(Default)]
pub struct PeerChecks {
    /// The newest first.
    checks: VecDeque<Check>,
    peer_heard: Instant,
    /// When the newest came.
    last_new: Instant,
    /// Since when the client's packets have had about this age.
    steady: (Instant, Span),
    /// When a check was last repeated or answered, and whether an answer is awaited.
    repeated: (Instant, bool),
}

impl PeerChecks {
    /// Notes a `packet` from the peer that the client is handed.
    pub fn on_delivery(&mut self, now: Instant, packet: &[u8]) {
        if !is_check(packet) || packet.len() > LONGEST_CHECK {
            return;
        }
        let Some(check) = self.find(packet) else {
            self.last_new = now;
            self.checks.truncate(MOST_CHECKS - 1);
            return self.checks.push_front(Check {
                bytes: packet.into(),
                owed: [now].into(),
                is_awaited: true,
                answered: Instant(0),
            });
        };
        check.is_awaited = true;
        check.owed.extend((check.owed.len() < 2 * MOST_OWED).then_some(now));
    }

    /// Notes that the peer has sent something, in time or not.
    pub fn on_peer_heard(&mut self, now: Instant) {
        self.peer_heard = now;
    }

    /// Takes a response of STUN from the client, if it is owed.
    pub fn on_response(&mut self, now: Instant, packet: &[u8]) -> Option<Answer> {
        let check = self.find(packet)?;
        let last = *check.owed.back()?;
        let answer = Answer {
            asked: check.owed.pop_front()?..=last,
            is_for_peer: std::mem::take(&mut check.is_awaited),
        };
        check.answered = now;
        self.repeated = (now, false);
        Some(answer)
    }

    /// When a check may next be repeated. That is an `interval` after its own last answer, so that a copy which the uplink
    /// makes of one answer is not taken for the next.
    pub fn next_repeat(&self, interval: Span) -> Instant {
        let (last, is_unanswered) = self.repeated;
        if is_unanswered {
            return last + LIFETIME;
        }
        let answered = self.checks.iter().filter(|it| it.owed.is_empty()).map(|it| it.answered).min();
        (answered.unwrap_or(last) + interval).max(last + interval / 2)
    }

    /// Whether it has no check, as just after a move.
    pub fn is_empty(&self) -> bool {
        self.checks.is_empty()
    }

    pub fn is_peer_silent(&self, now: Instant) -> bool {
        now >= self.peer_heard + PEER_SILENCE
    }

    /// Whether there is a check to repeat whose answer would be exact, or one that is being repeated.
    pub fn can_ask(&self, now: Instant) -> bool {
        let most = if self.repeated.1 { MOST_OWED } else { 1 };
        !self.is_peer_silent(now) && self.checks.iter().any(|it| it.owed.len() < most)
    }

    /// Notes a packet of the client's that was `sent` then at the earliest, and writes off lost answers if it must.
    ///
    /// One that still came would pass for the answer to the next repeat. So none is written off while the peer sends new
    /// checks, or another is usable, or a backlog may be coming in.
    pub fn on_packet(&mut self, now: Instant, sent: Instant) {
        let age = now - sent;
        if age.0.abs_diff(self.steady.1.0) > STEADY.1.0 {
            self.steady = (now, age);
        }
        if now >= self.last_new + CHECK_INTERVAL
            && now >= self.steady.0 + STEADY.0
            && self.checks.iter().all(|it| !it.owed.is_empty())
        {
            let is_lost = |it: &&mut Check| it.owed.back().is_some_and(|&last| sent >= last + LOST);
            self.checks.iter_mut().filter(is_lost).for_each(|it| it.owed.clear());
        }
    }

    /// A check to hand over again, if there is one.
    pub fn repeat(&mut self, now: Instant) -> Option<Vec<u8>> {
        if self.is_peer_silent(now) {
            return None;
        }
        // While no answer comes the same one is used up, so that another is left whose answer will be exact.
        let usable = self.checks.iter_mut().filter(|it| it.owed.len() < MOST_OWED);
        let check = match self.repeated.1 {
            true => usable.max_by_key(|it| it.owed.len()),
            // One whose answer would seem late rests, until what it is owed can be written off.
            false => usable
                .filter(|it| it.owed.front().is_none_or(|&first| now < first + LIFETIME / 2))
                .min_by_key(|it| (it.owed.len(), it.answered)),
        }?;
        check.owed.push_back(now);
        self.repeated = (now, true);
        Some(check.bytes.clone())
    }

    /// Whether a new check has had a `round_trip` and more, in a silence of the client `since` then.
    pub fn is_unanswered(&self, now: Instant, since: Instant, round_trip: Span) -> bool {
        let mut handed = self.checks.iter().flat_map(|it| it.owed.front());
        handed.any(|&it| it > since && now >= it + round_trip + LIFETIME / 2)
    }

    /// Whether a check that was handed over by this `time` is owed an answer, and none has come since.
    pub fn is_overdue(&self, time: Instant) -> bool {
        let answered = self.checks.iter().map(|it| it.answered).max();
        self.checks.iter().flat_map(|it| &it.owed).any(|&it| it <= time && Some(it) > answered)
    }

    /// A check with which to ask whether the client is still there. Only one is used up so.
    pub fn probe(&mut self, now: Instant) -> Option<Vec<u8>> {
        let check = self.checks.iter_mut().max_by_key(|it| it.owed.len())?;
        check.owed.extend((check.owed.len() < MOST_PROBES).then_some(now));
        Some(check.bytes.clone())
    }

    /// The check that has the transaction of this `message`.
    fn find(&mut self, message: &[u8]) -> Option<&mut Check> {
        self.checks.iter_mut().find(|it| it.bytes.get(8..20) == message.get(8..20))
    }
}

/// Whether `packet` is a Binding request.
pub fn is_check(packet: &[u8]) -> bool {
    packet.len() >= 20 && packet.starts_with(&[0, 1]) && rtp::is_stun(packet)
}
