//! The issuer's signature in a ufrag. Every relay can work out a password, so only this shows that a stolen one did not
//! make the credential.

use std::collections::{BTreeMap, BTreeSet};

use wire::{Instant, Leg, PublicKey, Span};

use crate::stun::Check;
use crate::{Action, Agent};

/// In each period a leg has so many signatures verified, and none after a false one. Any user can send those.
const PERIOD: Span = Span::from_secs(1);
const FOR_A_LEG: u8 = 4;

/// After so many false ones in a period, none is verified. A thief has any number of legs. Legs that have sent a false
/// one before are counted apart, so that a user's credentials keep others waiting only once.
const MOST_FALSE: usize = 1_000;

/// So many of those legs are remembered.
const MOST_SUSPECTS: usize = 100_000;

/// What has been verified in this period.
#[derive(Default)]
pub struct Ration {
    until: Instant,
    legs: BTreeMap<Leg, u8>,
    /// From other legs, and from suspects.
    false_ones: [usize; 2],
    /// The legs that have sent a false one, in this period or earlier.
    suspects: BTreeSet<Leg>,
}

impl Ration {
    fn verify(
        &mut self,
        now: Instant,
        leg: Leg,
        signer: impl FnOnce() -> Option<PublicKey>,
    ) -> Option<PublicKey> {
        if now >= self.until {
            let suspects = Some(std::mem::take(&mut self.suspects)).filter(|it| it.len() < MOST_SUSPECTS);
            *self = Self { until: now + PERIOD, suspects: suspects.unwrap_or_default(), ..Self::default() };
        }
        let false_ones = &mut self.false_ones[usize::from(self.suspects.contains(&leg))];
        let count = (*false_ones < MOST_FALSE).then(|| self.legs.entry(leg).or_default());
        let count = count.filter(|count| **count < FOR_A_LEG)?;
        let signer = signer();
        *count = if signer.is_some() { *count + 1 } else { FOR_A_LEG };
        if signer.is_none() {
            *false_ones += 1;
            self.suspects.insert(leg);
        }
        signer
    }
}

impl Agent {
    /// The present or former issuer that has signed the claims of a `check` whose password is good.
    pub(crate) fn signer(&mut self, now: Instant, check: &Check) -> Option<PublicKey> {
        let (leg, directory) = (check.claims.leg, &self.shared.directory);
        let session = self.sessions.of(leg).map(|slot| &self.sessions[slot]);
        let known = session.filter(|it| it.claims == check.claims).and_then(|it| it.signer);
        let issuers = directory.issuers.iter().chain(&directory.former_issuers);
        if known.is_some() || check.is_short {
            return known;
        }
        self.verified.verify(now, leg, || check.signer(issuers))
    }

    /// Forgets the parties whose signer, or lack of one, `is_void`. To leave their checks unanswered would not stop a thief.
    pub(crate) fn end_signed_by(&mut self, is_void: impl Fn(Option<PublicKey>) -> bool) {
        for slot in self.sessions.slots() {
            let session = self.sessions.get_mut(slot);
            if session.is_some_and(|it| is_void(it.signer) && it.paths.addresses().next().is_some()) {
                let session = self.sessions.remove(slot);
                self.shared.actions.extend(session.is_announced.then(|| Action::Vanished(session.leg())));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use wire::{CallId, Party};

    use super::*;

    #[test]
    fn one_leg_takes_little_of_a_lanes_time_and_none_from_others_and_a_thief_takes_a_bounded_share() {
        let (mut ration, key) = (Ration::default(), Some(PublicKey([1; 32])));
        let mut count = |now, calls: &[u64], signer| {
            let mut verified = 0;
            for &call in calls {
                ration.verify(now, Leg { call: CallId(call), party: Party::A }, || {
                    verified += 1;
                    signer
                });
            }
            verified
        };
        let (now, many): (_, Vec<_>) = (Instant(0), (10..5_010).collect());
        assert_eq!([count(now, &[1; 5_000], None), count(now, &[2; 5_000], key)], [1, 4]);
        assert_eq!(count(now, &many, key), 5_000);
        assert_eq!(count(now + PERIOD, &many, None), 1_000);
        assert_eq!(count(now + PERIOD * 2, &[1], key), 1);
        assert_eq!(count(now + PERIOD * 3, &many, None), 2_000);
    }
}
