//! The first answer to a new party's checks, which waits until the party has also checked a candidate at another site.
//!
//! A party follows only a candidate that it has checked. It checks them in order, quickly until one answers, and perhaps
//! only twice a second after that. Its call would then have no successor at another site for its first seconds.

use std::net::SocketAddr;

use wire::{Instant, Span};

use super::{Session, Shared};

/// The time between two checks of libwebrtc, before any has been answered.
const PACE: Span = Span::from_millis(48);

/// Allows for a party's late timers, and for a trip that is quicker than the one that was measured.
const SLACK: Span = Span::from_millis(16);

pub(super) enum FirstAnswer {
    Unasked,
    /// For whom it is, and when it may leave if it takes no time to get there.
    Held(Box<(SocketAddr, Instant, Vec<u8>)>),
    Sent,
}

impl Session {
    /// Sends the `datagram` that accepts a check, which `arrived` then.
    pub(super) fn accept(
        &mut self,
        (now, arrived): (Instant, Instant),
        shared: &mut Shared,
        to: SocketAddr,
        datagram: Vec<u8>,
    ) {
        if matches!(self.first_answer, FirstAnswer::Unasked) && self.follows_media && !self.is_sidecar {
            self.first_answer = FirstAnswer::Held((to, arrived + self.first_wait(shared), datagram).into());
            self.release_answer(now, shared);
        } else {
            shared.outbox.push(to, &datagram);
        }
    }

    fn first_wait(&self, shared: &Shared) -> Span {
        let home = self.claims.homes[0];
        let candidates = shared.directory.ice_candidates(home, self.leg().call);
        let abroad = candidates.iter().position(|it| it.site != home);
        let awaited = abroad.unwrap_or(usize::from(candidates.len() > 1));
        // The others answer one step later than the first, so that the party begins with that.
        let steps = match candidates.iter().position(|&it| it == shared.me) {
            Some(0) => awaited,
            Some(rank) => (awaited + 1).saturating_sub(rank),
            None => 0,
        };
        if steps == 0 { Span::ZERO } else { PACE * steps as u64 + SLACK }
    }

    pub(super) fn answer_deadline(&self) -> Instant {
        let FirstAnswer::Held(held) = &self.first_answer else { return Instant::NEVER };
        held.1 - self.paths.at(held.0).map_or(Span::ZERO, |path| path.round_trip())
    }

    /// Sends it, if it is due.
    pub(super) fn release_answer(&mut self, now: Instant, shared: &mut Shared) {
        if now >= self.answer_deadline()
            && let FirstAnswer::Held(held) = std::mem::replace(&mut self.first_answer, FirstAnswer::Sent)
        {
            shared.outbox.push(held.0, &held.2);
        }
    }
}
