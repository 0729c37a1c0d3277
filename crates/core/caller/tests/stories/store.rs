//! A mailbox whose disk a story can change at will. The real mailbox's rules decide each answer.

/// Only this file is compiled in, since the rest of its crate needs etcd's client and a runtime.
#[path = "../../../../runtime/mailbox/src/rules.rs"]
#[allow(dead_code, reason = "some rules are for one backend only")]
mod rules;

use std::collections::BTreeMap;

use serde::Serialize;
use wire::Party;
use wire::mail::{Assurance, Claim, MessageFragment, RECORD, Record, Rejection, Reply, Request, Source};

use self::rules::{Account, Ledger};

/// A ledger as it is stored.
#[derive(Serialize)]
struct StoredLedger {
    runs: Vec<(u64, u64)>,
    writer: Option<Claim>,
    record: Option<Record>,
}

const STREAM_SLOTS: u64 = 1 << 28;

/// Each party's fragments. A fragment with no body has expired.
#[derive(Clone, Default)]
pub struct Store {
    pub fragments: [BTreeMap<u64, Vec<u8>>; 2],
    /// Each party's record, and the stream that wrote it.
    pub records: [Option<(Record, u32)>; 2],
    /// Fragments that have a bit flipped, each in one of the three copies.
    pub damaged: Vec<(u8, u64)>,
    /// Only the ends of its answers get through.
    pub drops_fragments: bool,
    pub down: bool,
    pub assurance: Assurance,
    /// It is one file, and was opened after the call began.
    pub is_reopened: bool,
    pub rejects: Option<Rejection>,
    /// How many fragments that have not expired each party may have. With it, one that has expired can be put again.
    pub quota: Option<usize>,
    /// The space that a full cell keeps for records is used up too.
    pub lacks_reserve: bool,
    /// Its answers do not say which node they are from, as those of one file never do.
    pub names_no_copy: bool,
    /// It drops what a party has collected at once, as a cell does once both have hung up.
    pub drops_collected: bool,
    pub requests: usize,
    pub puts: usize,
}

impl Store {
    /// The slot of the fragment `number` in the first stream that `party` has stored.
    pub fn slot(&self, party: usize, number: u64) -> u64 {
        let first = self.fragments[party].keys().next().expect("a fragment is stored");
        first - first % STREAM_SLOTS + number
    }

    pub fn holds_the_same(&self, other: &Self) -> bool {
        (&self.fragments, &self.records) == (&other.fragments, &other.records)
    }

    fn ledger(&self, party: Party) -> Ledger {
        let numbers: Vec<_> = self.fragments[party as usize].keys().copied().collect();
        let runs = numbers.chunk_by(|a, b| a + 1 == *b).map(|run| (run[0], run[run.len() - 1])).collect();
        let (record, stream) = self.records[party as usize].clone().unzip();
        let writer = stream.map(|stream| Claim::new(stream, 0));
        wire::decode(&wire::encode(&StoredLedger { runs, writer, record })).unwrap()
    }

    fn put(&mut self, party: Party, fragment: &MessageFragment, claim: Claim) -> Result<(), Rejection> {
        // A cell that is full takes the records of the calls that it holds.
        let has_reserve = self.assurance != Assurance::OneCopy && !self.lacks_reserve;
        let is_exempt = has_reserve && fragment.number == RECORD && self.records.iter().any(Option::is_some);
        if let Some(why) = self.rejects.filter(|&why| why != Rejection::DiskFull || !is_exempt) {
            return Err(why);
        }
        let (ledger, fragments) = (self.ledger(party), &mut self.fragments[party as usize]);
        let present = fragments.get(&fragment.number).filter(|body| !body.is_empty() || self.quota.is_none());
        let waiting = fragments.values().filter(|body| !body.is_empty()).count();
        let waiting = if self.quota.is_some_and(|quota| waiting >= quota) { u64::MAX / 2 } else { 0 };
        let mut account = Account { ledger, waiting };
        account.admit(fragment, Some(claim), present.map(Vec::as_slice), 1)?;
        let body = fragment.body.clone();
        if fragment.number == RECORD {
            self.records[party as usize] = Some((Record { version: claim.after + 1, body }, claim.stream));
            let sender = self.ledger(party.other());
            let drops = self.drops_collected && self.assurance == Assurance::Replicated;
            let theirs = self.fragments[party.other() as usize].iter_mut();
            theirs
                .filter(|it| drops && account.ledger.has_collected(&sender, *it.0))
                .for_each(|it| it.1.clear());
        } else {
            fragments.insert(fragment.number, body);
        }
        Ok(())
    }

    fn fetch(&self, party: Party, from: u64, copy: u8) -> Vec<Reply> {
        let kept = self.fragments[party.other() as usize].range(from..).filter(|(_, body)| !body.is_empty());
        let read = |(&number, body): (_, &Vec<u8>)| {
            let mut body = body.clone();
            body[0] ^= u8::from(self.damaged.contains(&(copy, number % STREAM_SLOTS)));
            MessageFragment { number, body }
        };
        let fragments = kept.take(8).map(read).collect();
        let mut replies = self.ledger(party.other()).answer(from, fragments, &self.ledger(party));
        let is_named = self.assurance != Assurance::OneCopy && !self.names_no_copy;
        let source = Source::of(copy.into(), &replies[0]).filter(|_| is_named);
        replies.retain_mut(|reply| {
            let Reply::Fetched { records, .. } = reply else { return !self.drops_fragments };
            (records.source, records.is_reopened) = (source, self.is_reopened);
            true
        });
        replies
    }

    pub fn answer(&mut self, party: Party, request: Request) -> Vec<Reply> {
        self.requests += 1;
        self.puts += usize::from(matches!(request, Request::Put(..)));
        let replies = match request {
            _ if self.down => Vec::new(),
            Request::Put(fragment, claim) => {
                rules::receipt(&fragment, self.put(party, &fragment, claim.expect("callers make claims")))
            }
            Request::Fetch { from, copy } => self.fetch(party, from, copy % 3),
        };
        self.assurance.qualify(replies)
    }
}
