//! The mailbox in a cell of etcd nodes, which several proxies write to at once.
//!
//! A batch of puts takes three steps. The first reads each sender's account from the nearest node. The second writes
//! each sender's fragments and ledger, if that ledger is still the one that was read. Every put rewrites the ledger, so
//! this one compare-and-swap covers write-if-absent, the quota and stale reads. The third has another node
//! `confirm` the write, as one must each fetch. What is not confirmed is done again on the next node.

mod client;
mod confirm;
mod contact;
pub mod expiry;
pub mod history;
pub mod proto;

use std::collections::{BTreeMap, VecDeque};
use std::path::PathBuf;
use std::sync::{Arc, LazyLock, Once};
use std::time::Duration;

pub use client::{Client, endpoints, url};
use confirm::{Opinions, Reading, read, read_history};
use contact::{Contact, Nodes};
use expiry::{Group, Groups};
use history::{Progress, Watermark};
use proto::{Compare, KeyValue, Operation, Put, Range, Ranged, Txn};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};
use tonic::transport::Endpoint;
use tonic::{Code, Status};
use tracing::{debug, warn};
use wire::Leg;
use wire::mail::{Assurance, FETCH_LIMIT, MessageFragment, RECORD, Rejection, Reply, Request};

use crate::job::{Job, REQUEST_TIMEOUT};
use crate::rules::{Account, Ledger, receipt};
use crate::{Limits, keys, unix_time};

/// Worker tasks in one proxy, each with one batch in flight. With 60 ms to commit, they store 8,000 fragments a second.
pub const WORKERS: usize = 8;
/// Most requests in a batch. A put takes two operations, and etcd allows 128 in a transaction: 60 puts of one sender make 127.
const BATCH: usize = 60;
/// Most fetches in one transaction: each takes three of its 128 operations, and the history takes one.
const FETCHES_AT_ONCE: usize = 42;
/// Least interval between a worker's batches, unless they are full: etcd's cost is mostly per request.
const PACE: Duration = Duration::from_millis(20);
/// Least timeout of an attempt, even if its jobs' deadlines are sooner. Behind a long queue all deadlines are near, and
/// etcd would otherwise do the work of every batch while none was acknowledged.
const FAIR_CHANCE: Duration = Duration::from_secs(1);
/// How many seconds a backend's clock may be ahead. No cell loses its disks and serves again in less.
const SKEW_S: u64 = 2;
/// How often even an idle proxy sees how far the cell has come.
const WATCH: Duration = Duration::from_millis(250);

/// Serves `queues`, with one worker task for each.
pub async fn serve(
    endpoints: Vec<Endpoint>,
    limits: Limits,
    watermark: Option<PathBuf>,
    queues: Vec<mpsc::Receiver<Job>>,
) {
    LazyLock::force(&STARTED);
    let proxy = Arc::new(Proxy {
        contact: Contact::new(&endpoints),
        groups: Groups::new(limits),
        watermark: Watermark::load(watermark.as_deref()),
        limits,
    });
    tokio::spawn(proxy.clone().watch());
    watermark.into_iter().for_each(|file| _ = tokio::spawn(proxy.clone().remember(file)));
    for queue in queues {
        tokio::spawn(proxy.clone().worker(queue));
    }
}

struct Proxy {
    contact: Contact,
    groups: Groups,
    watermark: Watermark,
    limits: Limits,
}

/// The writes that one batch plans for one sender.
struct Draft {
    account: Account,
    /// When the ledger was last written, or 0.
    revision: i64,
    fragments: BTreeMap<u64, Vec<u8>>,
    /// The longest lifetime of its jobs' tokens.
    token_s: u64,
    /// The jobs that wait for this write, by their index in the batch.
    jobs: Vec<usize>,
}

/// Which space a write may use.
#[derive(Clone, Copy, PartialEq)]
enum Space {
    Ordinary,
    /// Also what a full cell keeps for records.
    Reserved,
}

/// A put that one node's database would refuse, and the keys and values on which that rests.
struct Refusal {
    job: usize,
    replies: Vec<Reply>,
    keys: [Vec<u8>; 2],
    values: [Option<Vec<u8>>; 2],
}

