//! The workers' load, as the lanes see it. A lane admits and sheds the calls of TURN, though a worker does half of their work.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use relay::WAKING;
use wire::access::Down;
use wire::embedded::ToEdge;
use wire::{Instant, Span};

use super::queues::Queues;

/// What one worker last found. It counts only the overlay's packets, so that a stranger's flood sheds and refuses no call.
#[derive(Default)]
pub(super) struct WorkerLoad {
    /// The share of its time that they take, as the bits of an `f64`.
    busy: AtomicU64,
    /// How long they wait for it, in microseconds, or zero if it has read all that has come.
    wait: AtomicU64,
}

impl WorkerLoad {
    pub fn set_busy(&self, share: f64) {
        self.busy.store(share.to_bits(), Relaxed);
    }

    pub fn busy(&self) -> f64 {
        f64::from_bits(self.busy.load(Relaxed))
    }

    pub fn set_wait(&self, wait: Span) {
        self.wait.store(wait.0, Relaxed);
    }
}

/// A lane's connection to all the workers.
pub(crate) struct TurnLink {
    queues: Queues<ToEdge, Down>,
    workers: Vec<Arc<WorkerLoad>>,
    /// There are too few cores for each lane and each worker to have its own.
    shares_cores: bool,
    emptied: Instant,
}

impl TurnLink {
    pub(super) fn new(
        now: Instant,
        queues: Queues<ToEdge, Down>,
        workers: Vec<Arc<WorkerLoad>>,
        shares_cores: bool,
    ) -> Self {
        Self { queues, workers, shares_cores, emptied: now }
    }

    /// Gives the `relay` all that the workers have for it, and tells it of their backlog. Returns how many items there were.
    pub fn receive(&mut self, clock: crate::clock::Clock, relay: &mut relay::Relay) -> usize {
        let began = clock.now();
        let waited = began - std::mem::replace(&mut self.emptied, began);
        let received = self.queues.receive(|batch| relay.handle_embedded_batch(clock.now(), batch));
        // The whole queue is taken at once, so this lane's own backlog shows as long turns.
        if received > 0 && clock.now() >= began + relay::MAX_READ_TIME {
            relay.note_embedded_backlog(waited);
            relay.note_backlog(clock.now());
        }
        let longest = self.workers.iter().map(|it| it.wait.load(Relaxed)).max();
        longest.filter(|&wait| wait > 0).into_iter().for_each(|wait| relay.note_embedded_backlog(Span(wait)));
        received
    }

    pub fn send(&self, relay: &mut relay::Relay) {
        self.queues.send(relay.embedded_outboxes());
    }

    /// How busy a lane counts as, if its `own` thread is that busy. A new call may go to any worker.
    pub fn busy_beside(&self, own: f64) -> f64 {
        let worker = self.workers.iter().map(|it| it.busy()).fold(0.0, f64::max);
        // A thread's wake-ups take less of its time as it grows busier, and the relay allows for only one thread's.
        worker.max(own + if self.shares_cores { (worker - WAKING).max(0.0) } else { 0.0 }).min(1.0)
    }
}
