//! Call quality as reported to the app: RTT, loss and interruptions.

use std::collections::VecDeque;
use std::ops::Range;

use wire::replay_window::Seen;
use wire::{Instant, LIFETIME, Span};

use crate::ending::Phase;
use crate::seal::Opened;
use crate::{Caller, Event, Interruption, Stream};

/// Loss is counted over intervals of at least this long, as in RTCP's receiver reports (RFC 3550).
const LOSS_INTERVAL: Span = Span::from_secs(1);

/// The most gaps in one stream that packets which were overtaken may still fill.
const MOST_GAPS: usize = 256;

/// The silence that counts as an interruption. Even a muted party sends a packet each second, and one may be lost.
const PEER_SILENCE: Span = Span::from_millis(2_500);

/// The call's latest measurements.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Quality {
    /// The RTT to the other party, without queueing.
    pub round_trip: Span,
    /// The share of the other party's media packets that were lost or late, in the last second. It is 0 if none came.
    pub loss: f32,
    /// How many of those packets there have been in the whole call, as far as their sequence numbers show.
    pub packets_expected: u64,
    /// How many of them were lost or late.
    pub packets_lost: u64,
    /// The RTT to the edge, without queueing.
    pub access_round_trip: Span,
    /// The share of datagrams to the edge that are lost, before repair.
    pub access_loss: f32,
}

impl Quality {
    /// The share lost or late since an `earlier` reading, so that an outage between the two is not missed.
    pub fn loss_since(&self, earlier: &Self) -> f32 {
        let expected = self.packets_expected.saturating_sub(earlier.packets_expected);
        share(self.packets_lost.saturating_sub(earlier.packets_lost), expected)
    }
}

/// Counts the other party's packets by their sequence numbers. A large packet has a number for each piece.
#[derive(Default)]
pub(crate) struct LossMeter {
    /// The sender's incarnation, and what has come of each of its streams.
    incarnation: u64,
    streams: [Numbers; 2],
    /// The packets in the whole call.
    sent: u64,
    /// When the current interval began, and the packets that were expected and lost then.
    interval: (Instant, u64, u64),
    loss: f32,
}

#[derive(Default)]
struct Numbers {
    /// Those of the latest packet, and how many of its pieces have yet to come.
    latest: Option<Range<u32>>,
    awaited: usize,
    /// The latest that were skipped, each with the pieces that a packet there is taken to have.
    gaps: VecDeque<(Range<u32>, usize)>,
}

impl Numbers {
    /// Notes a piece of the packet with these `numbers`, and returns by how much that changes the count of packets.
    fn note(&mut self, numbers: Range<u32>) -> i64 {
        let latest = self.latest.clone().unwrap_or(numbers.start..numbers.start);
        if numbers.start >= latest.end {
            let pieces = numbers.len().max(latest.len());
            (self.awaited, self.latest) = (numbers.len() - 1, Some(numbers.clone()));
            return 1 + self.skip(latest.end..numbers.start, pieces);
        }
        self.awaited = self.awaited.saturating_sub(usize::from(numbers == latest));
        let at = self.gaps.iter().position(|(gap, _)| gap.contains(&numbers.start));
        let Some((gap, pieces)) = at.and_then(|at| self.gaps.remove(at)) else { return 0 };
        1 + self.skip(gap.start..numbers.start, pieces) + self.skip(numbers.end..gap.end, pieces)
            - gap.len().div_ceil(pieces) as i64
    }

    /// Notes a gap, and returns how many packets it is taken to be.
    fn skip(&mut self, gap: Range<u32>, pieces: usize) -> i64 {
        let packets = gap.len().div_ceil(pieces) as i64;
        self.gaps.extend((packets > 0).then_some((gap, pieces)));
        if self.gaps.len() > MOST_GAPS {
            self.gaps.pop_front();
        }
        packets
    }
}

impl LossMeter {
    /// Notes an arrival.
    pub fn note(&mut self, stream: Stream, packet: &Opened) {
        if packet.seen != Seen::Never {
            return;
        }
        if std::mem::replace(&mut self.incarnation, packet.incarnation) != packet.incarnation {
            self.streams = Default::default();
        }
        let more = self.streams[stream as usize].note(crate::delivery::extent(packet));
        self.sent = self.sent.saturating_add_signed(more);
    }

    /// The packets that were expected and lost, if so many were `received`. One that is still arriving is neither.
    fn totals(&self, received: u64) -> (u64, u64) {
        let arriving = self.streams.iter().filter(|it| it.awaited > 0).count() as u64;
        let expected = self.sent.saturating_sub(arriving).max(received);
        (expected, expected - received)
    }

    /// Ends the current interval, if that is due.
    pub fn advance(&mut self, now: Instant, received: u64) {
        let (since, expected_before, lost_before) = self.interval;
        if now >= since + LOSS_INTERVAL {
            let (expected, lost) = self.totals(received);
            self.loss = share(lost.saturating_sub(lost_before), expected.saturating_sub(expected_before));
            self.interval = (now, expected, lost);
        }
    }
}

fn share(lost: u64, expected: u64) -> f32 {
    lost.min(expected) as f32 / expected.max(1) as f32
}

impl Caller {
    /// The latest measurements, once the call is admitted and while it has an edge.
    pub fn quality(&self) -> Option<Quality> {
        let access = self.attachment.edge_quality().filter(|_| self.is_admitted())?;
        let (packets_expected, packets_lost) = self.loss.totals(self.summary.received);
        Some(Quality {
            round_trip: access.rtt + self.attachment.admission.round_trip_beyond_edge,
            loss: self.loss.loss,
            packets_expected,
            packets_lost,
            access_round_trip: access.rtt,
            access_loss: access.loss,
        })
    }

    /// Counts a packet that was delivered, but grew too old before the app had it, as dropped for being late.
    pub fn count_as_late(&mut self) {
        self.summary.received = self.summary.received.saturating_sub(1);
        self.summary.late_dropped += 1;
    }

    /// Tells the owner when the call is interrupted or restored. A change of edge is over too soon to count:
    /// what is sent meanwhile is replayed in time.
    pub(crate) fn watch_for_interruption(&mut self, now: Instant) {
        if self.phase != Phase::Live || !self.is_admitted() {
            return;
        }
        let is_cut_off = self.offline_since.is_some_and(|since| now >= since + LIFETIME);
        let is_silent = now >= self.heard + PEER_SILENCE;
        let interruption = match self.interruption {
            _ if is_cut_off => Some(Interruption::Network),
            // Back online, but the other party's packets have yet to find us.
            Some(Interruption::Network) if is_silent && now < self.came_online + PEER_SILENCE => {
                Some(Interruption::Network)
            }
            _ if is_silent => Some(Interruption::Peer),
            _ => self.arrivals.late_since(now).map(|_| Interruption::Late),
        };
        if std::mem::replace(&mut self.interruption, interruption) != interruption {
            self.events.push_back(interruption.map_or(Event::Restored, Event::Interrupted));
        }
    }
}
