//! The queues between TURN's workers and the lanes. Each thread has one, which the others fill a batch at a time.

use std::sync::{Arc, Mutex};

use wire::embedded::{Envelope, FromEdge, ToEdge};

use crate::udp::Bell;

/// Beyond this many messages a queue takes only signals. It is 100 ms of a busy thread's packets.
const MOST_WAITING: usize = 32_768;

type Batch<M> = Vec<Envelope<M>>;

/// A message that may be dropped if it is a packet.
pub(crate) trait Message {
    fn is_signal(&self) -> bool;
}

impl Message for ToEdge {
    fn is_signal(&self) -> bool {
        !matches!(self, Self::Packet(_))
    }
}

impl Message for FromEdge {
    fn is_signal(&self) -> bool {
        !matches!(self, Self::Packet(_))
    }
}

/// One thread's input.
pub(crate) struct Queue<M> {
    waiting: Mutex<Batch<M>>,
    bell: Arc<Bell>,
}

impl<M: Message> Queue<M> {
    /// The queue of the thread that `bell` wakes.
    pub fn new(bell: Arc<Bell>) -> Arc<Self> {
        Arc::new(Self { waiting: Mutex::default(), bell })
    }

    fn append(&self, batch: &mut Batch<M>) {
        let mut waiting = self.waiting.lock().expect("no thread panics while it holds this");
        if waiting.len() >= MOST_WAITING {
            batch.retain(|envelope| envelope.message.is_signal());
        }
        let was_empty = waiting.is_empty();
        waiting.append(batch);
        drop(waiting);
        if was_empty {
            self.bell.ring();
        }
    }
}

/// One thread's end: its own queue, and those of all the threads on the other side.
pub(crate) struct Queues<In, Out> {
    own: Arc<Queue<In>>,
    others: Vec<(Arc<Queue<Out>>, Batch<Out>)>,
}

/// A lane's end.
pub(crate) type LaneQueues = Queues<ToEdge, FromEdge>;

impl<In: Message, Out: Message> Queues<In, Out> {
    pub fn new(own: Arc<Queue<In>>, others: &[Arc<Queue<Out>>]) -> Self {
        Self { own, others: others.iter().map(|it| (it.clone(), Vec::new())).collect() }
    }

    /// How many threads there are on the other side.
    pub fn others(&self) -> u8 {
        self.others.len() as u8
    }

    /// Takes all that is waiting.
    pub fn receive(&self) -> Batch<In> {
        let mut waiting = self.own.waiting.lock().expect("no thread panics while it holds this");
        let next = Vec::with_capacity(waiting.len());
        std::mem::replace(&mut waiting, next)
    }

    /// Adds a message to the batch for the thread of this number.
    pub fn push(&mut self, to: u8, envelope: Envelope<Out>) {
        self.others[usize::from(to)].1.push(envelope);
    }

    /// Hands over the batches.
    pub fn flush(&mut self) {
        for (queue, batch) in self.others.iter_mut().filter(|(_, batch)| !batch.is_empty()) {
            queue.append(batch);
        }
    }
}
