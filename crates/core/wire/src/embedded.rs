//! What passes between an edge and an *embedded* party: one that runs in the relay's own process, as the allocations of
//! its TURN server do. They trust each other and share a clock, and no signal is lost, so they need no trunk.

use crate::access::Up;
use crate::prefetch::{BATCH, in_batches};
use crate::{Instant, Kind, Leg, SiteId, Span, VideoRate};

/// A message to or from one embedded party.
#[derive(Clone, Debug)]
pub struct Envelope<M> {
    /// Which of the TURN server's threads runs the party.
    pub worker: u8,
    /// The party.
    pub leg: Leg,
    /// The message.
    pub message: M,
}

/// From an embedded party to its edge.
#[derive(Clone, Debug)]
pub enum ToEdge {
    /// Opens its session, with what a token would say.
    Join {
        /// The most video that it may reserve.
        video_limit: VideoRate,
        /// Its site, and the other party's.
        homes: [SiteId; 2],
        /// The RTT to the client that it stands for.
        last_mile: Span,
    },
    /// As from the caller library.
    Signal(Up),
    /// Its user has been denied, which ends its session.
    Denied,
}

/// One party's packet for the other. Its body has at most [`crate::MAX_SEALED`] bytes.
#[derive(Clone, Copy, Debug)]
pub struct Packet {
    /// The embedded party that it is from, or for.
    pub leg: Leg,
    /// Audio, video or control.
    pub kind: Kind,
    /// The earliest that it may have been sent.
    pub sent_at: Instant,
}

/// One of the things in a [`Batch`].
pub enum Item<'a, M> {
    /// A message.
    Message(Envelope<M>),
    /// A packet and its body. One for a party may be a duplicate.
    Packet(Packet, &'a [u8]),
}

/// Messages and packets, in the order in which they were written. It is reused, so a packet allocates nothing.
pub struct Batch<M> {
    /// An item that is no packet is the next of the `messages`.
    items: crate::Batch<Option<Packet>>,
    messages: Vec<Envelope<M>>,
}

impl<M> Default for Batch<M> {
    fn default() -> Self {
        Self { items: Default::default(), messages: Vec::new() }
    }
}

impl<M> Batch<M> {
    /// Adds a message.
    pub fn tell(&mut self, envelope: Envelope<M>) {
        self.items.push(None, &[]);
        self.messages.push(envelope);
    }

    /// Adds a packet, whose body is `head` and then `rest`.
    pub fn send(&mut self, packet: Packet, head: &[u8], rest: &[u8]) {
        self.items
            .write(Some(packet), |bytes| [head, rest].iter().for_each(|it| bytes.extend_from_slice(it)));
    }

    /// How many messages and packets it has.
    pub fn len(&self) -> usize {
        self.items.len()
    }

    /// Whether it has none.
    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    /// Gives every item to `take`, and keeps the memory.
    pub fn drain(&mut self, mut take: impl FnMut(Item<M>)) {
        self.drain_into(&mut (), |(), _| (), |(), item| take(item));
    }

    /// The same for a `receiver` that will [`prefetch`](crate::prefetch) the state of each few packets' legs.
    pub fn drain_into<R>(
        &mut self,
        receiver: &mut R,
        prefetch: impl Fn(&R, [Option<Leg>; BATCH]),
        mut take: impl FnMut(&mut R, Item<M>),
    ) {
        let mut messages = self.messages.drain(..);
        in_batches(self.items.iter(), |few| {
            prefetch(receiver, std::array::from_fn(|at| Some(few.get(at)?.0?.leg)));
            for &(packet, body) in &*few {
                match packet {
                    Some(packet) => take(receiver, Item::Packet(packet, body)),
                    None => take(receiver, Item::Message(messages.next().expect("each has its place"))),
                }
            }
        });
        self.items.clear();
    }
}
