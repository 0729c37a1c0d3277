//! A batch of puts, in three steps.
//!
//! The first reads each sender's account from the nearest node. The second writes each sender's fragments and ledger, if
//! that ledger is still the one that was read. Every put rewrites the ledger, so this one compare-and-swap covers
//! write-if-absent, the quota and stale reads. The third has another node [confirm](super::confirm) the write.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use tonic::Status;
use wire::Leg;
use wire::mail::{MessageFragment, RECORD, Rejection, Reply, Validity};

use super::confirm::{Opinions, Reading, read};
use super::contact::Nodes;
use super::expiry::{self, Group};
use super::kept::Kept;
use super::lifetimes::Lifetimes;
use super::memory::Uses;
use super::proto::{Compare, KeyValue, Operation, Put, Range, Ranged, Txn};
use super::task::{Holds, Task};
use super::watermark::Stamp;
use super::{Client, NO_SPACE, Proxy, history, is_full, level};
use crate::job::{Job, Posting};
use crate::rules::{Account, receipt};
use crate::{Limits, keys, unix_time};

/// Most puts whose calls are looked for in one transaction, at three operations each.
const CALLS_AT_ONCE: usize = 40;

/// The sender's ledger, the count of its fragments, the fragment with the put's number, and the call's shelf.
type Found = [Ranged; 4];

/// The writes that one batch plans for one sender.
struct Draft {
    kept: Kept,
    /// When the ledger was last written, or 0. The same of its shelf, if that was read.
    revision: i64,
    shelf_revision: Option<i64>,
    fragments: BTreeMap<u64, Vec<u8>>,
    /// How many of those are not there yet.
    added: u64,
    /// Whether one of them was stored before, perhaps for longer.
    has_repeat: bool,
    /// The longest lifetime of its tasks' tokens.
    token_s: u64,
    /// When its call began, at the latest.
    since: u64,
    /// The tasks that wait for this write, by their index in the batch.
    tasks: Vec<usize>,
}

/// Which space a write may use.
#[derive(Clone, Copy, PartialEq)]
enum Space {
    Ordinary,
    /// Also what a full cell keeps for records.
    Reserved,
}

/// A put that one node's database would refuse, and what that has.
struct Refusal {
    task: usize,
    replies: Vec<Reply>,
    grounds: Found,
}

impl Proxy {
    /// If another proxy has meanwhile written a sender's ledger, that sender's tasks stay open.
    pub(super) async fn store(&self, nodes: &Nodes, tasks: &mut [Task]) -> Result<(), Status> {
        let mut outcome = self.try_to_store(nodes, tasks, Space::Ordinary).await;
        if outcome.as_ref().is_err_and(is_full) {
            for some in tasks.chunks_mut(CALLS_AT_ONCE) {
                refuse_all_but_records(&nodes.chosen, some).await?;
            }
            outcome = self.try_to_store(nodes, tasks, Space::Reserved).await;
        }
        if outcome.as_ref().is_err_and(is_full) {
            tasks.iter_mut().for_each(|task| refuse_for_space(&mut task.job));
            return Ok(());
        }
        outcome
    }

    async fn try_to_store(&self, nodes: &Nodes, tasks: &mut [Task], space: Space) -> Result<(), Status> {
        let (drafts, refusals) = self.draft(&nodes.chosen, tasks).await?;
        let refused = refuse(nodes, tasks, refusals).await;
        self.commit(nodes, tasks, drafts, space).await.and(refused)
    }

    /// Reads the senders' accounts, and drafts the puts that the rules do not refuse.
    async fn draft(
        &self,
        client: &Client,
        tasks: &mut [Task],
    ) -> Result<(BTreeMap<Leg, Draft>, Vec<Refusal>), Status> {
        let ranges = tasks.iter().map(|task| ranges(task, Range::local)).collect();
        let found = read(client.clone(), ranges, Stamp::default()).await?.items;
        let (mut drafts, mut refusals) = (BTreeMap::new(), Vec::new());
        for (place, (task, found)) in tasks.iter_mut().zip(found).enumerate() {
            let (shelf, job) = (task.with_shelf(&found[3]), &mut task.job);
            let draft = match drafts.entry(job.asker) {
                _ if job.then.is_none() => continue,
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => match Draft::new(client, job.asker, &found[0], shelf).await? {
                    Some(draft) => entry.insert(draft),
                    None => continue,
                },
            };
            let put = job.put().expect("puts and fetches are batched apart");
            let had_mail = draft.kept.has_mail();
            if let Err(why) = draft.admit(put, &found, job.quota(self.limits)) {
                refusals.push(Refusal { task: place, replies: receipt(put.1, Err(why)), grounds: found });
                continue;
            }
            let has_mail = draft.kept.has_mail();
            draft.token_s = draft.token_s.max(if has_mail { job.mail_s(self.limits) } else { job.token_s() });
            draft.kept.outlast(self.limits, draft.token_s, had_mail);
            draft.kept.may_pack = true;
            let token = job.validity.filter(|token| token.since != Validity::UNDATED);
            draft.since = draft.since.max(token.map_or(history::date_of_loss(unix_time()), |it| it.since));
            draft.tasks.push(place);
        }
        drafts.retain(|_, draft| !draft.tasks.is_empty());
        Ok((drafts, refusals))
    }