impl Proxy {
    /// What an attempt leaves open is tried again beside new jobs, and not before them. A caller can make its own
    /// requests fail again and again, by racing itself through several proxies.
    async fn worker(self: Arc<Self>, mut queue: mpsc::Receiver<Job>) {
        let mut retries = VecDeque::new();
        loop {
            retries.retain(Job::is_open);
            let mut batch: Vec<_> = retries.drain(..retries.len().min(BATCH / 2)).collect();
            if batch.is_empty() && queue.recv_many(&mut batch, BATCH).await == 0 {
                return;
            }
            batch.extend(std::iter::from_fn(|| queue.try_recv().ok()).take(BATCH - batch.len()));
            let next = Instant::now() + PACE;
            // Puts stay together, so that this proxy never races itself for a ledger.
            let mut groups = BTreeMap::<_, Vec<_>>::new();
            for job in batch.into_iter().filter(Job::is_open) {
                let group = job.put().is_none().then_some((job.copy() % 3, job.doubts > 0));
                groups.entry(group).or_default().push(job);
            }
            let attempts: JoinSet<_> = groups.into_values().map(|jobs| self.clone().attempt(jobs)).collect();
            retries.extend(attempts.join_all().await.into_iter().flatten());
            if queue.len() < BATCH {
                sleep_until(next).await;
            }
        }
    }

    /// Tries `jobs` once, and returns them. They are all puts or all fetches, and both are idempotent.
    async fn attempt(self: Arc<Self>, mut jobs: Vec<Job>) -> Vec<Job> {
        let due = jobs.iter().map(|job| job.due).fold(Instant::now() + FAIR_CHANCE, Instant::max);
        let (copy, is_doubted) = (jobs[0].copy(), jobs[0].doubts > 0);
        let attempt = self.contact.with_node(copy, async |nodes| match jobs[0].put() {
            Some(_) => self.store(&nodes, &mut jobs).await,
            None => self.fetch(&nodes, &mut jobs, is_doubted).await,
        });
        if let Ok(Some(Err(status))) = timeout_at(due, attempt).await {
            debug!(%status, "etcd refused a batch");
            if status.code() == Code::DataLoss {
                if jobs[0].put().is_some() {
                    jobs.iter_mut().for_each(|job| job.doubts = copy + 1);
                } else {
                    jobs.iter_mut().take(FETCHES_AT_ONCE).for_each(|job| job.doubts += 1);
                }
            } else {
                sleep(PACE).await;
            }
        }
        jobs
    }

    async fn remember(self: Arc<Self>, file: PathBuf) {
        loop {
            sleep(WATCH).await;
            self.watermark.save(file.clone()).await;
        }
    }

    async fn watch(self: Arc<Self>) {
        loop {
            let look = self.contact.with_node(0, async |nodes| {
                let (before, mut others) =
                    (self.watermark.get(), Opinions::<1>::ask(&nodes.others, Vec::new()));
                let first = read::<1>(nodes.chosen.clone(), Vec::new()).await.ok()?;
                if first.since.is_none() {
                    history::decide(&nodes.chosen).await.ok()?;
                }
                self.common_history(&nodes, before, &first, &others.next().await?).await.ok()
            });
            _ = timeout_at(Instant::now() + REQUEST_TIMEOUT, look).await;
            sleep(WATCH).await;
        }
    }

    /// The start of the cell's history, if two nodes agree on it. Both were asked when the watermark was at `before`.
    async fn common_history<const N: usize>(
        &self,
        nodes: &Nodes,
        before: Progress,
        first: &Reading<N>,
        second: &Reading<N>,
    ) -> Result<Option<Option<u64>>, Status> {
        if first.since != second.since {
            return Ok(None);
        }
        if let Some(since) = first.since {
            self.watermark.check(&nodes.chosen, before, since, [first.revision, second.revision]).await?;
        }
        Ok(Some(first.since))
    }

    /// Stores a batch of puts. If another proxy has meanwhile written a sender's ledger, that sender's jobs stay open.
    async fn store(&self, nodes: &Nodes, jobs: &mut [Job]) -> Result<(), Status> {
        let mut outcome = self.try_to_store(nodes, jobs, Space::Ordinary).await;
        if outcome.as_ref().is_err_and(is_full) {
            refuse_all_but_records(&nodes.chosen, jobs).await?;
            outcome = self.try_to_store(nodes, jobs, Space::Reserved).await;
        }
        if outcome.as_ref().is_err_and(is_full) {
            jobs.iter_mut().for_each(refuse_for_space);
            return Ok(());
        }
        outcome
    }

