//! Signed echoes. Any ICE agent echoes a challenge, but only the party can sign its echo.
//!
//! | party | its password is known | which challenges are signed |
//! |---|---|---|
//! | pion, libdatachannel, werift | by its ufrag | all, since it ignores the others |
//! | a sidecar | by its ufrag | those that must prove it: a signed one is eight times as long |
//! | a page | from its socket, and then from its edge's leads | the same |

use stun_types::message::TransactionId;
use wire::Instant;

use super::{PROOF, Path, QUIET};
use crate::stun::ChallengeSigner;

/// On a path that has a signer, this bit of a challenge's identifier says whether it is signed.
const SIGNED: u128 = 1;

impl Path {
    /// A change voids the open challenges. Otherwise a STUN server's rejection of a signed one would pass for an echo.
    pub fn set_signer(&mut self, signer: Option<Box<ChallengeSigner>>) {
        if self.signer.is_some() != signer.is_some() {
            self.last_mile.void_challenges();
        }
        self.signer = signer;
    }

    /// The signer of the next challenge, unless the party has just shown that it is here.
    pub fn due_signer(&self, now: Instant) -> Option<&ChallengeSigner> {
        let is_sure = self.has_signed && !self.is_disputed() && now < self.proved + QUIET.0;
        self.signer.as_deref().filter(|it| it.signs_all || !is_sure)
    }

    /// The next challenge, whose identifier is made from `id`.
    pub fn write_challenge(&self, now: Instant, id: u128) -> (TransactionId, Option<Vec<u8>>) {
        match self.due_signer(now) {
            Some(signer) => ((id | SIGNED).into(), Some(signer.challenge((id | SIGNED).into()))),
            None if self.signer.is_some() => ((id & !SIGNED).into(), None),
            None => (id.into(), None),
        }
    }

    /// Whether the answer to a check waits for an echo.
    pub fn owes_answer(&self) -> bool {
        self.signer.as_ref().is_some_and(|it| it.owed_answer.is_some())
    }

    /// The signer of the challenge that has this `id`.
    pub fn signer_of(&self, id: TransactionId) -> Option<&ChallengeSigner> {
        self.signer.as_deref().filter(|_| u128::from(id) & SIGNED != 0)
    }

    /// Notes a sign that another may have the address. A party that can sign must then do so.
    pub fn dispute(&mut self, now: Instant) {
        if self.signer.is_some() && !self.is_disputed() {
            self.disputed = now + self.round_trip() + PROOF;
        }
    }

    /// Notes a packet of no known stream. One of RTP would make its stream known, and so pass for proof from then on.
    pub fn note_unknown(&mut self, now: Instant, is_rtp: bool) {
        if is_rtp || now >= self.proved + PROOF {
            self.dispute(now);
        }
    }

    /// Notes that whoever is at the address has answered the signed challenge `id`, and could not sign.
    pub fn note_stranger(&mut self, now: Instant, id: TransactionId) {
        if self.signer_of(id).is_some() && self.last_mile.open().iter().any(|it| it.id() == u128::from(id)) {
            self.disputed = now;
        }
    }

    /// Whether a challenge is due, to end a doubt or a dispute.
    #[inline]
    pub fn needs_signature(&self, now: Instant) -> bool {
        let is_asked =
            || self.last_mile.open().last().is_some_and(|it| self.signer_of(it.id().into()).is_some());
        let is_needed = self.is_disputed() || (self.is_in_doubt && self.signer.is_some());
        is_needed && (!is_asked() || self.last_mile.is_challenge_due(now))
    }

    /// Whether the party has failed to sign. Nothing passes either way until it does, by an echo or a check.
    pub fn is_disowned(&self, now: Instant) -> bool {
        now >= self.disputed
    }

    #[inline]
    pub(super) fn is_disputed(&self) -> bool {
        self.disputed != Instant::NEVER
    }
}
