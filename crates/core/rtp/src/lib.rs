//! What a relay can tell of a stock client's packets without decrypting them. The ICE agent and the TURN server both use
//! this, so they agree on every packet.
//!
//! - `packet`: its protocol, and the header of RTP
//! - `classifier`: whether it is audio or video
//! - `reservation`: asking the edge for that video's bandwidth
//! - `duplicates`: whether it has passed before
//! - `handshake`: the same for a packet of a DTLS handshake, which may be needed again
//! - `resends`: whether it is part of a storm of retransmissions
//! - [`age`]: how long ago it was sent
//! - [`pieces`]: carrying one that is too long for a trunk
//! - `challenge`: the request with which a relay measures a client's RTT

pub mod age;
mod challenge;
mod classifier;
mod duplicates;
mod handshake;
mod packet;
pub mod pieces;
mod resends;
mod reservation;

pub use self::challenge::{CHALLENGE_BYTES, Challenge, challenge};
pub use self::classifier::{Classifier, LARGEST_AUDIO, VIDEO_MEMORY, is_surely_video};
pub use self::duplicates::RecentPackets;
pub use self::handshake::Handshake;
pub use self::packet::{
    Header, Protocol, is_channel_data, is_dtls_data, is_handshake, is_stun, position, record_number, sample,
    sender,
};
pub use self::reservation::Reservation;
