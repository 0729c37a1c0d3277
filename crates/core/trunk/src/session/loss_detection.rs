//! Loss detection: tracks the datagrams in flight, and decides which were lost, by time as in RACK (RFC 8985).
//!
//! A bundle is lost when a datagram sent a reordering window later is acknowledged, or when its own acknowledgement
//! times out. `retransmit.rs` then sends it again.

use std::collections::VecDeque;
use std::ops::Range;

use wire::prefetch::Pass;
use wire::{IP_UDP_OVERHEAD, Instant, Span};

use crate::estimator::Acknowledged;
use crate::measure::Bursts;
use crate::path::Mtu;

/// How long a sent datagram is remembered. A later acknowledgement gives no RTT sample.
const MEMORY: Span = Span::from_millis(2_500);
/// The most retransmissions by timeout between two acknowledgements. On a low-rate trunk they repair tail loss. On a
/// busy one a timeout more likely means lost acknowledgements, and would retransmit everything.
const MOST_TIMEOUT_RESENDS: u8 = 4;

/// How soon a datagram must be acknowledged.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum AckRequest {
    Never,
    Soon,
    AtOnce,
}

/// What became of a datagram. An acknowledgement does not say whether the original or a retransmission arrived.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Fate {
    Unknown,
    Arrived,
    /// It timed out, and is not yet acknowledged.
    Overdue,
    /// It timed out and was then acknowledged, so it may only have been late.
    Unproven,
    Lost,
}

#[derive(Clone, Copy)]
pub struct Sent {
    pub at: Instant,
    /// The total of bytes sent, up to and including this datagram. It wraps.
    pub bytes: u32,
    /// Its own length, with the IP and UDP headers.
    len: u16,
    fate: Fate,
    /// The index of its bundle, until that is acknowledged.
    pub bundle: Option<u32>,
    pub answer: AckRequest,
}

/// The datagrams that have been sent, until they are acknowledged or given up.
#[derive(Default)]
pub struct Flight {
    sent: VecDeque<Sent>,
    first: u64,
    /// The low bits of the total of bytes sent.
    pub bytes_sent: u32,
    pub acknowledged: Acknowledged,
    /// One more than the highest number acknowledged.
    answered: u64,
    /// When that datagram was sent.
    pub confirmed: Instant,
    /// When it was acknowledged.
    pub answered_at: Instant,
    /// The first datagram after it that requested an acknowledgement.
    pub awaited: Option<Sent>,
    /// Datagrams below this number have been judged either lost or delivered.
    judged: u64,
    timeout_resends: u8,
    /// The peer's maximum acknowledgement delay.
    pub ack_delay: Span,
    /// The reordering window that the peer reports.
    pub reordering: Span,
    pub bursts: Bursts,
}

impl Flight {
    pub fn new(ack_delay: Span) -> Self {
        Self { ack_delay, ..Self::default() }
    }

    #[inline]
    pub fn prefetch(&self, pass: Pass) {
        pass.fetch_ends(&self.sent, 1);
    }

    pub fn next_number(&self) -> u64 {
        self.first + self.sent.len() as u64
    }

    /// The numbers that have been sent since the newest one acknowledged.
    pub fn unanswered(&self) -> Range<u64> {
        self.answered..self.next_number()
    }

    /// The bytes that have been sent since then.
    pub fn bytes_in_flight(&self) -> u32 {
        self.bytes_sent.wrapping_sub(self.acknowledged.bytes_sent)
    }

    pub fn record(&mut self, now: Instant, bytes: usize, bundle: Option<u32>, answer: AckRequest) {
        self.bytes_sent = self.bytes_sent.wrapping_add(bytes as u32);
        let sent =
            Sent { at: now, bytes: self.bytes_sent, len: bytes as u16, fate: Fate::Unknown, bundle, answer };
        // The last one stays, since an idle peer acknowledges it only with its next probe.
        while self.sent.len() > 1 && self.sent.pop_front_if(|oldest| now - oldest.at > MEMORY).is_some() {
            self.first += 1;
        }
        self.sent.push_back(sent);
        if answer != AckRequest::Never {
            self.awaited.get_or_insert(sent);
        }
    }

    /// Marks `range` as acknowledged, and passes the bundles that it carried to `settle`.
    pub fn acknowledge(&mut self, range: Range<u64>, mut settle: impl FnMut(u32)) {
        let positions = self.position(range.start)..self.position(range.end);
        for sent in self.sent.range_mut(positions) {
            if matches!(sent.fate, Fate::Unknown | Fate::Overdue) {
                sent.fate = if sent.fate == Fate::Unknown { Fate::Arrived } else { Fate::Unproven };
                let total = &mut self.acknowledged.bytes_delivered;
                *total = total.wrapping_add(sent.len.into());
            }
            sent.bundle.take().into_iter().for_each(&mut settle);
        }
    }

