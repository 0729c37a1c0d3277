//! The sender of call control: this party's fragments, each written, saved, acknowledged and then delivered.

use std::collections::VecDeque;

use wire::mail::Claim;

use crate::backoff::Backoff;
use crate::control::checkpoint::Sent;
use crate::control::fragment::{
    Cursor, MAX_MESSAGE, MAX_TEXT, MessageFragment, MessageId, MessageStreamId, Role,
};
use crate::control::slot::{self, Slot};
use crate::event::{Event, Events, SendError};

/// The send window: unacknowledged bytes before back-pressure, about four seconds at the rate that edges allow.
const WINDOW_BYTES: usize = 128 * 1_024;

/// The same in fragments.
pub const WINDOW_FRAGMENTS: u64 = 1_024;

/// Every fragment is kept until it is delivered. This many bytes of them are more than a mailbox's usual quota.
const KEPT_BYTES: usize = 5 << 20;

/// A fragment that has had no receipt.
pub struct Pending {
    pub fragment: MessageFragment,
    /// The stamp of its envelope, once it has been sent to the mailbox.
    pub stamp: Option<u32>,
    pub stored: bool,
    pub rejected: bool,
    pub put: Backoff,
}

/// A place between two messages of this stream.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Place {
    /// Those of the fragment just before it.
    pub number: u64,
    pub seq: u64,
    /// That fragment was the goodbye.
    pub closed: bool,
}

impl Place {
    fn after(fragment: &MessageFragment) -> Self {
        Self { number: fragment.number, seq: fragment.seq, closed: fragment.role == Role::Goodbye }
    }
}

/// What is known of the delivery of messages that were acknowledged in earlier streams.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Earlier {
    /// The receiver is still reading those streams.
    Unread,
    /// It has left them, with a receipt that names this message. Any before that may have been lost from the mailbox.
    Named(u64),
    /// Those up to this one were delivered. Nothing will show that the others were.
    Delivered(u64),
}

/// The sender's side of one message stream.
pub struct Outgoing {
    /// Their numbers are consecutive, and end at `written`.
    pending: VecDeque<Pending>,
    bytes: usize,
    pub mark: MessageStreamId,
    /// No fragment leaves until this incarnation has a stream.
    pub stream: Option<Slot>,
    pub written: Place,
    /// See [`Sent::last`].
    pub last: MessageId,
    /// A fragment may leave only once it is saved, so that a checkpoint tells which messages never did.
    pub saved: u64,
    pub acked: Place,
    pub delivered: Place,
    /// The record has named this incarnation since it wrote the messages up to this one. A later incarnation's may be
    /// in the mailbox and come before any others, so those are not acknowledged to the app, even if they have receipts.
    pub checked: u64,
    /// The other party can't have ended settled without the acknowledged messages up to this one, unless a check has shown it.
    pub confirmed: u64,
    /// The last messages that the app was told are acknowledged, and delivered.
    told: [u64; 2],
    /// Messages up to this one were acknowledged in earlier streams.
    acked_before: u64,
    earlier: Earlier,
    /// The latest receipt that any incarnation is known to have had.
    pub receipt: Cursor,
    /// The last message whose receipt came before the next was written.
    pub last_alone: MessageId,
    /// The highest number that may be filled in the mailbox.
    pub put_through: u64,
    /// The mailbox is taken to have the acknowledged fragments up to this one.
    intact: u64,
    /// The last slot that was delivered without being stored. It leaves a gap in the mailbox.
    gap: Slot,
    /// It has given up messages of an earlier incarnation, and so can't acknowledge any after them.
    pub stale: bool,
    /// The messages after this one stay here until the checkpoint is known to have been the latest.
    pub unproven: Option<u64>,
    /// How many messages this incarnation has given up.
    dropped: u64,
}

impl Outgoing {
    /// Carries over the unacknowledged messages of `saved`. The goodbye is for the owner to write again.
    pub fn new(mark: MessageStreamId, saved: Sent) -> Self {
        let acked = Place { seq: saved.acked, ..Place::default() };
        let mut outgoing = Self {
            pending: VecDeque::new(),
            bytes: 0,
            mark,
            stream: None,
            written: acked,
            last: saved.last,
            saved: 0,
            acked,
            delivered: Place { seq: saved.delivered, ..Place::default() },
            checked: saved.told,
            confirmed: saved.told,
            told: [saved.told, saved.delivered],
            acked_before: saved.acked,
            earlier: if saved.delivered < saved.acked {
                Earlier::Unread
            } else {
                Earlier::Delivered(saved.acked)
            },
            receipt: saved.receipt,
            last_alone: MessageId::default(),
            put_through: 0,
            intact: u64::MAX,
            gap: 0,
            stale: saved.stale,
            unproven: saved.unproven,
            dropped: 0,
        };
        saved.fragments.into_iter().for_each(|fragment| outgoing.keep(fragment));
        outgoing.saved = outgoing.written.number;
        outgoing
    }

