//! The few of etcd's gRPC messages that we use, with the tags of its `rpc.proto`.
//! They are written out here so that the build needs no protobuf compiler.

use prost::{Message, Oneof};

/// Any message of which no field is needed.
#[derive(Clone, Message)]
pub struct Nothing {}

#[derive(Clone, Message)]
pub struct Header {
    #[prost(uint64, tag = "1")]
    pub cluster: u64,
    #[prost(uint64, tag = "2")]
    pub member: u64,
    #[prost(int64, tag = "3")]
    pub revision: i64,
}

#[derive(Clone, PartialEq, Message)]
pub struct KeyValue {
    #[prost(bytes = "vec", tag = "1")]
    pub key: Vec<u8>,
    #[prost(int64, tag = "2")]
    pub create_revision: i64,
    #[prost(int64, tag = "3")]
    pub mod_revision: i64,
    #[prost(bytes = "vec", tag = "5")]
    pub value: Vec<u8>,
    #[prost(int64, tag = "6")]
    pub lease: i64,
}

#[derive(Clone, Message)]
pub struct Range {
    #[prost(bytes = "vec", tag = "1")]
    pub key: Vec<u8>,
    /// Empty, for the one key alone.
    #[prost(bytes = "vec", tag = "2")]
    pub end: Vec<u8>,
    #[prost(int64, tag = "3")]
    pub limit: i64,
    /// The node may answer from its own copy, which can be behind.
    #[prost(bool, tag = "7")]
    pub serializable: bool,
    #[prost(bool, tag = "9")]
    pub count_only: bool,
}

impl Range {
    /// A linearizable read of one key.
    pub fn of(key: impl Into<Vec<u8>>) -> Self {
        Self { key: key.into(), ..Self::default() }
    }

    /// A read of one key, as the node that is asked has it.
    pub fn local(key: impl Into<Vec<u8>>) -> Self {
        Self { serializable: true, ..Self::of(key) }
    }
}

#[derive(Clone, Message)]
pub struct Ranged {
    #[prost(message, repeated, tag = "2")]
    pub found: Vec<KeyValue>,
    /// All keys in the range, whatever the limit.
    #[prost(int64, tag = "4")]
    pub count: i64,
}

#[derive(Clone, Message)]
pub struct Put {
    #[prost(bytes = "vec", tag = "1")]
    pub key: Vec<u8>,
    #[prost(bytes = "vec", tag = "2")]
    pub value: Vec<u8>,
}

#[derive(Clone, Message)]
pub struct Delete {
    #[prost(bytes = "vec", tag = "1")]
    pub key: Vec<u8>,
}

/// A transaction's condition.
#[derive(Clone, Message)]
pub struct Compare {
    /// 0 tests for equality.
    #[prost(int32, tag = "1")]
    relation: i32,
    #[prost(int32, tag = "2")]
    target: i32,
    #[prost(bytes = "vec", tag = "3")]
    key: Vec<u8>,
    #[prost(int64, optional, tag = "6")]
    mod_revision: Option<i64>,
    #[prost(bytes = "vec", optional, tag = "7")]
    value: Option<Vec<u8>>,
    #[prost(bytes = "vec", tag = "64")]
    end: Vec<u8>,
}

impl Compare {
    /// Holds if `key` was last written at `revision`, or is absent and `revision` is 0.
    pub fn unchanged(key: Vec<u8>, revision: i64) -> Self {
        const MOD_REVISION: i32 = 2;
        Self { target: MOD_REVISION, key, mod_revision: Some(revision), ..Self::default() }
    }

    /// Holds if `key` was last written at `revision` or later, or if `revision` is 0.
    pub fn written_since(key: Vec<u8>, revision: i64) -> Self {
        const GREATER: i32 = 1;
        Self { relation: GREATER, ..Self::unchanged(key, revision - 1) }
    }

    /// Holds if `key` has this `value`.
    pub fn holds(key: Vec<u8>, value: Vec<u8>) -> Self {
        const VALUE: i32 = 3;
        Self { target: VALUE, key, value: Some(value), ..Self::default() }
    }

    /// Holds if `key` has a value that sorts after this one.
    pub fn exceeds(key: Vec<u8>, value: Vec<u8>) -> Self {
        const GREATER: i32 = 1;
        Self { relation: GREATER, ..Self::holds(key, value) }
    }

    /// Holds if there is no key from `key` until `end`.
    pub fn is_empty([key, end]: [Vec<u8>; 2]) -> Self {
        Self { end, ..Self::unchanged(key, 0) }
    }
}

#[derive(Clone, Message)]
pub struct Txn {
    #[prost(message, repeated, tag = "1")]
    compare: Vec<Compare>,
    #[prost(message, repeated, tag = "2")]
    success: Vec<Step>,
    #[prost(message, repeated, tag = "3")]
    failure: Vec<Step>,
}

impl Txn {
    pub fn new(
        conditions: impl IntoIterator<Item = Compare>,
        operations: impl IntoIterator<Item = Operation>,
    ) -> Self {
        let success = operations.into_iter().map(|operation| Step { operation: Some(operation) }).collect();
        Self { compare: conditions.into_iter().collect(), success, failure: Vec::new() }
    }

    /// The same, with `operations` to carry out if a condition does not hold.
    pub fn or_else(self, operations: impl IntoIterator<Item = Operation>) -> Self {
        Self { failure: Self::new(None, operations).success, ..self }
    }

