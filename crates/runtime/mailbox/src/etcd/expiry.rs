//! Expiry of fragments in etcd: those that are written at about the same time, to live equally long, form a group.
//!
//! A group has a countdown, which each write to it starts afresh, and a mark for each of its keys. Only durations are
//! involved, on monotonic clocks. etcd's leases would do the same, but the leader alone decides when they have run out.
//! Here each deletion names its grounds as conditions, which every node tests against its own database.
//! Until `61ee3f41`, ledgers were in groups too.
//!
//! The last day of a countdown is for receivers that come late. As it begins, the group loses what was [collected](super::collected).

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use tonic::Status;

use super::proto::{Compare, Delete, KeyValue, Operation, Put, Range, Txn};
use super::{Client, collected};
use crate::rules::{checked, with_checksum};
use crate::{Limits, keys};

/// Most keys in one group. etcd visits them all to list the first few.
const MAX_KEYS: usize = 100_000;
/// A group accepts keys for 1/16 of their lifetime, so a key may be kept that much too long.
pub(super) const WINDOWS_IN_A_LIFETIME: u32 = 16;
/// How often a store reads the countdowns.
pub const LOOK: Duration = Duration::from_millis(500);
/// Most time that is counted from one look to the next. It is less than the margin of a countdown.
pub const LONGEST_STEP: Duration = Duration::from_secs(2);
/// How often a countdown is saved. A store that starts again counts from there.
const CHECKPOINT: Duration = Duration::from_secs(300);
/// Timeout of one round. What it leaves undone is for the next.
pub const LONGEST_ROUND: Duration = Duration::from_secs(30);
/// Keys that are deleted at once, and in each part of that transaction. etcd allows 128 operations on all levels together.
const PAGE: usize = 1_000;
const PART: usize = 50;

/// A proxy's open groups, by their lifetime: each with the time at which it closes, and its number of keys.
pub struct Groups {
    limits: Limits,
    open: Mutex<BTreeMap<Duration, (u64, Instant, usize)>>,
}

#[derive(Clone, Copy)]
pub struct Group {
    id: u64,
    lifetime: Duration,
    /// The end of that which only uncollected mail is kept for.
    collection_s: u64,
}

impl Groups {
    pub fn new(limits: Limits) -> Self {
        Self { limits, open: Mutex::default() }
    }

    /// A group for so many `fragments`, of a sender whose token lasts `token_s`.
    pub fn take(&self, token_s: u64, fragments: usize) -> Group {
        let lifetime = self.limits.outlasting(token_s).fragment_lifetime();
        let (now, mut open) = (Instant::now(), self.open.lock().expect("nothing panics under this lock"));
        open.retain(|_, &mut (_, closes, taken)| now < closes && taken < MAX_KEYS);
        let (id, _, taken) =
            open.entry(lifetime).or_insert_with(|| (rand::random(), now + window(lifetime), 0));
        *taken += fragments;
        Group { id: *id, lifetime, collection_s: self.limits.collection_within(token_s) }
    }
}

pub fn window(lifetime: Duration) -> Duration {
    (lifetime / WINDOWS_IN_A_LIFETIME).max(Duration::from_secs(1))
}

impl Group {
    /// Writes a key, and its mark in this group. The same transaction must [`wind_up`] the group.
    pub fn put(self, key: Vec<u8>, value: Vec<u8>) -> [Operation; 2] {
        let mark = Put { key: keys::mark(self.id, &key), value: checksum(&key, &value).into() };
        [mark, Put { key, value }].map(Operation::Put)
    }

    /// Starts its countdown afresh. The margin is for the time from the commit to the acknowledgement.
    pub(super) fn countdown(self) -> Operation {
        set_countdown(self.id, self.lifetime + crate::job::REQUEST_TIMEOUT, self.collection_s)
    }
}

fn checksum(key: &[u8], value: &[u8]) -> [u8; 4] {
    crc32c::crc32c_append(crc32c::crc32c(key), value).to_le_bytes()
}

/// Whether `mark` was written together with this very `entry`. Marks from before `61ee3f41` have no checksum.
pub(super) fn vouches_for(mark: &KeyValue, entry: &KeyValue) -> bool {
    mark.mod_revision == entry.mod_revision
        && mark.key.ends_with(&entry.key)
        && (mark.value.is_empty() || mark.value == checksum(&entry.key, &entry.value))
}

/// Starts the countdowns of these `groups` afresh.
pub fn wind_up(groups: impl Iterator<Item = Group>) -> Operation {
    let groups: BTreeMap<_, _> = groups.map(|it| (it.id, it)).collect();
    Operation::Txn(Txn::new(None, groups.into_values().map(Group::countdown)))
}

