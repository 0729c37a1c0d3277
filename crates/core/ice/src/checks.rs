//! STUN from a party: verifying its checks, and taking its echoes.

use std::net::SocketAddr;

use wire::access::Reason;
use wire::{Directory, Instant, Span, Trouble};

use crate::session::{self, Session};
use crate::stun::{self, Check, Echo};
use crate::{Action, Agent};

/// A party's first check is left unanswered if it has waited this long. At 60 ms the set-ups that had begun still cost video.
const MOST_WAIT_FOR_A_SETUP: Span = Span::from_millis(20);

impl Agent {
    pub(crate) fn handle_check(
        &mut self,
        (now, arrived): (Instant, Instant),
        from: SocketAddr,
        check: &Check,
        bytes: usize,
    ) {
        if self.is_for_former_term(now, from) || self.has_no_time_for(now, now - arrived, check) {
            return;
        }
        let Some(key) = self.verify(check) else {
            self.ask_for_password(now, check.claims);
            return self.shared.report(check.claims.leg, Trouble::WrongPassword);
        };
        let (claims, unix_time) = (check.claims, self.wall_clock.unix_time(now));
        let is_denied =
            self.shared.directory.denied.lists(claims.leg.call, claims.user) || self.barred.lists(claims);
        if is_denied || self.wall_clock.has_outlived_any_call(now, claims.expires) {
            let reason = if is_denied { Reason::Denied } else { Reason::Expired };
            return self.shared.report_of_user(claims.leg, claims.user, Trouble::Refused(reason));
        }
        // The credential is from before this relay changed its number of lanes. No media would reach the party here.
        if !self.lane.carries(claims.leg.call) {
            return self.shared.report_of_user(claims.leg, claims.user, Trouble::WrongLane);
        }
        let signer = self.signer(now, check);
        let Directory { signed_ufrags, ref issuers, .. } = *self.shared.directory;
        if signed_ufrags && signer.is_none() {
            return self.shared.report(claims.leg, Trouble::Unsigned);
        }
        if self.shared.directory.denies_issuer(signer) {
            return self.shared.report_of_user(claims.leg, claims.user, Trouble::Refused(Reason::Denied));
        }
        let is_void = signed_ufrags && signer.is_some_and(|key| !issuers.contains(&key));
        // A party echoes any challenge, so one that is in a call here would validate its address for a forger.
        if let Some(owner) = self.sessions.at(from).filter(|&slot| self.sessions[slot].leg() != claims.leg) {
            self.sessions[owner].note_rival(now, from);
            let paths = &mut self.sessions[owner].paths;
            // Its stream alone has led that session there, and another party may send the same.
            if paths.forget_unchecked(from) {
                self.sessions.unbind(owner, from);
            } else if paths.is_using(now, from) {
                return self.shared.report(claims.leg, Trouble::SharedAddress);
            }
        }
        let is_expired = (is_void && !self.returning.has(now, claims.leg))
            || (unix_time >= claims.expires && !self.is_waiting(now, claims.leg));
        // A denial of the leg's former user is no answer to this one, whom it does not bar.
        let is_denial = |it: &Session| it.is_denied || it.election.is_denied();
        let is_of_another = |it: &Session| is_denial(it) && it.claims.user != claims.user;
        if let Some(slot) = self.sessions.of(claims.leg).filter(|&slot| is_of_another(&self.sessions[slot])) {
            // The relay has yet to end that user's leg. The check will be repeated.
            if !self.sessions[slot].election.is_refused() {
                return;
            }
            self.sessions.remove(slot);
        }
        self.forget_refusal_of_earlier_dial(check);
        let slot = self.sessions.of(claims.leg).unwrap_or_else(|| {
            self.sessions.insert(now, |slot| Session::new(now, slot, claims, key.clone()))
        });
        // The backend may have minted the party a new credential.
        let session = &mut self.sessions[slot];
        if !session.shown.replace(session.claims, claims) {
            return self.shared.counters.expired_checks += 1;
        }
        if session.claims.user != claims.user {
            session.previous = Some((session.claims, session.key.clone(), session.signer).into());
        }
        if session.is_announced && !session.is_denied && session.claims != claims {
            self.shared.actions.push_back(Action::Renewed(claims));
        }
        self.sessions.note_check(slot, from);
        self.note_address_of_check(now, slot, from);
        self.review_newcomer(slot, from);
        let evicted = self.with(Some(slot), |session, shared| {
            session.set_claims(claims);
            (session.key, session.signer, session.is_expired) = (key, signer, is_expired);
            session.on_check((now, arrived), shared, from, check, bytes)
        });
        evicted.flatten().into_iter().for_each(|address| self.sessions.unbind(slot, address));
    }