    /// The operations of each branch that it can take.
    pub fn branches(&self) -> impl Iterator<Item = impl Iterator<Item = &Operation>> {
        let branches = [&self.success, &self.failure].into_iter().take(1 + self.compare.len());
        branches.map(|steps| steps.iter().filter_map(|step| step.operation.as_ref()))
    }

    /// The latest revision in its own conditions, or 0.
    pub fn latest_revision_compared(&self) -> i64 {
        self.compare.iter().filter_map(|it| it.mod_revision).max().unwrap_or(0)
    }
}

#[derive(Clone, Message)]
struct Step {
    #[prost(oneof = "Operation", tags = "1, 2, 3, 4")]
    operation: Option<Operation>,
}

#[derive(Clone, Oneof)]
pub enum Operation {
    #[prost(message, tag = "1")]
    Range(Range),
    #[prost(message, tag = "2")]
    Put(Put),
    #[prost(message, tag = "3")]
    Delete(Delete),
    #[prost(message, tag = "4")]
    Txn(Txn),
}

#[derive(Clone, Message)]
pub struct Transacted {
    #[prost(message, required, tag = "1")]
    pub header: Header,
    #[prost(bool, tag = "2")]
    pub succeeded: bool,
    #[prost(message, repeated, tag = "3")]
    pub outcomes: Vec<Outcome>,
}

#[derive(Clone, Message)]
pub struct Outcome {
    #[prost(message, optional, tag = "1")]
    pub range: Option<Ranged>,
    #[prost(message, optional, tag = "4")]
    pub txn: Option<Transacted>,
}

#[derive(Clone, Message)]
pub struct Compact {
    #[prost(int64, tag = "1")]
    pub revision: i64,
    /// Answer only when the work is done.
    #[prost(bool, tag = "2")]
    pub physical: bool,
}

#[derive(Clone, Message)]
pub struct HashRequest {
    /// 0 for the latest.
    #[prost(int64, tag = "1")]
    pub revision: i64,
}

#[derive(Clone, Message)]
pub struct Hashed {
    #[prost(message, required, tag = "1")]
    pub header: Header,
    #[prost(uint32, tag = "2")]
    pub hash: u32,
    #[prost(int64, tag = "3")]
    pub compacted: i64,
}

#[derive(Clone, Message)]
pub struct NodeStatus {
    #[prost(message, required, tag = "1")]
    pub header: Header,
    #[prost(string, tag = "2")]
    pub version: String,
    #[prost(uint64, tag = "3")]
    pub file_bytes: u64,
    /// The leader's id, or 0 if the node knows of none.
    #[prost(uint64, tag = "4")]
    pub leader: u64,
    #[prost(uint64, tag = "5")]
    pub committed: u64,
    #[prost(uint64, tag = "6")]
    pub term: u64,
    #[prost(string, repeated, tag = "8")]
    pub complaints: Vec<String>,
    #[prost(uint64, tag = "9")]
    pub used_bytes: u64,
    #[prost(bool, tag = "10")]
    pub learner: bool,
}

impl NodeStatus {
    pub fn is_leader(&self) -> bool {
        self.leader == self.header.member
    }

    /// Whether the node takes requests.
    pub fn is_serving(&self) -> bool {
        self.leader != 0 && !self.learner
    }
}

#[derive(Clone, Message)]
pub struct Member {
    #[prost(uint64, tag = "1")]
    pub id: u64,
    #[prost(string, repeated, tag = "3")]
    pub peer_urls: Vec<String>,
    #[prost(bool, tag = "5")]
    pub learner: bool,
}

#[derive(Clone, Message)]
pub struct Members {
    #[prost(message, repeated, tag = "2")]
    pub members: Vec<Member>,
}

#[derive(Clone, Message)]
pub struct MemberId {
    #[prost(uint64, tag = "1")]
    pub id: u64,
}

#[derive(Clone, Message)]
pub struct AddMember {
    #[prost(string, repeated, tag = "1")]
    pub peer_urls: Vec<String>,
    #[prost(bool, tag = "2")]
    pub learner: bool,
}

#[derive(Clone, Message)]
pub struct MemberAdded {
    #[prost(message, required, tag = "2")]
    pub member: Member,
}

#[derive(Clone, Message)]
pub struct AlarmRequest {
    /// 0 lists the alarms, and [`AlarmRequest::DISARM`] ends one.
    #[prost(int32, tag = "1")]
    pub action: i32,
    #[prost(uint64, tag = "2")]
    pub member: u64,
    #[prost(int32, tag = "3")]
    pub kind: i32,
}

impl AlarmRequest {
    pub const DISARM: i32 = 2;
}

#[derive(Clone, Message)]
pub struct Alarm {
    #[prost(uint64, tag = "1")]
    pub member: u64,
    #[prost(int32, tag = "2")]
    pub kind: i32,
}

impl Alarm {
    pub const NO_SPACE: i32 = 1;
}

#[derive(Clone, Message)]
pub struct Alarms {
    #[prost(message, repeated, tag = "2")]
    pub alarms: Vec<Alarm>,
}

#[derive(Clone, Message)]
pub struct Watch {
    /// Only its key and its end may be set.
    #[prost(message, required, tag = "1")]
    pub range: Range,
}

/// One message of a watch.
#[derive(Clone, Message)]
pub struct Changes {
    #[prost(bool, tag = "4")]
    pub is_cancelled: bool,
    #[prost(message, repeated, tag = "11")]
    pub events: Vec<Event>,
}

#[derive(Clone, Message)]
pub struct Event {
    /// That of a deletion has no value.
    #[prost(message, required, tag = "2")]
    pub entry: KeyValue,
}
