//! Which of two databases that differ is damaged. Hashes don't say, but nearly every key is vouched for by another.
//!
//! A fragment has a mark with its checksum, a mark has a countdown, and the history has a copy. Ledgers and shelves have
//! checksums of their own. So a flipped bit leaves its database at odds with itself.
//! A database that has missed a write of mail is no better.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tonic::Status;
use wire::mail::FETCH_LIMIT;

use super::clock::Clock;
use super::history::Epoch;
use super::kept::Kept;
use super::lifetimes::Lifetimes;
use super::proto::{KeyValue, Operation, Range, Txn};
use super::shelf::Shelf;
use super::watermark::Stamp;
use super::{Client, expiry};
use crate::keys;
use crate::rules::Ledger;

/// Keys that are compared at once.
const PAGE: usize = 2_000;
/// Timeout of one read: enough for a page of fragments at 100 kbit/s. An audit has none, since a database has any size.
const LONGEST_READ: Duration = Duration::from_secs(200);
/// Most operations that etcd allows in a transaction.
const OPERATIONS: usize = 128;
/// As a range's start, the first key there can be. As its end, beyond the last.
const ANY: u8 = 0;

/// One node's database.
pub trait Database {
    /// All that is in `ranges`, with every write that was committed before.
    fn read(&self, ranges: Vec<Range>) -> impl Future<Output = Result<Vec<KeyValue>, Status>> + Send;

    /// The highest revision that a sound node can have given to what this one has read, as far as this one can tell.
    fn highest_revision(&self) -> impl Future<Output = Result<i64, Status>> + Send;
}

impl Database for Client {
    async fn read(&self, ranges: Vec<Range>) -> Result<Vec<KeyValue>, Status> {
        let mut found = Vec::new();
        for some in ranges.chunks(OPERATIONS) {
            let read = Txn::new(None, some.iter().cloned().map(Operation::Range));
            let answer = self.with_timeout(LONGEST_READ).transact(read).await?;
            found.extend(answer.outcomes.into_iter().filter_map(|it| it.range).flat_map(|it| it.found));
        }
        Ok(found)
    }

    async fn highest_revision(&self) -> Result<i64, Status> {
        let status = self.with_timeout(LONGEST_READ).status().await?;
        Ok(highest_revision(status.header.revision, status.committed))
    }
}

/// Revisions begin at 1, and an entry of the log makes one at most. A node whose own `revision` is beyond that can't tell.
fn highest_revision(revision: i64, committed: u64) -> i64 {
    i64::try_from(committed + 1).ok().filter(|&highest| revision <= highest).unwrap_or(i64::MAX)
}

/// What shows that a database has lost something which another has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Evidence {
    None,
    /// It seems to have missed a write. Revisions have no checksums, so the damage may be the other's.
    Revisions,
    /// It is at odds with itself.
    OwnKeys,
}

/// The index of the one of two `nodes` that has lost something which the other has, if the other has lost nothing.
pub async fn worse<D: Database>(nodes: [&D; 2]) -> Result<Option<usize>, Status> {
    let has_lost = losses(nodes).await?;
    Ok((0..2).find(|&node| has_lost[node] && !has_lost[1 - node]))
}

/// Whether each of two `nodes` has lost something which the other has.
pub async fn losses<D: Database>(nodes: [&D; 2]) -> Result<[bool; 2], Status> {
    Ok(evidence(nodes).await?.map(|it| it != Evidence::None))
}

