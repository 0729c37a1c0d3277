//! One site: its relays, and the network that leaves it.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddrV4};
use std::sync::Arc;

use emulation::{Fleet, Host, SiteNet};
use rayon::prelude::*;
use relay::{Event, Notice, Policy, Stretch};
use scenario::{Scenario, Stalled};
use wire::{Instant, Outbox, RelayId, SiteId};

use crate::Sample;
use crate::engine::{Alarms, Envelope, Island, Post, Sack, Tick};
use crate::fluid_model::{FluidModel, Ground};
use crate::layout::{Address, HALF_SERVICE, Layout, Placement, floating, v4};
use crate::machine::{Costs, Machine};
use crate::stalls::Stalls;

/// Relays start within this many ticks of each other. Real ones never start at once, so their timers are not in phase.
const START_SPREAD_TICKS: u64 = 1_000;

/// With so many datagrams for its relays, a tick is long enough to be worth sharing.
const BUSY_TICK: usize = 100;
const MACHINES_PER_THREAD: usize = 4;

/// The memory for more datagrams than this is not kept.
const USUAL_OUTPUT: usize = 24;

/// What one machine did in a tick.
#[derive(Default)]
struct Turn {
    /// One for each lane.
    outboxes: Vec<Outbox>,
    notices: Vec<Notice>,
    stretches: Vec<Stretch>,
    deadline: Instant,
}

/// An island of relays. Its callers' datagrams pass through it too, on their way to and from other sites.
pub struct Site {
    /// All that leaves it.
    pub net: SiteNet,
    /// Its relays' hosts, by number.
    pub machines: Vec<Machine>,
    /// What its relays have noticed since this was last emptied.
    pub notices: Vec<(Instant, RelayId, Notice)>,
    /// The same for what they have logged of their calls.
    pub stretches: Vec<Stretch>,
    /// Its calls that are not in the sample, unless all are.
    pub fluid_model: Option<FluidModel>,
    id: SiteId,
    layout: Arc<Layout>,
    /// The relay to which its router sends each floating address.
    holders: BTreeMap<IpAddr, RelayId>,
    alarms: Alarms,
    stalls: Stalls,
    /// The machines whose turn it is, and how many datagrams have come for them.
    due: Vec<usize>,
    landed: usize,
    turns: Vec<Turn>,
    shares_work: bool,
    /// The network may damage a datagram, so it is given a copy.
    copy: Vec<u8>,
}

impl Site {
    /// A site whose relays are about to start.
    pub fn new(
        scenario: &Scenario,
        id: SiteId,
        layout: Arc<Layout>,
        fleet: &Arc<Fleet>,
        (policy, costs): (Policy, Costs),
        sample: &Sample,
        shares_work: bool,
    ) -> Self {
        let fluid_model =
            (!sample.is_all()).then(|| FluidModel::new(scenario, id, fleet, sample.least_share()));
        let mut alarms = Alarms::default();
        let machine = |relay: RelayId| {
            alarms.set(relay.index.into(), Tick(relay.weight(scenario.seed) % START_SPREAD_TICKS));
            Machine::new(relay, fleet.clone(), policy, costs, scenario)
        };
        let machines: Vec<_> = fleet.directory.relays_at(id).map(machine).collect();
        let (net, turns) = (SiteNet::new(scenario, id), machines.iter().map(|_| Turn::default()).collect());
        let (notices, stretches, due, copy) = Default::default();
        let stalls = Stalls::new(scenario, Stalled::Network, id.0.into());
        Self {
            net,
            machines,
            notices,
            stretches,
            fluid_model,
            id,
            layout,
            holders: BTreeMap::new(),
            alarms,
            stalls,
            due,
            landed: 0,
            turns,
            shares_work,
            copy,
        }
    }

    /// The host of one relay, which will be advanced in the next tick.
    pub fn touch(&mut self, relay: RelayId) -> &mut Machine {
        self.alarms.stir(relay.index.into());
        &mut self.machines[usize::from(relay.index)]
    }

