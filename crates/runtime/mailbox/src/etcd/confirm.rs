//! A second node's word for what the first has said.
//!
//! etcd's nodes agree on a log, but each applies it to a database of its own, which has no checksums. A node with a
//! flipped bit can lack a ledger, and can alone think that a compare-and-swap has succeeded. So no one node decides.

use tokio::task::JoinSet;
use tokio::time::error::Elapsed;
use tokio::time::timeout;
use tonic::Status;

use super::Client;
use super::contact::SLOWEST_ANSWER;
use super::proto::{Operation, Range, Ranged, Transacted, Txn};
use super::watermark::{Position, Stamp};
use crate::job::REQUEST_TIMEOUT;

/// One node's answer to a read of `N` ranges for each of some items, all at one revision.
pub struct Reading<const N: usize> {
    pub items: Vec<[Ranged; N]>,
    pub position: Position,
    /// The ID of the node that has answered.
    pub member: u64,
}

impl<const N: usize> From<Transacted> for Reading<N> {
    fn from(answer: Transacted) -> Self {
        let mut ranges: Vec<_> = answer.outcomes.into_iter().filter_map(|outcome| outcome.range).collect();
        let last = ranges.split_off(ranges.len().saturating_sub(Position::RANGES));
        let position = last.first_chunk().map(|it| Position::new(&answer.header, it)).unwrap_or_default();
        let mut ranges = ranges.into_iter();
        let items = std::iter::from_fn(|| ranges.by_ref().take(N).collect::<Vec<_>>().try_into().ok());
        Self { items: items.collect(), position, member: answer.header.member }
    }
}

/// Reads `ranges`, and looks for `stamp`. The read is linearizable, unless it has ranges and all allow an old answer.
pub async fn read<const N: usize>(
    client: Client,
    ranges: Vec<[Range; N]>,
    stamp: Stamp,
) -> Result<Reading<N>, Status> {
    let position = stamp.look_for(!ranges.is_empty());
    let operations = ranges.into_iter().flatten().map(Operation::Range).chain(position);
    Ok(client.transact(Txn::new(None, operations)).await?.into())
}

/// One read, sent to each of the other nodes at once. So a node that has just paused costs no time.
pub struct Opinions<const N: usize> {
    asked: JoinSet<Result<Result<Reading<N>, Status>, Elapsed>>,
    has_one: bool,
}

impl<const N: usize> Opinions<N> {
    pub fn ask(others: &[Client], ranges: Vec<[Range; N]>, stamp: Stamp) -> Self {
        let ask = |other: &Client| timeout(REQUEST_TIMEOUT, read(other.clone(), ranges.clone(), stamp));
        Self { asked: others.iter().map(ask).collect(), has_one: false }
    }

    /// The next answer to come. After the first, it waits only as long as a node that is running can take.
    pub async fn next(&mut self) -> Option<Reading<N>> {
        loop {
            let answer = match self.has_one {
                true => timeout(SLOWEST_ANSWER, self.asked.join_next()).await.ok()?,
                false => self.asked.join_next().await,
            };
            if let Ok(Ok(Ok(reading))) = answer? {
                self.has_one = true;
                return Some(reading);
            }
        }
    }
}

impl<const N: usize> Drop for Opinions<N> {
    /// Lets the slower read finish, since etcd logs an error for each one that is cancelled.
    fn drop(&mut self) {
        self.asked.detach_all();
    }
}
