//! Putting fragments in the mailbox, and the fence that makes a stored fragment safe.
//!
//! A stored fragment is of no use to a party that has hung up and will never look. So each side writes, then
//! reads: a sender acknowledges a stored fragment only if the other's record held no goodbye *after* it was
//! stored, and a party leaves only when it has read what was there *after* its goodbye was recorded.
//! Whichever way they race, one of them sees the other.

use wire::mail::{Rejection, Request};
use wire::{Instant, Span};

use super::outgoing::{Outgoing, Pending};
use crate::backoff::Backoff;
use crate::control::Post;
use crate::control::fragment::Role;
use crate::control::slot::{self, Slot};
use crate::event::{ControlError, Event, Events};

/// Fragments awaiting the store's answer at once: two of the largest messages.
const PUTS_IN_FLIGHT: usize = 32;

/// The pause after a rejection. A full disk may be emptied, but not in a moment.
pub const AFTER_REJECTION: Span = Span::from_secs(5);

/// Marks a fence: a fetch from beyond every fragment, which returns only the records. The low bits hold the [`label`]
/// of the stream, and the fragment up to which all was stored when it was sent, so that even a late reply is unambiguous.
const FENCE: u64 = 1 << 62;

/// Marks a check, which is a fetch of the same kind. The low bits hold the label, and a serial number.
pub const CHECK: u64 = FENCE + slot::LAST_STORED;

/// Marks an audit, which is a check with a serial number that no other has.
pub const AUDIT: u64 = slot::STREAM_SLOTS - 1;

/// Stands for `stream` in 33 bits. Its number in the mailbox would not do, since that lacks half of the mark.
pub fn label(stream: Slot) -> u64 {
    (slot::turn(stream) * 0x9E37_79B9 + u64::from(slot::writer(stream))) % (1 << 33) * slot::STREAM_SLOTS
}

/// The number that goes with the label of our stream in `from`, if that is a fetch of this `kind`.
pub fn labelled(outgoing: &Outgoing, kind: u64, from: u64) -> Option<u64> {
    from.checked_sub(kind + label(outgoing.stream?)).filter(|&number| number < slot::STREAM_SLOTS)
}

/// The read that shows whether the mailbox had lost anything when the receiver finished our earlier streams.
///
/// A receipt names one message. Only if the mailbox has lost nothing by then has the receiver had those before it too.
#[derive(Default)]
pub struct Audit {
    retry: Backoff,
}

impl Audit {
    /// Sends it if it is due, and returns when to retry.
    pub fn send(&mut self, now: Instant, outgoing: &Outgoing, post: &mut Post) -> Instant {
        let Some(stream) = outgoing.stream else { return Instant::NEVER };
        if self.retry.is_due(now) {
            let pauses =
                post.mail(now, Request::fetch(CHECK + label(stream) + AUDIT), self.retry.was_tried());
            self.retry.tried(now, pauses);
        }
        self.retry.at
    }
}

/// Whether the fetch `from` this slot was the audit of our stream.
pub fn is_audit(outgoing: &Outgoing, from: u64) -> bool {
    labelled(outgoing, CHECK, from) == Some(AUDIT)
}

/// The latest fence that was answered, and the retry timer for the next.
#[derive(Default)]
pub struct Fence {
    /// Our fragments up to this one were acknowledged or stored before it was sent.
    pub passed: u64,
    retry: Backoff,
}

impl Fence {
    /// Sends a fence after the fragment `safe` of `stream` unless one was answered, and returns when to retry.
    pub fn send(&mut self, now: Instant, stream: Slot, safe: u64, post: &mut Post) -> Instant {
        if safe <= self.passed {
            return Instant::NEVER;
        }
        if self.retry.is_due(now) {
            let pauses = post.mail(now, Request::fetch(FENCE + label(stream) + safe), self.retry.was_tried());
            self.retry.tried(now, pauses);
        }
        self.retry.at
    }

    /// If the fetch `from` this slot was a fence of ours, the fragment that it came after.
    pub fn after(stream: &Outgoing, from: u64) -> Option<u64> {
        labelled(stream, FENCE, from)
    }

    /// Handles the answer to the fence after the fragment `number`.
    pub fn pass(&mut self, number: u64) {
        if number > self.passed {
            *self = Self { passed: number, retry: Backoff::default() };
        }
    }

    /// Resets the retry timers, because the mailbox is reachable again.
    pub fn hurry(&mut self, stream: &mut Outgoing) {
        self.retry = Backoff::default();
        stream.unsure_mut().for_each(|pending| pending.put = Backoff::default());
    }
}

/// Puts the fragments that are due, or `only_retries` of those, and returns when more will be.
pub fn put(now: Instant, outgoing: &mut Outgoing, only_retries: bool, post: &mut Post) -> Instant {
    let Some(stream) = outgoing.stream else { return Instant::NEVER };
    let (claim, last, mut next, mut highest) = (outgoing.claim(), outgoing.released(), Instant::NEVER, 0);
    let last =
        if only_retries { last.min(outgoing.put_through.saturating_sub(slot::stored(stream))) } else { last };
    let ready = outgoing.unsure_mut().take_while(|pending| pending.fragment.number <= last);
    for pending in ready.filter(|pending| !pending.stored).take(PUTS_IN_FLIGHT) {
        if pending.put.is_due(now) {
            if post.opens_at(now) > now {
                next = post.opens_at(now);
                break;
            }
            let envelope = post.envelopes.seal(stream, &pending.fragment);
            (pending.stamp, highest) = (Some(envelope.stamp()), envelope.number);
            let pauses = post.mail(
                now,
                Request::Put(envelope, Some(claim)),
                pending.put.was_tried() && !pending.rejected,
            );
            pending.put.tried(now, pauses);
        }
        next = next.min(pending.put.at);
    }
    outgoing.put_through = outgoing.put_through.max(highest);
    next
}

/// Marks a fragment as stored, unless the store's reply was for another incarnation.
pub fn handle_stored(stream: &mut Outgoing, slot: u64, stamp: Option<u32>) {
    let is_ours = |pending: &&mut Pending| stamp.is_some() && pending.stamp == stamp;
    if let Some(pending) = stream.in_slot(slot).filter(is_ours) {
        pending.stored = true;
    }
}

/// Handles the rejection of the fragment in `slot`.
pub fn handle_rejection(now: Instant, stream: &mut Outgoing, slot: u64, why: Rejection, events: &mut Events) {
    let Some(pending) = stream.in_slot(slot) else { return };
    pending.put.at = now + AFTER_REJECTION;
    let (seq, waits) = (pending.fragment.seq, !pending.stored && pending.fragment.role != Role::Goodbye);
    // Space may come only when the rest of its message has expired, so all of that is put again together.
    for it in
        stream.unsure_mut().filter(|it| waits && it.fragment.seq == seq && it.fragment.role != Role::Goodbye)
    {
        (it.stored, it.stamp, it.put.at) = (false, None, now + AFTER_REJECTION);
    }
    report_rejection(stream, seq, why, events);
}

/// Tells the sender of a rejection, once for each message.
pub fn report_rejection(stream: &mut Outgoing, seq: u64, why: Rejection, events: &mut Events) {
    let fragments = stream.unsure_mut().filter(|it| it.fragment.seq == seq);
    let is_news = fragments.fold(false, |is_news, it| is_news | !std::mem::replace(&mut it.rejected, true));
    if is_news && seq > stream.acked.seq {
        events.push_back(Event::ControlFailed(ControlError::Rejected { seq, why }));
    }
}
