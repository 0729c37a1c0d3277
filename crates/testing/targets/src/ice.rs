//! The fuzz target for the ICE agent, attacked from the network.

use stun_types::attribute::{AttributeType, RawAttribute, Username};
use stun_types::message::{
    BINDING, IntegrityAlgorithm, Message, MessageClass, MessageType, MessageWrite, MessageWriteExt,
    MessageWriteVec, ShortTermCredentials,
};
use wire::{IceCredential, Span, VideoRate};

use crate::script::{Step, steps};
use attack::{Handle, World, directory};

/// Long enough for an election to be over.
const AFTERMATH: Span = Span::from_millis(1_500);

/// Waits end after this much in all, so that no input takes long.
const LONGEST_STORY: Span = Span::from_secs(25);

/// Whoever has both credentials of one call sends anything to its candidates: from the parties' own addresses,
/// which are validated, and in the name of another call's. That call must lose nothing.
pub fn ice(input: &[u8]) {
    let mut world = World::new(directory(&[2, 2], 8.0));
    let credentials = world.mint_ice(VideoRate::USUAL, [1, 0]);
    let own = credentials.each_ref().map(|it| world.browse(it));
    own.iter().for_each(|&party| world.browser(party).is_judged = false);
    let bystanders = world.mint_ice(VideoRate::NONE, [1, 0]).map(|it| world.browse(&it));
    world.tap = Some(Vec::new());
    world.run(Span::from_secs(2));
    let sent = world.tap.take().unwrap_or_default().into_iter().filter(|(from, ..)| own.contains(from));
    let recorded: Vec<_> = sent.map(|(.., datagram)| datagram).take(64).collect();

    let end = world.now + LONGEST_STORY;
    for step in steps(input, &[]) {
        let party = usize::from(step.verb >> 7);
        let (edges, ice) =
            (&credentials[party].edges, credentials[party].ice.as_ref().expect("it was minted"));
        let to = edges[usize::from(step.verb >> 5 & 3) % edges.len()].address;
        let stranger: Handle = ([10, 200, 0, step.detail], 9).into();
        let (from, datagram) = match step.verb % 8 {
            0 => {
                world.run(step.wait().min(end - world.now));
                continue;
            }
            1 => (own[party], step.bytes.clone()),
            2 => (own[party], step.patch(step.pick(&recorded).expect("the parties have spoken"))),
            3 => (own[party], signed(ice, &step)),
            4 => (stranger, signed(ice, &step)),
            5 => (bystanders[party], signed(ice, &step)),
            6 => (stranger, step.patch(step.pick(&recorded).expect("the parties have spoken"))),
            _ => {
                world.pause(own[party]);
                continue;
            }
        };
        world.inject(from, to, &datagram);
    }
    world.run(AFTERMATH);
    let said = bystanders.map(|party| world.browser(party).said[0]);
    world.run(Span::from_millis(100));
    let heard = bystanders.map(|party| world.browser(party).heard[0]);
    assert!(said[0] > 0 && heard[0] >= said[1] && heard[1] >= said[0], "said {said:?}, heard {heard:?}");
}

/// A message of any class with a good signature, whose other attributes are `type(2) length(1) value`.
fn signed(ice: &IceCredential, step: &Step) -> Vec<u8> {
    let classes =
        [MessageClass::Request, MessageClass::Error, MessageClass::Success, MessageClass::Indication];
    let kind = MessageType::from_class_method(classes[usize::from(step.detail >> 6)], BINDING);
    let mut message = Message::builder(kind, u128::from(step.detail).into(), MessageWriteVec::new());
    let username = Username::new(&format!("{}:{}", ice.ufrag, step.detail)).expect("it is short");
    message.push_attribute_unchecked(&username);
    let mut rest = &step.bytes[..];
    while let Some(&[high, low, length]) = rest.split_off(..3) {
        let value = rest.split_off(..usize::from(length).min(rest.len())).unwrap_or_default();
        let kind = AttributeType::new(u16::from_be_bytes([high, low]));
        message.push_attribute_unchecked(&RawAttribute::new(kind, value));
    }
    let key = ShortTermCredentials::new(ice.pwd.clone()).make_key();
    // The attributes may have had a signature among them already.
    message.add_message_integrity_with_key(&key, IntegrityAlgorithm::Sha1).ok();
    message.finish()
}
