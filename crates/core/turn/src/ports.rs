//! Relayed ports. Each is the first free one from a random place, so that it can't be guessed, and is quarantined between owners.

use floating::{Key, Record};
use rand::Rng;
use wire::{Instant, Span};

use crate::Sockets;

/// The quarantine of a freed port: the two minutes that RFC 8656 advises or, when ports are short, long enough for its
/// last owner's calls to have ended.
const RESTS: [Span; 2] = [Span::from_secs(120), Span::from_secs(10)];

/// A request is refused once so many free ports have failed to open. The relay is then out of descriptors.
const MOST_TRIES: usize = 32;

/// How long the port above an even one is kept for its RTCP (RFC 8656, section 7.2).
const RESERVED_FOR: Span = Span::from_secs(30);

/// How long an heir needs to know of a port that has been freed or kept.
pub const REMEMBERED: Span = Span(RESERVED_FOR.0 + RESTS[0].0);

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
    has_inherited: bool,
}

impl Ports {
    pub fn new((first, last): (u16, u16)) -> Self {
        Self { first, states: vec![State::Fresh; (first..=last).len()], has_inherited: false }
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
        for _ in 0..MOST_TRIES {
            let port = self.find(now, wish, random)?;
            if !sockets.open(port) {
                continue;
            } else if wish != Wish::EvenAndNext {
                self.set(port, State::Taken);
                return Some(Grant { port, token: None, is_second });
            } else if sockets.open(port + 1) {
                // The token's low bits are its port and its address, so that it needs no table.
                let token = random.random::<u64>() << 17 | u64::from(is_second) << 16 | u64::from(port + 1);
                self.set(port, State::Taken);
                self.set(port + 1, State::Kept { token, until: now + RESERVED_FOR });
                sockets.close(port + 1);
                return Some(Grant { port, token: Some(token), is_second });
            }
            sockets.close(port);
        }
        None
    }

    /// The first free port from a random place. Each try has a new one, since another program may have a block of ports.
    fn find(&self, now: Instant, wish: Wish, random: &mut impl Rng) -> Option<u16> {
        let count = self.states.len();
        let drawn = random.random_range(0..count.max(1));
        RESTS.into_iter().find_map(|rest| {
            let is_free = |port| self.is_rested(now, port, rest);
            (drawn..count).chain(0..drawn).map(|index| self.first + index as u16).find(|&port| match wish {
                Wish::Even => port.is_multiple_of(2) && is_free(port),
                Wish::EvenAndNext => port.is_multiple_of(2) && is_free(port) && is_free(port + 1),
                _ => is_free(port),
            })
        })
    }

    /// Takes the state of every port from the `records` of a floating address. Some may be outside this relay's range.
    ///
    /// Only the first call counts. Each worker makes one before it serves, so none hands out a port that another has yet to adopt.
    pub fn inherit(&mut self, records: &[Record]) {
        if std::mem::replace(&mut self.has_inherited, true) {
            return;
        }
        for Record { key, written, bytes, .. } in records {
            match *key {
                Key::Allocation(port) => self.set(port, State::Taken),
                Key::Port(port) if self.state(port) != Some(State::Taken) => {
                    let kept = |token| State::Kept { token, until: *written + RESERVED_FOR };
                    let token = wire::decode::<Option<u64>>(bytes).unwrap_or_default();
                    self.set(port, token.map_or(State::Freed(*written), kept));
                }
                _ => {}
            }
        }
    }

    /// Whether a port is kept or in quarantine.
    pub fn is_resting(&self, now: Instant, port: u16) -> bool {
        self.state(port).is_some_and(|it| it != State::Taken) && !self.is_rested(now, port, RESTS[0])
    }

    /// Begins the quarantine of a port that has been closed.
    pub fn rest(&mut self, now: Instant, port: u16) {
        self.set(port, State::Freed(now));
    }

    fn free(&mut self, now: Instant, port: u16, sockets: &mut dyn Sockets) {
        sockets.close(port);
        self.rest(now, port);
    }

    fn is_rested(&self, now: Instant, port: u16, rest: Span) -> bool {
        match self.state(port) {
            Some(State::Fresh) => true,
            Some(State::Freed(since) | State::Kept { until: since, .. }) => now - since >= rest,
            _ => false,
        }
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
