//! Denies a party that has shown several credentials.
//!
//! A leg may have gone from one user to another. So a user's denial bars the credentials that name nobody, and those that
//! were shown from the same address as hers. Any other is its own user's.

use std::collections::BTreeMap;

use wire::{Denied, IceClaims, Instant, Leg, UserId};

use crate::{Action, Agent};

/// The most users for one session. A credential of one more is refused, since to forget one would hide its denial.
const MOST_USERS: usize = 1_024;

/// The most that an edge names when its party moves. With more, each candidate waits for a check.
const MOST_NAMED: usize = 16;

impl Agent {
    /// Ends the session in `slot` if it has shown a user who is `denied`, or else leaves it to that user's successor.
    pub(crate) fn deny(&mut self, now: Instant, slot: usize, denied: &Denied) {
        let Some(session) = self.sessions.get_mut(slot) else { return };
        let own = session.claims.user.filter(|it| denied.users.contains(it));
        let Some(user) = session.shown.denied_user(denied).or(own) else { return };
        let aliases = session.paths.aliases(|user| denied.users.contains(user));
        let record = session.record_key();
        let (leg, barred) = (session.leg(), session.shown.take_barred(denied, &aliases));
        let is_barred =
            |user: Option<UserId>| barred.has(user) || user.is_some_and(|it| denied.users.contains(&it));
        // Both may be checking, and then either may have been the last.
        let is_heir = |user| !is_barred(user) && session.paths.has_user(now, user);
        if let Some(heir) =
            session.previous.take_if(|it| is_barred(session.claims.user) && is_heir(it.0.user))
        {
            (session.claims, session.key, session.signer) = *heir;
            self.shared.actions.push_back(Action::Renewed(session.claims));
        }
        if !is_barred(session.claims.user) {
            session.previous.take_if(|it| is_barred(it.0.user));
            let gone = session.paths.keep_to(|user| !is_barred(Some(user)));
            // She must not come back as the successor at a new address, by her audio or by another relay's word.
            let audio = session.media.position.take();
            session.has_expelled = true;
            self.sessions.change_ssrc(slot, audio.map(|(ssrc, _)| ssrc), None);
            gone.into_iter().for_each(|address| self.sessions.unbind(slot, address));
        } else if session.is_announced {
            session.is_denied = true;
            self.shared.actions.push_back(Action::Denied(leg, user));
        } else {
            // The relay can't end a session that it has not been told of, and an echo could still announce it.
            self.sessions.remove(slot);
        }
        self.barred.insert(leg, barred);
        self.note_bar(record);
    }

    /// A denial may be undone before the relay has ended the session in `slot`, which then goes on.
    pub(crate) fn review_denial(&mut self, slot: usize, denied: &Denied) {
        let Some(session) = self.sessions.get_mut(slot) else { return };
        session.is_denied &= self.barred.0.contains_key(&session.leg())
            || session.claims.user.is_some_and(|it| denied.users.contains(&it));
    }
}

/// The users of a party's credentials, each with its latest expiry. It is empty until a second credential comes, or the
/// edge names one.
#[derive(Default)]
pub struct Shown(BTreeMap<Option<UserId>, u64>);

impl Shown {
    /// Notes that the `new` claims replace the `old`, and says whether they may.
    pub fn replace(&mut self, old: IceClaims, new: IceClaims) -> bool {
        if self.0.len() >= MOST_USERS && !self.0.contains_key(&new.user) {
            return false;
        }
        for claims in [old, new].into_iter().filter(|_| old != new) {
            let expires = self.0.entry(claims.user).or_default();
            *expires = claims.expires.max(*expires);
        }
        true
    }

    /// Its users and the `present` one, unless they are too many for a message.
    pub fn users_beside(&self, present: Option<UserId>) -> Option<Vec<u64>> {
        let others = self.0.keys().copied().filter(|&user| user != present);
        Some(others.chain([present]).flatten().map(|it| it.0).collect::<Vec<_>>())
            .filter(|it| it.len() <= MOST_NAMED)
    }

    /// Notes the `users` of an address that only the edge has seen, and says whether that address may be served.
    pub fn hear_of(&mut self, users: &[u64], denied: &Denied) -> bool {
        let is_denied = users.iter().any(|&it| denied.users.contains(&UserId(it)));
        let may = !is_denied && self.0.len() + users.len() <= MOST_USERS;
        users.iter().filter(|_| may).for_each(|&user| _ = self.0.entry(Some(UserId(user))).or_default());
        may
    }

    /// Takes out the credentials that name nobody, a user who is `denied`, or one of her `aliases`.
    fn take_barred(&mut self, denied: &Denied, aliases: &[UserId]) -> Self {
        let is_barred = |user: UserId| denied.users.contains(&user) || aliases.contains(&user);
        Self(self.0.extract_if(.., |user, _| user.is_none_or(is_barred)).collect())
    }

    fn has(&self, user: Option<UserId>) -> bool {
        self.0.contains_key(&user)
    }

    pub fn denied_user(&self, denied: &Denied) -> Option<UserId> {
        self.0.keys().flatten().copied().find(|user| denied.users.contains(user))
    }
}

/// What denied parties had shown. It outlives their sessions, or they would return with another of those credentials.
#[derive(Default)]
pub struct Barred(BTreeMap<Leg, Vec<Shown>>);

impl Barred {
    pub fn insert(&mut self, leg: Leg, shown: Shown) {
        self.0.entry(leg).or_default().push(shown);
    }

    /// What is barred for a `leg`, as a record has it: the hash of each user, and its latest expiry.
    pub fn of(&self, leg: Leg) -> Vec<Vec<(Option<u64>, u64)>> {
        let plain =
            |shown: &Shown| shown.0.iter().map(|(user, &expires)| (user.map(|it| it.0), expires)).collect();
        self.0.get(&leg).into_iter().flatten().map(plain).collect()
    }

    /// The inverse, for one party.
    pub fn inherit(&mut self, leg: Leg, shown: Vec<(Option<u64>, u64)>) {
        let shown = Shown(shown.into_iter().map(|(user, expires)| (user.map(UserId), expires)).collect());
        if self.0.get(&leg).is_none_or(|all| all.iter().all(|it| it.0 != shown.0)) {
            self.insert(leg, shown);
        }
    }

    /// A credential for another user, or with a later expiry, is the backend's new decision, and is not barred.
    pub fn lists(&self, claims: IceClaims) -> bool {
        let has = |shown: &Shown| shown.0.get(&claims.user).is_some_and(|&latest| claims.expires <= latest);
        self.0.get(&claims.leg).is_some_and(|all| all.iter().any(has))
    }

    /// Forgets the parties that are no longer `denied`.
    pub fn follow(&mut self, denied: &Denied) {
        self.0.retain(|_, all| {
            all.retain(|shown| shown.denied_user(denied).is_some());
            !all.is_empty()
        });
    }
}
