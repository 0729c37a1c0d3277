//! The mailbox's rules, shared by all backends: which puts are accepted, and how a fetch is answered.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use wire::mail::{
    Assurance, CLOSING, Claim, FIRST_NUMBER, Holder, MAX_FRAGMENT, MAX_RECORD, MessageFragment, RECORD,
    Record, Records, Rejection, Reply, SUMMARY, WHO_WROTE, version_before_record,
};

/// Most ranges in a ledger, which keeps it under 10 KiB even for a hostile sender. Beyond this the oldest gap is
/// closed: a thousand fragments later, the missing fragment was delivered directly and is no longer in flight.
const MAX_RUNS: usize = 512;

/// In a ledger with a record, a gap this wide lies between two streams. Closing it would make the end of the earlier
/// one look expired, and stop its receiver there.
const BETWEEN_STREAMS: u64 = 1 << 27;

/// The set of fragment numbers that a sender has stored. It outlives the fragments, so that an expired fragment can be
/// told from one that was delivered directly or has yet to arrive.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ledger {
    /// First and last number of each unbroken run, in order.
    runs: Vec<(u64, u64)>,
    /// The claim under which the last fragment was stored. It fences writers: another claim is accepted only if it
    /// starts at or after the highest stored number.
    writer: Option<Claim>,
    /// With a record, `writer` is the claim that wrote it, and no other stream can store a fragment.
    #[serde(default)]
    record: Option<Record>,
    /// Whose token wrote that record.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    holder: Option<Holder>,
}

/// Appends a CRC-32C, since etcd's database has no checksums.
pub fn with_checksum(mut bytes: Vec<u8>) -> Vec<u8> {
    bytes.extend(crc32c::crc32c(&bytes).to_le_bytes());
    bytes
}

/// What was given to [`with_checksum`], unless it is corrupt.
pub fn checked(bytes: &[u8]) -> Option<&[u8]> {
    let (body, checksum) = bytes.split_last_chunk()?;
    (crc32c::crc32c(body).to_le_bytes() == *checksum).then_some(body)
}

impl Ledger {
    pub fn encode(&self) -> Vec<u8> {
        with_checksum(wire::encode(self))
    }