    pub fn snapshot(&self) -> Sent {
        let fragments = self.after(self.acked.number).map(|pending| &pending.fragment);
        Sent {
            written: self.written.seq,
            last: self.last,
            acked: self.acked.seq,
            delivered: self.told[1],
            told: self.told[0],
            closed: self.written.closed,
            stale: self.stale,
            unproven: self.unproven,
            receipt: self.receipt,
            fragments: fragments.filter(|it| it.role != Role::Goodbye).cloned().collect(),
        }
    }

    /// Starts afresh without a stream or a goodbye, with those unacknowledged messages whose writer it `keeps`.
    pub fn restart(&mut self, keeps: impl Fn(MessageStreamId) -> bool) {
        let unsaved = self.after(self.saved).next().map(|pending| pending.fragment.clone());
        let mut sent = self.snapshot();
        let is_dropped = |it: &&MessageFragment| it.role == Role::Completes && !keeps(it.mark);
        let dropped = self.dropped + sent.fragments.iter().filter(is_dropped).count() as u64;
        sent.fragments.retain(|fragment| keeps(fragment.mark));
        let saved =
            sent.fragments.iter().filter(|it| unsaved.as_ref().is_none_or(|next| it.number < next.number));
        let saved = saved.count() as u64;
        *self = Self { saved, put_through: self.put_through, dropped, ..Self::new(self.mark, sent) };
    }

    /// How many earlier incarnations wrote the messages that are not acknowledged.
    pub fn carried_marks(&self) -> usize {
        let messages = self.after(self.acked.number).filter(|it| it.fragment.role == Role::Completes);
        let mut marks: Vec<_> = messages.map(|it| it.fragment.mark).filter(|&it| it != self.mark).collect();
        marks.dedup();
        marks.len()
    }

    /// How many fragments, at the end, have to stay here since they may be repeats.
    pub fn withheld(&self) -> u64 {
        let is_unproven = |it: &&Pending| self.unproven.is_some_and(|seq| it.fragment.seq > seq);
        self.pending.iter().rev().take_while(is_unproven).count() as u64
    }

    /// Prefetches what a packet of media reads.
    pub fn prefetch(&self, pass: wire::prefetch::Pass) {
        pass.fetch(&self.pending);
        pass.fetch(&self.stream);
    }

    /// The last fragment that may leave.
    pub fn released(&self) -> u64 {
        self.saved.min(self.written.number - self.withheld())
    }

    /// Withholds no more, and returns whether any were. They leave once a checkpoint no longer says that they have not.
    pub fn release(&mut self) -> bool {
        let unproven = self.withheld();
        (self.saved, self.unproven) = (self.saved.min(self.written.number - unproven), None);
        unproven > 0
    }

    /// Forgets those that are withheld. A goodbye among them is for the owner to write again.
    pub fn drop_withheld(&mut self) {
        for _ in 0..self.withheld() {
            let Some(Pending { fragment, .. }) = self.pending.pop_back() else { break };
            self.bytes -= fragment.size();
            self.dropped += u64::from(fragment.role == Role::Completes);
            let seq = fragment.seq - u64::from(fragment.role != Role::Goodbye);
            self.written = Place { number: fragment.number - 1, seq, closed: false };
        }
        self.saved = self.saved.min(self.written.number);
    }

    /// Whether word of delivery waits for the mailbox to say if it has lost anything.
    pub fn awaits_audit(&self) -> bool {
        matches!(self.earlier, Earlier::Named(_))
    }

    /// Handles the verdict that it waits for: whether the earlier streams were `whole` when the receiver left them.
    pub fn close_earlier(&mut self, is_whole: bool) {
        if let Earlier::Named(seq) = self.earlier {
            self.earlier = Earlier::Delivered(if is_whole { seq } else { 0 });
        }
    }

    /// How many messages the app has not been told are acknowledged, including those that were given up.
    pub fn untold(&self) -> u64 {
        self.written.seq.saturating_sub(self.told[0]) + self.dropped
    }

