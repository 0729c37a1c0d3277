//! How relays name a token to each other.

use aws_lc_rs::digest::{SHA256, digest};
use serde::{Deserialize, Serialize};

/// Enough of a token's SHA-256 that nobody can make another with the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TokenDigest([u8; 16]);

impl TokenDigest {
    pub fn of(token: &[u8]) -> Self {
        Self(*digest(&SHA256, token).as_ref().first_chunk().expect("32 bytes"))
    }

    /// Half of it, which is enough where every guess takes a handshake.
    pub fn short(self) -> u64 {
        u64::from_le_bytes(*self.0.first_chunk().expect("16 bytes"))
    }
}
