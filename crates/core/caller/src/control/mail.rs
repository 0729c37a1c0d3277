//! What call control asks of the mailbox, and what it concludes from the answers.
//!
//! Each answer to a fetch is a snapshot of both parties' records and ledgers. All conclusions are drawn from one
//! snapshot, and stay true afterwards, so an answer that is late, or was meant for another incarnation, does no harm.

use std::collections::BTreeMap;

use wire::mail::{self, Assurance, Records, Rejection, Reply};
use wire::{Instant, Span};

use super::closing::{Cause, Stage};
use super::continuity::Versions;
use super::copies::Copies;
use super::former;
use super::fragment::{Cursor, MessageId};
use super::incoming::Progress;
use super::outgoing::Outgoing;
use super::record::{Goodbye, Record};
use super::slot::{self, Slot};
use super::storing::{self, Fence};
use super::{Control, Envelopes, Mailbox, Post};
use crate::event::{ControlError, Event, Events};

/// How long the next write of the record waits for the app to deal with the message that the last one let through.
const WAIT_FOR_APP: Span = Span::from_millis(100);

/// After this many answers without a fragment of one of the former version's ranges, all are taken to have expired.
const BASELESS_ANSWERS: u8 = 10;

/// An answer does not say which copy it is from, and may come twice. Those within this time may be from the same one.
const SAME_COPY: Span = Span::from_millis(500);

/// That is longer by this, since answers to earlier fetches may be under way. It outlasts a proxy's timeout and the way back.
const SLOWEST_ANSWER: Span = Span::from_secs(5);

/// More streams than one ledger has room for.
const STREAMS_KEPT: usize = 1_024;

/// What the mailbox has shown so far.
#[derive(Default)]
pub struct Findings {
    /// The weakest that any answer has given. Every mailbox is used alike, but only `Replicated` acknowledges.
    assurance: Assurance,
    /// Our fragments have yet to be stored again since.
    may_lack_ours: bool,
    /// It has taken a put without vouching for it.
    has_carried: bool,
    /// This party's record is that of another call with the same name. So this one has none, and can store nothing.
    pub is_ours_foreign: bool,
    /// The same of the other party's.
    pub is_theirs_foreign: bool,
    /// It holds mail of an earlier version, which may have been acknowledged.
    has_unreadable: bool,
    /// It holds mail of the former version. That comes before all other, and may not all be found.
    pub has_former: bool,
    /// How often a wanted fragment of the range that is being read did not open: a web page's, say, in a call of the same name.
    strange: u8,
    copies: Copies,
    /// Until then, no more of those are counted. The second is for a party in a hurry.
    same_copy_until: [Instant; 2],
    /// It has held mail with such numbers, whether or not this incarnation has been given any.
    has_low_numbers: bool,
    /// The last of the former version's ranges that a fragment has shown the base of.
    based: Option<Slot>,
    /// How many answers since then have shown none.
    baseless: u8,
    /// A fetch has been answered.
    pub is_read: bool,
    /// Present if the other party's record has a goodbye.
    pub their_goodbye: Option<Cause>,
    /// It has held nothing more for us, at some time since this incarnation began to wind down.
    pub is_dry: bool,
    /// After our goodbye was recorded, it held nothing more for us.
    is_drained: bool,
    /// The other party's stream, if its record has a goodbye.
    closed_stream: Slot,
    /// The other party's streams that it has shown a fragment of, by their numbers there.
    streams: BTreeMap<u64, Slot>,
    /// The slot of the fragment that it last gave under the number that was wanted.
    given: Slot,
    /// When a write of our record was last found to have succeeded.
    pub recorded_at: Instant,
}

impl Findings {
    /// Whether it is sure to have all that it was ever given.
    pub fn vouches(&self) -> bool {
        self.assurance == Assurance::Replicated
    }

    /// Whether it may have lost mail that it had acknowledged. One file acknowledges none.
    fn may_have_lost(&self) -> bool {
        self.assurance == Assurance::Unknown
    }

    /// Whether the mail in the range that is being read is taken for another call's. Two copies of it could be damaged.
    fn has_only_strange(&self) -> bool {
        self.strange > 2 && !self.has_former && !self.copies.may_be_one()
    }

    /// Whether it is sure to hold nothing more that was, or ever will be, acknowledged.
    pub fn has_everything(&self) -> bool {
        let may_lack = self.may_have_lost() || self.has_unreadable && self.vouches() || self.has_low_numbers;
        self.is_drained && !may_lack
    }
}