/// A countdown is the seconds that are left, a random number that tells one write from another, the seconds that will be
/// left when collected mail can go, and a checksum. 0.2.0 reads only the first, and writes no third.
pub(super) fn set_countdown(group: u64, left: Duration, collection_s: u64) -> Operation {
    let numbers = [left.as_secs_f64().ceil() as u64, rand::random(), collection_s].map(u64::to_be_bytes);
    let body = numbers[..2 + usize::from(collection_s > 0)].concat();
    Operation::Put(Put { key: keys::countdown(group), value: with_checksum(body) })
}

pub(super) fn time_left(countdown: &[u8]) -> Option<Duration> {
    Some(Duration::from_secs(u64::from_be_bytes(*checked(countdown)?.first_chunk()?)))
}

pub(super) fn collection_s(countdown: &[u8]) -> u64 {
    let third = checked(countdown).and_then(|body| body.as_chunks().0.get(2).copied());
    third.map_or(0, u64::from_be_bytes)
}

/// Time that another store's clock has shown, and that this store has yet to count. So no one clock expires mail.
#[derive(Default)]
pub struct SecondClock(Mutex<Times>);

#[derive(Default)]
struct Times {
    shown: Duration,
    counted: Duration,
}

impl SecondClock {
    fn lock(&self) -> MutexGuard<'_, Times> {
        self.0.lock().expect("nothing panics under this lock")
    }

    pub fn advance(&self, step: Duration) {
        let shown = &mut self.lock().shown;
        *shown = LONGEST_STEP.min(shown.saturating_add(step));
    }

    /// For how long this store has served, by both clocks.
    pub fn counted(&self) -> Duration {
        self.lock().counted
    }

    /// How much of a `step` of this store's clock may be counted.
    fn confirm(&self, step: Duration) -> Duration {
        let mut times = self.lock();
        let confirmed = step.min(times.shown);
        times.shown -= confirmed;
        times.counted += confirmed;
        confirmed
    }
}

/// Counts down for ever, while the node that `own` connects to serves. It deletes what has expired while it leads.
pub async fn count_down(own: &Client, second: &SecondClock) {
    let mut counts = Counts::default();
    loop {
        sleep(LOOK).await;
        _ = timeout(LONGEST_ROUND, round(own, &mut counts, second)).await;
    }
}

/// For how long this store has served since it first saw each countdown.
#[derive(Default)]
struct Counts {
    passed: BTreeMap<Vec<u8>, Duration>,
    /// When it last looked, unless it has been out of service since.
    looked: Option<Instant>,
    /// The group that is losing its collected mail, and the mark to go on from.
    thinning: Option<(u64, Vec<u8>)>,
}

impl Counts {
    /// Stops the count until the next look. It is not forgotten, since a full cell can't save it.
    fn pause(&mut self) {
        self.looked = None;
    }

    fn look<'a>(
        &mut self,
        now: Instant,
        second: &SecondClock,
        countdowns: impl Iterator<Item = &'a Vec<u8>>,
    ) {
        let step = self.looked.replace(now).map_or(Duration::ZERO, |looked| second.confirm(now - looked));
        let passed = |value| self.passed.get(value).map_or(Duration::ZERO, |&passed| passed + step);
        self.passed = countdowns.map(|value| (value.clone(), passed(value))).collect();
    }
}

async fn round(own: &Client, counts: &mut Counts, second: &SecondClock) -> Result<(), Status> {
    let status = own.status().await.ok().filter(|status| status.is_serving());
    let Some(status) = status else {
        // Nobody can fetch now, so this time does not count.
        counts.pause();
        return Ok(());
    };
    let countdowns = list(own, keys::countdowns(), 0).await?;
    counts.look(Instant::now(), second, countdowns.iter().map(|it| &it.value));
    let mut due_to_thin = None;
    for KeyValue { key, value, .. } in countdowns.into_iter().filter(|_| status.is_leader()) {
        let (Some(left), passed) = (time_left(&value), counts.passed[&value]) else { continue };
        let (left, collection_s) = (left.saturating_sub(passed), collection_s(&value));
        let (group, untouched) = (keys::number(&key), Compare::holds(key, value));
        if left.is_zero() {
            delete(own, group, untouched).await?;
        } else if passed >= CHECKPOINT && status.complaints.is_empty() {
            _ = change(own, [untouched], [set_countdown(group, left, collection_s)]).await;
        } else if left.as_secs() < collection_s
            && (due_to_thin.is_none() || counts.thinning.as_ref().is_some_and(|it| it.0 == group))
        {
            due_to_thin = Some((group, untouched, left));
        }
    }
    // One page in each round, so that the count is not held up.
    let Some((group, untouched, left)) = due_to_thin else { return Ok(()) };
    let [first, end] = keys::marks(group);
    let from = counts.thinning.clone().filter(|it| it.0 == group).map_or(first, |it| it.1);
    let marks = list(own, [from.clone(), end], PAGE).await?;
    let collected = collected::among(own, &marks).await?;
    if !collected.is_empty() {
        delete_marked(own, &collected, untouched.clone()).await?;
    }
    let next = marks.get(PAGE - 1).map(|last| [&last.key[..], &[0]].concat()).filter(|next| *next > from);
    counts.thinning = next.map(|next| (group, next));
    if counts.thinning.is_none() {
        change(own, [untouched], [set_countdown(group, left, 0)]).await?;
    }
    Ok(())
}

