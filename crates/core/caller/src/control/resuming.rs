//! Taking a stream with the messages that a state has carried over, or giving them up if that state is old.

use wire::Instant;

use super::Control;
use super::receiver::incoming::MARKS_KEPT;
use super::slot::Slot;
use super::succession::Succession;
use crate::event::{ControlError, Event, Events};

impl Control {
    /// Lets the messages leave that were written after resuming, since they are no repeats.
    pub(super) fn release(&mut self, now: Instant, events: &mut Events) {
        if self.sender.outgoing.release() {
            self.wrote(now, events);
        }
    }

    /// The app was told too low a count of its messages, so any that it sends may be repeats.
    pub(super) fn report_old_state(&mut self, now: Instant, events: &mut Events) {
        if self.sender.resumed_after.is_some() && self.sender.outgoing.stream.is_none() {
            self.give_up_messages(now, events);
        } else if self.sender.resumed_after.is_some() {
            self.become_stale(events);
            self.drop_withheld(now, events);
        }
    }

    fn become_stale(&mut self, events: &mut Events) {
        if self.sender.resumed_after.take().is_some() && self.former.cursors.is_none()
            || !self.sender.outgoing.stale
        {
            events.push_back(Event::ControlFailed(ControlError::StaleState));
        }
        // Taking over would hide the evidence from the next incarnation, so the verdict is saved first.
        if !std::mem::replace(&mut self.sender.outgoing.stale, true) {
            self.succession.is_saved = !self.durable;
        }
    }

    pub(super) fn give_up_messages(&mut self, now: Instant, events: &mut Events) {
        self.become_stale(events);
        self.restart_outgoing(now, |_| false, events);
    }

    pub(super) fn drop_withheld(&mut self, now: Instant, events: &mut Events) {
        self.sender.outgoing.drop_withheld();
        self.write_goodbye(now, events);
    }

    /// Gives up sending if another incarnation has run since the checkpoint, so that messages would be repeated or come out
    /// of order, or if too many incarnations wrote those that were carried over for the receiver to recognize them.
    pub(super) fn judge_lineage(&mut self, now: Instant, events: &mut Events) {
        let marks = self.sender.outgoing.carried_marks();
        if !self.succession.is_successor(marks > 0) || marks >= MARKS_KEPT {
            self.give_up_messages(now, events);
        }
    }

    /// Saves which stream a new state is to follow, so that a kill before it has taken over does not make it look old.
    pub(super) fn note_predecessor(&mut self, events: &mut Events) {
        if self.sender.outgoing.stream.is_none() && self.sender.outgoing.carried_marks() == 0 {
            self.follow(self.succession.rival, events);
        }
    }

    /// Saves that `stream` comes before all the messages of this state, if that is new.
    pub(super) fn follow(&mut self, stream: Slot, events: &mut Events) {
        let Succession { inherited, predecessor, .. } = self.succession;
        if self.durable && inherited == 0 && stream > predecessor {
            self.succession.predecessor = stream;
            events.push_back(Event::Save);
        }
    }

    /// Takes `stream` as this incarnation's own.
    pub(super) fn begin_stream(&mut self, now: Instant, stream: Slot, events: &mut Events) {
        self.judge_lineage(now, events);
        if self.sender.outgoing.stream.is_some() {
            self.restart_outgoing(now, |_| true, events);
        }
        self.sender.outgoing.stream = Some(stream);
        self.wrote(now, events);
        (self.succession.is_accepted, self.receiver.accepted_at) = (false, 0);
        self.owe_note(now);
    }

    pub(super) fn restart_outgoing(
        &mut self,
        now: Instant,
        keeps: impl Fn(u32) -> bool,
        events: &mut Events,
    ) {
        let was_closed = self.sender.outgoing.written.closed;
        self.sender.restart(keeps);
        if was_closed { self.write_goodbye(now, events) } else { self.wrote(now, events) }
    }
}
