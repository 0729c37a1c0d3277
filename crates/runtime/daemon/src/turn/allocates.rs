//! The Allocate requests that have come by UDP, and wait for time that the calls leave.
//!
//! One costs as much as a hundred packets, for its signature and its socket. So it is treated as a hello is: it is served after
//! the packets of a turn, and its time does not count as load. Otherwise a burst of new calls makes a half-empty lane seem full.

use std::collections::VecDeque;
use std::net::{IpAddr, SocketAddr};

use wire::{Instant, Span};

/// They get this long in each turn. A lane that is behind takes ten times as long over a turn.
pub const TIME_IN_A_TURN: Span = Span::from_millis(1);

/// The most that wait, and the longest that does. Its client repeats one for which there is no room.
const MOST: (usize, usize) = (4_096, 1_500);

/// How STUN's header begins for this request (RFC 8656, section 17).
const ALLOCATE: [u8; 2] = [0, 3];

pub struct Allocate {
    /// The floating address that it was sent to, if any.
    pub to: Option<IpAddr>,
    pub from: SocketAddr,
    pub arrived: Instant,
    pub bytes: Vec<u8>,
}

#[derive(Default)]
pub struct Allocates {
    waiting: VecDeque<Allocate>,
    /// How many have come.
    pub count: u64,
    /// How many there was no room for, or no time.
    pub dropped: u64,
}

impl Allocates {
    /// Whether a datagram that was sent `to` a server goes straight there. Otherwise it is kept.
    #[inline]
    pub fn passes(
        &mut self,
        to: Option<IpAddr>,
        &(arrived, from, ref bytes): &(Instant, SocketAddr, &mut [u8]),
    ) -> bool {
        if !bytes.starts_with(&ALLOCATE) || bytes.len() > MOST.1 {
            return true;
        } else if self.waiting.len() < MOST.0 {
            self.waiting.push_back(Allocate { to, from, arrived, bytes: bytes.to_vec() });
        } else {
            self.dropped += 1;
        }
        self.count += 1;
        false
    }

    /// Drops those that wait, for a lane that suspends calls. Their clients repeat them, or use their other servers.
    pub fn drop_all(&mut self) {
        self.dropped += self.waiting.drain(..).len() as u64;
    }

    pub fn pop(&mut self) -> Option<Allocate> {
        self.waiting.pop_front()
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }
}

#[test]
fn only_allocate_requests_wait_and_only_so_many() {
    let (mut allocates, from) = (Allocates::default(), ([192, 0, 2, 1], 5_000).into());
    let mut passes = |mut bytes: [u8; 2]| allocates.passes(None, &(Instant(0), from, &mut bytes));
    let [refresh, send, channel] = [[0, 4], [0, 0x16], [0x40, 3]];
    assert!([refresh, send, channel].into_iter().all(&mut passes));
    assert!(!(0..MOST.0 + 2).any(|_| passes(ALLOCATE)));
    assert_eq!((allocates.dropped, std::iter::from_fn(|| allocates.pop()).count()), (2, MOST.0));
}
