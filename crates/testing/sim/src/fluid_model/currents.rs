//! Media as fluid flows, here called currents. A current goes where a packet with the same header would, because at
//! each site it follows the forwarding state of the real gateway.

use std::collections::BTreeMap;

use relay::{BUSY_EVERY, Forwarding, Offload};
use routing::{Gateways, Offered};
use scenario::Scenario;
use serde::{Deserialize, Serialize};
use wire::{Directory, Header, Instant, Path, Rate, SiteId, Span};

use super::{Ground, Word, prices};

/// Gateways are polled for this long after any sign of trouble on their link.
const WATCH: Span = Span::from_secs(1);

/// A queue this long is such a sign. No gateway acts on less.
const BACKLOG: Span = Span::from_millis(1);

/// Best-effort packets may fill a link this far, as gateways allow.
const SPARE_FILL: f64 = 0.97;

/// The least share of a gateway's rate that is left for measured calls, so that their key frames meet no queue.
const LEAST_LEFT: f64 = 0.05;

/// A class of packets that are always forwarded alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Current {
    pub path: Path,
    pub backup: Option<Path>,
    pub hash_bucket: u8,
    pub spare: bool,
    pub detours: u8,
}

/// One gateway's part of a link. Rates here are in kbit/s, and signed, since they are sums of changes.
#[derive(Clone, Copy)]
pub(super) struct Strand {
    pub gateway: u8,
    forwarding: Forwarding,
    /// What has bandwidth reserved, and what is best effort.
    offered: [i64; 2],
    /// What has bandwidth reserved and is meant for it, whether or not that is then sent round, by band of hash
    /// buckets.
    meant: [i64; routing::BANDS],
    sent: Rate,
}

/// One link out of the site.
pub(super) struct Channel {
    pub gateways: Gateways,
    pub strands: Vec<Strand>,
    delay: Span,
    capacity: Rate,
    /// What is meant for it. Detours are not kept, since they follow from these.
    currents: BTreeMap<Current, i64>,
    /// The ways round it that are in use, by destination and variant.
    ways: BTreeMap<(SiteId, u8), Option<Path>>,
    /// What callers with no relay at their own site send over it.
    direct: i64,
    /// What comes in by the same gateways.
    inbound: i64,
    watched_until: Instant,
    has_changed: bool,
}

/// All the rates at one site.
pub struct Currents {
    pub(super) channels: Vec<Channel>,
    /// By relay: what it sends as an edge, and the microseconds of processor time that this takes in each second.
    edges: Vec<(i64, i64)>,
    /// By relay: the processor time that all its rates took in each second, at the last tally.
    media: Vec<Span>,
    /// What the sites beyond have yet to be told.
    ripples: BTreeMap<(SiteId, Current), i64>,
    watched: Vec<SiteId>,
    changed: Vec<SiteId>,
    sample_share: f64,
    /// The share that is measured of the calls that the latest fault hits, which are the ones replayed.
    pub share_of_hit: f64,
}

impl Channel {
    fn is_troubled(&self) -> bool {
        self.strands.iter().any(|strand| strand.forwarding != Forwarding::CLEAR)
    }
}

impl Currents {
    pub(super) fn new(scenario: &Scenario, site: SiteId, directory: &Directory, sample_share: f64) -> Self {
        let channel = |far| Channel {
            gateways: if far == site { Gateways::default() } else { Gateways::of(directory, site, far) },
            strands: Vec::new(),
            delay: scenario.world.link(site, far).delay,
            capacity: directory.capacity(site, far),
            currents: BTreeMap::new(),
            ways: BTreeMap::new(),
            direct: 0,
            inbound: 0,
            watched_until: Instant(0),
            has_changed: false,
        };
        Self {
            channels: scenario.world.ids().map(channel).collect(),
            edges: vec![(0, 0); scenario.world.site(site).relays.into()],
            media: vec![Span::ZERO; scenario.world.site(site).relays.into()],
            ripples: BTreeMap::new(),
            watched: Vec::new(),
            changed: Vec::new(),
            sample_share,
            share_of_hit: sample_share,
        }
    }

    /// One way to another site.
    pub(super) fn delay_to(&self, site: SiteId) -> Span {
        self.channels[site.index()].delay
    }

