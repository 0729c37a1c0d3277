//! The mailbox in a cell of etcd nodes, which several proxies write to at once.
//!
//! A batch of puts takes three steps. The first reads each sender's account from the nearest node. The second writes
//! each sender's fragments and ledger, if that ledger is still the one that was read. Every put rewrites the ledger, so
//! this one compare-and-swap covers write-if-absent, the quota and stale reads. The third has another node
//! `confirm` the write, as one must each fetch. What is not confirmed is done again on the next node.

pub mod audit;
mod client;
mod confirm;
mod contact;
pub mod expiry;
pub mod history;
mod memory;
pub mod proto;
pub mod watermark;

use std::collections::{BTreeMap, VecDeque};
use std::path::PathBuf;
use std::sync::{Arc, LazyLock, Once};
use std::time::Duration;

pub use client::{Client, endpoints, url};
use confirm::{Opinions, Reading, read};
use contact::{Contact, Nodes};
pub use contact::{Terms, watch_for_hangs};
use expiry::{Group, Groups};
use history::SKEW_S;
use memory::{Memory, RecentUses, Uses};
use proto::{Compare, KeyValue, Operation, Put, Range, Ranged, Txn};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};
use tonic::transport::Endpoint;
use tonic::{Code, Status};
use tracing::{debug, warn};
use watermark::{Progress, Stamp, Watermark};
use wire::Leg;
use wire::mail::{Assurance, FETCH_LIMIT, MessageFragment, RECORD, Rejection, Reply, Request, Validity};

use crate::job::{Job, REQUEST_TIMEOUT};
use crate::rules::{Account, Ledger, receipt};
use crate::{Limits, keys, unix_time};

/// Worker tasks in one proxy, each with one batch in flight. With 60 ms to commit, they store 8,000 fragments a second.
pub const WORKERS: usize = 8;
/// Most requests in a batch. A put takes two operations, and etcd allows 128 in a transaction: 56 puts of one sender make 125.
const BATCH: usize = 56;
/// Most fetches in one transaction: each takes three of its 128 operations, and the cell's position takes three.
const FETCHES_AT_ONCE: usize = 41;
/// Least interval between a worker's batches, unless they are full: etcd's cost is mostly per request.
const PACE: Duration = Duration::from_millis(20);
/// Least timeout of an attempt, even if its jobs' deadlines are sooner. Behind a long queue all deadlines are near, and
/// etcd would otherwise do the work of every batch while none was acknowledged.
const FAIR_CHANCE: Duration = Duration::from_secs(1);
/// How often even an idle proxy sees how far the cell has come.
const WATCH: Duration = Duration::from_millis(250);

/// Serves `queues`, with one worker task for each.
pub async fn serve(
    endpoints: Vec<Endpoint>,
    limits: Limits,
    mark_file: watch::Receiver<Option<PathBuf>>,
    terms: watch::Sender<Terms>,
    queues: Vec<mpsc::Receiver<Job>>,
) {
    LazyLock::force(&STARTED);
    let proxy = Arc::new(Proxy {
        contact: Contact::new(&endpoints, terms),
        groups: Groups::new(limits),
        watermark: Watermark::load(mark_file.borrow().clone().as_deref()),
        memory: Memory::load(mark_file.borrow().clone().as_deref(), limits.memory_s, unix_time()),
        uses: RecentUses::default(),
        name: rand::random(),
        limits,
    });
    tokio::spawn(proxy.clone().watch());
    tokio::spawn(proxy.clone().remember(mark_file));
    for queue in queues {
        tokio::spawn(proxy.clone().worker(queue));
    }
}

