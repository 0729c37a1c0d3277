//! The sweep: the leader's store walks through all ledgers, deletes those that have expired, and in a crowded cell moves
//! idle ones to their [shelves](super::shelf). It also keeps the cell's [clock](super::clock).
//!
//! Each change names its grounds as conditions, which every node tests against its own database. So a damaged leader
//! can't make the others drop a ledger.

use std::collections::BTreeMap;
use std::time::Duration;

use prost::Message;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tonic::Status;
use tracing::info;
use wire::{CallId, Leg, Party};

use super::clock::Clock;
use super::confirm::read;
use super::expiry::{LONGEST_ROUND, LONGEST_STEP, SecondClock, change, list};
use super::history::{self, Recorded};
use super::kept::Kept;
use super::packing::Marks;
use super::proto::{Compare, Delete, KeyValue, Operation, Put, Range, Txn};
use super::shelf::Shelf;
use super::watermark::Stamp;
use super::{Client, expiry};
use crate::keys;

/// The least rest after a pass, and how often a store reads the clock.
const REST: Duration = Duration::from_secs(1);
/// The longest time between two ticks, in a cell with shelves and in one without. A store that starts again counts from the last.
const TICK_WITH_SHELVES: Duration = Duration::from_secs(5);
const TICK: Duration = Duration::from_secs(300);
/// The same, in a cell whose ledgers are all on shelves.
pub(super) const TICK_WITH_SHELVES_ALONE: Duration = Duration::from_secs(30);
/// A ledger without a goodbye is idle after this long. Most calls are shorter.
const IDLE_S: u64 = 600;
/// Keys that are read at once, and the rest for each: 200,000 take ten seconds.
pub(super) const PAGE: usize = 1_000;
const REST_PER_KEY: Duration = Duration::from_micros(50);
/// Shelves that are changed at once, and ledgers for each. etcd allows 128 operations on all levels together, and 1.5 MB.
const SHELVES_AT_ONCE: usize = 16;
const LEDGERS_AT_ONCE: usize = 32;
const BYTES_AT_ONCE: usize = 1 << 20;
/// A shelf of this size takes no more. In a cell of the default quota, the mean one has a quarter of it at most.
const FULL_SHELF: usize = 128 << 10;
/// Shelves that are pruned in each pass. Most are pruned sooner, as ledgers are added.
const SHELVES_IN_A_PASS: usize = 256;

/// Sweeps for ever, while the node that `own` connects to leads. The cell is crowded with over `shelve_above` ledgers.
pub async fn run(own: &Client, second: &SecondClock, shelve_above: u64) {
    let (interval, wanted) = watch::channel(None);
    let sweeping = async {
        loop {
            sleep(REST).await;
            if let Ok(census) = pass(own, shelve_above).await {
                interval.send_replace(census.tick);
            }
        }
    };
    let ticking = async {
        let mut last_tick = None;
        loop {
            sleep(REST).await;
            let interval = *wanted.borrow();
            _ = in_time(tick(own, second, interval, &mut last_tick)).await;
        }
    };
    tokio::join!(sweeping, ticking);
}

async fn in_time<T>(work: impl Future<Output = Result<T, Status>>) -> Result<T, Status> {
    timeout(LONGEST_ROUND, work).await.unwrap_or_else(|_| Err(Status::deadline_exceeded("no answer")))
}

/// The clock as this node has it, and the entry that it is in.
async fn read_clock(own: &Client) -> Result<(Clock, KeyValue), Status> {
    let Some(entry) = own.range(Range::local(keys::CLOCK)).await?.found.pop() else {
        return Ok(Default::default());
    };
    Ok((Clock::decode(&entry.value).ok_or(Status::data_loss("the cell's clock is damaged"))?, entry))
}

/// The conditions under which a node has the same `entry` at `key`, or has none either.
fn has_same(key: &[u8], entry: &KeyValue) -> impl Iterator<Item = Compare> + use<> {
    let holds = (entry.mod_revision != 0).then(|| Compare::holds(key.into(), entry.value.clone()));
    holds.into_iter().chain([Compare::unchanged(key.into(), entry.mod_revision)])
}

