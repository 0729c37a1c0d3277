//! A scenario's calls on a real fleet, placed from any number of hosts.
//!
//! The hosts never talk to each other. Each works out the same [`Timetable`], agrees on time 0 by its wall
//! clock, plays its own share of the parties, and watches its own share of the relays. The network and its
//! faults are someone else's to impose. `docs/test/machines.md` tells the rest.

pub mod netem;
mod shard;
mod shared;
mod sockets;
mod watch;

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use check::{Mode, Run, Totals};
use daemon::admin::Console;
use emulation::{Action, COLLECTION, Call, Minted, Script, Timetable};
use net::open_more_files;
use parking_lot::Mutex;
use scenario::{Scenario, World};
use wire::{Directory, IceKey, Instant, Invitation, Issuer, Party, RelayId, Secret, SiteId, Span};

pub use shard::Shard;
pub use shared::Ferry;

use crate::loadgen::{Audience, Casting, LoadGenerators, Muster};
use crate::run::judge_pace;
use crate::{Stop, time};
use shared::SharedSocket;
use sockets::Sockets;
use watch::Watch;

/// How closely `caller-*` faults keep to their times.
const ROUND: Span = Span::from_millis(5);

/// How long tokens outlast the run, in case a relay's clock is ahead.
const TOKEN_MARGIN: Span = Span::from_secs(3_600);

const OWN_SOCKETS: &str = "Each caller had a socket of its own.";
const SHARED: &str = "Callers shared addresses, so edges sent and received in longer batches than real callers allow. \
                      What they sent to another host's relays went there in bundles.";

const REMARKS: [&str; 3] = [
    "The network and its faults were imposed from outside.",
    "A call that was refused or dropped was not tried again until it would have ended.",
    "The calls that faults hit, the load on links, probes and CPU (of relays only) are the relays' own \
     readings, taken once a second. Drops in the network's queues were not counted.",
];

/// One host's part in a run.
pub struct Load {
    /// The same on every host.
    pub scenario: Scenario,
    /// The running fleet, which has the scenario's sites and relays under the same names.
    pub console: Console,
    /// The key that signs callers' tokens.
    pub issuer: Secret,
    /// The key for WebRTC parties' credentials, if the scenario has any.
    pub ice_key: Option<IceKey>,
    /// Time 0, since 1970. The same on every host, and never the same for two runs.
    pub start: Span,
    /// How far this host's wall clock may be from the true time, if that is known.
    pub clock_error: Option<Span>,
    /// What is played and watched here.
    pub shard: Shard,
    /// How many threads play it.
    pub threads: usize,
    /// Whether they run in a real-time class, if the user may ask that. Relays on the same host then can't delay them.
    pub real_time: bool,
    /// If its callers share addresses: how its first thread reaches other hosts. The others take the next ports.
    pub ferry: Option<Ferry>,
    /// The folder for the records.
    pub out: PathBuf,
}

impl Load {
    /// Refuses a `scenario` that can't be played from separate hosts.
    pub(crate) fn check(scenario: &Scenario) -> Result<()> {
        ensure!(
            !scenario.has_turn(),
            "parties by TURN must signal to each other, which separate hosts can't: use `meshline lab run` on one machine"
        );
        ensure!(
            scenario.world.floating_addresses == 0,
            "floating addresses need the emulated network: use `meshline lab run` on one machine"
        );
        Ok(())
    }

    /// Waits for time 0, plays to the end, and saves the records. Gives the run, less its party records.
    pub fn run(&self, stop: &Stop) -> Result<Run> {
        let (scenario, wall) = (&self.scenario, time::wall());
        Self::check(scenario)?;
        ensure!(wall < self.start, "time 0 has passed: give every host a later --start");
        let zero = time::now() + (self.start - wall);
        let sites = sites_in(&self.console.listing.directory, &scenario.world)?;
        let mut timetable = Timetable::new(scenario, zero)?;
        // A call's name may never be used twice on one fleet.
        timetable.calls.iter_mut().for_each(|call| call.seed ^= self.start.0);
        check::clear(&self.out).with_context(|| format!("clearing {}", self.out.display()))?;
        open_more_files()?;

        let script = Script::new(scenario, &emulation::policy(scenario)?, zero);
        let (directory, totals) = (&self.console.listing.directory, Arc::default());
        let mut loadgens = self.start_generators(&script, &sites, zero, &totals)?;
        let is_played =
            |call: &&Call| call.homes.iter().any(|&home| self.shard.has_party(directory, call, home));
        timetable.calls.iter().filter(is_played).for_each(|&call| loadgens.place(call));
        let watch = Watch::start(self, &sites, &timetable.calls, zero)?;

        let mut run = Run::new(scenario.clone(), Mode::Machines, zero);
        let parties = timetable.calls.iter().flat_map(|call| call.homes.map(|home| (call, home)));
        let played = parties.filter(|&(call, home)| self.shard.has_party(directory, call, home));
        run.parties = (played.count(), 2 * timetable.calls.len());
        run.clock_error = self.clock_error;
        let addresses = if self.ferry.is_some() { SHARED } else { OWN_SOCKETS };
        run.modelled.extend(REMARKS.into_iter().chain([addresses]).map(String::from));
        if self.shard.has(SiteId(0), 0) {
            run.faults = timetable.faults;
        }
        let mut cues = timetable.cues.into_iter().peekable();
        while round(&loadgens, stop)? < script.end {
            while let Some((_, cue)) = cues.next_if(|(at, _)| *at <= time::now()) {
                give(&loadgens, cue);
            }
        }
        cues.for_each(|(_, cue)| give(&loadgens, cue));
        let name = self.shard.name(&scenario.world);
        judge_pace(&mut run, &format!("the load generator for {name}"), loadgens.pace());
        while round(&loadgens, stop)? < script.end + COLLECTION && loadgens.parties() > 0 {}

        let recordings = loadgens.finish().context("writing the callers' records")?;
        run.network.totals.merge(&totals.lock());
        let table = watch.finish(&mut run);
        std::fs::write(self.out.join("relays.csv"), table).context("writing relays.csv")?;
        check::save(&self.out, &run, &recordings)?;
        Ok(run)
    }

