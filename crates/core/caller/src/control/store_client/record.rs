//! A party's *record* in the mailbox: which incarnation is live, whether it has hung up, and how far receipts have come.
//!
//! It is written by compare-and-swap. An incarnation takes over by writing its own stream there, and from then on the
//! store refuses whatever an earlier one puts. Every fetch returns both parties' records.

use serde::ser::SerializeStruct;
use serde::{Deserialize, Serialize, Serializer};
use wire::Instant;
use wire::access::Refusal;
use wire::mail::{Claim, MAX_RECORD, Request};

use super::continuity::{Continuity, Versions};
use crate::backoff::Backoff;
use crate::control::Post;
use crate::control::farewell::{Cause, Farewell};
use crate::control::fragment::{Cursor, MessageId};
use crate::control::receiver::incoming::{MARKS_KEPT, Progress};
use crate::control::sender::storing::AFTER_REJECTION;
use crate::control::slot::{self, Slot};
use crate::control::uptime::Uptime;

/// What sealing adds to a record: its first byte, and the tag.
const SEAL_BYTES: usize = 17;

/// How many writers a record names in `passed`. A sender carries over the messages of fewer.
pub const PASSED_KEPT: usize = MARKS_KEPT;

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Record {
    /// The live incarnation's stream, and its mark.
    #[serde(with = "slot")]
    pub stream: Slot,
    pub mark: u32,
    /// Once it is here, the mailbox acknowledges nothing more to the other party. Later incarnations keep it.
    pub goodbye: Option<Goodbye>,
    /// The other party has had this party's messages up to here. What is acknowledged beyond it is in the mailbox.
    pub delivered: Cursor,
    /// How far this party has dealt with the other's messages.
    pub received: Progress,
    /// The first mark in its lineage.
    #[serde(default)]
    pub origin: u32,
    /// Its state was old. So is any earlier copy of that.
    #[serde(default)]
    pub is_stale: bool,
    /// The origins of the last lineages before it, the latest last.
    #[serde(default)]
    pub replaced: Vec<u32>,
    /// The last message of each other writer that `delivered` has named, the latest last. A later stream may hold them again.
    #[serde(default)]
    pub passed: Vec<MessageId>,
    /// The call is ending, and its writer holds a message that the app has yet to deal with. So it has not ended settled.
    #[serde(skip)]
    pub is_reading: bool,
    #[serde(skip)]
    pub writer: Writer,
}

/// What a later incarnation needs to know of the one that wrote a record. `61ee3f41` wrote none of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Writer {
    /// When it started, in milliseconds since 1970 by its own clock, or 0.
    pub started_ms: u64,
    /// The [`crate::Checkpoint::generation`] that it had on disk.
    pub generation: u64,
    /// By how much the largest receive window, of it and of those before it, exceeds one message.
    pub extra_window: u16,
    /// How many milliseconds after its start it first asked for this record's stream. `6a4c57e6` wrote neither this nor the next.
    #[serde(default)]
    pub bid_after_ms: Option<u32>,
    /// Its device's uptime when it started.
    #[serde(default)]
    pub uptime: Option<Uptime>,
}