    /// Writes the drafts, and answers the tasks of those that another node has too.
    async fn commit(
        &self,
        nodes: &Nodes,
        tasks: &mut [Task],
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
        let (drafted, uses) = (drafts.len(), self.uses(nodes, tasks).await?);
        let first = self.write(&nodes.chosen, &mut drafts, space, before.stamp).await?;
        let ledgers = drafts.keys().map(|&sender| [Some(Range::of(keys::ledger(sender)))]);
        let mut others = Opinions::ask(&nodes.others, ledgers.collect(), before.stamp);
        let mut left: Vec<_> = drafts.iter().map(Some).collect();
        while left.iter().any(Option::is_some) {
            let second = others.next().await.ok_or(Status::data_loss("no other node has the write"))?;
            let Some(recorded) = self.compare(nodes, before, &first, &second).await? else { continue };
            for (draft, [ledger]) in left.iter_mut().zip(&second.items) {
                let Some((sender, draft)) = draft.take_if(|(sender, it)| it.is_in(**sender, ledger)) else {
                    continue;
                };
                for &place in &draft.tasks {
                    let Task { job, found, .. } = &mut tasks[place];
                    found[sender.party as usize] = Some(Holds::of(&draft.kept, ledger, 1));
                    let replies = job.put().map(|put| receipt(put.1, Ok(()))).unwrap_or_default();
                    self.finish(job, recorded, &uses, draft.kept.assurance().qualify(replies));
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

    /// Writes the drafts, and keeps those that this node says are now on a quorum of disks.
    async fn write(
        &self,
        client: &Client,
        drafts: &mut BTreeMap<Leg, Draft>,
        space: Space,
        stamp: Stamp,
    ) -> Result<Reading<1>, Status> {
        let group = |it: &Draft| {
            (!it.fragments.is_empty()).then(|| self.groups.take(it.extra_s(self.limits), it.fragments.len()))
        };
        let groups: Vec<_> = drafts.values().map(group).collect();
        let steps = drafts.iter().zip(&groups).map(|((&sender, draft), &group)| draft.txn(sender, group));
        let countdowns = expiry::wind_up(groups.iter().flatten().copied());
        let since = drafts.values().map(|draft| draft.since).max().unwrap_or(0);
        // etcd checks its quota only for a transaction with a put at its top level, as the stamp is.
        let notes = Stamp::put(self.name).into_iter().chain([Uses::put(self.limits.memory_s, since)]);
        let rest = [countdowns].into_iter().chain(notes).chain(stamp.look_for(false));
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
}

/// What is read for a put, each by a `range` of its key.
fn ranges(task: &Task, range: fn(Vec<u8>) -> Range) -> [Option<Range>; 4] {
    let (sender, fragment) = (task.job.asker, task.job.put().filter(|_| !task.job.is_record()));
    let all =
        |_| Range { end: keys::end(sender), count_only: true, ..range(keys::fragment(sender, RECORD + 1)) };
    [
        Some(range(keys::ledger(sender))),
        fragment.map(all),
        fragment.map(|(_, it, _)| range(keys::fragment(sender, it.number))),
        task.with_shelf(sender.call).map(|call| range(keys::shelf(call))),
    ]
}

/// Refuses the puts for which a full cell has no space: even a repeat, since its retention can't be renewed.
///
/// It leaves the records of calls that have a ledger. Mail can't be collected safely without them, and each replaces the
/// last, so they add at most one ledger to such a call.
async fn refuse_all_but_records(client: &Client, tasks: &mut [Task]) -> Result<(), Status> {
    let keys = |leg: Leg| [keys::ledger(leg), keys::ledger(leg.other()), keys::shelf(leg.call)];
    let ranges = tasks.iter().map(|task| keys(task.job.asker).map(|key| Some(Range::of(key)))).collect();
    let found = read(client.clone(), ranges, Stamp::default()).await?.items;
    for (Task { job, .. }, [own, theirs, shelf]) in tasks.iter_mut().zip(found) {
        let is_vacant =
            |leg, at| Kept::find(leg, at, Some(&shelf)).is_ok_and(|it| it == Some(Kept::default()));
        if !job.is_record() || is_vacant(job.asker, &own) && is_vacant(job.asker.other(), &theirs) {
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
async fn refuse(nodes: &Nodes, tasks: &mut [Task], refusals: Vec<Refusal>) -> Result<(), Status> {
    if refusals.is_empty() {
        return Ok(());
    }
    let grounds = refusals.iter().map(|it| ranges(&tasks[it.task], Range::of)).collect();
    let mut others = Opinions::ask(&nodes.others, grounds, Stamp::default());
    let mut left: Vec<_> = refusals.into_iter().map(Some).collect();
    let entries =
        |found: &Found| found.clone().map(|mut range| range.found.pop().map(|it| (it.key, it.value)));
    while left.iter().any(Option::is_some) {
        let second = others.next().await.ok_or(Status::data_loss("no other node would refuse the put"))?;
        for (refusal, found) in left.iter_mut().zip(second.items) {
            if let Some(Refusal { task, replies, .. }) =
                refusal.take_if(|it| entries(&it.grounds) == entries(&found))
            {
                tasks[task].job.finish(replies);
            }
        }
    }
    Ok(())
}

fn revision(range: &Ranged) -> i64 {
    range.found.first().map_or(0, |entry| entry.mod_revision)
}

impl Draft {
    /// `None` if too little was read.
    async fn new(
        client: &Client,
        sender: Leg,
        own: &Ranged,
        shelf: Option<&Ranged>,
    ) -> Result<Option<Self>, Status> {
        let Some(kept) = Kept::find(sender, own, shelf)? else { return Ok(None) };
        Ok(Some(Self {
            kept: kept.mend(client, sender, own).await?,
            revision: revision(own),
            shelf_revision: shelf.map(revision),
            fragments: BTreeMap::new(),
            added: 0,
            has_repeat: false,
            token_s: 0,
            since: 0,
            tasks: Vec::new(),
        }))
    }

    /// Adds a put, if the rules allow it. A record is kept in the ledger alone.
    fn admit(&mut self, (_, fragment, claim): Posting, found: &Found, quota: u64) -> Result<(), Rejection> {
        let (MessageFragment { number, body }, [_, all, stored, _]) = (fragment, found);
        let record = self.kept.ledger.own_record().map(|it| &it.body);
        let stored = stored.found.first().map(|entry| &entry.value).or(self.fragments.get(number));
        let stored = stored.or(self.kept.packed.get(number));
        let present = record.filter(|_| *number == RECORD).or(stored).cloned();
        // The rules take the record for one of the fragments.
        let waiting =
            all.count as u64 + self.kept.packed.len() as u64 + self.added + u64::from(record.is_some());
        let mut account = Account { ledger: std::mem::take(&mut self.kept.ledger), waiting };
        let verdict = account.admit(fragment, claim, present.as_deref(), quota);
        self.kept.ledger = account.ledger;
        if verdict.is_ok() && (*number != RECORD || claim.is_none()) {
            self.added += u64::from(self.kept.packed.remove(number).is_some() || present.is_none());
            self.has_repeat |= present.is_some();
            self.fragments.insert(*number, body.clone());
        }
        verdict
    }

    /// For how long beyond the retention its fragments are kept. A repeat replaces the earlier put, so it must outlast that.
    fn extra_s(&self, limits: Limits) -> u64 {
        let own_s = Lifetimes::new(limits, self.token_s).mail_s;
        let longer = self.kept.lifetimes.filter(|it| self.has_repeat && it.mail_s > own_s);
        self.token_s.max(longer.map_or(0, |it| it.of_group_s().saturating_sub(limits.retention_s)))
    }

    /// Whether a node that has this `ledger` has applied the draft.
    fn is_in(&self, sender: Leg, ledger: &Ranged) -> bool {
        let is_new = |entry: &&KeyValue| entry.mod_revision != self.revision;
        ledger.found.first().filter(is_new).is_some_and(|entry| entry.value == self.kept.encode(sender))
    }

    fn txn(&self, sender: Leg, group: Option<Group>) -> Txn {
        let ledger = Operation::Put(Put { key: keys::ledger(sender), value: self.kept.encode(sender) });
        let put =
            |(&number, body): (_, &Vec<u8>)| Some(group?.put(keys::fragment(sender, number), body.clone()));
        // Without the second condition, a ledger that was written and shelved meanwhile would pass for none.
        let shelf =
            self.shelf_revision.map(|revision| Compare::unchanged(keys::shelf(sender.call), revision));
        let conditions = [Compare::unchanged(keys::ledger(sender), self.revision)].into_iter().chain(shelf);
        Txn::new(conditions, self.fragments.iter().filter_map(put).flatten().chain([ledger]))
    }
}
