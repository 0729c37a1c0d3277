//! The app's own signalling, by which two parties exchange their candidates. It does not cross the overlay.
//!
//! It is reliable and in order. It takes as long as the direct way between the two, and no fault touches it, but it
//! waits for a party that is offline.

use std::collections::VecDeque;
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use wire::{Instant, Party, SiteId, Span};

use crate::{Call, Script};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Candidate {
    pub generation: u16,
    pub address: SocketAddr,
    pub priority: u32,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Message {
    /// An offer or an answer. Its ufrag and password are made from the `seed`.
    Description {
        generation: u16,
        seed: u64,
    },
    Candidate(Candidate),
    /// The sender has given the call up.
    Goodbye,
}

/// A message on its way. A runner need only hand it to its party, in order and no later than it is due.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Signal {
    /// The number of the call, and the party that it is for.
    pub to: (u32, Party),
    /// Where that party is.
    pub home: SiteId,
    due: Instant,
    message: Message,
}

/// One party's end.
pub struct Signalling {
    far: ((u32, Party), SiteId),
    delay: Span,
    arrived: VecDeque<Signal>,
}

impl Signalling {
    pub fn new(call: &Call, party: Party, Script { world, groups, .. }: &Script) -> Self {
        let ([a, b], far) = (call.homes, party.other());
        let last_miles: Span = groups[call.group].access.iter().map(|&it| world.profile(it).delay).sum();
        Self {
            far: ((call.number, far), call.homes[far as usize]),
            delay: last_miles + if a == b { Span::ZERO } else { world.link(a, b).delay },
            arrived: VecDeque::new(),
        }
    }

    pub fn send(&self, now: Instant, message: Message) -> Signal {
        Signal { to: self.far.0, home: self.far.1, due: now + self.delay, message }
    }

    pub fn accept(&mut self, signal: Signal) {
        self.arrived.push_back(signal);
    }

    pub fn poll(&mut self, now: Instant) -> Option<Message> {
        self.arrived.pop_front_if(|it| now >= it.due).map(|it| it.message)
    }

    pub fn deadline(&self) -> Instant {
        self.arrived.front().map_or(Instant::NEVER, |it| it.due)
    }
}