/// The end of the answer to a fetch.
struct Snapshot {
    from: u64,
    highest: u64,
    /// The first number in use at or after `from`, or 0.
    next: u64,
    expired: bool,
    theirs: Option<Record>,
    /// Our record was this incarnation's.
    is_ours: bool,
    /// It was an earlier version than this incarnation knows of.
    is_behind: bool,
    /// No incarnation of this party had written a record.
    is_vacant: bool,
    /// Nor had one of the other party.
    is_peer_vacant: bool,
    /// The other party can't have been acknowledged since, because of our record.
    is_closed: bool,
    /// The other party would still come for what we had stored.
    is_peer_open: bool,
}

impl Control {
    pub fn handle_mail(&mut self, now: Instant, reply: Reply, envelopes: &Envelopes, events: &mut Events) {
        if self.mailbox == Mailbox::Absent || self.is_superseded() {
            return;
        }
        let handled = self.incoming.handled.cursor;
        self.deadline = now;
        match reply {
            Reply::Stored(at, stamp) => self.handle_stored(now, at, stamp, events),
            Reply::Carried(at, stamp) => {
                self.findings.has_carried = true;
                self.handle_stored(now, at, Some(stamp), events);
            }
            Reply::Rejected(at, why) => self.handle_rejection(now, at, why, events),
            Reply::MessageFragment(envelope) => self.handle_envelope(now, envelope, envelopes, events),
            Reply::Fetched { from, highest, expired, own_highest, assurance, mut records, found } => {
                if records.theirs.is_none() && (found || expired) {
                    // The store leaves it out if there is no record.
                    records.next = from;
                }
                if from == slot::stored(self.incoming.wanted()) {
                    self.findings.copies.handle_source(records.source);
                }
                self.handle_assurance(assurance, events);
                self.outgoing.put_through = self.outgoing.put_through.max(own_highest);
                if self.succession.has_forgotten(slot::among(own_highest, [self.succession.inherited])) {
                    self.report_old_state(now, events);
                }
                let snapshot =
                    self.read_records(now, (from, highest, own_highest, expired), records, envelopes, events);
                if snapshot.is_ours && assurance != Assurance::Replicated {
                    self.store_again();
                }
                if !self.is_superseded() {
                    self.handle_snapshot(now, snapshot, events);
                }
            }
        }
        self.deliver(now, handled, events);
    }

    fn handle_assurance(&mut self, assurance: Assurance, events: &mut Events) {
        if assurance == Assurance::Replicated || self.findings.may_have_lost() {
            return;
        }
        self.findings.assurance = assurance;
        if self.findings.may_have_lost() {
            self.findings.may_lack_ours = true;
            events.push_back(Event::ControlFailed(ControlError::Forgotten));
        }
    }

    /// Stores again what the mailbox may have lost. That must wait until it has our record, or the next incarnation would
    /// take itself for the first, and its messages could come before these.
    fn store_again(&mut self) {
        if std::mem::take(&mut self.findings.may_lack_ours) {
            self.outgoing.store_again();
        }
    }

    fn handle_stored(&mut self, now: Instant, at: u64, stamp: Option<u32>, events: &mut Events) {
        if at != mail::RECORD {
            storing::handle_stored(&mut self.outgoing, at, stamp);
        } else if self.recorder.handle_stored(stamp) {
            self.heed_own_record(now, events);
        }
    }

    fn handle_rejection(&mut self, now: Instant, at: u64, why: Rejection, events: &mut Events) {
        match why {
            // A node that lags may say so wrongly. Only a fetch shows who has taken over.
            Rejection::Overtaken(claim) if claim.stream == self.outgoing.mark => self.doubt_record(),
            Rejection::Overtaken(_) => {}
            _ if at == mail::RECORD => {
                self.recorder.pause(now);
                let seq = self.outgoing.acked.seq + 1;
                if self.own_record().is_none() {
                    storing::report_rejection(&mut self.outgoing, seq, why, events);
                }
            }
            // An incarnation can store fragments without a record, in a store that has lost it.
            Rejection::Conflict if self.outgoing.in_slot(at).is_some() => self.leave_stream(),
            _ => storing::handle_rejection(now, &mut self.outgoing, at, why, events),
        }
    }

