//! Expiry in etcd: keys that are written at about the same time, to live equally long, form a group.
//!
//! A group has a countdown, which each write to it starts afresh, and a mark for each of its keys. Only durations are
//! involved, on monotonic clocks. etcd's leases would do the same, but the leader alone decides when they have run out.
//! Here each deletion names its grounds as conditions, which every node tests against its own database.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use tonic::Status;

use super::Client;
use super::proto::{Compare, Delete, KeyValue, Operation, Put, Range, Txn};
use crate::{Limits, keys};

/// Most keys in one group. etcd visits them all to list the first few.
const MAX_KEYS: usize = 100_000;
/// A group accepts keys for 1/16 of their lifetime, so a key may be kept that much too long.
const WINDOWS_IN_A_LIFETIME: u32 = 16;
/// How often a store reads the countdowns.
pub const LOOK: Duration = Duration::from_millis(500);
/// Most time that is counted from one look to the next. It is less than the margin of a countdown.
const LONGEST_STEP: Duration = Duration::from_secs(2);
/// How often a countdown is saved. A store that starts again counts from there.
const CHECKPOINT: Duration = Duration::from_secs(300);
/// Timeout of one round. What it leaves undone is for the next.
const LONGEST_ROUND: Duration = Duration::from_secs(30);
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
}

impl Groups {
    pub fn new(limits: Limits) -> Self {
        Self { limits, open: Mutex::default() }
    }

    /// A group for so many `fragments` and one for their ledger, of a sender whose token lasts `token_s`.
    pub fn take(&self, token_s: u64, fragments: usize) -> [Group; 2] {
        let limits = self.limits.outlasting(token_s);
        // A fragment may be kept one window too long, so its ledger's lifetime is extended by as much.
        let for_ledger = limits.ledger_lifetime() + window(limits.fragment_lifetime());
        let [fragments, ledger] =
            [self.join(limits.fragment_lifetime(), fragments), self.join(for_ledger, 1)];
        // The two kinds are wound up apart, so they must differ even if their lifetimes are the same.
        [fragments, Group { id: !ledger.id, ..ledger }]
    }

    fn join(&self, lifetime: Duration, keys: usize) -> Group {
        let (now, mut open) = (Instant::now(), self.open.lock().expect("nothing panics under this lock"));
        open.retain(|_, &mut (_, closes, taken)| now < closes && taken < MAX_KEYS);
        let (id, _, taken) =
            open.entry(lifetime).or_insert_with(|| (rand::random(), now + window(lifetime), 0));
        *taken += keys;
        Group { id: *id, lifetime }
    }
}

fn window(lifetime: Duration) -> Duration {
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
        set_countdown(self.id, self.lifetime + crate::job::REQUEST_TIMEOUT)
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

/// A countdown is the seconds that are left, a random number that tells one write from another, and a checksum.
fn set_countdown(group: u64, left: Duration) -> Operation {
    let body = [left.as_secs_f64().ceil() as u64, rand::random()].map(u64::to_be_bytes).concat();
    let value = [&body[..], &crc32c::crc32c(&body).to_le_bytes()].concat();
    Operation::Put(Put { key: keys::countdown(group), value })
}

pub(super) fn time_left(countdown: &[u8]) -> Option<Duration> {
    let (body, checksum) = countdown.split_last_chunk()?;
    let left = Duration::from_secs(u64::from_be_bytes(*body.first_chunk()?));
    (crc32c::crc32c(body).to_le_bytes() == *checksum).then_some(left)
}

/// Time that another store's clock has shown, and that this store has yet to count. So no one clock expires mail.
#[derive(Default)]
pub struct SecondClock(Mutex<Duration>);

impl SecondClock {
    pub fn advance(&self, step: Duration) {
        let mut shown = self.0.lock().expect("nothing panics under this lock");
        *shown = LONGEST_STEP.min(shown.saturating_add(step));
    }

    /// How much of a `step` of this store's clock may be counted.
    fn confirm(&self, step: Duration) -> Duration {
        let mut shown = self.0.lock().expect("nothing panics under this lock");
        let confirmed = step.min(*shown);
        *shown -= confirmed;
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
    for KeyValue { key, value, .. } in countdowns.into_iter().filter(|_| status.is_leader()) {
        let (Some(left), passed) = (time_left(&value), counts.passed[&value]) else { continue };
        let (group, untouched) = (keys::number(&key), Compare::holds(key, value));
        if passed >= left {
            delete(own, group, untouched).await?;
        } else if passed >= CHECKPOINT && status.complaints.is_empty() {
            _ = change(own, [untouched], [set_countdown(group, left - passed)]).await;
        }
    }
    Ok(())
}

/// Deletes the keys of a `group` that were not written again later, and then the group, as long as it is `untouched`.
async fn delete(own: &Client, group: u64, untouched: Compare) -> Result<(), Status> {
    let drop = |key: Vec<u8>| Operation::Delete(Delete { key });
    let expire = |mark: &KeyValue| {
        let (key, unchanged) =
            (keys::marked(&mark.key), |key: &[u8]| Some(Compare::unchanged(key.into(), mark.mod_revision)));
        let marked = Operation::Txn(Txn::new(unchanged(key), [drop(key.into())]));
        Operation::Txn(Txn::new(unchanged(&mark.key), [drop(mark.key.clone()), marked]))
    };
    let mut last_page = Vec::new();
    loop {
        let marks = list(own, keys::marks(group), PAGE).await?;
        if marks.is_empty() {
            let conditions = [untouched, Compare::is_empty(keys::marks(group))];
            return change(own, conditions, [drop(keys::countdown(group))]).await.map(|_| ());
        }
        // A mark whose key is damaged on this node can't be deleted from here, and must not hold up other groups.
        let page: Vec<_> = marks.iter().map(|mark| mark.key.clone()).collect();
        if std::mem::replace(&mut last_page, page) == last_page {
            return Ok(());
        }
        let parts = marks.chunks(PART).map(|part| Operation::Txn(Txn::new(None, part.iter().map(expire))));
        if !change(own, [untouched.clone()], parts.collect::<Vec<_>>()).await? {
            return Ok(());
        }
    }
}

/// The keys in a range, as this node has them. A `limit` of 0 is none.
async fn list(own: &Client, [key, end]: [Vec<u8>; 2], limit: usize) -> Result<Vec<KeyValue>, Status> {
    Ok(own.range(Range { key, end, limit: limit as i64, serializable: true, count_only: false }).await?.found)
}

/// Carries out `operations` on each node on which the `conditions` hold, and returns whether they do on this one.
async fn change(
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
