//! Whether a pair's first packets of RTP can be dated when they come.
//!
//! Timestamps show a wait only against earlier packets, and those of a client that has just changed its pair went elsewhere,
//! often to another server. So unless the first packet must be fresh, the client is asked, and its packets are held. The first
//! one of each stream that follows the answer is dated by that answer, and the held ones by their timestamps' distance from it.

use rtp::age::STOPPED;
use wire::{Instant, Span};

/// A first packet is fresh if it can have waited for no longer than this, which is what a sender takes to start.
const FRESH: Span = Span::from_millis(80);

/// A client that has answered nothing is waited for so long beyond its RTT. Its peer's check comes within two of ICE's
/// intervals of 50 ms (RFC 8445, section 14.2).
const PATIENCE: Span = Span::from_millis(100);

#[derive(Clone, Copy)]
pub enum FirstPackets {
    /// None has come. None is sent before the client has had what it was sent at this time: the answer that let it use
    /// the pair, or the end of a handshake.
    Awaited(Instant),
    /// The first has followed that time so closely that it has not waited.
    Fresh(Instant),
    /// They have been held since then.
    Held(Instant),
    /// An answer ended that then.
    Answered(Instant),
    /// No answer came.
    Unanswered,
}

impl FirstPackets {
    /// Notes that the client is sent something that it needs before it can send media.
    pub fn on_prerequisite(&mut self, now: Instant) {
        if let Self::Awaited(since) = self {
            *since = now;
        }
    }

    /// Takes a packet of RTP, and says whether it must be held.
    ///
    /// The client's latest answer was to what it was `asked` then, and its RTT is at `least` this. One that has never
    /// answered may be unable to, so unless it `can_answer` it is not waited for long.
    pub fn holds(&mut self, now: Instant, (asked, least): (Instant, Span), can_answer: bool) -> bool {
        *self = match *self {
            Self::Awaited(since) if now <= since.max(asked) + least + FRESH => Self::Fresh(since.max(asked)),
            Self::Awaited(_) => Self::Held(now),
            Self::Held(since) if since <= asked + FRESH => Self::Answered(now),
            Self::Held(since) if !can_answer && now >= since + least + PATIENCE => Self::Unanswered,
            same => same,
        };
        matches!(self, Self::Held(_))
    }

    /// Whether a stream that begins now may be one that was held, and must be dated by the answer.
    pub fn is_just_answered(self, now: Instant) -> bool {
        matches!(self, Self::Answered(at) if now < at + STOPPED)
    }
}
