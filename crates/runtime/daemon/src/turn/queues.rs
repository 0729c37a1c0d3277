//! The way between TURN's workers and the lanes. A client's address picks its worker, and a call's name its lane. If those are
//! one lane, a batch is handed straight over. Otherwise it goes through a queue.
//!
//! A queue holds one batch for each of the reader's [slots](super::floating). The writer swaps its full batch for that if it is empty, and the reader swaps in one that it
//! has emptied. So packets are copied only while the reader is behind, and nothing is allocated.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};

use net::Bell;
use relay::{MAX_READ_TIME, Relay};
use turn::Server;
use wire::access::Down;
use wire::embedded::{Batch, Item, ToEdge};
use wire::{Instant, Kind};

use crate::clock::Clock;

/// Beyond so many items a queue takes no video, and beyond twice as many no audio. That is 100 ms of a busy thread's packets.
const MOST_WITH_VIDEO: usize = 16_384;

/// From one thread to one other.
struct Queue<M> {
    waiting: Mutex<Vec<Batch<M>>>,
    /// Wakes the reader.
    bell: Arc<Bell>,
    /// Counts the packets that found this or any other queue of the server full.
    overflows: Arc<AtomicU64>,
}

impl<M> Queue<M> {
    fn new(bell: &Arc<Bell>, overflows: &Arc<AtomicU64>) -> Arc<Self> {
        Arc::new(Self { waiting: Mutex::default(), bell: bell.clone(), overflows: overflows.clone() })
    }

    fn lock(&self) -> MutexGuard<'_, Vec<Batch<M>>> {
        self.waiting.lock().expect("no thread panics while it holds this")
    }

    fn append(&self, slot: usize, batch: &mut Batch<M>) {
        let mut slots = self.lock();
        if slots.len() <= slot {
            slots.resize_with(slot + 1, Batch::default);
        }
        let waiting = &mut slots[slot];
        if waiting.is_empty() {
            std::mem::swap(waiting, batch);
            drop(slots);
            return self.bell.ring();
        }
        batch.drain(|item| match item {
            Item::Message(envelope) => waiting.tell(*envelope),
            Item::Packet(packet, body) if has_room(waiting.len(), packet.kind) => {
                waiting.send(packet, &[], body)
            }
            Item::Packet(..) => _ = self.overflows.fetch_add(1, Relaxed),
        });
    }
}

fn has_room(waiting: usize, kind: Kind) -> bool {
    waiting < MOST_WITH_VIDEO * if kind == Kind::Video { 1 } else { 2 }
}

/// One lane's queues for one kind of traffic.
struct Queues<M> {
    /// The lane's number.
    own: usize,
    inputs: Vec<Arc<Queue<M>>>,
    /// To each lane. That to itself is never used.
    outputs: Vec<Arc<Queue<M>>>,
    /// What is swapped into a queue that is read.
    spare: Vec<Batch<M>>,
}

impl<M> Queues<M> {
    /// Those of all the lanes that have these `bells`.
    fn of_all(bells: &[Arc<Bell>], overflows: &Arc<AtomicU64>) -> Vec<Self> {
        let to_all = |_| bells.iter().map(|bell| Queue::new(bell, overflows)).collect();
        let outputs: Vec<Vec<_>> = bells.iter().map(to_all).collect();
        let of_lane = |own: usize| {
            let others = outputs.iter().enumerate().filter(|&(other, _)| other != own);
            let inputs = others.map(|(_, queues)| queues[own].clone()).collect();
            Self { own, inputs, outputs: outputs[own].clone(), spare: Vec::new() }
        };
        (0..bells.len()).map(of_lane).collect()
    }

    /// Hands over the `batches`, which are in the order of their slots and then of the lanes that they are for. This lane's
    /// own go to `take`, each with its slot.
    fn send(&self, batches: &mut [Batch<M>], mut take: impl FnMut(usize, &mut Batch<M>)) {
        for (place, batch) in batches.iter_mut().enumerate().filter(|(_, batch)| !batch.is_empty()) {
            match (place / self.outputs.len(), place % self.outputs.len()) {
                (slot, lane) if lane == self.own => take(slot, batch),
                (slot, lane) => self.outputs[lane].append(slot, batch),
            }
        }
    }