    /// Asks for a later stream, since another incarnation's has the same numbers in the mailbox as ours.
    fn leave_stream(&mut self) {
        self.succession.meet(self.outgoing.stream.unwrap_or(0), None, false);
    }

    fn doubt_record(&mut self) {
        self.recorder.doubt();
        self.collecting.owe();
    }

    fn handle_envelope(
        &mut self,
        now: Instant,
        envelope: mail::MessageFragment,
        envelopes: &Envelopes,
        events: &mut Events,
    ) {
        let (mut number, wanted) = (envelope.number, slot::stored(self.incoming.wanted()));
        if (1..mail::FIRST_NUMBER).contains(&number) {
            // Any fragment of a range may be the only one that can show its base.
            let is_wanted =
                number == wanted || number > wanted && self.lacks_base() && !self.findings.has_only_strange();
            let (findings, is_authentic) = (&mut self.findings, envelopes.is_authentic(envelope.clone()));
            findings.has_low_numbers = true;
            findings.has_former |= is_authentic;
            if is_wanted && !is_authentic {
                // A party that is leaving, and knows of no later stream, waits only as long as it had been asking.
                let is_hurried = self.closing.cause.is_some() && former::contains(self.incoming.latest);
                if now < findings.same_copy_until[usize::from(is_hurried)] {
                    return;
                }
                let under_way = [SLOWEST_ANSWER, self.collecting.time_on_copy(now).min(SLOWEST_ANSWER)];
                findings.same_copy_until = under_way.map(|it| now + SAME_COPY + it);
                (findings.strange, number) = (findings.strange.saturating_add(1), wanted);
            }
        }
        let Some((at, fragment)) = envelopes.open(envelope.clone()) else {
            if number == wanted && number < mail::FIRST_NUMBER {
                self.findings.copies.handle_unreadable(&envelope);
            }
            self.findings.has_unreadable |= envelopes.is_authentic(envelope);
            // Another call's mail is not damaged.
            let is_ours = number >= mail::FIRST_NUMBER || self.findings.has_former;
            events.extend(self.collecting.handle_damage(number, &self.incoming).filter(|_| is_ours));
            return;
        };
        let stream = slot::stream_of(at);
        if number == slot::stored(self.incoming.wanted()) {
            (self.findings.given, self.findings.copies) = (at, Copies::default());
        }
        self.findings.streams.insert(slot::stored(stream), stream);
        if self.findings.streams.len() > STREAMS_KEPT {
            self.findings.streams.pop_first();
        }
        if self.incoming.stream() == slot::with_rest(slot::stored(stream), 0)
            && slot::number(self.incoming.wanted()) == 1
        {
            // The receiver has come to this stream by its number, before any fragment said whose it is.
            self.incoming.begin(stream, events);
        }
        // Only in the former version's streams is this not their slot 0.
        let base = at.saturating_sub(fragment.number.into());
        if former::contains(at) && stream == self.incoming.stream() {
            (self.findings.based, self.findings.baseless) = (Some(stream), 0);
            let name = envelopes.former_stream(envelope);
            let had = self.former.iter().flatten().find(|it| Some(it.0) == name).map_or(0, |it| it.1);
            self.incoming.begin(slot::at(base, had % slot::STREAM_SLOTS), events);
        }
        if at >= self.incoming.wanted() {
            self.collecting.handle_fragment(now);
        }
        if self.incoming.handle_fragment(if former::contains(at) { base } else { stream }, fragment) {
            self.collecting.handle_news(now);
            self.owes_note = true;
        }
        self.collecting.handle_number(now, number, &self.incoming);
    }

