//! The relay's own way out.
//!
//! The network's queue serves whatever comes first, so a burst of video there holds up acknowledgements
//! until callers take their edge for dead, and a replay pushes out calls that no failure touched. That queue
//! is therefore kept short. What does not fit waits here instead, where the most deserving goes first.

use trunk::{Endpoint, Parcel, Peer};
use wire::{Bucket, Header, IP_UDP_OVERHEAD, Instant, Kind, Rate, Span};

use super::line::Line;

/// How much is let into the network's queue: a third of the margin after which a trunk is called silent.
const DEPTH: Span = Span::from_millis(8);

/// Repair is in a hurry, and may fill it further: so it goes first, until admitted video has waited half its time.
const REPAIR_DEPTH: Span = Span::from_millis(14);

/// A frame that has waited this long is dropped, as the network's queue would have done.
const LONGEST_WAIT: Span = Span::from_millis(100);

/// Second copies fill the way out only to this share, so that admitted ones soon get over a burst.
const SPARE_FILL: f64 = 0.92;

/// So much of them may wait. A replay keeps the rest until there is room.
const SPARE_QUEUE: Span = Span::from_millis(30);

/// More may wait if they are being sent round a failure: they are not second copies, and have no other way.
const RESCUED_QUEUE: Span = Span::from_millis(80);

/// Frames that never wait can still fill the network's queue. Beyond this it counts as overfull,
/// and acknowledgements may tell of it for the second span.
const OVERFULL: Span = Span::from_millis(30);
const ECHO: Span = Span::from_millis(500);

/// A datagram's own bytes, until the trunks have said what was really sent.
const DATAGRAM: usize = IP_UDP_OVERHEAD + 40;

/// The frames that may have to wait, most deserving first. Admitted audio, control and signals never do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    Video,
    Borrowed,
    /// It has no room here, but is replayed or sent round in place of a frame that had.
    Rescued,
    Spare,
    SpareVideo,
}

impl Rank {
    const ALL: [Self; 5] = [Self::Video, Self::Borrowed, Self::Rescued, Self::Spare, Self::SpareVideo];

    fn of(header: &Header) -> Option<Self> {
        let (audio, video) = match header {
            // The trickle never yields, or a call on borrowed room could go without video for seconds.
            Header { spare: false, borrowed: false, .. } | Header { spare: false, vital: true, .. } => {
                (None, Self::Video)
            }
            Header { spare: false, .. } => (None, Self::Borrowed),
            Header { detours: 1.., .. } => (Some(Self::Borrowed), Self::Rescued),
            Header { .. } => (Some(Self::Spare), Self::SpareVideo),
        };
        if header.kind == Kind::Video { Some(video) } else { audio }
    }
}

/// A parcel that waits for its turn.
pub(super) struct Held {
    to: Peer,
    since: Instant,
    due: Instant,
    pub born: Instant,
    pub bytes: Vec<u8>,
}

#[derive(Default)]
pub(crate) struct Egress {
    rate: Rate,
    /// What was sent, against the whole rate and against the share that spare frames may fill.
    whole: Bucket,
    share: Bucket,
    /// Bytes that the trunks were given and have yet to write out.
    handed: usize,
    lines: [Line<Held>; Rank::ALL.len()],
    overfull_until: Instant,
    /// Every byte so far.
    pub sent: u64,
}

impl Egress {
    pub fn resize(&mut self, rate: Rate) {
        self.rate = rate;
    }

    pub fn rate(&self) -> Rate {
        self.rate
    }

    /// Whether a frame may be sent. One that was admitted always may.
    pub fn fits(&self, header: &Header) -> bool {
        let ahead = |rank| self.lines[..=rank as usize].iter().map(Line::bytes).sum::<u64>();
        let queue = if header.is_displaced() { RESCUED_QUEUE } else { SPARE_QUEUE };
        !header.spare || Rank::of(header).map_or(0, ahead) < self.rate.bytes_in(queue)
    }

    /// Whether more than it can carry has lately been put on it.
    pub fn is_overfull(&self, now: Instant) -> bool {
        now < self.overfull_until
    }

