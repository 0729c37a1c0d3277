//! The requests of one call, as they were counted at the proxies of real callers, and the check of each answer.

use std::cell::Cell;
use std::iter::repeat_n;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until, timeout};
use wire::mail::{
    Assurance, CLOSING, Claim, FIRST_NUMBER, MessageFragment, OPEN, RECORD, Record, Reply, Request, Validity,
};
use wire::{CallId, Leg, Numbering, Party, mix};

use super::Score;
use crate::{Mailbox, unix_time};

/// The sizes of a sealed record, and of a message that is stored.
const RECORD_BYTES: usize = 90;
const MESSAGE_BYTES: usize = 200;
pub const TOKEN_S: u32 = 3_600;
/// A call's requests are spread over this time, and not over minutes, so that a short run reaches a steady state.
pub const LENGTH: Duration = Duration::from_millis(2_200);
/// How much later than its caller the callee joins.
const RINGING: Duration = Duration::from_millis(300);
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

#[derive(Clone, Copy, PartialEq)]
enum Step {
    Fetch,
    WriteRecord,
    StoreMessage,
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
    id: CallId,
    since: u64,
    start: Instant,
    records: [Writes; 2],
    /// Of party A's one stored message.
    message: Writes,
}

/// This `version` of a party's record, as the put that writes it.
pub fn record(leg: Leg, version: u64) -> (MessageFragment, Claim) {
    let mut body = noise(mix(leg.call.0, 2 * version + leg.party as u64), RECORD_BYTES);
    body[0] = if version == 1 { OPEN } else { CLOSING };
    (MessageFragment { number: RECORD, body }, Claim::new(leg.call.0 as u32, version - 1))
}

fn noise(seed: u64, bytes: usize) -> Vec<u8> {
    (0..).flat_map(|word| mix(seed, word).to_le_bytes()).take(bytes).collect()
}

impl Call {
    pub fn new(id: CallId, start: Instant) -> Self {
        Self { id, start, since: unix_time(), records: Default::default(), message: Writes::default() }
    }

    /// Plays both parties.
    pub async fn play(&self, rig: &Rig) -> End {
        let start = self.start;
        let (a, b) =
            tokio::join!(self.party(rig, Party::A, start), self.party(rig, Party::B, start + RINGING));
        a.max(b)
    }

    /// Checks that the cell still has all that it has acknowledged.
    pub async fn read_back(&self, rig: &Rig) -> End {
        self.take(rig, Leg { call: self.id, party: Party::B }, Step::Fetch).await
    }

    pub fn has_begun(&self) -> bool {
        self.records.iter().any(|it| it.stored.get() > 0)
    }

    /// Each message that goes directly costs one fetch. A party sends six on average, but one in 16 sends 21.
    /// In one call in 20, a message is stored too.
    fn steps(&self, party: Party) -> Vec<Step> {
        let messages = if mix(self.id.0, 100 + party as u64).is_multiple_of(16) { 21 } else { 5 };
        let stores = party == Party::A && mix(self.id.0, 102).is_multiple_of(20);
        let joining =
            [Step::Fetch, Step::WriteRecord].into_iter().chain(stores.then_some(Step::StoreMessage));
        let leaving = [Step::WriteRecord, Step::WriteRecord, Step::Fetch];
        joining.chain(repeat_n(Step::Fetch, messages)).chain(leaving).collect()
    }

    async fn party(&self, rig: &Rig, party: Party, mut due: Instant) -> End {
        let steps = self.steps(party);
        for &step in &steps {
            sleep_until(due).await;
            let end = self.take(rig, Leg { call: self.id, party }, step).await;
            if end != End::Done {
                return end;
            }
            rig.score().micros += due.elapsed().as_micros() as u64;
            due = Instant::now().max(due + LENGTH / steps.len() as u32);
        }
        End::Done
    }

