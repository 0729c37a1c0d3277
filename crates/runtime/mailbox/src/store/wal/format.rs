//! As much of etcd's formats as the gate uses. The names differ, but every tag and number is that of
//! etcd's `wal.go`, `record.proto`, `snap.proto` and `raft.proto`.

use std::io::{self, Read};

use prost::Message;

/// Frames a record: a 64-bit word with its length and (in the top byte) its padding, then the record and the padding.
fn frame(record: &Record) -> Vec<u8> {
    let length = record.encoded_len() as u64;
    let padding = length.next_multiple_of(8) - length;
    let word = if padding == 0 { length } else { length | (0x80 | padding) << 56 };
    [&word.to_le_bytes()[..], &record.encode_to_vec(), &[0; 8][..padding as usize]].concat()
}

/// Frames the next record, and updates the `running` checksum.
pub fn chain(running: &mut u32, kind: i64, data: Vec<u8>) -> Vec<u8> {
    *running = crc32c::crc32c_append(*running, &data);
    frame(&Record { kind, checksum: *running, data })
}

/// The next record and the length of its frame, or nothing where the file ends or turns to zeros.
pub fn next_record(file: &mut impl Read) -> io::Result<Option<(Record, u64)>> {
    let mut take = |length| {
        let mut bytes = Vec::new();
        file.by_ref().take(length).read_to_end(&mut bytes).map(|_| bytes)
    };
    let Ok(word) = take(8)?.try_into().map(u64::from_le_bytes) else { return Ok(None) };
    let (length, padding) = (word & !(0xff << 56), word >> 56 & 7);
    let bytes = take(length + padding)?;
    if length == 0 || bytes.len() as u64 != length + padding {
        return Ok(None);
    }
    Ok(Record::decode(&bytes[..length as usize]).ok().map(|record| (record, 8 + length + padding)))
}

#[derive(Message)]
pub struct Record {
    #[prost(int64, tag = "1")]
    pub kind: i64,
    #[prost(uint32, tag = "2")]
    pub checksum: u32,
    #[prost(bytes = "vec", tag = "3")]
    pub data: Vec<u8>,
}

impl Record {
    pub const METADATA: i64 = 1;
    pub const ENTRY: i64 = 2;
    pub const STATE: i64 = 3;
    pub const CHECKSUM: i64 = 4;
    pub const SNAPSHOT: i64 = 5;
}

#[derive(Message)]
pub struct Metadata {
    #[prost(uint64, tag = "1")]
    pub member: u64,
    #[prost(uint64, tag = "2")]
    pub cluster: u64,
}

#[derive(Message)]
pub struct Entry {
    #[prost(int32, tag = "1")]
    pub kind: i32,
    #[prost(uint64, tag = "2")]
    pub term: u64,
    #[prost(uint64, tag = "3")]
    pub index: u64,
    #[prost(bytes = "vec", tag = "4")]
    pub data: Vec<u8>,
}

impl Entry {
    pub const MEMBERSHIP: i32 = 1;
}

#[derive(Clone, Message)]
pub struct Change {
    #[prost(int32, tag = "2")]
    pub kind: i32,
    #[prost(uint64, tag = "3")]
    pub member: u64,
    /// For a new member, its addresses, in JSON.
    #[prost(string, tag = "4")]
    pub context: String,
}

impl Change {
    pub const ADD_VOTER: i32 = 0;
    pub const REMOVE: i32 = 1;
    pub const ADD_LEARNER: i32 = 3;
}

#[derive(Clone, Copy, Message)]
pub struct HardState {
    #[prost(uint64, tag = "1")]
    pub term: u64,
    #[prost(uint64, tag = "2")]
    pub vote: u64,
    #[prost(uint64, tag = "3")]
    pub commit: u64,
}

#[derive(Clone, Copy, Message)]
pub struct SnapshotMark {
    #[prost(uint64, tag = "1")]
    pub index: u64,
    #[prost(uint64, tag = "2")]
    pub term: u64,
}

#[derive(Message)]
pub struct SnapshotFile {
    #[prost(message, required, tag = "2")]
    pub snapshot: Snapshot,
}

#[derive(Message)]
pub struct Snapshot {
    #[prost(bytes = "vec", tag = "1")]
    pub data: Vec<u8>,
    #[prost(message, required, tag = "2")]
    pub metadata: SnapshotMetadata,
}

#[derive(Message)]
pub struct SnapshotMetadata {
    #[prost(message, required, tag = "1")]
    pub memberships: Memberships,
}

#[derive(Message)]
pub struct Memberships {
    #[prost(uint64, repeated, tag = "1")]
    pub voters: Vec<u64>,
    #[prost(uint64, repeated, tag = "2")]
    pub learners: Vec<u64>,
}