    /// The last message that the app was told is acknowledged.
    pub fn told(&self) -> u64 {
        self.told[0]
    }

    /// Whether the app has yet to be told of an acknowledgement.
    pub fn has_untold(&self) -> bool {
        self.told[0] < self.acked.seq && !self.stale
    }

    /// Tells the app of the acknowledgements and receipts for messages that are checked, up to the `last`. Returns
    /// whether there were any.
    pub fn tell(&mut self, last: u64, events: &mut Events) -> bool {
        let before @ [acked, delivered] = self.told;
        let checked = if self.stale { acked } else { self.checked.min(self.confirmed).min(last) };
        self.told[0] = acked.max(self.acked.seq.min(checked));
        events.extend((acked + 1..=self.told[0]).map(|seq| Event::Acked { seq }));
        if let Earlier::Delivered(shown) = self.earlier {
            self.told[1] = delivered.max(self.delivered.seq.min(checked));
            let news = (delivered + 1..=self.told[1]).filter(|&seq| seq <= shown || seq > self.acked_before);
            events.extend(news.map(|seq| Event::Delivered { seq }));
        }
        self.told != before
    }

    /// Raises [`Self::confirmed`] to the message `seq`, as far as that is acknowledged.
    pub fn confirm(&mut self, seq: u64) {
        self.confirmed = self.confirmed.max(seq.min(self.acked.seq));
    }

    /// Notes that the record has named this incarnation since the fragment `number` was written. Returns its message.
    pub fn check_through(&mut self, number: u64) -> u64 {
        let last = self.pending.range(..self.index_after(number)).next_back().map_or(0, |it| it.fragment.seq);
        self.checked = self.checked.max(last);
        last
    }

    /// Whether the send window is closed.
    pub fn is_full(&self) -> bool {
        let unacked = || self.after(self.acked.number).map(|pending| pending.fragment.size()).sum::<usize>();
        self.written.number - self.acked.number >= WINDOW_FRAGMENTS
            || self.bytes >= WINDOW_BYTES && unacked() >= WINDOW_BYTES
            || self.bytes >= KEPT_BYTES
            || self.written.number + WINDOW_FRAGMENTS >= slot::STREAM_SLOTS
    }

    /// Cuts a message into fragments, and returns its number.
    pub fn write(&mut self, body: &[u8]) -> Result<u64, SendError> {
        if body.len() > MAX_MESSAGE {
            return Err(SendError::TooLarge);
        } else if self.stale {
            return Err(SendError::StaleState);
        } else if self.is_full() {
            return Err(SendError::Full);
        }
        let seq = self.written.seq + 1;
        let mut rest = body;
        while rest.len() > MAX_TEXT {
            self.append(seq, Role::Continues, &rest[..MAX_TEXT]);
            rest = &rest[MAX_TEXT..];
        }
        self.append(seq, Role::Completes, rest);
        self.last = MessageId(self.mark, seq);
        Ok(seq)
    }

    /// Ends the stream with a goodbye, whose text is `words`.
    pub fn close(&mut self, words: &[u8]) {
        if !self.written.closed {
            self.append(self.written.seq, Role::Goodbye, words);
        }
    }

    fn append(&mut self, seq: u64, role: Role, text: &[u8]) {
        self.keep(MessageFragment { number: 0, seq, mark: self.mark, role, text: text.to_vec() });
    }

    fn keep(&mut self, mut fragment: MessageFragment) {
        fragment.number = self.written.number + 1;
        (self.written, self.bytes) = (Place::after(&fragment), self.bytes + fragment.size());
        self.pending.push_back(Pending {
            fragment,
            stamp: None,
            stored: false,
            rejected: false,
            put: Backoff::default(),
        });
    }

    /// Records that `sent` is on disk.
    pub fn save(&mut self, sent: &Sent) {
        let last = sent.unproven.filter(|_| self.unproven.is_none()).unwrap_or(sent.written);
        let is_covered =
            |it: &&Pending| it.fragment.seq <= last && (sent.closed || it.fragment.role != Role::Goodbye);
        self.saved += self.after(self.saved).take_while(is_covered).count() as u64;
    }

    /// The number of the oldest fragment that is still here.
    pub fn first(&self) -> u64 {
        self.delivered.number + 1
    }

    fn index_after(&self, number: u64) -> usize {
        (number.saturating_sub(self.delivered.number) as usize).min(self.pending.len())
    }

    /// The fragments with higher numbers than this one.
    pub fn after(&self, number: u64) -> impl Iterator<Item = &Pending> {
        self.pending.range(self.index_after(number)..)
    }

