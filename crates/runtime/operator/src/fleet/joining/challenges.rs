//! Makes a request good only once, and only for a minute, so that a recording of it is useless.

use std::collections::BTreeSet;
use std::time::Instant;

use aws_lc_rs::constant_time::verify_slices_are_equal;
use wire::Secret;

use crate::secrets;

const LIFETIME_S: u64 = 60;

/// A challenge is a time and its tag, so nothing is kept for a stranger who asks for one.
pub(super) struct Challenges {
    /// New at each start, since `used` is not kept.
    secret: Secret,
    began: Instant,
    /// Each with the time of its challenge.
    used: BTreeSet<(u64, Vec<u8>)>,
}

impl Challenges {
    pub fn new() -> Self {
        Self { secret: secrets::random(), began: Instant::now(), used: BTreeSet::new() }
    }

    pub fn issue(&self) -> Vec<u8> {
        self.at(self.began.elapsed().as_secs())
    }

    /// When a `challenge` was issued, if that was here and not long ago.
    pub fn issued(&self, challenge: &[u8]) -> Option<u64> {
        let issued = u64::from_be_bytes(*challenge.first_chunk()?);
        verify_slices_are_equal(challenge, &self.at(issued)).ok()?;
        (self.began.elapsed().as_secs() <= issued + LIFETIME_S).then_some(issued)
    }

    /// Whether a `request` that was sealed with the token, and holds this `challenge`, is recent and new.
    pub fn redeem(&mut self, challenge: &[u8], request: &[u8]) -> bool {
        let now = self.began.elapsed().as_secs();
        self.used.retain(|it| now <= it.0 + LIFETIME_S);
        self.issued(challenge).is_some_and(|issued| self.used.insert((issued, request.to_vec())))
    }

    fn at(&self, second: u64) -> Vec<u8> {
        let second = second.to_be_bytes();
        [&second[..], &self.secret.derive(&second).0].concat()
    }
}
