//! Hashes of the nodes' databases, all at one revision.
//!
//! A node applies no write while it makes a hash on request, which takes a large cell seconds. etcd 3.7 also makes one in
//! each compaction, a few keys at a time, and keeps the last ten. So those are used where they can be had.

use tokio::task::JoinSet;
use tonic::Status;

use crate::etcd::proto::{Hashed, Txn};
use crate::etcd::{Client, level};
use crate::job::REQUEST_TIMEOUT;

/// A compaction at this revision does nothing, but ends only after those before it.
const NO_REVISION: i64 = -1;

/// The hashes of these `nodes`, if all serve and can be compared just now.
pub async fn of<const N: usize>(nodes: [&Client; N]) -> Option<[u32; N]> {
    let (mut latest, mut keep_hashes) = (i64::MAX, true);
    for node in nodes {
        let status = node.status().await.ok().filter(|it| it.is_serving())?;
        latest = latest.min(status.header.revision);
        keep_hashes &= !status.version.starts_with("3.4.");
    }
    if keep_hashes {
        return if_level(&of_a_compaction(nodes).await.ok()?);
    }
    // An idle cell has compacted its latest revision. etcd hashes that afresh only as revision 0.
    if let Ok(answers) = ask(nodes, latest).await {
        return if_level(&answers);
    }
    let answers = ask(nodes, 0).await.ok()?;
    if_level(&answers).filter(|_| answers.iter().all(|it| it.header.revision == latest))
}

async fn of_a_compaction<const N: usize>(nodes: [&Client; N]) -> Result<Vec<Hashed>, Status> {
    let compact =
        |revision, waits| on_each(nodes, move |node| async move { node.compact(revision, waits).await });
    // A node keeps no hash of a compaction that was ordered while another ran.
    compact(NO_REVISION, true).await?;
    let revision = new_revision(nodes).await?;
    compact(revision, true).await?;
    // For its last compaction it would then make one on request. For an earlier one it gives an error.
    compact(new_revision(nodes).await?, false).await?;
    ask(nodes, revision).await
}

/// Has the cell write something. A node that has just had a snapshot may refuse.
async fn new_revision<const N: usize>(nodes: [&Client; N]) -> Result<i64, Status> {
    let write =
        async |node: &Client| node.with_timeout(REQUEST_TIMEOUT).transact(Txn::new(None, [level()])).await;
    match write(nodes[0]).await {
        Ok(answer) => Ok(answer.header.revision),
        Err(_) => Ok(write(nodes[1]).await?.header.revision),
    }
}

async fn ask<const N: usize>(nodes: [&Client; N], revision: i64) -> Result<Vec<Hashed>, Status> {
    on_each(nodes, |node| async move { node.hash(revision).await }).await
}

/// The hashes in the `answers`, if they cover the same revisions.
fn if_level<const N: usize>(answers: &[Hashed]) -> Option<[u32; N]> {
    let is_level = answers.windows(2).all(|two| two[0].compacted == two[1].compacted);
    is_level.then(|| std::array::from_fn(|node| answers[node].hash))
}

/// Makes a `request` of all `nodes` at once, and gives their answers in order.
async fn on_each<const N: usize, T: Send + 'static, F>(
    nodes: [&Client; N],
    request: impl Fn(Client) -> F,
) -> Result<Vec<T>, Status>
where
    F: Future<Output = Result<T, Status>> + Send + 'static,
{
    let mut answers = Vec::new();
    for answer in nodes.map(|node| JoinSet::from_iter([request(node.clone())])) {
        answers.extend(answer.join_all().await);
    }
    answers.into_iter().collect()
}