    /// Decodes a ledger. `None` if it is corrupt.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        wire::decode(checked(bytes)?).ok()
    }

    /// Its sender's record.
    pub fn own_record(&self) -> Option<&Record> {
        self.record.as_ref()
    }

    /// Whether that says that its party has hung up.
    pub fn has_goodbye(&self) -> bool {
        self.collected().is_some()
    }

    /// If its party has hung up, the numbers of the other's fragments that it needs no more.
    fn collected(&self) -> Option<RangeInclusive<u64>> {
        let last = self.writer.map_or(0, |it| it.collected);
        match *self.own_record()?.body.first()? {
            CLOSING => Some(FIRST_NUMBER..=last),
            SUMMARY => Some(1..=last.checked_sub(1)?),
            _ => None,
        }
    }

    /// Whether its party has hung up, and nobody needs the `sender`'s fragment with this `number` any more.
    /// A page that has not hung up may read its own last fragment again.
    pub fn has_collected(&self, sender: &Self, number: u64) -> bool {
        self.collected().is_some_and(|it| it.contains(&number))
            && (self.summary().is_none() || sender.has_goodbye())
    }

    /// The same of all fragments that the `sender` has stored.
    pub fn has_collected_all(&self, sender: &Self) -> bool {
        let ends = sender.next(RECORD + 1).zip(sender.runs.last().map(|run| run.1));
        ends.is_none_or(|ends| <[u64; 2]>::from(ends).iter().all(|&it| self.has_collected(sender, it)))
    }

    /// Whether any number was stored, from this one on.
    pub fn lists_from(&self, number: u64) -> bool {
        self.next(number).is_some()
    }

    /// Whether it has all that an `earlier` ledger had, or a later record.
    pub fn follows(&self, earlier: &Self) -> bool {
        let version = |it: &Self| it.own_record().map(|record| record.version);
        (self.record == earlier.record || version(self) > version(earlier))
            && earlier.runs.iter().all(|&(first, last)| self.contains(first) && self.contains(last))
    }

    /// Its numbers and the version of its record, in little memory.
    pub fn outline(&self) -> Self {
        let record = self.own_record().map(|it| Record { version: it.version, body: Vec::new() });
        Self { runs: self.runs.clone(), record, ..Self::default() }
    }

    /// Whether any puts, even a hostile party's, can have made it from an `earlier` ledger or its outline.
    pub fn may_come_after(&self, earlier: &Self) -> bool {
        let has_run = |&(first, last): &(u64, u64)| {
            self.runs.get(self.runs.partition_point(|run| run.1 < last)).is_some_and(|run| run.0 <= first)
        };
        // A summary's version follows the highest number, whatever the last record's was.
        let version = |it: &Self| it.own_record().map_or(0, |record| record.version);
        earlier.runs.iter().all(has_run)
            && version(self) >= version(earlier).min(earlier.runs.last().map_or(0, |run| run.1))
    }

    /// Whether a proxy of `84367a9` has written this ledger back without its record, which that version does not know.
    pub fn has_lost_record(&self) -> bool {
        self.record.is_none() && self.contains(RECORD)
    }

    /// Without its record, a receiver can't be sure to find a sender's mail.
    pub fn assurance(&self) -> Assurance {
        if self.has_lost_record() { Assurance::Unknown } else { Assurance::Replicated }
    }

    /// Takes the record back from a `copy`, unless the `latest` body that was put as a record is another.
    pub fn mend(&mut self, copy: Self, latest: Option<&[u8]>) {
        if copy.record.as_ref().is_some_and(|record| latest.is_none_or(|body| body == record.body)) {
            self.writer = if copy.summary().is_some() { self.writer } else { copy.writer };
            (self.record, self.holder) = (copy.record, copy.holder);
        }
    }

    pub(crate) fn contains(&self, number: u64) -> bool {
        self.next(number) == Some(number)
    }

    /// The first number that was stored, from `number` on.
    fn next(&self, number: u64) -> Option<u64> {
        let at = self.runs.partition_point(|&(_, last)| last < number);
        self.runs.get(at).map(|&(first, _)| first.max(number))
    }

    fn highest(&self) -> u64 {
        self.runs.last().map_or(0, |&(_, last)| last).max(self.summary().map_or(0, |it| it.version))
    }

    fn summary(&self) -> Option<&Record> {
        self.record.as_ref().filter(|it| it.is_summary())
    }

    fn record(&mut self, number: u64) {
        if self.contains(number) {
            return;
        }
        let at = self.runs.partition_point(|&(_, last)| last < number);
        self.runs.insert(at, (number, number));
        self.runs.dedup_by(|later, earlier| {
            let touch = earlier.1 + 1 == later.0;
            if touch {
                earlier.1 = later.1;
            }
            touch
        });
        if self.runs.len() > MAX_RUNS {
            let at = self.oldest_gap().unwrap_or(0);
            self.runs[at].0 = self.runs.remove(at).0;
        }
    }

    /// The run before the oldest gap that may be closed.
    fn oldest_gap(&self) -> Option<usize> {
        self.runs.windows(2).position(|pair| self.record.is_none() || pair[1].0 - pair[0].1 < BETWEEN_STREAMS)
    }

    /// Compare-and-swap. A repeat of the last write is accepted too.
    fn replace_record(&mut self, body: &[u8], claim: Claim) -> Result<(), Rejection> {
        let record = Record { version: claim.after.wrapping_add(1), body: body.to_vec() };
        let version = self.record.as_ref().map_or(version_before_record(self.highest()), |it| it.version);
        let is_repeat = self.record.as_ref() == Some(&record);
        let is_next = if record.is_summary() {
            self.highest() == if is_repeat { record.version } else { claim.after }
        } else {
            is_repeat || version == claim.after
        };
        let is_barred = self.record.is_some() && claim.holder.is_some_and(|it| !it.may_replace(self.holder));
        if body.len() > MAX_RECORD {
            return Err(Rejection::TooLarge);
        } else if is_barred {
            return Err(if self.holder.is_some() { Rejection::Barred } else { Rejection::Void }(
                claim.stream,
            ));
        } else if !is_next || claim.after == u64::MAX {
            return Err(Rejection::Overtaken(Claim::new(claim.stream, claim.after)));
        }
        self.record(RECORD);
        (self.record, self.holder) = (Some(record), claim.holder.map(|it| it.after(self.holder)));
        self.writer = Some(Claim { holder: None, ..claim });
        Ok(())
    }

    /// Whether the fragment `from` was stored, and yet is not among the first `fragments` at or after it.
    /// In a page's log, the numbers that summaries have had are passed over.
    fn misses(&self, from: u64, fragments: &[MessageFragment]) -> bool {
        let from = self.summary().and(self.next(from)).unwrap_or(from);
        self.contains(from) && !begins_at(fragments, from)
    }

    /// Whether the ledger and those `fragments` are consistent. They are not if a fragment has expired, or either is
    /// corrupt.
    pub fn agrees_with(&self, from: u64, fragments: &[MessageFragment]) -> bool {
        !self.misses(from, fragments) && fragments.iter().all(|fragment| self.contains(fragment.number))
    }

    /// The answer to a fetch, given the first `fragments` at or after `from` and the requester's `own` ledger,
    /// all read together with this one.
    pub fn answer(&self, from: u64, fragments: Vec<MessageFragment>, own: &Self) -> Vec<Reply> {
        let (found, expired) = (begins_at(&fragments, from), self.misses(from, &fragments));
        let records = match from {
            WHO_WROTE => Records { origin: own.holder.and_then(|it| it.origin), ..Records::default() },
            _ => Records {
                own: own.record.clone(),
                theirs: self.record.clone(),
                next: self.record.as_ref().and(self.next(from)).unwrap_or(0),
                ..Records::default()
            },
        };
        let fetched = Reply::Fetched {
            from,
            highest: self.highest(),
            expired,
            own_highest: own.highest(),
            found,
            assurance: Assurance::Replicated,
            records,
        };
        fragments.into_iter().map(Reply::MessageFragment).chain([fetched]).collect()
    }
}

