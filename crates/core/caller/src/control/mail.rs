//! What call control concludes from the mailbox's answers.
//!
//! Each answer to a fetch is a snapshot of both parties' records and ledgers. All conclusions are drawn from one
//! snapshot, and stay true afterwards, so an answer that is late, or was meant for another incarnation, does no harm.

use wire::Instant;
use wire::mail::{self, Assurance, Records, Rejection, Reply};

use super::sender::storing::{self, Fence};
use super::slot;
use super::store_client::continuity::Versions;
use super::store_client::record::Record;
use super::{Control, Envelopes, Mailbox, Owed, former};
use crate::event::{ControlError, EndReason, Event, Events};

/// More streams than one ledger has room for.
const STREAMS_KEPT: usize = 1_024;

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
        if self.store.mailbox == Mailbox::Absent || self.is_superseded() {
            return;
        }
        let handled = self.receiver.incoming.handled.cursor;
        self.deadline = now;
        match reply {
            Reply::Stored(at, stamp) => self.handle_stored(now, at, stamp, events),
            Reply::Carried(at, stamp) => {
                self.store.findings.has_carried = true;
                self.handle_stored(now, at, Some(stamp), events);
            }
            Reply::Rejected(at, why) => self.handle_rejection(now, at, why, events),
            Reply::MessageFragment(envelope) => self.handle_envelope(now, envelope, envelopes, events),
            Reply::Fetched { from, highest, expired, own_highest, assurance, mut records, found } => {
                if records.theirs.is_none() && (found || expired) {
                    // The store leaves it out if there is no record.
                    records.next = from;
                }
                if from == slot::stored(self.receiver.incoming.wanted()) {
                    self.former.copies.handle_source(records.source);
                }
                self.store.findings.handle_assurance(assurance, events);
                self.store.findings.is_reopened |= records.is_reopened;
                self.sender.outgoing.put_through = self.sender.outgoing.put_through.max(own_highest);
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

    /// Stores again what the mailbox may have lost. That must wait until it has our record, or the next incarnation would
    /// take itself for the first, and its messages could come before these.
    fn store_again(&mut self) {
        if std::mem::take(&mut self.store.findings.may_lack_ours) {
            self.sender.outgoing.store_again();
        }
    }

    fn handle_stored(&mut self, now: Instant, at: u64, stamp: Option<u32>, events: &mut Events) {
        if at != mail::RECORD {
            storing::handle_stored(&mut self.sender.outgoing, at, stamp);
        } else if let Some(sent_at) = self.store.recorder.handle_stored(stamp) {
            self.lease.handle_record(now, sent_at);
            self.heed_own_record(now, events);
        }
    }

    fn handle_rejection(&mut self, now: Instant, at: u64, why: Rejection, events: &mut Events) {
        match why {
            // A node that lags may say so wrongly. Only a fetch shows who has taken over.
            Rejection::Overtaken(claim) if claim.stream == self.sender.outgoing.mark => self.doubt_record(),
            Rejection::Barred(stream) if stream == self.sender.outgoing.mark => {
                let is_denied = self.goodbyes.is_denied();
                self.succession.give_way(if is_denied { EndReason::Refused } else { EndReason::Superseded });
            }
            Rejection::Void(stream) if stream == self.sender.outgoing.mark => {
                self.succession.give_way(EndReason::Refused)
            }
            Rejection::Overtaken(_) | Rejection::Barred(_) | Rejection::Void(_) => {}
            _ if at == mail::RECORD => {
                self.store.recorder.pause(now);
                let seq = self.sender.outgoing.acked.seq + 1;
                if self.own_record().is_none() {
                    storing::report_rejection(&mut self.sender.outgoing, seq, why, events);
                }
            }
            // An incarnation can store fragments without a record, in a store that has lost it.
            Rejection::Conflict if self.sender.outgoing.in_slot(at).is_some() => self.leave_stream(),
            _ => storing::handle_rejection(now, &mut self.sender.outgoing, at, why, events),
        }
    }

    /// Asks for a later stream, since another incarnation's has the same numbers in the mailbox as ours.
    fn leave_stream(&mut self) {
        self.succession.meet(self.sender.outgoing.stream.unwrap_or(0), None, false);
    }

    fn doubt_record(&mut self) {
        self.store.recorder.doubt();
        self.receiver.collecting.owe();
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
            if number == slot::stored(self.receiver.incoming.wanted()) && number < mail::FIRST_NUMBER {
                self.former.copies.handle_unreadable(&envelope);
            }
            self.store.findings.has_unreadable |= envelopes.is_authentic(envelope);
            // Another call's mail is not damaged.
            let is_ours = number >= mail::FIRST_NUMBER || self.former.has_mail;
            events.extend(
                self.receiver.collecting.handle_damage(number, &self.receiver.incoming).filter(|_| is_ours),
            );
            return;
        };
        let stream = slot::stream_of(at);
        if number == slot::stored(self.receiver.incoming.wanted()) {
            (self.store.findings.given, self.former.copies) = (at, Default::default());
        }
        self.store.findings.streams.insert(slot::stored(stream), stream);
        if self.store.findings.streams.len() > STREAMS_KEPT {
            self.store.findings.streams.pop_first();
        }
        if self.receiver.incoming.stream() == slot::with_rest(slot::stored(stream), 0)
            && slot::number(self.receiver.incoming.wanted()) == 1
        {
            // The receiver has come to this stream by its number, before any fragment said whose it is.
            self.receiver.incoming.begin(stream, events);
        }
        let base = if former::contains(at) {
            self.begin_range(at, &fragment, envelopes.former_stream(envelope), events)
        } else {
            stream
        };
        if at >= self.receiver.incoming.wanted() {
            self.receiver.collecting.handle_fragment(now);
        }
        if self.receiver.incoming.handle_fragment(base, fragment) {
            self.receiver.collecting.handle_news(now);
            self.notes.owe(Owed::Note);
        }
        self.receiver.collecting.handle_number(now, number, &self.receiver.incoming);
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
        let (findings, is_vacant) = (&mut self.store.findings, records.own.is_none());
        if (is_ours_foreign || is_theirs_foreign) && !findings.is_ours_foreign && !findings.is_theirs_foreign
        {
            events.push_back(Event::ControlFailed(ControlError::NameInUse));
        }
        (findings.is_read, findings.is_peer_vacant) = (true, records.theirs.is_none() && highest == 0);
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
        let is_ours = ours.as_ref().is_some_and(|it| it.mark == self.sender.outgoing.mark);
        if self.store.recorder.continuity.handle_read(found, is_ours) && self.store.findings.is_replicated() {
            self.store.findings.handle_assurance(Assurance::Unknown, events);
        }
        let is_behind = !is_ours_foreign && self.store.recorder.is_beyond(own_version);
        if !is_ours_foreign && self.store.recorder.handle_read(own_version, ours.as_ref()) {
            self.store.findings.may_lack_ours |= is_behind && !self.store.findings.is_replicated();
            self.heed_own_record(now, events);
        }
        self.succession.handle_read(now);
        // Mail without a record that we can read is another call's, or a web page's.
        let is_peer_open =
            theirs.as_ref().map_or(!is_theirs_foreign && highest == 0, |it| it.goodbye.is_none());
        let is_strange =
            self.former.has_only_strange() && former::range_of(highest) <= self.receiver.incoming.stream();
        let is_former = records.theirs.is_none() && highest < mail::FIRST_NUMBER && !is_strange;
        Snapshot {
            from,
            highest: if theirs.is_some() || is_former { highest } else { 0 },
            next: records.next,
            expired,
            theirs,
            is_ours,
            is_behind: is_behind && self.store.recorder.is_beyond(own_version),
            is_vacant,
            is_peer_vacant: records.theirs.is_none(),
            is_closed: is_ours_foreign || ours.is_some_and(|it| it.goodbye.is_some()),
            is_peer_open,
        }
    }

    fn has_written_record(&self) -> bool {
        self.store.recorder.stored.as_ref().is_some_and(|it| it.mark == self.sender.outgoing.mark)
    }

    /// Acts on a new version of this party's record.
    fn heed_own_record(&mut self, now: Instant, events: &mut Events) {
        let own = self.sender.outgoing.stream;
        if own.is_none() && self.store.findings.is_replicated() && !self.has_written_record() {
            // Only the record shows whether an earlier incarnation may have ended settled. A state may be an old copy.
            self.goodbyes.is_late = false;
        }
        let Some(record) = self.store.recorder.stored.clone() else { return };
        self.end_trial(&record);
        if record.mark == self.sender.outgoing.mark {
            self.succession.handle_own_record(now);
            self.store.findings.recorded_at = now;
            self.store_again();
            if Some(record.stream) > own && record.stream > self.succession.rival {
                self.begin_stream(now, record.stream, events);
                // Whatever was found before this incarnation was live has to be looked at again.
                self.receiver.collecting.reset();
            } else if record.goodbye.is_some()
                && !self.store.findings.saw_empty_after_goodbye
                && !self.receiver.was_held_up
            {
                // While messages wait, a fetch would settle nothing, and the next write would queue behind it at the proxy.
                self.receiver.collecting.reset();
            }
            return;
        }
        let at_stake = (self.unacknowledged() > 0, self.unheard_hang_up().is_some());
        self.succession.handle_rival_record(now, &record, own, at_stake);
        if self.is_superseded() {
            return;
        }
        if own.is_some_and(|own| slot::stored(own) == slot::stored(record.stream)) {
            self.leave_stream();
        }
        if own.is_none() && self.succession.is_outdated_by(&record, self.sender.outgoing.carried_marks() > 0)
        {
            self.give_up_messages(now, events);
        } else if own.is_none() {
            if self.succession.precedes_messages(&record) {
                self.follow(record.stream, events);
            }
            self.judge_lineage(now, events);
        }
        self.receiver.incoming.adopt(&record.received, events);
        self.sender.outgoing.receipt = self.sender.outgoing.receipt.max(record.delivered);
        if own.is_none() && self.sender.outgoing.ack_carried(record.delivered.last, &self.succession.lineage)
        {
            // The checkpoint is from before their receipts. A receiver without state would take them again.
            self.restart_outgoing(now, |_| true, events);
        }
        if let Some(goodbye) = record.goodbye {
            self.goodbyes.is_late |=
                goodbye.is_late || !record.is_reading || !self.store.findings.is_replicated();
            let is_anothers = own.is_none() && !self.succession.lineage.contains(&record.mark);
            if is_anothers && self.sender.outgoing.carried_marks() > 0 {
                // Its writer never had these messages, so they would follow it.
                self.restart_outgoing(now, |_| false, events);
            }
            self.adopt_goodbye(now, goodbye.farewell(), events);
        }
    }

    fn handle_snapshot(&mut self, now: Instant, snapshot: Snapshot, events: &mut Events) {
        if let Some(theirs) = &snapshot.theirs {
            self.meet_stream(now, theirs.stream);
            theirs.goodbye.inspect(|it| self.receiver.incoming.expect(it.farewell()));
            self.receiver
                .incoming
                .adopt(&self.goodbyes.vet(theirs.delivered, theirs.goodbye.is_some()).into(), events);
            self.receiver.incoming.recall(&theirs.passed);
            if theirs.origin != 0 && theirs.replaced.is_empty() {
                self.receiver.incoming.counted_through =
                    self.receiver.incoming.counted_through.max(theirs.stream);
            }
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
            self.store.findings.their_goodbye =
                theirs.goodbye.map(|it| it.cause()).or(self.store.findings.their_goodbye);
        }
        self.review_refusal(now, events);
        if snapshot.is_closed {
            self.store.findings.highest_at_goodbye.get_or_insert(snapshot.highest);
        }
        if snapshot.is_peer_vacant && self.store.findings.is_replicated() {
            // Nothing can have gone directly, and the answer has shown what was stored.
            self.release(now, events);
        }
        if storing::is_audit(&self.sender.outgoing, snapshot.from) {
            self.sender.outgoing.close_earlier(!self.store.findings.may_have_lost());
        } else if snapshot.is_ours || snapshot.is_vacant {
            let theirs = snapshot.theirs.as_ref().map(|it| it.stream);
            let was_wanted = self.wants_proof(now);
            if let Some(sent_at) =
                self.sender.check.handle_answer(&mut self.sender.outgoing, snapshot.from, theirs)
            {
                self.lease.handle_record(now, sent_at);
                if was_wanted {
                    self.sender.check.hurry();
                }
            }
        }
        match Fence::after(&self.sender.outgoing, snapshot.from) {
            Some(number) if snapshot.is_ours => {
                let last = self.sender.outgoing.check_through(number);
                self.sender.fence.pass(number);
                if snapshot.is_peer_open
                    && self.store.findings.is_replicated()
                    && !self.store.findings.has_carried
                {
                    self.sender.outgoing.ack_through(number);
                    self.sender.outgoing.confirm(last);
                }
            }
            Some(_) => _ = self.store.recorder.doubt(),
            None => {}
        }
        if self.has_nothing_earlier() {
            self.receiver.incoming.begin(self.receiver.incoming.latest, events);
        }
        // The answer is late, or the store has gone back. The next will show which.
        let is_unclear =
            !self.store.findings.is_replicated() && snapshot.is_behind && self.store.recorder.doubt();
        self.receiver.collecting.handle_fetched(now, snapshot.highest, is_unclear, &self.receiver.incoming);
        if self.hand_over(events) {
            self.read_on(now, &snapshot, events);
        }
    }

    /// Concludes what it can about the next fragment, once all before it has been read.
    fn read_on(&mut self, now: Instant, snapshot: &Snapshot, events: &mut Events) {
        let (wanted, reading) = (self.receiver.incoming.wanted(), self.receiver.incoming.stream());
        let recorded = snapshot.theirs.as_ref().map_or(0, |theirs| theirs.stream);
        // After a store has gone back, the numbers of the stream that is being read may be another's there.
        let [highest, next] = [snapshot.highest, snapshot.next].map(|at| {
            let shown = self.store.findings.streams.get(&(at - at % slot::STREAM_SLOTS));
            let given = Some(self.store.findings.given).filter(|&it| slot::stored(it) == at);
            slot::among(at, given.into_iter().chain([recorded]).chain(shown.copied()).chain([reading]))
        });
        let goodbye = snapshot.theirs.as_ref().and_then(|theirs| theirs.goodbye);
        // Beyond the last message there is only the goodbye's own fragment, and the record says as much as that.
        let is_finished = reading == recorded && goodbye.is_some_and(|it| it.after < wanted)
            || self.receiver.incoming.is_beyond_goodbye(wanted);
        let is_exhausted = is_finished || highest < wanted || snapshot.highest < slot::stored(wanted);
        let is_about_wanted = !is_exhausted && snapshot.from == slot::stored(wanted);
        let is_beyond = next > 0 && slot::stream_of(next) > reading;
        let lacks_base =
            is_about_wanted && self.lacks_base() && !is_beyond && !self.former.has_only_strange();
        if lacks_base && self.former.awaits_base(reading) {
            return;
        }
        let (is_former, is_expired) =
            (former::contains(wanted), is_about_wanted && next == wanted && snapshot.expired);
        let mut is_gone = is_former && (snapshot.expired || self.is_former_mail_useless());
        if is_expired && !is_former && reading < recorded {
            let is_goodbye =
                goodbye.and_then(|it| it.earlier_end).is_some_and(|end| end < slot::stored(wanted));
            if !is_goodbye {
                self.receiver.incoming.note_gap();
            }
            is_gone = true;
        } else if lacks_base || is_expired {
            let will_resend = !former::contains(wanted)
                && now < self.peer.present_until
                && reading == self.receiver.incoming.latest;
            self.receiver.collecting.handle_expiry(will_resend, &self.receiver.incoming, events);
        }
        let mut is_empty = is_exhausted || is_about_wanted && (next != wanted || is_gone);
        let last_range = former::range_of(snapshot.highest);
        if is_empty && is_former && recorded == 0 && reading < last_range {
            // The store takes no more of a stream once a later one has stored anything.
            self.receiver.incoming.begin(former::next_range(reading), events);
            self.receiver.collecting.reset();
            is_empty = false;
        } else if is_empty && reading < recorded {
            // A later incarnation has taken over, so the gap will never be filled, and nothing beyond it was acknowledged.
            let next = if is_exhausted { recorded } else { slot::stream_of(next) };
            let next = if next > reading { next } else { slot::beyond(reading) };
            self.receiver.incoming.begin(next.min(recorded), events);
            self.receiver.collecting.reset();
            is_empty = is_exhausted;
        } else if is_empty {
            self.receiver.collecting.handle_empty(wanted, snapshot.highest);
        }
        if self.receiver.incoming.stream() != reading {
            self.former.leave_range();
        }
        self.store.findings.saw_empty_mailbox |= is_empty;
        self.store.findings.saw_empty_after_goodbye |= is_empty && snapshot.is_closed;
        if let Some(goodbye) = goodbye {
            if self.has_given_up() || goodbye.has_left && is_empty {
                self.goodbyes.stop_waiting(goodbye.refusal);
            }
            // Edges pass on no fragment of a party that is denied, so its messages end with what is stored.
            let after = if goodbye.cause().is_denial() && is_empty {
                self.receiver.incoming.stream()
            } else {
                goodbye.after
            };
            self.receiver.incoming.close(after, goodbye.farewell(), events);
        }
    }

    /// Whether no more messages can come from the mailbox, because the next is gone.
    pub(super) fn has_given_up(&self) -> bool {
        self.receiver.collecting.has_given_up(&self.receiver.incoming)
    }
}
