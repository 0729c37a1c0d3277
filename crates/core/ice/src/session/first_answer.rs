//! The first answer to a new party's checks, which waits until the party has also checked a candidate at another site.
//!
//! A party follows only a candidate that it has checked. It checks them in order, quickly until one answers, and perhaps
//! only twice a second after that. Its call would then have no successor at another site for its first seconds.
//!
//! The answer is sent twice. If it were lost, the party could not follow this candidate until its next check, seconds later.

use std::net::SocketAddr;

use wire::{Instant, Span};

use super::{Session, Shared};

/// The time between two checks of libwebrtc, before any has been answered.
const PACE: Span = Span::from_millis(48);

/// Allows for a party's late timers, and for a trip that is quicker than the one that was measured.
const SLACK: Span = Span::from_millis(16);

pub(super) enum FirstAnswer {
    Unasked,
    Held(Box<Answer>),
    Sent,
}

pub(super) struct Answer {
    to: SocketAddr,
    datagram: Vec<u8>,
    /// When it may leave, if it takes no time to get there.
    due: Instant,
    is_repeat: bool,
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
            // After a role conflict Chromium checks all the others before it comes back, and so needs no wait.
            let wait = self.first_wait(shared);
            let answer =
                Answer { to, datagram, due: (arrived + wait).min(self.wanted + wait * 2), is_repeat: false };
            self.first_answer = FirstAnswer::Held(answer.into());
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
            // A floating address stands for its whole site.
            _ if self.afloat.is_some() => 1,
            Some(0) => awaited,
            Some(rank) => (awaited + 1).saturating_sub(rank),
            None => 0,
        };
        if steps == 0 { Span::ZERO } else { PACE * steps as u64 + SLACK }
    }

    pub fn answer_deadline(&self) -> Instant {
        let FirstAnswer::Held(held) = &self.first_answer else { return Instant::NEVER };
        held.due - self.paths.at(held.to).map_or(Span::ZERO, |path| path.round_trip())
    }

    /// Sends it, if it is due.
    pub(super) fn release_answer(&mut self, now: Instant, shared: &mut Shared) {
        let is_due = now >= self.answer_deadline();
        let FirstAnswer::Held(held) = &mut self.first_answer else { return };
        let path = self.paths.at(held.to).filter(|it| it.has_consent(now));
        if is_due && (!held.is_repeat || path.is_some()) {
            shared.outbox.push(held.to, &held.datagram);
        }
        if is_due && std::mem::replace(&mut held.is_repeat, true) {
            self.first_answer = FirstAnswer::Sent;
        } else if is_due {
            held.due = now + PACE + path.map_or(Span::ZERO, |it| it.round_trip());
        }
    }
}
