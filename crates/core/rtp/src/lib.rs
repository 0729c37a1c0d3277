//! What a relay can tell of a stock client's packets without decrypting them. The ICE agent and the TURN server both use
//! this, so they agree on every packet.
//!
//! - `packet`: its protocol, and the header of RTP
//! - [`age`]: how long ago it was sent
//! - `challenge`: the request with which a relay measures a client's RTT

pub mod age;
mod challenge;
mod packet;

pub use self::challenge::{CHALLENGE_BYTES, Challenge, challenge};
pub use self::packet::{Header, Protocol, is_dtls_data, is_handshake, is_stun, sample, sender};
