//! The test rig: servers under load, and one measurement of them.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use wire::{Instant, LIFETIME, Span};

use crate::fleet::{self, Fleet, TURN_PORT};
use crate::load::{Crew, Load};
use crate::process::Process;
use crate::transit::{MIDDLE, Neighbours};
use crate::{Media, Tally, callers, coturn, now, sleep_until, turn_clients};

/// Stand-ins at each side of a transit relay. Together they can outrun it, since each does a third of its work.
const NEIGHBOURS: u8 = 3;

/// How long calls may take to come up, and how long they then run before they are measured.
const PLACING_LIMIT: Span = Span::from_secs(20);
const SETTLING: Span = Span::from_millis(600);

/// A load counts as carried if the loss is under this share and 99% of the delays are under the limit below. Without
/// the delay limit, a queue that is still growing would pass.
const MOST_LOSS: f64 = 0.001;
const LONGEST_DELAY: Span = Span::from_millis(50);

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
    /// Two relays with so many lanes, each the edge of one party of every call and the standby of the other.
    Edges(Access, u8),
    /// One relay with so many lanes, the edge of both parties of every call.
    LoneEdge(u8),
    /// Two coturn servers, each with the allocation of one party of every call.
    Coturn,
}

impl Role {
    /// The cores that each server is meant to fill.
    pub fn threads(self) -> u8 {
        match self {
            Self::Transit(lanes) | Self::Edges(_, lanes) | Self::LoneEdge(lanes) => lanes,
            Self::Coturn => 1,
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
    /// Packets delivered each second. Each passed through every server.
    pub rate: f64,
    /// The cores that a server used, on average.
    pub cores: f64,
    /// The most memory that any server has had, in bytes.
    pub memory: u64,
    servers: usize,
}

impl Reading {
    /// Whether the servers, and the generator, kept up.
    pub fn is_carried(&self) -> bool {
        self.tally.loss() < MOST_LOSS && self.tally.delay(0.99).max(self.tally.lag) < LONGEST_DELAY
    }

    /// Packets forwarded for each second of a server's processor time.
    pub fn per_cpu_second(&self) -> f64 {
        self.rate / self.cores
    }

    /// Calls for each core, counting every server that they touch.
    pub fn calls_per_core(&self) -> f64 {
        self.calls as f64 / (self.cores * self.servers as f64)
    }
}

/// Servers, and the load on them. Dropping it stops both.
pub struct Rig {
    load: Load,
    servers: Vec<Process>,
    calls: usize,
    /// Its files must outlast the relays that read them.
    _fleet: Option<Fleet>,
}

/// The threads that parties run on. The other half of the machine is left for what is measured.
pub(crate) fn phone_threads() -> usize {
    std::thread::available_parallelism().map_or(1, |cores| cores.get().div_ceil(2))
}

impl Rig {
    /// Starts the servers for `role`, with no calls yet. `program` is the `meshline` to measure.
    pub fn start(program: &Path, role: Role, media: Media) -> Result<Self> {
        daemon::udp::open_more_files()?;
        match role {
            Role::Transit(lanes) => {
                let fleet = Fleet::new(&[NEIGHBOURS, 1, NEIGHBOURS], lanes)?;
                let places =
                    (0..NEIGHBOURS).flat_map(|index| wire::Lane::all(lanes).map(move |lane| (index, lane)));
                let crews = places.map(|(index, lane)| Neighbours::new(&fleet, index, lane));
                let load = Load::start(media, crews.collect::<Result<_>>()?)?;
                Ok(Self { load, servers: vec![fleet.start(program, MIDDLE)?], calls: 0, _fleet: Some(fleet) })
            }
            Role::Edges(access, lanes) => {
                let mut fleet = Fleet::new(&[1, 1], lanes)?;
                fleet.serves_turn = access == Access::Turn;
                let ends: Vec<_> = fleet.directory.relays().map(|relay| fleet.turn_address(relay)).collect();
                let threads = phone_threads();
                match access {
                    Access::Library => Self::of_edges(program, fleet, media, threads, 1),
                    Access::Ice => {
                        Self::of(program, fleet, media, threads, |it| callers::webrtc_crew(it, media))
                    }
                    Access::Turn => {
                        Self::of(program, fleet, media, threads, |_| turn_clients::crew([ends[0], ends[1]]))
                    }
                }
            }
            Role::LoneEdge(lanes) => {
                Self::of_edges(program, Fleet::new(&[1], lanes)?, media, phone_threads(), 1)
            }
            Role::Coturn => {
                let addresses = [0, 1].map(fleet::addresses()).map(|ip| (ip, TURN_PORT).into());
                let servers = addresses.into_iter().map(coturn::start).collect::<Result<_>>()?;
                let crews =
                    (0..phone_threads()).map(|_| turn_clients::crew(addresses)).collect::<Result<_>>()?;
                Ok(Self { load: Load::start(media, crews)?, servers, calls: 0, _fleet: None })
            }
        }
    }

    /// Starts all of a fleet's relays, for the library's callers.
    pub(crate) fn of_edges(
        program: &Path,
        fleet: Fleet,
        media: Media,
        threads: usize,
        per_socket: usize,
    ) -> Result<Self> {
        Self::of(program, fleet, media, threads, |fleet| callers::crew(fleet, media, per_socket))
    }

    fn of<C: Crew>(
        program: &Path,
        fleet: Fleet,
        media: Media,
        threads: usize,
        crew: impl Fn(&Fleet) -> Result<C>,
    ) -> Result<Self> {
        let servers = fleet.start_all(program)?;
        let crews = (0..threads).map(|_| crew(&fleet)).collect::<Result<_>>()?;
        Ok(Self { load: Load::start(media, crews)?, servers, calls: 0, _fleet: Some(fleet) })
    }

    /// Adds calls until there are so many, and lets them settle. Any that are not up by then show as loss.
    pub fn grow(&mut self, calls: usize) -> Result<()> {
        self.calls = calls;
        self.load.grow(calls);
        await_calls(&mut self.load, calls, now() + PLACING_LIMIT)?;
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

    /// Measures for as long as `event` takes.
    pub(crate) fn read_during(&mut self, event: impl FnOnce() -> Result<()>) -> Result<Reading> {
        // The window's ends lie a little ahead, so that every crew knows of them in time.
        let start = now() + LONGEST_DELAY;
        self.load.watch(start..Instant::NEVER);
        let before = self.cpu_at(start)?;
        event()?;
        let end = now() + LONGEST_DELAY;
        self.load.watch(start..end);
        let cpu = self.cpu_at(end)? - before;
        sleep_until(end + LIFETIME);

        let (tally, servers) = (self.load.take_tally()?, self.servers.len());
        let seconds = Duration::from(end - start).as_secs_f64();
        let (rate, cores) = (tally.heard as f64 / seconds, cpu.as_secs_f64() / seconds / servers as f64);
        let memory =
            self.servers.iter().try_fold(0, |most, server| server.peak_memory().map(|own| own.max(most)))?;
        anyhow::ensure!(tally.wrong == 0, "{} packets were damaged, repeated or misdelivered", tally.wrong);
        Ok(Reading { calls: self.calls, tally, rate, cores, memory, servers })
    }

    fn cpu_at(&self, then: Instant) -> Result<Duration> {
        sleep_until(then);
        self.servers.iter().map(Process::cpu).sum()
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