/// Advances the clock if this node leads, and the `interval` has passed. Every store keeps the revision of the
/// `last_tick` and its own count of time then, so that a change of leader loses none.
async fn tick(
    own: &Client,
    second: &SecondClock,
    interval: Option<Duration>,
    last_tick: &mut Option<(i64, Duration)>,
) -> Result<(), Status> {
    let (mut clock, entry) = read_clock(own).await?;
    last_tick.take_if(|(revision, _)| *revision != entry.mod_revision);
    // The count's next step may include time from before now.
    let (_, then) = *last_tick.get_or_insert((entry.mod_revision, second.counted() + LONGEST_STEP));
    let passed = Duration::from_secs(second.counted().saturating_sub(then).as_secs());
    if interval.is_some_and(|interval| passed >= interval) && own.status().await?.is_leader() {
        clock.tick(passed.as_secs(), entry.mod_revision);
        let put = Operation::Put(Put { key: keys::CLOCK.into(), value: clock.encode() });
        if change(own, has_same(keys::CLOCK, &entry), [put]).await? {
            let (found, entry) = read_clock(own).await?;
            *last_tick = (found == clock).then_some((entry.mod_revision, then + passed));
        }
    }
    Ok(())
}

/// What a pass has seen.
#[derive(Default)]
struct Census {
    ledgers: u64,
    /// How often the clock must tick for them, if at all.
    tick: Option<Duration>,
}

impl Census {
    fn tick_every(&mut self, interval: Duration) {
        self.tick = Some(self.tick.unwrap_or(TICK).min(interval));
    }
}

async fn pass(own: &Client, shelve_above: u64) -> Result<Census, Status> {
    let (mut census, mut cursor) = (Census::default(), Some(Cursor::default()));
    while let Some(at) = cursor {
        let sweep = in_time(Sweep::begin(own)).await?;
        let page = in_time(list(own, at.range(), PAGE)).await?;
        in_time(sweep.page(&page, &mut census)).await?;
        // Without shelves, nothing is due within seconds.
        sleep(REST_PER_KEY * page.len() as u32 * if sweep.may_shelve { 1 } else { 10 }).await;
        cursor = at.after(&page);
    }
    let has_shelves = in_time(async { Sweep::begin(own).await?.prune_some().await }).await?;
    let Recorded::History(history) = in_time(history::read(own)).await? else { return Ok(census) };
    if history.has_shelves && (has_shelves || census.ledgers > 0) {
        census.tick_every(if census.ledgers > 0 { TICK_WITH_SHELVES } else { TICK_WITH_SHELVES_ALONE });
    } else if has_shelves || census.ledgers > shelve_above {
        info!("the cell is crowded, so it shelves idle ledgers from now on");
        in_time(history.allow_shelves(own)).await?;
    }
    Ok(census)
}

/// A place in the walk. etcd counts all keys of a range, whatever its limit, so each range is kept near one page.
#[derive(Clone)]
pub(super) struct Cursor {
    from: Vec<u8>,
    /// The last call of the range, and about how many identifiers it spans.
    last: u64,
    width: u64,
}

impl Default for Cursor {
    fn default() -> Self {
        Self { from: vec![keys::MAIL], last: 1 << 56, width: 1 << 56 }
    }
}

impl Cursor {
    pub fn range(&self) -> [Vec<u8>; 2] {
        [self.from.clone(), keys::end(Leg { call: CallId(self.last), party: Party::B })]
    }

    /// Where to go on after its range has given this `page`.
    pub fn after(self, page: &[KeyValue]) -> Option<Self> {
        let [start, end] = self.range();
        let (from, width) = match page.get(PAGE - 1) {
            // The rest of that sender's keys are fragments.
            Some(last) if (start..end.clone()).contains(&last.key) => {
                let [_, after_sender] = keys::fragments_of(keys::ledger_of(&last.key));
                (after_sender, self.width.div_ceil(2))
            }
            _ if self.last == u64::MAX => return None,
            _ => (end, self.width.saturating_mul((PAGE / 2 / (page.len() + 1)).clamp(1, 16) as u64)),
        };
        let call = from[1..].first_chunk().map_or(self.last, |&call| u64::from_be_bytes(call));
        Some(Self { from, last: call.saturating_add(width), width })
    }
}

