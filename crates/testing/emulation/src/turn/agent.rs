//! A full ICE agent (RFC 8445) whose only candidates are relayed, and which trickles them (RFC 8838).

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;

use scenario::Transport;
use sidecar::stun::{Answer, Binding, Key, Role, Signer};
use wire::{Instant, Outbox, mix};

use super::IceServers;
use super::allocation::Allocation;
use super::checklist::Checklist;
use super::pair::{Pair, State};
use super::signalling::{Candidate, Message};
use super::via::Via;

/// The ufrag and the password that are made from a description's `seed`.
fn parameters(seed: u64) -> [String; 2] {
    [format!("{:04x}", seed as u16), format!("{seed:024x}")]
}

/// What is new after each restart.
struct Generation {
    number: u16,
    seed: u64,
    key: Key,
    /// Once the far agent has described itself.
    signer: Option<Signer>,
    far_candidates: Vec<Candidate>,
    /// Each with its priority.
    allocations: Vec<(Allocation, u32)>,
}

pub struct Agent {
    /// What it has to tell the far agent.
    pub messages: VecDeque<Message>,
    /// What it has to send to its servers.
    pub outbox: Outbox,
    servers: Arc<IceServers>,
    transport: Transport,
    /// The last is the present one. An earlier one stays for as long as it has pairs.
    generations: Vec<Generation>,
    checklist: Checklist,
    last_socket: u8,
    random: u64,
}

impl Agent {
    pub fn new(servers: IceServers, transport: Transport, is_controlling: bool, seed: u64) -> Self {
        Self {
            messages: VecDeque::new(),
            outbox: Outbox::default(),
            servers: servers.into(),
            transport,
            generations: Vec::new(),
            checklist: Checklist::new(is_controlling),
            last_socket: 0,
            random: seed,
        }
    }

    /// Starts ICE, or restarts it. What pairs it has go on until better ones work.
    pub fn restart(&mut self, now: Instant) {
        self.gather(now, self.generations.last().map_or(0, |it| it.number + 1));
    }

    /// Its sockets are gone, and nothing more can be sent from them.
    pub fn lose_sockets(&mut self) {
        self.generations.iter_mut().for_each(|it| it.allocations.clear());
        self.checklist.pairs.clear();
        self.outbox.clear();
    }

    pub fn close(&mut self, now: Instant) {
        let allocations = self.generations.iter_mut().flat_map(|it| it.allocations.drain(..));
        allocations.for_each(|(mut it, _)| it.release(now, &mut self.outbox));
        self.checklist.pairs.clear();
    }

    /// Takes the far agent's description. A new generation there is a restart here too.
    pub fn on_description(&mut self, now: Instant, number: u16, far_seed: u64) {
        if self.generations.last().is_none_or(|it| it.number < number) {
            self.gather(now, number);
        }
        if let Some(generation) = self.generations.last_mut().filter(|it| it.number == number) {
            let ([ufrag, password], [own_ufrag, _]) = (parameters(far_seed), parameters(generation.seed));
            generation.signer = Some(Signer::new(&ufrag, &password, &own_ufrag).following_media());
        }
    }

    pub fn on_candidate(&mut self, now: Instant, far: Candidate) {
        let Some(generation) = self.generations.last_mut().filter(|it| it.number == far.generation) else {
            return;
        };
        generation.far_candidates.push(far);
        for (allocation, priority) in generation.allocations.iter_mut().filter(|it| it.0.relayed.is_some()) {
            pair_up(now, &mut self.checklist, allocation, *priority, far);
        }
    }