#[derive(Serialize)]
#[serde(transparent)]
struct Written(#[serde(with = "slot")] Slot);

/// Fields are known by their place, so an empty list is left out only if nothing follows it.
impl Serialize for Record {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { stream, mark, goodbye, delivered, received, origin, is_stale, replaced, passed, .. } =
            self;
        let lists = if passed.is_empty() { usize::from(!replaced.is_empty()) } else { 2 };
        let mut fields = serializer.serialize_struct("Record", 7 + lists)?;
        fields.serialize_field("stream", &Written(*stream))?;
        fields.serialize_field("mark", mark)?;
        fields.serialize_field("goodbye", goodbye)?;
        fields.serialize_field("delivered", delivered)?;
        fields.serialize_field("received", received)?;
        fields.serialize_field("origin", origin)?;
        fields.serialize_field("is_stale", is_stale)?;
        if lists > 0 {
            fields.serialize_field("replaced", replaced)?;
        }
        if lists > 1 {
            fields.serialize_field("passed", passed)?;
        }
        fields.end()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Goodbye {
    /// The slot that ends the party's last message.
    #[serde(with = "slot")]
    pub after: Slot,
    pub refusal: Option<Refusal>,
    /// See [`crate::control::fragment::Receipt::is_late`].
    #[serde(default)]
    pub is_late: bool,
    /// The other party had hung up first.
    #[serde(default)]
    pub is_answer: bool,
    /// If it is late: the last receipt that was not, with which its party first ended.
    #[serde(default)]
    pub ended_at: Option<Cursor>,
    /// See [`Farewell::last`].
    #[serde(default)]
    pub last: MessageId,
    /// See [`Farewell::answered`].
    #[serde(default)]
    pub answered: MessageId,
    /// If it was copied from an earlier stream: the number in the mailbox beyond which no earlier stream has a message.
    #[serde(default)]
    pub earlier_end: Option<u64>,
    /// Its writer has ended, though the mailbox had no room for its last messages.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_left: bool,
}

impl Record {
    /// The last receipt here that acknowledges messages.
    pub fn timely_receipt(&self) -> Option<Cursor> {
        self.goodbye.filter(|it| it.is_late).map_or(Some(self.received.cursor), |it| it.ended_at)
    }

    /// Its [`Claim::collected`]. Only a goodbye says that, so a call that goes on sends no more bytes.
    fn collected(&self) -> u64 {
        let Cursor { slot, closed, gap, .. } = self.received.cursor;
        // The other party's goodbye may have come by its record, and have a fragment too.
        let last = gap.map_or(slot + Slot::from(closed), |gap| gap.slot);
        self.goodbye.map_or(0, |_| slot::stored(last))
    }

    /// What the next version has as [`Goodbye::earlier_end`], if it names `stream`.
    pub fn end_before(&self, stream: Slot) -> Option<u64> {
        let Goodbye { after, earlier_end, .. } = self.goodbye?;
        if stream == self.stream {
            earlier_end
        } else {
            earlier_end.filter(|_| after == self.stream).or(Some(slot::stored(after)))
        }
    }

    /// What the next version has as `replaced`, if it is of the lineage `origin`.
    pub fn replaced_by(&self, origin: u32) -> Vec<u32> {
        let all: Vec<_> =
            self.replaced.iter().copied().chain([self.origin]).filter(|&it| it != origin).collect();
        all[all.len().saturating_sub(MARKS_KEPT)..].into()
    }

    /// What the next version has as `passed`, if its `delivered` names the message `last`.
    pub fn passed_by(&self, last: MessageId) -> Vec<MessageId> {
        let all = self.passed.iter().copied().chain([self.delivered.last]);
        let all: Vec<_> = all.filter(|it| it.0 != last.0 && it.1 > 0).collect();
        all[all.len().saturating_sub(PASSED_KEPT)..].into()
    }

    /// Leaves out [`Goodbye::ended_at`], the [`Writer`], and then the oldest of `passed`, if the record would not fit the
    /// mailbox. That takes dozens of restarts and billions of messages.
    pub fn shorten(&mut self) {
        let is_too_long = |record: &Self| record.encode().len() + SEAL_BYTES > MAX_RECORD;
        if is_too_long(self) {
            self.goodbye.iter_mut().for_each(|it| it.ended_at = None);
        }
        if is_too_long(self) {
            self.writer = Writer::default();
        }
        while is_too_long(self) && !self.passed.is_empty() {
            self.passed.remove(0);
        }
    }

    /// The rests of its slots and the skipped fields follow it, so that an earlier version can read it, and with it the mail.
    pub fn encode(&self) -> Vec<u8> {
        let (mut record, mut rests) = (self.clone(), [0_u16; 4]);
        for (at, rest) in record.slots().zip(&mut rests) {
            (*at, *rest) = (slot::with_rest(slot::stored(*at), 0), slot::rest(*at));
        }
        if self.writer != Writer::default() {
            wire::encode(&(record, rests, self.is_reading, self.writer))
        } else if self.is_reading {
            wire::encode(&(record, rests, true))
        } else {
            wire::encode(&(record, rests))
        }
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let Ok((mut record, rests)) = wire::decode::<(Self, [u16; 4])>(bytes) else {
            return wire::decode(bytes).ok().filter(Self::is_sane);
        };
        record.is_reading = wire::decode::<(Self, [u16; 4], bool)>(bytes).is_ok_and(|it| it.2);
        record.writer =
            wire::decode::<(Self, [u16; 4], bool, Writer)>(bytes).map(|it| it.3).unwrap_or_default();
        let is_sane = record.is_sane() && record.slots().all(|at| *at < slot::LAST);
        is_sane.then(|| {
            record.slots().zip(rests).for_each(|(at, rest)| *at = slot::with_rest(slot::stored(*at), rest));
            record
        })
    }

    fn slots(&mut self) -> impl Iterator<Item = &mut Slot> {
        let after = self.goodbye.as_mut().map(|it| &mut it.after);
        [&mut self.stream, self.delivered.first_slot_mut(), self.received.cursor.first_slot_mut()]
            .into_iter()
            .chain(after)
    }

    /// Whether an honest party could have written it.
    fn is_sane(&self) -> bool {
        self.stream < slot::LAST
            && slot::number(self.stream) == 0
            && self.delivered.is_sane()
            && self.received.cursor.is_sane()
    }
}

impl Goodbye {
    pub fn cause(&self) -> Cause {
        Cause::of(self.refusal, self.is_answer)
    }

    pub fn farewell(&self) -> Farewell {
        Farewell { cause: self.cause(), last: self.last, answered: self.answered }
    }
}

/// Writes this party's record, one version at a time.
pub struct Recorder {
    /// The version that the mailbox is taken to hold, or else [`wire::mail::version_before_record`]. Without it the mailbox has to be read first.
    version: Option<u64>,
    /// That version's content.
    pub stored: Option<Record>,
    /// The next version, and its stamp once it has been sent.
    writing: Option<(Record, Option<u32>)>,
    /// When it was first sent.
    sent_at: Instant,
    retry: Backoff,
    /// The mailbox may hold another version, even an earlier one.
    is_in_doubt: bool,
    pub continuity: Continuity,
}

impl Recorder {
    /// An incarnation that `may_be_first` tries to write without reading, which saves a round trip if it is.
    pub fn new(may_be_first: bool, seen: Versions) -> Self {
        let version = may_be_first.then_some(0);
        Self {
            version,
            stored: None,
            writing: None,
            sent_at: Instant::default(),
            retry: Backoff::default(),
            is_in_doubt: false,
            continuity: Continuity::new(seen),
        }
    }

    /// Whether [`Self::write`] may be called.
    pub fn is_idle(&self) -> bool {
        self.version.is_some() && self.writing.is_none()
    }

    /// Whether the mailbox holds, or may come to hold, a version that [`Record::is_reading`].
    pub fn may_say_reading(&self) -> bool {
        self.stored.iter().chain(self.writing.iter().map(|it| &it.0)).any(|it| it.is_reading)
    }

    /// Whether an earlier incarnation is known to have left anything in the mailbox.
    pub fn has_predecessor(&self) -> bool {
        self.version > Some(0)
    }

    pub fn write(&mut self, mut record: Record) {
        record.shorten();
        (self.writing, self.retry) = (Some((record, None)), Backoff::default());
    }

    /// Gives up a write that has no goodbye, instead of sending it again: edges drop those of a party that is denied.
    /// The next write replaces the same version, so the store takes only one of the two.
    pub fn make_way_for_goodbye(&mut self, now: Instant) {
        self.writing.take_if(|(record, _)| record.goodbye.is_none() && self.retry.is_due(now));
    }

    /// Sends the write if it is due, and returns when to try again. If this party `has_mail`, that says what can go.
    pub fn send(&mut self, now: Instant, has_mail: bool, post: &mut Post) -> Instant {
        let (Some(version), Some((record, stamp))) = (self.version, &mut self.writing) else {
            return Instant::NEVER;
        };
        if self.retry.is_due(now) {
            let sealed = post.envelopes.seal_record(version + 1, record);
            if stamp.replace(sealed.stamp()).is_none() {
                self.sent_at = now;
            }
            self.continuity.handle_write(version + 1, sealed.stamp());
            let collected = if has_mail { record.collected() } else { 0 };
            let claim = Claim { collected, ..Claim::new(record.mark, version) };
            let pauses = post.mail(now, Request::Put(sealed, Some(claim)), self.retry.was_tried());
            self.retry.tried(now, pauses);
        }
        self.retry.at
    }

    /// Handles the store's answer. If it was for the present write, returns when that was first sent.
    pub fn handle_stored(&mut self, stamp: Option<u32>) -> Option<Instant> {
        let (record, _) = self.writing.take_if(|(_, sent)| stamp.is_some() && *sent == stamp)?;
        (self.version, self.stored) = (self.version.map(|version| version + 1), Some(record));
        self.continuity.handle_stored(self.version.unwrap_or(0), stamp.unwrap_or(0));
        self.is_in_doubt = false;
        Some(self.sent_at)
    }

    /// Handles the record as a fetch found it, and returns whether that is news. An earlier version is most likely a
    /// late answer, but a store with one disk can also go back.
    pub fn handle_read(&mut self, version: u64, record: Option<&Record>) -> bool {
        let is_same = self.version == Some(version) && self.stored.as_ref() == record;
        if is_same || version >= slot::LAST_STORED || Some(version) < self.version && !self.is_in_doubt {
            return false;
        }
        (self.version, self.stored, self.writing) = (Some(version), record.cloned(), None);
        self.is_in_doubt = false;
        true
    }

    /// Whether the mailbox is taken to hold a later version than this.
    pub fn is_beyond(&self, version: u64) -> bool {
        self.version > Some(version)
    }

    /// Makes it believe the next fetch, and returns whether it would not have.
    pub fn doubt(&mut self) -> bool {
        !std::mem::replace(&mut self.is_in_doubt, true)
    }

    /// Waits for a store that has no space.
    pub fn pause(&mut self, now: Instant) {
        self.retry.at = now + AFTER_REJECTION;
    }

    /// Resets the retry timer, because the mailbox is reachable again.
    pub fn hurry(&mut self) {
        self.retry = Backoff::default();
    }
}
