//! A model of one store cell: etcd nodes behind their start-up gates, holding the mailbox's own in-memory store.
//!
//! Consensus is not run message by message. The model keeps what matters to callers: when the cell answers,
//! how long that takes, and which fragments are on which disks.

use emulation::{Act, Change, Dice, Link, Use};
use mailbox::{Limits, MemoryStore};
use scenario::{Disk, INSIDE_SITE, Scenario};
use serde::{Deserialize, Serialize};
use wire::mail::{Reply, Request};
use wire::{Instant, Leg, SiteId, Span};

use crate::engine::{Envelope, Island, Post, Sack, Tick};
use crate::layout::{Address, HALF_SERVICE, Layout};

/// How long etcd was out after its leader died, from the design's measurements.
const ELECTION: Span = Span::from_millis(1_100);

/// From a node's start until its start-up gate lets it vote. With an election, this makes the 1.5 s of a cold start.
const GATE: Span = Span::from_millis(400);

/// How often nodes look at each other. It is etcd's heartbeat.
const HEARTBEAT_TICKS: u64 = 1_000;

/// A request from a proxy.
#[derive(Serialize, Deserialize)]
pub struct Question {
    /// Echoed in the answer.
    pub id: u64,
    /// The party on whose behalf it is made.
    pub asker: Leg,
    /// What it wants.
    pub request: Request,
}

/// The cell's answer to a proxy.
#[derive(Serialize, Deserialize)]
pub struct Answer {
    /// The id of the question.
    pub id: u64,
    /// There are none if the cell could not be reached or had no quorum.
    pub replies: Vec<Reply>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum NodeState {
    /// Since this time.
    Down(Instant),
    /// It started at this time, and may not vote or answer yet.
    Gated(Instant),
    Voting,
}

#[derive(Debug)]
struct Node {
    site: SiteId,
    node_state: NodeState,
    paused: bool,
    /// How much of the log is on its disk.
    has: usize,
}

/// An island with one cell.
pub struct Cell {
    nodes: Vec<Node>,
    /// By (from, to) node. They carry nothing, and follow faults only to tell of cuts and delays.
    links: Vec<Vec<Link>>,
    /// The last node to be elected. It leads only while it has a quorum.
    leader: usize,
    electing_since: Option<Instant>,
    /// Every fragment that was stored, so that the store can be rebuilt from what a disk has.
    log: Vec<(Instant, Leg, Request)>,
    store: MemoryStore,
    dice: Dice,
}

impl Cell {
    /// The cell with this index, up and empty.
    pub fn new(scenario: &Scenario, index: usize) -> Self {
        let sites = &scenario.world.stores[index];
        let mut dice = Dice::new(scenario.seed, Use::Cell, index as u64);
        let links = |&from| sites.iter().map(|&to| Link::new(scenario, from, to)).collect();
        Self {
            nodes: sites
                .iter()
                .map(|&site| Node { site, node_state: NodeState::Voting, paused: false, has: 0 })
                .collect(),
            links: sites.iter().map(links).collect(),
            leader: dice.below(sites.len()),
            electing_since: None,
            log: Vec::new(),
            store: MemoryStore::new(Limits::default()),
            dice,
        }
    }

    /// The node that leads, or that last did.
    pub fn leader(&self) -> usize {
        self.leader
    }

    /// Begins or undoes a fault on the network.
    pub fn apply(&mut self, now: Instant, change: &Change) {
        self.links.iter_mut().flatten().for_each(|link| link.apply(now, change));
    }

    /// Signals or starts a node, in a run whose time 0 is `zero`.
    pub fn act(&mut self, now: Instant, zero: Instant, node: usize, act: Act) {
        let node = &mut self.nodes[node];
        match (act, node.node_state) {
            (Act::Start(disk), NodeState::Down(since)) => {
                let halfway = zero + (since - zero) / 2;
                node.has = match disk {
                    Disk::Kept => node.has,
                    Disk::Empty => 0,
                    Disk::Old => node.has.min(self.log.partition_point(|entry| entry.0 <= halfway)),
                };
                node.node_state = NodeState::Gated(now);
            }
            (_, NodeState::Down(_)) | (Act::Start(_), _) => {}
            (Act::Kill | Act::Terminate, _) => (node.node_state, node.paused) = (NodeState::Down(now), false),
            (Act::Stop | Act::Continue, _) => node.paused = act == Act::Stop,
        }
    }

