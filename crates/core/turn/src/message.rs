//! Helpers for the STUN and TURN messages that the server reads and writes, on top of the codec libraries.

use std::net::SocketAddr;

use stun_types::attribute::{
    Attribute, AttributeFromRaw, AttributeStaticType, AttributeType, AttributeWrite, ErrorCode, Fingerprint,
    MessageIntegrity, MessageIntegritySha256, Nonce, Realm, Username,
};
use stun_types::message::{
    IntegrityAlgorithm, IntegrityKey, Message, MessageClass, MessageHeader, MessageType, MessageWrite,
    MessageWriteExt, MessageWriteMutSlice, MessageWriteVec, Method, TransactionId,
};
use turn_types::attribute::{
    ChannelNumber, Data, EvenPort, Lifetime, RequestedAddressFamily, RequestedTransport, ReservationToken,
    XorPeerAddress,
};
use turn_types::message::DATA;

/// The largest packet that is relayed: ten times what WebRTC sends.
pub const MAX_PAYLOAD: usize = 16 * 1_024;

/// Space for the header and attributes around a payload.
const WRAPPING: usize = 128;

/// A channel's number and the length (RFC 8656, section 12.4).
const CHANNEL_HEADER: usize = 4;

/// The comprehension-required attributes that are supported. DONT-FRAGMENT is left out, which is how a server declines
/// it.
const UNDERSTOOD: [AttributeType; 13] = [
    Username::TYPE,
    Realm::TYPE,
    Nonce::TYPE,
    MessageIntegrity::TYPE,
    MessageIntegritySha256::TYPE,
    ChannelNumber::TYPE,
    Data::TYPE,
    EvenPort::TYPE,
    Lifetime::TYPE,
    RequestedAddressFamily::TYPE,
    RequestedTransport::TYPE,
    ReservationToken::TYPE,
    XorPeerAddress::TYPE,
];

/// One of [`ErrorCode`]'s numbers.
pub type Code = u16;

/// The length, in a TCP stream, of the message that starts with `head`. `None` if it is invalid or too long.
pub fn framed_length(head: [u8; 4]) -> Option<usize> {
    let body = usize::from(u16::from_be_bytes([head[2], head[3]]));
    let length = match head[0] >> 6 {
        0 if body.is_multiple_of(4) => MessageHeader::LENGTH + body,
        1 => CHANNEL_HEADER + body.next_multiple_of(4),
        _ => return None,
    };
    (length <= MAX_PAYLOAD + WRAPPING).then_some(length)
}

/// The comprehension-required attributes of `message` that the server does not know.
pub fn not_understood(message: &Message) -> impl Iterator<Item = AttributeType> {
    let types = message.iter_attributes().map(|(_, attribute)| attribute.get_type());
    types.filter(|kind| kind.comprehension_required() && !UNDERSTOOD.contains(kind))
}

/// An attribute that may be absent, but not malformed.
pub fn optional<'a, A: AttributeFromRaw<'a> + AttributeStaticType>(
    message: &'a Message,
) -> Result<Option<A>, Code> {
    message.raw_attribute(A::TYPE).map(A::from_raw).transpose().or(Err(ErrorCode::BAD_REQUEST))
}

/// An attribute that must be there.
pub fn required<'a, A: AttributeFromRaw<'a> + AttributeStaticType>(message: &'a Message) -> Result<A, Code> {
    optional(message)?.ok_or(ErrorCode::BAD_REQUEST)
}

/// Every peer that `message` names.
pub fn peers(message: &Message) -> impl Iterator<Item = Result<SocketAddr, Code>> {
    let named =
        message.iter_attributes().filter(|(_, attribute)| attribute.get_type() == XorPeerAddress::TYPE);
    named.map(|(_, attribute)| match XorPeerAddress::from_raw(attribute) {
        Ok(peer) => Ok(peer.addr(message.transaction_id())),
        Err(_) => Err(ErrorCode::BAD_REQUEST),
    })
}

/// The parts of a request that its response needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Question {
    method: Method,
    pub transaction: TransactionId,
    has_fingerprint: bool,
}

/// A response that is being written.
pub struct Answer {
    message: MessageWriteVec,
    has_fingerprint: bool,
}

impl Question {
    pub fn of(request: &Message) -> Self {
        let has_fingerprint = request.has_attribute(Fingerprint::TYPE);
        Self { method: request.method(), transaction: request.transaction_id(), has_fingerprint }
    }

    /// That of a request of which only the header can be read.
    pub fn of_malformed(bytes: &[u8]) -> Option<Self> {
        let header = MessageHeader::from_bytes(bytes).ok()?;
        let (kind, transaction) = (header.get_type(), header.transaction_id());
        let question = Self { method: kind.method(), transaction, has_fingerprint: true };
        kind.has_class(MessageClass::Request).then_some(question)
    }

    pub fn success(self) -> Answer {
        self.answer(MessageClass::Success)
    }

    pub fn failure(self, code: Code) -> Answer {
        let error = ErrorCode::builder(code).build().expect("the library's own codes are in range");
        self.answer(MessageClass::Error).with(&error)
    }

    /// A failure with a reason `phrase` of its own.
    pub fn explained(self, code: Code, phrase: &str) -> Answer {
        self.answer(MessageClass::Error).with(&ErrorCode::new(code, phrase).expect("the code is in range"))
    }

    fn answer(self, class: MessageClass) -> Answer {
        let kind = MessageType::from_class_method(class, self.method);
        let message = Message::builder(kind, self.transaction, MessageWriteVec::new());
        Answer { message, has_fingerprint: self.has_fingerprint }
    }
}

impl Answer {
    pub fn with(mut self, attribute: &dyn AttributeWrite) -> Self {
        self.message.push_attribute_unchecked(attribute);
        self
    }

    /// Its bytes, signed if the client has shown that it has `key`.
    pub fn finish(mut self, key: Option<&IntegrityKey>) -> Vec<u8> {
        if let Some(key) = key {
            let signed = self.message.add_message_integrity_with_key(key, IntegrityAlgorithm::Sha1);
            signed.expect("an answer is short, and signed once");
        }
        if self.has_fingerprint {
            self.message.add_fingerprint().expect("an answer is short, and finished once");
        }
        self.message.finish()
    }
}

/// What goes before and after a payload of so many `bytes` on a `channel`. In a TCP stream it is `padded`.
pub fn channel_framing(channel: u16, bytes: usize, padded: bool) -> ([u8; CHANNEL_HEADER], &'static [u8]) {
    let padding = if padded { bytes.next_multiple_of(4) - bytes } else { 0 };
    ((u32::from(channel) << 16 | bytes as u32).to_be_bytes(), &[0; 3][..padding])
}

/// Replaces `out` with a payload from a peer that has no channel.
pub fn write_data_indication(
    out: &mut Vec<u8>,
    transaction: TransactionId,
    peer: SocketAddr,
    payload: &[u8],
) {
    out.clear();
    out.resize(payload.len() + WRAPPING, 0);
    let kind = MessageType::from_class_method(MessageClass::Indication, DATA);
    let mut message = Message::builder(kind, transaction, MessageWriteMutSlice::new(out));
    message.push_attribute_unchecked(&XorPeerAddress::new(peer, transaction));
    message.push_attribute_unchecked(&Data::new(payload));
    let length = message.finish();
    out.truncate(length);
}
