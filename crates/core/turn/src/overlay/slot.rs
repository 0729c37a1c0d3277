//! A slot for one call: opened on demand, hung up when idle, and reopened only after a pause.

use caller::Event;
use wire::{Instant, Span};

use super::Context;
use super::call::Call;
use crate::users::{Permit, Quota};

/// The least time between a call's end and the next one's opening, for the far end to finish too.
const PAUSE: Span = Span::from_millis(500);

/// The pause when this server is at its call limit: as long as an edge advises after a refusal.
const FULL_PAUSE: Span = Span::from_secs(5);

#[derive(Default)]
pub struct Slot {
    pub call: Option<Box<Call>>,
    pub is_wanted: bool,
    /// The last try was refused.
    pub is_refused: bool,
    not_before: Instant,
    /// When a packet that needs it last passed, either way.
    pub used: Instant,
    /// Its unit of the local user's quota, held from that user's first use until the call ends.
    permit: Option<Permit>,
}

impl Slot {
    pub fn admitted(&mut self) -> Option<&mut Call> {
        self.call.as_deref_mut().filter(|call| call.is_admitted())
    }

    pub fn want(&mut self, now: Instant) {
        self.used = now;
        self.is_wanted |= self.call.is_none() && now >= self.not_before;
    }

    /// Requests the call for the local user. Returns false if that would exceed the `quota`.
    pub fn acquire(&mut self, now: Instant, quota: Quota) -> bool {
        self.permit = self.permit.take().or_else(|| quota.take());
        if self.permit.is_some() {
            self.want(now);
        }
        self.permit.is_some()
    }

    pub fn hang_up(&mut self, now: Instant) {
        self.is_wanted = false;
        self.call.iter_mut().for_each(|call| call.hang_up(now));
    }

    pub fn fill(&mut self, now: Instant, call: Option<Box<Call>>) {
        if call.is_none() {
            (self.is_refused, self.not_before) = (true, now + FULL_PAUSE);
        }
        (self.call, self.is_wanted, self.used) = (call, false, now);
    }

    /// Hangs up once the call has been unused for `idle`, and advances it.
    pub fn advance(&mut self, cx: &mut Context, idle: Span) {
        if cx.now >= self.idle_at(idle) {
            self.hang_up(cx.now);
        }
        self.call.iter_mut().for_each(|call| call.advance(cx));
        self.release_if_vacant();
    }

    pub fn poll_event(&mut self, cx: &mut Context) -> Option<Event> {
        let event = self.call.as_mut()?.poll_event(cx)?;
        match event {
            Event::Admitted(_) => self.is_refused = false,
            Event::Refused(refusal) => {
                (self.is_refused, self.not_before) = (true, cx.now + refusal.retry_after)
            }
            Event::Ended(_) => (self.call, self.not_before) = (None, self.not_before.max(cx.now + PAUSE)),
            _ => {}
        }
        self.release_if_vacant();
        Some(event)
    }

    fn release_if_vacant(&mut self) {
        if self.call.is_none() && !self.is_wanted {
            self.permit = None;
        }
    }

    pub fn idle_at(&self, idle: Span) -> Instant {
        self.call.as_ref().filter(|call| call.is_admitted()).map_or(Instant::NEVER, |_| self.used + idle)
    }
}
