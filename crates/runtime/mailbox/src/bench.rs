//! Benchmark of a cell: stores fragments at a fixed rate, reads each one back, and samples the database size.
//!
//! Senders come and go as calls do. Each stores a few fragments, one at a time, through one of three proxies, and its
//! receiver then fetches them through another. Latency counts from when a fragment was due to be sent, which avoids
//! coordinated omission: a stall can't hide by slowing the load.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use hdrhistogram::Histogram;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};
use wire::mail::{MessageFragment, Reply, Request};
use wire::{CallId, Leg, Party, mix};

use crate::store::LocalCell;
use crate::{Config, Error, Limits, Mailbox};

/// Fragments for each sender. The design's 200,000 messages for 17,000 set-ups a second is six for each party, but some
/// parties store none.
const FRAGMENTS_EACH: u64 = 10;
/// Time between a sender's fragments: long enough that no two share a batch, and with it a write of the ledger.
const SPACING: Duration = Duration::from_millis(500);
/// A request that gets no answer in this many tries is counted as failed.
const TRIES: usize = 5;

/// The load to put on the cell.
#[derive(Clone, Copy, Debug)]
pub struct Load {
    /// Fragments a second.
    pub rate: u64,
    /// For how long, after a ramp of a few seconds.
    pub duration: Duration,
    /// The size of each fragment.
    pub bytes: usize,
    /// Short enough that expiry reaches its steady state early in the run.
    pub limits: Limits,
    /// How often to take a [`Sample`].
    pub interval: Duration,
}

/// Measurements over one interval of the run.
#[derive(Clone, Copy, Debug)]
pub struct Sample {
    /// When the interval ended.
    pub at: Duration,
    /// Fragments acknowledged a second.
    pub rate: f64,
    /// The median, 99th percentile and longest wait for an acknowledgement, in milliseconds.
    pub latency_ms: [f64; 3],
    /// The largest of the three database files at the end.
    pub bytes: u64,
    /// How much of such a file was in use.
    pub used_bytes: u64,
}

/// The result of a whole run.
#[derive(Clone, Debug)]
pub struct Verdict {
    /// The whole run as one interval.
    pub whole: Sample,
    /// Fragments that were acknowledged, and read back intact.
    pub verified: u64,
    /// Fragments that were acknowledged, and then missing or different within their retention.
    pub lost: u64,
    /// Fragments that were refused, never acknowledged, or fetched after their retention had passed.
    pub failed: u64,
    /// The mean of the bytes in use in the last third of the run, over that in the middle third.
    pub growth: f64,
}

struct Score {
    micros: Histogram<u64>,
    verified: u64,
    lost: u64,
    failed: u64,
}

