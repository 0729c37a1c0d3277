//! Both parties' goodbyes, and how far this incarnation is through its own.
//!
//! A party's goodbye is written once. Its [`Farewell`] is kept in the state and in the record, and later incarnations only
//! copy it. Only a denial amends it: see [`Control::handle_denial`] and [`Control::review_hang_up`].

use wire::Instant;
use wire::access::{Reason, Refusal};

use super::farewell::{Cause, Farewell};
use super::fragment::{Cursor, MessageId};
use super::slot::{self, Slot};
use super::store_client::record::Goodbye;
use super::{Checkpoint, Control, Owed};
use crate::event::{EndReason, Events};

/// How far this incarnation is through its part in the call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Closing {
    Open,
    /// It stores and collects what it can before it leaves.
    WindingDown,
    /// It has also written the goodbye into its stream.
    Closed,
    /// It takes no more messages.
    Left,
}

/// What is known of the other party's goodbye before that has had its turn. Each holds the refusal in it, if any.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Announcement {
    #[default]
    Absent,
    /// A note of this stream has announced it, and the messages before it may yet come.
    AfterMessages(Slot, Option<Refusal>),
    /// They are not waited for.
    Final(Option<Refusal>),
}

/// What is known of each party's goodbye.
#[derive(Default)]
pub struct Goodbyes {
    /// Present once any incarnation of this party has said goodbye.
    pub cause: Option<Cause>,
    /// See [`Farewell::answered`].
    pub answered: MessageId,
    /// An earlier incarnation said it, and may have ended settled. See [`super::fragment::Receipt::is_late`].
    pub is_late: bool,
    /// Present if it is a hang-up that no record is known to have. It does not bind an incarnation of another lineage that
    /// started at or after this time, in milliseconds since 1970.
    pub unheard_hang_up: Option<u64>,
    /// This incarnation's app has hung up too. That binds any other which has gone.
    is_own_hang_up: bool,
    /// It is a refusal that came before the mailbox's first answer.
    is_hasty: bool,
    /// Present if edges pass on nothing but this party's goodbye and its fetches.
    denial: Option<Refusal>,
    announcement: Announcement,
    /// The other party's last receipt that acknowledged nothing, because it was late.
    pub late_receipt: Cursor,
}

impl Goodbyes {
    /// Goes on with the goodbye that `checkpoint` holds.
    pub fn new(checkpoint: &Checkpoint) -> Self {
        let has_goodbye = checkpoint.sent.closed || checkpoint.has_hung_up_outside;
        let cause = has_goodbye.then(|| Cause::of(checkpoint.refusal, checkpoint.is_answer));
        let unheard_hang_up = checkpoint.unheard_hang_up.filter(|_| cause == Some(Cause::HungUp));
        Self {
            cause,
            unheard_hang_up,
            answered: checkpoint.answered,
            is_late: checkpoint.sent.closed,
            ..Self::default()
        }
    }

    /// Whether this party can store no fragment, or the other could not use one.
    pub fn is_denied(&self) -> bool {
        self.denial.is_some() || self.cause.is_some_and(Cause::is_denial)
    }

    /// What counts of the other party's `echo` of our receipt. It does not say who hung up first, so it ends the call only
    /// if it comes `with_goodbye`.
    pub fn vet(&self, echo: Cursor, with_goodbye: bool) -> Cursor {
        Cursor { closed: echo.closed && (with_goodbye || self.cause.is_some()), ..echo }
    }

    /// Handles a note of `stream` which says that a goodbye with this `refusal` waits behind its messages.
    pub fn announce(&mut self, stream: Slot, refusal: Option<Refusal>) {
        if self.announcement == Announcement::Absent {
            self.announcement = Announcement::AfterMessages(stream, refusal);
        }
    }

    /// Handles a note of `stream` that has no goodbye. If an earlier stream had one, its writer's state is lost.
    pub fn handle_open_stream(&mut self, stream: Slot) {
        if let Announcement::AfterMessages(announced, refusal) = self.announcement
            && announced < stream
        {
            self.announcement = Announcement::Final(refusal);
        }
    }

    /// Acts on a goodbye in the other party's record, without the messages before it. They are still collected.
    pub fn stop_waiting(&mut self, refusal: Option<Refusal>) {
        if self.announcement == Announcement::Absent {
            self.announcement = Announcement::Final(refusal);
        }
    }
}

impl Control {
    /// Prepares to leave.
    pub fn wind_down(&mut self, now: Instant) {
        (self.closing, self.store.findings.saw_empty_mailbox, self.deadline) =
            (Closing::WindingDown, false, now);
    }

    /// Whether this incarnation has said goodbye.
    pub fn has_closed(&self) -> bool {
        self.closing >= Closing::Closed
    }