fn begins_at(fragments: &[MessageFragment], number: u64) -> bool {
    fragments.first().is_some_and(|fragment| fragment.number == number)
}

/// What the store holds for one sender.
#[derive(Clone, Debug, Default)]
pub struct Account {
    pub ledger: Ledger,
    /// Fragments that have not expired.
    pub waiting: u64,
}

impl Account {
    /// Records `fragment`, given the body that is `present` under its number. If this succeeds the fragment
    /// and the ledger are to be written, even for a repeat: retention counts from the last `Stored`.
    pub fn admit(
        &mut self,
        fragment: &MessageFragment,
        claim: Option<Claim>,
        present: Option<&[u8]>,
        quota: u64,
    ) -> Result<(), Rejection> {
        check_size(fragment)?;
        if let Some(claim) = claim.filter(|_| fragment.number == RECORD) {
            self.ledger.replace_record(&fragment.body, claim)?;
            self.waiting += u64::from(present.is_none());
            return Ok(());
        }
        let has_record = self.ledger.record.is_some() && self.ledger.summary().is_none();
        match (claim, self.ledger.writer) {
            (None, _) if has_record => return Err(Rejection::Conflict),
            (Some(claim), Some(writer)) if has_record && claim.stream != writer.stream => {
                return Err(Rejection::Overtaken(claim));
            }
            (Some(claim), Some(writer))
                if !has_record && claim != writer && claim.after < self.ledger.highest() =>
            {
                return Err(Rejection::Overtaken(claim));
            }
            _ => {}
        }
        // Backends keep a copy of the record among the fragments.
        let quota = quota.saturating_add(self.ledger.record.is_some().into());
        match present {
            Some(body) if body != fragment.body => return Err(Rejection::Conflict),
            Some(_) => {}
            None if self.ledger.runs.len() >= MAX_RUNS && self.ledger.oldest_gap().is_none() => {
                return Err(Rejection::MailboxFull);
            }
            None if self.waiting >= quota => return Err(Rejection::MailboxFull),
            None => self.waiting += 1,
        }
        self.ledger.record(fragment.number);
        let collected = self.ledger.writer.filter(|_| has_record).map_or(0, |it| it.collected);
        self.ledger.writer = claim.map(|claim| Claim { collected, ..claim });
        Ok(())
    }
}