/// The same, with the best evidence that was met.
pub async fn evidence<D: Database>(nodes: [&D; 2]) -> Result<[Evidence; 2], Status> {
    let (mut shown, mut cursor) = ([Evidence::None; 2], Cursor { from: vec![ANY], width: u128::MAX });
    loop {
        let first = nodes[0].read(vec![cursor.range()]).await?;
        let next = cursor.after(&first);
        let end = next.as_ref().map_or(vec![ANY], |next| next.from.clone());
        let pages = [first, nodes[1].read(vec![Range { end, ..Range::of(cursor.from) }]).await?]
            .map(|page| page.into_iter().map(|it| (it.key.clone(), it)).collect::<BTreeMap<_, _>>());
        let entries_at = |key| pages.each_ref().map(|page| page.get(key));
        let odd_keys: BTreeSet<_> =
            pages.iter().flat_map(BTreeMap::keys).filter(|&key| differ(entries_at(key))).collect();
        let highest = if odd_keys.is_empty() { [i64::MAX; 2] } else { highest_revisions(nodes).await? };
        for key in odd_keys {
            let entries = entries_at(key);
            // A node that takes no writes lacks any number of keys, and one is enough.
            let is_known = |node: usize| {
                let [own, other] = [node, 1 - node].map(|node| revision(entries[node]));
                shown[node] != Evidence::None && own < other && other <= highest[node]
            };
            if !is_known(0) && !is_known(1) {
                let losses = losses_at(nodes, key).await?;
                shown = [0, 1].map(|node| shown[node].max(losses[node]));
            }
            if !shown.contains(&Evidence::None) {
                return Ok(shown);
            }
        }
        match next {
            Some(next) => cursor = next,
            None => return Ok(shown),
        }
    }
}

/// A place in the walk through all keys. etcd counts all keys of a range, whatever its limit, and applies no write
/// meanwhile. So each range is kept near one page.
struct Cursor {
    from: Vec<u8>,
    /// How far the range reaches, in the [`place`]s of keys.
    width: u128,
}

/// The start of a key, as a number.
fn place(key: &[u8]) -> u128 {
    u128::from_be_bytes(std::array::from_fn(|at| key.get(at).copied().unwrap_or(0)))
}

impl Cursor {
    fn end(&self) -> Option<Vec<u8>> {
        let end = place(&self.from).saturating_add(self.width);
        (end < u128::MAX).then(|| end.to_be_bytes().into())
    }

    fn range(&self) -> Range {
        Range { end: self.end().unwrap_or(vec![ANY]), limit: PAGE as i64, ..Range::of(self.from.clone()) }
    }

    /// Where to go on after its range has given this `page`.
    fn after(&self, page: &[KeyValue]) -> Option<Self> {
        let end = self.end();
        // etcd gives the key that is on its disk. One that is damaged must not make the walk skip others, or go back.
        let is_in_range = |key: &&Vec<u8>| **key >= self.from && end.as_ref().is_none_or(|end| *key < end);
        match page.iter().rev().map(|it| &it.key).filter(is_in_range).take(2).min() {
            Some(last) if page.len() == PAGE => {
                let width = (place(last) - place(&self.from)).max(1);
                Some(Self { from: [&last[..], &[0]].concat(), width })
            }
            _ => {
                let growth = (PAGE / (page.len() + 1)).clamp(1, 16);
                Some(Self { from: end?, width: self.width.saturating_mul(growth as u128) })
            }
        }
    }
}

async fn highest_revisions<D: Database>(nodes: [&D; 2]) -> Result<[i64; 2], Status> {
    Ok([nodes[0].highest_revision().await?, nodes[1].highest_revision().await?])
}

fn revision(entry: Option<&KeyValue>) -> i64 {
    entry.map_or(0, |it| it.mod_revision)
}

fn differ(entries: [Option<&KeyValue>; 2]) -> bool {
    let [one, other] = entries.map(|entry| entry.map(|it| (&it.key, &it.value)));
    one != other
}