    /// Opens both records, and takes in our own.
    fn read_records(
        &mut self,
        now: Instant,
        (from, highest, own_highest, expired): (u64, u64, u64, bool),
        records: Records,
        envelopes: &Envelopes,
        events: &mut Events,
    ) -> Snapshot {
        let open = |writer, sealed: &Option<_>| envelopes.open_record(writer, sealed.as_ref()?);
        let (ours, theirs) =
            (open(envelopes.party, &records.own), open(envelopes.party.other(), &records.theirs));
        let [is_ours_foreign, is_theirs_foreign] = [(&records.own, &ours), (&records.theirs, &theirs)]
            .map(|(sealed, it)| sealed.is_some() && it.is_none());
        let (findings, is_vacant) = (&mut self.findings, records.own.is_none());
        if (is_ours_foreign || is_theirs_foreign) && !findings.is_ours_foreign && !findings.is_theirs_foreign
        {
            events.push_back(Event::ControlFailed(ControlError::NameInUse));
        }
        findings.is_read = true;
        if let Some(outside) = &mut self.outside {
            let is_reading = ours.as_ref().is_some_and(|it| it.is_reading);
            outside.handle_read(now, records.own.as_ref().map(|it| it.version), is_reading);
        }
        // This version writes its record before any fragment.
        findings.has_unreadable |= records.theirs.is_none() && highest > 0;
        if let Some(theirs) = theirs.as_ref().filter(|it| it.goodbye.is_some()) {
            findings.closed_stream = findings.closed_stream.max(theirs.stream);
        }
        findings.is_ours_foreign |= is_ours_foreign;
        findings.is_theirs_foreign |= is_theirs_foreign;
        let version = |record: &Option<mail::Record>, highest| {
            record.as_ref().map_or(mail::version_before_record(highest), |it| it.version)
        };
        findings.has_low_numbers |= version(&records.theirs, highest) >= mail::FIRST_NUMBER;
        let own_version = version(&records.own, own_highest);
        // Another call's mail may expire at any time.
        let found = Versions {
            own: ours.as_ref().map_or(0, |_| own_version),
            theirs: theirs.as_ref().map_or(0, |_| version(&records.theirs, highest)),
            highest: theirs.as_ref().map_or(0, |_| highest),
        };
        let is_ours = ours.as_ref().is_some_and(|it| it.mark == self.outgoing.mark);
        if self.recorder.continuity.handle_read(found, is_ours) && self.findings.vouches() {
            self.handle_assurance(Assurance::Unknown, events);
        }
        let is_behind = !is_ours_foreign && self.recorder.is_beyond(own_version);
        if !is_ours_foreign && self.recorder.handle_read(own_version, ours.as_ref()) {
            self.findings.may_lack_ours |= is_behind && !self.findings.vouches();
            self.heed_own_record(now, events);
        }
        self.succession.handle_read(now);
        // Mail without a record that we can read is another call's, or a web page's.
        let is_peer_open =
            theirs.as_ref().map_or(!is_theirs_foreign && highest == 0, |it| it.goodbye.is_none());
        let is_strange =
            self.findings.has_only_strange() && former::range_of(highest) <= self.incoming.stream();
        let is_former = records.theirs.is_none() && highest < mail::FIRST_NUMBER && !is_strange;
        Snapshot {
            from,
            highest: if theirs.is_some() || is_former { highest } else { 0 },
            next: records.next,
            expired,
            theirs,
            is_ours,
            is_behind: is_behind && self.recorder.is_beyond(own_version),
            is_vacant,
            is_peer_vacant: records.theirs.is_none(),
            is_closed: is_ours_foreign || ours.is_some_and(|it| it.goodbye.is_some()),
            is_peer_open,
        }
    }

    fn has_written_record(&self) -> bool {
        self.recorder.stored.as_ref().is_some_and(|it| it.mark == self.outgoing.mark)
    }

    /// Acts on a new version of this party's record.
    fn heed_own_record(&mut self, now: Instant, events: &mut Events) {
        let own = self.outgoing.stream;
        if own.is_none() && self.findings.vouches() && !self.has_written_record() {
            // Only the record shows whether an earlier incarnation may have ended settled. A state may be an old copy.
            self.closing.is_late = false;
        }
        let Some(record) = self.recorder.stored.clone() else { return };
        if record.mark == self.outgoing.mark {
            self.succession.handle_own_record();
            self.findings.recorded_at = now;
            self.store_again();
            if Some(record.stream) > own && record.stream > self.succession.rival {
                self.begin_stream(now, record.stream, events);
                // Whatever was found before this incarnation was live has to be looked at again.
                self.collecting.reset();
            } else if record.goodbye.is_some() && !self.findings.is_drained && !self.was_held_up {
                // While messages wait, a fetch would settle nothing, and the next write would queue behind it at the proxy.
                self.collecting.reset();
            }
            return;
        }
        self.succession.handle_rival_record(now, &record, own);
        if self.is_superseded() {
            return;
        }
        if own.is_some_and(|own| slot::stored(own) == slot::stored(record.stream)) {
            self.leave_stream();
        }
        if own.is_none() && self.succession.is_outdated_by(&record) {
            self.give_up_messages(now, events);
        } else if own.is_none() {
            self.judge_lineage(now, events);
        }
        self.incoming.adopt(&record.received, events);
        self.outgoing.receipt = self.outgoing.receipt.max(record.delivered);
        if own.is_none() && self.outgoing.ack_carried(record.delivered.last, &self.succession.lineage) {
            // The checkpoint is from before their receipts. A receiver without state would take them again.
            self.restart_outgoing(now, |_| true, events);
        }
        if let Some(goodbye) = record.goodbye {
            self.closing.cause = Some(goodbye.cause());
            self.closing.is_late |= goodbye.is_late || !record.is_reading || !self.findings.vouches();
            if own.is_none() {
                // No message may follow a goodbye. Those that were carried over came before it.
                let mark = self.outgoing.mark;
                self.restart_outgoing(now, |writer| writer != mark, events);
            }
        }
    }

