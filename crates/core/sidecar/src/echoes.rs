//! Echoes that wait for the server.
//!
//! An edge takes a prompt echo as proof that the party's media meets no queue. That media begins at the server, which may
//! be on another host. So while its timestamps lag, an echo leaves only once the server has answered a check that the
//! challenge caused. Otherwise it leaves at once, since the way *to* the server, or its slow answers, delay none of its media.

use std::collections::VecDeque;
use std::net::SocketAddr;

use rtp::age::{NOTABLE, STOPPED, Uplink};
use wire::{Instant, Span};

use crate::stun::TransactionId;
use crate::{Context, Side};

/// Challenges this close together share a check, which is the pace of RFC 8445.
const SHARED_FOR: Span = Span::from_millis(20);

/// The most echoes that wait: those of some seconds.
const MOST_HELD: usize = 64;

pub struct Echoes {
    /// Each with the check that it waits for, when that was sent, and its edge.
    held: VecDeque<(TransactionId, Instant, SocketAddr, Vec<u8>)>,
    /// The latest check unless that is answered, and until when it is shared.
    open: Option<TransactionId>,
    shared_until: Instant,
    uplink: Uplink,
    /// Until when the server's media may be waiting in a queue.
    lags_until: Instant,
}

impl Default for Echoes {
    fn default() -> Self {
        // The server answers checks, so a lag is forgiven only by an answer.
        let mut uplink = Uplink::default();
        uplink.on_echo(Span::ZERO, Span::ZERO, Span::ZERO);
        Self { held: VecDeque::new(), open: None, shared_until: Instant(0), uplink, lags_until: Instant(0) }
    }
}

impl Echoes {
    /// Notes a `packet` of the server's RTP, which `arrived` then.
    pub fn note_media(&mut self, arrived: Instant, packet: &[u8]) {
        let wait = self.uplink.wait(arrived, packet, rtp::is_surely_video(packet), None);
        self.lags_until = if wait >= NOTABLE / 2 { arrived + STOPPED } else { Instant(0) };
    }

    /// Sends an `echo` to an `edge`, now or later. Returns the identifier of a check that must go to the server.
    pub fn send(&mut self, cx: &mut Context, edge: SocketAddr, echo: Vec<u8>) -> Option<TransactionId> {
        let lags = cx.now < self.lags_until;
        let new = (lags && cx.now >= self.shared_until).then(|| cx.transaction());
        if new.is_some() {
            (self.open, self.shared_until) = (new, cx.now + SHARED_FOR);
        }
        match self.open.filter(|_| lags) {
            Some(check) => {
                self.held.drain(..self.held.len().saturating_sub(MOST_HELD - 1));
                self.held.push_back((check, self.shared_until - SHARED_FOR, edge, echo));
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
        if let Some(&(_, asked, ..)) = self.held.iter().find(|it| it.0 == check) {
            self.uplink.on_echo(cx.now - asked, Span::ZERO, Span::ZERO);
        }
        for (_, _, edge, echo) in self.held.iter().filter(|it| it.0 == check) {
            cx.send(Side::Overlay, *edge, echo);
        }
        self.held.retain(|it| it.0 != check);
    }
}
