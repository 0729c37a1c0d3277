//! The fast path of an access trunk, like TCP's header prediction (RFC 1323, 4.2.4).
//!
//! In a call's usual second, each end sends only audio and acknowledgements, and nothing is lost or reordered.
//! A session that is in that state moves what this needs into one flat [`FastPath`].
//!
//! It only counts, measures and keeps copies. It decides nothing: at the first datagram, payload or timer that is not
//! the usual one, it is folded back into the session, which then does what it would have done without it.
//! `handover` has both moves, and the conditions for the first.

mod handover;
mod receive;
#[cfg(test)]
mod tests;
mod transmit;
mod unacked;

use std::net::SocketAddr;

use wire::prefetch::Pass;
use wire::{Instant, Span};

use self::unacked::Unacked;
use super::Side;
use super::retransmit::loss_margin;
use crate::cipher::Key;
use crate::measure::{FrozenClock, Meter, RoundTrip};
use crate::{AccessId, Quality};

/// The session gets a datagram this often, to bring its slower measurements up to date.
const REFRESH: Span = Span::from_secs(2);

/// It gets the trunk back if a caller sends no audio for this long, since it may have to probe; or an edge nothing at all.
const LONGEST_PAUSE: Span = Span::from_millis(100);

const ACK_DELAY: Span = Side::Edge.ack_delay();

/// The working state of an access trunk on its fast path. Each direction reads `state` and one key, which lie together.
#[repr(C, align(64))]
pub struct FastPath {
    opener: Key,
    state: State,
    sealer: Key,
    bundles: [u8; unacked::BYTES],
}

struct State {
    id: AccessId,
    address: SocketAddr,
    side: Side,
    session: u32,
    alias: u16,
    until: Instant,
    /// How many of the peer's datagrams this end had missed before, and how many of this end's the peer had.
    missed: u16,
    peer_missed: u16,
    /// The newest datagram received, when it came, and when the one before it did.
    newest: u64,
    heard: [Instant; 2],
    heard_promptly: Instant,
    /// The newest that had a short header.
    last_short: u64,
    /// The newest that has been acknowledged, and when the next must be.
    acked: u64,
    ack_due: Instant,
    unacked: Unacked,
    /// When anything was last sent, and when audio was.
    last_sent: Instant,
    spoke: Instant,
    /// How late an acknowledgement may be before liveness detection takes note.
    grace: Span,
    /// When the newest datagram that the peer has acknowledged was sent, and when it said so.
    confirmed: Instant,
    answered_at: Instant,
    bytes_sent: usize,
    clock: FrozenClock,
    rtt: RoundTrip,
    meter: Meter<200>,
    steady_meter: Meter<500>,
}

impl FastPath {
    pub fn id(&self) -> AccessId {
        self.state.id
    }

    pub fn session(&self) -> u32 {
        self.state.session
    }

    pub fn alias(&self) -> u16 {
        self.state.alias
    }

    /// Whether the peer has been heard `within` this time, and no acknowledgement is late.
    pub fn is_punctual(&self, now: Instant, within: Span) -> bool {
        let it = &self.state;
        now < it.heard[0] + within && now < it.unacked.oldest() + it.rtt.path + ACK_DELAY
    }

    /// When [`Self::advance`] is next needed.
    #[inline]
    pub fn deadline(&self) -> Instant {
        self.state.ack_due.min(self.expiry())
    }

    /// When the session must have the trunk back, if nothing happens first. None of its own timers would be earlier.
    #[inline]
    fn expiry(&self) -> Instant {
        let it = &self.state;
        let overdue = it.unacked.oldest() + it.rtt.usual + ACK_DELAY + loss_margin(&it.rtt).min(it.grace);
        overdue.min(if it.side == Side::Edge { it.last_sent } else { it.spoke } + LONGEST_PAUSE)
    }

    /// [`Quality::rtt`] and [`Quality::last_rtt`].
    pub fn round_trips(&self) -> (Span, Span) {
        (self.state.rtt.path, self.state.rtt.latest)
    }

    /// Brings up to date the `quality` that the session gives.
    pub fn update(&self, now: Instant, quality: Quality) -> Quality {
        let it = &self.state;
        Quality {
            rtt: it.rtt.path,
            last_rtt: it.rtt.latest,
            queueing_delay: it.rtt.queueing_delay(),
            scatter: it.rtt.scatter(),
            sent: it.steady_meter.rate(now),
            heard: it.heard[0],
            heard_promptly: it.heard_promptly,
            confirmed: it.confirmed,
            awaited: it.unacked.oldest(),
            ..quality
        }
    }

    #[inline]
    pub fn prefetch(&self, pass: Pass) {
        if pass.receives() {
            pass.fetch(&self.opener);
        }
        if let Some(pass) = pass.follow(&self.state).filter(|pass| pass.sends()) {
            self.state.unacked.prefetch(pass, &self.bundles);
        }
        if pass.sends() {
            pass.fetch(&self.sealer);
        }
    }
}
