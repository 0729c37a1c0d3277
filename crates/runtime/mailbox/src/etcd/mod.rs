//! The mailbox in a cell of etcd nodes, which several proxies write to at once.
//!
//! Requests wait in a `queue`, and leave it in batches for `storing` or `fetching`. Another node must `confirm` each
//! answer. What is not confirmed is done again on the next node.
//!
//! The stores delete what is no longer owed: fragments by `expiry`, and ledgers in a `sweep`.

pub mod access;
pub mod audit;
pub mod check;
mod client;
mod clock;
mod collected;
mod confirm;
mod contact;
pub mod expiry;
mod fetching;
pub(crate) mod guard;
pub mod history;
pub mod kept;
pub mod lifetimes;
mod memory;
mod packing;
pub mod proto;
mod queue;
pub mod shelf;
mod sight;
mod storing;
pub mod sweep;
mod task;
#[cfg(test)]
mod tests;
mod watching;
pub mod watermark;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

pub use client::{Client, Endpoint, endpoints, url};
use contact::{Contact, Nodes};
pub use contact::{Probe, Terms};
use expiry::Groups;
use history::{Recorded, SKEW_S};
use memory::{Memory, RecentUses, Uses};
use proto::{Operation, Put};
use queue::{Batch, PACE, Queue};
pub use sight::Sight;
use task::Task;
use tokio::sync::{Semaphore, SemaphorePermit, mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};
use tonic::{Code, Status};
use tracing::debug;
use watermark::Watermark;
use wire::mail::{Assurance, Reply, Validity};

use crate::job::Job;
use crate::{Limits, Role, Tls, keys, unix_time};

/// Least timeout of an attempt, even if its jobs' deadlines are sooner. Behind a long queue all deadlines are near, and
/// etcd would otherwise do the work of every batch while none was acknowledged.
const FAIR_CHANCE: Duration = Duration::from_secs(1);
/// The rest after a batch that a cell has failed while it is down.
const AFTER_A_TRIAL: Duration = Duration::from_millis(100);

/// Serves `jobs`, until their sender has gone.
pub async fn serve(
    (endpoints, tls): (Vec<Endpoint>, Option<Tls>),
    limits: Limits,
    role: watch::Receiver<Role>,
    (terms, sight): (watch::Sender<Terms>, watch::Sender<Sight>),
    jobs: mpsc::Receiver<Job>,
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
        sight,
        trial: Semaphore::new(1),
        open_check: Mutex::default(),
        voters: AtomicUsize::new(0),
    });
    tokio::spawn(proxy.clone().watch());
    tokio::spawn(proxy.clone().remember());
    if let Some(tls) = tls {
        tokio::spawn(access::announce(tls, proxy.contact.clone(), proxy.role.clone()));
    }
    proxy.dispatch(jobs).await;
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
    sight: watch::Sender<Sight>,
    /// Held by the one batch that is tried while the cell is down.
    trial: Semaphore,
    open_check: Mutex<check::Wait>,
    /// How many proxies the cell had when it last answered callers.
    voters: AtomicUsize,
}

impl Proxy {
    async fn dispatch(self: Arc<Self>, mut jobs: mpsc::Receiver<Job>) {
        let (mut queue, mut in_flight) = (Queue::default(), JoinSet::new());
        loop {
            while let Ok(job) = jobs.try_recv() {
                queue.push(Task::new(job));
            }
            queue.distance = self.contact.distance();
            while let Some(batch) = queue.poll_batch(Instant::now()) {
                in_flight.spawn(self.clone().try_batch(batch));
            }
            let due = queue.next_due();
            tokio::select! {
                job = jobs.recv() => match job {
                    Some(job) => queue.push(Task::new(job)),
                    None => return,
                },
                Some(Ok(batch)) = in_flight.join_next() => queue.handle_tried(batch),
                () = sleep_until(due.unwrap_or_else(Instant::now)), if due.is_some() => {}
            }
        }
    }

    async fn try_batch(self: Arc<Self>, mut batch: Batch) -> Batch {
        // Puts stay together, so that this proxy never races itself for a ledger.
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for task in batch.tasks.drain(..) {
            let group = task.job.put().is_none().then_some((task.copy() % 3, task.doubts > 0));
            groups.entry(group).or_default().push(task);
        }
        let attempts: JoinSet<_> = groups.into_values().map(|tasks| self.clone().attempt(tasks)).collect();
        batch.tasks.extend(attempts.join_all().await.into_iter().flatten());
        batch
    }

    /// Tries `tasks` once, and returns them. They are all puts or all fetches, and both are idempotent.
    async fn attempt(self: Arc<Self>, mut tasks: Vec<Task>) -> Vec<Task> {
        let due = tasks.iter().map(|task| task.job.due).fold(Instant::now() + FAIR_CHANCE, Instant::max);
        let (copy, are_puts) = (tasks[0].copy(), tasks[0].job.put().is_some());
        let work = self.contact.with_node(copy, async |nodes| match are_puts {
            true => self.store(&nodes, &mut tasks).await,
            false => self.fetch(&nodes, &mut tasks).await,
        });
        let attempt = async {
            let trial = self.wait_for_turn().await;
            let outcome = work.await;
            if trial.is_some() && matches!(outcome, Some(Err(_))) {
                sleep(AFTER_A_TRIAL).await;
            }
            outcome
        };
        if let Ok(Some(Err(status))) = timeout_at(due, attempt).await {
            debug!(%status, "etcd refused a batch");
            let is_doubt = status.code() == Code::DataLoss;
            // After a snapshot, a node may answer reads and yet refuse every write until another node has taken one.
            if are_puts {
                tasks.iter_mut().for_each(|task| task.doubts = copy + 1);
            } else if is_doubt {
                tasks.iter_mut().for_each(|task| task.doubts += 1);
            }
            if !is_doubt {
                sleep(PACE).await;
            }
        }
        tasks
    }

    /// A circuit breaker: a cell that is down gets one batch at a time. The retries of them all would keep it from starting.
    async fn wait_for_turn(&self) -> Option<SemaphorePermit<'_>> {
        let mut sight = self.sight.subscribe();
        tokio::select! {
            biased;
            _ = sight.wait_for(|sight| !sight.is_down()) => None,
            trial = self.trial.acquire() => trial.ok(),
        }
    }

    /// The cell's uses of `memory_s`, if any of the `tasks` is of a call that may have outlasted a ledger.
    async fn uses(&self, nodes: &Nodes, tasks: &mut [Task]) -> Result<Uses, Status> {
        let is_overdue = tasks.iter().filter_map(|task| task.job.validity).any(|token| token.overdue_s > 0);
        if is_overdue { self.uses.get(nodes).await } else { Ok(Uses::default()) }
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

/// What a transaction writes where its condition fails. The nodes' revisions then stay level even if they disagree, so
/// they judge later conditions alike, and their hashes can be compared.
pub fn level() -> Operation {
    Operation::Put(Put { key: keys::QUOTA_CHECK.into(), value: Vec::new() })
}

/// How etcd says that it is at its own quota.
const NO_SPACE: &str = "database space exceeded";

pub fn is_full(status: &Status) -> bool {
    status.message().contains(NO_SPACE)
}
