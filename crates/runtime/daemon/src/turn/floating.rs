//! A worker's TURN servers at floating addresses: one for each address that the relay holds, from when it takes it.
//!
//! They share the worker's listener, which tells where each datagram was sent. An edge knows a server by one byte, which is
//! its *slot* times the number of lanes, plus its lane. Slot 0 is the server at the host's own address.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::{Arc, Mutex, Weak};

use floating::{Lease, Term, Write};
use turn::{Commons, Counters, Server};
use wire::{Floating, Instant};

use super::TurnConfig;
use super::sockets::Sockets;
use crate::Problem;
use crate::clock::Clock;

/// The fewest relayed ports that are worth having at an address, unless `turn.rules.ports` has fewer still.
const FEWEST_PORTS: usize = 1_024;

/// One address's server, for one term.
pub(super) struct Served {
    pub floating: Floating,
    pub term: u64,
    pub server: Server,
    pub sockets: Sockets,
    /// It is kept until its last messages have gone to the edges.
    has_ended: bool,
}

/// What the workers share for each term, which the first to begin it makes.
pub(super) struct AllCommons {
    own: Arc<Commons>,
    /// `turn.rules.ports`. Each term has those that are safe when it begins.
    ports: (u16, u16),
    of_terms: Mutex<BTreeMap<(IpAddr, u64), Weak<Commons>>>,
}

pub(super) struct FloatingServers {
    /// From slot 1.
    slots: Vec<Option<Served>>,
    /// Every IP address that the relay may hold. What comes to one is never for the host's own server.
    pub listed: Vec<IpAddr>,
    /// The totals of those that have ended.
    past: Counters,
    pub plan: turn::Settings,
    commons: Arc<AllCommons>,
    /// The worker's number, and how many there are.
    place: (u8, u8),
}

impl AllCommons {
    pub fn new(own: Arc<Commons>, config: &TurnConfig) -> Arc<Self> {
        Arc::new(Self { own, ports: config.rules.ports, of_terms: Mutex::default() })
    }

    fn of(&self, term: &Term) -> Arc<Commons> {
        let mut all = self.of_terms.lock().expect("no thread panics while it holds this");
        all.retain(|_, it| it.strong_count() > 0);
        let shared = all.entry((term.floating.address, term.number)).or_default();
        let commons = shared.upgrade().unwrap_or_else(|| Arc::new(self.own.beside(ports_for(self.ports))));
        *shared = Arc::downgrade(&commons);
        commons
    }
}

impl FloatingServers {
    pub fn new(plan: turn::Settings, commons: Arc<AllCommons>, place: (u8, u8)) -> Self {
        Self { slots: Vec::new(), listed: Vec::new(), past: Counters::default(), plan, commons, place }
    }

