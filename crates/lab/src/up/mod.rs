//! A world that stays up, for people and outside programs to place calls in and to harm.

mod cluster;
mod remote;

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};

use anyhow::{Context, Result, anyhow};
use check::Target;
use parking_lot::Mutex;
use scenario::{Fault, Scenario};
use stage::{CENSUS, Glimpse};
use wire::{Class, Credential, Directory, Instant, SiteId, Span};

pub use cluster::{Cluster, RelayEntry, StoreEntry};
pub use remote::Remote;

use crate::addresses::relay_ip;
use crate::crowd::Audience;
use crate::director::{Director, Mishap};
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
}

/// The means to use a running world, from any thread.
#[derive(Clone)]
pub struct Handle {
    world: Arc<World>,
    cluster: Arc<Mutex<Cluster>>,
    wishes: Sender<Wish>,
}

/// A fault with its repeats, and where to say what the first of them struck.
struct Wish(Vec<Fault>, Sender<Option<Target>>);

impl Lab {
    /// Starts the scenario's world, without its calls or faults, and writes `cluster.json`.
    pub fn up(scenario: &Scenario, options: &Options, stop: &Stop) -> Result<Self> {
        let empty = Scenario { groups: Vec::new(), ..scenario.clone() };
        Self::with_calls(&empty, options, stop).map(|(lab, _)| lab)
    }

    /// The same, but the scenario's calls are kept up, and what their parties experience is passed on.
    pub fn with_calls(scenario: &Scenario, options: &Options, stop: &Stop) -> Result<(Self, Receiver<Vec<Glimpse>>)> {
        let endless = Scenario { faults: Vec::new(), duration: Span(u64::MAX), ..scenario.clone() };
        let started = World::start(&endless, options, stop, |dir| {
            // That of a lab that was killed would say that this one is ready.
            let _ = std::fs::remove_file(dir.join(Cluster::FILE));
            Ok(())
        })?;
        let ((audience, glimpses), (wish, wishes)) = (channel(), channel());
        let director = Director::begin(started, &Audience::Live(audience), copy_times())?;
        let (world, cluster) = (director.world.clone(), Cluster::of(&director.world, &director.machinery.hosts));
        let listener = remote::listen(&world.options.dir).context("opening the lab's control socket")?;
        cluster.write(&world.options.dir).context("writing cluster.json")?;

        let handle = Handle { world, cluster: Arc::new(Mutex::new(cluster)), wishes: wish };
        let (mut threads, served) = (Threads::new(), handle.clone());
        let keeper = Keeper { director, cluster: handle.cluster.clone(), wishes, pending: Vec::new() };
        threads.spawn("director", |stop| keeper.run(stop))?;
        threads.spawn("remote", move |stop| {
            remote::serve(&listener, &served, stop);
            Ok(())
        })?;
        Ok((Self { handle, threads }, glimpses))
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

impl Handle {
    /// The relays as they are now, and the world's addresses and TURN secret.
    pub fn cluster(&self) -> Cluster {
        self.cluster.lock().clone()
    }

    /// What the relays were told of each other.
    pub fn directory(&self) -> &Arc<Directory> {
        &self.world.fleet.directory
    }

    /// The address that is kept for a dashboard.
    pub fn dashboard_address(&self) -> SocketAddr {
        self.world.network.addresses.dashboard()
    }

    /// Starts a fault, written as `kind = "cut", target = ["a", "b"], for_s = 2`. It returns once the fault
    /// has begun, with what it struck.
    pub fn fault(&self, line: &str) -> Result<String> {
        let scenario = &self.world.scenario;
        let starts = scenario.parse_fault(line)?;
        let kind = starts.first().context("the fault never starts: make `repeat` at least 1")?.action.kind();
        let (reply, struck) = channel();
        let struck = self.wishes.send(Wish(starts, reply)).ok().and_then(|()| struck.recv().ok());
        let name = |site| scenario.world.name(site);
        Ok(match struck.context("the lab has stopped")? {
            Some(Target::Relay(relay)) => format!("{kind} {}", scenario.world.relay_name(relay)),
            Some(Target::Link([a, b])) => format!("{kind} {} {}", name(a), name(b)),
            Some(Target::Site(site)) => format!("{kind} {}", name(site)),
            Some(Target::Stores(sites)) => sites.iter().fold(kind.into(), |text, &site| text + " " + name(site)),
            Some(Target::AsWritten) => kind.into(),
            None => Err(anyhow!("the {kind}'s target resolved to nothing: place calls first, or name a target"))?,
        })
    }

    /// The credentials of a new call's parties, whose traffic will come from the two sites.
    pub fn call(&self, from: &str, to: &str, class: Class) -> Result<[Credential; 2]> {
        let homes = [self.site(from)?, self.site(to)?];
        let random = daemon::secrets::random().0;
        let name = format!("lab-{:016x}", u64::from_be_bytes(std::array::from_fn(|index| random[index])));
        let mut credentials = self.world.mint(&name, class, homes);
        for (credential, home) in credentials.iter_mut().zip(homes) {
            for edge in &mut credential.edges {
                edge.address.set_ip(relay_ip(edge.id, Some(home)).into());
            }
        }
        Ok(credentials)
    }

    fn site(&self, name: &str) -> Result<SiteId> {
        let world = &self.world.scenario.world;
        let known = || world.ids().map(|site| world.name(site)).collect::<Vec<_>>().join(", ");
        world.find(name).with_context(|| format!("this world has no site \"{name}\"; use one of {}", known()))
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
            let _ = reply.send(struck.map(|struck| struck.target));
        }
        Ok(())
    }
}
