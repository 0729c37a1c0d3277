//! Taking a stream with the messages that a state has carried over, or giving them up if that state is old.

use wire::Instant;

use super::Control;
use super::incoming::MARKS_KEPT;
use super::slot::Slot;
use super::succession::Succession;
use crate::event::{ControlError, Event, Events};

impl Control {
    /// Lets the messages leave that were written after resuming, since they are no repeats.
    pub(super) fn release(&mut self, now: Instant, events: &mut Events) {
        if self.outgoing.release() {
            self.wrote(now, events);
        }
    }

    /// The app was told too low a count of its messages, so any that it sends may be repeats.
    pub(super) fn report_old_state(&mut self, now: Instant, events: &mut Events) {
        if self.resumed_after.is_some() && self.outgoing.stream.is_none() {
            self.give_up_messages(now, events);
        } else if self.resumed_after.is_some() {
            self.become_stale(events);
            self.drop_withheld(now, events);
        }
    }

    fn become_stale(&mut self, events: &mut Events) {
        if self.resumed_after.take().is_some() && self.former.cursors.is_none() || !self.outgoing.stale {
            events.push_back(Event::ControlFailed(ControlError::StaleState));
        }
        // Taking over would hide the evidence from the next incarnation, so the verdict is saved first.
        if !std::mem::replace(&mut self.outgoing.stale, true) {
            self.succession.is_saved = !self.durable;
        }
    }

    pub(super) fn give_up_messages(&mut self, now: Instant, events: &mut Events) {
        self.become_stale(events);
        self.restart_outgoing(now, |_| false, events);
    }

    pub(super) fn drop_withheld(&mut self, now: Instant, events: &mut Events) {
        self.outgoing.drop_withheld();
        self.write_goodbye(now, events);
    }

    /// Gives up sending if another incarnation has run since the checkpoint, so that messages would be repeated or come out
    /// of order, or if too many incarnations wrote those that were carried over for the receiver to recognize them.
    pub(super) fn judge_lineage(&mut self, now: Instant, events: &mut Events) {
        let marks = self.outgoing.carried_marks();
        if !self.succession.is_heir(marks > 0) || marks >= MARKS_KEPT {
            self.give_up_messages(now, events);
        }
    }

    /// Saves which stream a new state is to follow, so that a kill before it has taken over does not make it look old.
    pub(super) fn note_predecessor(&mut self, events: &mut Events) {
        let Succession { inherited, rival, predecessor, .. } = self.succession;
        let is_new = self.durable && inherited == 0 && self.outgoing.stream.is_none();
        if is_new && rival > predecessor && self.outgoing.carried_marks() == 0 {
            self.succession.predecessor = rival;
            events.push_back(Event::Save);
        }
    }

    /// Takes `stream` as this incarnation's own.
    pub(super) fn begin_stream(&mut self, now: Instant, stream: Slot, events: &mut Events) {
        self.judge_lineage(now, events);
        if self.outgoing.stream.is_some() {
            self.restart_outgoing(now, |_| true, events);
        }
        self.outgoing.stream = Some(stream);
        self.wrote(now, events);
        (self.succession.is_accepted, self.accepted_in) = (false, 0);
        self.owe_note(now);
    }

    pub(super) fn restart_outgoing(
        &mut self,
        now: Instant,
        keeps: impl Fn(u32) -> bool,
        events: &mut Events,
    ) {
        let was_closed = self.outgoing.written.closed;
        self.outgoing.restart(keeps);
        self.direct.restart();
        (self.fence, self.audit) = Default::default();
        if was_closed { self.write_goodbye(now, events) } else { self.wrote(now, events) }
    }
}
