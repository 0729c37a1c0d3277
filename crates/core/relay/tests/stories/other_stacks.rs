//! WebRTC stacks other than libwebrtc: some ignore an unsigned challenge, and some send no checks once connected.

use std::net::SocketAddr;

use attack::{World, address, directory};
use stun_types::attribute::{AttributeType, RawAttribute, Username};
use stun_types::message::{
    BINDING, IntegrityAlgorithm, Message, MessageClass, MessageType, MessageWrite, MessageWriteExt,
    MessageWriteVec, ShortTermCredentials, TransactionId,
};
use wire::{IP_UDP_OVERHEAD, IceCredential, VideoRate};

use crate::ms;

/// A Binding message, which has a check's attributes if it has a `username`.
fn write(class: MessageClass, id: TransactionId, username: Option<&str>, password: Option<&str>) -> Vec<u8> {
    let mut message =
        Message::builder(MessageType::from_class_method(class, BINDING), id, MessageWriteVec::new());
    if let Some(username) = username {
        message.push_attribute_unchecked(&Username::new(username).unwrap());
        message.push_attribute_unchecked(&RawAttribute::new(AttributeType::new(0x802a), &[7; 8]));
        message.push_attribute_unchecked(&RawAttribute::new(AttributeType::new(0x24), &[7; 4]));
    }
    if let Some(password) = password {
        let credentials = ShortTermCredentials::new(password.into()).into();
        message.add_message_integrity(&credentials, IntegrityAlgorithm::Sha1).unwrap();
    }
    message.add_fingerprint().unwrap();
    message.finish()
}

/// How a stack answers a request, given its credential.
type Answer = fn(&Message, &IceCredential) -> Option<Vec<u8>>;

/// As pion does, if its own password is that of its credential.
fn only_if_signed(request: &Message, ice: &IceCredential) -> Option<Vec<u8>> {
    request.validate_integrity(&ShortTermCredentials::new(ice.pwd.clone()).into()).ok()?;
    assert_eq!(request.attribute::<Username>().unwrap().username(), format!("meshline7:{}", ice.ufrag));
    Some(write(MessageClass::Success, request.transaction_id(), None, Some(&ice.pwd)))
}

fn rejects(request: &Message, _: &IceCredential) -> Option<Vec<u8>> {
    Some(write(MessageClass::Error, request.transaction_id(), None, None))
}

fn grants(request: &Message, _: &IceCredential) -> Option<Vec<u8>> {
    Some(write(MessageClass::Success, request.transaction_id(), None, None))
}

/// Two parties with this `ufrag` of their own check for a second, and send audio for so many `seconds`. Returns how many
/// packets they heard in the last, and the bytes that they were sent less those of their checks.
fn call(ufrag: &str, answer: Answer, seconds: u16) -> (usize, isize) {
    let mut world = World::new(directory(&[1, 1], 100.0));
    let credentials = world.mint_ice(VideoRate::NONE, [0, 1]);
    let (mut heard, mut surplus, mut connected) = (0, 0, Vec::new());
    for n in 0..seconds * 50 {
        let tap = world.tap.replace(Vec::new()).unwrap_or_default();
        for (credential, port) in credentials.iter().zip(1..) {
            let (own, edge) = (SocketAddr::from(([10, 200, 0, 1], port)), address(credential.edges[0].id));
            let ice = credential.ice.as_ref().unwrap();
            for (.., datagram) in tap.iter().filter(|it| it.1 == own) {
                surplus += (datagram.len() + IP_UDP_OVERHEAD).cast_signed();
                heard +=
                    usize::from(datagram[0] == 0x80 && connected.contains(&own) && n >= (seconds - 1) * 50);
                // werift does not repeat its first check.
                if datagram.starts_with(&[1, 1]) && datagram[8..20] == [0; 12] {
                    connected.push(own);
                }
                let request =
                    Message::from_bytes(datagram).ok().filter(|it| it.has_class(MessageClass::Request));
                request.and_then(|it| answer(&it, ice)).inspect(|echo| world.inject(own, edge, echo));
            }
            if n < 50 && n % 10 == 0 {
                let username = format!("{}:{ufrag}", ice.ufrag);
                let check =
                    write(MessageClass::Request, u128::from(n).into(), Some(&username), Some(&ice.pwd));
                surplus -= (check.len() + IP_UDP_OVERHEAD).cast_signed();
                world.inject(own, edge, &check);
            }
            let timestamp = (u32::from(n) * 960).to_be_bytes();
            world.inject(
                own,
                edge,
                &[&[0x80, 0x80 | 111][..], &n.to_be_bytes(), &timestamp, &[port as u8; 60]].concat(),
            );
        }
        world.run(ms(20));
    }
    (heard, surplus)
}

#[test]
fn a_stack_that_answers_only_signed_requests_connects_if_it_takes_its_credentials_password() {
    assert_eq!([call("meshline7", only_if_signed, 4).0, call("other", only_if_signed, 4).0], [100, 0]);
}

/// A STUN server grants any request, or rejects it for its unknown attributes.
#[test]
fn a_signed_challenge_validates_no_address_that_lacks_the_password_and_amplifies_nothing() {
    for answer in [grants as Answer, rejects, |_, _| None] {
        let (heard, surplus) = call("meshline7", answer, 4);
        assert!(heard == 0 && surplus <= 0, "{heard}, {surplus}");
    }
}

#[test]
fn nor_does_its_rejection_count_once_a_forger_has_asked_for_unsigned_ones() {
    let mut world = World::new(directory(&[1, 1], 100.0));
    let [credential, _] = world.mint_ice(VideoRate::NONE, [0, 1]);
    let (victim, edge, ice) =
        (([10, 200, 0, 1], 1).into(), address(credential.edges[0].id), credential.ice.unwrap());
    world.tap = Some(Vec::new());
    for ufrag in ["meshline7", "other"] {
        let username = format!("{}:{ufrag}", ice.ufrag);
        world.inject(
            victim,
            edge,
            &write(MessageClass::Request, 1_u128.into(), Some(&username), Some(&ice.pwd)),
        );
        world.run(ms(50));
    }
    let (.., signed) = world.tap.take().unwrap().into_iter().find(|it| it.1 == victim).unwrap();
    world.inject(victim, edge, &rejects(&Message::from_bytes(&signed).unwrap(), &ice).unwrap());
    world.run(ms(500));
    assert_eq!(world.total(|status| status.callers + status.standbys), 0);
}

/// As GStreamer does.
#[test]
fn a_party_that_sends_media_and_no_more_checks_keeps_its_consent() {
    assert_eq!(call("other", rejects, 70).0, 100);
}