    /// Whether a `check` that has had this `wait` would begin a set-up, which costs as much as fifty packets. Calls that
    /// are up come first, and the party repeats its check. See journal/bugs/admission/bug-a-rush-of-browsers-silenced-calls.md.
    fn has_no_time_for(&self, now: Instant, wait: Span, check: &Check) -> bool {
        let leg = check.claims.leg;
        wait >= MOST_WAIT_FOR_A_SETUP && self.sessions.of(leg).is_none() && !self.is_waiting(now, leg)
    }

    /// A party gives up each candidate that refuses it, so an earlier dial's refusal would cost this one its standbys.
    /// A sidecar is also told when the other party is denied. `check` must not have a denied credential.
    fn forget_refusal_of_earlier_dial(&mut self, check: &Check) {
        let is_outdated = |it: &Session| {
            let is_own_denial = it.is_denied || (it.election.is_denied() && !it.is_sidecar);
            it.election.is_refused() && !is_own_denial && it.paths.is_new_generation(check.origin)
        };
        if let Some(slot) =
            self.sessions.of(check.claims.leg).filter(|&slot| is_outdated(&self.sessions[slot]))
        {
            self.sessions.remove(slot);
        }
    }

    /// Handles an echo, and only now binds its address. Otherwise a forged check could divert another party's media, or
    /// a relay's trunk.
    pub(crate) fn handle_echo(&mut self, (now, arrived): (Instant, Instant), from: SocketAddr, echo: &Echo) {
        let id = echo.id();
        let slot = session::slot_of_challenge(id);
        let path = self.sessions.get(slot).and_then(|it| it.paths.at(from));
        let signer = path.and_then(|it| it.signer_of(id));
        let is_signed = signer.is_some();
        if !echo.is_from_party(signer) {
            let path = self.sessions.get_mut(slot).and_then(|it| it.paths.at_mut(from));
            path.into_iter().for_each(|it| it.note_stranger(now, id));
            return self.shared.counters.malformed += 1;
        }
        // Another call's party also echoes for a session that has only heard of its address.
        let is_unproved = self.sessions.get(slot).is_some_and(|it| it.paths.is_unproved(now, from));
        if is_unproved && self.sessions.is_anothers(slot, from) {
            return;
        }
        // Control has no use for the echo of a settled party that nothing is withheld from.
        let usual = self.sessions.carry(slot, |carrier| {
            (!carrier.media.withholds()).then(|| carrier.take_echo(now, &self.shared, from, id))
        });
        if usual.or_else(|| {
            self.with(Some(slot), |session, shared| session.on_echo((now, arrived), shared, from, id))
        }) == Some(true)
        {
            self.sessions.bind(slot, from);
            if is_signed {
                self.review_newcomer(slot, from);
            }
            // To borrow the session for a change would send its next packet through control.
            if self.sessions[slot].paths.at(from).is_some_and(|it| it.owes_answer())
                && let Some(answer) = self.sessions[slot].paths.take_owed_answer(from)
            {
                self.shared.outbox.push(from, &answer);
            }
        }
    }

    /// Handles a Binding indication, by which a party that sends no checks keeps its NAT open (RFC 8445, section 11).
    pub(crate) fn handle_keepalive(&mut self, now: Instant, from: SocketAddr) {
        let slot = self.sessions.at(from).filter(|&slot| !self.sessions[slot].follows_media);
        self.with(slot, |session, _| session.paths.note_keepalive(now, from));
    }

    /// The key with which `check` is signed, if that is the password for its claims.
    fn verify(&self, check: &Check) -> Option<stun::Key> {
        let session = self.sessions.of(check.claims.leg).map(|slot| &self.sessions[slot]);
        // A session keeps its key, so that it outlives the fleet secret that it began under.
        let known = session.filter(|it| it.claims == check.claims).map(|it| it.key.clone());
        let derived = self.keys.iter().map(|key| stun::key(key.password(&check.claims)));
        known.into_iter().chain(derived).find(|key| check.is_signed_with(key))
    }
}