    /// Puts a datagram from one of this site's relays or callers on the network.
    fn send(&mut self, now: Tick, from: Host, envelope: Envelope, datagram: &mut [u8], post: &mut Post) {
        let to = match envelope.to.into() {
            // Only that site's router knows which relay has it.
            Address::Relay(relay) if floating(envelope.to).is_some() => Host::Caller(relay.site),
            Address::Relay(relay) => Host::Relay(relay),
            Address::Caller(placement) => Host::Caller(placement.site),
            Address::Cell(cell) => {
                let at = Tick::nearest(now.time() + HALF_SERVICE);
                return post.send(self.layout.cell(cell), Envelope { at, ..envelope }, datagram);
            }
            Address::FluidModel(_) | Address::Signalling(..) => {
                unreachable!("no relay or caller knows of these")
            }
        };
        for arrival in self.net.send(now.time(), from, to, [envelope.from, envelope.to], datagram) {
            let is_between_relays = matches!((from, to), (Host::Relay(_), Host::Relay(_)));
            let arrival = if is_between_relays { self.stalls.delay(arrival) } else { arrival };
            let envelope = Envelope { at: Tick::nearest(arrival), ..envelope };
            match to {
                _ if to.site() != self.id => post.send(Layout::site(to.site()), envelope, datagram),
                Host::Relay(_) if envelope.at > now => post.send(Layout::site(self.id), envelope, datagram),
                _ => self.land(envelope, datagram, post),
            }
        }
    }

    /// A datagram is at this site, and goes to a relay or down a caller's access leg.
    fn land(&mut self, envelope: Envelope, datagram: &mut [u8], post: &mut Post) {
        let now = envelope.at.time();
        match envelope.to.into() {
            Address::Relay(usual) => {
                let holder = |ip: std::net::Ipv4Addr| {
                    self.holders.get(&ip.into()).copied().filter(|&it| !self.net.loses_at(now, it))
                };
                let Some(relay) = floating(envelope.to).map_or(Some(usual), holder) else { return };
                if envelope.to.port() == ::floating::PORT {
                    return self.touch(relay).deliver_to_floating(datagram);
                }
                let machine = &mut self.machines[usize::from(relay.index)];
                let Some(lane) = machine.lane_at(envelope.to) else {
                    // Nobody reads the ports that a relay only sends from.
                    if machine.deliver_to_turn(envelope, datagram) {
                        self.touch(relay);
                    }
                    return;
                };
                self.landed += 1;
                self.touch(relay).deliver(lane, envelope, datagram);
            }
            Address::Caller(Placement { site, loadgen, .. }) => {
                let at = Tick::nearest(now + self.net.access());
                post.send(
                    self.layout.loadgens(site).start + usize::from(loadgen),
                    Envelope { at, ..envelope },
                    datagram,
                );
            }
            // Each step takes as long as its ferry does.
            Address::Signalling(site, call) if site == self.id => {
                post.send(self.layout.loadgen_of(site, call), envelope, datagram)
            }
            Address::Signalling(site, _) => post.send(Layout::site(site), envelope, datagram),
            Address::Cell(_) | Address::FluidModel(_) => unreachable!("neither is reached by a link"),
        }
    }

    /// Advances the machines whose turn it is. They can't reach each other within a tick, so a busy site
    /// spreads them over threads.
    fn advance(&mut self, now: Tick, due: &[usize]) {
        let is_busy = std::mem::take(&mut self.landed) >= BUSY_TICK;
        let run = |machine: &mut Machine, turn: &mut Turn| {
            turn.outboxes.resize_with(machine.lanes.into(), Outbox::default);
            turn.deadline = machine.advance(now.time(), &mut turn.outboxes, |event| match event {
                Event::Notice(notice) => turn.notices.push(notice),
                Event::Stretch(stretch) => turn.stretches.push(*stretch),
                _ => {}
            });
        };
        if is_busy && self.shares_work {
            let all = self.machines.par_iter_mut().zip(&mut self.turns).enumerate();
            let all = all.with_min_len(MACHINES_PER_THREAD).filter(|(index, _)| due.contains(index));
            all.for_each(|(_, (machine, turn))| run(machine, turn));
        } else {
            due.iter().for_each(|&index| run(&mut self.machines[index], &mut self.turns[index]));
        }
    }