    async fn try_to_store(&self, nodes: &Nodes, jobs: &mut [Job], space: Space) -> Result<(), Status> {
        let (drafts, refusals) = self.draft(&nodes.chosen, jobs).await?;
        let refused = refuse(nodes, jobs, refusals).await;
        self.commit(nodes, jobs, drafts, space).await.and(refused)
    }

    /// Writes the drafts, and answers the jobs of those that another node has too.
    async fn commit(
        &self,
        nodes: &Nodes,
        jobs: &mut [Job],
        mut drafts: BTreeMap<Leg, Draft>,
        space: Space,
    ) -> Result<(), Status> {
        if drafts.is_empty() {
            return Ok(());
        }
        let before = self.watermark.get();
        let first = self.write(&nodes.chosen, &mut drafts, space).await?;
        let ledgers = drafts.keys().map(|&sender| [Range::of(keys::ledger(sender))]);
        let mut others = Opinions::ask(&nodes.others, ledgers.collect());
        let mut left: Vec<_> = drafts.values().map(Some).collect();
        while left.iter().any(Option::is_some) {
            let second = others.next().await.ok_or(Status::data_loss("no other node has the write"))?;
            let Some(since) = self.common_history(nodes, before, &first, &second).await? else { continue };
            for (draft, [ledger]) in left.iter_mut().zip(&second.items) {
                for &job in draft.take_if(|draft| draft.is_in(ledger)).iter().flat_map(|draft| &draft.jobs) {
                    let replies = jobs[job].put().map(|put| receipt(put.1, Ok(())));
                    finish(&mut jobs[job], self.limits, since, replies.unwrap_or_default());
                }
            }
        }
        Ok(())
    }

    /// Reads the senders' accounts, and drafts the puts that the rules do not refuse.
    async fn draft(
        &self,
        client: &Client,
        jobs: &mut [Job],
    ) -> Result<(BTreeMap<Leg, Draft>, Vec<Refusal>), Status> {
        let ranges = jobs.iter().filter_map(Job::put).map(|(sender, fragment, _)| {
            let account = Range {
                key: keys::ledger(sender),
                end: keys::end(sender),
                limit: 1,
                serializable: true,
                count_only: false,
            };
            [
                account,
                Range {
                    key: keys::fragment(sender, fragment.number),
                    serializable: true,
                    ..Range::default()
                },
            ]
        });
        let found = read(client.clone(), ranges.collect()).await?.items;
        let (mut drafts, mut refusals) = (BTreeMap::new(), Vec::new());
        for (place, (job, [account, stored])) in jobs.iter_mut().zip(found).enumerate() {
            let Some((sender, fragment, claim)) = job.put().filter(|_| job.then.is_some()) else { continue };
            let draft = drafts.entry(sender).or_insert(Draft::new(sender, &account)?);
            let stored = stored.found.first().map(|entry| &entry.value);
            let present = stored.or(draft.fragments.get(&fragment.number)).map(Vec::as_slice);
            if let Err(why) = draft.account.admit(fragment, claim, present, self.limits.quota) {
                let keys = [keys::ledger(sender), keys::fragment(sender, fragment.number)];
                let values = [value_at(&keys[0], &account), stored.cloned()];
                refusals.push(Refusal { job: place, replies: receipt(fragment, Err(why)), keys, values });
            } else {
                draft.fragments.insert(fragment.number, fragment.body.clone());
                draft.token_s = draft.token_s.max(job.token_s());
                draft.jobs.push(place);
            }
        }
        drafts.retain(|_, draft| !draft.jobs.is_empty());
        Ok((drafts, refusals))
    }