/// A ledger whose key is to go.
struct Idle<'a> {
    sender: Leg,
    kept: Kept,
    written: u64,
    entry: &'a KeyValue,
    /// The entries that follow it, and the keys that go since they have been packed into `kept`.
    fragments: &'a [KeyValue],
    packed_keys: Vec<Vec<u8>>,
}

/// One step of a pass, and the grounds that all of its changes share.
struct Sweep<'a> {
    own: &'a Client,
    clock: Clock,
    clock_entry: KeyValue,
    may_shelve: bool,
}

impl<'a> Sweep<'a> {
    async fn begin(own: &'a Client) -> Result<Self, Status> {
        if !own.status().await?.is_leader() {
            return Err(Status::aborted("another store sweeps"));
        }
        let (clock, clock_entry) = read_clock(own).await?;
        let ranges = vec![[Some(Range::local(keys::FULL_FILE_SYSTEMS))]];
        let reading = read(own.clone(), ranges, Stamp::default()).await?;
        // Until the next compaction, a shelf that is written again takes more space than its new ledgers have freed.
        let may_shelve = matches!(reading.position.recorded, Recorded::History(it) if it.has_shelves)
            && reading.items.iter().all(|[is_full]| is_full.count == 0);
        Ok(Self { own, clock, clock_entry, may_shelve })
    }

    async fn page(&self, page: &[KeyValue], census: &mut Census) -> Result<(), Status> {
        let mut by_shelf = BTreeMap::<_, Vec<_>>::new();
        let senders = page.chunk_by(|one, next| keys::ledger_of(&one.key) == keys::ledger_of(&next.key));
        let all = Vec::from_iter(senders.filter_map(|entries| self.judge(entries, census)));
        let to_pack =
            || all.iter().filter(|it| it.kept.may_pack && self.may_shelve).flat_map(|it| it.fragments);
        let marks = match to_pack().next().zip(to_pack().next_back()) {
            Some((first, last)) => Marks::between(self.own, &first.key, &last.key).await?,
            None => Marks::default(),
        };
        for mut idle in all {
            idle.packed_keys = marks.pack(idle.sender, &mut idle.kept, idle.fragments);
            by_shelf.entry(keys::shelf(idle.sender.call)).or_default().push(idle);
        }
        for some in Vec::from_iter(by_shelf).chunks(SHELVES_AT_ONCE) {
            let ranges = some.iter().map(|(key, _)| [Some(Range::local(key.clone()))]).collect();
            let shelves = read(self.own.clone(), ranges, Stamp::default()).await?.items;
            let mut steps = Vec::new();
            for ((key, idle), [shelf]) in some.iter().zip(&shelves) {
                steps.extend(self.shelve(key, shelf.found.first(), &idle[..idle.len().min(LEDGERS_AT_ONCE)]));
            }
            self.change(steps).await?;
        }
        Ok(())
    }