    /// Acts on what one machine did in its turn.
    fn follow_up(&mut self, now: Tick, index: usize, post: &mut Post) {
        let (mut turn, mut copy) = (std::mem::take(&mut self.turns[index]), std::mem::take(&mut self.copy));
        let relay = RelayId { site: self.id, index: index as u8 };
        self.alarms.set(index, Tick::not_before(turn.deadline).max(now.next()));
        for (lane, outbox) in (0..=u8::MAX).zip(&mut turn.outboxes) {
            for (port, to, datagram) in outbox.with_ports() {
                datagram.clone_into(&mut copy);
                let mut from = self.machines[index].source(lane, port);
                self.machines[index].floating_source(to).into_iter().for_each(|ip| from.set_ip(ip));
                let envelope = Envelope { at: now, from, to: v4(to) };
                self.send(now, Host::Relay(relay), envelope, &mut copy, post);
            }
            if outbox.len() > USUAL_OUTPUT {
                *outbox = Outbox::default();
            }
            outbox.clear();
        }
        for ((from, to), datagram) in self.machines[index].take_sent_by_turn().iter() {
            datagram.clone_into(&mut copy);
            self.send(now, Host::Relay(relay), Envelope { at: now, from, to: v4(to) }, &mut copy, post);
        }
        self.move_addresses(now, relay, post);
        self.with_fluid_model(now, post, |fluid_model, ground| {
            if !turn.notices.is_empty() {
                fluid_model.currents.watch_gateway(ground.now, relay.index);
            }
            fluid_model.obey(ground, index);
        });
        self.notices.extend(turn.notices.drain(..).map(|notice| (now.time(), relay, notice)));
        self.stretches.append(&mut turn.stretches);
        (self.turns[index], self.copy) = (turn, copy);
    }

    /// Gives the router what a `relay` has claimed, and then its probes, reports and records.
    fn move_addresses(&mut self, now: Tick, relay: RelayId, post: &mut Post) {
        let Some(floating) = self.machines[usize::from(relay.index)].floating() else { return };
        let (claims, sent) = (std::mem::take(&mut floating.claims), std::mem::take(&mut floating.sent));
        self.holders.extend(
            claims.into_iter().filter(|_| !self.net.loses_at(now.time(), relay)).map(|it| (it, relay)),
        );
        let from = SocketAddrV4::new(*SocketAddrV4::from(Address::Relay(relay)).ip(), ::floating::PORT);
        for (to, mut datagram) in sent {
            let envelope = Envelope { at: now, from, to: v4((to, ::floating::PORT).into()) };
            self.send(now, Host::Relay(relay), envelope, &mut datagram, post);
        }
    }

    fn with_fluid_model(
        &mut self,
        now: Tick,
        post: &mut Post,
        act: impl FnOnce(&mut FluidModel, &mut Ground),
    ) {
        if let Self { fluid_model: Some(fluid_model), machines, alarms, net, id, .. } = self {
            act(fluid_model, &mut Ground { now: now.time(), site: *id, machines, alarms, net, post });
        }
    }
}

impl Island for Site {
    fn tick(&mut self, now: Tick, arrivals: &mut Sack, post: &mut Post) {
        arrivals.drain(|envelope, datagram| match envelope.from.into() {
            Address::Caller(placement) if placement.site == self.id => {
                self.send(now, Host::Caller(self.id), envelope, datagram, post);
            }
            Address::FluidModel(from) => {
                self.with_fluid_model(now, post, |it, ground| it.hear(ground, from, datagram))
            }
            _ => self.land(envelope, datagram, post),
        });
        self.with_fluid_model(now, post, |fluid_model, ground| fluid_model.tick(ground, now));
        let mut due = std::mem::take(&mut self.due);
        due.extend(std::iter::from_fn(|| self.alarms.pop(now)));
        self.advance(now, &due);
        due.drain(..).for_each(|index| self.follow_up(now, index, post));
        self.due = due;
    }
}
