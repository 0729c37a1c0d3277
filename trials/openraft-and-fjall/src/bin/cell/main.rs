//! A trial of a cell on openraft and fjall, with Meshline's unchanged rules as its state machine.
//!
//! usage: cell PLACE DIR [new|no-floor]     $SPEED makes the cell's clock faster, and $DELAY_MS delays each request to a peer.

mod log;
mod peers;
#[allow(dead_code)]
#[rustfmt::skip]
#[path = "../../../../../crates/runtime/mailbox/src/rules.rs"]
mod rules;
mod state;

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use openraft::{Config, ReadPolicy, SnapshotPolicy};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use tokio::net::TcpListener;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{Instant, sleep};
use wire::Leg;
use wire::mail::{Reply, Request};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// An entry of the log: the time that the leader has served since its last, and encoded puts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Puts(u64, ByteBuf);

impl std::fmt::Display for Puts {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("puts")
    }
}

openraft::declare_raft_types!(pub C: D = Puts, R = Vec<Vec<Reply>>, Node = openraft::EmptyNode);
pub type Raft = openraft::Raft<C, state::State>;

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_allocvec(value).unwrap()
}

pub fn decode<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> T {
    postcard::from_bytes(bytes).unwrap()
}

pub fn setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |it| it.parse().unwrap())
}

/// One proxy's requests of one kind, and the way back.
type Job = (Vec<(u64, Leg, Request)>, mpsc::UnboundedSender<Vec<(u64, Vec<Reply>)>>);

#[tokio::main(worker_threads = 2)]
async fn main() {
    let args: Vec<_> = std::env::args().collect();
    let (place, dir, mode) = (args[1].parse::<u64>().unwrap(), std::path::Path::new(&args[2]), args.get(3).map_or("", |it| it));
    let began = Instant::now();
    let (log, state) = (log::Log::open(&dir.join("log")), state::State::open(&dir.join("state")));
    let node = Arc::new(peers::Node { log: log.clone(), state: state.clone(), floor: OnceLock::new(), raft: OnceLock::new() });
    tokio::spawn(node.clone().serve(place));
    let opened = began.elapsed();
    let floor = node.find_floor(place, mode.is_empty()).await;
    let config = Config {
        heartbeat_interval: 50,
        election_timeout_min: 400,
        election_timeout_max: 600,
        install_snapshot_timeout: 600_000,
        snapshot_policy: SnapshotPolicy::LogsSinceLast(2_000.min(setting("KEEP_LOG", 12_000))),
        max_in_snapshot_log_to_keep: setting("KEEP_LOG", 12_000),
        max_payload_entries: 16,
        allow_log_reversion: Some(true),
        enable_leader_restore: Some(false),
        enable_pre_vote: Some(true),
        ..Config::default()
    };
    let raft = Raft::new(place, Arc::new(config.validate().unwrap()), peers::Dialer(floor), log.clone(), state.clone()).await.unwrap();
    _ = node.raft.set(raft.clone());
    if mode == "new" && place == 0 {
        raft.initialize(BTreeMap::from([0, 1, 2].map(|it| (it, openraft::EmptyNode::default())))).await.unwrap();
    }
    let queues = [true, false].map(|are_puts| {
        let (sender, jobs) = mpsc::channel(300);
        tokio::spawn(work(raft.clone(), state.clone(), jobs, are_puts));
        sender
    });
    let watched = raft.clone();
    tokio::spawn(async move {
        while log.last() < floor || state.view().meta.last_log_id < floor { sleep(Duration::from_millis(20)).await }
        println!("node {place} opened its disk in {opened:.1?}, and had caught up after {:.1?}", began.elapsed());
        for was in std::iter::repeat(()).scan(false, |led, ()| Some(std::mem::replace(led, watched.is_leader()))) {
            if !was && watched.is_leader() { println!("node {place} leads") }
            sleep(Duration::from_millis(50)).await;
        }
    });
    let listener = TcpListener::bind(("127.0.0.1", trial::CLIENT_PORT + place as u16)).await.unwrap();
    while let Ok((stream, _)) = listener.accept().await {
        _ = stream.set_nodelay(true);
        let ((from, mut to), (back, mut answers), queues, raft) = (stream.into_split(), mpsc::unbounded_channel(), queues.clone(), raft.clone());
        tokio::spawn(async move {
            let mut all = Vec::new();
            while answers.recv_many(&mut all, 64).await > 0 {
                let frame = wire::encode(&all.drain(..).flatten().collect::<Vec<(u64, Vec<Reply>)>>());
                if trial::send(&mut to, &frame).await.is_err() { break }
            }
        });
        tokio::spawn(async move {
            let mut from = tokio::io::BufReader::new(from);
            while let (Ok(frame), true) = (trial::receive(&mut from).await, raft.is_leader()) {
                let all: Vec<(u64, Leg, Request)> = wire::decode(&frame).unwrap();
                let (puts, fetches) = all.into_iter().partition::<Vec<_>, _>(|it| matches!(it.2, Request::Put(..)));
                for (queue, some) in queues.iter().zip([puts, fetches]).filter(|it| !it.1.is_empty()) {
                    _ = queue.try_send((some, back.clone()));
                }
            }
        });
    }
}

/// All that has come in 5 ms goes in one entry of the log, or is read after one round of heartbeats.
async fn work(raft: Raft, state: state::State, mut queue: mpsc::Receiver<Job>, are_puts: bool) {
    let (in_flight, speed, mut last) = (Arc::new(Semaphore::new(16)), setting("SPEED", 1), Instant::now());
    loop {
        let (permit, mut jobs) = (in_flight.clone().acquire_owned().await, Vec::new());
        queue.recv_many(&mut jobs, 24).await;
        let elapsed = std::mem::replace(&mut last, Instant::now()).elapsed().min(Duration::from_secs(2));
        let (raft, state) = (raft.clone(), state.clone());
        tokio::spawn(async move {
            let requests: Vec<_> = jobs.iter().flat_map(|it| &it.0).map(|it| (it.1, &it.2)).collect();
            let replies = if are_puts {
                raft.client_write(Puts(elapsed.as_micros() as u64 * speed, wire::encode(&requests).into())).await.ok()?.data
            } else {
                raft.ensure_linearizable(ReadPolicy::ReadIndex).await.ok()?;
                state.fetch(&requests)
            };
            let mut replies = replies.into_iter();
            jobs.iter().for_each(|(some, back)| _ = back.send(some.iter().map(|it| it.0).zip(&mut replies).collect()));
            Some(drop(permit))
        });
        if queue.len() < 24 { sleep(Duration::from_millis(4)).await }
    }
}
