//! Benchmark of a cell: replays the requests of mean calls through three proxies, and checks every answer.
//!
//! Calls begin on schedule however slow the cell is, and a wait counts from when its request was due. So a stall can't
//! hide by slowing the load.

mod call;
mod held;
mod script;

use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use call::{Call, End, Rig};
use hdrhistogram::Histogram;
pub use held::fill;
use script::Script;
use tokio::task::{JoinSet, LocalSet};
use tokio::time::{Instant, sleep_until};
use wire::CallId;

use crate::{Config, Error, Mailbox};

/// The time before the first sample, in which the first calls run to their end.
const RAMP: Duration = call::LENGTH.saturating_mul(2);
/// Threads that play the calls. One would fall behind in a surge, and so hide it from the cell.
const THREADS: u32 = 4;
/// Calls that are read back at once.
const READERS: usize = 1_000;

/// A part of a run, which gives one [`Sample`].
#[derive(Clone, Copy, Debug)]
pub struct Stretch {
    /// Calls that begin in each second.
    pub rate: u64,
    /// How long it lasts.
    pub length: Duration,
}

/// What was measured over one or more stretches.
#[derive(Clone, Debug)]
pub struct Sample {
    length: Duration,
    done: u64,
    /// The waits of fetches, and of puts.
    micros: [Histogram<u64>; 2],
}

impl Sample {
    /// Calls that ran to their end, in each second.
    pub fn rate(&self) -> f64 {
        self.done as f64 / self.length.as_secs_f64()
    }

    /// A quantile of the waits for an answer, in milliseconds.
    pub fn wait_ms(&self, quantile: f64) -> f64 {
        (self.micros[0].clone() + &self.micros[1]).value_at_quantile(quantile) as f64 / 1e3
    }

    /// The same, of puts alone.
    pub fn put_ms(&self, quantile: f64) -> f64 {
        self.micros[1].value_at_quantile(quantile) as f64 / 1e3
    }

    /// Two samples as one.
    pub fn join(self, other: Self) -> Self {
        let micros = [0, 1].map(|kind| self.micros[kind].clone() + &other.micros[kind]);
        Self { length: self.length + other.length, done: self.done + other.done, micros }
    }
}

/// What became of all the calls of a run.
#[derive(Clone, Copy, Debug, Default)]
pub struct Verdict {
    /// All their requests were answered.
    pub done: u64,
    /// They gave up before the cell had acknowledged anything.
    pub turned_away: u64,
    /// They had begun, and then got no answer for a minute.
    pub abandoned: u64,
    /// They got an answer that was wrong, or lacked something that had been acknowledged.
    pub wrong: u64,
    /// They were read again after the run, and nothing was missing.
    pub read_back: u64,
}

impl Verdict {
    fn count(&mut self, end: End, success: fn(&mut Self) -> &mut u64) {
        *match end {
            End::Done => success(self),
            End::TurnedAway => &mut self.turned_away,
            End::Abandoned => &mut self.abandoned,
            End::Wrong => &mut self.wrong,
        } += 1;
    }
}

struct Score {
    /// The waits since the last sample.
    micros: [Histogram<u64>; 2],
    verdict: Verdict,
    begun: Vec<Call>,
}

/// Offers a cell, which must be serving, each of the `stretches` in turn, through a proxy for each list of `endpoints`.
///
/// Each call's invitation has so many `bytes`. The callees of the `missed` calls that the cell was filled with come afterwards.
/// `watch` is called as the first begins, and with the sample of each as it ends.
pub fn run(
    endpoints: &[Vec<String>; 3],
    stretches: &[Stretch],
    (bytes, missed): (usize, Vec<CallId>),
    watch: impl FnMut(Option<Sample>),
) -> Result<Verdict, Error> {
    let open = |place: usize| Mailbox::open(&Config::etcd(endpoints[place].clone()));
    let micros = [(); 2].map(|()| Histogram::new(3).expect("three figures are allowed"));
    let begun = missed.into_iter().map(|call| Call::missed(Script { call, bytes })).collect();
    let score = Mutex::new(Score { micros, verdict: Verdict::default(), begun });
    let rig = Arc::new(Rig { proxies: [open(0)?, open(1)?, open(2)?], score });
    let (start, runtime) = (Instant::now(), crate::runtime()?);
    thread::scope(|scope| {
        for turn in 0..THREADS {
            let (runtime, rig) = (crate::runtime()?, &rig);
            scope.spawn(move || {
                LocalSet::new().block_on(&runtime, offer(rig, (stretches, bytes), start, turn))
            });
        }
        runtime.block_on(sample(&rig, stretches, start + RAMP, watch));
        Ok::<_, Error>(())
    })?;
    LocalSet::new().block_on(&runtime, async {
        let mut readers = JoinSet::new();
        (0..READERS).for_each(|_| _ = readers.spawn_local(read_back(rig.clone())));
        readers.join_all().await;
    });
    Ok(rig.score().verdict)
}

/// Starts the calls whose `turn` among the threads this is on schedule, and waits for the last of them.
async fn offer(rig: &Arc<Rig>, (stretches, bytes): (&[Stretch], usize), mut start: Instant, turn: u32) {
    let (mut calls, ramp) = (JoinSet::new(), stretches.first().map(|&it| Stretch { length: RAMP, ..it }));
    for Stretch { rate, length } in ramp.into_iter().chain(stretches.iter().copied()) {
        let offsets =
            (turn..).step_by(THREADS as usize).map(|n| Duration::from_secs_f64(f64::from(n) / rate as f64));
        for due in offsets.take_while(|&offset| offset < length).map(|offset| start + offset) {
            if due > Instant::now() {
                sleep_until(due).await;
            }
            calls.spawn_local(play(rig.clone(), bytes, due));
            while calls.try_join_next().is_some() {}
        }
        start += length;
    }
    calls.join_all().await;
}

async fn play(rig: Arc<Rig>, bytes: usize, start: Instant) {
    let call = Call::new(Script { call: CallId(rand::random()), bytes }, start);
    let end = call.play(&rig).await;
    let mut score = rig.score();
    score.verdict.count(end, |it| &mut it.done);
    score.begun.extend(Some(call).filter(Call::has_begun));
}

async fn sample(rig: &Rig, stretches: &[Stretch], mut at: Instant, mut watch: impl FnMut(Option<Sample>)) {
    let mut done = 0;
    for stretch in [None].into_iter().chain(stretches.iter().map(Some)) {
        at += stretch.map_or(Duration::ZERO, |it| it.length);
        sleep_until(at).await;
        let Score { micros, verdict, .. } = &mut *rig.score();
        let micros = micros.each_mut().map(|it| std::mem::replace(it, Histogram::new_from(it)));
        let done = verdict.done - std::mem::replace(&mut done, verdict.done);
        watch(stretch.map(|it| Sample { length: it.length, done, micros }));
    }
}

async fn read_back(rig: Arc<Rig>) {
    let next = || rig.score().begun.pop();
    while let Some(call) = next() {
        let end = call.read_back(&rig).await;
        rig.score().verdict.count(end, |it| &mut it.read_back);
    }
}