    /// Records the highest number acknowledged, and returns that datagram if it is newly acknowledged.
    pub fn answer(&mut self, now: Instant, newest: u64) -> Option<Sent> {
        let sent =
            *self.sent.get(newest.checked_sub(self.first)? as usize).filter(|_| newest >= self.answered)?;
        (self.answered, self.confirmed, self.timeout_resends) = (newest + 1, sent.at, 0);
        self.answered_at = now;
        (self.acknowledged.datagrams, self.acknowledged.bytes_sent) = (newest as u32, sent.bytes);
        let awaited = self.ack_eliciting_since(Instant(0)).next();
        self.awaited = awaited;
        Some(sent)
    }

    /// The unacknowledged datagrams sent from `since` on that requested an acknowledgement.
    pub fn ack_eliciting_since(&self, since: Instant) -> impl Iterator<Item = Sent> {
        let unanswered = self.sent.range(self.position(self.answered)..);
        unanswered.filter(move |sent| sent.answer != AckRequest::Never && sent.at >= since).copied()
    }

    /// When the first of those was sent. Unlike `awaited`, it moves on even with a stale acknowledgement.
    pub fn oldest_awaited(&self) -> Instant {
        self.ack_eliciting_since(Instant(0)).next().map_or(Instant::NEVER, |sent| sent.at)
    }

    /// The next lost bundle: a datagram sent well after it has been acknowledged, or its own acknowledgement has taken
    /// longer than `loss_timeout`. Also tells `mtu` the fate of each datagram as its record is dropped. A loss that
    /// `is_excused` says nothing of the path.
    pub fn poll_lost(
        &mut self,
        now: Instant,
        loss_timeout: Span,
        loss: f32,
        mtu: &mut Mtu,
        is_excused: bool,
    ) -> Option<u32> {
        self.judged = self.judged.max(self.first);
        while self.sent.get(self.position(self.judged)).is_some_and(|sent| sent.bundle.is_none()) {
            self.judged += 1;
        }
        let done = self.position(self.judged.min(self.answered));
        for sent in self.sent.drain(..done).filter(|sent| sent.fate != Fate::Unproven && !is_excused) {
            let size = usize::from(sent.len).saturating_sub(IP_UDP_OVERHEAD);
            mtu.note(size, sent.fate == Fate::Arrived);
            if sent.fate == Fate::Arrived {
                mtu.note_carried(now, size);
            }
        }
        self.first += done as u64;
        if now < self.loss_deadline(loss_timeout) {
            return None;
        }
        let lost = &mut self.sent[(self.judged - self.first) as usize];
        if self.judged >= self.answered {
            self.timeout_resends += 1;
            lost.fate = Fate::Overdue;
        } else {
            if !is_excused {
                self.bursts.note(now, self.judged, loss);
            }
            // Its retransmission will acknowledge this number too, which must not count as delivered bytes.
            lost.fate = Fate::Lost;
        }
        self.judged += 1;
        lost.bundle
    }

    /// When [`Self::poll_lost`] will next give something, if no acknowledgement comes first.
    pub fn loss_deadline(&self, loss_timeout: Span) -> Instant {
        let mut unjudged = (self.judged.max(self.first)..).zip(self.sent.range(self.position(self.judged)..));
        let Some((number, sent)) = unjudged.find(|(_, sent)| sent.bundle.is_some()) else {
            return Instant::NEVER;
        };
        if number < self.answered && self.confirmed > sent.at + self.reordering + Span::from_millis(1) {
            sent.at
        } else if number < self.answered || self.timeout_resends < MOST_TIMEOUT_RESENDS {
            sent.at + loss_timeout + self.reordering
        } else {
            Instant::NEVER
        }
    }

    /// When each unanswered datagram was sent, and its bundle if it has one and is no probe. `None` if any is in doubt.
    pub fn routine(&self) -> Option<impl Iterator<Item = (Instant, Option<u32>)>> {
        let answered = self.position(self.answered);
        let bundle = |sent: &Sent| {
            sent.bundle.filter(|_| (sent.answer, sent.fate) == (AckRequest::Soon, Fate::Unknown))
        };
        let is_routine =
            self.first <= self.answered && self.sent.range(..answered).all(|it| it.fate == Fate::Arrived);
        is_routine.then(|| self.sent.range(answered..).map(move |sent| (sent.at, bundle(sent))))
    }

    /// Starts again with all before `number` acknowledged. The last was sent at `confirmed`, and `answered_at` then.
    pub fn catch_up(&mut self, number: u64, confirmed: Instant, answered_at: Instant) {
        self.sent.clear();
        (self.first, self.answered, self.judged) = (number, number, number);
        (self.confirmed, self.answered_at, self.awaited) = (confirmed, answered_at, None);
        (self.acknowledged.datagrams, self.acknowledged.bytes_sent) = ((number - 1) as u32, self.bytes_sent);
    }

    /// Forgets which bundles were carried, and frees what memory it can.
    pub fn rest(&mut self) {
        self.sent.iter_mut().for_each(|sent| sent.bundle = None);
        self.sent.shrink_to(4);
    }

    fn position(&self, number: u64) -> usize {
        (number.saturating_sub(self.first) as usize).min(self.sent.len())
    }
}
