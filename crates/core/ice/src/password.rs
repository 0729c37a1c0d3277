//! Lets an admitted call outlive the fleet secret from which its passwords were derived.
//!
//! A session keeps its password, but a candidate that restarts has none. It asks the party's other candidates, who tell
//! it only the password of an admitted call. So a secret that has been removed starts no call.

use wire::{IceClaims, Instant, Leg, Rate, RelayId, Span};

use crate::message::OwnPassword;
use crate::session::Session;
use crate::{Agent, Message, stun};

/// How long after its start a relay asks about parties that it does not know. Later they have forgotten it.
const JUST_STARTED: Span = Span::from_secs(60);

/// Bounds the signals that forged checks can cause, to about 1,000 questions a second. Each goes to all candidates,
/// since the first few may be newer than the credential.
const QUESTION_BYTES: usize = 1_000;
const ASKING_RATE: Rate = Rate::from_kbps(8_000);

/// A longer password of a party's own is ignored, since every lead would carry it. Those of browsers have 24 or 32 letters.
const LONGEST_PASSWORD: usize = 64;

impl Agent {
    /// Takes the `ufrag` and the `password` of a party's own ICE agent, from its page. They count from its next check.
    pub fn note_own_password(&mut self, leg: Leg, ufrag: &str, password: &str) {
        if let Some(slot) = self.sessions.of(leg).filter(|_| password.len() <= LONGEST_PASSWORD) {
            let own = OwnPassword { generation: stun::generation(ufrag), password: password.into() };
            self.sessions[slot].own_password = Some(own.into());
        }
    }

    pub(crate) fn ask_for_password(&mut self, now: Instant, claims: IceClaims) {
        let (leg, home, shared) = (claims.leg, claims.homes[0], &mut self.shared);
        // A session that a page asked for has the password of the newest secret, which may not be its party's.
        let may_lack_it = match self.sessions.of(leg) {
            Some(slot) => !self.sessions[slot].is_announced,
            None => now < self.started + JUST_STARTED,
        };
        // A party whose home is no longer listed may have a candidate at any site, so that question costs more.
        let cost = if shared.directory.sites.contains_key(&home) {
            1
        } else {
            shared.directory.sites.len().div_ceil(4)
        };
        if may_lack_it && self.asking.take(now, QUESTION_BYTES * cost, ASKING_RATE, Span::from_secs(1)) {
            let me = shared.me;
            for relay in shared.directory.ice_candidates(home, leg.call).into_iter().filter(|&it| it != me) {
                shared.tell(relay, Message::UnknownPassword { leg, ufrag: claims.ufrag() });
            }
        }
    }

    pub(crate) fn tell_password(&mut self, to: RelayId, leg: Leg, ufrag: String) {
        let Some(session) = self.sessions.of(leg).map(|slot| &self.sessions[slot]) else { return };
        if session.is_announced && session.election.ticket().is_some() && session.claims.ufrag() == ufrag {
            self.shared.tell(to, Message::Password { leg, ufrag, password: session.key.password.clone() });
        }
    }

    pub(crate) fn take_password(&mut self, now: Instant, ufrag: &str, password: String) {
        let Some(claims) = IceClaims::parse(ufrag) else { return };
        let key = stun::key(password);
        let slot = self.sessions.of(claims.leg).unwrap_or_else(|| {
            self.sessions.insert(now, |slot| Session::new(now, slot, claims, key.clone()))
        });
        self.with(Some(slot), |session, _| {
            if !session.is_announced && session.claims == claims {
                session.key = key;
            }
        });
    }
}
