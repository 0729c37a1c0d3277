//! The check after a cold start: the cell's proxies vote on whether it still has everything.
//!
//! No disk can show that it was not restored, so only memory counts. A proxy votes *yes* if it has run since before the
//! cold start, and the cell has the last write that it saw. It takes most of the proxies, since one may have been cut off
//! while the others went on. If they can't be had, the cell begins a new [epoch](super::history).

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tonic::Status;
use tracing::{info, warn};

use super::Client;
use super::history::{self, History, Recorded};
use super::proto::{Compare, Delete, Operation, Put, Range, Txn};
use crate::keys;
use crate::rules::{checked, with_checksum};

/// How long a majority waits for the rest, one of which may know of a write from the cell's last moment.
const FOR_STRAGGLERS: Duration = Duration::from_secs(1);
/// How long mail is held up for a majority. A proxy that runs finds a cell again within half of this.
const FOR_A_MAJORITY: Duration = Duration::from_secs(10);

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
        let yes = self.votes.values().filter(|&&vote| vote).count();
        if 2 * yes > proxies {
            let is_complete = self.votes.len() >= proxies || waited >= FOR_STRAGGLERS;
            if is_complete { Outcome::Passed } else { Outcome::Open }
        } else if 2 * (self.votes.len() - yes) >= proxies || waited >= FOR_A_MAJORITY {
            Outcome::Failed
        } else {
            Outcome::Open
        }
    }
}

/// Has a gate open a check, while it keeps proxies out.
pub async fn open(client: &Client) -> Result<(), Status> {
    // If this node's history is damaged, the other gate of the cold start does this.
    if let Recorded::History(history) = history::read(client).await? {
        client.transact(history.question_date(client).await?).await?;
    }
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
    let changes = match check.outcome(voter.proxies, voter.waited) {
        Outcome::Open if has_voted => return Ok(()),
        Outcome::Open => vec![check.put()],
        Outcome::Passed => {
            info!("most proxies find that the cell has lost nothing in its cold start");
            let close = Operation::Delete(Delete { key: keys::CHECK.into() });
            vec![close, Operation::Txn(history.confirm_date(client).await?)]
        }
        Outcome::Failed => {
            warn!("too few proxies remember the cell from before its cold start, so it may have lost mail");
            return history.end(client, history.epoch, Some(unchanged)).await;
        }
    };
    client.transact(Txn::new(Some(unchanged), changes).or_else([super::level()])).await.map(drop)
}

#[cfg(test)]
mod tests {
    use super::Outcome::*;
    use super::*;

    /// The outcome at once, after the wait for stragglers, and after the longest wait.
    fn outcomes(yes: u64, no: u64, proxies: usize) -> [Outcome; 3] {
        let check = Check { id: 1, votes: (0..yes + no).map(|name| (name, name < yes)).collect() };
        [Duration::ZERO, FOR_STRAGGLERS, FOR_A_MAJORITY].map(|waited| check.outcome(proxies, waited))
    }

    #[test]
    fn only_most_of_the_proxies_can_pass_a_check() {
        assert_eq!(outcomes(2, 0, 2), [Passed, Passed, Passed]);
        assert_eq!(outcomes(4, 1, 6), [Open, Passed, Passed]);
        assert_eq!(outcomes(1, 0, 2), [Open, Open, Failed]);
        assert_eq!(outcomes(3, 2, 6), [Open, Open, Failed]);
    }

    #[test]
    fn a_check_that_can_no_longer_pass_holds_up_no_mail() {
        for (yes, no, proxies) in [(0, 1, 1), (1, 1, 2), (0, 3, 6)] {
            assert_eq!(outcomes(yes, no, proxies), [Failed, Failed, Failed]);
        }
    }
}