    /// Those that the mailbox may lack: the ones that are not acknowledged, and any that it may have lost.
    pub fn unsure_mut(&mut self) -> impl Iterator<Item = &mut Pending> {
        self.pending.range_mut(self.index_after(self.acked.number.min(self.intact))..)
    }

    /// Has every fragment that is still here stored again, even if it was acknowledged.
    pub fn store_again(&mut self) {
        self.intact = 0;
        self.pending.iter_mut().for_each(|it| (it.stored, it.put) = (false, Backoff::default()));
    }

    /// How many fragments that were acknowledged have yet to be stored again.
    pub fn unrestored(&self) -> u64 {
        let acked = self.after(self.intact).take_while(|it| it.fragment.number <= self.acked.number);
        acked.filter(|it| !it.stored).count() as u64
    }

    /// The number of the fragment in the slot `at`, if that is in this stream.
    pub fn number_of(&self, at: Slot) -> Option<u64> {
        (self.stream == Some(slot::stream_of(at))).then(|| slot::number(at))
    }

    /// The fragment that has the number `at` in the mailbox.
    pub fn in_slot(&mut self, at: u64) -> Option<&mut Pending> {
        let index = self.number_of(slot::among(at, self.stream))?.checked_sub(self.first())?;
        self.pending.get_mut(index as usize)
    }

    /// The [`Claim`] that goes with each fragment that it stores.
    pub fn claim(&self) -> Claim {
        Claim::new(self.mark, 0)
    }

    /// The number up to which every fragment is acknowledged or stored. What is stored after a gap counts only once
    /// the record says that receipts have passed the gap, or a receiver without state would wait there.
    pub fn safe(&self, recorded: Cursor) -> u64 {
        let stored = self.after(self.acked.number).take_while(|it| it.stored && recorded.slot >= self.gap);
        self.acked.number + stored.count() as u64
    }

    /// Acknowledges the whole messages up to the fragment `number`.
    pub fn ack_through(&mut self, number: u64) {
        let fragments = self.after(self.acked.number).map(|pending| &pending.fragment);
        let last =
            fragments.take_while(|it| it.number <= number).filter(|it| it.role != Role::Continues).last();
        self.acked = last.map_or(self.acked, Place::after);
    }

    /// Acknowledges those that were carried over, up to the message `last`, and returns whether there were any. The
    /// writer of that may have run on beside a later one of the `lineage`, which has used the same numbers.
    pub fn ack_carried(&mut self, last: MessageId, lineage: &[MessageStreamId]) -> bool {
        // A writer that an earlier version dropped from the lineage came after its first, and before its others.
        let place = |mark, seq| (mark != lineage[0], lineage.iter().position(|&it| it == mark), seq);
        let (last, proven, before) = (place(last.0, last.1), self.unproven.unwrap_or(0), self.acked);
        let is_covered = |Pending { fragment: it, .. }: &&Pending| {
            last.1.is_some() && place(it.mark, it.seq) <= last && it.seq <= proven && it.role != Role::Goodbye
        };
        self.ack_through(before.number + self.after(before.number).take_while(is_covered).count() as u64);
        self.acked != before
    }

    /// Handles the other party's cursor, from a note or from its record. Our messages are those of this `lineage`.
    pub fn handle_receipt(&mut self, cursor: Cursor, lineage: &[MessageStreamId]) {
        let number = self.number_of(cursor.slot);
        if !cursor.is_sane() || number.is_some_and(|number| number > self.released()) {
            return;
        }
        self.receipt = self.receipt.max(cursor);
        let Some(number) = number else { return };
        self.ack_through(number);
        if self.earlier == Earlier::Unread {
            let MessageId(mark, seq) = cursor.before_gap().last;
            self.earlier = Earlier::Named(if lineage.contains(&mark) { seq } else { 0 });
        }
        self.delivered.seq = self.delivered.seq.max(self.acked_before);
        let number = number.min(self.acked.number);
        while let Some(Pending { fragment, stored, .. }) =
            self.pending.pop_front_if(|it| it.fragment.number <= number)
        {
            self.bytes -= fragment.size();
            self.delivered = Place::after(&fragment);
            if !stored {
                self.gap = slot::at(slot::stream_of(cursor.slot), fragment.number);
            }
            if fragment.role == Role::Completes && fragment.seq == self.written.seq {
                self.last_alone = MessageId(fragment.mark, fragment.seq);
            }
        }
    }
}
