//! Repeats the server's first DTLS flight until the other party answers it.
//!
//! The server's ICE connects at once, so its handshake begins before the call is admitted, and the edge drops that.
//! A server tries again after 1, 3, 7 and 15 s (RFC 6347, section 4.2.4.1), which could double the wait for the other party.

use std::net::SocketAddr;

use wire::{Instant, Span};

use crate::{Context, Side};

const INTERVAL: Span = Span::from_millis(200);

/// A ClientHello with a post-quantum key takes two datagrams.
const MOST_DATAGRAMS: usize = 4;

/// Datagrams that are further apart are of different flights.
const SAME_FLIGHT: Span = Span::from_millis(20);

/// A server that has not sent its flight again after this long has given up: it is the longest timer of DTLS.
const LIFETIME: Span = Span::from_secs(60);

#[derive(Default)]
pub struct FirstFlight {
    datagrams: Vec<Vec<u8>>,
    began: Instant,
    due: Instant,
}

impl FirstFlight {
    /// Takes a datagram of the server's handshake, which is sent at the next [`Self::advance`].
    pub fn add(&mut self, now: Instant, datagram: &[u8]) {
        if now >= self.began + SAME_FLIGHT {
            *self = Self { began: now, ..Self::default() };
        }
        if self.datagrams.len() < MOST_DATAGRAMS {
            self.datagrams.push(datagram.to_vec());
            self.due = now;
        }
    }

    pub fn advance(&mut self, cx: &mut Context, to: SocketAddr) {
        if cx.now >= self.began + LIFETIME {
            self.datagrams.clear();
        } else if cx.now >= self.due {
            self.datagrams.iter().for_each(|datagram| cx.send(Side::Overlay, to, datagram));
            self.due = cx.now + INTERVAL;
        }
    }

    pub fn deadline(&self) -> Instant {
        if self.datagrams.is_empty() { Instant::NEVER } else { self.due }
    }
}
