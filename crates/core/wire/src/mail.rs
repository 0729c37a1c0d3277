//! The mailbox's protocol. To relays and stores a fragment is opaque: callers seal and number them.

use serde::ser::SerializeStruct;
use serde::{Deserialize, Serialize, Serializer};

pub use crate::holder::{Holder, Origin};

/// The largest fragment that crosses the overlay in one packet. Longer messages are sent as several.
pub const MAX_FRAGMENT: usize = 1_150;

/// The most fragments in the answer to one fetch: two messages of the largest size, and a little more.
pub const FETCH_LIMIT: usize = 32;

/// A put with this number and a [`Claim`] replaces the party's [`Record`], if the claim's `after` is the present version.
pub const RECORD: u64 = 0;

/// A fetch from this number is an edge's own. It is answered with the [`Origin`] of the party's record, and no records.
pub const WHO_WROTE: u64 = u64::MAX;

/// The library numbers its fragments from here on. Its *former* version, which kept no record, numbered them from 1.
pub const FIRST_NUMBER: u64 = 1 << 44;

/// The version that a party's first [`Record`] replaces, if the `highest` number that it has stored is this. So a party
/// can't take over from the former version without knowing of its mail, and every later version of the record shows it.
pub fn version_before_record(highest: u64) -> u64 {
    if (1..FIRST_NUMBER).contains(&highest) { FIRST_NUMBER } else { 0 }
}

/// The largest record. Two fit in one packet.
pub const MAX_RECORD: usize = 536;

/// The first byte of a record: its party is still in the call.
pub const OPEN: u8 = 0;
/// The first byte of a record: its party has said goodbye.
pub const CLOSING: u8 = 1;
/// The first byte of a record: it is a web page's *summary*, an entry of its log that holds no message. Its version is
/// its number in that log, so it is accepted just when a fragment with that number would be.
pub const SUMMARY: u8 = 2;

/// A party's request to its call's mailbox. The token, and not the request, identifies the party.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// Store one of my fragments, unless it is there already.
    Put(MessageFragment, Option<Claim>),
    /// Send me the other party's fragments, starting at this number.
    Fetch {
        /// The first number wanted.
        from: u64,
        /// Which replica to read, counted from the nearest. Only the requester can tell that one is damaged.
        copy: u8,
    },
}

impl Request {
    /// A put with no check on who wrote last.
    pub fn put(fragment: MessageFragment) -> Self {
        Self::Put(fragment, None)
    }

    /// Whether it only records a goodbye or collects what was stored, as even a party that is denied must.
    pub fn is_parting(&self) -> bool {
        match self {
            Self::Put(fragment, claim) => {
                claim.is_some() && fragment.number == RECORD && fragment.body.first() == Some(&CLOSING)
            }
            _ => true,
        }
    }

    /// Whether it stores a fragment of a message.
    pub fn stores_message(&self) -> bool {
        matches!(self, Self::Put(fragment, claim) if fragment.number != RECORD || claim.is_none())
    }

    /// The same request, as an edge passes it on for this `holder`, whatever its caller has said of that.
    pub fn held_by(mut self, holder: Holder) -> Self {
        if let Self::Put(fragment, Some(claim)) = &mut self {
            claim.holder = (fragment.number == RECORD).then_some(holder);
        }
        self
    }

    /// A fetch from the nearest copy.
    pub fn fetch(from: u64) -> Self {
        Self::Fetch { from, copy: 0 }
    }
}

/// Identifies the writer of a fragment. After a restart without state, puts of the party's previous incarnation may
/// still be in flight.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub struct Claim {
    /// The ID of the writer's message stream.
    pub stream: u32,
    /// The highest number that it believes earlier streams have stored. It takes over only if that is right.
    /// For a [`Record`], the version that it replaces.
    pub after: u64,
    /// With a [`Record`]: no incarnation that reads it needs the other party's fragments up to this number.
    /// A [`SUMMARY`] has one more than that, and only once its party has hung up, which its first byte does not show.
    #[serde(default)]
    pub collected: u64,
    /// With a [`Record`]: whose token writes it. See [`Request::held_by`].
    #[serde(default)]
    pub holder: Option<Holder>,
}