    /// Gives each batch that waits to `drain`, with its slot. Returns how many items there were.
    fn receive(&mut self, mut drain: impl FnMut(usize, &mut Batch<M>)) -> usize {
        let mut received = 0;
        for queue in &self.inputs {
            std::mem::swap(&mut *queue.lock(), &mut self.spare);
            for (slot, batch) in self.spare.iter_mut().enumerate().filter(|(_, batch)| !batch.is_empty()) {
                received += batch.len();
                drain(slot, batch);
            }
        }
        received
    }
}

/// A lane's connection to the workers and the edges of all lanes.
pub(super) struct OtherLanes {
    to_edges: Queues<ToEdge>,
    to_workers: Queues<Down>,
    /// When the queues to its edge were last emptied.
    emptied: Instant,
}

impl OtherLanes {
    /// Those of all the lanes that have these `bells`.
    pub fn of_all(bells: &[Arc<Bell>], overflows: &Arc<AtomicU64>) -> Vec<Self> {
        let both = Queues::of_all(bells, overflows).into_iter().zip(Queues::of_all(bells, overflows));
        both.map(|(to_edges, to_workers)| Self { to_edges, to_workers, emptied: Instant::NEVER }).collect()
    }

    /// Empties the outboxes of one of the lane's servers, into its own `relay` and the queues to the others.
    pub fn flush(&self, clock: Clock, server: &mut Server, relay: &mut Relay) {
        self.to_edges.send(server.outboxes(), |_, batch| relay.handle_embedded_batch(clock.now(), batch));
    }

    /// Gives the lane's `relay` all that other workers have for it. Returns how many items there were.
    pub fn feed_relay(&mut self, clock: Clock, relay: &mut Relay) -> usize {
        let began = clock.now();
        let waited = began - std::mem::replace(&mut self.emptied, began);
        let received = self.to_edges.receive(|_, batch| relay.handle_embedded_batch(clock.now(), batch));
        // The whole queue is taken at once, so a backlog shows as long turns.
        if received > 0 && clock.now() >= began + MAX_READ_TIME {
            relay.note_embedded_backlog(waited);
            relay.note_backlog(clock.now());
        }
        received
    }

    /// The same the other way. The lane's servers get each batch by `take`, with its slot.
    pub fn drain_relay(&mut self, relay: &mut Relay, mut take: impl FnMut(usize, &mut Batch<Down>)) -> usize {
        self.to_workers.send(relay.embedded_outboxes(), &mut take);
        self.to_workers.receive(take)
    }
}

#[cfg(test)]
mod tests {
    use wire::embedded::{Envelope, Packet};
    use wire::{CallId, Leg, Party};

    use super::*;

    #[test]
    fn a_full_queue_drops_video_and_then_audio_counts_them_and_keeps_every_message_in_its_place() {
        let (bells, overflows) = ([(); 2].map(|()| Bell::new().unwrap().into()), Arc::default());
        let Ok([mut reader, writer]) = <[Queues<u8>; 2]>::try_from(Queues::of_all(&bells, &overflows)) else {
            panic!("each lane has its queues")
        };
        let (leg, mut batches) = (Leg { call: CallId(1), party: Party::A }, [Batch::default()]);
        for (message, kind) in (0..).zip([Kind::Video, Kind::Video, Kind::Audio, Kind::Audio]) {
            (1..MOST_WITH_VIDEO).for_each(|_| {
                batches[0].send(
                    Packet { leg, kind, sent_at: Instant(0), error: Default::default() },
                    &[],
                    &[message],
                )
            });
            batches[0].tell(Envelope { worker: 0, leg, message });
            writer.send(&mut batches, |_, _| panic!("it is for the other lane"));
        }
        let mut counts = vec![0];
        reader.receive(|_, batch| {
            batch.drain(|item| match item {
                Item::Packet(_, body) => counts[usize::from(body[0])] += 1,
                Item::Message(_) => counts.push(0),
            })
        });
        assert_eq!(counts, [MOST_WITH_VIDEO - 1, 0, MOST_WITH_VIDEO - 1, 0, 0]);
        assert_eq!(overflows.load(Relaxed), 2 * (MOST_WITH_VIDEO as u64 - 1));
    }
}
