//! A second node's word for what the first has said.
//!
//! etcd's nodes agree on a log, but each applies it to a database of its own, which has no checksums. A node with a
//! flipped bit can lack a ledger, and can alone think that a compare-and-swap has succeeded. So no one node decides.

use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::error::Elapsed;
use tokio::time::timeout;
use tonic::Status;

use super::Client;
use super::contact::SLOWEST_ANSWER;
use super::proto::{Operation, Range, Ranged, Transacted, Txn};
use super::watermark::{Position, Stamp};
use crate::job::REQUEST_TIMEOUT;

/// How long one other node is waited for before the next is asked too. That is what a node that has just paused costs.
const HEDGE: Duration = Duration::from_millis(100);

/// A read of fewer items goes to both at once. Its proxy is far from busy, so the saving is not worth a lost packet's delay.
const FEW: usize = 16;

/// For each of some items, the `N` ranges that may be read. One that is left out is answered as empty.
pub type Ranges<const N: usize> = Vec<[Option<Range>; N]>;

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
    ranges: Ranges<N>,
    stamp: Stamp,
) -> Result<Reading<N>, Status> {
    let position = stamp.look_for(!ranges.is_empty());
    let shapes: Vec<_> = ranges.iter().map(|item| item.each_ref().map(Option::is_some)).collect();
    let operations: Vec<_> =
        ranges.into_iter().flatten().flatten().map(Operation::Range).chain(position).collect();
    let count = operations.len() - Position::RANGES;
    let Reading::<1> { items, position, member } = client.transact(Txn::new(None, operations)).await?.into();
    if items.len() != count {
        return Err(Status::internal("the answer is not that of the request"));
    }
    let mut answers = items.into_iter().flatten();
    let mut answer = |is_read: bool| is_read.then(|| answers.next()).flatten().unwrap_or_default();
    Ok(Reading { items: shapes.into_iter().map(|shape| shape.map(&mut answer)).collect(), position, member })
}

/// One read, for the other nodes in turn. The second is asked only if the first is slow, fails, or does not agree.
pub struct Opinions<'a, const N: usize> {
    unasked: std::slice::Iter<'a, Client>,
    question: (Ranges<N>, Stamp),
    asked: JoinSet<Result<Result<Reading<N>, Status>, Elapsed>>,
    has_one: bool,
}

impl<'a, const N: usize> Opinions<'a, N> {
    pub fn ask(others: &'a [Client], ranges: Ranges<N>, stamp: Stamp) -> Self {
        let mut opinions =
            Self { unasked: others.iter(), question: (ranges, stamp), asked: JoinSet::new(), has_one: false };
        opinions.ask_another();
        if opinions.question.0.len() < FEW {
            opinions.ask_another();
        }
        opinions
    }

    fn ask_another(&mut self) {
        if let Some(other) = self.unasked.next() {
            let (ranges, stamp) = self.question.clone();
            self.asked.spawn(timeout(REQUEST_TIMEOUT, read(other.clone(), ranges, stamp)));
        }
    }

    /// The next answer to come. After the first, it waits only as long as a node that is running can take.
    pub async fn next(&mut self) -> Option<Reading<N>> {
        loop {
            if self.asked.is_empty() {
                self.ask_another();
            }
            let patience = if self.has_one { SLOWEST_ANSWER } else { HEDGE };
            match timeout(patience, self.asked.join_next()).await {
                Ok(Some(Ok(Ok(Ok(reading))))) => {
                    self.has_one = true;
                    return Some(reading);
                }
                Ok(Some(_)) => {}
                Err(_) if !self.has_one => self.ask_another(),
                Ok(None) | Err(_) => return None,
            }
        }
    }
}

impl<const N: usize> Drop for Opinions<'_, N> {
    /// Lets the slower read finish, since etcd logs an error for each one that is cancelled.
    fn drop(&mut self) {
        self.asked.detach_all();
    }
}
