//! Echoes that wait for the server.
//!
//! An edge takes a prompt echo as proof that the party's media meets no queue. That media begins at the server, which may
//! be on another host. So while it flows, an echo leaves only once the server has answered a check that the challenge caused.

use std::collections::VecDeque;
use std::net::SocketAddr;

use wire::{Instant, Span};

use crate::stun::TransactionId;
use crate::{Context, Side};

/// Challenges this close together share a check, which is the pace of RFC 8445.
const SHARED_FOR: Span = Span::from_millis(20);

/// The server's media flows if a packet has come within this time. A muted Opus sender sends one every 400 ms.
const FLOWING: Span = Span::from_millis(500);

/// The most echoes that wait: those of some seconds.
const MOST_HELD: usize = 64;

#[derive(Default)]
pub struct Echoes {
    /// Each with the check that it waits for, and its edge.
    held: VecDeque<(TransactionId, SocketAddr, Vec<u8>)>,
    /// The latest check unless that is answered, and until when it is shared.
    open: Option<TransactionId>,
    shared_until: Instant,
    flows_until: Instant,
}

impl Echoes {
    /// Notes a packet of the server's media.
    pub fn note_media(&mut self, now: Instant) {
        self.flows_until = now + FLOWING;
    }

    /// Sends an `echo` to an `edge`, now or later. Returns the identifier of a check that must go to the server.
    pub fn send(&mut self, cx: &mut Context, edge: SocketAddr, echo: Vec<u8>) -> Option<TransactionId> {
        let is_flowing = cx.now < self.flows_until;
        let new = (is_flowing && cx.now >= self.shared_until).then(|| cx.transaction());
        if new.is_some() {
            (self.open, self.shared_until) = (new, cx.now + SHARED_FOR);
        }
        match self.open.filter(|_| is_flowing) {
            Some(check) => {
                self.held.drain(..self.held.len().saturating_sub(MOST_HELD - 1));
                self.held.push_back((check, edge, echo));
            }
            None => cx.send(Side::Overlay, edge, &echo),
        }
        new
    }

    pub fn awaits(&self, check: TransactionId) -> bool {
        self.held.iter().any(|it| it.0 == check)
    }

    /// Sends those that have waited for the answer to this `check`.
    pub fn release(&mut self, cx: &mut Context, check: TransactionId) {
        self.open.take_if(|it| *it == check);
        for (_, edge, echo) in self.held.iter().filter(|it| it.0 == check) {
            cx.send(Side::Overlay, *edge, echo);
        }
        self.held.retain(|it| it.0 != check);
    }
}
