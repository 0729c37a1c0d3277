//! Which requests a proxy sends next, and which it sheds.
//!
//! etcd's cost is mostly for each transaction, so requests go in large batches, several at a time. When the cell is
//! offered too much they queue here, and not in etcd, and leave in the order of their [`Priority`].
//! A new call gets only the room that is left. It is shed by giving no answer, on which its caller backs off.

use std::collections::{HashMap, HashSet, VecDeque};
use std::time::Duration;

use tokio::time::Instant;
use wire::mail::{RECORD, Request};
use wire::{CallId, Leg};

use super::task::{Holds, Scope, Task};
use crate::job::REQUEST_TIMEOUT;

/// Most ranges that a batch reads. etcd allows 128 operations in a transaction, and a write needs a dozen for itself.
const BATCH: usize = 112;
/// The interval between batches that are not full.
pub const PACE: Duration = Duration::from_millis(20);
/// Most batches of one kind in flight to a cell that is near. A far one gets one more for each such part of its distance.
const IN_FLIGHT: usize = 6;
const DISTANCE_PER_BATCH: Duration = Duration::from_millis(5);
/// Requests of each priority that a batch takes first, so that none is starved.
const LEAST_SHARE: usize = 4;
/// The cell is short of time if more requests wait than this, of new calls or of those that have begun.
const FEW_NEW: usize = BATCH;
const FEW_BEGUN: usize = 4 * BATCH;
/// Those that are older are then shed. Their callers ask again after 600 ms, so the cell would do each twice.
const LONGEST_WAIT: Duration = Duration::from_millis(300);
/// More of new calls never wait, so that they can't fill the frontend's backlog.
const MOST_NEW: usize = 4_096;
/// The latest calls that are sure to be remembered: over three minutes' at a cell's full rate.
const CALLS_KNOWN: usize = 200_000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Priority {
    /// Mail waits for the requester.
    Collecting,
    /// The cell holds something of its call.
    Begun,
    /// Any other call. If it has begun after all, its next tries reach a proxy that knows.
    New,
}

/// The batches of each kind have their own limit, so that requests which keep failing hold up no others.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Puts,
    Fetches,
    /// Requests of both sorts that are for another node than the nearest.
    Detours,
}

pub struct Batch {
    kind: Kind,
    pub tasks: Vec<Task>,
}

#[derive(Default)]
struct Lane {
    /// By priority.
    waiting: [VecDeque<Task>; 3],
    in_flight: usize,
    not_before: Option<Instant>,
}

/// What each party of the latest calls was last seen to hold. It only saves work and sets priorities, and may be out of date.
#[derive(Default)]
struct Calls([HashMap<CallId, [Holds; 2]>; 2]);

impl Calls {
    fn get(&self, call: CallId) -> Option<[Holds; 2]> {
        self.0.iter().find_map(|generation| generation.get(&call)).copied()
    }

    fn has_begun(&self, call: CallId) -> bool {
        self.get(call).is_some_and(|both| both != [Holds::Nothing; 2])
    }

    fn learn(&mut self, call: CallId, found: [Option<Holds>; 2]) {
        if found != [None; 2] {
            let known = self.get(call).unwrap_or_default();
            self.0[0].insert(call, [0, 1].map(|party| found[party].unwrap_or(known[party])));
        }
        if self.0[0].len() >= CALLS_KNOWN {
            self.0[1] = std::mem::take(&mut self.0[0]);
        }
    }

    /// What the `asker` holds, and what the other party does.
    fn own_and_theirs(&self, asker: Leg) -> [Holds; 2] {
        let both = self.get(asker.call).unwrap_or_default();
        [asker, asker.other()].map(|leg| both[leg.party as usize])
    }

    fn scope(&self, task: &Task) -> Scope {
        let [own, theirs] = self.own_and_theirs(task.job.asker);
        match task.job.put() {
            _ if task.tries > 0 || !own.has_key() => Scope::Shelf,
            Some((_, fragment, Some(_))) if fragment.number == RECORD => Scope::Ledgers,
            None if [own, theirs] == [Holds::Record; 2] => Scope::Ledgers,
            None if !theirs.has_key() => Scope::Shelf,
            _ => Scope::Fragments,
        }
    }

    fn priority(&self, task: &Task) -> Priority {
        match task.job.put() {
            _ if self.own_and_theirs(task.job.asker)[1] == Holds::UnreadMail => Priority::Collecting,
            _ if self.has_begun(task.job.asker.call) => Priority::Begun,
            None => Priority::New,
            // The library begins with its record, and a page with that or with the first entry of its log.
            Some((_, it, Some(claim))) if claim.after == 0 && it.number <= 1 && task.tries == 0 => {
                Priority::New
            }
            Some(_) => Priority::Begun,
        }
    }
}

