//! Stateless cookies, which prove that a hello's source address is not spoofed (like TCP's SYN cookies).
//!
//! While the accept queue overflows, the sender of a hello gets a cookie, which it can echo only if it really receives
//! at that address. A cookie is optional and only raises the hello's priority. Callers that can be served anyway
//! therefore lose no round trip, and those that ignore cookies are still served.

use std::net::SocketAddr;

use wire::{Bucket, Instant, Rate, Secret, Span};

/// How often cookies change. An expired cookie is replaced like a missing one.
const LIFETIME: Span = Span::from_secs(60);

/// Rate limits, with each cookie counted as one byte: 50,000 a second (about a fifth of a core), and a separate 4,000 a
/// second for networks that are over their fair share of the accept queue.
const RATES: [Rate; 2] = [Rate::from_kbps(50 * 8), Rate::from_kbps(4 * 8)];
/// The depth of the rate limits: enough for a burst of callers that fills the accept queue at once.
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

    /// Whether the rate limit allows another cookie now. Networks over their fair share have a separate limit.
    pub fn may_give(&mut self, now: Instant, is_over_share: bool) -> bool {
        let which = usize::from(is_over_share);
        self.rate_limits[which].take(now, 1, RATES[which], BURST)
    }
}
