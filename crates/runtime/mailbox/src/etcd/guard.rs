//! A store's guard over ledgers: one that goes back or vanishes before its time is a loss, and begins a new epoch.
//!
//! Proxies write etcd's keys themselves, so a stolen certificate can change any. A receiver is told of a fragment that is
//! gone or garbled, as long as the ledger lists that. Nothing in the cell vouches for a ledger. So each store follows
//! every change on its own node, and keeps in memory what the ledgers with mail have listed.
//!
//! A change only makes a ledger suspect. It is lost if another node lacks it too and none has it, since one may be damaged.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::convert::Infallible;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::time::{Instant, sleep};
use tonic::Status;
use tracing::warn;
use wire::Leg;
use wire::mail::Assurance;

use super::Client;
use super::clock::Clock;
use super::expiry::{LONGEST_ROUND, list};
use super::history::{self, Epoch, Recorded};
use super::kept::Kept;
use super::proto::{KeyValue, Operation, Range, Txn};
use super::shelf::Shelf;
use super::sweep::{Cursor, PAGE, TICK_WITH_SHELVES_ALONE};
use crate::job::REQUEST_TIMEOUT;
use crate::keys;
use crate::rules::Ledger;

/// How often suspect ledgers are looked up, and how many at once.
const LOOK: Duration = Duration::from_millis(50);
const SUSPECTS_AT_ONCE: usize = 240;
/// The rest after a watch has broken off, or could not begin.
const REST: Duration = Duration::from_millis(100);
/// The rest for each key of a walk through all ledgers, and the number of parts in which it reads the shelves.
const REST_PER_KEY: Duration = Duration::from_micros(100);
const PARTS_OF_SHELVES: u64 = 1 << 10;
/// How often ledgers whose mail has expired are forgotten.
const PRUNE: Duration = Duration::from_secs(600);
/// How often the cell's revision is read, to date the changes after it.
const DATING: Duration = Duration::from_secs(2);

/// A ledger that has mail.
#[derive(Clone)]
struct Known {
    /// There is none once its call has ended. That must then stay known.
    outline: Option<Box<Ledger>>,
    /// Until when it is guarded, by [`Guard::now_s`].
    until_s: u32,
    /// How many losses the cell had recorded when it was seen.
    losses: u16,
}

impl Known {
    /// Whether a cell that has `kept` this has all that was seen, or says that it may not.
    fn is_in(&self, kept: &Kept) -> bool {
        kept.assurance() == Assurance::Unknown
            || self.outline.as_ref().is_some_and(|earlier| kept.ledger.may_come_after(earlier))
    }
}

#[derive(Default)]
struct Memory {
    known: BTreeMap<Leg, Known>,
    /// Each with the count of `changes` when it last became suspect.
    suspects: BTreeMap<Leg, u64>,
    changes: u64,
    /// Revisions, each with a time before which no later one was made. A node that lags shows old changes as new.
    dates: VecDeque<(i64, u32)>,
    /// The cell's count of losses, as of the last change that was seen.
    losses: u16,
    /// No epoch with so many losses or fewer has all of its mail.
    spoiled: Option<u16>,
}

pub struct Guard {
    memory: Mutex<Memory>,
    began: Instant,
}

impl Memory {
    /// Takes in a version of a `sender`'s ledger, and learns from it if it is known when that was `written`.
    fn see(&mut self, sender: Leg, kept: Option<Kept>, written: Option<i64>) {
        let (known, kept) = (self.known.get(&sender), kept.unwrap_or_default());
        if known.is_some_and(|it| !it.is_in(&kept) || kept.is_forgotten && it.outline.is_some()) {
            return self.suspect(sender);
        }
        let has_mail = kept.has_mail() && kept.assurance() == Assurance::Replicated;
        if let Some((lifetimes, written)) = kept.lifetimes.zip(written).filter(|_| has_mail) {
            let until_s =
                written.saturating_add_unsigned(lifetimes.surely_kept_s()).clamp(0, u32::MAX.into());
            let until_s = known.map_or(0, |it| it.until_s).max(until_s as u32);
            let outline = Some(kept.ledger.outline().into());
            self.known.insert(sender, Known { outline, until_s, losses: self.losses });
        }
    }

    fn suspect(&mut self, sender: Leg) {
        self.changes += 1;
        self.suspects.insert(sender, self.changes);
    }

    /// Takes in the next change. A deletion's `entry` has no value.
    fn see_change(&mut self, entry: &KeyValue) {
        let earlier = self.dates.partition_point(|&(revision, _)| revision < entry.mod_revision);
        self.dates.drain(..earlier.saturating_sub(1));
        self.see_entry(entry, (earlier > 0).then(|| self.dates[0].1.into()));
    }

