//! How keys are laid out on disk, in redb and etcd alike.
//!
//! ```text
//! m <call> <party>            the sender's ledger
//! m <call> <party> <number>   a fragment
//! m <call> <party + 128>      in etcd, a copy of the record in that ledger
//! g <group>                   in etcd, the countdown of a group of keys that expire together
//! x <group> <key>             in etcd, the mark that a key was written in that group, with its checksum
//! f <reason>                  in etcd, empty: the cell is full
//! h                           in etcd, the time since which the cell has lost nothing
//! a                           in etcd, the age of that time, until a proxy has compared it with its clock
//! d                           in etcd, a copy of that, which shows if it is damaged
//! c <store or call>           in etcd, a time before which that is not to be brought back
//! e <store>                   in etcd, a time that it is to return to, if two stores say so
//! e date                      in etcd, the last such time that a store has disputed, until it has come
//! e clocks                    in etcd, empty: a proxy asks each store to write its clock
//! e step <store>              in etcd, the date of a new history by that store's clock, once that has been stepped
//! e memory <seconds>          in etcd, when the latest call began that had a ledger written under that `memory_s`
//! w                           in etcd, the name of the proxy that wrote last
//! w <name>                    in etcd, empty: written with each of that proxy's batches
//! q                           empty; in etcd, written where nodes might else disagree on whether anything was
//! ```
//!
//! A sender's keys are neighbours, with the ledger first, so one short scan finds it and counts them.

use wire::Leg;

/// Prefix of all of the mailbox's ledgers and fragments.
pub const MAIL: u8 = b'm';

/// A key to put when a transaction needs a put.
pub const QUOTA_CHECK: &[u8] = b"q";

/// While either of these keys is there, the cell takes no more mail.
pub const FULL_QUOTA: &[u8] = b"f quota";
pub const FULL_FILE_SYSTEMS: &[u8] = b"f file systems";

/// The key of the cell's [history](crate::etcd::history).
pub const HISTORY: &[u8] = b"h";

pub const HISTORY_AGE: &[u8] = b"a";
pub const HISTORY_COPY: &[u8] = b"d";
pub const DISPUTED_DATE: &[u8] = b"e date";
pub const CLOCKS_WANTED: &[u8] = b"e clocks";

/// The key that says whose [stamp](crate::etcd::watermark) is the latest.
pub const LAST_WRITER: &[u8] = b"w";

/// What a key in etcd is for.
pub enum Kind<'a> {
    Mail,
    Mark {
        group: u64,
        of: &'a [u8],
    },
    Countdown {
        group: u64,
    },
    History,
    Stamp,
    Other,
    /// No version writes such a key.
    Unknown,
}

pub fn kind(key: &[u8]) -> Kind<'_> {
    let group = key.get(1..).and_then(<[u8]>::split_first_chunk);
    match (key, group.map(|(group, rest)| (u64::from_be_bytes(*group), rest))) {
        ([MAIL, ..], _) => Kind::Mail,
        ([b'x', ..], Some((group, of @ [MAIL, ..]))) => Kind::Mark { group, of },
        ([b'g', ..], Some((group, []))) => Kind::Countdown { group },
        (HISTORY | HISTORY_COPY, _) => Kind::History,
        ([b'w', ..], _) => Kind::Stamp,
        (HISTORY_AGE | QUOTA_CHECK | FULL_QUOTA | FULL_FILE_SYSTEMS | [b'c' | b'e', _, ..], _) => Kind::Other,
        _ => Kind::Unknown,
    }
}

pub fn stamp(writer: u64) -> Vec<u8> {
    [LAST_WRITER, &writer.to_be_bytes()].concat()
}

/// Where the store at `place` disputes the history's date.
pub fn clock(place: usize) -> Vec<u8> {
    vec![b'c', place as u8]
}

/// Where it votes for a date that was brought back to be restored.
pub fn former_date(place: usize) -> Vec<u8> {
    vec![b'e', place as u8]
}

/// Where it dates a new history again, after its clock was stepped.
pub fn stepped_date(place: usize) -> Vec<u8> {
    [&b"e step"[..], &[place as u8]].concat()
}

/// Says that a call which claims to have begun at `since` may have lost mail.
pub fn lost_call(since: u64) -> Vec<u8> {
    [&b"c"[..], &since.to_be_bytes()].concat()
}

/// The range of each [`clock`] and [`lost_call`].
pub fn clocks() -> [Vec<u8>; 2] {
    [b"c".into(), b"d".into()]
}

pub fn memory(memory_s: u64) -> Vec<u8> {
    [&b"e memory"[..], &memory_s.to_be_bytes()].concat()
}

pub fn record_copy(sender: Leg) -> Vec<u8> {
    [&[MAIL][..], &sender.call.0.to_be_bytes(), &[sender.party as u8 + 128]].concat()
}

pub fn ledger(sender: Leg) -> Vec<u8> {
    [&[MAIL][..], &sender.call.0.to_be_bytes(), &[sender.party as u8]].concat()
}

pub fn fragment(sender: Leg, number: u64) -> Vec<u8> {
    [&ledger(sender)[..], &number.to_be_bytes()].concat()
}

/// The first key after all of the sender's.
pub fn end(sender: Leg) -> Vec<u8> {
    [&fragment(sender, u64::MAX)[..], &[0]].concat()
}

/// The range of the fragments that belong to the `ledger` at this key.
pub fn fragments_of(ledger: &[u8]) -> [Vec<u8>; 2] {
    [[ledger, &[0]].concat(), [ledger, &[u8::MAX; size_of::<u64>()], &[0]].concat()]
}

/// The key of the ledger that a `key` of mail is, or belongs to.
pub fn ledger_of(key: &[u8]) -> &[u8] {
    &key[..key.len().min(2 + size_of::<u64>())]
}

pub fn countdown(group: u64) -> Vec<u8> {
    [&b"g"[..], &group.to_be_bytes()].concat()
}

/// The range of all countdowns.
pub fn countdowns() -> [Vec<u8>; 2] {
    [b"g".into(), b"h".into()]
}

pub fn mark(group: u64, key: &[u8]) -> Vec<u8> {
    [&b"x"[..], &group.to_be_bytes(), key].concat()
}

/// The range of a group's marks.
pub fn marks(group: u64) -> [Vec<u8>; 2] {
    [mark(group, &[MAIL]), mark(group, &[MAIL + 1])]
}

/// The key that one of [`marks`] is for.
pub fn marked(mark: &[u8]) -> &[u8] {
    &mark[1 + size_of::<u64>()..]
}

/// The number in a fragment's key, the group in a countdown's, or the seconds in a [`memory`].
pub fn number(key: &[u8]) -> u64 {
    key.last_chunk().copied().map_or(0, u64::from_be_bytes)
}