#[derive(Default)]
pub struct Queue {
    /// The round trip to the cell.
    pub distance: Duration,
    /// By kind.
    lanes: [Lane; 3],
    calls: Calls,
    /// The senders that have a put in flight. Their next waits, so that this proxy never races itself for a ledger.
    writing: HashSet<Leg>,
}

impl Queue {
    pub fn push(&mut self, mut task: Task) {
        let kind = match task.job.request {
            _ if task.copy() > 0 => Kind::Detours,
            Request::Fetch { .. } => Kind::Fetches,
            Request::Put(..) => Kind::Puts,
        };
        let priority = self.calls.priority(&task);
        task.scope = self.calls.scope(&task);
        if priority == Priority::New && self.count(kind, priority) >= MOST_NEW {
            return task.job.shed();
        }
        self.lanes[kind as usize].waiting[priority as usize].push_back(task);
    }

    fn count(&self, kind: Kind, priority: Priority) -> usize {
        self.lanes[kind as usize].waiting[priority as usize].len()
    }

    /// Takes back a `batch` that has been tried, and queues what it has left open.
    pub fn handle_tried(&mut self, batch: Batch) {
        self.lanes[batch.kind as usize].in_flight -= 1;
        for mut task in batch.tasks {
            task.job.put().inspect(|(sender, ..)| _ = self.writing.remove(sender));
            self.calls.learn(task.job.asker.call, std::mem::take(&mut task.found));
            task.tries += 1;
            if task.job.is_open() {
                self.push(task);
            }
        }
    }

    /// When [`Self::poll_batch`] may next give one, unless something is pushed or taken back before.
    pub fn next_due(&self) -> Option<Instant> {
        self.ready().filter_map(|kind| self.lanes[kind as usize].not_before).min()
    }

    /// How many batches of one kind may be in flight only because the cell is far.
    fn on_their_way(&self) -> usize {
        self.distance.div_duration_f64(DISTANCE_PER_BATCH) as usize
    }

    /// The kinds that have both work and room for a batch.
    fn ready(&self) -> impl Iterator<Item = Kind> {
        let most = IN_FLIGHT + self.on_their_way();
        [Kind::Fetches, Kind::Puts, Kind::Detours].into_iter().filter(move |&kind| {
            let lane = &self.lanes[kind as usize];
            lane.in_flight < most && lane.waiting.iter().any(|it| !it.is_empty())
        })
    }

    pub fn poll_batch(&mut self, now: Instant) -> Option<Batch> {
        loop {
            let kind = self.ready().find(|&kind| self.lanes[kind as usize].not_before <= Some(now))?;
            let (tasks, left) = self.fill(kind, now);
            self.writing.extend(tasks.iter().filter_map(|task| Some(task.job.put()?.0)));
            let queued = self.lanes[kind as usize].in_flight.saturating_sub(self.on_their_way());
            let lane = &mut self.lanes[kind as usize];
            // The next one leaves when it can be expected to be as full. A cell that is behind gets fewer and fuller ones.
            let missing = 1.0 - (left as f64 / tasks.len().max(1) as f64).min(1.0);
            lane.not_before = Some(now + PACE.mul_f64(missing * queued.max(1) as f64));
            if !tasks.is_empty() {
                lane.in_flight += 1;
                return Some(Batch { kind, tasks });
            }
        }
    }

    /// The tasks of the next batch, and how many it had no room for.
    fn fill(&mut self, kind: Kind, now: Instant) -> (Vec<Task>, usize) {
        self.review(kind, now);
        let fetches =
            self.count(Kind::Fetches, Priority::Collecting) + self.count(Kind::Fetches, Priority::Begun);
        let takes_new = match kind {
            Kind::Puts => fetches <= FEW_BEGUN / 2,
            // The first fetch is wasted on a call whose first write is then shed.
            Kind::Fetches => self.count(Kind::Puts, Priority::New) <= FEW_NEW / 2,
            Kind::Detours => true,
        };
        let waiting = &mut self.lanes[kind as usize].waiting;
        let (mut tasks, mut room) = (Vec::new(), BATCH);
        let mut take = |queue: &mut VecDeque<Task>, most: usize| {
            let (mut held_back, goal) = (Vec::new(), tasks.len() + most);
            while room >= Task::MOST_RANGES
                && tasks.len() < goal
                && let Some(task) = queue.pop_front()
            {
                if task.job.put().is_some_and(|(sender, ..)| self.writing.contains(&sender)) {
                    held_back.push(task);
                } else if now < task.job.due {
                    room -= task.ranges();
                    tasks.push(task);
                }
            }
            let left = queue.len();
            held_back.into_iter().rev().for_each(|task| queue.push_front(task));
            left
        };
        waiting.iter_mut().for_each(|queue| _ = take(queue, LEAST_SHARE));
        let last = if takes_new { Priority::New } else { Priority::Begun };
        let left = waiting[..=last as usize].iter_mut().map(|queue| take(queue, BATCH)).sum();
        (tasks, left)
    }

