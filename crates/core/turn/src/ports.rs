//! Relayed ports. They are chosen at random, so that they can't be guessed, and are quarantined between owners.

use rand::Rng;
use wire::{Instant, Span};

use crate::Sockets;

/// The quarantine of a freed port: the two minutes that RFC 8656 advises or, when ports are short, long enough for its
/// last owner's calls to have ended.
const RESTS: [Span; 2] = [Span::from_secs(120), Span::from_secs(10)];

/// With a quarter of the ports in use, this many draws miss once in 10^19 times.
const DRAWS: usize = 32;

/// How long the port above an even one is kept for its RTCP (RFC 8656, section 7.2).
const RESERVED_FOR: Span = Span::from_secs(30);

/// The port that a client wants.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wish {
    Any,
    Even,
    /// An even one, with the next kept for later.
    EvenAndNext,
    /// The one that was kept under this token.
    Reserved(u64),
}

/// A port that is open, and the token for the next if that was kept.
#[derive(Clone, Copy)]
pub struct Grant {
    pub port: u16,
    pub token: Option<u64>,
    /// Both are at the relay's second address.
    pub is_second: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Fresh,
    Taken,
    /// It has no socket until it is claimed, since any worker may be the one to claim it.
    Kept {
        token: u64,
        until: Instant,
    },
    Freed(Instant),
}

pub struct Ports {
    first: u16,
    states: Vec<State>,
}

impl Ports {
    pub fn new((first, last): (u16, u16)) -> Self {
        Self { first, states: vec![State::Fresh; (first..=last).len()] }
    }

    /// Opens a port, for the relay's second address if it `is_second`. One that was kept is for the address that it was kept at.
    pub fn take(
        &mut self,
        now: Instant,
        (wish, is_second): (Wish, bool),
        random: &mut impl Rng,
        sockets: &mut dyn Sockets,
    ) -> Option<Grant> {
        let grant = self.take_at_first(now, (wish, is_second), random, sockets)?;
        if grant.is_second && !sockets.open_second(grant.port) {
            self.free(now, grant.port, sockets);
            return None;
        }
        Some(grant)
    }

    fn take_at_first(
        &mut self,
        now: Instant,
        (wish, is_second): (Wish, bool),
        random: &mut impl Rng,
        sockets: &mut dyn Sockets,
    ) -> Option<Grant> {
        if let Wish::Reserved(token) = wish {
            let port = token as u16;
            let is_kept = matches!(self.state(port)?, State::Kept { token: kept, until } if kept == token && now < until);
            return (is_kept && sockets.open(port)).then(|| {
                self.set(port, State::Taken);
                Grant { port, token: None, is_second: token >> 16 & 1 == 1 }
            });
        }
        for rest in RESTS.into_iter().flat_map(|rest| [rest; DRAWS]) {
            let drawn = self.first + random.random_range(0..self.states.len()) as u16;
            let port = if wish == Wish::Any { drawn } else { drawn & !1 };
            if !self.open(now, port, rest, sockets) {
                continue;
            } else if wish != Wish::EvenAndNext {
                return Some(Grant { port, token: None, is_second });
            } else if self.open(now, port + 1, rest, sockets) {
                // The token's low bits are its port and its address, so that it needs no table.
                let token = random.random::<u64>() << 17 | u64::from(is_second) << 16 | u64::from(port + 1);
                self.set(port + 1, State::Kept { token, until: now + RESERVED_FOR });
                sockets.close(port + 1);
                return Some(Grant { port, token: Some(token), is_second });
            }
            self.free(now, port, sockets);
        }
        None
    }

    /// Notes a port that a former holder of the address has handed out. It may be outside this relay's range.
    pub fn retake(&mut self, port: u16) {
        self.set(port, State::Taken);
    }

    /// Begins the quarantine of a port that has been closed.
    pub fn rest(&mut self, now: Instant, port: u16) {
        self.set(port, State::Freed(now));
    }

    fn free(&mut self, now: Instant, port: u16, sockets: &mut dyn Sockets) {
        sockets.close(port);
        self.rest(now, port);
    }

    fn open(&mut self, now: Instant, port: u16, rest: Span, sockets: &mut dyn Sockets) -> bool {
        let is_rested = match self.state(port) {
            Some(State::Fresh) => true,
            Some(State::Freed(since) | State::Kept { until: since, .. }) => now - since >= rest,
            _ => false,
        };
        let is_open = is_rested && sockets.open(port);
        if is_open {
            self.set(port, State::Taken);
        }
        is_open
    }

    fn state(&self, port: u16) -> Option<State> {
        self.states.get(usize::from(port.checked_sub(self.first)?)).copied()
    }

    fn set(&mut self, port: u16, state: State) {
        if let Some(place) = port.checked_sub(self.first).and_then(|it| self.states.get_mut(usize::from(it)))
        {
            *place = state;
        }
    }
}