    /// Takes a datagram from a server, and gives each packet in it that is not STUN to `deliver`.
    pub fn handle_datagram(
        &mut self,
        now: Instant,
        via: Via,
        datagram: &[u8],
        mut deliver: impl FnMut(&[u8]),
    ) {
        let Some((age, index)) = self.find(via) else { return };
        let is_present = age + 1 == self.generations.len();
        let Generation { number, key, signer, far_candidates, allocations, .. } = &mut self.generations[age];
        let ((allocation, priority), mut packets) = (&mut allocations[index], Outbox::default());
        let was_allocated = allocation.relayed.is_some();
        allocation.handle(now, datagram, &mut packets);
        if let Some(address) = allocation.relayed.filter(|_| !was_allocated && is_present) {
            self.messages.push_back(Message::Candidate(Candidate {
                generation: *number,
                address,
                priority: *priority,
            }));
            far_candidates
                .iter()
                .for_each(|&far| pair_up(now, &mut self.checklist, allocation, *priority, far));
        }
        for (peer, packet) in packets.iter() {
            let pair = self.checklist.find(via, peer);
            match (matches!(packet, [0..=3, ..]).then(|| Binding::parse(packet)), pair) {
                (None, Some(pair)) => {
                    (pair.heard, pair.last_data) = (Some(now), Some(now));
                    deliver(packet);
                }
                (Some(Some(check)), pair) if check.is_request() => {
                    let role = check.verify(key).filter(|_| check.is_signed());
                    if let Some((pair, role)) = pair.zip(role) {
                        (pair.heard, pair.is_triggered) = (Some(now), true);
                        pair.is_nominated |= role == Role::Nominating;
                    }
                    let answer = role.map_or_else(|| check.long_echo(), |_| check.answer(peer, key));
                    allocation.send(now, peer, &answer, &mut self.outbox);
                }
                (Some(Some(answer)), Some(pair))
                    if signer.as_ref().and_then(|it| it.read(&answer)) == Some(Answer::Success) =>
                {
                    pair.on_answer(now)
                }
                _ => {}
            }
        }
        if packets.is_empty() {
            self.tidy(now);
        }
        self.checklist.select(now);
    }

    /// Sends a `packet` on the selected pair, if there is one.
    pub fn send(&mut self, now: Instant, packet: &[u8]) {
        if let Some((via, peer)) = self.checklist.selected().map(|it| (it.local, it.remote)) {
            self.send_on(now, via, peer, packet);
        }
    }

    /// The server through which it is connected.
    pub fn server(&self) -> Option<SocketAddr> {
        self.checklist.selected().filter(|it| it.state == State::Writable).map(|it| it.local.server)
    }

    /// Whether every allocation has failed, or every pair that it has or could have.
    pub fn has_failed(&self) -> bool {
        let Some(Generation { allocations, .. }) = self.generations.last() else { return false };
        let pairs = &self.checklist.pairs;
        let is_complete = !pairs.is_empty() && allocations.iter().all(|it| it.0.relayed.is_some());
        (allocations.is_empty() || is_complete) && pairs.iter().all(|it| it.state == State::Failed)
    }

    pub fn advance(&mut self, now: Instant) {
        let allocations = self.generations.iter_mut().flat_map(|it| &mut it.allocations);
        allocations.filter(|it| now >= it.0.deadline()).for_each(|it| it.0.advance(now, &mut self.outbox));
        if now < self.checklist.deadline() {
            return;
        }
        self.tidy(now);
        let id = u128::from(self.draw()).into();
        let Some((pair, role)) = self.checklist.review(now) else { return };
        let (via, peer) = (pair.local, pair.remote);
        let generation = self.generations.iter().find(|it| it.number == pair.generation());
        let check = |it: &Generation| {
            let &(_, priority) = it.allocations.iter().find(|it| it.0.via == via)?;
            Some(it.signer.as_ref()?.check_from(id, role, priority))
        };
        if let Some(check) = generation.and_then(check) {
            self.send_on(now, via, peer, &check);
        }
    }

    pub fn deadline(&self) -> Instant {
        let allocations = self.generations.iter().flat_map(|it| &it.allocations);
        allocations.map(|it| it.0.deadline()).fold(self.checklist.deadline(), Ord::min)
    }

