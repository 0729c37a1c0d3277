//! Fuzz targets for one trunk, from outside its encryption and from inside.

use std::net::SocketAddr;

use trunk::Peer;
use wire::{Span, VideoRate};

use crate::script::steps;
use attack::{World, address, directory, identity, relay};

/// Junk, and what an eavesdropper can make of real datagrams. The call must lose nothing, and the
/// source, which may be a victim's, must get no more than it sent.
pub fn datagram(input: &[u8]) {
    let victim = SocketAddr::from(([203, 0, 0, 66], 666));
    let mut world = World::empty(directory(&[2], 100.0));
    world.tap = Some(Vec::new());
    (0..2).for_each(|index| world.start(relay(0, index)));
    world.run(Span::from_millis(4_800));
    let call = world.mint(VideoRate::NONE, [0, 0]).map(|credential| world.join(&credential, VideoRate::NONE));
    world.run(Span::from_millis(100));
    let tap = world.tap.replace(Vec::new()).unwrap_or_default();
    let (openings, sealed): (Vec<_>, Vec<_>) = tap.into_iter().partition(|(.., bytes)| bytes[0] & 3 == 0);
    world.run(Span::from_millis(5));

    for step in steps(input, &[]) {
        let overheard = step.pick(if step.verb & 4 == 0 { &openings } else { &sealed });
        let Some((_, to, original)) = overheard else { continue };
        match step.verb % 4 {
            0 => world.run(step.wait() / 16),
            1 => world.inject(victim, *to, &step.bytes),
            2 => world.inject(victim, *to, &step.patch(original)),
            _ => world.inject(victim, *to, &[&original[..5], &step.bytes].concat()),
        }
    }
    assert_eq!(world.lost(call), 0);
    let bytes = |is_counted: &dyn Fn(SocketAddr, SocketAddr) -> bool| -> usize {
        world.tap.iter().flatten().filter(|(from, to, _)| is_counted(*from, *to)).map(|it| it.2.len()).sum()
    };
    assert!(bytes(&|_, to| to == victim) <= bytes(&|from, _| from == victim));
}

/// Any flags, stamps, acknowledgements and parity, properly sealed, at an endpoint that is sending too.
pub fn trunk(input: &[u8]) {
    let Some((&choice, input)) = input.split_first() else { return };
    let (near, far) = (relay(0, 0), relay(0, 1));
    let mut world = World::empty(directory(&[2], 100.0));
    let target = world.pose(near, &identity(near));
    let forger = if choice & 1 == 0 { world.pose(far, &identity(far)) } else { world.intrude(near, "") };
    world.run(Span::from_millis(5));
    let back = world.rogue(target).access.unwrap_or(Peer::Relay(far));
    let forth = world.rogue(forger).access.unwrap_or(Peer::Relay(near));
    let (mut forger, mut number, mut source) =
        (std::mem::replace(&mut world.rogue(forger).endpoint, idle()), 20, forger);

    for step in steps(input, &[]) {
        let stamp = (world.now.0 as u32).to_le_bytes();
        let newest =
            (world.rogue(target).endpoint.counters().sent as u32).wrapping_sub((step.verb >> 5).into());
        let plain = match step.verb % 8 {
            0 => {
                world.run(step.wait());
                continue;
            }
            1 => {
                (0..step.detail / 8).for_each(|_| world.rogue(target).send(back, &[], &step.bytes));
                world.run(Span::from_millis(u64::from(step.detail % 8) * 4));
                continue;
            }
            2 => {
                number = (number + (1_u64 << (step.detail % 33))).saturating_sub((step.verb >> 3).into());
                source.set_port(source.port() ^ u16::from(step.detail >> 7));
                continue;
            }
            3 => step.bytes,
            4 => [&stamp, &step.bytes[..]].concat(),
            5 => [&stamp, &newest.to_le_bytes(), &step.bytes[..]].concat(),
            6 => [step.bytes.get(..4).unwrap_or(&stamp), &newest.to_le_bytes(), &step.bytes[..]].concat(),
            _ => [
                &stamp[..],
                &[step.verb >> 5, step.verb >> 3 & 3],
                &(number as u32).wrapping_sub(8).to_le_bytes(),
                &step.bytes,
            ]
            .concat(),
        };
        number += 1;
        if let Some(datagram) = forger.forge(forth, step.detail | 1, number, &plain) {
            world.inject(source, address(near), &datagram);
        }
        world.run(Span::from_millis(1));
        world.rogue(target).endpoint.quality(back);
    }
}

/// Stands in for a forger's own endpoint, which would answer honestly.
fn idle() -> trunk::Endpoint {
    trunk::Endpoint::for_caller(attack::START, trunk::Settings::default(), [0; 32])
}
