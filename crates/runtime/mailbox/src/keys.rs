//! How keys are laid out on disk, in redb and etcd alike.
//!
//! ```text
//! m <call> <party>            the sender's ledger
//! m <call> <party> <number>   a fragment
//! m <call> <party + 128>      in etcd, a copy of the record in that ledger, which only `61ee3f41` wrote
//! s <18 bits of a call>       in etcd, a shelf: the idle ledgers of all calls that begin so
//! k                           in etcd, the cell's clock
//! g <group>                   in etcd, the countdown of a group of keys that expire together
//! x <group> <key>             in etcd, the mark that a key was written in that group, with its checksum
//! f <reason>                  in etcd, empty: the cell is full
//! h                           in etcd, the date of the cell's history
//! d                           in etcd, a copy of that, which shows if it is damaged
//! e access [<place>]          in etcd, what a proxy, or the store at that place, last said of certificates
//! e epoch                     in etcd, the name of the present epoch
//! e epoch apart               in etcd, empty: the stores' databases differ, and none gives way
//! e epoch began               in etcd, that name again, and the date that a proxy first saw with it
//! e epoch check               in etcd, the proxies' votes after a cold start, until they have decided
//! e memory <seconds>          in etcd, when the latest call began that had a ledger written under that `memory_s`
//! w                           in etcd, the name of the proxy that wrote last
//! w <name>                    in etcd, empty: written with each of that proxy's batches
//! q                           empty; in etcd, written where nodes might else disagree on whether anything was
//! ```
//!
//! `61ee3f41` also left `a`, and other keys that begin with `c` or `e`. Nothing reads them.

use std::ops::RangeInclusive;

use wire::{CallId, Leg, Party};

/// Prefix of all of the mailbox's ledgers and fragments.
pub const MAIL: u8 = b'm';

/// A key to put when a transaction needs a put.
pub const QUOTA_CHECK: &[u8] = b"q";

/// While either of these keys is there, the cell takes no more mail.
pub const FULL_QUOTA: &[u8] = b"f quota";
pub const FULL_FILE_SYSTEMS: &[u8] = b"f file systems";

/// The keys of the cell's [history](crate::etcd::history).
pub const DATE: &[u8] = b"h";
pub const DATE_COPY: &[u8] = b"d";
pub const EPOCH: &[u8] = b"e epoch";
pub const APART: &[u8] = b"e epoch apart";
pub const FIRST_DATE: &[u8] = b"e epoch began";
pub const CHECK: &[u8] = b"e epoch check";

/// The key of the cell's clock.
pub const CLOCK: &[u8] = b"k";

/// How many bits of a call name its shelf. A day at 400 calls a second then leaves about one page of the database on each.
pub const SHELF_BITS: u32 = 18;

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
    Shelf,
    Clock,
    Date,
    Epoch,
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
        ([b's', ..], _) => Kind::Shelf,
        (CLOCK, _) => Kind::Clock,
        (DATE | DATE_COPY, _) => Kind::Date,
        (EPOCH, _) => Kind::Epoch,
        ([b'w', ..], _) => Kind::Stamp,
        (b"a" | QUOTA_CHECK | FULL_QUOTA | FULL_FILE_SYSTEMS | [b'c' | b'e', _, ..], _) => Kind::Other,
        _ => Kind::Unknown,
    }
}

/// The key of the [notice](crate::etcd::access) of the store at this `place`, or else of the proxies.
pub fn notice(place: Option<usize>) -> Vec<u8> {
    b"e access".iter().copied().chain(place.map(|it| it as u8)).collect()
}

/// The range of those.
pub fn notices() -> [Vec<u8>; 2] {
    [notice(None), notice(Some(3))]
}

pub fn stamp(writer: u64) -> Vec<u8> {
    [LAST_WRITER, &writer.to_be_bytes()].concat()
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

/// Whose ledger has this `key`, if it is a ledger's.
pub fn sender_of(key: &[u8]) -> Option<Leg> {
    let [MAIL, call @ .., party] = key else { return None };
    let party = *[Party::A, Party::B].get(usize::from(*party))?;
    Some(Leg { call: CallId(u64::from_be_bytes(call.try_into().ok()?)), party })
}

pub fn shelf(call: CallId) -> Vec<u8> {
    [&b"s"[..], &((call.0 >> (u64::BITS - SHELF_BITS)) as u32).to_be_bytes()].concat()
}

/// Whose ledgers belong on the shelf with this `key`, if it is a shelf's.
pub fn senders_on(key: &[u8]) -> Option<RangeInclusive<Leg>> {
    let number = u32::from_be_bytes(key.strip_prefix(b"s")?.try_into().ok()?);
    let first = CallId(u64::from(number) << (u64::BITS - SHELF_BITS));
    let last = CallId(first.0 | u64::MAX >> SHELF_BITS);
    (shelf(first) == key)
        .then_some(Leg { call: first, party: Party::A }..=Leg { call: last, party: Party::B })
}

/// The range of one of so many equal `parts` of the shelves.
pub fn part_of_shelves(part: u64, parts: u64) -> [Vec<u8>; 2] {
    [part, part + 1].map(|at| [&b"s"[..], &(((at << SHELF_BITS) / parts) as u32).to_be_bytes()].concat())
}

/// The range of all shelves.
pub fn shelves() -> [Vec<u8>; 2] {
    [b"s".into(), b"t".into()]
}

pub fn fragment(sender: Leg, number: u64) -> Vec<u8> {
    [&ledger(sender)[..], &number.to_be_bytes()].concat()
}

/// The first key after all of the sender's.
pub fn end(sender: Leg) -> Vec<u8> {
    [&fragment(sender, u64::MAX)[..], &[0]].concat()
}

/// The range of a call's ledgers and fragments.
pub fn of_call(call: CallId) -> [Vec<u8>; 2] {
    [ledger(Leg { call, party: Party::A }), end(Leg { call, party: Party::B })]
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
