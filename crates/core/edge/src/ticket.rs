//! Proof of admission, which the caller carries so that any edge can resume its call at once.
//!
//! It is sealed with a secret that all relays share rather than signed: when an edge dies, its
//! standbys check tens of thousands of tickets in the same few milliseconds.

use aws_lc_rs::constant_time::verify_slices_are_equal;
use aws_lc_rs::hmac;
use serde::{Deserialize, Serialize};
use wire::access::{Ticket, Voucher};
use wire::{Leg, RelayId, Secret};

use super::LegState;
use super::route_state::RouteState;
use forward::signal::TokenDigest;
use record::History;

/// All that an edge needs in order to carry on where another left off.
#[derive(Serialize, Deserialize)]
pub(super) struct TicketContents {
    pub leg: Leg,
    pub route_state: RouteState,
    pub peer: Option<LegState>,
    /// When the ticket was written, in seconds since 1970.
    pub written: u64,
    /// The edge that wrote it.
    pub edge: Option<RelayId>,
    /// As computed by that edge, which alone knew the load of its callers.
    pub is_fallback_site_narrow: bool,
    #[serde(default)]
    pub history: History,
}

/// How long a ticket is good for its reservation. A caller gets a new one every ten seconds, and may be away for sixty.
pub(super) const RESERVED_FOR_S: u64 = 72;

/// How long a ticket is valid at all, which allows for clock skew. Without a limit, tickets could be collected now and
/// used when the network is full.
pub(super) const FRESH_FOR_S: u64 = 300;

impl TicketContents {
    /// The date to write. A leg that has given way gets a ticket that has lapsed already, even by a clock that is
    /// behind, so that it has given way at its next edge too.
    pub fn date(unix_time: u64, has_given_way: bool) -> u64 {
        unix_time.saturating_sub(if has_given_way { 2 * RESERVED_FOR_S } else { 0 })
    }

    /// Whether its reservation may have been given to another call.
    pub fn has_lapsed(&self, unix_time: u64) -> bool {
        unix_time.saturating_sub(self.written) > RESERVED_FOR_S
    }

    pub fn is_stale(&self, unix_time: u64) -> bool {
        unix_time.saturating_sub(self.written) > FRESH_FOR_S
    }
}

/// Authenticates tickets with HMAC. The first key seals and any key opens, so that secrets can be rotated gradually.
pub(super) struct TicketSealer(Vec<hmac::Key>);

/// The length of an HMAC-SHA-256.
const TAG: usize = 32;

impl TicketSealer {
    pub fn new(fleet_secrets: &[Secret]) -> Self {
        assert!(!fleet_secrets.is_empty(), "a relay needs a fleet secret");
        let key = |secret: &Secret| hmac::Key::new(hmac::HMAC_SHA256, &secret.derive(b"meshline ticket").0);
        Self(fleet_secrets.iter().map(key).collect())
    }

    /// Names the secret that seals.
    pub fn secret(&self) -> u32 {
        Self::name(&self.0[0])
    }

    /// Whether it can open what the `secret` of that name has sealed.
    pub fn lists(&self, secret: u32) -> bool {
        self.0.iter().any(|key| Self::name(key) == secret)
    }

    fn name(key: &hmac::Key) -> u32 {
        let tag = hmac::sign(key, &wire::encode(&"name"));
        u32::from_le_bytes(*tag.as_ref().first_chunk().expect("32 bytes"))
    }

    pub fn close(&self, admission: &TicketContents) -> Ticket {
        let mut bytes = wire::encode(admission);
        let tag = hmac::sign(&self.0[0], &bytes);
        bytes.extend_from_slice(tag.as_ref());
        Ticket(bytes)
    }

    /// Proof that `leg` joined in time, with a token that `expires` then. It is only a tag, so it is no ticket.
    pub fn prove_joining(&self, leg: Leg, expires: u64) -> Ticket {
        Ticket(hmac::sign(&self.0[0], &Self::joining(leg, expires)).as_ref().to_vec())
    }

    pub fn proves_joining(&self, proof: &Ticket, leg: Leg, expires: u64) -> bool {
        self.0.iter().any(|key| hmac::verify(key, &Self::joining(leg, expires), &proof.0).is_ok())
    }

    fn joining(leg: Leg, expires: u64) -> Vec<u8> {
        wire::encode(&("joined", leg, expires))
    }

    /// Says that `token` is in an admitted call at `unix_time`: four bytes of that date, and twelve of a tag.
    pub fn vouch(&self, token: TokenDigest, unix_time: u64) -> Voucher {
        Self::voucher(&self.0[0], token, unix_time as u32)
    }

    /// Whether a relay of this fleet wrote `voucher` for `token`, no longer ago than a ticket lasts.
    pub fn honours(&self, voucher: Voucher, token: TokenDigest, unix_time: u64) -> bool {
        let date = u32::from_be_bytes(std::array::from_fn(|at| voucher.0[at]));
        let is_by = |key| verify_slices_are_equal(&Self::voucher(key, token, date).0, &voucher.0).is_ok();
        unix_time.saturating_sub(date.into()) <= FRESH_FOR_S && self.0.iter().any(is_by)
    }

    fn voucher(key: &hmac::Key, token: TokenDigest, date: u32) -> Voucher {
        let tag = hmac::sign(key, &wire::encode(&("vouched", token, date)));
        let bytes = [&date.to_be_bytes(), tag.as_ref()].concat();
        Voucher(std::array::from_fn(|at| bytes[at]))
    }

    /// What `ticket` says, if a relay of this fleet wrote it for `leg`.
    pub fn open(&self, ticket: &Ticket, leg: Leg) -> Option<TicketContents> {
        let (body, tag) = ticket.0.split_last_chunk::<TAG>()?;
        self.0.iter().find(|key| hmac::verify(key, body, tag).is_ok())?;
        Self::read(ticket, leg)
    }

    /// What `ticket` says, if it is of `leg`, whoever wrote it.
    pub fn read(ticket: &Ticket, leg: Leg) -> Option<TicketContents> {
        let (body, _) = ticket.0.split_last_chunk::<TAG>()?;
        wire::decode(body).ok().filter(|admission: &TicketContents| admission.leg == leg)
    }
}

#[cfg(test)]
#[path = "../../forward/src/signal/released/samples.rs"]
mod samples;

#[test]
fn the_tickets_of_released_relays_keep_their_meaning() {
    samples::check::<TicketContents>("tickets");
}