    /// Writes the drafts, and keeps those that this node says are now on a quorum of disks.
    async fn write(
        &self,
        client: &Client,
        drafts: &mut BTreeMap<Leg, Draft>,
        space: Space,
    ) -> Result<Reading<1>, Status> {
        let groups: Vec<_> =
            drafts.values().map(|draft| self.groups.take(draft.token_s, draft.fragments.len())).collect();
        let steps = drafts.iter().zip(&groups).map(|((&sender, draft), &groups)| draft.txn(sender, groups));
        let countdowns = [0, 1].map(|kind| expiry::wind_up(groups.iter().map(|both| both[kind])));
        // etcd checks its quota only for a transaction with a put at its top level, and ours are all nested.
        let quota_check = Operation::Put(Put { key: keys::QUOTA_CHECK.into(), ..Put::default() });
        let rest = countdowns.into_iter().chain([quota_check, read_history(false)]);
        let flags =
            [keys::FULL_QUOTA, keys::FULL_FILE_SYSTEMS].into_iter().filter(|_| space == Space::Ordinary);
        let has_space = flags.map(|flag| Compare::unchanged(flag.into(), 0));
        let answer = client.transact(Txn::new(has_space, steps.map(Operation::Txn).chain(rest))).await?;
        if !answer.succeeded {
            return Err(Status::resource_exhausted(NO_SPACE));
        }
        let mut written =
            answer.outcomes.iter().map(|step| step.txn.as_ref().is_some_and(|txn| txn.succeeded));
        drafts.retain(|_, _| written.next() == Some(true));
        Ok(answer.into())
    }

    /// Answers fetches with one linearizable read, so that each ledger is consistent with its fragments. Another node
    /// must have the same ledgers, and agree on whether the first fragment is there.
    ///
    /// A ledger and its fragments disagree if a fragment has expired, but also if a key is corrupt. So that is an error,
    /// unless this read is already the `second_opinion`.
    async fn fetch(&self, nodes: &Nodes, jobs: &mut [Job], second_opinion: bool) -> Result<(), Status> {
        let count = jobs.len().min(FETCHES_AT_ONCE);
        let jobs = &mut jobs[..count];
        let all_wanted: Vec<_> = jobs.iter().map(wanted).collect();
        let ranges = |fragments: fn(Leg, u64) -> Range| -> Vec<_> {
            let ledger = |leg| Range::of(keys::ledger(leg));
            let three = |&(sender, from): &(Leg, u64)| {
                [ledger(sender), ledger(sender.other()), fragments(sender, from)]
            };
            all_wanted.iter().map(three).collect()
        };
        let only_first = |sender, from| Range { count_only: true, ..Range::of(keys::fragment(sender, from)) };
        let many = |sender, from| Range {
            end: keys::end(sender),
            limit: FETCH_LIMIT as i64,
            ..Range::of(keys::fragment(sender, from))
        };
        let (before, mut others) = (self.watermark.get(), Opinions::ask(&nodes.others, ranges(only_first)));
        let first = read(nodes.chosen.clone(), ranges(many)).await?;
        let mut left: Vec<_> = first.items.iter().map(Some).collect();
        let mut outcome = Ok(());
        while left.iter().any(Option::is_some) {
            let second =
                others.next().await.ok_or(Status::data_loss("no other node has the same ledgers"))?;
            let Some(since) = self.common_history(nodes, before, &first, &second).await? else { continue };
            for ((job, ours), theirs) in jobs.iter_mut().zip(&mut left).zip(&second.items) {
                if let Some(found) = ours.take_if(|ours| agree(wanted(job).1, ours, theirs)) {
                    let replies = answer(job, found, second_opinion);
                    outcome = replies.map(|replies| finish(job, self.limits, since, replies)).and(outcome);
                }
            }
        }
        outcome
    }
}

/// Refuses the puts for which a full cell has no space: even a repeat, since its retention can't be renewed.
///
/// It leaves the records of calls that have a ledger. Mail can't be collected safely without them, and each replaces the
/// last, so they add at most one ledger to such a call.
async fn refuse_all_but_records(client: &Client, jobs: &mut [Job]) -> Result<(), Status> {
    let ledger = |leg| Range { count_only: true, ..Range::of(keys::ledger(leg)) };
    let ranges = jobs.iter().map(|job| [ledger(job.asker), ledger(job.asker.other())]).collect();
    let found = read(client.clone(), ranges).await?.items;
    for (job, ledgers) in jobs.iter_mut().zip(found) {
        let Some((_, fragment, claim)) = job.put() else { continue };
        if fragment.number != RECORD || claim.is_none() || ledgers.iter().all(|it| it.count == 0) {
            refuse_for_space(job);
        }
    }
    Ok(())
}

fn refuse_for_space(job: &mut Job) {
    let replies = job.put().map(|put| receipt(put.1, Err(Rejection::DiskFull)));
    job.finish(replies.unwrap_or_default());
}

