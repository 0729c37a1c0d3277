//! The check after a cold start: the cell's proxies vote on whether it still has everything.
//!
//! No disk can show that it was not restored, so only memory counts. A proxy votes *yes* if it has run since before the
//! cold start, and the cell has the last write that it saw. It takes every proxy, since only the one that acknowledged
//! a write is sure to have seen it. If they can't all be had, the cell begins a new [epoch](super::history).

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use tonic::Status;
use tracing::{info, warn};

use super::Client;
use super::history::History;
use super::proto::{Compare, Delete, Operation, Put, Range, Txn};
use crate::keys;
use crate::rules::{checked, with_checksum};

/// How long mail is held up for the last vote. A proxy that runs finds a cell again within half of this.
const FOR_ALL: Duration = Duration::from_secs(10);
/// The most of that which one look at the cell uses up. A cell that is slow or away takes no other proxy's vote either.
const MOST_PER_LOOK: Duration = Duration::from_millis(500);

/// An open check, as the cell stores it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Check {
    /// Random, so that no vote counts for a later check.
    pub id: u64,
    /// By the name of each run of a proxy.
    votes: BTreeMap<u64, bool>,
}

/// One proxy's part in a check.
pub struct Voter {
    pub name: u64,
    /// Whether it remembers the cell from before the cold start, and finds nothing missing.
    pub says_yes: bool,
    /// How many proxies the cell has.
    pub proxies: usize,
    /// For how long it has seen this check open.
    pub waited: Duration,
}

/// For how long a proxy has seen one check open, in a cell that answered.
#[derive(Default)]
pub struct Wait {
    last_look: Option<(u64, Instant)>,
    total: Duration,
}

impl Wait {
    /// Counts a look that has found this `check` open.
    pub fn note(&mut self, check: u64, now: Instant) -> Duration {
        let last = self.last_look.replace((check, now)).filter(|&(id, _)| id == check);
        self.total = last.map_or(Duration::ZERO, |(_, then)| self.total + MOST_PER_LOOK.min(now - then));
        self.total
    }
}

#[derive(Debug, PartialEq)]
enum Outcome {
    Open,
    Passed,
    Failed,
}

impl Check {
    fn put(&self) -> Operation {
        Operation::Put(Put { key: keys::CHECK.into(), value: with_checksum(wire::encode(self)) })
    }

    /// A damaged one has no votes.
    pub fn decode(value: &[u8]) -> Self {
        checked(value).and_then(|body| wire::decode(body).ok()).unwrap_or_default()
    }

    fn outcome(&self, proxies: usize, waited: Duration) -> Outcome {
        let is_unanimous = self.votes.values().all(|&vote| vote);
        if is_unanimous && self.votes.len() >= proxies {
            Outcome::Passed
        } else if !is_unanimous || waited >= FOR_ALL {
            Outcome::Failed
        } else {
            Outcome::Open
        }
    }
}

/// Has a gate open a check, while it keeps proxies out.
pub async fn open(client: &Client) -> Result<(), Status> {
    let check = Check { id: rand::random(), ..Check::default() };
    client.transact(Txn::new(None, [check.put()])).await.map(drop)
}

/// Votes in the check that is open in this `history`, and closes it if that decides it.
pub async fn vote(client: &Client, history: History, voter: Voter) -> Result<(), Status> {
    let Some(entry) = client.range(Range::of(keys::CHECK)).await?.found.pop() else { return Ok(()) };
    let mut check = Check::decode(&entry.value);
    if history.check != Some(check.id) {
        return Ok(());
    }
    let has_voted = check.votes.insert(voter.name, voter.says_yes) == Some(voter.says_yes);
    let unchanged = Compare::holds(keys::CHECK.into(), entry.value);
    let change = match check.outcome(voter.proxies, voter.waited) {
        Outcome::Open if has_voted => return Ok(()),
        Outcome::Open => check.put(),
        Outcome::Passed => {
            info!("all proxies find that the cell has lost nothing in its cold start");
            Operation::Delete(Delete { key: keys::CHECK.into() })
        }
        Outcome::Failed => {
            warn!("not all proxies remember the cell from before its cold start, so it may have lost mail");
            return history.end(client, history.epoch, Some(unchanged)).await;
        }
    };
    client.transact(Txn::new(Some(unchanged), [change]).or_else([super::level()])).await.map(drop)
}

#[cfg(test)]
mod tests {
    use super::Outcome::*;
    use super::*;

    /// The outcome at once, and after the longest wait.
    fn outcomes(yes: u64, no: u64, proxies: usize) -> [Outcome; 2] {
        let check = Check { id: 1, votes: (0..yes + no).map(|name| (name, name < yes)).collect() };
        [Duration::ZERO, FOR_ALL].map(|waited| check.outcome(proxies, waited))
    }

    #[test]
    fn only_all_of_the_proxies_can_pass_a_check() {
        assert_eq!(outcomes(2, 0, 2), [Passed, Passed]);
        assert_eq!(outcomes(1, 0, 2), [Open, Failed]);
        assert_eq!(outcomes(5, 0, 6), [Open, Failed]);
    }

    #[test]
    fn the_time_in_which_a_cell_does_not_answer_is_no_wait_for_a_vote() {
        let (mut wait, start) = (Wait::default(), Instant::now());
        let waited = [(1, 0), (1, 250), (1, 20_000), (2, 20_250)]
            .map(|(check, ms)| wait.note(check, start + Duration::from_millis(ms)).as_millis());
        assert_eq!(waited, [0, 250, 750, 0]);
    }

    #[test]
    fn a_check_that_can_no_longer_pass_holds_up_no_mail() {
        for (yes, no, proxies) in [(0, 1, 1), (1, 1, 2), (0, 3, 6), (3, 2, 6), (4, 1, 6)] {
            assert_eq!(outcomes(yes, no, proxies), [Failed, Failed]);
        }
    }
}