    /// Allocates at each URL. Those for UDP share a socket. UDP comes before TCP, and then the servers in their order.
    fn gather(&mut self, now: Instant, number: u16) {
        let (seed, servers, mut allocations) = (self.draw(), self.servers.clone(), Vec::new());
        let shared = self.next_socket();
        let has_udp = self.transport == Transport::Udp;
        for is_tcp in [false, true].into_iter().filter(|&is_tcp| is_tcp || has_udp) {
            for (place, &(_, server)) in (0..).zip(&servers.servers) {
                let server =
                    servers.floating.get(place as usize).filter(|_| !is_tcp).map_or(server, |it| *it);
                let via = Via { socket: if is_tcp { self.next_socket() } else { shared }, server };
                let priority = (if is_tcp { 1 } else { 2 } << 24) | (0xff - place) << 8;
                allocations.push((Allocation::new(now, via, is_tcp, servers.clone(), self.draw()), priority));
            }
        }
        let key = Key::new(&parameters(seed)[1]);
        self.generations.push(Generation {
            number,
            seed,
            key,
            signer: None,
            far_candidates: Vec::new(),
            allocations,
        });
        self.messages.push_back(Message::Description { generation: number, seed });
        self.tidy(now);
    }

    /// Forgets the pairs that are dead, the allocations that have failed, and those of earlier generations with no pair.
    fn tidy(&mut self, now: Instant) {
        let (present, pairs) = (self.generations.last().map(|it| it.number), &mut self.checklist.pairs);
        for Generation { number, allocations, .. } in &mut self.generations {
            allocations.retain_mut(|(allocation, _)| {
                let (via, has_failed) = (allocation.via, allocation.has_failed());
                let is_over = |it: &mut Pair| it.local == via && (has_failed || it.is_dead(now));
                pairs.extract_if(.., is_over).for_each(|it| allocation.forget(it.remote));
                let refused = pairs.iter_mut().filter(|it| it.local == via && allocation.refuses(it.remote));
                refused.for_each(|it| it.state = State::Failed);
                let is_kept =
                    !has_failed && (Some(*number) == present || pairs.iter().any(|it| it.local == via));
                if !is_kept {
                    allocation.release(now, &mut self.outbox);
                }
                is_kept
            });
        }
        self.generations.retain(|it| Some(it.number) == present || !it.allocations.is_empty());
    }

    fn send_on(&mut self, now: Instant, via: Via, peer: SocketAddr, packet: &[u8]) {
        if let Some((age, index)) = self.find(via) {
            self.generations[age].allocations[index].0.send(now, peer, packet, &mut self.outbox);
        }
    }

    /// The indices of an allocation's generation, and of its place in that.
    fn find(&self, via: Via) -> Option<(usize, usize)> {
        let place = |it: &Generation| it.allocations.iter().position(|it| it.0.via == via);
        self.generations.iter().enumerate().rev().find_map(|(age, it)| Some((age, place(it)?)))
    }

    fn next_socket(&mut self) -> u8 {
        self.last_socket = self.last_socket.wrapping_add(1);
        self.last_socket
    }

    fn draw(&mut self) -> u64 {
        self.random = mix(self.random, 0);
        self.random
    }
}

/// Makes the pair of an `allocation` that has this `priority` and a `far` candidate.
fn pair_up(
    now: Instant,
    checklist: &mut Checklist,
    allocation: &mut Allocation,
    priority: u32,
    far: Candidate,
) {
    let [own, other] = [priority, far.priority].map(u64::from);
    let tie_break = if checklist.is_controlling { own > other } else { other > own };
    let priority = (own.min(other) << 32) + 2 * own.max(other) + u64::from(tie_break);
    allocation.permit(now, far.address);
    checklist.add(now, Pair::new(now, allocation.via, far.address, (priority, far.generation)));
}
