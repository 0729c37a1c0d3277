//! Finding the former version's mail among the mailbox's low numbers, which may also be a web page's under the same name.

use wire::{Instant, Span, mail};

use super::copies::Copies;
use crate::control::fragment::MessageFragment;
use crate::control::slot::{self, Slot};
use crate::control::{Control, Envelopes, Mailbox};
use crate::event::Events;

/// After this many answers without a fragment of one of the former version's ranges, all are taken to have expired.
const BASELESS_ANSWERS: u8 = 10;

/// An answer does not say which copy it is from, and may come twice. Those within this time may be from the same one.
const SAME_COPY: Span = Span::from_millis(500);

/// That is longer by this, since answers to earlier fetches may be under way. It outlasts a proxy's timeout and the way back.
const SLOWEST_ANSWER: Span = Span::from_secs(5);

/// What a party has of the former version.
#[derive(Default)]
pub struct Former {
    /// See [`crate::Checkpoint::former`].
    pub cursors: Option<Vec<(u32, u64)>>,
    /// The app has yet to be told that it can't send with such a state.
    pub owes_verdict: bool,
    /// The mailbox holds mail of the former version. That comes before all other, and may not all be found.
    pub has_mail: bool,
    /// How often a wanted fragment of the range that is being read did not open: a web page's, say, in a call of the same name.
    strange: u8,
    pub copies: Copies,
    /// Until then, no more of those are counted. The second is for a party in a hurry.
    same_copy_until: [Instant; 2],
    /// The mailbox has held mail with such numbers, whether or not this incarnation has been given any.
    pub has_low_numbers: bool,
    /// The last of the former version's ranges that a fragment has shown the base of.
    based: Option<Slot>,
    /// How many answers since then have shown none.
    baseless: u8,
}

impl Former {
    pub fn new(cursors: Option<Vec<(u32, u64)>>) -> Self {
        Self { owes_verdict: cursors.is_some(), cursors, ..Self::default() }
    }

    /// Whether the mail in the range that is being read is taken for another call's. Two copies of it could be damaged.
    pub fn has_only_strange(&self) -> bool {
        self.strange > 2 && !self.has_mail && !self.copies.may_be_one()
    }

    /// Counts an answer without a fragment of this `range`, and returns whether one may yet come. Any would show its base.
    pub fn awaits_base(&mut self, range: Slot) -> bool {
        self.baseless += 1;
        if self.baseless < BASELESS_ANSWERS {
            return true;
        }
        (self.based, self.baseless) = (Some(range), 0);
        false
    }

    /// Starts to count afresh, since another call's mail can lie before this one's.
    pub fn leave_range(&mut self) {
        (self.strange, self.copies) = Default::default();
    }
}

impl Control {
    /// Takes note of an `envelope` that has a low number. Returns the number that it counts for, or nothing if it may
    /// only repeat a copy that did not open.
    pub fn handle_low_number(
        &mut self,
        now: Instant,
        envelope: &mail::MessageFragment,
        envelopes: &Envelopes,
    ) -> Option<u64> {
        let (number, wanted) = (envelope.number, slot::stored(self.receiver.incoming.wanted()));
        if !(1..mail::FIRST_NUMBER).contains(&number) {
            return Some(number);
        }
        // Any fragment of a range may be the only one that can show its base.
        let is_wanted =
            number == wanted || number > wanted && self.lacks_base() && !self.former.has_only_strange();
        let (former, is_authentic) = (&mut self.former, envelopes.is_authentic(envelope.clone()));
        former.has_low_numbers = true;
        former.has_mail |= is_authentic;
        if !is_wanted || is_authentic {
            return Some(number);
        }
        // A party that is leaving, and knows of no later stream, waits only as long as it had been asking.
        let is_hurried = self.goodbyes.cause.is_some() && super::contains(self.receiver.incoming.latest);
        if now < former.same_copy_until[usize::from(is_hurried)] {
            return None;
        }
        let under_way = [SLOWEST_ANSWER, self.receiver.collecting.time_on_copy(now).min(SLOWEST_ANSWER)];
        former.same_copy_until = under_way.map(|it| now + SAME_COPY + it);
        former.strange = former.strange.saturating_add(1);
        Some(wanted)
    }

    /// Returns the base of the `fragment` in the slot `at`, whose stream has this `name`. If that is in the range that is
    /// being read, the receiver goes on where its state had stopped.
    pub fn begin_range(
        &mut self,
        at: Slot,
        fragment: &MessageFragment,
        name: Option<u32>,
        events: &mut Events,
    ) -> Slot {
        let (range, base) = (slot::stream_of(at), at.saturating_sub(fragment.number.into()));
        if range == self.receiver.incoming.stream() {
            (self.former.based, self.former.baseless) = (Some(range), 0);
            let had = self.former.cursors.iter().flatten().find(|it| Some(it.0) == name).map_or(0, |it| it.1);
            self.receiver.incoming.begin(slot::at(base, had % slot::STREAM_SLOTS), events);
        }
        base
    }

    /// Whether the next fragment can't be had. No incarnation can send it again, so it is not waited for.
    pub fn is_former_mail_useless(&self) -> bool {
        let is_damaged = self.receiver.collecting.is_damaged() && !self.former.copies.may_be_one();
        self.former.has_only_strange() || is_damaged || self.receiver.incoming.is_barred()
    }

    /// Whether the receiver has come to one of the former version's ranges, and has yet to learn where to begin in it.
    pub fn lacks_base(&self) -> bool {
        let at = self.receiver.incoming.wanted() - 1;
        super::contains(at)
            && (at > 0 || self.former.cursors.is_some())
            && at == super::range_of(slot::stored(at))
            && self.former.based != Some(at)
    }

    /// Whether an incarnation without state would go on where this one is, which has come from the former version's.
    pub fn has_recorded_former(&self) -> bool {
        // Only this state knows how far it came in each range, so it is needed until the last is reached.
        let reading = self.receiver.incoming.stream();
        let has_more =
            super::contains(reading) && reading < super::range_of(self.receiver.collecting.highest);
        let is_behind =
            (has_more || self.lacks_base()) && self.receiver.collecting.is_behind(&self.receiver.incoming);
        let is_placed = self.store.findings.is_read && !is_behind;
        let is_recorded =
            self.own_record().is_some_and(|it| it.received.cursor == self.receiver.incoming.handled.cursor);
        self.store.mailbox == Mailbox::Absent || is_placed && is_recorded && self.receiver.incoming.is_saved()
    }
}