    /// Gives a frame to the trunk to `to`, now or in its turn. Returns whether there is such a trunk.
    pub(super) fn send(
        &mut self,
        now: Instant,
        endpoint: &mut Endpoint,
        to: Peer,
        header: &Header,
        parcel: Parcel,
    ) -> bool {
        let must_wait = |&rank: &Rank| {
            self.lines[..=rank as usize].iter().any(|line| !line.is_empty()) || !self.has_room(now, rank)
        };
        let Some(rank) = Rank::of(header).filter(must_wait) else {
            return self.hand(now, endpoint, to, parcel);
        };
        let has_trunk = endpoint.quality(to).is_some();
        if has_trunk {
            let bytes = [parcel.head, parcel.body].concat();
            let size = bytes.len() as u64;
            self.lines[rank as usize].join(
                now,
                Held { to, since: now, due: parcel.due, born: parcel.born, bytes },
                size,
            );
        }
        has_trunk
    }

    /// Sends the frames whose turn has come. Returns how many were dropped for waiting too long.
    pub(super) fn release(&mut self, now: Instant, endpoint: &mut Endpoint) -> u64 {
        let mut dropped = 0;
        for rank in Rank::ALL {
            while self.lines[rank as usize].pop_if(|held| now - held.since > LONGEST_WAIT).is_some() {
                dropped += 1;
            }
            while let has_room = self.has_room(now, rank)
                && let Some(Held { to, due, born, bytes, .. }) =
                    self.lines[rank as usize].pop_if(|_| has_room)
            {
                self.hand(
                    now,
                    endpoint,
                    to,
                    Parcel { born, due, link_state: false, head: &[], body: &bytes },
                );
            }
        }
        dropped
    }

    /// The bytes of resends and parity that may be sent now.
    pub(super) fn room_for_repair(&self, now: Instant) -> u64 {
        let is_video_overdue =
            self.lines[Rank::Video as usize].first().is_some_and(|it| now - it.since > LONGEST_WAIT / 2);
        if is_video_overdue { 0 } else { self.rate.bytes_in(REPAIR_DEPTH - self.whole.debt(now)) }
    }

    /// Takes back what waits for `peer`, which has gone silent.
    pub(super) fn recall(&mut self, peer: Peer) -> Vec<Held> {
        self.lines.iter_mut().flat_map(|line| line.take_all(|held| held.to == peer)).collect()
    }

    /// Counts the datagrams that the trunks have just written, repair and acknowledgements among them.
    pub fn note_sent<'a>(&mut self, now: Instant, datagrams: impl Iterator<Item = &'a [u8]>) {
        let bytes = datagrams.map(|datagram| datagram.len() + IP_UDP_OVERHEAD).sum();
        (self.handed, self.sent) = (0, self.sent + bytes as u64);
        self.whole.charge(now, bytes, self.rate, LONGEST_WAIT);
        self.share.charge(now, bytes, self.rate.scaled(SPARE_FILL), self.whole.debt(now) + DEPTH);
        if self.whole.debt(now) >= OVERFULL {
            self.overfull_until = now + ECHO;
        }
    }

    /// When the next frame's turn comes: once the network's queue is half empty, so that several go together.
    pub fn deadline(&self, now: Instant) -> Instant {
        let first = Rank::ALL.into_iter().find(|&rank| !self.lines[rank as usize].is_empty());
        first.map_or(Instant::NEVER, |rank| now + (self.debt(now, rank) - DEPTH / 2))
    }

    fn debt(&self, now: Instant, rank: Rank) -> Span {
        if rank < Rank::Spare { &self.whole } else { &self.share }.debt(now)
    }

    fn has_room(&self, now: Instant, rank: Rank) -> bool {
        let debt = self.debt(now, rank);
        debt < DEPTH && self.handed as u64 <= self.rate.bytes_in(DEPTH - debt)
    }

    fn hand(&mut self, now: Instant, endpoint: &mut Endpoint, to: Peer, parcel: Parcel) -> bool {
        self.handed += parcel.head.len() + parcel.body.len() + DATAGRAM;
        endpoint.send(now, to, parcel)
    }
}