    async fn take(&self, rig: &Rig, leg: Leg, step: Step) -> End {
        let own = &self.records[leg.party as usize];
        let (writes, (fragment, claim)) = match step {
            Step::Fetch => {
                let least = [&self.records[0], &self.records[1], &self.message].map(|it| it.stored.get());
                let is_right = |replies: &[Reply]| self.is_fresh(leg, least, replies);
                return self.ask(rig, leg, Request::fetch(FIRST_NUMBER), is_right).await;
            }
            Step::WriteRecord => (own, record(leg, own.stored.get() + 1)),
            Step::StoreMessage => (&self.message, (self.message(), record(leg, 1).1)),
        };
        writes.sent.update(|count| count + 1);
        let stored = [fragment.stored()];
        let end = self.ask(rig, leg, Request::Put(fragment, Some(claim)), |replies| replies == stored).await;
        writes.stored.update(|count| count + u64::from(end == End::Done));
        end
    }

    fn message(&self) -> MessageFragment {
        MessageFragment { number: FIRST_NUMBER, body: noise(self.id.0, MESSAGE_BYTES) }
    }

    /// Whether the answer to a fetch has only what was written, and at `least` what had been acknowledged before it.
    fn is_fresh(&self, asker: Leg, least: [u64; 3], replies: &[Reply]) -> bool {
        let [mail @ .., Reply::Fetched { expired: false, assurance: Assurance::Replicated, records, .. }] =
            replies
        else {
            return false;
        };
        let is_fresh = |leg: Leg, found: &Option<Record>| {
            let versions = least[leg.party as usize]..=self.records[leg.party as usize].sent.get();
            versions.contains(&found.as_ref().map_or(0, |it| it.version))
                && found.as_ref().is_none_or(|it| it.body == record(leg, it.version).0.body)
        };
        let has_mail = match (asker.party, mail) {
            (Party::B, [Reply::MessageFragment(it)]) => self.message.sent.get() > 0 && *it == self.message(),
            (party, []) => party == Party::A || least[2] == 0,
            _ => false,
        };
        has_mail && is_fresh(asker, &records.own) && is_fresh(asker.other(), &records.theirs)
    }

    /// Asks as the library does: it hears of no refusal, and takes the first answer to any of its tries.
    async fn ask(&self, rig: &Rig, leg: Leg, request: Request, is_right: impl Fn(&[Reply]) -> bool) -> End {
        let (sender, mut answers) = mpsc::unbounded_channel();
        let token = Validity { since: self.since, lasts_s: TOKEN_S, overdue_s: 0 };
        for tries in 0..TRIES {
            if self.start.elapsed() > TO_BEGIN && !self.has_begun() {
                return End::TurnedAway;
            }
            let (sender, nearest) = (sender.clone(), mix(self.id.0, leg.party as u64) % 3);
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
    use super::*;
    use crate::{Limits, MemoryStore};

    #[test]
    fn an_answer_that_lacks_an_acknowledged_write_is_wrong() {
        let (call, mut store) = (Call::new(CallId(7), Instant::now()), MemoryStore::new(Limits::default()));
        let (a, now) = (Leg { call: call.id, party: Party::A }, wire::Instant(0));
        let (first, claim) = record(a, 1);
        let mut answers = vec![store.handle(now, a.other(), Request::fetch(FIRST_NUMBER))];
        for (writes, fragment) in [(&call.records[0], first), (&call.message, call.message())] {
            writes.sent.set(1);
            store.handle(now, a, Request::Put(fragment, Some(claim)));
            answers.push(store.handle(now, a.other(), Request::fetch(FIRST_NUMBER)));
        }
        let verdicts = |least| [0, 1, 2].map(|n| call.is_fresh(a.other(), least, &answers[n]));
        assert_eq!(verdicts([0, 0, 0]), [true, true, true]);
        assert_eq!(verdicts([1, 0, 0]), [false, true, true]);
        assert_eq!(verdicts([1, 0, 1]), [false, false, true]);
        assert!(
            !Call::new(CallId(8), Instant::now()).is_fresh(a.other(), [0; 3], &answers[1]),
            "nobody wrote that"
        );
    }
}