    /// Says goodbye, after all that was sent. The `refusal` counts only if the party has not said it before.
    pub fn close(&mut self, now: Instant, refusal: Option<Refusal>, events: &mut Events) {
        if self.goodbyes.cause.is_none() {
            self.outside.iter_mut().chain(&mut self.on_trial).for_each(|it| it.has_hung_up = true);
            self.goodbyes.cause = Some(Cause::of(refusal, self.peer_has_hung_up()));
            self.goodbyes.answered = self.receiver.incoming.expected;
            let since_ms = if self.succession.was_recorded() { 0 } else { self.succession.started_ms() };
            self.goodbyes.unheard_hang_up = (self.goodbyes.cause == Some(Cause::HungUp)).then_some(since_ms);
            self.goodbyes.is_hasty = refusal.is_some() && !self.store.findings.is_read;
        }
        self.write_goodbye(now, events);
    }

    /// Whether the call may have been admitted in spite of this `refusal`: an earlier incarnation has joined it, and so has
    /// the other party, which was not refused.
    pub fn may_outlast(&self, refusal: Refusal) -> bool {
        matches!(refusal.reason, Reason::Capacity | Reason::Unreachable | Reason::Slow { .. })
            && self.succession.rival > 0
            && self.receiver.incoming.latest > 0
            && self.peer_refusal().is_none()
    }

    /// Takes back a goodbye that has not been recorded, if the mailbox's first answer shows that the call may outlast its refusal.
    pub(super) fn review_refusal(&mut self, now: Instant, events: &mut Events) {
        let is_hasty = std::mem::take(&mut self.goodbyes.is_hasty) && self.sender.outgoing.stream.is_none();
        if is_hasty && self.goodbyes.cause.and_then(Cause::refusal).is_some_and(|it| self.may_outlast(it)) {
            (self.goodbyes.cause, self.closing) = (None, Closing::WindingDown);
            self.restart_outgoing(now, |_| true, events);
        }
    }

    /// Ends the stream with the party's goodbye, if it has one, and has the stream saved.
    pub(super) fn write_goodbye(&mut self, now: Instant, events: &mut Events) {
        if let Some(farewell) = self.farewell() {
            self.closing = self.closing.max(Closing::Closed);
            self.notes.owe(Owed::Note);
            self.sender.outgoing.close(&farewell.encode());
        }
        self.wrote(now, events);
    }

    /// What this party's goodbye says, if it has one.
    pub(super) fn farewell(&self) -> Option<Farewell> {
        self.goodbyes.cause.map(|cause| Farewell {
            cause,
            last: self.sender.outgoing.last,
            answered: self.goodbyes.answered,
        })
    }

    /// Copies the goodbye that an earlier incarnation said.
    pub(super) fn adopt_goodbye(&mut self, now: Instant, farewell: Farewell, events: &mut Events) {
        (self.goodbyes.cause, self.goodbyes.is_hasty) = (Some(farewell.cause), false);
        self.goodbyes.unheard_hang_up = None;
        (self.sender.outgoing.last, self.goodbyes.answered) = (farewell.last, farewell.answered);
        self.receiver.incoming.expect_message(farewell.answered);
        if self.sender.outgoing.stream.is_none() {
            // No message may follow a goodbye. Those that were carried over came before it.
            let mark = self.sender.outgoing.mark;
            self.restart_outgoing(now, |writer| writer != mark, events);
        }
    }

    /// If the other party's goodbye is an answer, this party has hung up, though neither its state nor its record may say so.
    pub(super) fn heed_answer(&mut self, now: Instant, events: &mut Events) {
        if let Some(answer) = self.receiver.incoming.answer.filter(|_| self.goodbyes.cause.is_none()) {
            let farewell =
                Farewell { cause: Cause::HungUp, last: answer.answered, answered: MessageId::default() };
            self.adopt_goodbye(now, farewell, events);
        }
    }

    /// See [`Goodbyes::unheard_hang_up`]. It is absent once the other party has said goodbye too.
    pub(super) fn unheard_hang_up(&self) -> Option<u64> {
        self.goodbyes.unheard_hang_up.filter(|_| !self.peer_has_hung_up() && !self.is_peer_closed())
    }

    /// Keeps a hang-up from ending a call that has moved elsewhere. An incarnation that has inherited one is no fresh start:
    /// it only finishes the work of the one that hung up, and has no better right to the record.
    ///
    /// A party that is denied has no call left to move. It stays to collect, and the denial takes that hang-up's place.
    pub(super) fn review_hang_up(&mut self, now: Instant, events: &mut Events) {
        let is_inherited = self.goodbyes.unheard_hang_up != Some(self.succession.started_ms());
        if self.store.recorder.stored.as_ref().is_some_and(|it| it.goodbye.is_some()) {
            self.goodbyes.unheard_hang_up = None;
        } else if let Some(reason) = self.reason_to_give_way().filter(|_| is_inherited)
            && self.sender.outgoing.stream.is_none()
        {
            if let Some(denial) = self.goodbyes.denial {
                (self.goodbyes.cause, self.goodbyes.unheard_hang_up) = (Some(Cause::Refused(denial)), None);
                self.wrote(now, events);
            } else {
                self.succession.give_way(reason);
            }
        }
    }