    pub fn iter(&self) -> impl Iterator<Item = &Served> {
        self.slots.iter().flatten().filter(|it| !it.has_ended)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Served> {
        self.slots.iter_mut().flatten().filter(|it| !it.has_ended)
    }

    pub fn at(&mut self, address: IpAddr) -> Option<&mut Served> {
        self.iter_mut().find(|it| it.floating.address == address)
    }

    pub fn in_slot(&mut self, slot: usize) -> Option<&mut Served> {
        self.slots.get_mut(slot.checked_sub(1)?)?.as_mut().filter(|it| !it.has_ended)
    }

    /// Takes `all` the addresses that the relay may hold. One that it serves may have gained or lost its IPv6 address.
    pub fn list(&mut self, all: &[Floating]) {
        self.listed = all.iter().flat_map(|it| it.ips()).collect();
        for &floating in all {
            if let Some(served) = self.at(floating.address) {
                (served.floating, served.sockets.second_ip) = (floating, floating.ipv6);
            }
        }
    }

    pub fn is_listed(&self, to: Option<IpAddr>) -> bool {
        to.is_some_and(|it| self.listed.contains(&it))
    }

    pub fn counters(&self) -> Counters {
        self.iter().fold(self.past, |sum, it| sum + it.server.counters() + it.sockets.drops.counters())
    }

    /// Starts the server for a `term`, with its share of the former holder's allocations.
    pub fn begin(&mut self, clock: Clock, term: &Term, lease: Lease, own: &Sockets) {
        let (now, (worker, workers)) = (clock.now(), self.place);
        let free = self.slots.iter().position(Option::is_none).unwrap_or(self.slots.len());
        let Ok(id) = u8::try_from((free + 1) * usize::from(workers) + usize::from(worker)) else {
            return tracing::error!(address = %term.floating, "this relay holds too many addresses to serve TURN at this one");
        };
        let (commons, sockets) = (self.commons.of(term), own.beside(term.floating, free + 1));
        let mut server =
            Server::new(now, clock.unix().as_secs(), self.plan.clone(), commons, super::random());
        server.set_place(id, workers);
        server.begin_term(now, term, self.place);
        server.set_lease(lease);
        self.slots.resize_with(self.slots.len().max(free + 1), || None);
        self.slots[free] =
            Some(Served { floating: term.floating, term: term.number, server, sockets, has_ended: false });
    }

    pub fn end(&mut self, now: Instant, address: IpAddr) {
        if let Some(it) = self.at(address) {
            it.server.end_term(now, &mut it.sockets);
            it.has_ended = true;
            let counters = it.server.counters() + it.sockets.drops.counters();
            self.past = self.past + counters;
        }
    }

    /// Has `flush` empty each server's outboxes, and drops those that have ended. They come first, since the next term may
    /// have begun with the same calls.
    pub fn flush(&mut self, mut flush: impl FnMut(&mut Server)) {
        for slot in &mut self.slots {
            slot.take_if(|it| it.has_ended).into_iter().for_each(|mut it| flush(&mut it.server));
        }
        self.iter_mut().for_each(|it| flush(&mut it.server));
    }

    pub fn take_writes(&mut self, writes: &mut Vec<Write>) {
        self.iter_mut().for_each(|it| writes.extend(std::iter::from_fn(|| it.server.poll_write())));
    }
}

/// Checks that TURN can be served at so many floating `addresses`, on so many `lanes`.
pub(crate) fn check_floating(config: &TurnConfig, addresses: usize, lanes: u8) -> Result<(), Problem> {
    let count = |(first, last): (u16, u16)| (first..=last).count();
    if (addresses + 1) * usize::from(lanes) > 256 {
        let what = format!(
            "a relay with {lanes} lanes can't serve TURN at the {addresses} floating addresses that it may hold"
        );
        Err(Problem::new(what, "give the site's relays fewer floating addresses, or fewer lanes"))
    } else if count(ports_for(config.rules.ports)) < FEWEST_PORTS.min(count(config.rules.ports)) {
        Err(Problem::new(
            "the kernel gives `turn.rules.ports` to other sockets too, so an heir could find a relayed port taken",
            "list them in net.ipv4.ip_local_reserved_ports, or move them out of net.ipv4.ip_local_port_range",
        ))
    } else {
        Ok(())
    }
}

/// The relayed ports for a floating address. An heir must be able to open each, so none may be one that the kernel hands out.
fn ports_for(wanted: (u16, u16)) -> (u16, u16) {
    let read = |name| std::fs::read_to_string(format!("/proc/sys/net/ipv4/{name}")).unwrap_or_default();
    longest_safe_run(wanted, &read("ip_local_port_range"), &read("ip_local_reserved_ports"))
}

/// The longest run of the `wanted` ports that are not `ephemeral`, or are `reserved`. Both are as Linux prints them.
fn longest_safe_run(wanted: (u16, u16), ephemeral: &str, reserved: &str) -> (u16, u16) {
    let range = |text: &str| {
        let mut ends = text.split(|it: char| !it.is_ascii_digit()).filter_map(|it| it.parse::<u16>().ok());
        ends.next().map(|first| first..=ends.next().unwrap_or(first))
    };
    let (ephemeral, reserved) = (range(ephemeral), Vec::from_iter(reserved.split(',').filter_map(range)));
    let is_safe = |port: &u16| {
        ephemeral.as_ref().is_none_or(|it| !it.contains(port)) || reserved.iter().any(|it| it.contains(port))
    };
    let safe = Vec::from_iter((wanted.0..=wanted.1).filter(is_safe));
    let longest = safe.chunk_by(|a, b| a + 1 == *b).max_by_key(|it| it.len());
    longest.map_or((1, 0), |run| (run[0], run[run.len() - 1]))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_server_follows_the_ipv6_address_of_its_floating_one() {
        use wire::{Directory, Identity, Member, Rate, RelayId, Secret, Site, SiteId};
        let (relay, secret, rate) =
            (RelayId { site: SiteId(0), index: 0 }, Secret([1; 32]), Rate::from_mbps(1.0));
        let member = Member::new(([127, 0, 0, 1], 7_400).into(), &Identity::new(&secret), rate);
        let directory = Directory::new(
            [(relay.site, Site::new("london", [(0, member)].into()))].into_iter().collect(),
            rate,
        )
        .into();
        let config = TurnConfig::new(([127, 0, 0, 1], 0).into(), "");
        let (fleet_secrets, shared_secrets, rules) = (vec![secret], Vec::new(), config.rules.clone());
        let commons = AllCommons::new(Commons::new(&rules, 1).into(), &config);
        let plan = turn::Settings { relay, directory, fleet_secrets, shared_secrets, rules };
        let mut servers = FloatingServers::new(plan, commons, (0, 1));
        let floating = Floating::from(IpAddr::from([127, 0, 0, 2]));
        let term = Term { floating, number: 1, is_failover: false, records: [].into() };
        servers.begin(Clock::start(), &term, Lease::default(), &super::super::sockets::tests::on_loopback());

        let both = Floating { ipv6: Some(std::net::Ipv6Addr::LOCALHOST), ..floating };
        servers.list(&[both]);
        let served = servers.at(floating.address).unwrap();
        assert_eq!((served.floating, served.sockets.second_ip), (both, both.ipv6));
    }

    #[test]
    fn no_relayed_port_is_one_that_the_kernel_hands_out() {
        let run = |ephemeral, reserved| longest_safe_run((49_152, 65_535), ephemeral, reserved);
        assert_eq!(run("32768\t60999\n", "\n"), (61_000, 65_535));
        assert_eq!(run("32768\t60999\n", "22,49152-60999\n"), (49_152, 65_535));
        assert_eq!(run("60000\t61000\n", "50000\n"), (49_152, 59_999));
        assert_eq!(run("1024\t65535\n", "\n"), (1, 0));
    }
}
