//! This party's messages. They wait in `outgoing`, and go to the other party (`direct`) or to the mailbox (`storing`).

pub mod check;
mod direct;
pub mod outgoing;
pub mod storing;

use wire::{Instant, Span};

use self::check::Check;
use self::direct::Direct;
use self::outgoing::Outgoing;
use self::storing::{Audit, Fence};
use super::checkpoint::Sent;
use super::fragment::{Cursor, MessageId, MessageStreamId};
use super::slot::Slot;
use crate::event::Events;

/// How long the record of a receipt waits for the next of a burst, and for all of them.
const WAIT_FOR_RECEIPTS: [Span; 2] = [Span::from_millis(40), Span::from_millis(400)];

pub struct Sender {
    pub outgoing: Outgoing,
    pub direct: Direct,
    pub fence: Fence,
    pub check: Check,
    pub audit: Audit,
    /// The latest of the other party's streams whose writer has given the furthest receipt, or 0 if that is only known from the state.
    pub receipted_in: Slot,
    /// When a receipt last brought news.
    receipted_at: Instant,
    /// While the receiver works through a burst: when the first and the last of its receipts came.
    burst: Option<[Instant; 2]>,
    /// The latest receipt in a checkpoint that is on disk.
    pub saved_receipt: Cursor,
    /// How many messages the checkpoint knew of, until it is found to be out of date.
    pub resumed_after: Option<u64>,
}

impl Sender {
    pub fn new(mark: MessageStreamId, saved: Sent, is_resumed: bool) -> Self {
        let (resumed_after, saved_receipt) = (is_resumed.then_some(saved.written), saved.receipt);
        let mut outgoing = Outgoing::new(mark, saved);
        outgoing.unproven = outgoing.unproven.or(resumed_after);
        let (fence, check, audit) = Default::default();
        Self {
            outgoing,
            direct: Direct::new(),
            fence,
            check,
            audit,
            receipted_in: 0,
            burst: None,
            receipted_at: Instant::default(),
            saved_receipt,
            resumed_after,
        }
    }

    /// Starts afresh without a stream, with those unacknowledged messages whose writer it `keeps`.
    pub fn restart(&mut self, keeps: impl Fn(MessageStreamId) -> bool) {
        self.outgoing.restart(keeps);
        self.direct.restart();
        (self.fence, self.audit) = Default::default();
    }

    /// Resets the retry timers, because the mailbox is reachable again.
    pub fn hurry(&mut self) {
        self.fence.hurry(&mut self.outgoing);
        self.check.hurry();
    }

    /// Whether an earlier incarnation of this `lineage` sent this message after the checkpoint was made.
    pub fn has_forgotten(&self, MessageId(mark, seq): MessageId, lineage: &[MessageStreamId]) -> bool {
        mark != self.outgoing.mark
            && lineage.contains(&mark)
            && self.outgoing.unproven.or(self.resumed_after).is_some_and(|sent| seq > sent)
    }

    /// Handles the `cursor` of the writer of the other party's `stream`. Returns whether it names more messages.
    pub fn handle_receipt(
        &mut self,
        now: Instant,
        (stream, cursor): (Slot, Cursor),
        is_late: bool,
        lineage: &[MessageStreamId],
    ) -> bool {
        let (delivered, last) = (self.outgoing.delivered.seq, self.outgoing.receipt.last);
        let before = (self.outgoing.acked, self.receipted_in);
        self.outgoing.handle_receipt(cursor, lineage);
        if self.outgoing.receipt.last != last {
            self.receipted_in = stream;
        } else if cursor.last == last && !is_late {
            self.receipted_in = self.receipted_in.max(stream);
        }
        if (self.outgoing.acked, self.receipted_in) != before {
            self.receipted_at = now;
        }
        (self.outgoing.delivered.seq, self.outgoing.receipt.last) != (delivered, last)
    }

    /// Tells the app of the acknowledgements and receipts that have passed their [`Check`], up to the `last`. Returns
    /// whether there were any.
    pub fn tell(&mut self, last: u64, events: &mut Events) -> bool {
        if self.check.covers(self.receipted_in, self.receipted_at) {
            self.outgoing.confirm(u64::MAX);
        }
        self.outgoing.tell(last, events)
    }

    /// Notes whether the receiver, which has just given a receipt, `has_more` messages that need not wait.
    pub fn expect_receipts(&mut self, now: Instant, has_more: bool) {
        let first = self.burst.filter(|_| now < self.gathers_receipts_until()).map_or(now, |it| it[0]);
        self.burst = has_more.then_some([first, now]);
    }

    /// Until when one write of the record may yet cover more receipts.
    pub fn gathers_receipts_until(&self) -> Instant {
        let [next, all] = WAIT_FOR_RECEIPTS;
        self.burst.map_or(Instant::default(), |[first, last]| (last + next).min(first + all))
    }

    /// The latest receipt that no later incarnation can forget, given the one that is `recorded`.
    pub fn lasting_receipt(&self, recorded: Option<Cursor>) -> Cursor {
        // A message of an earlier stream may be stored again in this one, and be fetched with only the record to go by.
        let is_ours = self.outgoing.number_of(self.saved_receipt.slot).is_some();
        // A copy of the state may hold both that message and the next, and only the record outlasts both parties' disks.
        let is_enough = is_ours && self.saved_receipt.last == self.outgoing.last_alone;
        let kept = recorded.max(is_enough.then_some(self.saved_receipt)).unwrap_or_default();
        if kept.last == self.outgoing.receipt.last { self.outgoing.receipt } else { kept }
    }
}
