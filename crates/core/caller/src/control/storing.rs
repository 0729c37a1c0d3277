//! Putting fragments in the mailbox, and the fence that makes a stored fragment safe.
//!
//! A stored fragment is of no use to a party that has hung up and will never look. So each side writes, then
//! reads: a sender acknowledges a stored fragment only if the other's goodbye was not in the mailbox *after*
//! it was stored, and a party leaves only when it has read what was there *after* its goodbye was stored.
//! Whichever way they race, one of them sees the other.

use wire::mail::{Rejection, Request};
use wire::{Instant, Span};

use super::fragment::MessageStreamId;
use super::outgoing::{Outgoing, Pending};
use super::{MAIL_RETRY, Post};
use crate::backoff::Backoff;
use crate::event::{ControlError, Event, Events};

/// Fragments awaiting the store's answer at once: two of the largest messages.
const PUTS_IN_FLIGHT: usize = 32;

/// The pause after a rejection. A full disk may be emptied, but not in a moment.
const AFTER_REJECTION: Span = Span::from_secs(5);

/// Marks a fence: a fetch from beyond every fragment, which returns only the other party's highest slot. The low bits
/// hold what we had stored when it was sent, so that even a late reply is unambiguous.
const FENCE: u64 = 1 << 62;

fn fence_base(stream: MessageStreamId) -> u64 {
    FENCE | u64::from(stream >> 2) << 32
}

/// The answer to a fence.
#[derive(Clone, Copy, Debug, Default)]
pub struct Fenced {
    /// Our fragments up to this one were acknowledged or stored before the fence was sent.
    pub ours: u64,
    /// The other party had stored none beyond this one.
    pub theirs: u64,
}

/// The latest fence reply, and the retry timer for the next fence.
#[derive(Default)]
pub struct Fence {
    pub latest: Fenced,
    retry: Backoff,
}

impl Fence {
    /// Sends a fence after the fragment `safe` unless one was answered, and returns when to retry.
    pub fn send(&mut self, now: Instant, stream: MessageStreamId, safe: u64, post: &mut Post) -> Instant {
        if safe <= self.latest.ours {
            return Instant::NEVER;
        }
        if self.retry.is_due(now) {
            post.mail(now, Request::fetch(fence_base(stream) + safe), self.retry.was_tried());
            self.retry.tried(now, MAIL_RETRY);
        }
        self.retry.at
    }

    /// Handles the end of a fetch, and returns whether it was a fence.
    pub fn handle_fetched(&mut self, stream: &Outgoing, from: u64, highest: u64) -> bool {
        let ours = from.wrapping_sub(fence_base(stream.written.stream));
        if (self.latest.ours + 1..=stream.safe()).contains(&ours) {
            (self.latest, self.retry) = (Fenced { ours, theirs: highest }, Backoff::default());
        }
        from >= FENCE
    }

    /// Resets the retry timers, because the mailbox is reachable again.
    pub fn hurry(&mut self, stream: &mut Outgoing) {
        self.retry = Backoff::default();
        stream.unacked_mut().for_each(|pending| pending.put = Backoff::default());
    }
}

/// Puts the fragments that are due, and returns when more will be.
pub fn put(now: Instant, stream: &mut Outgoing, post: &mut Post) -> Instant {
    let Some(base) = stream.saved_base else { return Instant::NEVER };
    let (id, saved, mut next) = (stream.written.stream, stream.saved, Instant::NEVER);
    let claim = stream.claim();
    let ready = stream.unacked_mut().take_while(|pending| pending.fragment.number <= saved);
    for pending in ready.filter(|pending| !pending.stored).take(PUTS_IN_FLIGHT) {
        if pending.put.is_due(now) {
            if post.opens_at(now) > now {
                return post.opens_at(now);
            }
            let envelope = post.envelopes.seal(id, base, &pending.fragment);
            pending.stamp = Some(envelope.stamp());
            post.mail(now, Request::Put(envelope, claim), pending.put.was_tried() && !pending.rejected);
            pending.put.tried(now, MAIL_RETRY);
        }
        next = next.min(pending.put.at);
    }
    next
}

/// Marks a fragment as stored, unless the store's reply was for an earlier incarnation.
pub fn handle_stored(stream: &mut Outgoing, slot: u64, stamp: Option<u32>, is_replicated: bool) {
    let is_ours = |pending: &&mut Pending| stamp.is_some() && pending.stamp == stamp;
    if let Some(pending) = stream.in_slot(slot).filter(is_ours) {
        (pending.stored, pending.is_replicated) = (true, is_replicated);
        stream.is_base_fixed = true;
    }
}

/// Tells the sender of a rejection, once for each message.
pub fn handle_rejection(now: Instant, stream: &mut Outgoing, slot: u64, why: Rejection, events: &mut Events) {
    let Some(pending) = stream.in_slot(slot) else { return };
    pending.put.at = now + AFTER_REJECTION;
    let (seq, known) = (pending.fragment.seq, pending.rejected);
    stream.unacked_mut().filter(|it| it.fragment.seq == seq).for_each(|it| it.rejected = true);
    if !known && seq > stream.acked.seq {
        events.push_back(Event::ControlFailed(ControlError::Rejected { seq, why }));
    }
}
