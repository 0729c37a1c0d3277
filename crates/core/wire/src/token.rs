//! A caller's token: what the app's backend allows one party of one call.

use jsonwebtoken::{Algorithm, DecodingKey, Validation};
use serde::{Deserialize, Serialize};

use crate::mail::{Request, Validity};
use crate::{CallId, CellId, Deadline, Leg, Party, PublicKey, RelayId, SiteId, UserId, VideoRate};

/// The longest token, so that a caller's hello with its cookie fits [`crate::BASE_DATAGRAM`]. A hello is never
/// fragmented, since an edge would have to buffer fragments for anyone. This leaves about 500 bytes for a call's name.
pub const MAX_TOKEN: usize = 1_100;

/// For how many seconds a call's first tokens are taken to have lasted, if its token does not say. Half of a store's
/// usual retention makes up for shorter ones.
const SHORTEST_S: u64 = 300;

/// The body of a token (a JWT, signed with EdDSA).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claims {
    /// The app's name for the call, never used for another.
    pub call: String,
    /// Which end the holder is.
    pub party: Party,
    /// The most video that the holder may send, or 0 for audio only. The other party's may differ.
    pub video_kbps: VideoRate,
    /// Until when the holder may join, in seconds since 1970.
    pub exp: u64,
    /// The holder's home site.
    pub home: SiteId,
    /// The other party's.
    pub peer_home: SiteId,
    /// The cell that stores the call's control messages. The token names it, so that adding cells moves no call.
    pub cell: Option<CellId>,
    /// The fleet that it is for, which must be the directory's `audience` (RFC 7519, section 4.1.3).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub aud: Option<String>,
    /// The app's name for the holder, by which the operator can deny them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sub: Option<String>,
    /// When the call's first token was minted, in seconds since 1970. Unlike `iat`, a token that is minted again keeps it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub since: Option<u64>,
    /// The relays that the credential names, each as 256 times its site plus its number. They take the call, whatever
    /// is added to the fleet or removed from it later.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub edges: Vec<u16>,
    /// The `exp` of the call's first tokens. A token that is minted again keeps it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_exp: Option<u64>,
    /// Both parties are web pages. They and the library can't read each other's messages, so each takes only its own tokens.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub pages: bool,
    /// Its cell is one file. Only receipts acknowledge, so the parties need not wait for the mailbox.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub one_file: bool,
    /// The greatest age at which the holder is given a packet. A call is admitted by the shorter of its two.
    /// A longer one admits callers behind slow last miles. It weakens the promise of 400 ms, so mint it only for those. See
    /// `journal/decisions/clients/a-longer-deadline-for-slow-last-miles.md`.
    #[serde(default, rename = "deadline_ms", skip_serializing_if = "Deadline::is_usual")]
    pub deadline: Deadline,
}

impl Claims {
    /// Calls whose names start so are the fleet's own, between TURN allocations. No token is good for them.
    pub const FLEET_CALLS: &str = "meshline-turn/";

    /// The claims of a token that one of `issuers` signed for `audience`. Expiry is left to the reader, who has a clock.
    pub fn verify(token: &[u8], issuers: &[PublicKey], audience: Option<&str>) -> Result<Self, TokenError> {
        let mut validation = Validation::new(Algorithm::EdDSA);
        (validation.validate_exp, validation.validate_aud) = (false, false);
        let read =
            |key: &PublicKey| jsonwebtoken::decode(token, &DecodingKey::from_ed_der(&key.0), &validation);
        let claims: Option<Self> = issuers.iter().find_map(|key| read(key).ok()).map(|token| token.claims);
        claims.filter(|claims| claims.aud.as_deref() == audience).ok_or(TokenError)
    }

    /// Reads a token's claims without verifying them. For its holder, who has no issuer's key.
    pub fn peek(token: &str) -> Result<Self, TokenError> {
        jsonwebtoken::dangerous::insecure_decode(token).map(|token| token.claims).map_err(|_| TokenError)
    }

    /// The holder, if the token names them.
    pub fn user(&self) -> Option<UserId> {
        self.sub.as_deref().map(UserId::named)
    }

    /// When the call's mail can have been stored, and for how long it is wanted. A token that does not say when its
    /// call began is taken to have lasted a day.
    pub fn term(&self) -> Term {
        let since = self.since.unwrap_or(self.exp.saturating_sub(86_400));
        let first_exp =
            self.first_exp.unwrap_or(self.since.map_or(self.exp, |it| it.saturating_add(SHORTEST_S)));
        let lasts_s =
            self.exp.max(self.first_exp.unwrap_or(0)).saturating_sub(since).try_into().unwrap_or(u32::MAX);
        Term { since, lasts_s, first_exp, is_dated: self.since.is_some() }
    }

    /// Whether the holder's credential names `relay` as an edge.
    pub fn names(&self, relay: RelayId) -> bool {
        self.edges.contains(&u16::from_be_bytes([relay.site.0, relay.index]))
    }

    /// The first of those relays.
    pub fn first_edge(&self) -> Option<RelayId> {
        let [site, index] = self.edges.first()?.to_be_bytes();
        Some(RelayId { site: SiteId(site), index })
    }

    /// The leg that the holder may join.
    pub fn leg(&self) -> Leg {
        Leg { call: CallId::named(&self.call), party: self.party }
    }
}

/// The times in a token that concern the mailbox.
#[derive(Clone, Copy, Debug)]
pub struct Term {
    since: u64,
    lasts_s: u32,
    /// All of the call's mail is kept until this time at least.
    first_exp: u64,
    is_dated: bool,
}

impl Term {
    /// What a store is told with a `request` that is made at `unix_time`.
    pub fn validity(self, request: &Request, unix_time: u64) -> Validity {
        // An undated token that is minted again looks like a newer call's, whose holder could not be told that mail has expired.
        let is_unsafe = !self.is_dated && matches!(request, Request::Put(..));
        let since = if is_unsafe { Validity::UNDATED } else { self.since };
        Validity { since, lasts_s: self.lasts_s, overdue_s: unix_time.saturating_sub(self.first_exp) }
    }
}

/// The token is malformed, or no listed issuer signed it for this fleet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the token is malformed, or was not signed for this fleet by an issuer in the directory")]
pub struct TokenError;