    fn handle_snapshot(&mut self, now: Instant, snapshot: Snapshot, events: &mut Events) {
        if let Some(theirs) = &snapshot.theirs {
            self.meet_stream(now, theirs.stream);
            self.incoming.adopt(&Progress { cursor: theirs.delivered, earlier: Vec::new() }, events);
            self.incoming.recall(&theirs.passed);
            if let Some(cursor) = theirs.goodbye.and_then(|it| it.ended_at) {
                self.handle_receipt(now, (theirs.stream, cursor), &[], false, events);
            }
            let is_late = theirs.goodbye.is_some_and(|it| it.is_late);
            self.handle_receipt(
                now,
                (theirs.stream, theirs.received.cursor),
                &theirs.received.earlier,
                is_late,
                events,
            );
            self.findings.their_goodbye = theirs.goodbye.map(|it| it.cause()).or(self.findings.their_goodbye);
        }
        if snapshot.is_peer_vacant && self.findings.vouches() {
            // Nothing can have gone directly, and the answer has shown what was stored.
            self.release(now, events);
        }
        if storing::is_audit(&self.outgoing, snapshot.from) {
            self.outgoing.close_earlier(!self.findings.may_have_lost());
        } else if snapshot.is_ours || snapshot.is_vacant {
            self.check.handle_answer(&mut self.outgoing, snapshot.from);
        }
        match Fence::after(&self.outgoing, snapshot.from) {
            Some(number) if snapshot.is_ours => {
                self.outgoing.check_through(number);
                self.fence.pass(number);
                if snapshot.is_peer_open && self.findings.vouches() && !self.findings.has_carried {
                    self.outgoing.ack_through(number);
                }
            }
            Some(_) => _ = self.recorder.doubt(),
            None => {}
        }
        if self.has_nothing_earlier() {
            self.incoming.begin(self.incoming.latest, events);
        }
        self.collecting.handle_fetched(now, snapshot.highest, &self.incoming);
        if !self.findings.vouches() && snapshot.is_behind && self.recorder.doubt() {
            // The answer is late, or the store has gone back. The next will show which.
            self.collecting.owe();
        }
        if self.hand_over(events) {
            self.read_on(now, &snapshot, events);
        }
    }