    /// How an incarnation with an unheard hang-up ends, unless the record's writer is shown to be bound by that.
    fn reason_to_give_way(&self) -> Option<EndReason> {
        // A goodbye that only tells of the same denial does not show that the other party has heard the hang-up.
        let are_both_denied = self.goodbyes.denial.is_some()
            && self.peer_refusal().is_some_and(|it| it.reason == Reason::Denied);
        let since_ms = if are_both_denied { self.goodbyes.unheard_hang_up } else { self.unheard_hang_up() }?;
        let record =
            self.store.recorder.stored.as_ref().filter(|it| !self.succession.lineage.contains(&it.mark))?;
        if self.goodbyes.is_own_hang_up && self.succession.has_gone(record) {
            return None;
        }
        match if since_ms == 0 { Some(true) } else { self.succession.has_moved_since(since_ms, record) } {
            Some(has_moved) => has_moved.then_some(EndReason::Superseded),
            None => Some(EndReason::Lost),
        }
    }

    /// Notes that this incarnation's app has hung up, whether or not an earlier one had.
    pub fn note_own_hang_up(&mut self) {
        self.goodbyes.is_own_hang_up = true;
    }

    /// Whether nobody has heard its goodbye, and it has left the call to another incarnation.
    pub(super) fn is_goodbye_void(&self) -> bool {
        match self.yielded() {
            // Only its token was denied. The party's other token may be given the same state.
            Some(EndReason::Refused) => true,
            Some(EndReason::Superseded) => self.unheard_hang_up().is_some(),
            reason => reason.is_some() && self.reason_to_give_way().is_some(),
        }
    }

    /// Why this party said goodbye, if any of its incarnations has.
    pub fn goodbye(&self) -> Option<Cause> {
        self.goodbyes.cause
    }

    /// Handles an edge's `denial`. If the goodbye follows messages that can now never leave, the denial becomes its
    /// cause: the other party must not wait for them, nor take the hang-up for clean.
    pub fn handle_denial(&mut self, now: Instant, denial: Refusal, events: &mut Events) {
        let is_cut_short = self.sender.outgoing.acked.seq < self.sender.outgoing.written.seq;
        if is_cut_short && self.goodbyes.cause.is_some_and(|it| !it.is_denial()) {
            self.goodbyes.cause = Some(Cause::Refused(denial));
            self.wrote(now, events);
        }
        self.goodbyes.denial = Some(denial);
    }

    pub fn peer_has_hung_up(&self) -> bool {
        self.receiver.incoming.is_closed() || self.goodbyes.announcement != Announcement::Absent
    }

    /// Whether the other party has hung up behind messages that may yet come.
    pub fn awaits_last_words(&self) -> bool {
        matches!(self.goodbyes.announcement, Announcement::AfterMessages(_, None))
            && self.goodbyes.cause.is_none()
            && !self.receiver.incoming.is_closed()
            && !self.has_given_up()
    }

    /// Whether the other party's record has a goodbye, though its messages may not all have come.
    pub fn is_peer_closed(&self) -> bool {
        self.store.findings.their_goodbye.is_some()
    }

    /// Acts on that goodbye without waiting for them any longer.
    pub fn heed_recorded_goodbye(&mut self) {
        self.store.findings.their_goodbye.into_iter().for_each(|it| self.goodbyes.stop_waiting(it.refusal()));
    }

    /// The refusal in the other party's goodbye. If an earlier incarnation had that goodbye, only the record shows it.
    pub fn peer_refusal(&self) -> Option<Refusal> {
        let announced = match self.goodbyes.announcement {
            Announcement::Absent => None,
            Announcement::AfterMessages(_, refusal) | Announcement::Final(refusal) => refusal,
        };
        let recorded = self.store.findings.their_goodbye.and_then(Cause::refusal);
        self.receiver.incoming.refusal.or(announced).or(recorded)
    }

    /// The goodbye as the record of `stream` must have it.
    pub(super) fn own_goodbye(&self, stream: Slot) -> Option<Goodbye> {
        let Goodbyes { cause, is_late, .. } = self.goodbyes;
        let written = self.sender.outgoing.written;
        cause.map(|cause| Goodbye {
            after: slot::at(stream, written.number - u64::from(written.closed)),
            refusal: cause.refusal(),
            is_late,
            is_answer: cause == Cause::PeerHungUp,
            ended_at: self
                .store
                .recorder
                .stored
                .as_ref()
                .filter(|_| is_late)
                .and_then(|it| it.timely_receipt()),
            last: self.sender.outgoing.last,
            answered: self.goodbyes.answered,
            has_left: self.closing == Closing::Left && self.lacks_room(),
            earlier_end: self.store.recorder.stored.as_ref().and_then(|it| it.end_before(stream)),
        })
    }

    /// Whether this party's goodbye follows a message that the mailbox has rejected.
    pub fn lacks_room(&self) -> bool {
        let outgoing = &self.sender.outgoing;
        self.has_closed()
            && self.may_store()
            && outgoing.after(outgoing.acked.number).any(|it| it.rejected && !it.stored)
    }

    /// Sends the last receipt, and takes no more messages: there would be no time to record them.
    pub fn leave(&mut self, now: Instant) {
        self.closing = Closing::Left;
        self.owe_note(now);
    }
}