struct Proxy {
    contact: Contact,
    groups: Groups,
    watermark: Watermark,
    memory: Memory,
    uses: RecentUses,
    /// What it stamps its writes with.
    name: u64,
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
    /// When its call began, at the latest.
    since: u64,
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
            let is_doubt = status.code() == Code::DataLoss;
            // After a snapshot, a node may answer reads and yet refuse every write until another node has taken one.
            if jobs[0].put().is_some() {
                jobs.iter_mut().for_each(|job| job.doubts = copy + 1);
            } else if is_doubt {
                jobs.iter_mut().take(FETCHES_AT_ONCE).for_each(|job| job.doubts += 1);
            }
            if !is_doubt {
                sleep(PACE).await;
            }
        }
        jobs
    }

    /// Saves the watermark, for ever. A write is given up when the `file` is moved, since its old disk may have hung.
    async fn remember(self: Arc<Self>, mut file: watch::Receiver<Option<PathBuf>>) {
        let mut has_failed = false;
        loop {
            _ = timeout_at(Instant::now() + WATCH, file.changed()).await;
            let Some(path) = file.borrow_and_update().clone() else { continue };
            let outcome = tokio::select! {
                outcome = self.save(path.clone()) => outcome,
                _ = file.wait_for(|file| file.as_ref() != Some(&path)) => continue,
            };
            if let (false, Err(error)) = (std::mem::replace(&mut has_failed, outcome.is_err()), outcome) {
                warn!(file = %path.display(), %error, "this proxy can't save how far its cell has come");
            }
        }
    }

    async fn save(&self, mark: PathBuf) -> std::io::Result<()> {
        self.watermark.save(mark.clone()).await?;
        let memory = self.memory;
        tokio::task::spawn_blocking(move || memory.save(&mark)).await?
    }

    async fn watch(self: Arc<Self>) {
        loop {
            let look = self.contact.with_node(0, async |nodes| self.look(&nodes).await);
            _ = timeout_at(Instant::now() + REQUEST_TIMEOUT, look).await;
            sleep(WATCH).await;
        }
    }

    /// Compares the cell with the watermark, and sees to the date of its history.
    async fn look(&self, nodes: &Nodes) -> Result<(), Status> {
        let before = self.watermark.get();
        let mut others = Opinions::<1>::ask(&nodes.others, Vec::new(), before.stamp);
        let first = read::<1>(nodes.chosen.clone(), Vec::new(), before.stamp).await?;
        if first.position.since.is_none() {
            history::decide(&nodes.chosen).await?;
        }
        while let Some(second) = others.next().await {
            match self.common_history(nodes, before, &first, &second).await? {
                Some(since) if since > Some(history::date_of_loss(unix_time())) => {
                    return history::bring_back(&nodes.chosen).await;
                }
                Some(_) => return Ok(()),
                None => {}
            }
        }
        Err(Status::data_loss("no other node has the same history"))
    }

    /// The start of the cell's history, if two nodes agree on it. Both were asked when the watermark was at `before`.
    async fn common_history<const N: usize>(
        &self,
        nodes: &Nodes,
        before: Progress,
        first: &Reading<N>,
        second: &Reading<N>,
    ) -> Result<Option<Option<u64>>, Status> {
        let (first, second) = (first.position, second.position);
        if first.since != second.since {
            return Ok(None);
        }
        if let Some(since) = first.since {
            // One of the two may be a snapshot of the other's damage. All three have the same log, so a loss is on each.
            if before.is_missed_by([first, second]) {
                let mut others = Opinions::<1>::ask(&nodes.others, Vec::new(), before.stamp);
                while let Some(third) = others.next().await {
                    if third.position.since.is_some() && !before.is_missed_by([third.position]) {
                        return Err(Status::data_loss("two nodes lack a write that the third has"));
                    }
                }
            }
            self.watermark.check(&nodes.chosen, before, since, [first, second]).await?;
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
        if !before.allows_writes() {
            return self.look(nodes).await.and(Err(Status::aborted("the cell had yet to be compared")));
        }
        let (drafted, uses) = (drafts.len(), self.uses(nodes, jobs).await?);
        let first = self.write(&nodes.chosen, &mut drafts, space, before.stamp).await?;
        let ledgers = drafts.keys().map(|&sender| [Range::of(keys::ledger(sender))]);
        let mut others = Opinions::ask(&nodes.others, ledgers.collect(), before.stamp);
        let mut left: Vec<_> = drafts.values().map(Some).collect();
        while left.iter().any(Option::is_some) {
            let second = others.next().await.ok_or(Status::data_loss("no other node has the write"))?;
            let Some(since) = self.common_history(nodes, before, &first, &second).await? else { continue };
            for (draft, [ledger]) in left.iter_mut().zip(&second.items) {
                let Some(draft) = draft.take_if(|draft| draft.is_in(ledger)) else { continue };
                for &job in &draft.jobs {
                    let replies = jobs[job].put().map(|put| receipt(put.1, Ok(()))).unwrap_or_default();
                    self.finish(
                        &mut jobs[job],
                        since,
                        &uses,
                        draft.account.ledger.assurance().qualify(replies),
                    );
                }
            }
        }
        // Another proxy was quicker, or this node lags or is damaged. The next node is as good in each case.
        if drafts.len() < drafted {
            Err(Status::data_loss("a ledger was not as it had been read"))
        } else {
            Ok(())
        }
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
        let found = read(client.clone(), ranges.collect(), Stamp::default()).await?.items;
        let (mut drafts, mut refusals) = (BTreeMap::new(), Vec::new());
        for (place, (job, [account, stored])) in jobs.iter_mut().zip(found).enumerate() {
            let Some((sender, fragment, claim)) = job.put().filter(|_| job.then.is_some()) else { continue };
            let draft = drafts.entry(sender).or_insert(Draft::new(client, sender, &account).await?);
            let stored = stored.found.first().map(|entry| &entry.value);
            let present = stored.or(draft.fragments.get(&fragment.number)).map(Vec::as_slice);
            if let Err(why) = draft.account.admit(fragment, claim, present, self.limits.quota) {
                let keys = [keys::ledger(sender), keys::fragment(sender, fragment.number)];
                let values = [value_at(&keys[0], &account), stored.cloned()];
                refusals.push(Refusal { job: place, replies: receipt(fragment, Err(why)), keys, values });
            } else {
                draft.fragments.insert(fragment.number, fragment.body.clone());
                draft.token_s = draft.token_s.max(job.token_s());
                let token = job.validity.filter(|token| !is_early(token));
                draft.since =
                    draft.since.max(token.map_or(history::date_of_loss(unix_time()), |it| it.since));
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
        stamp: Stamp,
    ) -> Result<Reading<1>, Status> {
        let groups: Vec<_> =
            drafts.values().map(|draft| self.groups.take(draft.token_s, draft.fragments.len())).collect();
        let steps = drafts.iter().zip(&groups).map(|((&sender, draft), &groups)| draft.txn(sender, groups));
        let countdowns = [0, 1].map(|kind| expiry::wind_up(groups.iter().map(|both| both[kind])));
        let since = drafts.values().map(|draft| draft.since).max().unwrap_or(0);
        // etcd checks its quota only for a transaction with a put at its top level, as the stamp is.
        let notes = Stamp::put(self.name).into_iter().chain([Uses::put(self.limits.memory_s, since)]);
        let rest = countdowns.into_iter().chain(notes).chain(stamp.look_for(false));
        let flags =
            [keys::FULL_QUOTA, keys::FULL_FILE_SYSTEMS].into_iter().filter(|_| space == Space::Ordinary);
        let has_space = flags.map(|flag| Compare::unchanged(flag.into(), 0));
        let txn = Txn::new(has_space.chain([stamp.is_there()]), steps.map(Operation::Txn).chain(rest));
        let answer = client.transact(txn.or_else([level()].into_iter().chain(stamp.look_for(false)))).await?;
        if !answer.succeeded {
            if Reading::<1>::from(answer).position.has(stamp) {
                return Err(Status::resource_exhausted(NO_SPACE));
            }
            self.watermark.doubt();
            return Err(Status::data_loss("the node lacks an earlier write"));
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
        let uses = self.uses(nodes, jobs).await?;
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
        let before = self.watermark.get();
        let mut others = Opinions::ask(&nodes.others, ranges(only_first), before.stamp);
        let first = read(nodes.chosen.clone(), ranges(many), before.stamp).await?;
        let mut left: Vec<_> = first.items.iter().map(Some).collect();
        let mut outcome = Ok(());
        while left.iter().any(Option::is_some) {
            let second =
                others.next().await.ok_or(Status::data_loss("no other node has the same ledgers"))?;
            let since = match self.common_history(nodes, before, &first, &second).await {
                // A cell that is too full to record its loss still hands out what it has.
                Err(status) if is_full(&status) => {
                    first.position.since.max(Some(self.watermark.get().latest_call() + 1))
                }
                Ok(None) => continue,
                outcome => outcome?.flatten(),
            };
            for ((job, ours), theirs) in jobs.iter_mut().zip(&mut left).zip(&second.items) {
                if let Some(found) = ours.take_if(|ours| agree(wanted(job).1, ours, theirs)) {
                    let replies = answer(&nodes.chosen, wanted(job), found, second_opinion).await;
                    // A proxy that knows only one node has no other copy to offer.
                    let node = (first.member != second.member).then_some(first.member as u32);
                    let replies = replies.map(|replies| name_source(node, replies));
                    outcome = replies.map(|replies| self.finish(job, since, &uses, replies)).and(outcome);
                }
            }
        }
        outcome
    }

    /// The cell's uses of `memory_s`, if any of the `jobs` is of a call that may have outlasted a ledger.
    async fn uses(&self, nodes: &Nodes, jobs: &mut [Job]) -> Result<Uses, Status> {
        let is_overdue = jobs.iter().filter_map(|job| job.validity).any(|token| token.overdue_s > 0);
        if is_overdue { self.uses.get(&nodes.chosen).await } else { Ok(Uses::default()) }
    }

    fn finish(&self, job: &mut Job, since: Option<u64>, uses: &Uses, replies: Vec<Reply>) {
        if let Some(token) = job.validity.filter(|token| job.put().is_some() && !is_early(token)) {
            self.watermark.vouch(token.since);
        }
        finish(job, |began| self.memory.of_call(began).min(uses.of_call(began)), since, replies);
    }
}

/// Says in the answer to a fetch which `node` its fragments are from.
fn name_source(node: Option<u32>, mut replies: Vec<Reply>) -> Vec<Reply> {
    if let (Some(node), [first, .., Reply::Fetched { records, .. }]) = (node, &mut replies[..]) {
        records.source = wire::mail::Source::of(node, first);
    }
    replies
}

/// What a transaction writes where its condition fails. The nodes' revisions then stay level even if they disagree, so
/// they judge later conditions alike, and their hashes can be compared.
fn level() -> Operation {
    Operation::Put(Put { key: keys::QUOTA_CHECK.into(), value: Vec::new() })
}

/// Refuses the puts for which a full cell has no space: even a repeat, since its retention can't be renewed.
///
/// It leaves the records of calls that have a ledger. Mail can't be collected safely without them, and each replaces the
/// last, so they add at most one ledger to such a call.
async fn refuse_all_but_records(client: &Client, jobs: &mut [Job]) -> Result<(), Status> {
    let ledger = |leg| Range { count_only: true, ..Range::of(keys::ledger(leg)) };
    let ranges = jobs.iter().map(|job| [ledger(job.asker), ledger(job.asker.other())]).collect();
    let found = read(client.clone(), ranges, Stamp::default()).await?.items;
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
    let grounds = refusals.iter().map(|it| it.keys.clone().map(Range::of)).collect();
    let mut others = Opinions::ask(&nodes.others, grounds, Stamp::default());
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

/// Whether a call claims to begin later. If its mail were lost now, it would be taken for a new one, and not be told.
fn is_early(token: &Validity) -> bool {
    token.since > steady_time() + SKEW_S
}

/// Answers `job` from a cell that has lost nothing `since` that time. If the cell can't say yet, a caller gets no answer.
fn finish(job: &mut Job, memory_of_call: impl Fn(u64) -> u64, since: Option<u64>, replies: Vec<Reply>) {
    let is_early = job.put().is_some() && job.validity.as_ref().is_some_and(is_early);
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
        Some(token) if token.overdue_s > memory_of_call(token.since) => Assurance::Unknown,
        _ if is_early => Assurance::OneCopy,
        _ => Assurance::Replicated,
    };
    if since.is_some() || job.validity.is_none() {
        job.finish(job.assurance(usual, since.unwrap_or(0)).qualify(replies));
    }
}

impl Draft {
    async fn new(client: &Client, sender: Leg, account: &Ranged) -> Result<Self, Status> {
        let (ledger, revision) = ledger(client, sender, account).await?;
        let waiting = account.count as u64 - u64::from(revision != 0);
        Ok(Self {
            account: Account { ledger, waiting },
            revision,
            fragments: BTreeMap::new(),
            token_s: 0,
            since: 0,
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
        let copy =
            || for_ledger.put(keys::record_copy(sender), self.account.ledger.copy_of_record().encode());
        let copy = self.fragments.contains_key(&RECORD).then(copy).into_iter().flatten();
        Txn::new(Some(unchanged), self.fragments.iter().flat_map(put).chain(ledger).chain(copy))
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
    let entries = |ledgers: &[Ranged; 2]| {
        ledgers.clone().map(|mut range| range.found.pop().map(|entry| (entry.key, entry.value)))
    };
    let has_first = fragments.found.first().is_some_and(|entry| keys::number(&entry.key) == from);
    entries(ours) == entries(theirs) && has_first == (first.count > 0)
}

async fn answer(
    client: &Client,
    (sender, from): (Leg, u64),
    [account, own, fragments]: &[Ranged; 3],
    second_opinion: bool,
) -> Result<Vec<Reply>, Status> {
    let fragment =
        |entry: &KeyValue| MessageFragment { number: keys::number(&entry.key), body: entry.value.clone() };
    let fragments: Vec<_> = fragments.found.iter().map(fragment).collect();
    let (account, own) =
        (ledger(client, sender, account).await?.0, ledger(client, sender.other(), own).await?.0);
    if !account.agrees_with(from, &fragments) && !second_opinion {
        return Err(Status::data_loss("a ledger and its fragments disagree"));
    }
    Ok(account.assurance().qualify(account.answer(from, fragments, &own)))
}

/// The sender's ledger and its revision, from a range that starts at its key.
async fn ledger(client: &Client, sender: Leg, range: &Ranged) -> Result<(Ledger, i64), Status> {
    let key = keys::ledger(sender);
    // etcd finds an entry by an index in memory, and gives the key that is on its disk, even if that is damaged.
    let is_fragment = |entry: &KeyValue| entry.key.len() > key.len() && entry.key.starts_with(&key);
    let Some(entry) = range.found.first().filter(|entry| !is_fragment(entry)) else {
        return Ok((Ledger::default(), 0));
    };
    let Some(mut ledger) = Ledger::decode(&entry.value).filter(|_| entry.key == key) else {
        warn!("a ledger is damaged on one of the cell's disks");
        return Err(Status::data_loss("a ledger is damaged"));
    };
    if ledger.has_lost_record() {
        let ranges = vec![[keys::record_copy(sender), keys::fragment(sender, RECORD)].map(Range::of)];
        for found in read(client.clone(), ranges, Stamp::default()).await?.items {
            let [copy, latest] = found.each_ref().map(|range| range.found.first());
            if copy.is_some_and(|copy| copy.mod_revision > entry.mod_revision) {
                return Err(Status::aborted("the ledger has been written again"));
            }
            let copy = copy.and_then(|copy| Ledger::decode(&copy.value)).unwrap_or_default();
            ledger.mend(copy, latest.map(|latest| &latest.value[..]));
        }
    }
    Ok((ledger, entry.mod_revision))
}

#[cfg(test)]
mod tests {
    use wire::mail::Claim;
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
            if let Ok(reading) = read::<1>(client.clone(), Vec::new(), Stamp::default()).await {
                assert_eq!(reading.position.since, Some(latest));
            }
        }
    }

    /// A cell, a client of its first node, and a proxy.
    fn cell(dir: &tempfile::TempDir) -> (JoinSet<impl Sized + use<>>, Client, Mailbox) {
        let stores = store::Config::local(dir.path());
        let addresses = stores[0].nodes.clone().map(|node| node.client);
        let client = Client::new(&endpoints(&addresses, None).unwrap()[0]);
        let proxy = Mailbox::open(&Config::etcd(addresses.into())).unwrap();
        (stores.into_iter().map(store::serve).collect(), client, proxy)
    }

    /// Tries `step` until it gives something.
    async fn insist<T>(step: impl AsyncFn() -> Option<T>) -> T {
        for _ in 0..600 {
            if let Ok(Some(outcome)) = timeout_at(Instant::now() + 2 * REQUEST_TIMEOUT, step()).await {
                return outcome;
            }
            sleep(5 * PACE).await;
        }
        panic!("the cell never answered");
    }

    #[tokio::test]
    async fn a_record_outlives_a_put_by_a_proxy_that_knows_no_records() {
        let dir = tempfile::tempdir().unwrap();
        let (_stores, client, proxy) = cell(&dir);
        let leg = Leg { call: CallId(1), party: Party::A };
        let ask = async |leg, request: Request| {
            insist(async || proxy.answer(leg, request.clone()).await.pop()).await
        };
        let overwrite = async |key: Vec<u8>, value: Vec<u8>| {
            let put = Operation::Put(Put { key, value });
            insist(async || client.transact(Txn::new(None, [put.clone()])).await.ok()).await
        };
        let (record, claim) =
            (MessageFragment { number: RECORD, body: vec![0, 1] }, Claim { stream: 7, after: 0 });
        assert_eq!(ask(leg, Request::Put(record.clone(), Some(claim))).await, record.stored());
        // That proxy takes a record for a fragment like any other.
        let mut earlier = Account::default();
        earlier.admit(&record, None, None, 1).unwrap();
        let strip = async || overwrite(keys::ledger(leg), earlier.ledger.encode()).await;
        let told = async || match ask(leg.other(), Request::fetch(1)).await {
            Reply::Fetched { records, assurance, .. } => {
                (records.theirs.map(|it| (it.version, it.body)), assurance)
            }
            other => panic!("{other:?}"),
        };
        strip().await;
        assert_eq!(told().await, (Some((1, record.body.clone())), Assurance::Replicated));
        let message = MessageFragment { number: 1 << 44, body: vec![2] };
        assert_eq!(ask(leg, Request::Put(message.clone(), Some(claim))).await, message.stored());
        assert_eq!(told().await, (Some((1, record.body.clone())), Assurance::Replicated));

        // A proxy that keeps no copy wrote a later record.
        overwrite(keys::fragment(leg, RECORD), vec![0, 2]).await;
        strip().await;
        assert_eq!(told().await, (None, Assurance::Unknown));
    }

    #[tokio::test]
    async fn a_date_in_the_future_is_not_brought_back_before_a_call_that_may_have_lost_mail() {
        let dir = tempfile::tempdir().unwrap();
        let ((_stores, client, _proxy), call) = (cell(&dir), unix_time() + 3_600);
        insist(async || history::begin_after_call(&client, call + 3_600, call).await.ok()).await;
        let since =
            async || read::<1>(client.clone(), Vec::new(), Stamp::default()).await.ok()?.position.since;
        let brought_back = insist(async || since().await.filter(|&since| since < call + 3_600)).await;
        assert_eq!(brought_back, history::date_of_loss(call));
    }

    #[tokio::test]
    async fn a_new_proxy_judges_a_call_by_the_memory_that_its_ledger_was_written_under() {
        let dir = tempfile::tempdir().unwrap();
        let stores = store::Config::local(dir.path());
        let config = Config::etcd(stores[0].nodes.clone().map(|node| node.client).into());
        let _stores: JoinSet<_> = stores.into_iter().map(store::serve).collect();
        let open = |memory_s| {
            Mailbox::open(&Config { limits: Limits { memory_s, ..config.limits }, ..config.clone() }).unwrap()
        };
        let (former, raised, leg) = (open(100), open(900), Leg { call: CallId(1), party: Party::A });
        let put = async |proxy: &Mailbox, number| {
            let request = Request::put(MessageFragment { number, body: vec![1] });
            insist(async || proxy.answer(leg, request.clone()).await.pop()).await
        };
        // The call begins after the cell has.
        put(&former, 1).await;
        put(&raised, 2).await;
        let began = unix_time();
        put(&former, 3).await;
        let told = async |since, overdue_s| {
            insist(async || {
                let (sender, replies) = tokio::sync::oneshot::channel();
                let token = Validity { since, lasts_s: 600, overdue_s };
                raised.ask(leg.other(), Some(token), Request::fetch(1), |replies| _ = sender.send(replies));
                match replies.await.ok()?.pop()? {
                    Reply::Fetched { assurance, .. } => Some(assurance),
                    other => panic!("{other:?}"),
                }
            })
            .await
        };
        assert_eq!(told(began, 100).await, Assurance::Replicated);
        assert_eq!(told(began, 101).await, Assurance::Unknown);
        assert_eq!(told(steady_time() + 60, 101).await, Assurance::Replicated);
    }

    #[tokio::test]
    async fn the_cell_keeps_the_start_of_the_latest_call_under_a_memory_whatever_the_proxys_clock() {
        let dir = tempfile::tempdir().unwrap();
        let (_stores, client, proxy) = cell(&dir);
        for (call, since, latest) in [(1, 2_000, 2_000), (2, 1_000, 2_000), (3, 3_000, 3_000)] {
            insist(async || {
                let (sender, replies) = tokio::sync::oneshot::channel();
                let (leg, token) = (
                    Leg { call: CallId(call), party: Party::A },
                    Validity { since, lasts_s: 600, overdue_s: 0 },
                );
                let request = Request::put(MessageFragment { number: 1, body: vec![1] });
                proxy.ask(leg, Some(token), request, |replies| _ = sender.send(replies));
                replies.await.ok()?.pop()
            })
            .await;
            let uses = insist(async || RecentUses::default().get(&client).await.ok()).await;
            assert!(uses.of_call(latest) < u64::MAX && uses.of_call(latest + SKEW_S + 1) == u64::MAX);
        }
    }

    async fn time_at(client: &Client, key: &[u8]) -> Option<u64> {
        String::from_utf8(client.range(Range::of(key)).await.ok()?.found.pop()?.value).ok()?.parse().ok()
    }

    /// The disputes are what three stores left behind, each while its clock was an hour slow.
    #[tokio::test]
    async fn a_dispute_is_withdrawn_once_its_clock_is_right() {
        let dir = tempfile::tempdir().unwrap();
        let (_stores, client, _proxy) = cell(&dir);
        let date = insist(async || time_at(&client, keys::HISTORY).await).await;
        for key in (0..3).map(keys::clock) {
            let put = Operation::Put(Put { key: key.clone(), value: (date - 3_600).to_string().into() });
            insist(async || client.transact(Txn::new(None, [put.clone()])).await.ok()).await;
            insist(async || time_at(&client, &key).await.filter(|&clock| clock + SKEW_S + 1 >= date)).await;
        }
    }

    #[tokio::test]
    async fn a_loss_that_the_gates_have_recorded_is_still_barred_from_going_back_before_its_calls() {
        let dir = tempfile::tempdir().unwrap();
        let ((_stores, client, _proxy), file) = (cell(&dir), dir.path().join("mark"));
        let date = insist(async || time_at(&client, keys::HISTORY).await).await;
        // The mark is of another cell, which acknowledged a call's mail shortly before this one was founded.
        let call = date - 60;
        crate::note::update(&file, [call - 60, 50, call, 1, 7, 40, call]).unwrap();
        let mark = Watermark::load(Some(&file));
        insist(async || {
            let position = read::<1>(client.clone(), Vec::new(), mark.get().stamp).await.ok()?.position;
            mark.check(&client, mark.get(), position.since?, [position; 2]).await.ok()
        })
        .await;
        assert_eq!(insist(async || client.range(Range::of(keys::lost_call(call))).await.ok()).await.count, 1);
    }

    #[tokio::test]
    async fn a_cell_that_is_too_full_to_record_a_loss_hands_out_its_mail_and_says_so() {
        let dir = tempfile::tempdir().unwrap();
        let (stores, file) = (store::Config::local(dir.path()), dir.path().join("mark"));
        let addresses = stores[0].nodes.clone().map(|node| node.client);
        let _stores: JoinSet<_> = stores.into_iter().map(store::serve).collect();
        let client = Client::new(&endpoints(&addresses, None).unwrap()[0]);
        let config = Config::etcd(addresses.into());
        let proxy = Mailbox::open(&config).unwrap();
        let (leg, message) =
            (Leg { call: CallId(1), party: Party::A }, MessageFragment { number: 1, body: vec![1] });
        insist(async || proxy.answer(leg, Request::put(message.clone())).await.pop()).await;
        let member = insist(async || client.status().await.ok()).await.header.member;
        // The stores lift the alarm every 2 s, and a try counts only if it has lasted.
        let replies = insist(async || {
            let since = time_at(&client, keys::HISTORY).await?;
            crate::note::update(&file, [since, 50, since, 1, 7, 40, since]).unwrap();
            let raise = proto::AlarmRequest { action: 1, member, kind: proto::Alarm::NO_SPACE };
            client.alarm(raise).await.ok()?;
            let (proxy, (sender, replies)) = (
                Mailbox::open_remembering(&config, Some(file.clone())).unwrap(),
                tokio::sync::oneshot::channel(),
            );
            let token = Validity { since, lasts_s: 600, overdue_s: 0 };
            proxy.ask(leg.other(), Some(token), Request::fetch(1), |replies| _ = sender.send(replies));
            let replies = replies.await.ok().filter(|replies| !replies.is_empty())?;
            (time_at(&client, keys::HISTORY).await? == since).then_some(replies)
        })
        .await;
        assert!(matches!(
            replies[..],
            [_, Reply::Fetched { found: true, assurance: Assurance::Unknown, .. }]
        ));
    }

    #[tokio::test]
    async fn an_age_that_no_gate_keeps_up_moves_no_date() {
        let dir = tempfile::tempdir().unwrap();
        let (_stores, client, proxy) = cell(&dir);
        drop(proxy);
        let date = insist(async || time_at(&client, keys::HISTORY).await).await - 3_600;
        let puts = [put_time(keys::HISTORY, date), put_time(keys::HISTORY_AGE, 1)];
        // The founders keep it up until they find that it has been checked.
        insist(async || {
            client.transact(Txn::new(None, puts.clone())).await.ok()?;
            let stands = history::check_age(&client, date).await.ok()?;
            if !stands {
                sleep(REQUEST_TIMEOUT / 3).await;
            }
            stands.then_some(())
        })
        .await;
    }

    /// So is a cell of `84367a9` left by the first store that is upgraded.
    #[tokio::test]
    async fn no_age_moves_a_history_that_was_never_dated() {
        let dir = tempfile::tempdir().unwrap();
        let (_stores, client, proxy) = cell(&dir);
        drop(proxy);
        insist(async || time_at(&client, keys::HISTORY).await).await;
        let puts = [keys::HISTORY, keys::HISTORY_COPY, keys::HISTORY_AGE].map(|key| put_time(key, 0));
        insist(async || client.transact(Txn::new(None, puts.clone())).await.ok()).await;
        let _ageing = JoinSet::from_iter([history::keep_age(client.clone(), Instant::now())]);
        assert!(insist(async || history::check_age(&client, 0).await.ok()).await);
    }

    fn put_time(key: &[u8], time: u64) -> Operation {
        Operation::Put(Put { key: key.into(), value: time.to_string().into() })
    }

    #[tokio::test]
    async fn a_date_that_differs_from_its_copy_is_not_believed() {
        let dir = tempfile::tempdir().unwrap();
        let (_stores, client, _proxy) = cell(&dir);
        let date = insist(async || time_at(&client, keys::HISTORY_COPY).await).await;
        insist(async || {
            client.transact(Txn::new(None, [put_time(keys::HISTORY_COPY, date ^ 1)])).await.ok()?;
            history::check_age(&client, date).await.err().filter(|status| status.code() == Code::DataLoss)
        })
        .await;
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