    /// Concludes what it can about the next fragment, once all before it has been read.
    fn read_on(&mut self, now: Instant, snapshot: &Snapshot, events: &mut Events) {
        let (wanted, reading) = (self.incoming.wanted(), self.incoming.stream());
        let recorded = snapshot.theirs.as_ref().map_or(0, |theirs| theirs.stream);
        // After a store has gone back, the numbers of the stream that is being read may be another's there.
        let [highest, next] = [snapshot.highest, snapshot.next].map(|at| {
            let shown = self.findings.streams.get(&(at - at % slot::STREAM_SLOTS));
            let given = Some(self.findings.given).filter(|&it| slot::stored(it) == at);
            slot::among(at, given.into_iter().chain([recorded]).chain(shown.copied()).chain([reading]))
        });
        let goodbye = snapshot.theirs.as_ref().and_then(|theirs| theirs.goodbye);
        // Beyond the last message there is only the goodbye's own fragment, and the record says as much as that.
        let is_finished = reading == recorded && goodbye.is_some_and(|it| it.after < wanted);
        let is_exhausted = is_finished || highest < wanted || snapshot.highest < slot::stored(wanted);
        let is_about_wanted = !is_exhausted && snapshot.from == slot::stored(wanted);
        let is_beyond = next > 0 && slot::stream_of(next) > reading;
        let lacks_base =
            is_about_wanted && self.lacks_base() && !is_beyond && !self.findings.has_only_strange();
        if lacks_base {
            // Any fragment of the range shows its base. An answer has none if they were lost, or have all expired.
            self.findings.baseless += 1;
            if self.findings.baseless < BASELESS_ANSWERS {
                return;
            }
            (self.findings.based, self.findings.baseless) = (Some(reading), 0);
        }
        if lacks_base || is_about_wanted && next == wanted && snapshot.expired {
            let will_resend =
                !former::contains(wanted) && now < self.present_until && reading == self.incoming.latest;
            self.collecting.handle_expiry(will_resend, &self.incoming, events);
        }
        let is_former = former::contains(wanted);
        // No incarnation can send the former version's fragments again, so those that can't be had are not waited for.
        let is_damaged = self.collecting.is_damaged() && !self.findings.copies.may_be_one();
        let is_useless = self.findings.has_only_strange() || is_damaged || self.incoming.is_barred();
        let is_gone = is_former && (snapshot.expired || is_useless);
        let mut is_dry = is_exhausted || is_about_wanted && (next != wanted || is_gone);
        let last_range = former::range_of(snapshot.highest);
        if is_dry && is_former && recorded == 0 && reading < last_range {
            // The store takes no more of a stream once a later one has stored anything.
            self.incoming.begin(former::next_range(reading), events);
            self.collecting.reset();
            is_dry = false;
        } else if is_dry && reading < recorded {
            // A later incarnation has taken over, so the gap will never be filled, and nothing beyond it was acknowledged.
            let next = if is_exhausted { recorded } else { slot::stream_of(next) };
            let next = if next > reading { next } else { slot::beyond(reading) };
            self.incoming.begin(next.min(recorded), events);
            self.collecting.reset();
            is_dry = is_exhausted;
        } else if is_dry {
            self.collecting.handle_dry(wanted, snapshot.highest);
        }
        if self.incoming.stream() != reading {
            // Another call's mail can lie before this one's.
            (self.findings.strange, self.findings.copies) = Default::default();
        }
        self.findings.is_dry |= is_dry;
        self.findings.is_drained |= is_dry && snapshot.is_closed;
        if let Some(goodbye) = goodbye {
            if self.has_given_up() {
                self.closing.stop_waiting(goodbye.refusal);
            }
            // Edges pass on no fragment of a party that is denied, so its messages end with what is stored.
            let after = if goodbye.cause().is_denial() && is_dry { 0 } else { goodbye.after };
            self.incoming.close(after, goodbye.refusal, events);
        }
    }

    /// Whether no more messages can come from the mailbox, because the next is gone.
    pub(super) fn has_given_up(&self) -> bool {
        self.collecting.has_given_up(&self.incoming)
    }

    /// Whether the receiver has come to one of the former version's ranges, and has yet to learn where to begin in it.
    fn lacks_base(&self) -> bool {
        let at = self.incoming.wanted() - 1;
        former::contains(at)
            && (at > 0 || self.former.is_some())
            && at == former::range_of(slot::stored(at))
            && self.findings.based != Some(at)
    }

    /// Whether an incarnation without state would go on where this one is, which has come from the former version's.
    pub(super) fn has_recorded_former(&self) -> bool {
        // Only this state knows how far it came in each range, so it is needed until the last is reached.
        let reading = self.incoming.stream();
        let has_more = former::contains(reading) && reading < former::range_of(self.collecting.highest);
        let is_behind = (has_more || self.lacks_base()) && self.collecting.is_behind(&self.incoming);
        let is_placed = self.findings.is_read && !is_behind;
        let is_recorded =
            self.own_record().is_some_and(|it| it.received.cursor == self.incoming.handled.cursor);
        self.mailbox == Mailbox::Absent || is_placed && is_recorded && self.incoming.is_saved()
    }

    /// This party's record, if the mailbox is taken to hold one with this incarnation's stream.
    fn own_record(&self) -> Option<&Record> {
        let is_ours = |it: &&Record| it.mark == self.outgoing.mark && Some(it.stream) == self.outgoing.stream;
        self.recorder.stored.as_ref().filter(is_ours).filter(|_| self.is_live())
    }

    /// The slot up to which the next message need not wait for the record.
    pub(super) fn recorded_slot(&self) -> Slot {
        self.own_record().map_or(0, |record| record.received.cursor.slot)
    }

