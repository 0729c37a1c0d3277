//! Health checks and failover between a cell's nodes, for a proxy.
//!
//! A request to a paused node, or one forwarded to a paused leader, is neither answered nor refused. So the proxy polls
//! every node's status, and restarts its work as soon as the chosen node or the Raft term changes.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tonic::transport::Endpoint;

use super::Client;
use super::proto::Range;
use crate::job::REQUEST_TIMEOUT;
use crate::keys;

/// Polling interval: one etcd heartbeat, since nothing changes faster.
const POLL: Duration = Duration::from_millis(100);
/// How often a node is asked for a read that needs its leader.
const PROBE: Duration = Duration::from_millis(500);
/// Timeout of a poll: twice the longest RTT on Earth, and less than an election takes.
pub const SLOWEST_ANSWER: Duration = Duration::from_millis(800);

/// Each node's Raft term, if it is serving.
pub type Terms = Vec<Option<u64>>;

/// A node, and the term in which it was picked.
type Choice = (usize, u64);

/// The node that does some work, and those that can confirm what it says.
pub struct Nodes {
    pub chosen: Client,
    /// The others that are serving. A proxy that knows only one node has it confirm itself.
    pub others: Vec<Client>,
}

#[derive(Clone)]
pub struct Contact {
    clients: Arc<[Client]>,
    terms: watch::Receiver<Terms>,
}

impl Contact {
    /// Starts to watch `endpoints`, on the current runtime.
    /// It publishes their terms as `news`.
    pub fn new(endpoints: &[Endpoint], news: watch::Sender<Terms>) -> Self {
        let clients: Arc<[Client]> = endpoints.iter().map(Client::new).collect();
        news.send_replace(vec![None; clients.len()]);
        let terms = news.subscribe();
        for (node, client) in clients.iter().enumerate() {
            tokio::spawn(poll(node, client.clone(), news.clone()));
        }
        Self { clients, terms }
    }

    /// Runs `work` on the node with this `rank`, from 0 for the best, once there is one. It is dropped if the
    /// choice changes meanwhile.
    pub async fn with_node<F: Future>(
        &self,
        rank: usize,
        work: impl FnOnce(Nodes) -> F,
    ) -> Option<F::Output> {
        let (mut terms, choose) = (self.terms.clone(), |terms: &Terms| choose(terms, rank));
        let choice =
            terms.wait_for(|terms| choose(terms).is_some()).await.ok().and_then(|terms| choose(&terms))?;
        let is_other = |&node: &usize| {
            self.clients.len() == 1 || node != choice.0 && terms.borrow()[node] == Some(choice.1)
        };
        let others =
            (0..self.clients.len()).filter(is_other).map(|node| self.clients[node].clone()).collect();
        tokio::select! {
            output = work(Nodes { chosen: self.clients[choice.0].clone(), others }) => Some(output),
            _ = terms.wait_for(|terms| choose(terms) != Some(choice)) => None,
        }
    }
}

/// Picks the node of this `rank` among those in the latest term, nearest first and wrapping round. A node in an older
/// term still follows a deposed leader.
fn choose(terms: &Terms, rank: usize) -> Option<Choice> {
    let latest = *terms.iter().flatten().max()?;
    Some(((0..terms.len()).filter(|&node| terms[node] == Some(latest)).cycle().nth(rank)?, latest))
}

/// Whether the node's last read went unanswered for as long as a request lives. One whose disk has hung, or whose leader
/// can't hear it, goes on naming that leader in its status.
pub fn watch_for_hangs(client: Client) -> watch::Receiver<bool> {
    let (news, is_hung) = watch::channel(false);
    tokio::spawn(async move {
        while !news.is_closed() {
            let next = Instant::now() + PROBE;
            news.send_replace(timeout(REQUEST_TIMEOUT, client.range(Range::of(keys::DATE))).await.is_err());
            sleep_until(next).await;
        }
    });
    is_hung
}

async fn poll(node: usize, client: Client, news: watch::Sender<Terms>) {
    let is_hung = watch_for_hangs(client.clone());
    while !news.is_closed() {
        let status = timeout(SLOWEST_ANSWER, client.status()).await.ok().and_then(Result::ok);
        let term =
            status.filter(|status| status.is_serving() && !*is_hung.borrow()).map(|status| status.term);
        news.send_if_modified(|terms| std::mem::replace(&mut terms[node], term) != term);
        sleep(POLL).await;
    }
}
