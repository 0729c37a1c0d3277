//! Whose token has written a party's record. A token that is void may only finish a record of its own.
//!
//! A party can be handed to another user, or be given a token of another issuer. Its first token must then neither
//! collect its mail nor end its call. Only an edge knows that a token is void, and only the store who wrote last. So
//! the edge stamps each write of a record with its [`Holder`], and the store compares that with the last.

use serde::{Deserialize, Serialize};

use crate::{Directory, PublicKey, UserId};

/// What the mailbox is told of the token that writes a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder {
    /// Half of its user's hash, or 0 if it names none.
    user: u32,
    /// Four bytes of its issuer's key.
    issuer: u32,
    /// Its expiry, in seconds since 1970.
    expires: u32,
    #[serde(default)]
    void: Option<Void>,
    /// It is absent if a relay of 0.3.0 had a part in the write.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub origin: Option<Origin>,
}

/// Names the very token that has written a record. It never reaches a party.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// Eight bytes of the token's SHA-256.
    pub token: u64,
    /// Names the fleet secret that sealed tickets when that token first wrote.
    pub secret: u32,
}

/// Why a token is void though its call may go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Void {
    UserDenied,
    IssuerDenied,
    /// Its issuer was removed, and no edge knows it from an admitted call.
    Unvouched,
}

impl Holder {
    /// The holder of a token that names this `user`, was signed by this `issuer`, and `expires` then.
    pub fn new(directory: &Directory, user: Option<UserId>, issuer: Option<PublicKey>, expires: u64) -> Self {
        let is_user_denied = user.is_some_and(|it| directory.denied.users.contains(&it));
        Self {
            user: user.map_or(0, |it| it.0 as u32),
            issuer: issuer.map_or(0, |key| UserId::of_issuer(key).0 as u32),
            expires: expires.try_into().unwrap_or(u32::MAX),
            void: match directory.denies_issuer(issuer) {
                true => Some(Void::IssuerDenied),
                false => is_user_denied.then_some(Void::UserDenied),
            },
            origin: None,
        }
    }

    /// The same, with the `origin` of its token.
    pub fn with_origin(self, origin: Option<Origin>) -> Self {
        Self { origin, ..self }
    }

    /// What the store keeps when it replaces the record that `last` wrote.
    pub fn after(self, last: Option<Self>) -> Self {
        let is_same = |last: &Origin| self.origin.is_some_and(|it| it.token == last.token);
        self.with_origin(last.and_then(|it| it.origin).filter(is_same).or(self.origin))
    }

    /// The same, if its issuer was removed and no edge vouches for it.
    pub fn unvouched(self) -> Self {
        Self { void: Some(Void::Unvouched), ..self }
    }

    /// Whether it may replace a record that `last` wrote. That is absent if a relay of 0.2.0 or `6a4c57e6` had a part in
    /// the write. Those let a denied token finish any record, and an unvouched one none.
    pub fn may_replace(self, last: Option<Self>) -> bool {
        let Some(void) = self.void else { return true };
        let Some(last) = last else { return void != Void::Unvouched };
        // A later token of the same issuer may still be in the call.
        let is_own_token = last.issuer == self.issuer && last.expires <= self.expires;
        last.user == self.user && (void == Void::UserDenied || is_own_token)
    }
}
