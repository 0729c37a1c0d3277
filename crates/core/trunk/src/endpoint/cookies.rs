//! Telling a real address from a forged one, with no key exchange and no memory.
//!
//! While hellos are being turned away, their senders are given a cookie, which only one who is really at that
//! address can repeat. It is not a condition of entry, only a better place in the queue: a crowd that can be
//! served anyway loses no round trip, and one who knows nothing of cookies is served as before.

use std::net::SocketAddr;

use wire::{Bucket, Instant, Rate, Secret, Span};

/// Cookies change so often. One that has just lapsed is replaced like a missing one.
const LIFETIME: Span = Span::from_secs(60);

/// At most 50,000 are given a second, which takes about a fifth of a core; and apart from those, to networks that
/// crowd the queue, as many as could be answered. Each counts as a byte.
const RATES: [Rate; 2] = [Rate::from_kbps(50 * 8), Rate::from_kbps(4 * 8)];
/// Enough for a crowd that fills the queue at one stroke.
const BURST: Span = Span::from_millis(100);

pub struct Cookies {
    secret: Secret,
    rate_limits: [Bucket; 2],
}

impl Cookies {
    pub fn new(secret: Secret) -> Self {
        Self { secret, rate_limits: Default::default() }
    }

    /// The cookie for the hello that begins `session` from `address`.
    pub fn of(&self, now: Instant, address: SocketAddr, session: u32) -> u64 {
        let tag = self.secret.derive(&wire::encode(&(now.0 / LIFETIME.0, address, session)));
        u64::from_le_bytes(*tag.0.first_chunk().expect("a secret has 32 bytes"))
    }

    /// Whether another may be sent now, to a network that `is_crowding` or to one that is not.
    pub fn may_give(&mut self, now: Instant, is_crowding: bool) -> bool {
        let which = usize::from(is_crowding);
        self.rate_limits[which].take(now, 1, RATES[which], BURST)
    }
}
