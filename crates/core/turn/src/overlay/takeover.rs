//! A call keeps its place when ICE moves it to another pair, as in a restart after a change of network.
//!
//! A client that begins to use a pair *claims* the place of the call that it continues. Each of the pair's two servers asks
//! every server of its own site, so one end of the old call is enough. An end that the claim fits *yields*: its edge hands
//! its reservation to the new call's edge, as it would for a party that moves, and carries what still comes unreserved.
//!
//! Each pair stays a call of its own on the overlay. So a claim that fits the wrong call can move a reservation between two
//! calls of the same users, but never a packet.

use serde::{Deserialize, Serialize};
use wire::{Instant, Leg, Span};

use super::usage::{Side, Usage};

/// A client has left a pair when it has sent no data there for this long: five packets of audio.
const LEFT: Span = Span::from_millis(100);

/// The same for a pair of the same ICE session, which is surely the same call: two packets. On a full relay it is silent meanwhile.
const LEFT_IN_SESSION: Span = Span::from_millis(45);

/// A claim is repeated after this long, and then at doubling intervals until it is so old. It has no answer.
const REPEATS: (Span, Span) = (Span::from_millis(120), Span::from_millis(2_500));

/// An end that has yielded claims its place back if its client still sends there after this long.
const RECLAIM: Span = Span::from_millis(500);

/// Its call ends once it has carried no data for this long.
const ABANDONED: Span = Span::from_secs(1);

/// "The call of this leg continues one between the same users."
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Claim {
    pub heir: Leg,
    /// The hashes of the near user and the far one.
    pub owners: [u64; 2],
    /// The one whose client has moved to the new pair.
    pub mover: Side,
    pub evidence: Evidence,
}

/// What tells a call from others of the same two users.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Evidence {
    /// That of the mover's [checks](super::choice::Check).
    pub session: Option<u64>,
    /// The SSRC of a packet that the mover has sent. A restart keeps those.
    pub stream: Option<u32>,
    pub is_ice: bool,
    pub is_new_connection: bool,
}

impl Evidence {
    /// Whether it is of a connection that was up, and so has been admitted.
    pub fn is_of_restart(self) -> bool {
        self.is_ice && !self.is_new_connection
    }

    /// Whether it shows a call of its users that has these `streams`, and this `session` if that `is_ice`.
    pub fn shows(self, streams: &[u32], (is_ice, session): (bool, Option<u64>)) -> bool {
        match self.stream {
            _ if self.is_of(session) => true,
            _ if self.is_new_connection || self.is_ice != is_ice => false,
            Some(stream) => streams.contains(&stream),
            // A connection that has only a data channel. Without ICE there is only a silence, as of anyone who listens.
            None => is_ice && streams.is_empty(),
        }
    }

    fn is_of(self, session: Option<u64>) -> bool {
        self.session.is_some() && self.session == session
    }
}

impl Claim {
    /// Whether it is for a call of its users with this `usage`, and this `session` if that `is_ice`.
    pub fn fits(&self, now: Instant, usage: &Usage, (is_ice, session): (bool, Option<u64>)) -> bool {
        let (evidence, moved) = (self.evidence, usage.last_from(self.mover));
        // Each direction's reservation follows its sender. So once ICE has settled, a far client that was never here moves nothing.
        let has_left = |quiet| {
            moved.map_or(self.mover == Side::Near || usage.is_settling(now), |last| now >= last + quiet)
        };
        evidence.shows(usage.streams(), (is_ice, session))
            && has_left(if evidence.is_of(session) { LEFT_IN_SESSION } else { LEFT })
    }
}

/// One end's standing in takeovers.
#[derive(Clone, Copy, Default)]
pub enum Tenure {
    /// Its client has not used the call.
    #[default]
    Invited,
    /// Its client began to use the call then, and the next claim is due then.
    Claimed {
        since: Instant,
        next: Instant,
        /// It has sent only one.
        is_first: bool,
    },
    Yielded(Instant),
}

impl Tenure {
    /// That of an end whose claims are long over.
    pub fn settled() -> Self {
        Self::Claimed { since: Instant(0), next: Instant::NEVER, is_first: false }
    }

    /// Notes that the client uses the call, and says whether to send a claim. One whose media `is_waiting` for a place asks
    /// once more, as soon as the old pair can have been left.
    pub fn is_claim_due(&mut self, now: Instant, is_waiting: bool) -> bool {
        let since = match *self {
            Self::Invited => now,
            Self::Yielded(at) if now >= at + RECLAIM => now,
            Self::Claimed { since, next, .. } if now >= next && now < since + REPEATS.1 => since,
            Self::Claimed { since, ref mut is_first, .. } if is_waiting && now >= since + LEFT_IN_SESSION => {
                return std::mem::take(is_first);
            }
            Self::Yielded(_) | Self::Claimed { .. } => return false,
        };
        *self = Self::Claimed { since, next: now + (now - since).max(REPEATS.0), is_first: since == now };
        true
    }

    /// When a call with this `usage` is over, if it has yielded, and the far client does not go on sending there.
    pub fn end(self, usage: &Usage) -> Option<Instant> {
        let Self::Yielded(at) = self else { return None };
        let is_far_ends = usage.last_from(Side::Far).is_some_and(|last| last >= at + RECLAIM);
        (!is_far_ends).then(|| usage.last_data().max(at) + ABANDONED)
    }
}
