//! The test rig: servers under load, and one measurement of them.

use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use wire::{Instant, LIFETIME, RelayId, SiteId, Span};

use crate::fleet::Fleet;
use crate::load::{Crew, Load};
use crate::network::{LastMile, Network, Wiring};
use crate::process::Process;
use crate::transit::{MIDDLE, Neighbours};
use crate::{Media, Tally, callers, coturn, now, sidecar, sleep_until, turn_clients};

/// Stand-ins at each side of a transit relay. Together they can outrun it, since each does a third of its work.
const NEIGHBOURS: u8 = 3;

/// How long calls may take to come up, and how long they then run before they are measured.
const PLACING_LIMIT: Span = Span::from_secs(20);
const SETTLING: Span = Span::from_millis(600);

/// The calls that join in a tenth of a second, for each lane of an edge. Their handshakes take about a fifth of its core.
/// All at once they would overload it, since it refuses no calls here, and the climb would end far below the limit.
const JOINING: (usize, Span) = (20, Span::from_millis(100));

/// A load counts as carried if the loss is under this share and 99% of the delays are under the limit below. Without
/// the delay limit, a queue that is still growing would pass.
const MOST_LOSS: f64 = 0.001;
const LONGEST_DELAY: Span = Span::from_millis(50);

/// For how long after a fault its losses are counted.
const AFTER_FAULT: Span = Span::from_secs(3);

/// A reading counts only if the generator sent this share of the calls' packets. Video's vary a little by chance.
const LEAST_SENT: f64 = 0.99;

/// Where and with what a rig runs.
#[derive(Clone, Debug)]
pub struct Testbed {
    /// The `meshline` whose relay is measured.
    pub program: PathBuf,
    /// How the servers are connected.
    pub wiring: Wiring,
    /// How parties reach edges. Those of coturn and of a sidecar always have plain UDP.
    pub last_mile: LastMile,
    /// Each lane of a server gets one of these, and the parties get the rest.
    pub cores: Vec<usize>,
}

/// How parties reach Meshline's edges.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    /// With the client library.
    Library,
    /// As stock WebRTC clients, for which the edge is the far end of ICE.
    Ice,
    /// As clients of the relays' TURN servers.
    Turn,
}

/// What is measured.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// One relay with so many lanes, between others.
    Transit(u8),
    /// Relays at sites of their own. Each call has its edges at two of them.
    Edges(Access, Spread),
    /// One relay with so many lanes, the edge of both parties of every call.
    LoneEdge(u8),
    /// So many coturn servers. Each call has its allocations at two of them.
    Coturn(u8),
    /// One sidecar, which has one party of every call. The relays between the parties are not measured.
    Sidecar,
}

/// How many edges there are, and how many lanes each has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Spread {
    /// With two, one trunk has all the calls. With more, each trunk has few, and its datagrams are less full.
    pub servers: u8,
    /// Each has a core.
    pub lanes: u8,
}

impl Spread {
    /// Two edges with so many `lanes`.
    pub fn pair(lanes: u8) -> Self {
        Self { servers: 2, lanes }
    }
}

impl Role {
    /// How many servers are measured.
    pub fn servers(self) -> u8 {
        match self {
            Self::Edges(_, Spread { servers, .. }) | Self::Coturn(servers) => servers,
            Self::Transit(_) | Self::LoneEdge(_) | Self::Sidecar => 1,
        }
    }

    /// The cores that each server is meant to fill.
    pub fn threads(self) -> u8 {
        match self {
            Self::Transit(lanes) | Self::Edges(_, Spread { lanes, .. }) | Self::LoneEdge(lanes) => lanes,
            Self::Coturn(_) | Self::Sidecar => 1,
        }
    }
}

/// How the servers did at one load.
#[derive(Clone, Debug)]
pub struct Reading {
    /// The calls that were placed.
    pub calls: usize,
    /// What became of their packets.
    pub tally: Tally,
    /// Packets delivered each second.
    pub rate: f64,
    /// The share of the calls' packets that the generator sent.
    pub offered: f64,
    /// The cores that a server used, on average.
    pub cores: f64,
    /// The most memory that any server has had, in bytes.
    pub memory: u64,
    servers: usize,
}