    fn start_generators(
        &self,
        script: &Arc<Script>,
        sites: &[SiteId],
        zero: Instant,
        totals: &Arc<Mutex<Totals>>,
    ) -> io::Result<LoadGenerators> {
        let directory = &self.console.listing.directory;
        let muster = Muster {
            loadgens: self.threads,
            lanes: directory.relays().map(|relay| directory.lanes(relay)).max().unwrap_or(1),
            shared_addresses: self.ferry.is_some(),
            casting: self.casting(sites.to_vec()),
            real_time: self.real_time,
        };
        let Some(first) = &self.ferry else {
            return LoadGenerators::gather(&muster, script, &Audience::Records, || {
                Sockets::new(zero, totals)
            });
        };
        let mut port = first.port - 1;
        LoadGenerators::gather(&muster, script, &Audience::Records, || {
            port += 1;
            SharedSocket::new(Ferry { port, ..first.clone() }, zero, totals)
        })
    }

    /// Both parties' hosts mint the call, so its secret comes from the key that they share.
    fn casting(&self, sites: Vec<SiteId>) -> Casting {
        let (key, issuer, shard) = (self.issuer, Issuer::new(&self.issuer), self.shard.clone());
        let (directory, ice_key) = (self.console.listing.directory.clone(), self.ice_key);
        let since = Duration::from(self.start).as_secs();
        let expires = Duration::from(self.start + self.scenario.duration + TOKEN_MARGIN).as_secs();
        Arc::new(move |call| {
            let (homes, secret) =
                (call.guessed_homes.map(|home| sites[home.index()]), key.derive(call.name().as_bytes()));
            let invitation =
                Invitation { call: call.name(), video: [call.video; 2], homes, since, expires, secret };
            let is_here = |party: Party| shard.has_party(&directory, call, call.homes[party as usize]);
            let here =
                issuer.mint(&directory, &invitation).into_iter().filter(|minted| is_here(minted.party));
            let here = here.map(|minted| issuer.with_deadline(minted, call.deadline));
            let here = here.map(|minted| ice_key.iter().fold(minted, |it, key| it.with_ice(key, &issuer)));
            here.map(|credential| Minted { credential, ice_servers: None }).collect()
        })
    }
}

/// The directory's id for each of the world's sites.
fn sites_in(directory: &Directory, world: &World) -> Result<Vec<SiteId>> {
    let missing = |&relay: &RelayId| directory.relay_named(&world.relay_name(relay)).is_none();
    if let Some(name) = world.relays().find(missing).map(|relay| world.relay_name(relay)) {
        anyhow::bail!("the fleet has no relay {name}: make the scenario's [world] describe the fleet");
    }
    Ok(world.ids().filter_map(|site| directory.site_named(world.name(site))).collect())
}

fn round(loadgens: &LoadGenerators, stop: &Stop) -> Result<Instant> {
    time::sleep_until(time::now() + ROUND);
    ensure!(!stop.is_asked(), "interrupted, so there are no records");
    ensure!(!loadgens.have_failed(), "a thread of the load generator panicked");
    // The timetable is fixed, so there is no use for them.
    loadgens.take_news();
    Ok(time::now())
}

fn give(loadgens: &LoadGenerators, cue: Action) {
    match cue {
        Action::Offline(legs, offline) => loadgens.set_offline(&legs, offline),
        Action::Roam(legs) => loadgens.roam(&legs),
        Action::Access(legs) => loadgens.set_profiles(&legs),
        _ => unreachable!("a timetable's cues are for callers"),
    }
}