/// Puts `load` on `cell`, which must be serving, and shows each sample as it is taken.
pub fn run(cell: &LocalCell, load: Load, mut show: impl FnMut(&Sample)) -> Result<Verdict, Error> {
    let open = |place| Mailbox::open(&Config { limits: load.limits, ..Config::etcd(cell.endpoints(place)) });
    let proxies = Arc::new([open(0)?, open(1)?, open(2)?]);
    let mut all = Histogram::<u64>::new(3).expect("three figures are allowed");
    let score = Arc::new(Mutex::new(Score { micros: all.clone(), verified: 0, lost: 0, failed: 0 }));
    let take_latencies = || {
        let micros = &mut score.lock().expect("nothing panics with the score").micros;
        std::mem::replace(micros, Histogram::new_from(micros))
    };
    let sample = |at, span: Duration, micros: &Histogram<u64>| {
        let store_statuses = [0, 1, 2].map(|place| cell.store_status(place));
        Sample {
            at,
            rate: micros.len() as f64 / span.as_secs_f64(),
            latency_ms: [0.5, 0.99, 1.0].map(|quantile| micros.value_at_quantile(quantile) as f64 / 1e3),
            bytes: store_statuses.iter().map(|store_status| store_status.bytes).max().unwrap_or(0),
            used_bytes: store_statuses.iter().map(|store_status| store_status.used_bytes).max().unwrap_or(0),
        }
    };

    let (runtime, start, ramp) = (crate::runtime()?, Instant::now(), SPACING * FRAGMENTS_EACH as u32);
    let sleep_to = |at| std::thread::sleep(start + ramp + at - Instant::now());
    let (mut samples, mut at) = (Vec::new(), Duration::ZERO);
    std::thread::scope(|scope| {
        scope.spawn(|| runtime.block_on(send(&proxies, load, start, ramp + load.duration, &score)));
        sleep_to(at);
        take_latencies();
        while at < load.duration {
            let span = load.interval.min(load.duration - at);
            at += span;
            sleep_to(at);
            let micros = take_latencies();
            all += &micros;
            samples.push(sample(at, span, &micros));
            samples.last().map(&mut show);
        }
    });
    // The mean and not the peak: compaction makes the size a sawtooth, whose peaks the samples catch only by chance.
    let size = |third: u32| {
        let within = |sample: &&Sample| sample.at > at * third / 3 && sample.at <= at * (third + 1) / 3;
        let sizes: Vec<_> = samples.iter().filter(within).map(|sample| sample.used_bytes as f64).collect();
        sizes.iter().sum::<f64>() / sizes.len() as f64
    };
    let Score { verified, lost, failed, .. } = *score.lock().expect("nothing panics with the score");
    Ok(Verdict { whole: sample(at, at, &all), verified, lost, failed, growth: size(2) / size(1) })
}

/// Starts senders on schedule for `span`, and waits for the last of them.
async fn send(
    proxies: &Arc<[Mailbox; 3]>,
    load: Load,
    start: Instant,
    span: Duration,
    score: &Arc<Mutex<Score>>,
) {
    let mut senders = JoinSet::new();
    let offsets = (0..).map(|n| Duration::from_secs_f64((n * FRAGMENTS_EACH) as f64 / load.rate as f64));
    for (n, offset) in offsets.take_while(|&offset| offset < span).enumerate() {
        sleep_until(start + offset).await;
        senders.spawn(call(proxies.clone(), n, load, start + offset, score.clone()));
        while senders.try_join_next().is_some() {}
    }
    senders.join_all().await;
}

async fn call(proxies: Arc<[Mailbox; 3]>, n: usize, load: Load, mut due: Instant, score: Arc<Mutex<Score>>) {
    let sender = Leg { call: CallId(mix(n as u64, 0)), party: Party::A };
    let mut acknowledged = Vec::new();
    for number in 1..=FRAGMENTS_EACH {
        let body =
            (0..).flat_map(|word| mix(sender.call.0 ^ number, word).to_le_bytes()).take(load.bytes).collect();
        let fragment = MessageFragment { number, body };
        sleep_until(due).await;
        let safe_until = Instant::now() + load.limits.fragment_lifetime();
        if insist(&proxies[n % 3], sender, Request::put(fragment.clone())).await == [fragment.stored()] {
            score.lock().expect("nothing panics with the score").micros += due.elapsed().as_micros() as u64;
            acknowledged.push((Reply::MessageFragment(fragment), safe_until));
        }
        due += SPACING;
    }
    let fetched = insist(&proxies[(n + 1) % 3], sender.other(), Request::fetch(1)).await;
    let (found, missing): (Vec<_>, Vec<_>) =
        acknowledged.iter().partition(|(fragment, _)| fetched.contains(fragment));
    let lost = missing.iter().filter(|(_, safe_until)| !fetched.is_empty() && Instant::now() < *safe_until);
    let (verified, lost) = (found.len() as u64, lost.count() as u64);
    let mut score = score.lock().expect("nothing panics with the score");
    score.verified += verified;
    score.lost += lost;
    score.failed += FRAGMENTS_EACH - verified - lost;
}

async fn insist(proxy: &Mailbox, asker: Leg, request: Request) -> Vec<Reply> {
    for _ in 0..TRIES {
        let replies = proxy.answer(asker, request.clone()).await;
        if !replies.is_empty() {
            return replies;
        }
        sleep(SPACING).await;
    }
    Vec::new()
}
