//! A world that stays up, in which people and outside programs can place calls and inject faults.

mod cluster;
mod handle;
mod playground;
mod remote;

use std::sync::Arc;
use std::sync::mpsc::{Receiver, channel};

use anyhow::{Context, Result};
use dashboard::Dashboard;
use emulation::{CENSUS, Glimpse};
use parking_lot::Mutex;
use scenario::Scenario;
use wire::{Instant, Span};

pub use cluster::{Cluster, RelayEntry, StoreEntry};
use handle::Wish;
pub use handle::{Blow, Handle};
pub use remote::Remote;

use crate::director::{Director, Mishap};
use crate::loadgen::Audience;
use crate::threads::Threads;
use crate::world::World;
use crate::{Options, Stop, time};

/// Nobody knows when an old disk will be asked for. With copies at 2, 4, 8... seconds, one is always within
/// a third of the time wanted.
fn copy_times() -> impl Iterator<Item = Span> {
    (1..24).map(|doublings| Span::from_secs(1 << doublings))
}

/// A running world. Dropping it stops everything that it started.
pub struct Lab {
    handle: Handle,
    threads: Threads<Result<()>>,
    // After the threads, since it waits for any fault that it has asked them for.
    _dashboard: Dashboard,
}

impl Lab {
    /// Starts the scenario's world, without its calls or faults, and writes `cluster.json`.
    pub fn up(scenario: &Scenario, options: &Options, stop: &Stop) -> Result<Self> {
        let empty = Scenario { groups: Vec::new(), ..scenario.clone() };
        Self::with_calls(&empty, options, stop).map(|(lab, _)| lab)
    }

    /// The same, but the scenario's calls are kept up, and what their parties experience is passed on.
    pub fn with_calls(
        scenario: &Scenario,
        options: &Options,
        stop: &Stop,
    ) -> Result<(Self, Receiver<Vec<Glimpse>>)> {
        anyhow::ensure!(
            scenario.world.floating_addresses == 0,
            "outside clients can't reach a lab's floating addresses: use `meshline lab run`, or take out `floating_addresses`"
        );
        let endless = Scenario { faults: Vec::new(), duration: Span(u64::MAX), ..scenario.clone() };
        let started = World::start(&endless, options, stop, |dir| {
            // That of a lab that was killed would say that this one is ready.
            let _ = std::fs::remove_file(dir.join(Cluster::FILE));
            Ok(())
        })?;
        let ((audience, glimpses), (wish, wishes)) = (channel(), channel());
        let director = Director::begin(started, &Audience::Live(audience), copy_times())?;
        let (world, cluster) =
            (director.world.clone(), Cluster::of(&director.world, &director.machinery.hosts));
        let listener = remote::listen(&world.options.dir).context("opening the lab's control socket")?;
        let handle = Handle { world, cluster: Arc::new(Mutex::new(cluster)), wishes: wish };
        let _dashboard = playground::serve(&handle)?;
        handle.cluster().write(handle.dir()).context("writing cluster.json")?;

        let (mut threads, served) = (Threads::new(), handle.clone());
        let keeper = Keeper { director, cluster: handle.cluster.clone(), wishes, pending: Vec::new() };
        threads.spawn("director", |stop| keeper.run(stop))?;
        threads.spawn("remote", move |stop| {
            remote::serve(&listener, &served, stop);
            Ok(())
        })?;
        Ok((Self { handle, threads, _dashboard }, glimpses))
    }

    /// The means to use it.
    pub fn handle(&self) -> &Handle {
        &self.handle
    }

    /// Whether it has broken down, in which case [`Self::stop`] says why.
    pub fn has_failed(&self) -> bool {
        self.threads.any_has_ended()
    }

    /// Stops everything that it started.
    pub fn stop(self) -> Result<()> {
        self.threads.finish().into_iter().collect()
    }
}

/// The thread that looks after the world.
struct Keeper {
    director: Director,
    cluster: Arc<Mutex<Cluster>>,
    wishes: Receiver<Wish>,
    /// Faults that were asked for, and when each starts.
    pending: Vec<(Instant, Wish)>,
}

impl Keeper {
    fn run(mut self, stop: &Stop) -> Result<()> {
        let outcome = std::iter::from_fn(|| (!stop.is_asked()).then(|| self.round())).collect();
        // Its process numbers are about to mean nothing.
        let _ = std::fs::remove_file(self.director.world.options.dir.join(Cluster::FILE));
        outcome
    }

    fn round(&mut self) -> Result<()> {
        for wish in self.wishes.try_iter() {
            let now = time::now();
            self.director.faults.add(now, &wish.0);
            self.pending.push((now + CENSUS + wish.0[0].at, wish));
        }
        let done = self.director.round(|mishap| match mishap {
            Mishap::Unresolved(unresolved) => tracing::warn!("{unresolved}"),
            Mishap::Death(death) => tracing::warn!("{death}"),
        })?;

        let cluster = Cluster::of(&self.director.world, &self.director.machinery.hosts);
        if *self.cluster.lock() != cluster {
            cluster.write(&self.director.world.options.dir).context("writing cluster.json")?;
            *self.cluster.lock() = cluster;
        }
        for (start, Wish(starts, reply)) in self.pending.extract_if(.., |(start, _)| *start <= done) {
            let mut struck = self.director.faults.records(|_| None).into_iter();
            let struck = struck.find(|struck| struck.start >= start && struck.action == starts[0].action);
            // Whoever asked need not have waited.
            let _ = reply.send(struck);
        }
        Ok(())
    }
}