/// Whether each node has lost what belongs at `key`. One that is written meanwhile shows nothing.
async fn losses_at<D: Database>(nodes: [&D; 2], key: &[u8]) -> Result<[Evidence; 2], Status> {
    let both = async || Ok::<_, Status>([get(nodes[0], key).await?, get(nodes[1], key).await?]);
    let before = both().await?;
    let entries = before.each_ref().map(Option::as_ref);
    if !differ(entries) {
        return Ok([Evidence::None; 2]);
    }
    let are_intact = [is_intact(nodes[0], key).await?, is_intact(nodes[1], key).await?];
    let mut written = [0; 2];
    for node in 0..2 {
        written[node] = last_write(nodes[node], key, entries[node]).await?;
        if entries[node].is_none() {
            written[node] = written[node].max(last_packing(nodes[node], key).await?);
        }
    }
    let has_expired = match entries {
        [Some(entry), None] => may_have_expired(entry, nodes[0], nodes[1]).await?,
        [None, Some(entry)] => may_have_expired(entry, nodes[1], nodes[0]).await?,
        _ => false,
    };
    if both().await? != before {
        return Ok([Evidence::None; 2]);
    }
    // A revision that no log has reached is damaged, and does not make its entry the later one.
    let highest = highest_revisions(nodes).await?;
    let written = [0, 1].map(|node| if written[node] <= highest[1 - node] { written[node] } else { 0 });
    let matters = [keys::DATE, keys::EPOCH].contains(&key)
        || matches!(keys::kind(key), keys::Kind::Mail | keys::Kind::Shelf);
    // A ledger's contents have a checksum, and its revision has none. If they point different ways, neither node is the better.
    let is_behind = |node: usize| {
        written[node] <= written[1 - node] && !(has_expired && written[node] == 0)
            || is_outgrown(entries[node], entries[1 - node])
    };
    Ok([0, 1].map(|node| match [are_intact[node], are_intact[1 - node]] {
        [true, true] if matters && is_behind(node) => Evidence::Revisions,
        [false, true] => Evidence::OwnKeys,
        _ => Evidence::None,
    }))
}

/// Whether both entries are ledgers, and the `other` has all that this `own` one has, and more.
fn is_outgrown(own: Option<&KeyValue>, other: Option<&KeyValue>) -> bool {
    let follows = |later: &Kept, earlier: &Kept| {
        later.ledger.follows(&earlier.ledger)
            && earlier
                .lifetimes
                .is_none_or(|it| later.lifetimes.is_some_and(|later| later.may_come_after(it)))
    };
    let both = own.and_then(kept).zip(other.and_then(kept));
    both.is_some_and(|(own, other)| follows(&other, &own) && !follows(&own, &other))
}

/// Whether an `entry` that only its `holder` has may have been owed no longer, by what the `other` node has counted.
async fn may_have_expired<D: Database>(entry: &KeyValue, holder: &D, other: &D) -> Result<bool, Status> {
    let clock = get(other, keys::CLOCK).await?.and_then(|it| Clock::decode(&it.value)).unwrap_or_default();
    if let Some(mut shelf) = Shelf::at(&entry.key, Some(entry)) {
        shelf.prune(clock.now());
        return Ok(shelf == Shelf::new(&entry.key));
    }
    if let Some(lifetimes) = lifetimes(entry) {
        // Neither revision has a checksum. A deletion fails on a node where the second is damaged.
        let written = clock.date(entry.create_revision.min(entry.mod_revision));
        return Ok(written.is_some_and(|written| clock.now() - written >= lifetimes.ledger_s));
    }
    let marks = marks_of(holder, &entry.key).await?;
    let countdown = |mark: &KeyValue| match keys::kind(&mark.key) {
        keys::Kind::Mark { group, .. } => Some(Range::of(keys::countdown(group))),
        _ => None,
    };
    Ok(!marks.is_empty() && other.read(marks.iter().filter_map(countdown).collect()).await?.is_empty())
}

/// Those of an `entry` that is a ledger, and that the sweep expires.
fn lifetimes(entry: &KeyValue) -> Option<Lifetimes> {
    kept(entry)?.lifetimes
}

fn kept(entry: &KeyValue) -> Option<Kept> {
    Kept::decode(keys::sender_of(&entry.key)?, &entry.value)
}

/// The marks of `key` in all groups that have a sound countdown.
async fn marks_of(node: &impl Database, key: &[u8]) -> Result<Vec<KeyValue>, Status> {
    let [first, end] = keys::countdowns();
    let countdowns = node.read(vec![Range { end, ..Range::of(first) }]).await?;
    let groups = countdowns.iter().filter(|it| expiry::time_left(&it.value).is_some());
    node.read(groups.map(|it| Range::of(keys::mark(keys::number(&it.key), key))).collect()).await
}