/// Fields are known by their place, so one is left out only if nothing follows it.
impl Serialize for Claim {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let optional = if self.holder.is_some() { 2 } else { usize::from(self.collected != 0) };
        let mut fields = serializer.serialize_struct("Claim", 2 + optional)?;
        fields.serialize_field("stream", &self.stream)?;
        fields.serialize_field("after", &self.after)?;
        if optional > 0 {
            fields.serialize_field("collected", &self.collected)?;
        }
        if optional > 1 {
            fields.serialize_field("holder", &self.holder)?;
        }
        fields.end()
    }
}

impl Claim {
    /// One that says nothing of the other party's mail.
    pub fn new(stream: u32, after: u64) -> Self {
        Self { stream, after, collected: 0, holder: None }
    }
}

/// What a party keeps in the mailbox about itself. Once it has one, only the stream that wrote it can store fragments.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    /// How many times it has been written.
    pub version: u64,
    /// [`OPEN`], [`CLOSING`] or [`SUMMARY`], and then sealed bytes.
    pub body: Vec<u8>,
}

impl Record {
    /// Whether it is a [`SUMMARY`].
    pub fn is_summary(&self) -> bool {
        self.body.first() == Some(&SUMMARY)
    }
}

/// Both parties' records, as they were when a fetch's fragments were read.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
pub struct Records {
    /// The requester's.
    pub own: Option<Record>,
    /// The other party's.
    pub theirs: Option<Record>,
    /// If that party has one: the first number from the fetch's `from` on that it has ever stored, or 0.
    pub next: u64,
    /// Where the answer's first fragment is from, if its number is below [`FIRST_NUMBER`] and it has several copies.
    #[serde(default)]
    pub source: Option<Source>,
    /// The store is one file, and was opened after the call began. It may be an old copy, whose records lack any number of receipts.
    #[serde(default)]
    pub is_reopened: bool,
    /// That of the requester's record, only for a fetch from [`WHO_WROTE`].
    #[serde(default)]
    pub origin: Option<Origin>,
}

/// Fields are known by their place, so one that has its default is left out only if all after it are.
impl Serialize for Records {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let is_set = [self.source.is_some(), self.is_reopened, self.origin.is_some()];
        let optional = is_set.iter().rposition(|&it| it).map_or(0, |last| last + 1);
        let mut fields = serializer.serialize_struct("Records", 3 + optional)?;
        fields.serialize_field("own", &self.own)?;
        fields.serialize_field("theirs", &self.theirs)?;
        fields.serialize_field("next", &self.next)?;
        if optional > 0 {
            fields.serialize_field("source", &self.source)?;
        }
        if optional > 1 {
            fields.serialize_field("is_reopened", &self.is_reopened)?;
        }
        if optional > 2 {
            fields.serialize_field("origin", &self.origin)?;
        }
        fields.end()
    }
}

/// Names the copy of a fragment that a fetch has read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Source {
    /// Tells the node from the others of its cell, through any proxy.
    pub node: u32,
    /// The [`MessageFragment::digest`] of what it holds.
    pub digest: u32,
}

impl Source {
    /// The source of an answer of `node` that begins with `first`, if one is to be named.
    pub fn of(node: u32, first: &Reply) -> Option<Self> {
        let Reply::MessageFragment(first) = first else { return None };
        (first.number < FIRST_NUMBER).then(|| Self { node, digest: first.digest() })
    }
}

/// One numbered piece of a party's control messages.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MessageFragment {
    /// Its place among its sender's stored fragments.
    pub number: u64,
    /// Sealed bytes, at most [`MAX_FRAGMENT`].
    pub body: Vec<u8>,
}

impl MessageFragment {
    /// The fragment's last four bytes. They tell it from an earlier incarnation's fragment with the same number.
    pub fn stamp(&self) -> u32 {
        self.body.last_chunk().copied().map_or(0, u32::from_le_bytes)
    }

    /// Tells a damaged body from a sound one. It is FNV-1a, which any change of one byte changes.
    pub fn digest(&self) -> u32 {
        self.body.iter().fold(0x811C_9DC5, |hash, &byte| (hash ^ u32::from(byte)).wrapping_mul(0x0100_0193))
    }

    /// The answer when it has been stored.
    pub fn stored(&self) -> Reply {
        Reply::Stored(self.number, Some(self.stamp()))
    }

