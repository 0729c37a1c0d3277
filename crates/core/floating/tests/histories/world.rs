//! One site: its relays, its routers, the cables between them, and what moves an address.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use meshline_floating::{Addresses, Counters, Event, Role, Settings, Status, Transmit};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use wire::{
    Directory, Floating, Identity, Instant, Member, Rate, RelayId, Secret, Site, SiteId, Span, Timestamp,
};

use crate::judge::Judge;
use crate::shard::{Shard, Without};

pub const SITE: SiteId = SiteId(0);

/// A datagram that is longer has records.
const LONGEST_REPORT: usize = 200;

/// The most that a site may send in a second, on average.
const MOST_DATAGRAMS: u64 = 30_000;

pub const fn ms(millis: u64) -> Span {
    Span::from_millis(millis)
}

#[derive(Clone, Copy, Debug)]
pub struct Plan {
    pub relays: usize,
    pub addresses_each: u8,
    /// The last is of IPv6, if the addresses have both families.
    pub routers: usize,
    pub has_ipv6: bool,
    /// The least and the most time that a hook takes to move an address, at each router by itself. Without one, ARP does.
    pub hook: Option<(Span, Span)>,
    /// The first relay's hook takes so many times as long.
    pub first_hook_times: u64,
    pub without: Option<Without>,
}