/// The revision of a node's `entry` at `key`, or that of the shelf to which it has moved that ledger.
async fn last_write(node: &impl Database, key: &[u8], entry: Option<&KeyValue>) -> Result<i64, Status> {
    let Some(sender) = keys::sender_of(key).filter(|_| entry.is_none()) else { return Ok(revision(entry)) };
    let (key, vacant) = (keys::shelf(sender.call), Kept::default());
    let has_it = |it: &KeyValue| {
        Shelf::at(&key, Some(it)).and_then(|it| it.get(sender)).is_some_and(|it| it != vacant)
    };
    Ok(revision(get(node, &key).await?.filter(has_it).as_ref()))
}

/// If `key` is that of a fragment which a node has packed, or has dropped as collected: the revision of what shows that.
async fn last_packing(node: &impl Database, key: &[u8]) -> Result<i64, Status> {
    let (sender, number) = (keys::sender_of(keys::ledger_of(key)), keys::number(key));
    let Some(sender) = sender.filter(|&it| key == keys::fragment(it, number)) else { return Ok(0) };
    let (shelf, mut both) = (get(node, &keys::shelf(sender.call)).await?, Vec::new());
    for leg in [sender, sender.other()] {
        let own = get(node, &keys::ledger(leg)).await?;
        let shelved = || Shelf::at(&keys::shelf(leg.call), shelf.as_ref())?.get(leg);
        let kept = own.as_ref().map_or_else(shelved, kept).unwrap_or_default();
        both.push((kept, revision(own.as_ref().or(shelf.as_ref()))));
    }
    let ((from, written), (to, _)) = (&both[0], &both[1]);
    let is_gone = from.is_forgotten || to.ledger.has_collected(&from.ledger, number);
    Ok(if is_gone || from.packed.contains_key(&number) { *written } else { 0 })
}

async fn get(node: &impl Database, key: &[u8]) -> Result<Option<KeyValue>, Status> {
    Ok(node.read(vec![Range::of(key)]).await?.pop())
}

/// Whether what a node has at `key`, or that it has nothing there, agrees with its other keys.
async fn is_intact(node: &impl Database, key: &[u8]) -> Result<bool, Status> {
    let entry = get(node, key).await?;
    // etcd finds an entry by an index in memory, and gives the key that is on its disk.
    if entry.as_ref().is_some_and(|it| it.key != key) {
        return Ok(false);
    }
    Ok(match keys::kind(key) {
        keys::Kind::Mail => is_mail_intact(node, key).await?,
        keys::Kind::Mark { group, of } => {
            (entry.is_none() || get(node, &keys::countdown(group)).await?.is_some())
                && is_mail_intact(node, of).await?
        }
        keys::Kind::Countdown { group } => match entry {
            Some(countdown) => expiry::time_left(&countdown.value).is_some(),
            None => {
                let [key, end] = keys::marks(group);
                node.read(vec![Range { end, limit: 1, ..Range::of(key) }]).await?.is_empty()
            }
        },
        keys::Kind::Shelf => Shelf::at(key, entry.as_ref()).is_some(),
        keys::Kind::Clock => entry.is_some_and(|it| Clock::decode(&it.value).is_some()),
        keys::Kind::Epoch => entry.is_none_or(|it| Epoch::parse(&it.value).is_some()),
        keys::Kind::Date => match (get(node, keys::DATE).await?, get(node, keys::DATE_COPY).await?) {
            (Some(history), Some(copy)) => {
                history.key == keys::DATE
                    && (copy.mod_revision < history.mod_revision || copy.value == history.value)
            }
            (history, _) => history.is_some(),
        },
        keys::Kind::Stamp => match get(node, keys::LAST_WRITER).await?.as_ref().map(Stamp::parse) {
            Some(Some(stamp)) => get(node, &stamp.key()).await?.is_some(),
            last_writer => last_writer.is_none(),
        },
        keys::Kind::Other => true,
        keys::Kind::Unknown => entry.is_none(),
    })
}