    /// The answer when it has been written to a store that can't acknowledge it.
    pub fn carried(&self) -> Reply {
        Reply::Carried(self.number, self.stamp())
    }
}

/// What the mailbox answers. A store that is down answers nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    /// The fragment with this number and [`MessageFragment::stamp`] is on a quorum of disks.
    Stored(u64, Option<u32>),
    /// It was not stored.
    Rejected(u64, Rejection),
    /// One of the fragments that a fetch found.
    MessageFragment(MessageFragment),
    /// Closes the answer to a fetch.
    Fetched {
        /// The fetch's `from`.
        from: u64,
        /// The highest number that the other party has stored, or 0. Fragments up to it may be yet to fetch.
        highest: u64,
        /// The fragment `from` was stored, and is gone because its retention ran out.
        expired: bool,
        /// The highest number that the requester itself has stored, or 0. It may have forgotten after a restart.
        own_highest: u64,
        /// The fragment `from` is part of this answer, so if it has not come it was lost on the way.
        found: bool,
        /// How far this answer can be relied on.
        #[serde(default)]
        assurance: Assurance,
        /// The parties' records.
        #[serde(default)]
        records: Records,
    },
    /// As `Stored`, from a store whose [`Assurance`] is not `Replicated`. The other party can fetch the fragment, but
    /// only its receipt acknowledges it.
    Carried(u64, u32),
}

/// What a store can promise about one call's mail.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Assurance {
    /// All that was ever stored for the call is on a quorum of disks.
    #[default]
    Replicated,
    /// The store has one disk, which can't tell that it is old. It has acknowledged nothing, and never will.
    OneCopy,
    /// The store may have been emptied, replaced or restored after the call began. What it lacks may have been acknowledged.
    Unknown,
}

impl Assurance {
    /// Marks a store's `replies` with this assurance.
    pub fn qualify(self, mut replies: Vec<Reply>) -> Vec<Reply> {
        for reply in replies.iter_mut().filter(|_| self != Self::Replicated) {
            match reply {
                Reply::Stored(number, stamp) => *reply = Reply::Carried(*number, stamp.unwrap_or_default()),
                Reply::Fetched { assurance, .. } => *assurance = self,
                _ => {}
            }
        }
        replies
    }
}

/// What a store needs to know of a requester's token.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Validity {
    /// The call had no mail before this time, in seconds since 1970.
    pub since: u64,
    /// For how many seconds from then its parties may join.
    pub lasts_s: u32,
    /// For how many seconds another token of the call may have been expired. Mail is kept by its sender's token.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub overdue_s: u64,
}

impl Validity {
    /// The `since` of a put whose token has none. Such a put is not acknowledged. To a proxy of `61ee3f41` it is in the future.
    pub const UNDATED: u64 = u32::MAX as u64;
}

fn is_zero(number: &u64) -> bool {
    *number == 0
}

/// Why a fragment was not stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Rejection {
    /// It is over [`MAX_FRAGMENT`].
    #[error("the fragment is too large")]
    TooLarge,
    /// The sender has stored as much as one party may.
    #[error("the call's mailbox is full")]
    MailboxFull,
    /// The store has no space.
    #[error("the store's disk is full")]
    DiskFull,
    /// Another fragment with this number is there.
    #[error("a different fragment with this number is stored")]
    Conflict,
    /// Another stream has stored beyond this claim's `after`, so the claim will never be granted.
    #[error("another life of this party has stored fragments since")]
    Overtaken(Claim),
    /// The writer of this [`Claim::stream`] has a void token, and the record is another [`Holder`]'s.
    #[error("this token is void, and its party has joined with another since")]
    Barred(u32),
    /// The same, but an earlier relay wrote the record, so it may as well be this token's own.
    #[error("this token is void, and the mailbox does not know whether its party has joined with another")]
    Void(u32),
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn records_are_read_back_whichever_fields_they_leave_out() {
        let sources = [None, Some(Source { node: 1, digest: 2 })];
        for (source, is_reopened) in sources.into_iter().flat_map(|it| [(it, false), (it, true)]) {
            for origin in [None, Some(Origin { token: u64::MAX, secret: 3 })] {
                let records = Records { next: 7, source, is_reopened, origin, ..Records::default() };
                assert_eq!(crate::decode(&crate::encode(&records)), Ok(records));
            }
        }
    }
}