    /// Takes in an `entry` of any age. The cell's `clock` was read at `then`.
    fn see_old(&mut self, entry: &KeyValue, clock: &Clock, then: u32) {
        let date = |written| i64::from(then).saturating_sub_unsigned(clock.now().saturating_sub(written));
        self.see_entry(entry, Some(date(clock.date(entry.mod_revision).unwrap_or(u64::MAX))));
        let shelf = keys::senders_on(&entry.key).and_then(|_| Shelf::at(&entry.key, Some(entry)));
        for (sender, kept, written) in shelf.iter().flat_map(Shelf::ledgers) {
            // The clock may have been just about to tick.
            self.see(sender, Some(kept), Some(date(written) - TICK_WITH_SHELVES_ALONE.as_secs() as i64));
        }
    }

    fn see_entry(&mut self, entry: &KeyValue, written: Option<i64>) {
        if let Some(sender) = keys::sender_of(&entry.key) {
            self.see(sender, Kept::decode(sender, &entry.value), written);
        } else if let Some(senders) = keys::senders_on(&entry.key) {
            let shelf = Shelf::at(&entry.key, Some(entry)).unwrap_or_default();
            for sender in Vec::from_iter(self.known.range(senders).map(|it| *it.0)) {
                self.see(sender, shelf.get(sender), None);
            }
        } else if entry.key == keys::EPOCH {
            self.losses = Epoch::parse(&entry.value).map_or(0, Epoch::losses);
        }
    }
}

impl Guard {
    pub fn new() -> Self {
        Self { memory: Mutex::default(), began: Instant::now() }
    }

    /// Forgets what a database has shown that turns out to be damaged. It may have taken writes that the cell has refused.
    pub fn distrust(&self) {
        self.lock().known.clear();
    }

    /// Guards for ever, by the changes on the first of the cell's `nodes`.
    pub async fn run(self: Arc<Self>, nodes: [Client; 3]) {
        let following = async {
            loop {
                _ = self.follow(&nodes[0].with_timeout(LONGEST_ROUND)).await;
                sleep(REST).await;
            }
        };
        let judging = async {
            let nodes = nodes.each_ref().map(|node| node.with_timeout(REQUEST_TIMEOUT));
            loop {
                sleep(LOOK).await;
                _ = self.judge(&nodes).await;
                _ = self.tell(&nodes[0]).await;
            }
        };
        let pruning = async {
            loop {
                sleep(PRUNE).await;
                let now_s = self.now_s();
                self.lock().known.retain(|_, it| now_s < it.until_s);
            }
        };
        tokio::join!(following, judging, pruning);
    }