async fn is_mail_intact(node: &impl Database, key: &[u8]) -> Result<bool, Status> {
    let (entry, marks) = (get(node, key).await?, marks_of(node, key).await?);
    let Some(entry) = entry else { return Ok(marks.is_empty() || last_write(node, key, None).await? > 0) };
    let needs_no_mark = lifetimes(&entry).is_some();
    // Mail that `84367a9` stored has a lease instead.
    if entry.lease == 0 && !needs_no_mark && !marks.iter().any(|mark| expiry::vouches_for(mark, &entry)) {
        return Ok(false);
    }
    if keys::ledger_of(key) != key {
        return Ok(true);
    }
    // A node that has lost a ledger begins another with the next put.
    let Some(ledger) = kept(&entry).map(|it| it.ledger).or_else(|| Ledger::decode(&entry.value)) else {
        return Ok(false);
    };
    let [first, end] = keys::fragments_of(key);
    let fragments = node.read(vec![Range { end, limit: FETCH_LIMIT as i64, ..Range::of(first) }]).await?;
    Ok(fragments.iter().all(|it| ledger.contains(keys::number(&it.key))))
}

#[cfg(test)]
mod tests {
    use wire::mail::MessageFragment;
    use wire::{CallId, Leg, Party};

    use super::*;
    use crate::Limits;
    use crate::etcd::expiry::Groups;
    use crate::etcd::proto::Put;
    use crate::rules::Account;

    #[derive(Clone, Default)]
    struct Keys(BTreeMap<Vec<u8>, KeyValue>);

    impl Database for Keys {
        async fn read(&self, ranges: Vec<Range>) -> Result<Vec<KeyValue>, Status> {
            let found = ranges.into_iter().flat_map(|Range { key, end, limit, .. }| {
                let from_start = self.0.range(key.clone()..).map(|(_, entry)| entry.clone());
                let is_in = move |it: &KeyValue| end == [ANY] || it.key == key || it.key < end;
                from_start.take_while(is_in).take(if limit == 0 { usize::MAX } else { limit as usize })
            });
            Ok(found.collect())
        }

        async fn highest_revision(&self) -> Result<i64, Status> {
            Ok(highest_revision(self.0.values().map(|it| it.mod_revision).max().unwrap_or(1), 1_000))
        }
    }

    impl Keys {
        fn apply(&mut self, mod_revision: i64, operations: impl IntoIterator<Item = Operation>) {
            for operation in operations {
                let Operation::Put(put) = operation else { unreachable!() };
                self.0.insert(
                    put.key.clone(),
                    KeyValue {
                        key: put.key,
                        create_revision: mod_revision,
                        mod_revision,
                        value: put.value,
                        lease: 0,
                    },
                );
            }
        }

        /// Stores one fragment of `call`, with a ledger that lists no other.
        fn store(&mut self, revision: i64, call: u64, number: u64) {
            let (sender, mut account) = (Leg { call: CallId(call), party: Party::A }, Account::default());
            account.admit(&MessageFragment { number, body: vec![7] }, None, None, 1).unwrap();
            let group = Groups::new(Limits::default()).take(0, 1);
            let lifetimes = Some(Lifetimes::new(Limits::default(), 0));
            let value = Kept { ledger: account.ledger, lifetimes, ..Kept::default() }.encode(sender);
            self.apply(revision, group.put(keys::fragment(sender, number), vec![7]));
            self.apply(
                revision,
                [Operation::Put(Put { key: keys::ledger(sender), value }), group.countdown()],
            );
            self.apply(revision, Stamp::put(9));
        }

        fn shelve(&mut self, revision: i64, call: u64) {
            let sender = Leg { call: CallId(call), party: Party::A };
            let (entry, mut shelf) =
                (self.0.remove(&keys::ledger(sender)).unwrap(), Shelf::new(&keys::shelf(sender.call)));
            shelf.insert(sender, &Kept::decode(sender, &entry.value).unwrap(), 0);
            let clock = Operation::Put(Put { key: keys::CLOCK.into(), value: Clock::default().encode() });
            self.apply(revision, [shelf.store(), clock]);
        }

        /// The same, with one `bit` flipped in the key and value of the entry at `key`.
        fn flipped(&self, key: &[u8], bit: usize) -> Self {
            let mut this = self.clone();
            let mut entry = this.0.remove(key).unwrap();
            *entry.key.iter_mut().chain(&mut entry.value).nth(bit / 8).unwrap() ^= 1 << (bit % 8);
            this.0.entry(entry.key.clone()).or_insert(entry);
            this
        }
    }

