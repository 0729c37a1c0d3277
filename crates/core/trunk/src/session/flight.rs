//! The datagrams that have been sent, until they are acknowledged or given up.

use std::collections::VecDeque;
use std::ops::Range;

use wire::prefetch::Pass;
use wire::{IP_UDP_OVERHEAD, Instant, Span};

use crate::estimator::Acknowledged;
use crate::measure::Bursts;
use crate::path::Mtu;

/// An answer later than this is not even timed.
const MEMORY: Span = Span::from_millis(2_500);
/// Resends on no evidence but the clock, between two acknowledgements. On a thin trunk they repair the
/// tail; on a busy one, lateness is more likely the acknowledgements' own loss, and would resend everything.
const BLIND_RESENDS: u8 = 4;

/// How soon a datagram asks to be acknowledged.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Answer {
    Never,
    Soon,
    AtOnce,
}

/// What became of a datagram. An acknowledgement does not say whether a bundle came in it or in a resend.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Fate {
    Unknown,
    Arrived,
    /// Its bundle was resent on no evidence but the clock, and is not yet acknowledged.
    Overdue,
    /// The same, and now acknowledged: it may have been only late.
    Unproven,
    Lost,
}

#[derive(Clone, Copy)]
pub struct Sent {
    pub at: Instant,
    /// The low bits of the total of bytes sent, up to and with this datagram.
    pub bytes: u32,
    /// Its own length, with the IP and UDP headers.
    len: u16,
    fate: Fate,
    /// Its bundle, while that is not known to have come.
    pub bundle: Option<u32>,
    pub answer: Answer,
}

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
    /// The first datagram after it that asked for an answer.
    pub awaited: Option<Sent>,
    /// Those below this have been found to be either lost or not.
    judged: u64,
    blind_resends: u8,
    /// How long the peer may keep an acknowledgement waiting.
    pub ack_delay: Span,
    /// How far the peer says that datagrams are overtaken.
    pub reordering: Span,
    pub bursts: Bursts,
}

impl Flight {
    pub fn new(ack_delay: Span) -> Self {
        Self { ack_delay, ..Self::default() }
    }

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

    pub fn record(&mut self, now: Instant, bytes: usize, bundle: Option<u32>, answer: Answer) {
        self.bytes_sent = self.bytes_sent.wrapping_add(bytes as u32);
        let sent =
            Sent { at: now, bytes: self.bytes_sent, len: bytes as u16, fate: Fate::Unknown, bundle, answer };
        // The last one stays, since an idle peer acknowledges it only with its next probe.
        while self.sent.len() > 1 && self.sent.pop_front_if(|oldest| now - oldest.at > MEMORY).is_some() {
            self.first += 1;
        }
        self.sent.push_back(sent);
        if answer != Answer::Never {
            self.awaited.get_or_insert(sent);
        }
    }

    /// Notes that `range` has come, and passes on the bundles that it carried.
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

    /// Notes the highest number that has come, and gives its record if that is news.
    pub fn answer(&mut self, now: Instant, newest: u64) -> Option<Sent> {
        let sent =
            *self.sent.get(newest.checked_sub(self.first)? as usize).filter(|_| newest >= self.answered)?;
        (self.answered, self.confirmed, self.blind_resends) = (newest + 1, sent.at, 0);
        self.answered_at = now;
        (self.acknowledged.datagrams, self.acknowledged.bytes_sent) = (newest as u32, sent.bytes);
        let awaited = self.asking_since(Instant(0)).next();
        self.awaited = awaited;
        Some(sent)
    }

    /// The unanswered datagrams that asked for an answer, from `since` on.
    pub fn asking_since(&self, since: Instant) -> impl Iterator<Item = Sent> {
        let unanswered = self.sent.range(self.position(self.answered)..);
        unanswered.filter(move |sent| sent.answer != Answer::Never && sent.at >= since).copied()
    }

    /// The next bundle found lost: because one sent well after it has come, or because its answer has
    /// taken longer than `patience`. The `mtu` is told the fate of each datagram as it is forgotten.
    pub fn poll_lost(&mut self, now: Instant, patience: Span, loss: f32, mtu: &mut Mtu) -> Option<u32> {
        self.judged = self.judged.max(self.first);
        while self.sent.get(self.position(self.judged)).is_some_and(|sent| sent.bundle.is_none()) {
            self.judged += 1;
        }
        let done = self.position(self.judged.min(self.answered));
        for sent in self.sent.drain(..done).filter(|sent| sent.fate != Fate::Unproven) {
            mtu.note(usize::from(sent.len).saturating_sub(IP_UDP_OVERHEAD), sent.fate == Fate::Arrived);
        }
        self.first += done as u64;
        if now < self.loss_deadline(patience) {
            return None;
        }
        let lost = &mut self.sent[(self.judged - self.first) as usize];
        if self.judged >= self.answered {
            self.blind_resends += 1;
            lost.fate = Fate::Overdue;
        } else {
            self.bursts.note(now, self.judged, loss);
            // A resend will have it acknowledged after all, which says nothing of what the path delivers.
            lost.fate = Fate::Lost;
        }
        self.judged += 1;
        lost.bundle
    }

    /// When [`Self::poll_lost`] will next give something, if no acknowledgement comes first.
    pub fn loss_deadline(&self, patience: Span) -> Instant {
        let mut unjudged = (self.judged.max(self.first)..).zip(self.sent.range(self.position(self.judged)..));
        let Some((number, sent)) = unjudged.find(|(_, sent)| sent.bundle.is_some()) else {
            return Instant::NEVER;
        };
        if number < self.answered && self.confirmed > sent.at + self.reordering + Span::from_millis(1) {
            sent.at
        } else if number < self.answered || self.blind_resends < BLIND_RESENDS {
            sent.at + patience + self.reordering
        } else {
            Instant::NEVER
        }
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
