//! A connection of WebRTC between two users, which tries pairs of allocations and sends on one.

use meshline_turn::Rules;
use stun_types::attribute::{RawAttribute, Username};
use stun_types::message::{BINDING, MessageClass};
use wire::{RelayId, Span};

use super::{AUDIO, Conversation, Flow};
use crate::client::{CHANNEL, User};
use crate::world::{LONDON, NEW_YORK, UNIX_START, World};

/// Records of DTLS 1.2: the first of a handshake, the last, one of a data channel, and the one that closes.
pub const CLIENT_HELLO: [u8; 14] = [22, 0xfe, 0xfd, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 1];
pub const FINISHED: [u8; 14] = [22, 0xfe, 0xfd, 0, 1, 0, 0, 0, 0, 0, 0, 0, 1, 9];
pub const DATA: [u8; 14] = [23, 0xfe, 0xfd, 0, 1, 0, 0, 0, 0, 0, 1, 0, 1, 9];
pub const CLOSE: [u8; 14] = [21, 0xfe, 0xfd, 0, 1, 0, 0, 0, 0, 0, 2, 0, 1, 9];

pub const USERS: [&str; 2] = ["alice", "bob"];
pub const FIRST: [RelayId; 2] = [LONDON, NEW_YORK];
pub const SECOND: [RelayId; 2] = [RelayId { index: 1, ..LONDON }, RelayId { index: 1, ..NEW_YORK }];

/// An allocation of `name`, from an address that no other client has. The name may begin with terms and a colon.
pub fn allocate(world: &mut World, name: &str, server: RelayId) -> User {
    let number = world.hosts.values().map(|it| it.server.counters().allocated).sum::<u64>();
    let colon = if name.contains(':') { "" } else { ":" };
    let mut user = User::new(server, 0).named(format!("{}{colon}{name}", UNIX_START + 3_600));
    user.client.address.set_port(number as u16 + (world.now.0 / 1_000 % 60_000) as u16);
    user.client.address.set_ip([192, 0, 3 + (number >> 8) as u8, number as u8].into());
    user.allocate(world, &[]).unwrap();
    user
}

/// Sends a check of this ICE `session` from one allocation to another.
pub fn check(world: &mut World, from: &mut User, to: &User, session: u8) {
    let fragments = [&*from, to].map(|it| format!("{session}{}", it.fragment.unwrap_or(it.server.site.0)));
    let username = Username::new(&format!("{}:{}", fragments[1], fragments[0])).unwrap();
    let nonce = from.nonce.take();
    let priority = from.priority.to_be_bytes();
    let priority = RawAttribute::new(0x24.into(), &priority);
    let check = from.write(MessageClass::Request, BINDING, &[&username, &priority], &[]);
    from.nonce = nonce;
    from.send(world, to.relayed, &check);
}

/// A pair that both ends have checked, and then bound channels for.
pub fn checked_pair(world: &mut World, names: [&str; 2], servers: [RelayId; 2], session: u8) -> Conversation {
    let [mut a, mut b] = [0, 1].map(|side| allocate(world, names[side], servers[side]));
    a.permit(world, b.relayed).unwrap();
    b.permit(world, a.relayed).unwrap();
    check(world, &mut a, &b, session);
    check(world, &mut b, &a, session);
    a.bind(world, CHANNEL, b.relayed).unwrap();
    b.bind(world, CHANNEL, a.relayed).unwrap();
    world.run(Span::from_millis(80));
    assert!([&a, &b].iter().all(|it| !it.collect_after(world, Span::ZERO).is_empty()), "the checks arrive");
    Conversation { parties: [a, b], sent: Vec::new() }
}

impl Conversation {
    /// Whether a `record` from one `side` reaches the other within a second.
    pub(super) fn carries(&self, world: &mut World, side: usize, record: &[u8]) -> bool {
        self.parties[side].send_on_channel(world, record);
        self.parties[1 - side].collect(world).iter().any(|it| it.payload == record)
    }

    /// Whether a handshake finishes.
    pub(super) fn connects(&self, world: &mut World) -> bool {
        self.parties[1].send_on_channel(world, &CLIENT_HELLO);
        world.run(Span::from_millis(80));
        self.carries(world, 0, &FINISHED) & self.carries(world, 1, &FINISHED)
    }

    /// The packets of `flows` that are lost when both talk for so many `seconds`.
    pub(super) fn loses<const N: usize>(
        &mut self,
        world: &mut World,
        flows: [Flow; N],
        seconds: u64,
    ) -> usize {
        self.talk(world, &flows, seconds);
        for party in &self.parties {
            world.run(Span::from_millis(200));
            // Challenges have no place for a time.
            world.inboxes.entry(party.client.address).or_default().retain(|(_, it)| it[4] == 0x80);
        }
        self.fates_after(world, flows, Span::ZERO).iter().map(|fate| fate.lost).sum()
    }
}

/// A call of the two `USERS` that has been talking.
pub fn connected(link_mbps: f64) -> (World, Conversation) {
    let mut world = World::new(link_mbps, Rules::default());
    let mut call = checked_pair(&mut world, USERS, FIRST, 1);
    assert!(call.connects(&mut world));
    assert_eq!(call.loses(&mut world, [AUDIO], 3), 0);
    (world, call)
}

/// Opens calls of other users until one is refused, and returns them. They last for a minute.
pub fn fill(world: &mut World) -> Vec<[User; 2]> {
    fill_at(world, [SECOND[0], if world.hosts.contains_key(&SECOND[1]) { SECOND[1] } else { FIRST[1] }])
}

/// The same between these `servers`.
pub fn fill_at(world: &mut World, servers: [RelayId; 2]) -> Vec<[User; 2]> {
    let open = |number| {
        let [mut a, mut b] = servers.map(|server| allocate(world, &format!("other {number}"), server));
        a.bind(world, CHANNEL, b.relayed).ok()?;
        b.bind(world, CHANNEL, a.relayed).unwrap();
        Some([a, b])
    };
    let calls: Vec<_> = (0..100).map_while(open).collect();
    assert!(calls.len() < 100, "the link never fills");
    calls
}

/// The new pair inherits the old one's place, so its first end is admitted without the second.
#[test]
fn an_end_that_is_admitted_repeats_an_invitation_that_was_lost() {
    let (mut world, _) = connected(100.0);
    world.run(Span::from_millis(200));
    let call = checked_pair(&mut world, USERS, FIRST, 1);
    let admitted = |world: &mut World| FIRST.map(|it| world.host(it).server.counters().calls_admitted);
    world.without_posts = Some(NEW_YORK);
    call.parties[0].send_on_channel(&mut world, &DATA);
    world.run(Span::from_millis(400));
    assert_eq!(admitted(&mut world), [2, 1]);
    world.without_posts = None;
    world.run(Span::from_millis(400));
    assert_eq!(admitted(&mut world), [2, 2]);
    assert!(call.carries(&mut world, 0, &FINISHED));
}