    /// Adds to what an edge sends, and to the processor time that it takes in each second.
    pub(super) fn load_edge(&mut self, edge: u8, kbps: i64, micros: i64) {
        let load = &mut self.edges[usize::from(edge)];
        *load = (load.0 + kbps, load.1 + micros);
    }

    /// Adds to what passes, both ways and by no gateway, between this site and callers at `home`.
    pub(super) fn load_visitor(&mut self, site: SiteId, home: SiteId, kbps: i64) {
        self.channels[home.index()].direct += kbps;
        self.mark(home);
        let path = Path::new([home, site]).expect("two sites fit");
        let back = Current { path, backup: None, hash_bucket: 0, spare: false, detours: DIRECT };
        *self.ripples.entry((home, back)).or_default() += kbps;
    }

    /// Adds to a current that starts here, or takes from it.
    pub(super) fn pour(&mut self, ground: &mut Ground, current: Current, kbps: i64) {
        let Some(next) = current.path.sites().get(1).filter(|_| kbps != 0) else { return };
        let currents = &mut self.channels[next.index()].currents;
        let total = currents.entry(current).or_default();
        *total += kbps;
        if *total == 0 {
            currents.remove(&current);
        }
        self.steer(ground, current, kbps);
    }

    pub(super) fn receive(&mut self, ground: &mut Ground, from: SiteId, ripples: &[(Current, i64)]) {
        for &(current, kbps) in ripples {
            if current.detours == DIRECT {
                self.channels[from.index()].direct += kbps;
                self.mark(from);
            } else {
                self.channels[from.index()].inbound += kbps;
                self.pour(ground, current, kbps);
            }
        }
    }

    /// One of the site's relays has noticed something, which may bear on the links that it serves.
    pub fn watch_gateway(&mut self, now: Instant, gateway: u8) {
        for far in self.sites() {
            if self.channels[far.index()].strands.iter().any(|strand| strand.gateway == gateway) {
                self.watch(now, far);
            }
        }
    }

    /// Moves each link's rate to the first of its gateways that are `serving`.
    pub(super) fn choose_gateways(&mut self, ground: &mut Ground, serving: &[bool]) {
        let strand = |gateway| Strand {
            gateway,
            forwarding: Forwarding::CLEAR,
            offered: [0; 2],
            meant: Default::default(),
            sent: Rate::ZERO,
        };
        let mut changes = Vec::new();
        for (far, Channel { gateways, strands, .. }) in self.sites().zip(&self.channels) {
            let ranked = gateways.ranked.iter().map(|relay| relay.index);
            let chosen = ranked.filter(|&index| serving[usize::from(index)]).take(gateways.width);
            if !chosen.clone().eq(strands.iter().map(|strand| strand.gateway)) {
                changes.push((far, chosen.map(strand).collect()));
            }
        }
        changes.iter().for_each(|&(far, _)| self.watch(ground.now, far));
        self.rearrange(ground, changes);
    }

    /// Follows the gateways of the links that are in trouble, and passes on every change of rate.
    /// Links that carry nothing are looked at only if it is to be `thorough`.
    pub(super) fn follow(&mut self, ground: &mut Ground, thorough: bool) {
        let mut changes = Vec::new();
        for &far in &self.watched {
            let channel = &mut self.channels[far.index()];
            if channel.currents.is_empty() && !thorough {
                continue;
            }
            let mut forwardings = Vec::with_capacity(channel.strands.len());
            for strand in &channel.strands {
                let relay = ground.machines[usize::from(strand.gateway)].running(ground.now);
                forwardings.push(relay.map_or(strand.forwarding, |(relay, now)| relay.forwarding(now, far)));
            }
            if !channel.strands.iter().map(|strand| &strand.forwarding).eq(&forwardings) {
                // A gateway that begins to doubt its link sends again all that has not been acknowledged.
                for (strand, _) in channel
                    .strands
                    .iter()
                    .zip(&forwardings)
                    .filter(|(old, new)| new.round && !old.forwarding.round)
                {
                    let unanswered = channel.delay * 2 + prices::UNNOTICED;
                    let work = prices::of_replay(prices::in_transit(strand.offered[0]), unanswered);
                    ground.machines[usize::from(strand.gateway)].work(ground.now, work);
                }
                let strand = |(old, forwarding): (&Strand, _)| Strand {
                    forwarding,
                    offered: [0; 2],
                    meant: Default::default(),
                    ..*old
                };
                changes.push((far, channel.strands.iter().zip(forwardings).map(strand).collect()));
                channel.watched_until = ground.now + WATCH;
            }
        }
        self.rearrange(ground, changes);
        self.watched.retain(|far| {
            let channel = &self.channels[far.index()];
            ground.now < channel.watched_until || channel.is_troubled()
        });
        while let Some(far) = self.changed.pop() {
            self.fill_link(ground, far);
        }
        let mut ripples =
            std::mem::take(&mut self.ripples).into_iter().filter(|&(_, kbps)| kbps != 0).peekable();
        while let Some(&((site, _), _)) = ripples.peek() {
            let for_site = std::iter::from_fn(|| ripples.next_if(|((to, _), _)| *to == site));
            let word = Word::Ripples(for_site.map(|((_, current), kbps)| (current, kbps)).collect());
            ground.tell(site, self.delay_to(site), &word);
        }
    }

