//! Follows a party to a new address by its stream, as after NAT rebinding. Its next check may be seconds away.
//!
//! When its audio goes on from an unknown address, both that and the old one are challenged. Packets wait meanwhile, in
//! both directions, so only those are lost that had already left for the old address.

use std::net::SocketAddr;
use std::ops::Range;

use party::MOST_HELD;
use wire::{Instant, LIFETIME, Span};

use crate::session::{Session, Shared};
use crate::{Action, Agent};

/// A packet goes on with a stream if its number is at most this far ahead. Otherwise anyone could try SSRCs at random.
pub const MOST_MISSING: u16 = 100;

/// After so many false claims to its stream, a party is not followed until its next check. An app may use one SSRC for
/// everybody, and each guess at the number has one chance in 650.
const MOST_WRONG_GUESSES: u8 = 3;

/// The old address has this long to answer, beyond its RTT. The party's next packet of audio is due by then too.
const GRACE: Span = Span::from_millis(20);

/// After that, the new address's echo is looked for at this interval.
const POLL: Span = Span::from_millis(4);

/// A change of address that is not yet proved.
pub struct Rebinding {
    address: SocketAddr,
    /// The time that the old address has to answer.
    grace: Range<Instant>,
    pub due: Instant,
    held: Vec<(Held, Vec<u8>)>,
}

pub enum Held {
    FromParty { arrived: Instant },
    ForParty { sent: Instant },
}

impl Rebinding {
    /// Says whether there was room.
    pub fn hold(&mut self, held: Held, packet: &[u8]) -> bool {
        let has_room = self.held.len() < MOST_HELD && packet.len() <= rtp::pieces::MAX_PACKET;
        self.held.extend(has_room.then(|| (held, packet.to_vec())));
        has_room
    }

    /// Says whether it has taken a `packet` of the party's. One from any other address may end the wait.
    pub fn takes(&mut self, arrived: Instant, from: SocketAddr, packet: &[u8]) -> bool {
        match from == self.address {
            true => _ = self.hold(Held::FromParty { arrived }, packet),
            false => self.due = arrived,
        }
        from == self.address
    }
}

impl Agent {
    /// Takes a datagram that neither it nor the trunks know. It may be from a party whose address has changed.
    pub fn handle_stray(&mut self, now: Instant, arrived: Instant, from: SocketAddr, datagram: &[u8]) {
        let sender = rtp::position(datagram).and_then(|(ssrc, _)| self.sessions.only_sender(ssrc));
        if let Some(slot) = sender.filter(|&slot| !self.sessions.is_anothers(slot, from)) {
            let evicted = self.with(Some(slot), |it, shared| it.on_stray_audio(now, shared, from, datagram));
            evicted.flatten().into_iter().for_each(|address| self.sessions.unbind(slot, address));
            if self.sessions[slot].paths.at(from).is_some() {
                self.sessions.note_stray(slot, from);
            }
        }
        if let Some(slot) = self.sessions.strayed_to(from)
            && let Some(rebinding) = self.sessions[slot].rebinding.as_mut().filter(|it| it.address == from)
        {
            rebinding.hold(Held::FromParty { arrived }, datagram);
        }
    }

    /// Ends the wait of the session in `slot`, if it is known by now where its party is.
    pub(crate) fn review_rebinding(&mut self, now: Instant, slot: usize) {
        let session = &mut self.sessions[slot];
        let Some(mut rebinding) = session.rebinding.take_if(|it| now >= it.due) else { return };
        match session.paths.settle_move(now, rebinding.address, &rebinding.grace) {
            None if now < rebinding.grace.start + LIFETIME + session.claims.deadline.extra() => {
                rebinding.due = now + POLL;
                return session.rebinding = Some(rebinding);
            }
            Some(true) => {}
            _ => session.wrong_guesses += 1,
        }
        for (held, packet) in rebinding.held {
            match held {
                Held::FromParty { arrived } if self.sessions.at(rebinding.address) == Some(slot) => {
                    let media = self.handle_datagram(now, arrived, self.source(rebinding.address), &packet);
                    self.shared.actions.extend(media.map(|media| Action::Release(media, packet)));
                }
                Held::FromParty { .. } => self.shared.counters.without_consent += 1,
                Held::ForParty { sent } => {
                    let is_sent = self.sessions[slot].send(now, &mut self.shared, sent, &packet);
                    self.shared.counters.late += u64::from(!is_sent);
                }
            }
        }
    }
}

impl Session {
    /// Challenges an unknown address from which the party's audio seems to go on. Gives the address that this has pushed
    /// out, if any.
    fn on_stray_audio(
        &mut self,
        now: Instant,
        shared: &mut Shared,
        from: SocketAddr,
        packet: &[u8],
    ) -> Option<SocketAddr> {
        let missing = rtp::position(packet)?.1.wrapping_sub(self.media.position?.1);
        if self.wrong_guesses >= MOST_WRONG_GUESSES {
            return None;
        }
        if !(1..=MOST_MISSING).contains(&missing) {
            self.wrong_guesses += 1;
            return None;
        }
        let is_new = self.paths.at(from).is_none();
        let old = self.paths.best(now)?;
        if is_new && self.rebinding.is_none() {
            let due = now + old.round_trip() + GRACE;
            self.rebinding =
                Some(Box::new(Rebinding { address: from, grace: now..due, due, held: Vec::new() }));
        }
        let origin = old.origin;
        let (path, evicted) = self.paths.note(now, from, origin, packet.len());
        shared.challenge(now, self.slot, path);
        self.challenge_originals(now, shared, Some(from));
        evicted
    }
}