/// Answers the `refusals` for which another node has the same grounds. A damaged or lagging one may have false ones.
async fn refuse(nodes: &Nodes, jobs: &mut [Job], refusals: Vec<Refusal>) -> Result<(), Status> {
    if refusals.is_empty() {
        return Ok(());
    }
    let mut others =
        Opinions::ask(&nodes.others, refusals.iter().map(|it| it.keys.clone().map(Range::of)).collect());
    let mut left: Vec<_> = refusals.into_iter().map(Some).collect();
    while left.iter().any(Option::is_some) {
        let second = others.next().await.ok_or(Status::data_loss("no other node would refuse the put"))?;
        for (refusal, found) in left.iter_mut().zip(second.items) {
            let is_shared = |it: &mut Refusal| [0, 1].map(|n| value_at(&it.keys[n], &found[n])) == it.values;
            if let Some(Refusal { job, replies, .. }) = refusal.take_if(is_shared) {
                jobs[job].finish(replies);
            }
        }
    }
    Ok(())
}

/// When the first proxy of this process started, by both clocks.
static STARTED: LazyLock<(u64, Instant)> = LazyLock::new(|| (unix_time(), Instant::now()));

/// The wall clock, unless it has been set back since then. That must not stop acknowledgements.
fn steady_time() -> u64 {
    unix_time().max(STARTED.0 + STARTED.1.elapsed().as_secs())
}

/// How etcd says that it is at its own quota.
const NO_SPACE: &str = "database space exceeded";

fn is_full(status: &Status) -> bool {
    status.message().contains(NO_SPACE)
}

fn value_at(key: &[u8], range: &Ranged) -> Option<Vec<u8>> {
    range.found.first().filter(|entry| entry.key == key).map(|entry| entry.value.clone())
}

/// Answers `job` from a cell that has lost nothing `since` that time. If the cell can't say yet, a caller gets no answer.
fn finish(job: &mut Job, limits: Limits, since: Option<u64>, replies: Vec<Reply>) {
    // If this mail were lost now, a call that claims to begin later would be taken for a new one, and not be told.
    let is_early =
        job.put().is_some() && job.validity.is_some_and(|token| token.since > steady_time() + SKEW_S);
    if is_early {
        static WARNING: Once = Once::new();
        WARNING.call_once(|| {
            warn!(
                "a token's `since` is missing or ahead of this clock, or its holder's library is too old, so its mail is not acknowledged"
            )
        });
    }
    let usual = match job.validity {
        // A ledger of this call may have expired by now, and left no trace. The retention is slack for the edge's clock.
        Some(token) if token.overdue_s > limits.memory_s => Assurance::Unknown,
        _ if is_early => Assurance::OneCopy,
        _ => Assurance::Replicated,
    };
    if since.is_some() || job.validity.is_none() {
        job.finish(job.assurance(usual, since.unwrap_or(0)).qualify(replies));
    }
}

impl Draft {
    fn new(sender: Leg, account: &Ranged) -> Result<Self, Status> {
        let (ledger, revision) = ledger(sender, account)?;
        let waiting = account.count as u64 - u64::from(revision != 0);
        Ok(Self {
            account: Account { ledger, waiting },
            revision,
            fragments: BTreeMap::new(),
            token_s: 0,
            jobs: Vec::new(),
        })
    }

    /// Whether a node that has this `ledger` has applied the draft.
    fn is_in(&self, ledger: &Ranged) -> bool {
        let is_new = |entry: &&KeyValue| entry.mod_revision != self.revision;
        ledger.found.first().filter(is_new).is_some_and(|entry| entry.value == self.account.ledger.encode())
    }

    fn txn(&self, sender: Leg, [for_fragments, for_ledger]: [Group; 2]) -> Txn {
        let ledger = for_ledger.put(keys::ledger(sender), self.account.ledger.encode());
        let put =
            |(&number, body): (_, &Vec<u8>)| for_fragments.put(keys::fragment(sender, number), body.clone());
        let unchanged = Compare::unchanged(keys::ledger(sender), self.revision);
        Txn::new(Some(unchanged), self.fragments.iter().flat_map(put).chain(ledger))
    }
}

/// Whose fragments a fetch wants, and from which number.
fn wanted(job: &Job) -> (Leg, u64) {
    match job.request {
        Request::Fetch { from, .. } => (job.asker.other(), from),
        Request::Put(..) => unreachable!("puts and fetches are batched apart"),
    }
}