impl Reading {
    fn new(calls: usize, tally: Tally, span: Span, cpu: Duration, servers: usize, memory: u64) -> Self {
        let seconds = Duration::from(span).as_secs_f64();
        let (rate, cores) = (tally.heard as f64 / seconds, cpu.as_secs_f64() / seconds / servers as f64);
        let offered = tally.sent as f64 / seconds / tally.nominal_rate;
        Self { calls, tally, rate, offered, cores, memory, servers }
    }

    /// Whether the servers, and the generator, kept up.
    pub fn is_carried(&self) -> bool {
        self.tally.loss() < MOST_LOSS
            && self.tally.delay(0.99) < LONGEST_DELAY
            && !self.generator_fell_behind()
    }

    /// Whether the generator sent too little, or too late. The reading then says nothing of the servers' limit.
    pub fn generator_fell_behind(&self) -> bool {
        self.offered < LEAST_SENT || self.tally.lag >= LONGEST_DELAY
    }

    /// The share of the calls' packets that did not arrive, with those that a generator that fell behind left out.
    pub fn missing(&self) -> f64 {
        if self.offered < LEAST_SENT { 1.0 - self.rate / self.tally.nominal_rate } else { self.tally.loss() }
    }

    /// The processor time of all servers together for each packet that was delivered, in nanoseconds.
    pub fn ns_per_packet(&self) -> f64 {
        self.cores * self.servers as f64 * 1e9 / self.rate
    }

    /// Whole calls for each core, counting the cores of all servers, and only the packets that were delivered.
    pub fn calls_per_core(&self) -> f64 {
        self.calls as f64 * self.rate / self.tally.nominal_rate / (self.cores * self.servers as f64)
    }
}

/// Servers, and the load on them. Dropping it stops both.
pub struct Rig {
    load: Load,
    servers: Vec<Process>,
    /// Those that are not measured.
    others: Vec<Process>,
    calls: usize,
    /// How many calls join at once.
    wave: usize,
    /// Its files must outlast the relays that read them.
    _fleet: Option<Fleet>,
    _network: Network,
}

impl Testbed {
    /// A network with a server for every relay of a fleet that has so many `relays` at each site.
    pub(crate) fn fleet(&self, relays: &[u8], lanes: u8) -> Result<(Network, Fleet)> {
        let mut network = Network::new(self.wiring, &self.cores, relays.iter().sum::<u8>().into(), lanes)?;
        let mut fleet = Fleet::new(relays, lanes, |number| network.server_ip(number))?;
        (network.last_mile, fleet.serves_tcp) = (self.last_mile, self.last_mile.has_connections());
        Ok((network, fleet))
    }
}

impl Rig {
    /// Starts the servers for `role`, with no calls yet.
    pub fn start(bed: &Testbed, role: Role, media: Media) -> Result<Self> {
        match role {
            Role::Transit(lanes) => Self::of_transit(bed, lanes, media),
            Role::Edges(access, Spread { servers, lanes }) => {
                let (network, mut fleet) = bed.fleet(&vec![1; servers.into()], lanes)?;
                fleet.serves_turn = access == Access::Turn;
                let all = (network, fleet);
                match access {
                    Access::Library => Self::of(bed, all, media, callers::crew),
                    Access::Ice => Self::of(bed, all, media, callers::webrtc_crew),
                    Access::Turn => Self::of(bed, all, media, |network, _| turn_clients::crew(network)),
                }
            }
            Role::LoneEdge(lanes) => Self::of(bed, bed.fleet(&[1], lanes)?, media, callers::crew),
            Role::Sidecar => Self::of_sidecar(bed, media),
            Role::Coturn(count) => {
                let network = Network::new(bed.wiring, &bed.cores, count.into(), 1)?;
                let start = |it| coturn::start(network.host(it)?, turn_clients::address(&network, it));
                let servers = (0..count).map(start).collect::<Result<_>>()?;
                let load =
                    Load::start(&network, media, network.party_threads(), |_| turn_clients::crew(&network))?;
                Ok(Self::new(load, servers, None, network))
            }
        }
    }

