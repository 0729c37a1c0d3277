//! The daemon's part in floating addresses: it runs the shipped [`Addresses`], and passes what that decides to the lanes and
//! the TURN workers. A site has one router, which follows each claim at once, as by ARP.

use std::net::{IpAddr, Ipv4Addr, SocketAddr, SocketAddrV4};
use std::sync::Arc;

use ::floating::{Addresses, Event, Settings, Shard};
use rustc_hash::FxHashMap;
use wire::{Directory, Identity, Instant, RelayId, Span};

use super::thread::Thread;
use super::turn::Turn;

/// A relay that stops waits this long after its addresses have moved, for the packets that are still on their way to it.
const LINGER: Span = Span::from_millis(300);

pub struct Floating {
    addresses: Addresses,
    directory: Arc<Directory>,
    /// The datagrams that wait in its socket.
    inbox: Vec<Vec<u8>>,
    held: Vec<IpAddr>,
    has_been_ready: bool,
    /// When it last had an address to hand over.
    handed_over: Instant,
    /// The floating address that each party of ICE has last sent to.
    pub sources: FxHashMap<SocketAddr, Ipv4Addr>,
    /// What it has sent, and claimed, since the site last took that.
    pub sent: Vec<(IpAddr, Vec<u8>)>,
    pub claims: Vec<IpAddr>,
}

impl Floating {
    /// All times here are by the relay's own clock.
    pub fn start(
        now: Instant,
        me: RelayId,
        identity: Identity,
        directory: Arc<Directory>,
        seed: [u8; 32],
    ) -> Self {
        let settings =
            Settings { me, identity, routers: vec![Ipv4Addr::UNSPECIFIED.into()], has_hook: false };
        let addresses = Addresses::new(now, settings, &directory, seed);
        let (inbox, held, sources, sent, claims) = Default::default();
        Self {
            addresses,
            directory,
            inbox,
            held,
            has_been_ready: false,
            handed_over: Instant(0),
            sources,
            sent,
            claims,
        }
    }

    pub fn deliver(&mut self, datagram: &[u8]) {
        self.inbox.push(datagram.into());
    }

    /// A datagram `from` a party has come to a lane, at a `floating` address or at the host's own.
    pub fn note_source(&mut self, from: SocketAddrV4, floating: Option<Ipv4Addr>) {
        match floating {
            Some(address) => self.sources.insert(from.into(), address),
            None => self.sources.remove(&from.into()),
        };
    }

    pub fn follow(&mut self, now: Instant, directory: &Arc<Directory>) {
        if !Arc::ptr_eq(directory, &self.directory) {
            self.directory = directory.clone();
            self.addresses.follow(now, directory);
        }
    }

    /// Whether a relay that stops may now drain what is left.
    pub fn has_handed_over(&self, now: Instant) -> bool {
        now >= self.handed_over + LINGER
    }

    /// Takes its socket's datagrams and the shards' writes, and gives the shards what follows.
    pub fn advance(
        &mut self,
        now: Instant,
        is_stopping: bool,
        lanes: &mut [Thread],
        mut turn: Option<&mut Turn>,
    ) {
        self.has_been_ready |= lanes.iter().all(|it| it.relay.is_ready());
        self.addresses.set_fit(self.has_been_ready && lanes[0].relay.is_in_touch() && !lanes[0].draining);
        self.addresses.set_stopping(is_stopping);
        self.addresses.set_shedding(lanes.iter().any(|it| it.relay.is_shedding()));
        let mut has_input = !self.inbox.is_empty();
        self.inbox.drain(..).for_each(|it| self.addresses.handle_datagram(now, &it));
        let mut poll_write =
            || lanes.iter_mut().find_map(|it| it.relay.poll_write()).or_else(|| turn.as_mut()?.poll_write());
        while let Some(write) = poll_write() {
            self.addresses.write(now, write);
            has_input = true;
        }
        if is_stopping && self.addresses.is_handing_over(now) {
            self.handed_over = now;
        }
        if !has_input && now < self.addresses.deadline() {
            return;
        }
        self.addresses.advance(now);
        while let Some(event) = self.addresses.poll_event() {
            self.pass_on(now, event, lanes, turn.as_deref_mut());
        }
        for &address in &self.held {
            let lease = self.addresses.lease(address);
            for lane in lanes.iter_mut() {
                if lane.relay.set_lease(now, address, lease) {
                    lane.wakes = Instant(0);
                }
            }
            turn.iter_mut().for_each(|it| it.set_lease(address, lease));
        }
        self.sent
            .extend(std::iter::from_fn(|| self.addresses.poll_transmit()).map(|it| (it.to, it.datagram)));
    }

    fn pass_on(&mut self, now: Instant, event: Event, lanes: &mut [Thread], turn: Option<&mut Turn>) {
        match event {
            Event::Claim(floating) => {
                self.claims.push(floating.address);
                self.addresses.handle_claimed(now, floating.address);
            }
            Event::Began(term) => {
                let IpAddr::V4(address) = term.floating.address else {
                    unreachable!("the world has only IPv4")
                };
                self.held.push(address.into());
                for lane in lanes {
                    self.sources
                        .extend(lane.relay.begin_term(now, &term).into_iter().map(|party| (party, address)));
                    lane.wakes = Instant(0);
                }
                turn.into_iter().for_each(|it| it.begin_term(now, &term));
            }
            Event::Ended { address, .. } => {
                self.held.retain(|&it| it != address);
                for lane in lanes {
                    lane.relay.end_term(now, address);
                    lane.wakes = Instant(0);
                }
                turn.into_iter().for_each(|it| it.end_term(now, address));
            }
            Event::Saved { address, shard: Shard::Lane(lane), mark, .. } => {
                lanes[usize::from(lane)].relay.handle_saved(address, mark)
            }
            Event::Saved { address, shard: Shard::Turn(worker), mark, .. } => {
                turn.into_iter().for_each(|it| it.handle_saved(address, worker, mark));
            }
        }
    }

    pub fn has_vacancy(&self, now: Instant) -> bool {
        self.addresses.status(now).iter().any(|it| it.holder.is_none())
    }

    pub fn deadline(&self) -> Instant {
        self.addresses.deadline()
    }
}
