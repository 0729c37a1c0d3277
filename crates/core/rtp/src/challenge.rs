//! The challenge: an unsigned Binding request, which an ICE agent must reject (RFC 8489, section 9.1.3).

use stun_types::message::{
    BINDING, Message, MessageClass, MessageType, MessageWrite, MessageWriteExt, MessageWriteMutSlice,
    TransactionId,
};

/// A header and a fingerprint.
pub const CHALLENGE_BYTES: usize = 28;

/// The datagram of a challenge.
pub type Challenge = [u8; CHALLENGE_BYTES];

/// Whoever echoes this `id` in an error response has shown that they receive at that address, and how soon.
pub fn challenge(id: TransactionId) -> Challenge {
    let mut bytes = [0; CHALLENGE_BYTES];
    let kind = MessageType::from_class_method(MessageClass::Request, BINDING);
    let mut message = Message::builder(kind, id, MessageWriteMutSlice::new(&mut bytes));
    message.add_fingerprint().expect("there is room for it");
    message.finish();
    bytes
}
