//! How a peer's packet is wrapped between a TURN client and its server (RFC 8656, sections 11 and 12).

use std::net::SocketAddr;

use stun_types::message::{Message, MessageClass, MessageType, MessageWrite, MessageWriteVec, TransactionId};
use turn_types::attribute::{Data, XorPeerAddress};
use turn_types::channel::ChannelData;
use turn_types::message::SEND;

/// How a message names the peer whose packet it carries.
pub enum Named {
    Channel(u16),
    Address(SocketAddr),
}

/// The packet in a `message`, unless that is a request or a response.
pub fn unwrap(message: &[u8]) -> Option<(Named, &[u8])> {
    if let Ok((channel, length)) = ChannelData::parse_header(message) {
        return Some((Named::Channel(channel), message.get(4..4 + length)?));
    }
    let indication = Message::from_bytes(message).ok().filter(|it| it.has_class(MessageClass::Indication))?;
    let peer = indication.attribute::<XorPeerAddress>().ok()?.addr(indication.transaction_id());
    let (offset, data) = indication.attribute_and_offset::<Data>().ok()?;
    Some((Named::Address(peer), message.get(offset + 4..)?.get(..data.data().len())?))
}

/// A `packet` on a channel. In a TCP stream it is `padded`.
pub fn on_channel(channel: u16, packet: &[u8], padded: bool) -> Vec<u8> {
    let mut message = [&channel.to_be_bytes()[..], &(packet.len() as u16).to_be_bytes(), packet].concat();
    message.resize(message.len().next_multiple_of(if padded { 4 } else { 1 }), 0);
    message
}

/// A `packet` for a peer that has no channel yet.
pub fn in_indication(id: TransactionId, peer: SocketAddr, packet: &[u8]) -> Vec<u8> {
    let kind = MessageType::from_class_method(MessageClass::Indication, SEND);
    let mut message = Message::builder(kind, id, MessageWriteVec::new());
    message.push_attribute_unchecked(&XorPeerAddress::new(peer, id));
    message.push_attribute_unchecked(&Data::new(packet));
    message.finish()
}
