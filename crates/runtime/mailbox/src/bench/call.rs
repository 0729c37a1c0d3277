//! Plays the [script](super::script) of one call, and checks each answer.

use std::cell::Cell;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until, timeout};
use wire::mail::{Assurance, Record, Reply, Request, Validity};
use wire::{Leg, Numbering, Party, mix};

use super::Score;
use super::script::{Script, Step};
use crate::{Mailbox, unix_time};

pub const TOKEN_S: u32 = 3_600;
/// A call's requests are spread over this time, and not over minutes, so that a short run reaches a steady state.
pub const LENGTH: Duration = Duration::from_millis(3_000);
/// How much later than its caller the callee joins.
const RINGING: Duration = Duration::from_millis(1_000);
/// The library's first and longest wait for an answer, before it asks the next proxy.
const RETRY: [Duration; 2] = [Duration::from_millis(600), Duration::from_millis(1_500)];
/// A call of which the cell has taken nothing after this long is given up. Any other tries for about a minute.
const TO_BEGIN: Duration = Duration::from_secs(3);
const TRIES: u32 = 40;

/// The proxies, and what has been measured through them.
pub struct Rig {
    pub proxies: [Mailbox; 3],
    pub score: Mutex<Score>,
}

impl Rig {
    pub fn score(&self) -> MutexGuard<'_, Score> {
        self.score.lock().expect("nothing panics under this lock")
    }
}

/// How a call has ended, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum End {
    Done,
    /// The cell acknowledged nothing of it.
    TurnedAway,
    /// The cell began it, and then stopped answering.
    Abandoned,
    Wrong,
}

/// How many writes of one kind have been sent, and how many acknowledged.
#[derive(Default)]
struct Writes {
    sent: Cell<u64>,
    stored: Cell<u64>,
}

pub struct Call {
    script: Script,
    since: u64,
    start: Instant,
    records: [Writes; 2],
    /// Of the invitation's fragments.
    pieces: Writes,
}

impl Call {
    pub fn new(script: Script, start: Instant) -> Self {
        Self { script, start, since: unix_time(), records: Default::default(), pieces: Writes::default() }
    }

    /// One that nobody has answered, before the run.
    pub fn missed(script: Script) -> Self {
        let call = Self::new(script, Instant::now());
        for (writes, count) in [(&call.records[0], script.records(Party::A)), (&call.pieces, script.pieces())]
        {
            writes.sent.set(count);
            writes.stored.set(count);
        }
        call
    }

    /// Plays both parties.
    pub async fn play(&self, rig: &Rig) -> End {
        let end = self.party(rig, Party::A, self.script.ringing(), self.start, RINGING).await;
        if end != End::Done {
            return end;
        }
        let answered = Instant::now().max(self.start + RINGING);
        let talk = |party| self.party(rig, party, self.script.talking(party), answered, LENGTH - RINGING);
        let (a, b) = tokio::join!(talk(Party::A), talk(Party::B));
        a.max(b)
    }

    /// Checks that the cell still has all that it has acknowledged, and that nobody has collected.
    pub async fn read_back(&self, rig: &Rig) -> End {
        self.take(rig, Party::B, Step::Fetch).await
    }

    pub fn has_begun(&self) -> bool {
        self.records.iter().any(|it| it.stored.get() > 0)
    }

    /// Spreads a party's `steps` over this `time`.
    async fn party(
        &self,
        rig: &Rig,
        party: Party,
        steps: Vec<Step>,
        mut due: Instant,
        time: Duration,
    ) -> End {
        for &step in &steps {
            sleep_until(due).await;
            let end = self.take(rig, party, step).await;
            if end != End::Done {
                return end;
            }
            rig.score().micros[usize::from(step != Step::Fetch)] += due.elapsed().as_micros() as u64;
            due = Instant::now().max(due + time / steps.len() as u32);
        }
        End::Done
    }

    async fn take(&self, rig: &Rig, party: Party, step: Step) -> End {
        let (own, leg) = (&self.records[party as usize], self.script.leg(party));
        let (writes, (fragment, claim)) = match step {
            Step::Fetch => {
                let least = [&self.records[0], &self.records[1], &self.pieces].map(|it| it.stored.get());
                // The callee has had the invitation by the time that it writes its record.
                let passed = if party == Party::B && own.sent.get() == 0 { 0 } else { self.script.pieces() };
                let is_right = |replies: &[Reply]| self.is_fresh(party, passed, least, replies);
                return self
                    .ask(rig, leg, Request::fetch(self.script.first_number() + passed), is_right)
                    .await;
            }
            Step::Record => (own, self.script.record(party, own.stored.get() + 1)),
            Step::Piece => (&self.pieces, self.script.piece(self.pieces.stored.get())),
        };
        writes.sent.update(|count| count + 1);
        let stored = [fragment.stored()];
        let end = self.ask(rig, leg, Request::Put(fragment, Some(claim)), |replies| replies == stored).await;
        writes.stored.update(|count| count + u64::from(end == End::Done));
        end
    }

