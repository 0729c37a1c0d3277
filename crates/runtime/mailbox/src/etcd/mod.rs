//! The mailbox in a cell of etcd nodes, which several proxies write to at once.
//!
//! A batch of puts takes three steps. The first reads each sender's account from the nearest node. The second writes
//! each sender's fragments and ledger, if that ledger is still the one that was read. Every put rewrites the ledger, so
//! this one compare-and-swap covers write-if-absent, the quota and stale reads. The third has another node
//! `confirm` the write, as one must each fetch. What is not confirmed is done again on the next node.

pub mod audit;
pub mod check;
mod client;
mod confirm;
mod contact;
pub mod expiry;
pub mod history;
mod memory;
pub mod proto;
#[cfg(test)]
mod tests;
mod watching;
pub mod watermark;

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;

pub use client::{Client, endpoints, url};
use confirm::{Opinions, Reading, read};
use contact::{Contact, Nodes};
pub use contact::{Terms, watch_for_hangs};
use expiry::{Group, Groups};
use history::{History, Recorded, SKEW_S};
use memory::{Memory, RecentUses, Uses};
use proto::{Compare, KeyValue, Operation, Put, Range, Ranged, Txn};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};
use tonic::transport::Endpoint;
use tonic::{Code, Status};
use tracing::{debug, warn};
use watermark::{Stamp, Watermark};
use wire::Leg;
use wire::mail::{Assurance, FETCH_LIMIT, MessageFragment, RECORD, Rejection, Reply, Request, Validity};

use crate::job::Job;
use crate::rules::{Account, Ledger, receipt};
use crate::{Limits, Role, keys, unix_time};

/// Worker tasks in one proxy, each with one batch in flight. With 60 ms to commit, they store 8,000 fragments a second.
pub const WORKERS: usize = 8;
/// Most requests in a batch. A put takes two operations, and etcd allows 128 in a transaction: 56 puts of one sender make 125.
const BATCH: usize = 56;
/// Most fetches in one transaction: each takes three of its 128 operations, and the cell's position takes five.
const FETCHES_AT_ONCE: usize = 41;
/// Least interval between a worker's batches, unless they are full: etcd's cost is mostly per request.
const PACE: Duration = Duration::from_millis(20);
/// Least timeout of an attempt, even if its jobs' deadlines are sooner. Behind a long queue all deadlines are near, and
/// etcd would otherwise do the work of every batch while none was acknowledged.
const FAIR_CHANCE: Duration = Duration::from_secs(1);

/// Serves `queues`, with one worker task for each.
pub async fn serve(
    endpoints: Vec<Endpoint>,
    limits: Limits,
    role: watch::Receiver<Role>,
    (terms, history): (watch::Sender<Terms>, watch::Sender<Option<History>>),
    queues: Vec<mpsc::Receiver<Job>>,
) {
    let mark = role.borrow().mark.clone();
    let proxy = Arc::new(Proxy {
        contact: Contact::new(&endpoints, terms),
        groups: Groups::new(limits),
        watermark: Watermark::load(mark.as_deref()),
        memory: Memory::load(mark.as_deref(), limits.memory_s, unix_time()),
        uses: RecentUses::default(),
        name: rand::random(),
        limits,
        role,
        history,
        open_check: Mutex::default(),
    });
    tokio::spawn(proxy.clone().watch());
    tokio::spawn(proxy.clone().remember());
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
    role: watch::Receiver<Role>,
    /// Publishes what the cell has recorded.
    history: watch::Sender<Option<History>>,
    /// The last check that it has seen open, and since when.
    open_check: Mutex<Option<(u64, Instant)>>,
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
            let Some(recorded) = self.compare(nodes, before, &first, &second).await? else { continue };
            for (draft, [ledger]) in left.iter_mut().zip(&second.items) {
                let Some(draft) = draft.take_if(|draft| draft.is_in(ledger)) else { continue };
                for &job in &draft.jobs {
                    let replies = jobs[job].put().map(|put| receipt(put.1, Ok(()))).unwrap_or_default();
                    self.finish(
                        &mut jobs[job],
                        recorded,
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
                let token = job.validity.filter(|token| token.since != Validity::UNDATED);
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
            let Some(recorded) = self.compare(nodes, before, &first, &second).await? else { continue };
            for ((job, ours), theirs) in jobs.iter_mut().zip(&mut left).zip(&second.items) {
                if let Some(found) = ours.take_if(|ours| agree(wanted(job).1, ours, theirs)) {
                    let replies = answer(&nodes.chosen, wanted(job), found, second_opinion).await;
                    // A proxy that knows only one node has no other copy to offer.
                    let node = (first.member != second.member).then_some(first.member as u32);
                    let replies = replies.map(|replies| name_source(node, replies));
                    outcome = replies.map(|replies| self.finish(job, recorded, &uses, replies)).and(outcome);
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

    /// Answers `job`, and says how far that can be relied on. A caller gets no answer from a cell that has no history yet.
    fn finish(&self, job: &mut Job, recorded: Recorded, uses: &Uses, replies: Vec<Reply>) {
        let Some(token) = job.validity else { return job.finish(replies) };
        let Recorded::History(history) = recorded else { return };
        // A ledger of this call may have expired by now, and left no trace. The retention is slack for the edge's clock.
        let is_overdue = token.overdue_s > self.memory.of_call(token.since).min(uses.of_call(token.since));
        let assurance = if is_overdue || !history.is_complete_for(job.numbering, token.since) {
            Assurance::Unknown
        } else if token.since == Validity::UNDATED {
            job.tally.undated.fetch_add(1, Relaxed);
            Assurance::OneCopy
        } else {
            Assurance::Replicated
        };
        job.finish(assurance.qualify(replies));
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

/// How etcd says that it is at its own quota.
const NO_SPACE: &str = "database space exceeded";

fn is_full(status: &Status) -> bool {
    status.message().contains(NO_SPACE)
}

fn value_at(key: &[u8], range: &Ranged) -> Option<Vec<u8>> {
    range.found.first().filter(|entry| entry.key == key).map(|entry| entry.value.clone())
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
