//! Health checks and failover between a cell's nodes, for a proxy.
//!
//! A request to a paused node, or one forwarded to a paused leader, is neither answered nor refused. So the proxy polls
//! every node's status, and restarts its work as soon as the chosen node or the Raft term changes.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::proto::Range;
use super::{Client, Endpoint};
use crate::job::REQUEST_TIMEOUT;
use crate::keys;

/// Polling interval: one etcd heartbeat, since nothing changes faster.
const POLL: Duration = Duration::from_millis(100);
/// How often a node is asked for a read that needs its leader.
const PROBE: Duration = Duration::from_millis(500);
/// Timeout of a poll: twice the longest RTT on Earth, and less than an election takes.
pub const SLOWEST_ANSWER: Duration = Duration::from_millis(800);
/// A node is slow if a read takes it twice as long as any other, and this much more. It is then used last for a while.
const SLOWER_BY: Duration = Duration::from_millis(100);
const SLOW_FOR: Duration = Duration::from_secs(10);

/// How each node is doing, if it is serving.
pub type Terms = Vec<Option<Serving>>;

#[derive(Clone, Copy, PartialEq)]
pub struct Serving {
    /// Its Raft term.
    term: u64,
    is_slow: bool,
    /// The quickest that it has ever answered.
    round_trip: Duration,
}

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
        let probes: Arc<[Probe]> = clients.iter().cloned().map(Probe::start).collect();
        for (node, client) in clients.iter().enumerate() {
            tokio::spawn(poll(node, client.clone(), probes.clone(), news.clone()));
        }
        Self { clients, terms }
    }

    /// The round trip to the farthest node that serves, with no queue on the way.
    pub fn distance(&self) -> Duration {
        self.terms.borrow().iter().flatten().map(|it| it.round_trip).max().unwrap_or_default()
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
        let others =
            ranked(&terms.borrow()).into_iter().filter(|it| self.clients.len() == 1 || it.0 != choice.0);
        let others = others.map(|(node, _)| self.clients[node].clone()).collect();
        tokio::select! {
            output = work(Nodes { chosen: self.clients[choice.0].clone(), others }) => Some(output),
            _ = terms.wait_for(|terms| choose(terms) != Some(choice)) => None,
        }
    }
}

/// The nodes in the latest term, nearest first and slow ones last. One in an older term still follows a deposed leader.
fn ranked(terms: &Terms) -> Vec<Choice> {
    let latest = terms.iter().flatten().map(|it| it.term).max().unwrap_or(0);
    let those = |is_slow| {
        (0..terms.len())
            .filter(move |&node| terms[node].is_some_and(|it| (it.term, it.is_slow) == (latest, is_slow)))
    };
    those(false).chain(those(true)).map(|node| (node, latest)).collect()
}

/// Picks the node of this `rank`, wrapping round.
fn choose(terms: &Terms, rank: usize) -> Option<Choice> {
    ranked(terms).into_iter().cycle().nth(rank)
}

/// How long a node's last read took. One whose disk is slow, or whose leader can't hear it, shows nothing in its status.
pub struct Probe(watch::Receiver<Duration>);

impl Probe {
    pub fn start(client: Client) -> Self {
        let (news, took) = watch::channel(Duration::ZERO);
        tokio::spawn(async move {
            while !news.is_closed() {
                let began = Instant::now();
                let answer = timeout(REQUEST_TIMEOUT, client.range(Range::of(keys::DATE))).await;
                // An answer that came in time counts as such, even if this process was paused before it could look.
                news.send_replace(answer.map_or(Duration::MAX, |_| began.elapsed()));
                sleep_until(began + PROBE).await;
            }
        });
        Self(took)
    }

    fn took(&self) -> Duration {
        *self.0.borrow()
    }

    /// Whether that read went unanswered for as long as a request lives.
    pub fn is_hung(&self) -> bool {
        self.took() == Duration::MAX
    }
}

async fn poll(node: usize, client: Client, probes: Arc<[Probe]>, news: watch::Sender<Terms>) {
    let (mut slow_until, mut round_trip) = (Instant::now(), SLOWEST_ANSWER);
    while !news.is_closed() {
        let asked = Instant::now();
        let status = timeout(SLOWEST_ANSWER, client.status()).await.ok().and_then(Result::ok);
        if status.is_some() {
            round_trip = round_trip.min(asked.elapsed());
        }
        let others = (0..probes.len()).filter(|&other| other != node).map(|other| probes[other].took());
        if others.max().is_some_and(|slowest| probes[node].took().saturating_sub(SLOWER_BY) / 2 > slowest) {
            slow_until = Instant::now() + SLOW_FOR;
        }
        let status = status.filter(|status| status.is_serving() && !probes[node].is_hung());
        let serving = status.map(|status| Serving {
            term: status.term,
            is_slow: Instant::now() < slow_until,
            round_trip,
        });
        news.send_if_modified(|terms| std::mem::replace(&mut terms[node], serving) != serving);
        sleep(POLL).await;
    }
}