    /// Counts the first of a sender's `entries` if it is a ledger, and returns it if it has expired or is to be shelved.
    fn judge<'e>(&self, entries: &'e [KeyValue], census: &mut Census) -> Option<Idle<'e>> {
        let (entry, fragments) = entries.split_first()?;
        let sender = keys::sender_of(&entry.key)?;
        let (kept, written) = (Kept::decode(sender, &entry.value)?, self.clock.date(entry.mod_revision));
        let age = written.map_or(0, |written| self.clock.now() - written);
        census.ledgers += 1;
        let lifetime_s = kept.lifetimes?.ledger_s;
        census.tick_every(expiry::window(Duration::from_secs(lifetime_s / 2)));
        let is_idle = self.may_shelve && (age >= IDLE_S || kept.ledger.has_goodbye());
        (is_idle || age >= lifetime_s).then_some(Idle {
            sender,
            kept,
            written: written?,
            entry,
            fragments,
            packed_keys: Vec::new(),
        })
    }

    /// What moves `ledgers` to the shelf at `key`, whose `entry` this is. Those that have expired don't stay there.
    fn shelve(&self, key: &[u8], entry: Option<&KeyValue>, ledgers: &[Idle]) -> Option<Operation> {
        let before = Shelf::at(key, entry)?;
        let mut shelf = before.clone();
        ledgers.iter().for_each(|it| shelf.insert(it.sender, &it.kept, it.written));
        shelf.prune(self.clock.now());
        let most = match ledgers {
            // A write must be worth its cost.
            [] => before.encoded_len() * 15 / 16,
            _ => before.encoded_len().max(FULL_SHELF),
        };
        let unchanged = Compare::unchanged(key.into(), entry.map_or(0, |it| it.mod_revision));
        let conditions = ledgers.iter().flat_map(|it| has_same(&it.entry.key, it.entry)).chain([unchanged]);
        // Each put rewrites its ledger, so the conditions cover the fragments too.
        let deletions = ledgers.iter().map(|it| {
            let keys = it.packed_keys.iter().chain([&it.entry.key]).cloned();
            Operation::Txn(Txn::new(None, keys.map(|key| Operation::Delete(Delete { key }))))
        });
        let changes = deletions.chain((shelf != before).then(|| shelf.store()));
        (shelf.encoded_len() <= most).then(|| Operation::Txn(Txn::new(conditions, changes)))
    }

    /// Prunes the shelves from one that is drawn at random, and returns whether the cell has any.
    async fn prune_some(&self) -> Result<bool, Status> {
        let ([first, end], drawn) = (keys::shelves(), keys::shelf(CallId(rand::random())));
        let mut shelves = list(self.own, [drawn.clone(), end], SHELVES_IN_A_PASS).await?;
        if shelves.len() < SHELVES_IN_A_PASS {
            shelves.extend(list(self.own, [first, drawn], SHELVES_IN_A_PASS - shelves.len()).await?);
        }
        for some in shelves.chunks(SHELVES_AT_ONCE) {
            let steps = some.iter().filter_map(|it| self.shelve(&it.key, Some(it), &[])).collect();
            self.change(steps).await?;
        }
        Ok(!shelves.is_empty())
    }

    async fn change(&self, mut steps: Vec<Operation>) -> Result<(), Status> {
        while !steps.is_empty() {
            let sizes = steps.iter().scan(0, |sum, it| {
                *sum += it.encoded_len();
                Some(*sum)
            });
            let count = sizes.take_while(|&sum| sum <= BYTES_AT_ONCE).count().max(1);
            change(self.own, has_same(keys::CLOCK, &self.clock_entry), Vec::from_iter(steps.drain(..count)))
                .await?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn a_walk_meets_each_ledger_once_however_the_keys_are_spread() {
        let calls = (0..3_000).chain((0..9_000).map(|n| wire::mix(n, 1))).chain([u64::MAX]);
        let senders =
            calls.flat_map(|call| [Party::A, Party::B].map(|party| Leg { call: CallId(call), party }));
        let senders: BTreeSet<_> = senders.collect();
        let chatty = senders.iter().step_by(4_001).chain(senders.last());
        let fragments =
            chatty.flat_map(|&sender| (0..2_500).map(move |number| keys::fragment(sender, number)));
        let all: BTreeSet<_> = senders.iter().copied().map(keys::ledger).chain(fragments).collect();
        let (mut cursor, mut met, mut pages) = (Some(Cursor::default()), Vec::new(), 0);
        while let Some(at) = cursor {
            let [from, end] = at.range();
            let entry = |key: &Vec<u8>| KeyValue { key: key.clone(), ..KeyValue::default() };
            let page: Vec<_> = all.range(from..end).take(PAGE).map(entry).collect();
            met.extend(page.iter().filter_map(|it| keys::sender_of(&it.key)));
            (cursor, pages) = (at.after(&page), pages + 1);
        }
        assert!(met == Vec::from_iter(senders) && pages < 100, "{} in {pages} pages", met.len());
    }
}
