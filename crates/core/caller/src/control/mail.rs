//! What call control concludes from the mailbox's answers.
//!
//! Each answer to a fetch is a snapshot of both parties' records and ledgers. All conclusions are drawn from one
//! snapshot, and stay true afterwards, so an answer that is late, or was meant for another incarnation, does no harm.

use std::collections::BTreeMap;

use wire::Instant;
use wire::mail::{self, Assurance, Records, Rejection, Reply};

use super::closing::Cause;
use super::continuity::Versions;
use super::incoming::Progress;
use super::record::Record;
use super::slot::{self, Slot};
use super::storing::{self, Fence};
use super::{Control, Envelopes, Mailbox, former};
use crate::event::{ControlError, Event, Events};

/// More streams than one ledger has room for.
const STREAMS_KEPT: usize = 1_024;

/// What the mailbox has shown so far.
#[derive(Default)]
pub struct Findings {
    /// The weakest that any answer has given. Every mailbox is used alike, but only `Replicated` acknowledges.
    assurance: Assurance,
    /// Our fragments have yet to be stored again since.
    pub may_lack_ours: bool,
    /// It has taken a put without vouching for it.
    has_carried: bool,
    /// This party's record is that of another call with the same name. So this one has none, and can store nothing.
    pub is_ours_foreign: bool,
    /// The same of the other party's.
    pub is_theirs_foreign: bool,
    /// It holds mail of an earlier version, which may have been acknowledged.
    has_unreadable: bool,
    /// A fetch has been answered.
    pub is_read: bool,
    /// Present if the other party's record has a goodbye.
    pub their_goodbye: Option<Cause>,
    /// It has held nothing more for us, at some time since this incarnation began to wind down.
    pub is_dry: bool,
    /// After our goodbye was recorded, it held nothing more for us.
    pub is_drained: bool,
    /// The other party's stream, if its record has a goodbye.
    pub closed_stream: Slot,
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

    /// Whether it is sure to hold nothing more that was, or ever will be, acknowledged.
    pub fn has_everything(&self) -> bool {
        let may_lack = self.may_have_lost() || self.has_unreadable && self.vouches();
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
                    self.former.copies.handle_source(records.source);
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
        let Some(number) = self.handle_low_number(now, &envelope, envelopes) else { return };
        let Some((at, fragment)) = envelopes.open(envelope.clone()) else {
            if number == slot::stored(self.incoming.wanted()) && number < mail::FIRST_NUMBER {
                self.former.copies.handle_unreadable(&envelope);
            }
            self.findings.has_unreadable |= envelopes.is_authentic(envelope);
            // Another call's mail is not damaged.
            let is_ours = number >= mail::FIRST_NUMBER || self.former.has_mail;
            events.extend(self.collecting.handle_damage(number, &self.incoming).filter(|_| is_ours));
            return;
        };
        let stream = slot::stream_of(at);
        if number == slot::stored(self.incoming.wanted()) {
            (self.findings.given, self.former.copies) = (at, Default::default());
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
        let base = if former::contains(at) {
            self.begin_range(at, &fragment, envelopes.former_stream(envelope), events)
        } else {
            stream
        };
        if at >= self.incoming.wanted() {
            self.collecting.handle_fragment(now);
        }
        if self.incoming.handle_fragment(base, fragment) {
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
        self.former.has_low_numbers |= version(&records.theirs, highest) >= mail::FIRST_NUMBER;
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
            self.former.has_only_strange() && former::range_of(highest) <= self.incoming.stream();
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
        // The answer is late, or the store has gone back. The next will show which.
        let is_unclear = !self.findings.vouches() && snapshot.is_behind && self.recorder.doubt();
        self.collecting.handle_fetched(now, snapshot.highest, is_unclear, &self.incoming);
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
            is_about_wanted && self.lacks_base() && !is_beyond && !self.former.has_only_strange();
        if lacks_base && self.former.awaits_base(reading) {
            return;
        }
        if lacks_base || is_about_wanted && next == wanted && snapshot.expired {
            let will_resend =
                !former::contains(wanted) && now < self.present_until && reading == self.incoming.latest;
            self.collecting.handle_expiry(will_resend, &self.incoming, events);
        }
        let is_former = former::contains(wanted);
        let is_gone = is_former && (snapshot.expired || self.is_former_mail_useless());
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
            self.former.leave_range();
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
}
