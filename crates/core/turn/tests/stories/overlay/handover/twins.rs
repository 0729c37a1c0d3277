//! One random script of clients is played twice: with no move, and with moves at random moments. The clients must see the same.
//!
//! `SEEDS=0..1000` plays more scripts.

use std::net::{Ipv4Addr, SocketAddr};

use super::*;
use crate::world::ip;

const OPUS_TYPE: u8 = 111;

const CLIENTS: usize = 3;

/// Half of the scripts have only these, so that quarantines show. They place no calls.
const FEW_PORTS: (u16, u16) = (50_000, 50_001);

/// Every step takes this long in both worlds, so that their timers stay together. No timer is a whole number of steps.
const STEP: Span = ms(1_730);

#[derive(Clone, Copy, Debug)]
enum Step {
    Allocate,
    Refresh(u32),
    Permit(u8),
    /// It and a peer outside the fleet send each other a packet.
    Exchange(u8),
    /// It and a new client in New York bind channels to each other.
    Call,
    /// They talk for a second.
    Talk,
    Wait(Span),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Move {
    HandOver,
    Crash,
}

struct Script {
    world: World,
    holder: RelayId,
    users: Vec<User>,
    calls: [Option<User>; CLIENTS],
    /// The last RTP sequence number of each client, and of its far end.
    sequences: [u16; CLIENTS],
    far_users: u8,
    seed: u8,
}

fn peer(number: u8) -> SocketAddr {
    (Ipv4Addr::new(203, 0, 113, 1 + number), 6_000).into()
}

fn user(server: RelayId, number: u8) -> User {
    User::new(server, number).named(format!("{}:user{number}", UNIX_START + 80_000))
}

/// A step, its client, and the move that comes so many ms into it. Only talk is under way then.
fn draw(seed: u64, number: u64) -> (Step, usize, Option<(Move, u64)>) {
    let mut serial = 0;
    let mut below = |limit: usize| {
        serial += 1;
        (wire::mix(wire::mix(seed, number), serial) % limit as u64) as usize
    };
    let step = match below(20) {
        0 => Step::Allocate,
        1..=3 => Step::Refresh([0, 600, 1_200][below(3)]),
        4..=6 => Step::Permit(below(2) as u8),
        7..=10 => Step::Exchange(below(2) as u8),
        11..=17 => Step::Talk,
        _ => Step::Wait(STEP * [50, 180][below(2)]),
    };
    (step, below(CLIENTS), [Move::HandOver, Move::Crash].get(below(5)).map(|&it| (it, below(400) as u64)))
}

impl Script {
    fn new(has_few_ports: bool) -> Self {
        let ports = if has_few_ports { FEW_PORTS } else { Rules::default().ports };
        let mut world = World::with_floating_addresses(Rules { ports, ..Rules::default() });
        world.hosts.retain(|&it, _| [LONDON, HEIR].contains(&it) || (it == NEW_YORK && !has_few_ports));
        world.run(ms(5_000));
        let seed = world.now.0 as u8;
        for &relay in &[LONDON, NEW_YORK][..2 - usize::from(has_few_ports)] {
            begin_term(&mut world, relay, BTreeMap::new());
        }
        world.run(ms(50));
        let users = (1..=CLIENTS as u8).map(|it| user(LONDON, it)).collect();
        Self {
            world,
            holder: LONDON,
            users,
            calls: Default::default(),
            sequences: [0; CLIENTS],
            far_users: 100,
            seed,
        }
    }

    fn make(&mut self, kind: Move) {
        let (world, from) = (&mut self.world, self.holder);
        let (records, now, host) = (records(world, from), world.now, world.host(from));
        host.server.end_term(now, &mut host.wires);
        host.tenure = None;
        if kind == Move::Crash {
            world.run(ms(65));
        }
        self.holder = RelayId { index: 1 - from.index, ..from };
        // A term's server is seeded by the clock's last byte, and two with one seed would number their packets alike.
        self.seed = self.seed.wrapping_add(1);
        world.run(Span(self.seed.wrapping_sub(world.now.0 as u8).into()));
        begin_term(world, self.holder, records);
        self.users.iter_mut().for_each(|it| it.server = self.holder);
    }

    fn is_served(&mut self, client: usize) -> bool {
        self.world.host(self.holder).server.serves(self.users[client].client)
    }

    /// The step that a client takes if this one is drawn, so that few are in vain.
    fn fit(&mut self, step: Step, client: usize) -> Step {
        match step {
            Step::Wait(_) | Step::Refresh(0) => step,
            _ if !self.is_served(client) => Step::Allocate,
            Step::Talk if !self.world.hosts.contains_key(&NEW_YORK) => Step::Refresh(0),
            Step::Talk if self.calls[client].is_none() => Step::Call,
            _ => step,
        }
    }