impl Default for Plan {
    fn default() -> Self {
        Self {
            relays: 3,
            addresses_each: 1,
            routers: 1,
            has_ipv6: false,
            hook: None,
            first_hook_times: 1,
            without: None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fault {
    Dead(usize),
    Paused(usize),
    Unfit(usize),
    /// It has been told to stop, and still runs.
    Stopping(usize),
    /// It has found that its firewall drops its first address.
    Blocked(usize),
    /// It gets no new directory.
    Behind(usize),
    /// It drops calls for lack of time.
    Shedding(usize),
    /// Its siblings have a directory without it. It keeps its own, and is fit until its lease on that has run out.
    Removed(usize),
    /// What a relay sends to a router is lost, or what that sends to it.
    CutOut(usize, usize),
    CutIn(usize, usize),
    /// What one relay sends to another is lost, though both reach the routers.
    Filtered(usize, usize),
    RouterDown(usize),
    /// It takes no notice of claims.
    RouterDeaf(usize),
    /// The routers drop so many in a hundred of the relays' datagrams. Clients, claims and the direct way between relays are not hit.
    Policed(u32),
    /// So many in a hundred are lost: of all datagrams, or of those with records.
    Loss(u32),
    RecordLoss(u32),
}

enum Input {
    Datagram(Vec<u8>),
    Claimed(IpAddr),
    Request(IpAddr),
    Packet(IpAddr, u64, Instant),
    Nothing,
}

enum Happening {
    /// A relay's datagram reaches a router.
    Routed(usize, usize, Transmit),
    /// A relay's datagram passes the switch, straight to a sibling.
    Switched(usize, Transmit),
    /// An input reaches a relay, in the life with this number.
    Arrived(usize, u64, Input),
    /// A router learns where an address is.
    Moved(usize, IpAddr, usize),
    Traffic,
    End(Fault),
}

struct Relay {
    addresses: Addresses,
    shards: BTreeMap<IpAddr, Shard>,
    life: u64,
    /// What its clock is ahead by.
    offset: Span,
    alarm: Instant,
    backlog: Vec<Input>,
    traced: String,
}

pub struct World {
    pub now: Instant,
    pub plan: Plan,
    pub directory: Directory,
    pub judge: Judge,
    pub random: ChaCha8Rng,
    /// Each router's next hop for each address.
    pub routes: BTreeMap<(usize, IpAddr), usize>,
    /// The least age of the packets for clients.
    pub age: Span,
    /// The datagrams that were last sent, for a test to replay.
    pub overheard: Option<Vec<(usize, Transmit)>>,
    relays: Vec<Option<Relay>>,
    faults: BTreeSet<Fault>,
    queue: BTreeMap<(Instant, u64), Happening>,
    /// Numbers happenings, lives, lineages and packets.
    serial: u64,
    last_client: u16,
    is_traced: bool,
    /// How many datagrams the relays have sent.
    sent: u64,
}

fn identity(relay: usize) -> Identity {
    Identity::new(&Secret([relay as u8 + 1; 32]))
}

pub fn address_of(relay: usize, number: u8) -> IpAddr {
    [192, 0, 2 + number, relay as u8].into()
}

fn ipv6(network: u16, host: u8) -> std::net::Ipv6Addr {
    [0x2001, 0xdb8, network, 0, 0, 0, 0, host.into()].into()
}

impl World {
    pub fn new(plan: Plan, seed: u64) -> Self {
        let member = |relay: usize| {
            let floating = |it| Floating {
                address: address_of(relay, it),
                ipv6: plan.has_ipv6.then(|| ipv6(1 + u16::from(it), relay as u8)),
            };
            let own = Member::new(([10, 0, 0, relay as u8], 7_400).into(), &identity(relay), Rate::ZERO);
            let ipv6 = plan.has_ipv6.then(|| ipv6(0, relay as u8));
            (relay as u8, Member { floating: (0..plan.addresses_each).map(floating).collect(), ipv6, ..own })
        };
        let site = Site::new("london", (0..plan.relays).map(member).collect());
        let mut world = Self {
            now: Instant(0),
            plan,
            directory: Directory::new([(SITE, site)].into(), Rate::ZERO),
            judge: Judge::default(),
            random: ChaCha8Rng::seed_from_u64(seed),
            routes: BTreeMap::new(),
            age: ms(35),
            overheard: None,
            relays: (0..plan.relays).map(|_| None).collect(),
            faults: BTreeSet::new(),
            queue: BTreeMap::new(),
            serial: 0,
            last_client: 0,
            is_traced: std::env::var_os("TRACE").is_some(),
            sent: 0,
        };
        (0..plan.relays).for_each(|relay| world.start(relay));
        world.after(Span::ZERO, Happening::Traffic);
        world
    }

    fn router_ip(&self, router: usize) -> IpAddr {
        let is_ipv6 = self.plan.has_ipv6 && router + 1 == self.plan.routers;
        if is_ipv6 { ipv6(9, router as u8).into() } else { [10, 0, 1, router as u8].into() }
    }

    pub fn all_addresses(&self) -> Vec<IpAddr> {
        self.directory.sites[&SITE].relays.values().flat_map(|it| &it.floating).map(|it| it.address).collect()
    }

    fn start(&mut self, relay: usize) {
        let routers = (0..self.plan.routers).map(|it| self.router_ip(it)).collect();
        let (me, has_hook) = (RelayId { site: SITE, index: relay as u8 }, self.plan.hook.is_some());
        let settings = Settings { me, identity: identity(relay), routers, has_hook };
        let (offset, life) = (Span(self.random.random_range(1_000_000..1_000_000_000)), self.next_serial());
        let addresses =
            Addresses::new(self.now + offset, settings, &self.directory_at(relay), self.random.random());
        let (shards, backlog, traced) = Default::default();
        self.relays[relay] =
            Some(Relay { addresses, shards, life, offset, alarm: self.now, backlog, traced });
    }

    fn directory_at(&self, relay: usize) -> Directory {
        let mut directory = self.directory.clone();
        let is_listed = |it: usize| !self.has(Fault::Removed(it)) || self.has(Fault::Removed(relay));
        directory.sites.get_mut(&SITE).unwrap().relays.retain(|&it, _| is_listed(it.into()));
        directory
    }

    pub fn publish(&mut self, change: impl FnOnce(&mut Directory)) {
        change(&mut self.directory);
        for index in 0..self.plan.relays {
            if self.has(Fault::Behind(index)) {
                continue;
            }
            let directory = self.directory_at(index);
            self.relays[index]
                .iter_mut()
                .for_each(|it| it.addresses.follow(self.now + it.offset, &directory));
            if !self.has(Fault::Paused(index)) {
                self.turn(index, [Input::Nothing]);
            }
        }
    }

    fn trace(&self, what: std::fmt::Arguments) {
        if self.is_traced {
            println!("{:9.1} ms {what}", (self.now - Instant(0)).as_millis_f64());
        }
    }

    pub fn begin(&mut self, fault: Fault) {
        self.trace(format_args!("{fault:?} begins"));
        self.faults.insert(fault);
        match fault {
            Fault::Dead(relay) => self.relays[relay] = None,
            Fault::Removed(_) => self.publish(|_| ()),
            Fault::Filtered(..) => self.judge.has_had_filter = true,
            // One that restarts has forgotten what ARP had told it.
            Fault::RouterDown(router) if self.plan.hook.is_none() => {
                self.routes.retain(|it, _| it.0 != router)
            }
            _ => {}
        }
    }

    pub fn end(&mut self, fault: Fault) {
        self.trace(format_args!("{fault:?} ends"));
        match (self.faults.remove(&fault), fault) {
            (true, Fault::Dead(relay)) => self.start(relay),
            (true, Fault::Removed(_) | Fault::Behind(_)) => self.publish(|_| ()),
            (true, Fault::Paused(relay)) => {
                let backlog = self.relays[relay].as_mut().map(|it| std::mem::take(&mut it.backlog));
                // It may run its timers before it has read its sockets.
                if self.random.random() {
                    self.turn(relay, [Input::Nothing]);
                }
                self.turn(relay, backlog.unwrap_or_default());
            }
            _ => {}
        }
    }

    pub fn suffer(&mut self, faults: &[Fault], span: Span) {
        faults.iter().for_each(|&it| self.begin(it));
        self.run(span);
        faults.iter().for_each(|&it| self.end(it));
    }

    /// Begins a fault that ends by itself.
    pub fn suffer_meanwhile(&mut self, fault: Fault, span: Span) {
        self.begin(fault);
        self.after(span, Happening::End(fault));
    }

    fn has(&self, fault: Fault) -> bool {
        self.faults.contains(&fault)
    }

    pub fn run(&mut self, span: Span) {
        let end = self.now + span;
        loop {
            let running = (0..self.plan.relays).filter(|&it| !self.has(Fault::Paused(it)));
            let alarm = running.filter_map(|it| Some((self.relays[it].as_ref()?.alarm, it))).min();
            let next = self.queue.first_key_value().map_or(Instant::NEVER, |it| it.0.0);
            self.now = self.now.max(next.min(alarm.map_or(next, |it| it.0)).min(end));
            match alarm {
                _ if self.now == end => return,
                Some((at, relay)) if at < next => self.turn(relay, [Input::Nothing]),
                _ => {
                    let (_, happening) = self.queue.pop_first().unwrap();
                    self.happen(happening);
                }
            }
        }
    }

    fn next_serial(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }

    fn after(&mut self, span: Span, happening: Happening) {
        let key = (self.now + span, self.next_serial());
        self.queue.insert(key, happening);
    }

    fn hop(&mut self) -> Span {
        Span(self.random.random_range(30..150))
    }

    fn deliver(&mut self, span: Span, relay: usize, input: Input) {
        if let Some(life) = self.relays[relay].as_ref().map(|it| it.life) {
            self.after(span, Happening::Arrived(relay, life, input));
        }
    }

    /// Gives a relay a datagram, from anybody.
    pub fn inject(&mut self, relay: usize, datagram: Vec<u8>) {
        self.deliver(Span::ZERO, relay, Input::Datagram(datagram));
    }

    fn is_lost(&mut self, length: usize) -> bool {
        let rate = |fault: &Fault| match *fault {
            Fault::Loss(rate) => rate,
            Fault::RecordLoss(rate) if length > LONGEST_REPORT => rate,
            _ => 0,
        };
        self.faults.iter().map(rate).max().is_some_and(|rate| self.random.random_ratio(rate, 100))
    }

    fn is_policed(&mut self) -> bool {
        let rate = self
            .faults
            .iter()
            .filter_map(|it| if let Fault::Policed(rate) = *it { Some(rate) } else { None })
            .max();
        rate.is_some_and(|rate| self.random.random_ratio(rate, 100))
    }

    fn reaches(&self, relay: usize, router: usize) -> bool {
        !self.has(Fault::CutOut(relay, router)) && !self.has(Fault::RouterDown(router))
    }

    fn is_reached(&self, relay: usize, router: usize) -> bool {
        !self.has(Fault::CutIn(relay, router)) && !self.has(Fault::RouterDown(router))
    }

    /// Where a router sends a floating address. If it does not know, it asks by ARP.
    fn next_hop(&mut self, router: usize, address: IpAddr) -> Option<usize> {
        if !self.routes.contains_key(&(router, address)) && self.plan.hook.is_none() {
            let answers = |&relay: &usize| {
                let can = self.is_reached(relay, router)
                    && self.reaches(relay, router)
                    && !self.has(Fault::Paused(relay));
                can && self.relays[relay]
                    .as_ref()
                    .is_some_and(|it| it.addresses.answers_arp(self.now + it.offset, address))
            };
            let relay = (0..self.plan.relays).rfind(answers)?;
            self.routes.insert((router, address), relay);
        }
        self.routes.get(&(router, address)).copied()
    }

    fn happen(&mut self, happening: Happening) {
        match happening {
            Happening::Switched(from, Transmit { to, datagram, .. }) => {
                let relay =
                    (0..self.plan.relays).find(|&it| to == IpAddr::from([10, 0, 0, it as u8])).unwrap();
                // A relay that is cut from every router has lost its cable.
                let is_plugged =
                    |cut: &dyn Fn(usize) -> Fault| (0..self.plan.routers).any(|it| !self.has(cut(it)));
                if is_plugged(&|it| Fault::CutOut(from, it))
                    && is_plugged(&|it| Fault::CutIn(relay, it))
                    && !self.has(Fault::Filtered(from, relay))
                {
                    let hop = self.hop();
                    self.deliver(hop, relay, Input::Datagram(datagram));
                }
            }
            Happening::Routed(from, router, Transmit { to, datagram, .. }) => {
                if self.is_policed() {
                    return;
                }
                let mut members = self.directory.sites[&SITE].relays.iter();
                let host = members
                    .clone()
                    .find(|(_, it)| it.address.ip() == to || it.ipv6.is_some_and(|it| it == to));
                let floating =
                    members.find_map(|(_, it)| it.floating.iter().find(|it| it.ips().any(|it| it == to)));
                let relay = match (host, floating) {
                    (Some((&index, _)), _) => Some(index.into()),
                    (None, floating) => floating.copied().and_then(|it| self.next_hop(router, it.address)),
                };
                if let Some(relay) =
                    relay.filter(|&it| self.is_reached(it, router) && !self.has(Fault::Filtered(from, it)))
                {
                    let hop = self.hop();
                    self.deliver(hop, relay, Input::Datagram(datagram));
                }
            }
            Happening::Arrived(relay, life, input) => {
                let is_paused = self.has(Fault::Paused(relay));
                match self.relays[relay].as_mut().filter(|it| it.life == life) {
                    // Its sockets have room for only so much.
                    Some(it)
                        if is_paused && (it.backlog.len() < 500 || matches!(input, Input::Claimed(_))) =>
                    {
                        it.backlog.push(input)
                    }
                    Some(_) if !is_paused => self.turn(relay, [input]),
                    _ => {}
                }
            }
            Happening::Moved(router, address, relay) => {
                if !self.has(Fault::RouterDeaf(router))
                    && self.routes.insert((router, address), relay) != Some(relay)
                {
                    self.trace(format_args!("router {router} sends {address} to {relay}"));
                }
            }
            Happening::Traffic => self.make_traffic(),
            Happening::End(fault) => self.end(fault),
        }
    }

    /// Each address gets a packet for its client, and often a request. Every relay gets the packet, and some get it late, as
    /// if gateways had replayed it.
    fn make_traffic(&mut self) {
        for address in self.all_addresses() {
            let number = self.next_serial();
            for relay in 0..self.plan.relays {
                let delay =
                    if self.random.random_ratio(1, 4) { self.random.random_range(0..150_000) } else { 0 };
                self.deliver(self.age + Span(delay), relay, Input::Packet(address, number, self.now));
                if delay > 0 {
                    self.deliver(self.age, relay, Input::Packet(address, number, self.now));
                }
            }
            let router = self.random.random_range(0..self.plan.routers);
            if self.random.random()
                && let Some(relay) = self.next_hop(router, address).filter(|&it| self.is_reached(it, router))
            {
                self.deliver(Span::ZERO, relay, Input::Request(address));
            }
        }
        self.after(ms(20), Happening::Traffic);
    }

    /// One turn of a relay's loop.
    fn turn(&mut self, index: usize, inputs: impl IntoIterator<Item = Input>) {
        let is_fit = !self.has(Fault::Unfit(index));
        let Some(mut relay) = self.relays[index].take() else { return };
        let now = self.now + relay.offset;
        relay.addresses.set_fit(is_fit);
        relay.addresses.set_stopping(self.has(Fault::Stopping(index)));
        relay.addresses.set_blocked(address_of(index, 0), self.has(Fault::Blocked(index)));
        relay.addresses.set_shedding(self.has(Fault::Shedding(index)));
        let mut has_news = false;
        for input in inputs {
            has_news |= !matches!(input, Input::Packet(..));
            self.take(&mut relay, input);
        }
        for shard in relay.shards.values_mut() {
            while let Some(write) = shard.holding.poll_write() {
                relay.addresses.write(now, write);
                has_news = true;
            }
        }
        if has_news {
            relay.addresses.advance(now);
            self.carry_out(index, &mut relay);
        }
        self.relays[index] = Some(relay);
    }

    fn take(&mut self, relay: &mut Relay, input: Input) {
        let now = self.now + relay.offset;
        match input {
            Input::Datagram(datagram) => relay.addresses.handle_datagram(now, &datagram),
            Input::Claimed(address) => relay.addresses.handle_claimed(now, address),
            Input::Request(address) => {
                if let Some(shard) = relay.shards.get_mut(&address) {
                    self.last_client += 1;
                    let length = if self.random.random_ratio(1, 10) { 3_000 } else { 300 };
                    shard.on_request(now, self.last_client, length, &mut self.judge);
                }
            }
            Input::Packet(address, number, sent) => {
                if let Some(shard) = relay.shards.get_mut(&address) {
                    let error = Span(self.random.random_range(0..2_000));
                    let at = sent + relay.offset - error + Span(self.random.random_range(0..=2 * error.0));
                    shard.on_packet((self.now, now, now), number, Timestamp { at, error }, &mut self.judge);
                }
            }
            Input::Nothing => {}
        }
    }

    fn carry_out(&mut self, index: usize, relay: &mut Relay) {
        let now = self.now + relay.offset;
        if self.is_traced {
            let status = Vec::from_iter(relay.addresses.status(now).into_iter().map(|it| {
                format!(
                    "{:?} {}{}",
                    it.role,
                    it.term,
                    if it.holder.is_some_and(|it| usize::from(it.index) == index) { " leased" } else { "" }
                )
            }));
            let status = format!("{status:?}");
            if std::mem::replace(&mut relay.traced, status.clone()) != status {
                self.trace(format_args!("{index}: {status}"));
            }
        }
        while let Some(event) = relay.addresses.poll_event() {
            match event {
                Event::Claim(floating) => self.claim(index, relay.life, floating.address),
                Event::Began(term) => {
                    let shard = Shard::new(&term, self.next_serial(), self.plan.without);
                    assert!(
                        relay.shards.insert(term.floating.address, shard).is_none(),
                        "a term began inside another"
                    );
                }
                Event::Ended { address, .. } => {
                    _ = relay.shards.remove(&address).expect("only a term that began can end")
                }
                Event::Saved { address, mark, .. } => {
                    relay.shards.get_mut(&address).unwrap().holding.on_saved(mark)
                }
            }
        }
        for (&address, shard) in &mut relay.shards {
            shard.set_lease((self.now, now), index, relay.addresses.lease(address), &mut self.judge);
        }
        while let Some(transmit) = relay.addresses.poll_transmit() {
            assert!(
                transmit.datagram.len() <= 1_200
                    && transmit.router.is_none_or(|it| it.is_ipv4() == transmit.to.is_ipv4())
            );
            self.sent += 1;
            assert!(self.sent < MOST_DATAGRAMS * (1 + self.now.0 / 1_000_000), "a storm of datagrams");
            self.overheard.iter_mut().for_each(|it| it.push((index, transmit.clone())));
            let Some(router) = transmit.router else {
                if !self.is_lost(transmit.datagram.len()) {
                    self.after(Span(50), Happening::Switched(index, transmit));
                }
                continue;
            };
            let router = (0..self.plan.routers).find(|&it| self.router_ip(it) == router).unwrap();
            // A cable keeps the order.
            if self.reaches(index, router) && !self.is_lost(transmit.datagram.len()) {
                self.after(Span(50), Happening::Routed(index, router, transmit));
            }
        }
        relay.alarm = relay.addresses.deadline() - relay.offset + self.hop();
    }

    fn claim(&mut self, relay: usize, life: u64, address: IpAddr) {
        let mut over = Span::ZERO;
        for router in 0..self.plan.routers {
            let delay = self
                .plan
                .hook
                .map_or(Span(40), |(least, most)| Span(self.random.random_range(least.0..=most.0)));
            let delay = if relay == 0 { delay * self.plan.first_hook_times } else { delay };
            over = over.max(delay);
            if self.reaches(relay, router) && !self.is_lost(0) {
                self.after(delay, Happening::Moved(router, address, relay));
            }
        }
        self.after(over, Happening::Arrived(relay, life, Input::Claimed(address)));
    }

    pub fn status(&self, relay: usize, address: IpAddr) -> Option<Status> {
        let relay = self.relays[relay].as_ref()?;
        relay.addresses.status(self.now + relay.offset).into_iter().find(|it| it.floating.address == address)
    }

    /// The relay that has the lease on an address.
    pub fn holder(&self, address: IpAddr) -> Option<usize> {
        let is_leased = |it: &Relay| self.now + it.offset < it.addresses.lease(address).until;
        self.relays.iter().position(|it| it.as_ref().is_some_and(is_leased))
    }

    pub fn heir(&self, address: IpAddr) -> Option<usize> {
        (0..self.plan.relays).find(|&it| self.status(it, address).is_some_and(|it| it.role == Role::Heir))
    }

    pub fn shard(&self, address: IpAddr) -> &Shard {
        &self.relays[self.holder(address).expect("it has a holder")].as_ref().unwrap().shards[&address]
    }

    /// Runs until a relay's role for an `address` has changed, or a claim has been made, or the `limit` is over.
    pub fn run_until_change(&mut self, address: IpAddr, limit: Span) {
        let stage = |world: &Self| {
            let of = |relay| {
                (
                    world.status(relay, address).map(|it| (it.role, it.holder, it.heir)),
                    world.counters(relay).claims,
                )
            };
            Vec::from_iter((0..world.plan.relays).map(of))
        };
        let (before, end) = (stage(self), self.now + limit);
        while self.now < end && stage(self) == before {
            let alarms = self.relays.iter().flatten().map(|it| it.alarm).filter(|&it| it > self.now);
            let next = alarms.chain(self.queue.keys().next().map(|it| it.0)).min().unwrap_or(end);
            self.run(next.min(end) - self.now + Span(1));
        }
    }

    pub fn counters(&self, relay: usize) -> Counters {
        self.relays[relay].as_ref().map(|it| it.addresses.counters()).unwrap_or_default()
    }

    pub fn is_handing_over(&self, relay: usize) -> bool {
        self.relays[relay].as_ref().is_some_and(|it| it.addresses.is_handing_over(self.now + it.offset))
    }

    /// An address that is not with its usual holder and first heir, by every router.
    pub fn unsettled(&self) -> Option<IpAddr> {
        let is_settled = |it: &wire::Succession| {
            let (address, relay) =
                (it.floating.address, |place| it.relays.get(place).map(|it: &RelayId| it.index.into()));
            (self.holder(address), self.heir(address)) == (relay(0), relay(1))
                && (0..self.plan.routers)
                    .all(|router| self.routes.get(&(router, address)).copied() == relay(0))
        };
        self.directory.floating_at(SITE).iter().find(|it| !is_settled(it)).map(|it| it.floating.address)
    }

    /// Runs until every address is settled, and says whether that was within the `limit`.
    pub fn settle(&mut self, limit: Span) -> bool {
        let end = self.now + limit;
        while self.unsettled().is_some() && self.now < end {
            self.run(ms(100));
        }
        self.unsettled().is_none()
    }
}