fn deletion(key: Vec<u8>) -> Operation {
    Operation::Delete(Delete { key })
}

/// Deletes these `marks`, and their keys unless those were written again later. Returns whether their group was `untouched`.
async fn delete_marked(own: &Client, marks: &[KeyValue], untouched: Compare) -> Result<bool, Status> {
    let expire = |mark: &KeyValue| {
        let (key, unchanged) =
            (keys::marked(&mark.key), |key: &[u8]| Some(Compare::unchanged(key.into(), mark.mod_revision)));
        let marked = Operation::Txn(Txn::new(unchanged(key), [deletion(key.into())]));
        Operation::Txn(Txn::new(unchanged(&mark.key), [deletion(mark.key.clone()), marked]))
    };
    let parts = marks.chunks(PART).map(|part| Operation::Txn(Txn::new(None, part.iter().map(expire))));
    change(own, [untouched], parts.collect::<Vec<_>>()).await
}

/// Deletes the keys of a `group`, and then the group, as long as it is `untouched`.
async fn delete(own: &Client, group: u64, untouched: Compare) -> Result<(), Status> {
    let mut last_page = Vec::new();
    loop {
        let marks = list(own, keys::marks(group), PAGE).await?;
        if marks.is_empty() {
            let conditions = [untouched, Compare::is_empty(keys::marks(group))];
            return change(own, conditions, [deletion(keys::countdown(group))]).await.map(|_| ());
        }
        // A mark whose key is damaged on this node can't be deleted from here, and must not hold up other groups.
        let page: Vec<_> = marks.iter().map(|mark| mark.key.clone()).collect();
        if std::mem::replace(&mut last_page, page) == last_page {
            return Ok(());
        }
        if !delete_marked(own, &marks, untouched.clone()).await? {
            return Ok(());
        }
    }
}

/// The keys in a range, as this node has them. A `limit` of 0 is none.
pub(super) async fn list(
    own: &Client,
    [key, end]: [Vec<u8>; 2],
    limit: usize,
) -> Result<Vec<KeyValue>, Status> {
    Ok(own.range(Range { key, end, limit: limit as i64, serializable: true, count_only: false }).await?.found)
}

/// Carries out `operations` on each node on which the `conditions` hold, and returns whether they do on this one.
pub(super) async fn change(
    own: &Client,
    conditions: impl IntoIterator<Item = Compare>,
    operations: impl IntoIterator<Item = Operation>,
) -> Result<bool, Status> {
    let work = Operation::Txn(Txn::new(conditions, operations));
    // A full cell takes only deletions.
    let answer = match own.transact(Txn::new(None, [work.clone(), super::level()])).await {
        Err(status) if super::is_full(&status) => own.transact(Txn::new(None, [work])).await?,
        answer => answer?,
    };
    Ok(answer.outcomes.first().and_then(|it| it.txn.as_ref()).is_some_and(|txn| txn.succeeded))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Another store's clock, which has shown any amount of time.
    fn ahead() -> SecondClock {
        let second = SecondClock::default();
        second.advance(Duration::MAX);
        second
    }

    #[test]
    fn an_election_pauses_the_countdowns_and_does_not_wind_them_back() {
        let (mut counts, began, [old, new]) = (Counts::default(), Instant::now(), [vec![1], vec![2]]);
        let at = |seconds| began + Duration::from_secs(seconds);
        for term in 0..10 {
            (0..=7).for_each(|second| counts.look(at(10 * term + second), &ahead(), [&old].into_iter()));
            counts.pause();
        }
        counts.look(at(1_000), &ahead(), [&old].into_iter());
        counts.look(at(1_001), &ahead(), [&old, &new].into_iter());
        assert_eq!([&old, &new].map(|it| counts.passed[it].as_secs()), [71, 0]);
    }

    #[test]
    fn a_clock_that_jumps_or_races_counts_only_what_another_has_shown() {
        let (mut counts, second, began) = (Counts::default(), ahead(), Instant::now());
        for day in 0..1_000 {
            counts.look(began + Duration::from_secs(day * 86_400), &second, [&vec![1]].into_iter());
            second.advance(Duration::from_millis(10));
        }
        assert!(counts.passed[&vec![1]] < Duration::from_secs(10) + crate::job::REQUEST_TIMEOUT);
    }
}
