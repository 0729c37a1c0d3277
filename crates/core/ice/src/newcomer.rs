//! Tells a party from another call's, to which a NAT has given its address before any relay has come to doubt that.
//!
//! The newcomer sends no check at first. But it sends media only to its own edge, which knows where its audio had got to, or else its video.

use std::net::SocketAddr;

use crate::Agent;
use crate::media::rtp_position;
use crate::session::REBINDING;

/// Bounds the search among sessions that use one SSRC.
const MOST_SENDERS: usize = 64;

/// The session whose audio has gone on at this one's address, its SSRC and last sequence number at its own, and that address.
#[derive(Clone, Copy)]
pub struct Newcomer(usize, (u32, u16), SocketAddr);

impl Agent {
    /// Whether a `packet` from an address of the session in `slot` is another session's. The address is then in doubt.
    pub(crate) fn is_newcomers(&mut self, slot: usize, from: SocketAddr, packet: &[u8]) -> bool {
        let (owner, position) = (&self.sessions[slot], rtp_position(packet));
        let newcomer = match owner.newcomer {
            _ if position.is_some_and(|(ssrc, _)| owner.ssrc() == Some(ssrc)) => None,
            // Two apps may use the same numbers. Then the other's audio goes on at its own address too.
            Some(known) => Some(known)
                .filter(|it| self.sessions.get(it.0).is_some_and(|other| other.position == Some(it.1))),
            None => position
                .filter(|_| !owner.classifier.knows(packet))
                .and_then(|it| self.continued_by(it, from)),
        };
        let is_newcomers = newcomer.is_some_and(|it| self.sessions[it.0].classifier.knows(packet));
        self.sessions[slot].newcomer = newcomer;
        if is_newcomers {
            self.sessions[slot].paths.note_rival(from);
        }
        is_newcomers
    }

    /// Takes a check of the session in `slot`. If the party is still where a newcomer seemed to be, those streams are its own.
    pub(crate) fn review_newcomer(&mut self, slot: usize, from: SocketAddr) {
        let newcomer = self.sessions[slot].newcomer.take().filter(|it| it.2 == from);
        let streams = newcomer.and_then(|it| self.sessions.get(it.0)).map(|other| other.classifier.streams());
        self.sessions[slot].classifier.learn(&streams.unwrap_or_default());
    }

    fn continued_by(&self, (ssrc, sequence): (u32, u16), from: SocketAddr) -> Option<Newcomer> {
        self.sessions.sending(ssrc).take(MOST_SENDERS).find_map(|other| {
            let last = self.sessions[other].position?;
            (1..=REBINDING.1).contains(&sequence.wrapping_sub(last.1)).then_some(Newcomer(other, last, from))
        })
    }
}