    fn lock(&self) -> MutexGuard<'_, Memory> {
        self.memory.lock().expect("nothing panics under this lock")
    }

    fn now_s(&self) -> u32 {
        self.began.elapsed().as_secs() as u32
    }

    /// Follows the node's changes until that breaks off. Anything may have changed since it last did.
    async fn follow(&self, own: &Client) -> Result<Infallible, Status> {
        let [_, end] = keys::shelves();
        let mut changes = own.watch([keys::EPOCH.into(), end]).await?;
        let epoch = self.read_revision(own).await?;
        epoch.iter().for_each(|entry| self.lock().see_entry(entry, None));
        let dating = async {
            loop {
                sleep(DATING).await;
                _ = self.read_revision(&own.with_timeout(REQUEST_TIMEOUT)).await;
            }
        };
        let watching = async {
            while let Some(news) = changes.message().await?.filter(|it| !it.is_cancelled) {
                let mut memory = self.lock();
                news.events.iter().for_each(|event| memory.see_change(&event.entry));
            }
            Err::<(), _>(Status::aborted("the watch has ended"))
        };
        tokio::select! {
            Err(status) = async { tokio::try_join!(watching, self.walk(own)) } => Err(status),
            never = dating => never,
        }
    }

    /// Notes how far the cell has come by now, and returns the entry of its epoch.
    async fn read_revision(&self, own: &Client) -> Result<Option<KeyValue>, Status> {
        let then = self.now_s();
        let mut answer = own.transact(Txn::new(None, [Operation::Range(Range::of(keys::EPOCH))])).await?;
        let dates = &mut self.lock().dates;
        dates.retain(|&(revision, _)| revision < answer.header.revision);
        dates.push_back((answer.header.revision, then));
        Ok(answer.outcomes.pop().and_then(|it| it.range?.found.pop()))
    }

    /// Reads all ledgers and shelves. Those that it knows of and does not meet are suspect.
    async fn walk(&self, own: &Client) -> Result<(), Status> {
        let then = self.now_s();
        let clock = own.range(Range::of(keys::CLOCK)).await?.found.pop();
        let clock = clock.map_or(Some(Clock::default()), |it| Clock::decode(&it.value));
        let mut unmet: BTreeSet<_> = self.lock().known.keys().copied().collect();
        let mut read = async |range, limit| {
            let page = list(own, range, limit).await?;
            for (entry, clock) in page.iter().zip(clock.iter().cycle()) {
                self.lock().see_old(entry, clock, then);
                let met = keys::senders_on(&entry.key).or(keys::sender_of(&entry.key).map(|it| it..=it));
                met.into_iter().for_each(|met| unmet.extract_if(met, |_| true).for_each(drop));
            }
            sleep(REST_PER_KEY * page.len() as u32).await;
            Ok::<_, Status>(page)
        };
        let mut cursor = Some(Cursor::default());
        while let Some(at) = cursor {
            cursor = at.clone().after(&read(at.range(), PAGE).await?);
        }
        let has_shelves = !read(keys::shelves(), 1).await?.is_empty();
        for part in (0..PARTS_OF_SHELVES).filter(|_| has_shelves) {
            read(keys::part_of_shelves(part, PARTS_OF_SHELVES), 0).await?;
        }
        let mut memory = self.lock();
        unmet.into_iter().for_each(|sender| memory.suspect(sender));
        Ok(())
    }

    /// Looks some suspect ledgers up, on this store's node first. They stay suspect unless two nodes answer.
    async fn judge(&self, nodes: &[Client; 3]) -> Result<(), Status> {
        let (mut suspects, mut missing) = (Vec::new(), Vec::new());
        {
            let (Memory { known, suspects: all, .. }, now_s) = (&mut *self.lock(), self.now_s());
            for (&sender, &since) in all.iter().take(SUSPECTS_AT_ONCE) {
                suspects.push((sender, since));
                known.extract_if(sender..=sender, |_, it| it.until_s <= now_s).for_each(drop);
                // A copy, since what is learnt from now on may be later than the answers.
                missing.extend(known.get(&sender).map(|it| (sender, it.clone())));
            }
        }
        let mut answers = 0;
        for node in nodes {
            let Ok(found) = Kept::of_each(node, &Vec::from_iter(missing.iter().map(|it| it.0))).await else {
                continue;
            };
            let (mut found, mut memory) = (found.into_iter(), self.lock());
            missing.retain(|(sender, known)| {
                // A ledger that is damaged gets nobody an answer.
                let Some(kept) = found.next().flatten() else { return false };
                if kept.is_forgotten {
                    memory.known.entry(*sender).and_modify(|it| it.outline = None);
                }
                !known.is_in(&kept)
            });
            answers += 1;
        }
        if answers < 2 {
            return Err(Status::unavailable("no two nodes have answered"));
        }
        let mut memory = self.lock();
        for (sender, Known { losses, .. }) in missing {
            memory.spoiled = memory.spoiled.max(Some(losses));
            memory.known.remove(&sender);
        }
        for (sender, since) in suspects {
            memory.suspects.extract_if(sender..=sender, |_, latest| *latest == since).for_each(drop);
        }
        Ok(())
    }

    /// Ends an epoch that is spoiled, also if someone has brought it back.
    async fn tell(&self, own: &Client) -> Result<(), Status> {
        let spoiled = {
            let memory = self.lock();
            memory.spoiled.filter(|&spoiled| memory.losses <= spoiled)
        };
        if let Some(spoiled) = spoiled
            && matches!(history::read(own).await?, Recorded::History(it) if it.epoch.losses() <= spoiled)
        {
            warn!(
                "a ledger of mail was deleted or set back, which no proxy does, so the cell has lost mail: \
                 if one of its certificates may be stolen, replace the cell"
            );
            history::record_loss(own).await?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use wire::mail::{FIRST_NUMBER, MessageFragment};
    use wire::{CallId, Party};

    use super::*;
    use crate::Limits;
    use crate::etcd::lifetimes::Lifetimes;
    use crate::rules::Account;

    #[test]
    fn a_shelved_ledger_is_not_guarded_beyond_what_a_late_tick_allows() {
        let (sender, mut account) = (Leg { call: CallId(7), party: Party::A }, Account::default());
        account.admit(&MessageFragment { number: FIRST_NUMBER, body: vec![1] }, None, None, 1).unwrap();
        let lifetimes = Lifetimes::new(Limits { retention_s: 100, memory_s: 1, quota: 1 }, 0);
        let mut shelf = Shelf::new(&keys::shelf(sender.call));
        shelf.insert(
            sender,
            &Kept { ledger: account.ledger, lifetimes: Some(lifetimes), ..Kept::default() },
            0,
        );
        let Operation::Put(put) = shelf.store() else { panic!("it is empty") };
        let mut memory = Memory::default();
        memory.see_old(
            &KeyValue { key: put.key, value: put.value, ..KeyValue::default() },
            &Clock::default(),
            0,
        );
        let soonest_expiry_s = lifetimes.ledger_s - TICK_WITH_SHELVES_ALONE.as_secs();
        assert!((1..soonest_expiry_s).contains(&memory.known[&sender].until_s.into()));
    }
}