    /// Brings the relays' own queues up to date, and has the network count what has passed.
    pub(super) fn tally(&mut self, ground: &mut Ground) {
        let mut ports: Vec<_> = self.edges.iter().map(|&(kbps, _)| rate(kbps)).collect();
        let from_callers = ports.iter().copied().sum::<Rate>() / 2;
        // Where all relays are gateways, no packet takes a hop inside the site.
        let mut links = self.channels.iter().filter(|channel| !channel.gateways.ranked.is_empty());
        let has_inner_hop = !links.all(|channel| channel.gateways.whole_site);
        if !has_inner_hop {
            ports.iter_mut().for_each(|port| *port = *port / 2);
        }
        for channel in &self.channels {
            let inbound = if has_inner_hop { rate(channel.inbound) } else { Rate::ZERO };
            let passed_on = inbound / channel.strands.len().max(1) as u64;
            channel.strands.iter().for_each(|it| ports[usize::from(it.gateway)] += it.sent + passed_on);
        }
        ground.net.tally(ground.now, &ports, from_callers);
        self.charge(ground, &ports);
        for far in self.sites().filter(|&far| ground.net.backlog(ground.now, far) >= BACKLOG) {
            self.watch(ground.now, far);
        }
    }

    /// Takes the processor time of each relay, which sends what its `ports` say. What it sends beyond its own callers'
    /// media is transit. A rise is charged with a replay, whether or not a failure caused it.
    fn charge(&mut self, ground: &mut Ground, ports: &[Rate]) {
        let is_time_to_tell = ground.now.0.is_multiple_of(BUSY_EVERY.0);
        for (index, machine) in ground.machines.iter_mut().enumerate() {
            let (own_kbps, own_micros) = self.edges[index];
            let media =
                Span(own_micros as u64) + prices::in_transit((ports[index].0 / 1_000) as i64 - own_kbps);
            let rise = media - std::mem::replace(&mut self.media[index], media);
            machine.set_media(ground.now, media, is_time_to_tell);
            machine.work(ground.now, prices::of_replay(rise, prices::REPLAYED));
        }
    }

    fn sites(&self) -> impl Iterator<Item = SiteId> + use<> {
        (0..=u8::MAX).map(SiteId).take(self.channels.len())
    }

    fn watch(&mut self, now: Instant, far: SiteId) {
        self.channels[far.index()].watched_until = now + WATCH;
        if !self.watched.contains(&far) {
            self.watched.push(far);
        }
    }

    fn mark(&mut self, far: SiteId) {
        if !std::mem::replace(&mut self.channels[far.index()].has_changed, true) {
            self.changed.push(far);
        }
    }

    /// Gives some links new strands. Every current that could reach them is removed, and routed again.
    fn rearrange(&mut self, ground: &mut Ground, changes: Vec<(SiteId, Vec<Strand>)>) {
        if changes.is_empty() {
            return;
        }
        let is_affected = |(far, channel): &(SiteId, &Channel)| {
            channel.is_troubled() || changes.iter().any(|(changed, _)| changed == far)
        };
        let affected = self.sites().zip(&self.channels).filter(is_affected);
        let currents: Vec<_> = affected.flat_map(|(_, channel)| channel.currents.clone()).collect();
        currents.iter().for_each(|&(current, kbps)| self.steer(ground, current, -kbps));
        for (far, strands) in changes {
            let channel = &mut self.channels[far.index()];
            for old in std::mem::replace(&mut channel.strands, strands) {
                if let Some((relay, _)) = ground.machines[usize::from(old.gateway)].running(ground.now) {
                    relay.note_offloaded(far, None);
                }
            }
            channel.ways.clear();
            self.mark(far);
        }
        currents.iter().for_each(|&(current, kbps)| self.steer(ground, current, kbps));
    }

