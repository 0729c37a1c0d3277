//! The calls and users that the operator has shut out. The directory carries the list, as hashes of their names.

use std::collections::BTreeSet;

use crate::CallId;

/// A user of the app, or of TURN: the same hash of their name as a call has of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct UserId(pub u64);

impl UserId {
    /// The user called `name`.
    pub fn named(name: &str) -> Self {
        Self(CallId::named(name).0)
    }

    /// What stands for an `issuer` among the users who are denied: the start of its key.
    pub fn of_issuer(issuer: crate::PublicKey) -> Self {
        Self(u64::from_be_bytes(std::array::from_fn(|at| issuer.0[at])))
    }
}

impl std::fmt::Display for UserId {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        CallId(self.0).fmt(f)
    }
}

/// Whose good credentials are not honoured. Their live calls end.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Denied {
    /// Calls.
    pub calls: BTreeSet<CallId>,
    /// Users.
    pub users: BTreeSet<UserId>,
}

impl Denied {
    /// Whether it lists this call or this user.
    pub fn lists(&self, call: CallId, user: Option<UserId>) -> bool {
        self.calls.contains(&call) || user.is_some_and(|user| self.users.contains(&user))
    }
}