    /// Whether the record names the last message that was dealt with, if it can be relied on for that.
    pub(super) fn is_cursor_recorded(&self) -> bool {
        let recorded = self.recorder.stored.as_ref().map(|record| record.received.cursor.last);
        !self.keeps_record() || recorded == Some(self.incoming.saved.cursor.last)
    }

    /// The number of the last message before `cursor`, if this state's lineage wrote it, and otherwise 0.
    fn own_seq(&self, Cursor { last: MessageId(mark, seq), .. }: Cursor) -> u64 {
        if self.succession.lineage.contains(&mark) { seq } else { 0 }
    }

    /// Whether there is a receipt that only the record can keep from a checkpoint that goes back. The receiver can't,
    /// since it may lose its state too.
    fn has_receipt_to_record(&self) -> bool {
        let recorded = self.own_record().map(|record| record.delivered.last);
        self.durable && self.keeps_record() && recorded != Some(self.outgoing.receipt.last)
    }

    /// The last message whose acknowledgement need not wait for the record to have its receipt.
    pub(super) fn recorded_receipt(&self) -> u64 {
        if !self.has_receipt_to_record() {
            return u64::MAX;
        }
        self.own_record().map_or(0, |record| self.own_seq(record.delivered))
    }

    /// Whether the furthest receipt is only from an incarnation that was replaced by one which has hung up. That one may
    /// have ended settled before the message came, so the app is told of no more acknowledgements until it gives one too.
    pub(super) fn may_be_after_the_end(&self) -> bool {
        let is_untold = self.own_seq(self.outgoing.receipt) > self.outgoing.told();
        is_untold && self.findings.closed_stream > self.receipted_in && self.keeps_record()
    }

    /// See [`Record::is_reading`].
    fn is_reading(&self) -> bool {
        let is_ending = self.closing.cause.is_some() || self.is_peer_closed() || self.peer_has_hung_up();
        is_ending && self.keeps_record() && self.incoming.is_reading()
    }

    /// Whether the record lacks something that another incarnation, of either party, could need.
    fn is_record_behind(&self) -> bool {
        let Some(record) = self.own_record() else { return true };
        let goodbye = self.own_goodbye(record.stream);
        let (recorded, delivered) = (record.delivered.slot, self.outgoing.receipt.slot);
        let stored = slot::among(self.outgoing.put_through, [record.stream, recorded]);
        let passes_stored = recorded < delivered.min(stored);
        // With no message in the stream, its beginning is its end, and takes no receipt to reach.
        let passes_end =
            goodbye.is_some_and(|it| it.after > record.stream.max(recorded) && it.after <= delivered);
        let stored = slot::among(
            self.collecting.highest.max(self.may_be_stored()),
            [self.incoming.saved.cursor.slot, record.received.cursor.slot],
        );
        // No echo may come once either party is leaving.
        let is_ending = self.is_peer_closed() || self.closing.stage == Stage::WindingDown;
        let took_stored = record.received.cursor.last != self.incoming.saved.cursor.last
            && (goodbye.is_some() || is_ending && self.was_held_up || record.received.cursor.slot < stored);
        let said = |it: Goodbye| (it.after, it.cause(), it.is_late);
        record.goodbye.map(said) != goodbye.map(said)
            || record.is_reading != self.is_reading()
            || passes_stored
            || passes_end
            || took_stored
            || self.owes_verdict && record.received.cursor.slot < self.incoming.saved.cursor.slot
            || self.has_receipt_to_record()
    }

    fn keep_record(&mut self, now: Instant, post: &mut Post) -> Instant {
        if self.findings.is_ours_foreign || !self.succession.is_saved {
            return Instant::NEVER;
        }
        if self.closing.cause.is_some() {
            self.recorder.make_way_for_goodbye(now);
        }
        if self.recorder.is_idle() {
            if !self.is_record_behind() && now < self.renewal() {
                return self.renewal();
            }
            // Or the message after that would wait for two writes.
            let until = self.findings.recorded_at + WAIT_FOR_APP;
            if self.was_held_up && !self.incoming.is_saved() && now < until {
                return until;
            }
            let stream = self.outgoing.stream.filter(|_| self.is_live());
            let stream = stream.unwrap_or_else(|| self.succession.bid(self.recorder.has_predecessor()));
            let origin = self.succession.lineage[0];
            self.recorder.write(Record {
                stream,
                mark: self.outgoing.mark,
                origin,
                replaced: self.recorder.stored.as_ref().map_or(Vec::new(), |it| it.replaced_by(origin)),
                is_stale: self.outgoing.stale,
                is_reading: self.is_reading(),
                goodbye: self.own_goodbye(stream),
                delivered: self.outgoing.receipt,
                passed: self
                    .recorder
                    .stored
                    .as_ref()
                    .map_or(Vec::new(), |it| it.passed_by(self.outgoing.receipt.last)),
                received: self.incoming.latest_saved(self.recorder.stored.as_ref().map(|it| &it.received)),
            });
        }
        self.recorder.send(now, post)
    }