    /// The replies to a proxy at `site`, and how long links make them take. Nothing without a quorum.
    pub fn ask(
        &mut self,
        now: Instant,
        site: SiteId,
        asker: Leg,
        request: Request,
    ) -> Option<(Vec<Reply>, Span)> {
        let commit = self.commit_time(now)?;
        let proxy = self.nodes.iter().position(|node| node.site == site)?;
        let by_way_of =
            |node| Some(self.round_trip(now, proxy, node)? + self.round_trip(now, node, self.leader)?);
        let reach = self.voters().filter_map(by_way_of).min()?;
        let replies = self.store.handle(now, asker, request.clone());
        if matches!(replies[..], [Reply::Stored(..)]) {
            self.log.push((now, asker, request));
            self.replicate(now);
        }
        Some((replies, reach + commit))
    }

    /// Opens start-up gates and holds elections.
    pub fn heartbeat(&mut self, now: Instant) {
        let all = 0..self.nodes.len();
        let ready =
            |node: &Node| !node.paused && matches!(node.node_state, NodeState::Gated(at) if now - at >= GATE);
        let led = self.commit_time(now).is_some();
        let gathered = all.clone().all(|node| {
            (self.votes(node) || ready(&self.nodes[node])) && self.round_trip(now, 0, node).is_some()
        });
        for node in all {
            let opens = if led { self.round_trip(now, self.leader, node).is_some() } else { gathered };
            if opens && ready(&self.nodes[node]) {
                self.nodes[node].node_state = NodeState::Voting;
            }
        }
        if led {
            self.replicate(now);
        } else {
            self.elect(now);
        }
    }

    /// The longest log among those that can gather a quorum wins, and what is not in it is gone.
    fn elect(&mut self, now: Instant) {
        let candidates: Vec<_> =
            self.voters().filter(|&node| self.quorum_time(now, node).is_some()).collect();
        let winner = candidates.into_iter().max_by_key(|&node| (self.nodes[node].has, self.dice.bits()));
        self.electing_since = winner.and(self.electing_since.or(Some(now)));
        let (Some(winner), Some(since)) = (winner, self.electing_since) else { return };
        if now - since < ELECTION {
            return;
        }
        (self.leader, self.electing_since) = (winner, None);
        if self.nodes[winner].has < self.log.len() {
            self.log.truncate(self.nodes[winner].has);
            self.nodes.iter_mut().for_each(|node| node.has = node.has.min(self.log.len()));
            self.store = MemoryStore::new(Limits::default());
            for (at, asker, request) in self.log.iter().cloned() {
                self.store.handle(at, asker, request);
            }
        }
    }

    fn replicate(&mut self, now: Instant) {
        for node in 0..self.nodes.len() {
            if self.votes(node) && self.round_trip(now, self.leader, node).is_some() {
                self.nodes[node].has = self.log.len();
            }
        }
    }

    /// How long the leader needs to commit, if it still leads.
    fn commit_time(&self, now: Instant) -> Option<Span> {
        let leader = self.leader;
        self.quorum_time(now, leader)
            .filter(|_| self.electing_since.is_none() && self.nodes[leader].has == self.log.len())
    }

    /// How long `node` needs to hear from a majority, itself included, of those no further on than it is.
    fn quorum_time(&self, now: Instant, node: usize) -> Option<Span> {
        let followers = self.voters().filter(|&other| self.nodes[other].has <= self.nodes[node].has);
        let mut trips: Vec<_> = followers.filter_map(|other| self.round_trip(now, node, other)).collect();
        trips.sort_unstable();
        trips.get(self.nodes.len() / 2).copied().filter(|_| self.votes(node))
    }

    fn votes(&self, node: usize) -> bool {
        self.nodes[node].node_state == NodeState::Voting && !self.nodes[node].paused
    }

    fn voters(&self) -> impl Iterator<Item = usize> {
        (0..self.nodes.len()).filter(|&node| self.votes(node))
    }

    fn round_trip(&self, now: Instant, a: usize, b: usize) -> Option<Span> {
        if self.nodes[a].site == self.nodes[b].site {
            return Some(INSIDE_SITE * 2);
        }
        Some(self.links[a][b].delay(now)? + self.links[b][a].delay(now)?)
    }
}

impl Island for Cell {
    fn tick(&mut self, now: Tick, arrivals: &mut Sack, post: &mut Post) {
        if now.0.is_multiple_of(HEARTBEAT_TICKS) {
            self.heartbeat(now.time());
        }
        arrivals.drain(|Envelope { from, to, .. }, bytes| {
            let Address::Relay(proxy) = from.into() else { unreachable!("only proxies know a cell") };
            let Question { id, asker, request } = wire::decode(bytes).expect("a proxy wrote it");
            let (replies, takes) = self.ask(now.time(), proxy.site, asker, request).unwrap_or_default();
            let back = Envelope { at: Tick::nearest(now.time() + takes + HALF_SERVICE), from: to, to: from };
            post.send(Layout::site(proxy.site), back, &wire::encode(&Answer { id, replies }));
        });
    }
}

#[cfg(test)]
mod tests;