/// Whether two nodes have the same ledgers, and both or neither have the fragment `from`.
fn agree(from: u64, [ours @ .., fragments]: &[Ranged; 3], [theirs @ .., first]: &[Ranged; 3]) -> bool {
    let values =
        |ledgers: &[Ranged; 2]| ledgers.clone().map(|mut range| range.found.pop().map(|entry| entry.value));
    let has_first = fragments.found.first().is_some_and(|entry| keys::number(&entry.key) == from);
    values(ours) == values(theirs) && has_first == (first.count > 0)
}

fn answer(
    job: &Job,
    [account, own, fragments]: &[Ranged; 3],
    second_opinion: bool,
) -> Result<Vec<Reply>, Status> {
    let (sender, from) = wanted(job);
    let fragment =
        |entry: &KeyValue| MessageFragment { number: keys::number(&entry.key), body: entry.value.clone() };
    let fragments: Vec<_> = fragments.found.iter().map(fragment).collect();
    let (account, own) = (ledger(sender, account)?.0, ledger(sender.other(), own)?.0);
    if !account.agrees_with(from, &fragments) && !second_opinion {
        return Err(Status::data_loss("a ledger and its fragments disagree"));
    }
    Ok(account.answer(from, fragments, &own))
}

/// The sender's ledger and its revision, from a range that starts at its key.
fn ledger(sender: Leg, range: &Ranged) -> Result<(Ledger, i64), Status> {
    let Some(entry) = range.found.first().filter(|entry| entry.key == keys::ledger(sender)) else {
        return Ok((Ledger::default(), 0));
    };
    let Some(ledger) = Ledger::decode(&entry.value) else {
        warn!("a ledger is damaged on one of the cell's disks");
        return Err(Status::data_loss("a ledger is damaged"));
    };
    Ok((ledger, entry.mod_revision))
}

#[cfg(test)]
mod tests {
    use wire::{CallId, Party};

    use super::*;
    use crate::{Config, Mailbox, store};

    #[tokio::test]
    async fn of_losses_that_are_recorded_at_once_the_latest_stands() {
        let dir = tempfile::tempdir().unwrap();
        let stores = store::Config::local(dir.path());
        let client = Client::new(&endpoints(&[stores[0].nodes[0].client.clone()], None).unwrap()[0]);
        let _stores: JoinSet<_> = stores.into_iter().map(store::serve).collect();
        let begin = |since| {
            let client = client.clone();
            async move {
                while timeout_at(Instant::now() + REQUEST_TIMEOUT, history::begin(&client, since))
                    .await
                    .map(|it| it.is_ok())
                    != Ok(true)
                {
                    sleep(PACE).await;
                }
            }
        };
        for latest in (1..=5).map(|round| unix_time() + 1_000 * round) {
            (0..20).map(|earlier| begin(latest - earlier)).collect::<JoinSet<_>>().join_all().await;
            if let Ok(reading) = read::<1>(client.clone(), Vec::new()).await {
                assert_eq!(reading.since, Some(latest));
            }
        }
    }

    /// The request that never succeeds is a fetch of a ledger that no node can read.
    #[tokio::test]
    async fn a_request_that_fails_again_and_again_holds_up_no_other() {
        let dir = tempfile::tempdir().unwrap();
        let stores = store::Config::local(dir.path());
        let addresses = stores[0].nodes.clone().map(|node| node.client);
        let _stores: JoinSet<_> = stores.into_iter().map(store::serve).collect();
        let client = Client::new(&endpoints(&addresses, None).unwrap()[0]);
        let proxy = Mailbox::open(&Config::etcd(addresses.into())).unwrap();
        let leg = Leg { call: CallId(1), party: Party::A };
        let put = async |number| {
            let fragment = MessageFragment { number, body: vec![1] };
            proxy.answer(leg, Request::put(fragment.clone())).await == [fragment.stored()]
        };
        let spoil = Operation::Put(Put { key: keys::ledger(leg.other()), value: b"junk".into() });
        for number in 1..=20 {
            if put(number).await && client.transact(Txn::new(None, [spoil.clone()])).await.is_ok() {
                let (sender, mut failed) = tokio::sync::oneshot::channel();
                proxy.ask(leg, None, Request::fetch(1), |replies| _ = sender.send(replies));
                sleep(PACE * 10).await;
                if put(100 + number).await && failed.try_recv().is_err() {
                    return assert_eq!(failed.await, Ok(Vec::new()));
                }
            }
        }
        panic!("no put was stored while the fetch was being tried");
    }
}