    /// Whether the answer to a fetch has only what was written, and at `least` what had been acknowledged before it.
    /// It has `passed` over so many fragments.
    fn is_fresh(&self, asker: Party, passed: u64, least: [u64; 3], replies: &[Reply]) -> bool {
        let [mail @ .., Reply::Fetched { expired: false, assurance: Assurance::Replicated, records, .. }] =
            replies
        else {
            return false;
        };
        let is_fresh = |party: Party, found: &Option<Record>| {
            let writes = [least[party as usize], self.records[party as usize].sent.get()];
            let [oldest, newest] = writes.map(|it| self.script.version(party, it));
            (oldest..=newest).contains(&found.as_ref().map_or(0, |it| it.version))
                && found.as_ref().is_none_or(|it| it.body == self.script.record_body(party, it.version))
        };
        let [fewest, most] = [least[2], self.pieces.sent.get()].map(|it| it.saturating_sub(passed));
        let has_mail = (fewest..=most).contains(&(mail.len() as u64))
            && (0..).zip(mail).all(|(place, it)| *it == Reply::MessageFragment(self.script.piece(place).0));
        has_mail
            && is_fresh(asker, &records.own)
            && is_fresh(self.script.leg(asker).other().party, &records.theirs)
    }

    /// Asks as the library does: it hears of no refusal, and takes the first answer to any of its tries.
    async fn ask(&self, rig: &Rig, leg: Leg, request: Request, is_right: impl Fn(&[Reply]) -> bool) -> End {
        let (sender, mut answers) = mpsc::unbounded_channel();
        let token = Validity { since: self.since, lasts_s: TOKEN_S, overdue_s: 0 };
        for tries in 0..TRIES {
            if self.start.elapsed() > TO_BEGIN && !self.has_begun() {
                return End::TurnedAway;
            }
            let (sender, nearest) = (sender.clone(), mix(leg.call.0, leg.party as u64) % 3);
            let then = move |replies: Vec<Reply>| _ = (!replies.is_empty()).then(|| sender.send(replies));
            let proxy = &rig.proxies[(nearest as usize + tries as usize) % 3];
            proxy.ask(leg, Numbering::First, Some(token), request.clone(), then);
            let patience = RETRY[1].min(RETRY[0] * (tries + 1));
            if let Ok(Some(replies)) = timeout(patience, answers.recv()).await {
                return if is_right(&replies) { End::Done } else { End::Wrong };
            }
        }
        End::Abandoned
    }
}

#[cfg(test)]
mod tests {
    use wire::CallId;

    use super::*;
    use crate::{Limits, MemoryStore};

    #[test]
    fn an_answer_that_lacks_an_acknowledged_write_is_wrong() {
        for id in 0..20 {
            let (script, now) = (Script { call: CallId(id), bytes: 200 }, wire::Instant(0));
            let (call, mut store) = (Call::new(script, Instant::now()), MemoryStore::new(Limits::default()));
            let (a, fetch) = (script.leg(Party::A), || Request::fetch(script.first_number()));
            let mut answers = vec![store.handle(now, a.other(), fetch())];
            for (writes, (fragment, claim)) in
                [(&call.records[0], script.record(Party::A, 1)), (&call.pieces, script.piece(0))]
            {
                writes.sent.set(1);
                store.handle(now, a, Request::Put(fragment, Some(claim)));
                answers.push(store.handle(now, a.other(), fetch()));
            }
            let verdicts = |least| [0, 1, 2].map(|n| call.is_fresh(Party::B, 0, least, &answers[n]));
            assert_eq!(verdicts([0, 0, 0]), [true, true, true]);
            assert_eq!(verdicts([1, 0, 0]), [false, true, true]);
            assert_eq!(verdicts([1, 0, 1]), [false, false, true]);
            assert!(
                !Call::new(script, Instant::now()).is_fresh(Party::B, 0, [0; 3], &answers[1]),
                "nobody wrote that"
            );
        }
    }
}