    fn new(load: Load, servers: Vec<Process>, fleet: Option<Fleet>, network: Network) -> Self {
        let lanes = fleet.as_ref().map_or(1, |it| it.directory.lanes(RelayId { site: SiteId(0), index: 0 }));
        Self {
            load,
            wave: JOINING.0 * servers.len().div_ceil(2) * usize::from(lanes),
            servers,
            others: Vec::new(),
            calls: 0,
            _fleet: fleet,
            _network: network,
        }
    }

    /// The middle site carries nothing. With it, and enough cores, a credential has all its seven candidates.
    fn of_sidecar(bed: &Testbed, media: Media) -> Result<Self> {
        let at_home = (bed.cores.len() / 4).clamp(1, 5) as u8;
        let sites = [at_home, at_home.div_ceil(3), at_home];
        let relays = sites.iter().sum();
        let network = Network::new(bed.wiring, &bed.cores, usize::from(relays) + 1, 1)?;
        let fleet = Fleet::new(&sites, 1, |number| network.server_ip(number))?;
        let (others, dir) = (fleet.start_all(&bed.program, &network)?, fleet.folder.path());
        let servers = vec![sidecar::start(&bed.program, &network, relays, dir)?];
        let crew = |_| sidecar::crew(&network, &fleet, dir);
        let load = Load::start(&network, media, network.party_threads(), crew)?;
        Ok(Self { others, ..Self::new(load, servers, Some(fleet), network) })
    }

    fn of_transit(bed: &Testbed, lanes: u8, media: Media) -> Result<Self> {
        let network = Network::new(bed.wiring, &bed.cores, 1, lanes)?;
        let ip =
            |number| if number == NEIGHBOURS { network.server_ip(0) } else { network.stand_in_ip(number) };
        let fleet = Fleet::new(&[NEIGHBOURS, 1, NEIGHBOURS], lanes, ip)?;
        let places = (0..NEIGHBOURS).flat_map(|index| wire::Lane::all(lanes).map(move |lane| (index, lane)));
        let places: Vec<_> = places.collect();
        let load = Load::start(&network, media, places.len(), |at| {
            Neighbours::new(&fleet, places[at].0, places[at].1)
        })?;
        let servers = vec![fleet.start(&bed.program, network.host(0)?, MIDDLE)?];
        Ok(Self { wave: usize::MAX, ..Self::new(load, servers, Some(fleet), network) })
    }

    /// Starts all of a fleet's relays, and a `crew` on each of the parties' threads.
    pub(crate) fn of<C: Crew>(
        bed: &Testbed,
        (network, fleet): (Network, Fleet),
        media: Media,
        crew: fn(&Network, &Fleet) -> Result<C>,
    ) -> Result<Self> {
        let servers = fleet.start_all(&bed.program, &network)?;
        let load = Load::start(&network, media, network.party_threads(), |_| crew(&network, &fleet))?;
        Ok(Self::new(load, servers, Some(fleet), network))
    }

    /// Adds calls until there are so many, and lets them settle. Any that are not up by then show as loss.
    pub fn grow(&mut self, calls: usize) -> Result<()> {
        while self.calls < calls {
            self.calls = calls.min(self.calls.saturating_add(self.wave));
            self.load.grow(self.calls);
            sleep_until(now() + JOINING.1);
        }
        await_calls(&mut self.load, calls, now() + PLACING_LIMIT)?;
        self.servers.iter().try_for_each(Process::pin_lanes)?;
        sleep_until(now() + SETTLING);
        Ok(())
    }

    /// Measures for `span`.
    pub fn read(&mut self, span: Span) -> Result<Reading> {
        self.read_during(|| {
            sleep_until(now() + span);
            Ok(())
        })
    }

    /// Kills the server and starts it again. Returns how much of each stream was lost, on average.
    pub fn restart_server(&mut self) -> Result<Span> {
        self.loss_after(|rig| rig.servers[0].restart())
    }

    /// The same for the death of a relay at the site of a sidecar.
    pub fn kill_edge(&mut self) -> Result<Span> {
        self.loss_after(|rig| rig.others.pop().map(drop).context("this rig has no such relay"))
    }

