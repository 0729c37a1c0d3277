//! The mailbox in a cell of etcd nodes, which several proxies write to at once.
//!
//! A batch of puts takes two requests. The first reads each sender's account from the nearest node. The second writes
//! each sender's fragments and ledger, if that ledger is still the one that was read. Every put rewrites the ledger, so
//! this one compare-and-swap covers write-if-absent, the quota and stale reads.
//!
//! etcd does not notice when a bit of its database flips. So whatever looks wrong on one node is read from the next.

mod client;
mod contact;
mod leases;
pub mod proto;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

pub use client::{Client, endpoints, url};
use contact::Contact;
use leases::Leases;
use proto::{Compare, KeyValue, Operation, Put, Range, Ranged, Txn};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};
use tonic::transport::Endpoint;
use tonic::{Code, Status};
use tracing::{debug, warn};
use wire::Leg;
use wire::mail::{FETCH_LIMIT, MessageFragment, Rejection, Request};

use crate::job::Job;
use crate::rules::{Account, Ledger, receipt};
use crate::{Limits, keys};

/// Worker tasks in one proxy, each with one batch in flight. With 60 ms to commit, they store 8,000 fragments a second.
pub const WORKERS: usize = 8;
/// Most requests in a batch. A put takes two operations, and etcd allows 128 in a transaction.
const BATCH: usize = 60;
/// Most fetches in one transaction: each takes three of its 128 operations.
const FETCHES_AT_ONCE: usize = 42;
/// Least interval between a worker's batches, unless they are full: etcd's cost is mostly per request.
const PACE: Duration = Duration::from_millis(20);
/// Least timeout of an attempt, even if its jobs' deadlines are sooner. Behind a long queue all deadlines are near, and
/// etcd would otherwise do the work of every batch while none was acknowledged.
const FAIR_CHANCE: Duration = Duration::from_secs(1);

/// Serves `queues`, with one worker task for each.
pub async fn serve(endpoints: Vec<Endpoint>, limits: Limits, queues: Vec<mpsc::Receiver<Job>>) {
    let proxy = Arc::new(Proxy {
        contact: Contact::new(&endpoints),
        fragment_leases: Leases::for_fragments(limits),
        ledger_leases: Leases::for_ledgers(limits),
        quota: limits.quota,
    });
    for queue in queues {
        tokio::spawn(proxy.clone().worker(queue));
    }
}

struct Proxy {
    contact: Contact,
    fragment_leases: Leases,
    ledger_leases: Leases,
    quota: u64,
}

/// The writes that one batch plans for one sender.
struct Draft {
    account: Account,
    /// When the ledger was last written, or 0.
    revision: i64,
    fragments: BTreeMap<u64, Vec<u8>>,
    /// The jobs that wait for this write: each one's index in the batch, and whether its fragment was already stored.
    jobs: Vec<(usize, bool)>,
}

impl Proxy {
    async fn worker(self: Arc<Self>, mut queue: mpsc::Receiver<Job>) {
        let mut batch = Vec::new();
        while queue.recv_many(&mut batch, BATCH).await > 0 {
            let next = Instant::now() + PACE;
            let (puts, fetches): (_, Vec<_>) = batch.drain(..).partition(|job| job.put().is_some());
            let (nearest, farther) = fetches.into_iter().partition(|job| job.copy() == 0);
            tokio::join!(self.persevere(puts), self.persevere(nearest), self.persevere(farther));
            if queue.len() < BATCH {
                sleep_until(next).await;
            }
        }
    }

    /// Retries `jobs`, all puts or all fetches, until each is answered or has timed out. Both are idempotent.
    async fn persevere(&self, mut jobs: Vec<Job>) {
        let mut doubts = 0;
        loop {
            jobs.retain(Job::is_open);
            let Some(due) = jobs.iter().map(|job| job.due).max() else { return };
            let due = due.max(Instant::now() + FAIR_CHANCE);
            let jobs = &mut jobs[..];
            let attempt = self.contact.with_node(jobs[0].copy() + doubts, |client| async move {
                if jobs[0].put().is_some() {
                    self.store(&client, jobs).await
                } else {
                    fetch(&client, jobs, doubts > 0).await
                }
            });
            if let Ok(Some(Err(status))) = timeout_at(due, attempt).await {
                debug!(%status, "etcd refused a batch");
                doubts += usize::from(status.code() == Code::DataLoss);
                if status.code() == Code::NotFound {
                    self.fragment_leases.forget().await;
                    self.ledger_leases.forget().await;
                }
                sleep(PACE).await;
            }
        }
    }

    /// Stores a batch of puts. If another proxy has meanwhile written a sender's ledger, that sender's jobs stay open.
    async fn store(&self, client: &Client, jobs: &mut [Job]) -> Result<(), Status> {
        let drafts = self.draft(client, jobs).await?;
        if drafts.is_empty() {
            return Ok(());
        }
        let mut settle = |job: usize, verdict| {
            let replies = jobs[job].put().map(|(_, fragment, _)| receipt(fragment, verdict));
            jobs[job].finish(replies.unwrap_or_default());
        };
        match self.write(client, &drafts).await {
            Ok(written) => {
                let written = drafts.values().zip(written).filter(|&(_, written)| written);
                written.flat_map(|(draft, _)| &draft.jobs).for_each(|&(job, _)| settle(job, Ok(())));
            }
            Err(status) if status.message().contains("database space exceeded") => {
                for &(job, present) in drafts.values().flat_map(|draft| &draft.jobs) {
                    settle(job, if present { Ok(()) } else { Err(Rejection::DiskFull) });
                }
            }
            Err(status) => return Err(status),
        }
        Ok(())
    }

