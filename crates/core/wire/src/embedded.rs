//! What passes between an edge and an *embedded* party: one that runs in the relay's own process, as the allocations of
//! its TURN server do. They trust each other and share a clock, and no signal is lost, so they need no trunk.

use crate::access::Up;
use crate::reception::Echoes;
use crate::{
    CallId, Deadline, Instant, Kind, Leg, Party, RelayId, SiteId, Span, Timestamp, Trouble, UserId, VideoRate,
};

/// The bytes that a TURN server puts before its client's packet.
pub const FRAMING: usize = 7;

/// Stands for the party in what concerns none.
pub const NO_LEG: Leg = Leg { call: CallId(0), party: Party::A };

/// The bandwidth that an edge has left for new calls.
#[derive(Clone, Copy, Debug)]
pub struct Spare {
    /// How much that is.
    pub rate: crate::Rate,
    /// What a call takes of it without video, and with the [usual](VideoRate::USUAL).
    pub prices: [crate::Rate; 2],
}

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
    /// From a worker, for no party: it runs, and takes [posts](Postmark).
    Started,
    /// Opens its session, with what a token would say.
    Join {
        /// The most video that it may reserve.
        video_limit: VideoRate,
        /// Its site, and the other party's.
        homes: [SiteId; 2],
        /// The RTT to the client that it stands for.
        last_mile: Span,
        /// That client's.
        deadline: Deadline,
        /// The user whom that client's credential names.
        user: Option<UserId>,
    },
    /// The other party is at this edge, or is about to be. So admission need not wait for a rendezvous.
    Expect {
        /// Its edge.
        edge: RelayId,
        /// The RTT to its client.
        last_mile: Span,
        /// That client's.
        deadline: Deadline,
        /// What it will ask for.
        video: VideoRate,
    },
    /// Another call continues this one, and is to have its reservation.
    Yield {
        /// The leg that takes this one's place.
        heir: Leg,
        /// That leg's edge.
        edge: RelayId,
    },
    /// This leg, which may be at another edge, continues a call that had both its ends at a sibling. It is to have that one's
    /// reservation if the sibling has failed.
    Bequeath {
        /// The sibling.
        author: RelayId,
        /// When it last spoke of that call.
        since: Instant,
        /// What was reserved for this party.
        video: VideoRate,
        /// The leg's edge.
        edge: RelayId,
    },
    /// Its client sends on a call that has yielded. Unless another yields to it, it needs a reservation of its own.
    Reclaim,
    /// As from the caller library.
    Signal(Up),
    /// How its client has answered challenges since the last such message, for the call's record.
    Echoes(Echoes),
    /// Its user has been denied, which ends its session.
    Denied,
    /// The TURN server has refused this user by itself. The edge only records that.
    Refused(Option<UserId>, Trouble),
}

/// One party's packet for the other. Its body has at most [`crate::MAX_SEALED`] bytes.
#[derive(Clone, Copy, Debug)]
pub struct Packet {
    /// The embedded party that it is from, or for.
    pub leg: Leg,
    /// Audio, video or control. A signal is a [post](Postmark), and its leg only picks a lane.
    pub kind: Kind,
    /// The earliest that it may have been sent.
    pub sent_at: Instant,
    /// The [error](Timestamp::error) of that time. A packet from a party has none.
    pub error: Span,
}

impl Packet {
    /// When it was sent.
    pub fn sent(self) -> Timestamp {
        Timestamp { at: self.sent_at + self.error, error: self.error }
    }
}

/// The start of a *post*: a message from one TURN server to another, which relays carry as a signal and do not read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Postmark {
    /// The relay that it is for or, once it has arrived, from.
    pub relay: RelayId,
    /// The worker that it is for, unless it is for all.
    pub worker: Option<u8>,
    /// It goes ahead of best effort.
    pub is_assured: bool,
}

impl Postmark {
    /// What goes before the post.
    pub fn to_bytes(self) -> [u8; 4] {
        let flags = u8::from(self.worker.is_some()) | u8::from(self.is_assured) << 1;
        [self.relay.site.0, self.relay.index, flags, self.worker.unwrap_or(0)]
    }

    /// The postmark of a packet's `body`, and the post.
    pub fn split(body: &[u8]) -> Option<(Self, &[u8])> {
        let (&[site, index, flags, worker], post) = body.split_first_chunk()?;
        let relay = RelayId { site: SiteId(site), index };
        Some((Self { relay, worker: (flags & 1 != 0).then_some(worker), is_assured: flags & 2 != 0 }, post))
    }
}

/// One of the things in a [`Batch`].
pub enum Item<'a, M> {
    /// A message. It is boxed, since it is large and rare.
    Message(Box<Envelope<M>>),
    /// A packet and its body. One for a party may be a duplicate.
    Packet(Packet, &'a [u8]),
}

impl<M> Item<'_, M> {
    /// The party that it is from, or for.
    pub fn leg(&self) -> Leg {
        match self {
            Self::Message(envelope) => envelope.leg,
            Self::Packet(packet, _) => packet.leg,
        }
    }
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
    pub fn drain(&mut self, take: impl FnMut(Item<M>)) {
        self.drain_with(|items| items.for_each(take));
    }

    /// The same for a reader that looks ahead.
    pub fn drain_with(&mut self, read: impl for<'a> FnOnce(&mut dyn Iterator<Item = Item<'a, M>>)) {
        let mut messages = self.messages.drain(..);
        read(&mut self.items.iter().map(|(packet, body)| match packet {
            Some(packet) => Item::Packet(packet, body),
            None => Item::Message(messages.next().expect("each has its place").into()),
        }));
        self.items.clear();
    }
}
