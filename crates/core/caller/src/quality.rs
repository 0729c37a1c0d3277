//! Call quality as reported to the app: RTT, loss and interruptions.

use wire::replay_window::Seen;
use wire::{Instant, LIFETIME, Span};

use crate::ending::Phase;
use crate::seal::Opened;
use crate::{Caller, Event, Interruption, Stream};

/// Loss is counted over intervals of at least this long, as in RTCP's receiver reports (RFC 3550).
const LOSS_INTERVAL: Span = Span::from_secs(1);

/// The silence that counts as an interruption. Even a muted party sends a packet each second, and one may be lost.
const PEER_SILENCE: Span = Span::from_millis(2_500);

/// The call's latest measurements.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Quality {
    /// The RTT to the other party, without queueing.
    pub round_trip: Span,
    /// The share of the other party's media packets that were lost or late, in the last second that brought any.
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
        match self.packets_expected.saturating_sub(earlier.packets_expected) {
            0 => self.loss,
            expected => {
                (self.packets_lost.saturating_sub(earlier.packets_lost) as f32 / expected as f32).min(1.0)
            }
        }
    }
}

/// Finds the loss of incoming media from the gaps in its sequence numbers.
#[derive(Default)]
pub(crate) struct LossMeter {
    /// The sender's incarnation, and the highest sequence number seen on each of its streams.
    incarnation: u64,
    highest: [Option<u32>; 2],
    /// For the current interval: its start, the count of late packets then, and the packets expected and seen.
    since: Instant,
    late_before: u64,
    expected: u32,
    seen: u32,
    loss: f32,
    /// The packets expected and seen in the whole call.
    totals: (u64, u64),
}

impl LossMeter {
    /// Notes an arrival. `late` is the running count of packets dropped as late.
    pub fn note(&mut self, now: Instant, stream: Stream, packet: &Opened, late: u64) {
        if packet.seen != Seen::Never {
            return;
        }
        if std::mem::replace(&mut self.incarnation, packet.incarnation) != packet.incarnation {
            self.highest = [None; 2];
        }
        if now >= self.since + LOSS_INTERVAL {
            let lost = u64::from(self.expected.saturating_sub(self.seen)) + late - self.late_before;
            self.loss = (lost as f32 / self.expected.max(1) as f32).min(1.0);
            (self.since, self.late_before, self.expected, self.seen) = (now, late, 0, 0);
        }
        let highest = &mut self.highest[stream as usize];
        let step = highest.map_or(1, |highest| packet.sequence.saturating_sub(highest));
        *highest = (*highest).max(Some(packet.sequence));
        (self.expected, self.seen) = (self.expected.saturating_add(step), self.seen + 1);
        self.totals = (self.totals.0 + u64::from(step), self.totals.1 + 1);
    }
}

impl Caller {
    /// The latest measurements, once the call is admitted and while it has an edge.
    pub fn quality(&self) -> Option<Quality> {
        let access = self.attachment.edge_quality().filter(|_| self.is_admitted())?;
        Some(Quality {
            round_trip: access.rtt + self.attachment.admission.round_trip_beyond_edge,
            loss: self.loss.loss,
            packets_expected: self.loss.totals.0,
            packets_lost: self.loss.totals.0.saturating_sub(self.loss.totals.1) + self.summary.late_dropped,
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
        let interruption = match self.interruption {
            _ if is_cut_off => Some(Interruption::Network),
            // Back online, but the other party's packets have yet to find us.
            Some(Interruption::Network) if now >= self.heard + PEER_SILENCE => Some(Interruption::Network),
            _ if now >= self.heard + PEER_SILENCE => Some(Interruption::Peer),
            _ => self.arrivals.late_since(now).map(|_| Interruption::Late),
        };
        if std::mem::replace(&mut self.interruption, interruption) != interruption {
            self.events.push_back(interruption.map_or(Event::Restored, Event::Interrupted));
        }
    }
}