    fn sound() -> Keys {
        let mut keys = Keys::default();
        for (revision, key) in [(2, keys::DATE), (3, keys::DATE_COPY)] {
            let put = Put { key: key.into(), value: b"1700000000".into() };
            keys.apply(revision, [Operation::Put(put)]);
        }
        keys.store(3, u64::MAX, 1);
        keys.shelve(4, u64::MAX);
        keys.store(4, 1, 1);
        keys
    }

    async fn verdicts(one: &Keys, other: &Keys) -> [Option<usize>; 2] {
        [worse([one, other]).await.unwrap(), worse([other, one]).await.unwrap()]
    }

    #[tokio::test]
    async fn any_flipped_bit_of_mail_or_of_the_history_is_blamed_on_its_database_and_none_on_the_other() {
        let sound = sound();
        for (key, entry) in &sound.0 {
            for bit in 0..8 * (key.len() + entry.value.len()) {
                let verdicts = verdicts(&sound.flipped(key, bit), &sound).await;
                let is_harmless = [keys::DATE_COPY, keys::LAST_WRITER].contains(&&key[..]) && bit < 8;
                assert!(
                    verdicts == [Some(0), Some(1)] || is_harmless && verdicts == [None; 2],
                    "{key:?} {bit}"
                );
            }
        }
    }

    #[tokio::test]
    async fn a_damaged_database_is_not_the_worse_if_the_other_has_missed_mail() {
        let behind = sound();
        let mut ahead = behind.clone();
        ahead.store(5, 2, 1);
        assert_eq!(verdicts(&behind, &ahead).await, [Some(0), Some(1)]);
        assert_eq!(verdicts(&behind, &ahead.flipped(keys::DATE, 0)).await, [None; 2]);
    }

    /// A sound database, and one that has missed a write since the revision of a ledger went up by `jump`.
    fn sound_and_jumped(jump: i64) -> [Keys; 2] {
        let mut sound = sound();
        let mut jumped = sound.clone();
        let sender = Leg { call: CallId(1), party: Party::A };
        let key = keys::ledger(sender);
        jumped.0.get_mut(&key).unwrap().mod_revision += jump;
        // The next write's condition on that revision holds only on the sound node.
        let mut kept = Kept::decode(sender, &sound.0[&key].value).unwrap();
        kept.lifetimes.as_mut().unwrap().ledger_s += 1;
        sound.apply(5, [Operation::Put(Put { key, value: kept.encode(sender) })]);
        [sound, jumped]
    }

    #[tokio::test]
    async fn a_database_whose_revisions_have_jumped_does_not_outrank_a_sound_one() {
        let [sound, mut jumped] = sound_and_jumped(1 << 59);
        assert_eq!(verdicts(&sound, &jumped).await, [Some(1), Some(0)]);
        // It has also kept what the sound one has deleted, and that is met first.
        jumped.store(4, 0, 1);
        assert_eq!(verdicts(&sound, &jumped).await, [None; 2]);
    }

    #[tokio::test]
    async fn nor_does_one_whose_revisions_have_jumped_only_a_little() {
        let [sound, jumped] = sound_and_jumped(64);
        assert_ne!(worse([&sound, &jumped]).await.unwrap(), Some(0), "the sound database is not the worse");
    }

    #[tokio::test]
    async fn no_revision_shows_a_sound_database_to_be_at_odds_with_itself() {
        for bit in 0..63 {
            let [sound, jumped] = sound_and_jumped(1 << bit);
            assert_ne!(evidence([&sound, &jumped]).await.unwrap()[0], Evidence::OwnKeys, "{bit}");
        }
        let damaged = sound().flipped(&keys::ledger(Leg { call: CallId(1), party: Party::A }), 40);
        assert_eq!(evidence([&sound(), &damaged]).await.unwrap(), [Evidence::None, Evidence::OwnKeys]);
    }