    /// Plays a step, and says what the clients saw.
    fn play(&mut self, step: Step, client: usize, moved: Option<(Move, u64)>) -> String {
        let end = self.world.now + STEP;
        if let Some((kind, _)) = moved.filter(|_| !matches!(step, Step::Talk)) {
            self.make(kind);
        }
        if !matches!(step, Step::Talk) {
            self.world.run(end - ms(1_500) - self.world.now);
        }
        let (world, near) = (&mut self.world, &mut self.users[client]);
        let seen = match step {
            Step::Allocate => format!("{:?}", near.allocate(world, &[]).map(|_| self.calls[client] = None)),
            Step::Refresh(seconds) => format!("{:?}", near.refresh(world, seconds)),
            Step::Permit(number) => format!("{:?}", near.permit(world, peer(number))),
            Step::Exchange(number) => {
                world.arrive(peer(number), (ip(self.holder), near.relayed.port()).into(), b"in".into());
                near.send(world, peer(number), b"out");
                world.run(ms(10));
                let got =
                    Vec::from_iter(self.users.iter().map(|it| it.collect_after(world, Span::ZERO).len()));
                format!("{got:?} in, {} out", std::mem::take(&mut world.outside).len())
            }
            Step::Call => {
                self.far_users += 1;
                let far = self.calls[client].insert(user(NEW_YORK, self.far_users));
                far.allocate(world, &[]).unwrap();
                format!(
                    "{:?}",
                    [near.bind(world, CHANNEL, far.relayed), far.bind(world, CHANNEL, near.relayed)]
                )
            }
            Step::Talk => self.talk(client, moved),
            Step::Wait(span) => {
                world.run(end + span - world.now);
                format!("{} calls", calls(world))
            }
        };
        self.world.run(end - self.world.now);
        self.world.inboxes.clear();
        let served = Vec::from_iter((0..CLIENTS).filter(|&it| self.is_served(it)));
        let ports = std::collections::BTreeSet::from_iter(served.iter().map(|&it| self.users[it].relayed));
        assert_eq!(ports.len(), served.len(), "a port has two owners");
        format!("{seen}; served {served:?}")
    }

    /// Whether each side hears the other by the end, so that a move costs under 0.6 s. No packet may come twice, or to another client.
    fn talk(&mut self, client: usize, mut moved: Option<(Move, u64)>) -> String {
        let began = self.world.now;
        for number in 0..50 {
            if let Some((kind, _)) = moved.take_if(|it| it.1 <= number * 20) {
                self.make(kind);
            }
            let mut packet = [0; AUDIO.bytes];
            (packet[0], packet[1], packet[11], packet[12]) = (0x80, OPUS_TYPE, AUDIO.ssrc, number as u8);
            let (sequence, ticks) = (&mut self.sequences[client], (began + ms(number * 20)).0 / 1_000 * 48);
            *sequence += 1;
            packet[2..4].copy_from_slice(&sequence.to_be_bytes());
            packet[4..8].copy_from_slice(&(ticks as u32).to_be_bytes());
            if let Some(far) =
                self.calls[client].as_ref().filter(|_| self.world.now <= began + ms(number * 20))
            {
                [&self.users[client], far]
                    .into_iter()
                    .for_each(|it| it.send_on_channel(&mut self.world, &packet));
            }
            self.world.run(began + ms(number * 20 + 20) - self.world.now);
        }
        self.world.run(ms(500));
        let heard = self.users.iter().chain(&self.calls[client]).map(|it| {
            let packets = it.collect_after(&mut self.world, Span::ZERO);
            let numbers = std::collections::BTreeSet::from_iter(packets.iter().map(|it| it.payload[12]));
            assert_eq!(numbers.len(), packets.len(), "a packet came twice");
            match numbers.last() {
                None => "nothing",
                Some(49) => "to the end",
                Some(_) => "a part",
            }
        });
        format!("{:?}", Vec::from_iter(heard))
    }
}

#[test]
fn clients_see_the_same_with_moves_as_without() {
    let given = std::env::var("SEEDS").unwrap_or("0..4".into());
    let (first, end) = given.split_once("..").expect("SEEDS is written 0..100");
    let mut all = String::new();
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        let [mut steady, mut moving] = [(); 2].map(|()| Script::new(seed % 2 == 1));
        for number in 0..40 {
            let (step, client, moved) = draw(seed, number);
            let step = steady.fit(step, client);
            let seen = [steady.play(step, client, None), moving.play(step, client, moved)];
            println!("seed {seed}, step {number}: {step:?} of {client}, {moved:?}: {}", seen[0]);
            assert_eq!(seen[0], seen[1], "seed {seed} differs at step {number}");
            all += &seen[0];
        }
    }
    assert!(
        ["to the end", "Err(508)", "1 out", "0 out"].iter().all(|it| all.contains(it)),
        "the scripts did too little"
    );
}
