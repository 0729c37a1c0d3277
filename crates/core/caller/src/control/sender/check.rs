//! The read of both records that an acknowledgement waits for. A receipt alone leaves two doubts:
//!
//! - This incarnation may have been replaced, and the other party have missed that. A check that was sent after the
//!   message, and still names this incarnation, rules that out.
//! - The receipt may be from a replaced incarnation, whose successor has ended settled without the message. A check that
//!   was sent after the receipt shows that. So does one that was sent at most [`LEASE`] before it, since no successor
//!   ends settled so soon after it has taken over. So a prompt receipt needs no second check.

use std::collections::VecDeque;

use wire::mail::Request;
use wire::{Instant, Span};

use super::outgoing::Outgoing;
use super::storing::{AUDIT, CHECK, label, labelled};
use crate::backoff::Backoff;
use crate::control::Post;
use crate::control::slot::Slot;

/// Longer than the round trip of nearly every usable call, and short for a party that joins again only to collect.
pub const LEASE: Span = Span::from_millis(500);

/// How many unanswered checks are remembered. No answer is as late as that.
const TRIES_KEPT: usize = 16;

/// A check that was sent, with the last messages that had been written and acknowledged by then.
#[derive(Clone, Copy)]
struct Try {
    serial: u64,
    sent_at: Instant,
    written: u64,
    acked: u64,
}

#[derive(Default)]
pub struct Check {
    retry: Backoff,
    tries: VecDeque<Try>,
    /// Until when receipts from this stream of the other party need no further check.
    lease: Option<(Instant, Slot)>,
}

impl Check {
    /// Sends a check if a message or a receipt needs one, or if the owner `insists`. Returns when to retry.
    pub fn send(&mut self, now: Instant, outgoing: &Outgoing, insists: bool, post: &mut Post) -> Instant {
        let (written, acked) = (outgoing.written.seq, outgoing.acked.seq);
        let is_needed = (outgoing.checked < written || outgoing.confirmed < acked) && !outgoing.stale;
        let Some(stream) = outgoing.stream.filter(|_| is_needed || insists) else {
            self.hurry();
            return Instant::NEVER;
        };
        if self.retry.is_due(now) {
            let serial = self.tries.back().map_or(1, |it| (it.serial + 1) % AUDIT);
            self.tries.push_back(Try { serial, sent_at: now, written, acked });
            self.tries.drain(..self.tries.len().saturating_sub(TRIES_KEPT));
            let pauses =
                post.mail(now, Request::fetch(CHECK + label(stream) + serial), self.retry.was_tried());
            self.retry.tried(now, pauses);
        }
        self.retry.at
    }

    /// Handles an answer to the fetch `from` this slot, in which no other incarnation has taken over from this one.
    /// `theirs` is the stream in the other party's record. Returns when the check was sent, if it was one.
    pub fn handle_answer(
        &mut self,
        outgoing: &mut Outgoing,
        from: u64,
        theirs: Option<Slot>,
    ) -> Option<Instant> {
        let serial = labelled(outgoing, CHECK, from);
        let at = self.tries.iter().position(|it| Some(it.serial) == serial)?;
        self.tries.drain(..at);
        let Try { sent_at, written, acked, .. } = self.tries[0];
        if written > outgoing.checked || acked > outgoing.confirmed {
            self.hurry();
        }
        outgoing.checked = outgoing.checked.max(written.min(outgoing.written.seq));
        outgoing.confirm(acked);
        self.lease = theirs.map(|stream| (sent_at + LEASE, stream));
        Some(sent_at)
    }

    /// Whether a receipt that came from `stream` at this time needs no further check.
    pub fn covers(&self, stream: Slot, came_at: Instant) -> bool {
        self.lease.is_some_and(|(until, theirs)| theirs == stream && came_at < until)
    }

    pub fn hurry(&mut self) {
        self.retry = Backoff::default();
    }
}