    /// Sheds what has waited too long, and moves up the calls that are now known to have begun.
    fn review(&mut self, kind: Kind, now: Instant) {
        let is_stale = |task: &Task| task.job.due + LONGEST_WAIT < now + REQUEST_TIMEOUT;
        for queue in &mut self.lanes[kind as usize].waiting[..=Priority::Begun as usize] {
            while queue.len() > FEW_BEGUN
                && let Some(task) = queue.pop_front_if(|it| is_stale(it))
            {
                task.job.shed();
            }
        }
        let is_time_short = self.count(kind, Priority::New) > FEW_NEW;
        for task in std::mem::take(&mut self.lanes[kind as usize].waiting[Priority::New as usize]) {
            if is_time_short && is_stale(&task) && !self.calls.has_begun(task.job.asker.call) {
                task.job.shed();
            } else {
                self.push(task);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::Ordering::Relaxed;

    use wire::mail::{Claim, MessageFragment};
    use wire::{Numbering, Party};

    use super::*;
    use crate::job::{Job, Tally};

    #[derive(Default)]
    struct Rig {
        queue: Queue,
        tally: Arc<Tally>,
    }

    fn record(after: u64) -> Request {
        Request::Put(MessageFragment { number: RECORD, body: vec![0] }, Some(Claim::new(1, after)))
    }

    impl Rig {
        fn ask(&mut self, calls: impl IntoIterator<Item = u64>, request: &Request) {
            for call in calls {
                let asker = Leg { call: CallId(call), party: Party::A };
                let job = Job::new(
                    asker,
                    Numbering::First,
                    None,
                    request.clone(),
                    self.tally.clone(),
                    Box::new(drop),
                );
                self.queue.push(Task::new(job));
            }
        }

        /// All batches that may leave so many milliseconds from now.
        fn batches(&mut self, ms: u64) -> Vec<Batch> {
            let now = Instant::now() + Duration::from_millis(ms);
            std::iter::from_fn(|| self.queue.poll_batch(now)).collect()
        }
    }

    fn calls(batches: &[Batch]) -> Vec<u64> {
        batches.iter().flat_map(|it| &it.tasks).map(|task| task.job.asker.call.0).collect()
    }

    #[test]
    fn mail_is_collected_first_then_calls_go_on_and_new_ones_get_what_is_left() {
        let mut rig = Rig::default();
        rig.queue.calls.learn(CallId(7), [None, Some(Holds::UnreadMail)]);
        rig.ask(10_000..10_100, &record(0));
        rig.ask(1_000..2_000, &record(1));
        rig.ask([7], &record(0));
        let (mut order, mut in_flight) = (Vec::new(), Vec::new());
        for round in 0..20 {
            let batches = rig.batches(50 * round);
            order.extend(calls(&batches));
            in_flight.push(batches.len());
            for mut batch in batches {
                batch.tasks.iter_mut().for_each(|task| task.job.finish(Vec::new()));
                rig.queue.handle_tried(batch);
            }
        }
        let last_begun = order.iter().position(|&call| call == 1_999).unwrap();
        assert_eq!((order[0], order.len()), (7, 1_101));
        assert!(last_begun <= 1_000 + 20 * LEAST_SHARE, "each of 20 batches takes only a few new calls");
        assert_eq!(in_flight[0], IN_FLIGHT);
    }

    #[test]
    fn while_fetches_are_behind_new_calls_are_shed_but_not_a_callee() {
        let mut rig = Rig::default();
        rig.queue.calls.learn(CallId(1), [Some(Holds::Record); 2]);
        rig.ask([1; 2_000], &Request::fetch(1));
        rig.ask(1_000..1_500, &record(0));
        assert_eq!(calls(&rig.batches(0)).into_iter().filter(|&call| call > 1).count(), LEAST_SHARE);
        // Its fetch finds the caller's record.
        rig.queue.calls.learn(CallId(1_400), [None, Some(Holds::Record)]);
        assert_eq!(calls(&rig.batches(600)), [1_400]);
        assert_eq!(rig.tally.shed.load(Relaxed), 499 - LEAST_SHARE as u64);
    }

    #[test]
    fn a_long_queue_gives_up_the_requests_that_are_about_to_be_repeated() {
        let mut rig = Rig::default();
        rig.ask(0..2_000, &record(1));
        assert_eq!(calls(&rig.batches(400))[0], 2_000 - FEW_BEGUN as u64);
    }

    #[test]
    fn a_senders_put_waits_for_its_last_and_holds_up_nobody_elses() {
        let mut rig = Rig::default();
        rig.ask([1], &record(1));
        let mut first = rig.batches(0).remove(0);
        rig.ask([1, 2], &record(2));
        assert_eq!(calls(&rig.batches(30)), [2]);
        first.tasks[0].job.finish(Vec::new());
        rig.queue.handle_tried(first);
        assert_eq!(calls(&rig.batches(60)), [1]);
    }
}