    /// Whether this party can keep a record. Messages need one, to be neither repeated nor overtaken.
    pub(super) fn keeps_record(&self) -> bool {
        self.mailbox != Mailbox::Absent && !self.findings.is_ours_foreign
    }

    /// Whether fragments can go to the mailbox, and somebody may come for them.
    pub(super) fn may_store(&self) -> bool {
        self.own_record().is_some() && !self.incoming.is_closed() && !self.closing.is_denied()
    }

    /// The number up to which every fragment is acknowledged or stored.
    pub(super) fn safe(&self) -> u64 {
        self.outgoing.safe(self.own_record().map_or(Cursor::default(), |record| record.delivered))
    }

    /// Sends what is due to the mailbox, and returns when more will be.
    pub(super) fn use_mailbox(&mut self, now: Instant, present: bool, post: &mut Post) -> Instant {
        if self.mailbox == Mailbox::Absent {
            return Instant::NEVER;
        }
        let mut deadline = Instant::NEVER;
        if let Some(stream) = self.outgoing.stream.filter(|_| self.may_store()) {
            // What may be stored waits for the receiver's record, so a store that does not answer is not tried in haste.
            let Outgoing { checked, acked, written, .. } = self.outgoing;
            let is_answering = checked > acked.seq || checked >= written.seq;
            let is_only_way = self.mailbox == Mailbox::Always || !present;
            if is_only_way || self.direct.is_stalled() && is_answering {
                let only_retries = !is_only_way && self.direct.is_receiver_recording(now);
                deadline = storing::put(now, &mut self.outgoing, only_retries, post);
            }
            if self.safe() > self.outgoing.acked.number {
                deadline = deadline.min(self.fence.send(now, stream, self.safe(), post));
            }
        }
        // While the other party is away, the fence does the work of the check.
        if self.keeps_record() && (present || self.outgoing.has_untold()) {
            deadline = deadline.min(self.check.send(now, &self.outgoing, post));
        }
        if self.outgoing.awaits_audit() {
            deadline = deadline.min(self.audit.send(now, &self.outgoing, post));
        }
        let is_closed = self.findings.is_ours_foreign && self.closing.cause.is_some()
            || self.own_record().is_some_and(|record| record.goodbye.is_some());
        let is_done = self.findings.is_drained && self.incoming.is_closed();
        let insists = !is_done && (!present || self.incoming.stream() < self.incoming.latest)
            || is_closed && !self.findings.is_drained
            || self.closing.stage == Stage::WindingDown && !self.findings.is_dry;
        // The other party waits for our record to name our stream, and a store that has gone back no longer does.
        let is_advised = self.incoming.lacks_offered() || self.is_peer_behind();
        deadline = deadline.min(self.keep_record(now, post));
        deadline.min(self.collecting.fetch(now, &self.incoming, (insists, is_advised), post))
    }

    /// Whether the mailbox can do no more for this party's messages and its goodbye.
    pub(super) fn has_stored_all(&self) -> bool {
        let withheld = if self.has_closed() { 0 } else { self.outgoing.withheld() };
        let last = self.outgoing.written.number - withheld;
        self.fence.passed.max(self.outgoing.acked.number) >= last
            && self.outgoing.unrestored() == 0
            && !self.findings.may_lack_ours
            || self.findings.is_ours_foreign
            || self.is_peer_closed()
            || self.closing.is_denied()
    }

    /// Whether there is no more to wait for from the mailbox, and the record says all that it should.
    pub(super) fn has_collected_all(&self) -> bool {
        let is_recorded =
            self.findings.is_ours_foreign || !self.is_record_behind() && !self.recorder.may_say_reading();
        let is_empty = if self.has_closed() { self.findings.is_drained } else { self.findings.is_dry };
        is_recorded && (is_empty || self.has_given_up())
    }
}
