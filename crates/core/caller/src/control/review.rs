//! A later look at the streams that were left while a mailbox of one file did not answer, to report what they held.

use std::ops::Range;

use wire::Instant;
use wire::mail::Request;

use super::Post;
use super::fragment::{MessageFragment, MessageId, Role};
use super::incoming::Incoming;
use super::slot::{self, Slot};
use crate::backoff::Backoff;
use crate::event::{ControlError, Event, Events};

#[derive(Default)]
pub struct Review {
    /// The slots that were passed over, until the owner has been told of a message there.
    slots: Range<Slot>,
    /// Absent once the mailbox has answered.
    retry: Option<Backoff>,
}

impl Review {
    /// Notes that these `slots` were passed over.
    pub fn begin(&mut self, slots: Range<Slot>) {
        let start = if self.retry.is_some() { self.slots.start } else { slots.start };
        *self = Self { slots: start..slots.end, retry: Some(Backoff::default()) };
    }

    /// Fetches them if that is due, and returns when to retry.
    pub fn send(&mut self, now: Instant, post: &mut Post) -> Instant {
        let Some(retry) = &mut self.retry else { return Instant::NEVER };
        if retry.is_due(now) {
            let pauses = post.mail(now, Request::fetch(slot::stored(self.slots.start)), retry.was_tried());
            retry.tried(now, pauses);
        }
        retry.at
    }

    /// Handles the fragment that the mailbox has in the slot `at`.
    pub fn handle_fragment(
        &mut self,
        at: Slot,
        fragment: &MessageFragment,
        incoming: &Incoming,
        events: &mut Events,
    ) {
        let MessageFragment { mark, seq, role, .. } = *fragment;
        if self.slots.contains(&at) && role != Role::Goodbye && !incoming.has_had(MessageId(mark, seq)) {
            events.push_back(Event::ControlFailed(ControlError::PassedOver { seq }));
            *self = Self::default();
        }
    }

    /// Handles the end of the answer to the fetch `from` this number.
    pub fn handle_fetched(&mut self, from: u64) {
        self.retry.take_if(|_| from == slot::stored(self.slots.start));
    }
}