pub fn check_size(fragment: &MessageFragment) -> Result<(), Rejection> {
    if fragment.body.len() > MAX_FRAGMENT { Err(Rejection::TooLarge) } else { Ok(()) }
}

/// The answer to a put.
pub fn receipt(fragment: &MessageFragment, verdict: Result<(), Rejection>) -> Vec<Reply> {
    vec![verdict.map_or_else(|why| Reply::Rejected(fragment.number, why), |()| fragment.stored())]
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        /// Or a party could put its cell in doubt.
        #[test]
        fn no_puts_make_a_ledger_seem_to_go_back(puts in prop::collection::vec((0..6usize, 0..3u8, 0..2u32, any::<bool>()), 0..40)) {
            let (mut account, mut earlier) = (Account::default(), Vec::new());
            for (kind, head, stream, is_by_version) in puts {
                let number = [RECORD, RECORD, RECORD, 2, FIRST_NUMBER, u64::MAX - u64::from(head)][kind];
                let version = account.ledger.own_record().filter(|_| is_by_version).map(|it| it.version);
                let claim = Claim::new(stream, version.unwrap_or(account.ledger.highest()));
                _ = account.admit(&MessageFragment { number, body: vec![head] }, Some(claim), None, 99);
                prop_assert!(earlier.iter().all(|it| account.ledger.may_come_after(it)));
                earlier.push(account.ledger.outline());
            }
        }

        #[test]
        fn a_ledger_is_the_set_of_its_numbers(numbers in prop::collection::vec(0..60u64, 0..80), top: bool) {
            let base = if top { u64::MAX - 59 } else { 0 };
            let mut ledger = Ledger::default();
            numbers.iter().for_each(|number| ledger.record(base + number));
            for number in 0..60 {
                prop_assert_eq!(ledger.contains(base + number), numbers.contains(&number));
            }
            prop_assert_eq!(ledger.highest(), numbers.iter().max().map_or(0, |number| base + number));
            prop_assert!(ledger.runs.windows(2).all(|pair| pair[0].1 + 1 < pair[1].0));
        }
    }

    #[test]
    fn a_record_is_replaced_only_by_who_knows_its_version_and_shuts_out_earlier_streams() {
        let mut account = Account::default();
        let mut put = |number, body: &str, stream, after| {
            let fragment = MessageFragment { number, body: body.into() };
            account.admit(&fragment, Some(Claim::new(stream, after)), None, 100).is_ok()
        };
        assert!(put(RECORD, "first", 1, 0) && put(RECORD, "first", 1, 0) && put(10, "hello", 1, 0));
        assert!(!put(RECORD, "rival", 2, 0) && !put(RECORD, "rival", 2, 2) && !put(20, "early", 2, 10));
        assert!(put(RECORD, "second", 2, 1) && put(20, "hello", 2, 0));
        assert!(!put(11, "late", 1, 0) && !put(RECORD, "first", 1, 0) && !put(RECORD, "update", 1, 1));
        assert!(!put(RECORD, &"x".repeat(MAX_RECORD + 1), 2, 2));

        let answer = account.ledger.answer(11, Vec::new(), &Ledger::default());
        let theirs = Some(Record { version: 2, body: "second".into() });
        let expected = Records { theirs, next: 20, ..Records::default() };
        assert!(matches!(&answer[..], [Reply::Fetched { records, .. }] if *records == expected));
    }

    /// A page's later fragments leave its summary's holder in place, and so does a trip to the disk.
    #[test]
    fn a_denied_user_may_replace_only_her_own_record_or_one_of_an_earlier_relay() {
        let mut directory = wire::Directory::new(Default::default(), wire::Rate::from_mbps(1.0));
        directory.denied.users.insert(wire::UserId::named("eve"));
        let [eve, carol] =
            ["eve", "carol"].map(|it| Holder::new(&directory, Some(wire::UserId::named(it)), None, 9));
        for (last, next, verdict) in [
            (Some(carol), eve, Err(Rejection::Barred(3))),
            (Some(eve), eve, Ok(())),
            (Some(eve), carol, Ok(())),
            (None, eve, Ok(())),
            (None, carol.unvouched(), Err(Rejection::Void(3))),
        ] {
            let mut account = Account::default();
            for (stream, number, holder) in [(1, RECORD, last), (2, 2, None), (3, RECORD, Some(next))] {
                let fragment = MessageFragment { number, body: vec![wire::mail::SUMMARY] };
                let claim = Claim { holder, ..Claim::new(stream, u64::from(stream) - 1) };
                let claim = wire::decode(&wire::encode(&claim)).unwrap();
                let expected = if stream == 3 { verdict } else { Ok(()) };
                assert_eq!(account.admit(&fragment, Some(claim), None, 9), expected);
                account.ledger = Ledger::decode(&account.ledger.encode()).unwrap();
            }
        }
    }

    #[test]
    fn the_first_record_after_the_former_librarys_mail_must_know_of_it() {
        let mut account = Account::default();
        let mut put = |number, stream, after| {
            let fragment = MessageFragment { number, body: vec![0] };
            account.admit(&fragment, Some(Claim::new(stream, after)), None, 100).is_ok()
        };
        assert!(put(1, 1, 0) && !put(RECORD, 2, 0) && put(2, 1, 0));
        assert!(put(RECORD, 2, 1 << 44) && put(RECORD, 2, (1 << 44) + 1) && !put(3, 1, 0));
    }

    #[test]
    fn a_summary_takes_its_turn_in_a_log_and_none_of_the_quota() {
        let mut account = Account::default();
        let mut put = |is_summary: bool, place: u64, stream: u32| {
            let body = vec![wire::mail::SUMMARY, stream as u8];
            let present = (is_summary && account.ledger.record.is_some()).then_some(&[][..]);
            let fragment = MessageFragment { number: if is_summary { RECORD } else { place }, body };
            account.admit(&fragment, Some(Claim::new(stream, place - 1)), present, 2).is_ok()
        };
        assert!((1..=5_000).all(|place| put(true, place, 1) && put(true, place, 1)));
        assert!(!put(true, 4_999, 1) && !put(true, 5_000, 2) && !put(false, 5_000, 2));
        assert!(put(false, 5_001, 2) && !put(true, 5_001, 1) && !put(true, 5_000, 1));
        assert!(put(false, 5_002, 2) && !put(false, 5_003, 2) && put(true, 5_003, 3));

        let expired = |from| match account.ledger.answer(from, Vec::new(), &Ledger::default()).pop() {
            Some(Reply::Fetched { highest: 5_003, expired, .. }) => expired,
            other => panic!("{other:?}"),
        };
        assert_eq!([1, 5_002, 5_003].map(expired), [true, true, false]);
    }

    #[test]
    fn a_ledger_that_is_full_of_streams_refuses_another_and_hides_the_end_of_none() {
        let mut account = Account::default();
        let mut put = |number| {
            let (fragment, claim) = (MessageFragment { number, body: vec![0] }, Claim::new(1, 0));
            account.admit(&fragment, Some(claim), None, 4_096).is_ok()
        };
        assert!(put(RECORD));
        assert_eq!((1..1_000).filter(|stream| put((stream << 28) + 1)).count(), MAX_RUNS - 1);
        assert!((0..1_000).all(|stream| !account.ledger.contains((stream << 28) + 2)));
    }

    #[test]
    fn a_ledger_is_not_read_with_a_bit_flipped() {
        let ledger =
            Ledger { runs: vec![(1, 25), (300, 301)], writer: Some(Claim::new(7, 25)), ..Ledger::default() };
        assert_eq!(Ledger::decode(&ledger.encode()).as_ref(), Some(&ledger));
        for bit in 0..8 * ledger.encode().len() {
            let mut bytes = ledger.encode();
            bytes[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(Ledger::decode(&bytes), None);
        }
    }

    #[test]
    fn a_ledger_stays_small_by_closing_its_oldest_holes_and_forgets_no_fragment() {
        let mut ledger = Ledger::default();
        (1..=2_000).for_each(|n| ledger.record(2 * n));
        assert_eq!(ledger.runs.len(), MAX_RUNS);
        assert!((1..=2_000).all(|n| ledger.contains(2 * n)));
        assert!((1_500..2_000).all(|n| !ledger.contains(2 * n + 1)));
    }
}