    fn loss_after(&mut self, fault: impl FnOnce(&mut Self) -> Result<()>) -> Result<Span> {
        let start = now() + LONGEST_DELAY;
        self.load.watch(start..start + AFTER_FAULT);
        sleep_until(start + LONGEST_DELAY);
        fault(self)?;
        sleep_until(start + AFTER_FAULT + LIFETIME);
        Ok(Span::from_millis_f64(self.take_tally()?.loss() * AFTER_FAULT.as_millis_f64()))
    }

    fn take_tally(&mut self) -> Result<Tally> {
        let tally = self.load.take_tally()?;
        anyhow::ensure!(tally.wrong == 0, "{} packets were damaged, repeated or misdelivered", tally.wrong);
        Ok(tally)
    }

    /// Measures for as long as `event` takes.
    pub(crate) fn read_during(&mut self, event: impl FnOnce() -> Result<()>) -> Result<Reading> {
        // The window's ends lie a little ahead, so that every crew knows of them in time.
        let start = now() + LONGEST_DELAY;
        self.watch(start..Instant::NEVER);
        let before = self.cpu_at(start)?;
        event()?;
        let end = now() + LONGEST_DELAY;
        self.watch(start..end);
        self.reading(start..end, self.cpu_at(end)? - before)
    }

    /// Tallies the packets that are sent in `window`.
    pub(crate) fn watch(&self, window: Range<Instant>) {
        self.load.watch(window);
    }

    /// The reading for a `window` that was [watched](Self::watch), in which the servers used this much `cpu`.
    pub(crate) fn reading(&mut self, window: Range<Instant>, cpu: Duration) -> Result<Reading> {
        sleep_until(window.end + LIFETIME);
        let (tally, span) = (self.take_tally()?, window.end - window.start);
        let memory =
            self.servers().try_fold(0, |most, server| server.peak_memory().map(|own| own.max(most)))?;
        Ok(Reading::new(self.calls, tally, span, cpu, self.servers.len(), memory))
    }

    pub(crate) fn cpu_at(&self, then: Instant) -> Result<Duration> {
        sleep_until(then);
        self.servers().map(Process::cpu).sum()
    }

    pub(crate) fn servers(&self) -> impl Iterator<Item = &Process> {
        self.servers.iter()
    }
}

/// Waits until so many `calls` are up, but not past `limit`. Says how many are.
pub(crate) fn await_calls(load: &mut Load, calls: usize, limit: Instant) -> Result<usize> {
    loop {
        let up = load.calls_up()?;
        if up >= calls || now() >= limit {
            return Ok(up);
        }
        std::thread::sleep(Duration::from_millis(50));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::talk::Talk;

    /// A reading of 300 calls through two perfect servers of half a core, by a generator that runs every so often.
    fn reading(media: Media, every: Span) -> Reading {
        let (start, span) = (Instant(1_000_000), Span::from_secs(2));
        let (mut talk, mut said) = (Talk::new(start, 7), Vec::new());
        (0..300).for_each(|call| talk.begin(start, call, media.of_call(call)));
        talk.window = start + span..start + span * 2;
        for now in (0..span.0 * 2 / every.0).map(|round| start + every * round) {
            talk.speak(now, |voice, it| said.push((voice, it.bytes.to_vec())));
            said.drain(..).for_each(|(voice, packet)| talk.hear(now, voice ^ 1, &packet));
        }
        Reading::new(300, talk.take_tally(), span, span.into(), 2, 0)
    }

    #[test]
    fn calls_count_only_by_the_packets_that_were_delivered() {
        for media in [Media::Audio, Media::Mixed, Media::Video] {
            let punctual = reading(media, Span(200));
            assert!(punctual.is_carried() && (punctual.calls_per_core() - 300.0).abs() < 2.0, "{punctual:?}");
        }
        // It leaves out every other packet, loses none of those that it sends, and is never 50 ms late.
        let slow = reading(Media::Audio, Span::from_millis(40));
        assert!(slow.tally.loss() == 0.0 && slow.tally.lag < LONGEST_DELAY);
        assert!(!slow.is_carried() && (slow.calls_per_core() - 150.0).abs() < 2.0, "{slow:?}");
    }
}