    /// Reads the senders' accounts, answers the puts that the rules refuse, and drafts the others.
    async fn draft(&self, client: &Client, jobs: &mut [Job]) -> Result<BTreeMap<Leg, Draft>, Status> {
        let ranges = jobs.iter().filter_map(Job::put).map(|(sender, fragment, _)| {
            let account =
                Range { key: keys::ledger(sender), end: keys::end(sender), limit: 1, serializable: true };
            [
                account,
                Range {
                    key: keys::fragment(sender, fragment.number),
                    serializable: true,
                    ..Range::default()
                },
            ]
        });
        let found = read(client, ranges.collect()).await?;
        let mut drafts = BTreeMap::new();
        for (place, (job, [account, stored])) in jobs.iter_mut().zip(found).enumerate() {
            let Some((sender, fragment, claim)) = job.put() else { continue };
            let draft = drafts.entry(sender).or_insert(Draft::new(sender, &account)?);
            let stored = stored.found.first().map(|entry| &entry.value);
            let present = stored.or(draft.fragments.get(&fragment.number)).map(Vec::as_slice);
            if let Err(why) = draft.account.admit(fragment, claim, present, self.quota) {
                job.finish(receipt(fragment, Err(why)));
            } else {
                draft.fragments.insert(fragment.number, fragment.body.clone());
                draft.jobs.push((place, stored.is_some()));
            }
        }
        drafts.retain(|_, draft| !draft.jobs.is_empty());
        Ok(drafts)
    }

    /// Writes the drafts, and returns for each whether it is now on a quorum of disks.
    async fn write(&self, client: &Client, drafts: &BTreeMap<Leg, Draft>) -> Result<Vec<bool>, Status> {
        let fragments = drafts.values().map(|draft| draft.fragments.len()).sum();
        let (short, long) = tokio::try_join!(
            self.fragment_leases.take(client, fragments),
            self.ledger_leases.take(client, drafts.len())
        )?;
        let steps =
            drafts.iter().map(|(&sender, draft)| Operation::Txn(draft.txn(sender, short.id, long.id)));
        // etcd checks its quota only for a transaction with a put at its top level, and ours are all nested.
        let quota_check = Put { key: keys::QUOTA_CHECK.into(), value: Vec::new(), lease: short.id };
        let answer = client.transact(Txn::new(None, steps.chain([Operation::Put(quota_check)]))).await?;
        let fresh = short.is_fresh() && long.is_fresh();
        Ok(answer
            .outcomes
            .into_iter()
            .take(drafts.len())
            .map(|step| fresh && step.txn.is_some_and(|txn| txn.succeeded))
            .collect())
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
            jobs: Vec::new(),
        })
    }

    fn txn(&self, sender: Leg, fragment_lease: i64, ledger_lease: i64) -> Txn {
        let ledger =
            Put { key: keys::ledger(sender), value: self.account.ledger.encode(), lease: ledger_lease };
        let fragments = self.fragments.iter().map(|(&number, body)| Put {
            key: keys::fragment(sender, number),
            value: body.clone(),
            lease: fragment_lease,
        });
        let unchanged = Compare::unchanged(keys::ledger(sender), self.revision);
        Txn::new(Some(unchanged), fragments.chain([ledger]).map(Operation::Put))
    }
}

/// Answers fetches with one linearizable read, so that each ledger is consistent with its fragments.
///
/// A fragment whose key is corrupt looks as if it had expired. So a mismatch is an error, unless this read is already
/// the `second_opinion`.
async fn fetch(client: &Client, jobs: &mut [Job], second_opinion: bool) -> Result<(), Status> {
    let wanted = |job: &Job| match job.request {
        Request::Fetch { from, .. } => (job.asker.other(), from),
        Request::Put(..) => unreachable!("puts and fetches are batched apart"),
    };
    let ranges = jobs.iter().take(FETCHES_AT_ONCE).map(wanted).map(|(sender, from)| {
        let (key, end, limit) = (keys::fragment(sender, from), keys::end(sender), FETCH_LIMIT as i64);
        let [account, own] =
            [sender, sender.other()].map(|leg| Range { key: keys::ledger(leg), ..Range::default() });
        [account, own, Range { key, end, limit, serializable: false }]
    });
    let found = read(client, ranges.collect()).await?;
    let answer = |job: &Job, [account, own, fragments]: [Ranged; 3]| {
        let (sender, from) = wanted(job);
        let fragment =
            |entry: KeyValue| MessageFragment { number: keys::number(&entry.key), body: entry.value };
        let fragments: Vec<_> = fragments.found.into_iter().map(fragment).collect();
        let (account, own) = (ledger(sender, &account)?.0, ledger(job.asker, &own)?.0);
        if !account.agrees_with(from, &fragments) && !second_opinion {
            return Err(Status::data_loss("a ledger and its fragments disagree"));
        }
        Ok(account.answer(from, fragments, &own))
    };
    let mut outcome = Ok(());
    for (job, found) in jobs.iter_mut().zip(found) {
        outcome = answer(job, found).map(|replies| job.finish(replies)).and(outcome);
    }
    outcome
}

/// Reads a few ranges for each job, all at one revision.
async fn read<const N: usize>(client: &Client, ranges: Vec<[Range; N]>) -> Result<Vec<[Ranged; N]>, Status> {
    let answer = client.transact(Txn::new(None, ranges.into_iter().flatten().map(Operation::Range))).await?;
    let mut found = answer.outcomes.into_iter().map_while(|outcome| outcome.range);
    Ok(std::iter::from_fn(|| found.by_ref().take(N).collect::<Vec<_>>().try_into().ok()).collect())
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
