//! The queues between TURN's workers and the lanes. Each pair of them has one each way.
//!
//! A queue holds one batch. The writer swaps its full batch for that if it is empty, and the reader swaps in one that it
//! has emptied. So packets are copied only while the reader is behind, and nothing is allocated.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};

use wire::Kind;
use wire::embedded::{Batch, Item};

use net::Bell;

/// Beyond so many items a queue takes no video, and beyond twice as many no audio. That is 100 ms of a busy thread's packets.
const MOST_WITH_VIDEO: usize = 16_384;

/// From one thread to one other.
pub(super) struct Queue<M> {
    waiting: Mutex<Batch<M>>,
    /// Wakes the reader.
    bell: Arc<Bell>,
    /// Counts the packets that found this or any other queue of the server full.
    overflows: Arc<AtomicU64>,
}

impl<M> Queue<M> {
    pub fn new(bell: &Arc<Bell>, overflows: &Arc<AtomicU64>) -> Arc<Self> {
        Arc::new(Self { waiting: Mutex::default(), bell: bell.clone(), overflows: overflows.clone() })
    }

    fn lock(&self) -> MutexGuard<'_, Batch<M>> {
        self.waiting.lock().expect("no thread panics while it holds this")
    }

    fn append(&self, batch: &mut Batch<M>) {
        let mut waiting = self.lock();
        if waiting.is_empty() {
            std::mem::swap(&mut *waiting, batch);
            drop(waiting);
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

/// One thread's queues from and to each thread on the other side.
pub(crate) struct Queues<In, Out> {
    inputs: Vec<(Arc<Queue<In>>, Batch<In>)>,
    outputs: Vec<Arc<Queue<Out>>>,
}

impl<In, Out> Default for Queues<In, Out> {
    fn default() -> Self {
        Self { inputs: Vec::new(), outputs: Vec::new() }
    }
}

impl<In, Out> Queues<In, Out> {
    /// Makes `queue` this thread's next output, and the next input of the `reader`.
    pub(super) fn connect(&mut self, reader: &mut Queues<Out, In>, queue: Arc<Queue<Out>>) {
        self.outputs.push(queue.clone());
        reader.inputs.push((queue, Batch::default()));
    }

    /// Gives each batch that waits to `drain`. Returns how many items there were.
    pub fn receive(&mut self, mut drain: impl FnMut(&mut Batch<In>)) -> usize {
        let mut received = 0;
        for (queue, batch) in &mut self.inputs {
            std::mem::swap(&mut *queue.lock(), batch);
            if !batch.is_empty() {
                received += batch.len();
                drain(batch);
            }
        }
        received
    }

    /// Hands over the `batches`, which are in the order of the threads that they are for.
    pub fn send(&self, batches: &mut [Batch<Out>]) {
        for (queue, batch) in self.outputs.iter().zip(batches).filter(|(_, batch)| !batch.is_empty()) {
            queue.append(batch);
        }
    }
}

#[cfg(test)]
mod tests {
    use wire::embedded::{Envelope, Packet};
    use wire::{CallId, Instant, Leg, Party};

    use super::*;

    #[test]
    fn a_full_queue_drops_video_and_then_audio_counts_them_and_keeps_every_message_in_its_place() {
        let (mut writer, mut reader, overflows) =
            (Queues::<(), u8>::default(), Queues::default(), Arc::default());
        writer.connect(&mut reader, Queue::new(&Bell::new().unwrap().into(), &overflows));
        let (leg, mut batches) = (Leg { call: CallId(1), party: Party::A }, [Batch::default()]);
        for (message, kind) in (0..).zip([Kind::Video, Kind::Video, Kind::Audio, Kind::Audio]) {
            (1..MOST_WITH_VIDEO)
                .for_each(|_| batches[0].send(Packet { leg, kind, sent_at: Instant(0) }, &[], &[message]));
            batches[0].tell(Envelope { worker: 0, leg, message });
            writer.send(&mut batches);
        }
        let mut counts = vec![0];
        reader.receive(|batch| {
            batch.drain(|item| match item {
                Item::Packet(_, body) => counts[usize::from(body[0])] += 1,
                Item::Message(_) => counts.push(0),
            })
        });
        assert_eq!(counts, [MOST_WITH_VIDEO - 1, 0, MOST_WITH_VIDEO - 1, 0, 0]);
        assert_eq!(overflows.load(Relaxed), 2 * (MOST_WITH_VIDEO as u64 - 1));
    }
}
