//! The client that a synthetic party uses: Meshline's library, a stock WebRTC client by ICE or by TURN, or plain datagrams.

use std::net::SocketAddr;

use caller::{Caller, Event, Stream, Summary};
use wire::{Instant, Outbox};

use crate::plain::PlainCaller;
use crate::{TurnClient, WebRtcClient};

/// The methods are those of [`Caller`] that all kinds have.
#[expect(
    clippy::large_enum_variant,
    reason = "the library is the usual kind, and an actor is boxed as a whole"
)]
#[expect(missing_docs, reason = "the variants are named at the top")]
pub enum Client {
    Library(Caller),
    WebRtc(Box<WebRtcClient>),
    Turn(Box<TurnClient>),
    Plain(PlainCaller),
}

macro_rules! either {
    ($client:expr, $it:ident => $call:expr) => {
        match $client {
            Client::Library($it) => $call,
            Client::WebRtc($it) => $call,
            Client::Turn($it) => $call,
            Client::Plain($it) => $call,
        }
    };
}

#[expect(missing_docs, reason = "see `Caller`")]
impl Client {
    pub fn library(&self) -> Option<&Caller> {
        if let Self::Library(caller) = self { Some(caller) } else { None }
    }

    pub fn library_mut(&mut self) -> Option<&mut Caller> {
        if let Self::Library(caller) = self { Some(caller) } else { None }
    }

    pub fn handle_datagram(&mut self, now: Instant, from: SocketAddr, datagram: &mut [u8]) {
        either!(self, it => it.handle_datagram(now, from, datagram));
    }

    /// A packet that is not taken is lost like any other, and the party records will show it.
    pub fn send_media(&mut self, now: Instant, stream: Stream, payload: &[u8]) {
        match self {
            Self::Library(caller) => _ = caller.send_media(now, stream, payload),
            Self::WebRtc(client) => client.send_media(now, stream, payload),
            Self::Turn(client) => client.send_media(now, stream, payload),
            Self::Plain(caller) => caller.send_media(stream, payload),
        }
    }

    pub fn hang_up(&mut self, now: Instant) {
        match self {
            Self::Library(caller) => caller.hang_up(now),
            Self::WebRtc(client) => client.hang_up(),
            Self::Turn(client) => client.hang_up(now),
            Self::Plain(caller) => caller.hang_up(now),
        }
    }

    pub fn advance(&mut self, now: Instant, out: &mut Outbox) {
        either!(self, it => it.advance(now, out));
    }

    pub fn deadline(&self) -> Instant {
        either!(self, it => it.deadline())
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        either!(self, it => it.poll_event())
    }

    pub fn summary(&self) -> Summary {
        either!(self, it => it.summary())
    }
}