    #[tokio::test]
    async fn revisions_that_have_jumped_on_both_nodes_are_still_compared() {
        let mut behind = sound();
        behind.store(1 << 59, 2, 1);
        let mut ahead = behind.clone();
        ahead.store((1 << 59) + 1, 3, 1);
        assert_eq!(verdicts(&behind, &ahead).await, [Some(0), Some(1)]);
    }

    #[tokio::test]
    async fn a_walk_meets_every_key_and_has_etcd_count_each_only_a_few_times() {
        let mut all = sound();
        (0..20_000).for_each(|call| all.store(5, wire::mix(call, 1), 1));
        (1..5_000).for_each(|number| all.store(5, 7, number));
        let mut cursor = Some(Cursor { from: vec![ANY], width: u128::MAX });
        let (mut met, mut counted) = (BTreeSet::new(), 0);
        while let Some(at) = cursor {
            counted += all.read(vec![Range { limit: 0, ..at.range() }]).await.unwrap().len();
            let page = all.read(vec![at.range()]).await.unwrap();
            cursor = at.after(&page);
            met.extend(page.into_iter().map(|it| it.key));
        }
        assert!(met.len() == all.0.len() && counted < 5 * met.len(), "{counted} for {}", met.len());
    }

    #[tokio::test]
    async fn a_database_that_has_shelved_a_ledger_has_not_lost_it() {
        let behind = sound();
        let mut ahead = behind.clone();
        ahead.shelve(5, 1);
        assert_eq!(verdicts(&behind, &ahead).await, [Some(0), Some(1)]);
    }

    #[tokio::test]
    async fn nor_has_one_that_has_packed_a_fragment() {
        let (behind, sender) = (sound(), Leg { call: CallId(1), party: Party::A });
        let (mut ahead, fragment) = (behind.clone(), keys::fragment(sender, 1));
        ahead.0.retain(|key, _| !key.ends_with(&fragment));
        let ledger = ahead.0.get_mut(&keys::ledger(sender)).unwrap();
        ledger.value = Kept { packed: [(1, vec![7])].into(), ..kept(ledger).unwrap() }.encode(sender);
        ahead.shelve(5, 1);
        assert_eq!(verdicts(&behind, &ahead).await, [Some(0), Some(1)]);
    }

    #[tokio::test]
    async fn a_database_that_has_deleted_what_expired_has_lost_nothing() {
        let losses_after = async |seconds, is_deleted: fn(&[u8]) -> bool| {
            let (mut kept, mut clock) = (sound(), Clock::default());
            [(0, 4), (seconds, 5)].into_iter().for_each(|(seconds, revision)| clock.tick(seconds, revision));
            kept.apply(6, [Operation::Put(Put { key: keys::CLOCK.into(), value: clock.encode() })]);
            let mut swept = kept.clone();
            swept.0.retain(|key, _| !is_deleted(key));
            // This is why its deletion has failed.
            kept.0.get_mut(&keys::ledger(Leg { call: CallId(1), party: Party::A })).unwrap().mod_revision ^=
                64;
            losses([&kept, &swept]).await.unwrap()
        };
        let is_ledger = |key: &[u8]| keys::sender_of(key).is_some();
        for is_deleted in [is_ledger, |key: &[u8]| key[0] == b's'] {
            assert_eq!(losses_after(1_000_000, is_deleted).await, [false, false]);
            assert_eq!(losses_after(1_000, is_deleted).await, [false, true]);
        }
        // A fragment and its mark, with and without their countdown.
        assert_eq!(losses_after(0, |key| key.len() > 10 || key[0] == b'g').await, [false, false]);
        assert_eq!(losses_after(0, |key| key.len() > 10).await, [false, true]);
    }

    #[tokio::test]
    async fn a_ledger_that_was_begun_again_is_not_intact() {
        let sound = sound();
        let mut damaged = sound.flipped(&keys::ledger(Leg { call: CallId(1), party: Party::A }), 40);
        damaged.store(5, 1, 2);
        let ledger = keys::ledger(Leg { call: CallId(1), party: Party::A });
        assert!(!is_intact(&damaged, &ledger).await.unwrap() && is_intact(&sound, &ledger).await.unwrap());
    }
}