    /// Adds a rate to the next link of its path, or to a detour, or splits it between both.
    fn steer(&mut self, ground: &mut Ground, current: Current, kbps: i64) {
        let Some(&next) = current.path.sites().get(1) else { return };
        let strands = &self.channels[next.index()].strands;
        let Some(place) = usize::from(current.hash_bucket).checked_rem(strands.len()) else { return };
        let Strand { gateway, forwarding, .. } = strands[place];
        if !current.spare {
            self.channels[next.index()].strands[place].meant[Offered::band(current.hash_bucket)] += kbps;
            self.mark(next);
        }
        let is_shed = current.hash_bucket < forwarding.shed;
        let may_go_round = (is_shed || forwarding.round) && current.detours < Header::MAX_DETOURS;
        let detour = may_go_round.then(|| self.detour(ground, gateway, next, current)).flatten();
        if let Some(detour) = detour {
            self.steer(ground, detour, kbps);
        }
        if detour.is_none() || (forwarding.across && !is_shed) {
            self.channels[next.index()].strands[place].offered[usize::from(current.spare)] += kbps;
            self.mark(next);
            let onward = Current { path: current.path.rest(), backup: None, ..current };
            *self.ripples.entry((next, onward)).or_default() += kbps;
        }
    }

    fn detour(
        &mut self,
        ground: &mut Ground,
        gateway: u8,
        next: SiteId,
        current: Current,
    ) -> Option<Current> {
        let diverted = Current { backup: None, detours: current.detours + 1, ..current };
        if let Some(path) = current.backup {
            return Some(Current { path, ..diverted });
        }
        let (to, variant) = (*current.path.sites().last()?, current.hash_bucket / 7 % 2);
        let ask = || {
            ground.machines[usize::from(gateway)].running(ground.now)?.0.way_round(next, to, variant.into())
        };
        let path = (*self.channels[next.index()].ways.entry((to, variant)).or_insert_with(ask))?;
        Some(Current { path, spare: true, ..diverted })
    }

    /// Puts a link's rate in its queue, and tells its gateways.
    fn fill_link(&mut self, ground: &mut Ground, far: SiteId) {
        let channel = &mut self.channels[far.index()];
        channel.has_changed = false;
        let even = channel.capacity / channel.strands.len().max(1) as u64;
        for strand in &mut channel.strands {
            let [reserved, spare] = strand.offered.map(rate);
            let (share, pads) = strand.forwarding.limit.unwrap_or((even.scaled(SPARE_FILL), false));
            let left = (share - reserved).scaled(1.0 - self.sample_share);
            strand.sent = reserved + if pads { left } else { spare.min(left) };
            // Where capacity is scarce, the sample's replays must not have what all calls would compete for.
            let is_scarce = (reserved + spare) * 2 > share;
            let share_left = if is_scarce { (2.0 * self.share_of_hit).clamp(LEAST_LEFT, 1.0) } else { 0.5 };
            // Audio and video are not told apart, which is right for a link that has a way round.
            let offered =
                Offered { video: strand.meant.map(|kbps| kbps.max(0) as u32), ..Offered::default() };
            let offload = (strand.sent + offered.total() > Rate::ZERO).then_some(Offload {
                offered,
                sent: strand.sent,
                share_left,
            });
            if let Some((relay, _)) = ground.machines[usize::from(strand.gateway)].running(ground.now) {
                relay.note_offloaded(far, offload);
            }
        }
        let sent = channel.strands.iter().map(|strand| strand.sent).sum::<Rate>() + rate(channel.direct);
        ground.net.set_stream(ground.now, far, sent);
    }
}

/// In place of a count of detours, it marks what a caller itself sends to another site.
const DIRECT: u8 = u8::MAX;

fn rate(kbps: i64) -> Rate {
    Rate::from_kbps(kbps.max(0) as u64)
}
