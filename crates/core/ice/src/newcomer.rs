//! Tells a party from another call's, to which a NAT has given its address before any relay has come to doubt that.
//!
//! The newcomer sends no check at first. Its own edge knows where its audio had got to, or else its video. It may also
//! follow the other call's media to another of its candidates, to which its edge has named its streams.

use std::net::SocketAddr;

use wire::{Instant, Span};

use crate::Agent;
use crate::rebinding::MOST_MISSING;
use crate::session::{STOPPED, Session};

/// Bounds the search among sessions that use one SSRC.
const MOST_SENDERS: usize = 64;

/// Among sessions that use the party's own SSRC, only one that has sent within this time may have taken its address.
const JUST_SENT: Span = Span::from_secs(2);

/// A party of another call, which seems to send from an address of this one.
#[derive(Clone, Copy)]
pub struct Newcomer {
    slot: usize,
    /// Its SSRC and last sequence number at its own session, and the latest at this address.
    left_at: Option<Position>,
    latest: Position,
    address: SocketAddr,
}

type Position = (u32, u16);

/// How far apart two positions are, if they are in one stream.
fn distance(one: Option<Position>, other: Option<Position>) -> Option<u16> {
    let (one, other) = one.zip(other).filter(|(one, other)| one.0 == other.0)?;
    Some(one.1.wrapping_sub(other.1).cast_signed().unsigned_abs())
}

/// Whether a `packet` is not of the stream at this `position`, or has about its numbers.
#[inline]
pub fn is_in_step(packet: &[u8], position: Option<Position>) -> bool {
    distance(rtp::position(packet), position).is_none_or(|step| step <= MOST_MISSING)
}

impl Session {
    /// Whether a `packet` is of a stream that has come here from its party, or that its edge has named.
    fn may_have_sent(&self, packet: &[u8]) -> bool {
        self.media.classifier.knows(packet)
            || rtp::sender(packet).is_some_and(|it| self.named_streams.contains(&it))
    }
}

impl Agent {
    /// Whether a `packet` from an address of the session in `slot` is another session's. The address is then in doubt.
    pub(crate) fn is_newcomers(
        &mut self,
        now: Instant,
        slot: usize,
        from: SocketAddr,
        packet: &[u8],
    ) -> bool {
        let (owner, position) = (&self.sessions[slot], rtp::position(packet));
        let known = owner.newcomer.filter(|it| it.address == from);
        let (step, its_step) =
            (distance(position, owner.media.position), distance(position, known.map(|it| it.latest)));
        let is_near = |step: Option<u16>| step.is_some_and(|step| step <= MOST_MISSING);
        let newcomer = match (known, position) {
            // With one SSRC for both, the newcomer's numbers may come to where the party's had stopped.
            _ if is_near(step) && (!is_near(its_step) || now < owner.paths.last_media() + STOPPED) => None,
            // Two apps may use the same numbers. Then the other's audio goes on at its own address too.
            (Some(known), _) => {
                Some(Newcomer { latest: its_step.and(position).unwrap_or(known.latest), ..known }).filter(
                    |it| self.sessions.get(it.slot).is_some_and(|other| other.media.position == it.left_at),
                )
            }
            (None, Some(latest)) => {
                let has_just_sent =
                    |&other: &usize| now < self.sessions[other].paths.last_media() + JUST_SENT;
                let other = match step {
                    Some(_) => self.continued_by(latest).find(has_just_sent),
                    None if owner.media.classifier.knows(packet) => None,
                    None => self.continued_by(latest).next().or_else(|| self.named_for(slot, latest.0)),
                };
                other.map(|slot| Newcomer {
                    slot,
                    left_at: self.sessions[slot].media.position,
                    latest,
                    address: from,
                })
            }
            (None, None) => None,
        };
        let is_newcomers = newcomer.is_some_and(|it| self.sessions[it.slot].may_have_sent(packet));
        // If the party's own stream goes on from there, it has added the other one. A few packets may only be overtaken.
        if let Some((ssrc, _)) = known.map(|it| it.latest).filter(|_| is_near(step) && its_step.is_none()) {
            let owner = &mut self.sessions[slot];
            owner.adding.take_if(|it| it.0 != ssrc);
            if now >= owner.adding.get_or_insert((ssrc, now)).1 + STOPPED {
                owner.media.classifier.learn(&[ssrc]);
            }
        }
        if known.or(newcomer).is_some() {
            self.sessions[slot].newcomer = newcomer;
        }
        if is_newcomers {
            self.sessions[slot].paths.note_rival(now, from);
            self.sessions[slot].settle_dispute(now, &mut self.shared, from);
        }
        is_newcomers
    }

    /// Takes a signature of the session in `slot`. If the party is still where a newcomer seemed to be, those streams are its own.
    pub(crate) fn review_newcomer(&mut self, slot: usize, from: SocketAddr) {
        self.sessions[slot].confirm_new_streams(from);
        let newcomer = self.sessions[slot].newcomer.take_if(|it| it.address == from);
        // Its own stream has only skipped ahead, to where an SFU has got to in another call.
        if let Some((newcomer, position)) = newcomer.zip(self.sessions[slot].media.position.as_mut())
            && position.0 == newcomer.latest.0
        {
            *position = newcomer.latest;
        }
        if let Some(other) = newcomer.and_then(|it| self.sessions.get(it.slot)) {
            let (named, streams) = (other.named_streams.clone(), other.media.classifier.streams());
            [named, streams].iter().for_each(|it| self.sessions[slot].media.classifier.learn(it));
        }
    }

    /// The sessions whose stream had got to just before this position.
    fn continued_by(&self, (ssrc, sequence): Position) -> impl Iterator<Item = usize> {
        let is_next = move |last: Position| (1..=MOST_MISSING).contains(&sequence.wrapping_sub(last.1));
        let senders = self.sessions.sending(ssrc).take(MOST_SENDERS);
        senders.filter(move |&other| self.sessions[other].media.position.is_some_and(is_next))
    }

    /// The session whose edge has named this `ssrc`. An app may use the same SSRCs in all its calls, so that in `slot`
    /// must have shown streams of its own, and share none.
    fn named_for(&self, slot: usize, ssrc: u32) -> Option<usize> {
        let own = self.sessions[slot].media.classifier.streams();
        self.sessions.named(ssrc).take(MOST_SENDERS).find(|&other| {
            let other = &self.sessions[other];
            let streams = other.media.classifier.streams();
            !own.is_empty() && streams.iter().chain(&other.named_streams).all(|it| !own.contains(it))
        })
    }
}
