//! The host's side of floating addresses. The crate `floating` decides who holds each.
//!
//! - `driver` is the thread that sends probes and claims, and `upkeep` the one that keeps the kernel's tables
//! - `feed` joins the driver to the lanes, which serve the clients
//! - `link` is its way to the routers
//! - `conflicts` finds an address that is another machine's
//! - `firewall` finds one whose clients the host drops
//! - `troubles` logs what is wrong
//! - `hook` runs the operator's program, where ARP does not move an address
//!
//! None of it runs until a directory gives the relay a floating address.

mod checks;
mod conflicts;
mod driver;
mod feed;
mod firewall;
mod hook;
mod link;
mod report;
mod troubles;
mod upkeep;

use std::net::IpAddr;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock, mpsc};
use std::time::{Duration, Instant};

use floating::{Addresses, Role, Status};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};
use tracing::{error, info, warn};

pub use self::checks::RIGHTS;
use self::driver::{Driver, Remote, Surroundings};
pub(crate) use self::feed::{Feed, News};
use self::firewall::Firewall;
use self::hook::Hook;
pub use self::report::{AddressReport, FloatingCounters, FloatingReport, ROLES};
use self::troubles::Troubles;
use self::upkeep::Wanted;
use crate::clock::next_period;
use crate::node::Node;
use crate::{Problem, Settings, secrets};
pub use config::{Emulated, FloatingConfig};

/// How often the driver is told whether the relay can take clients.
const REVIEW_EVERY: Duration = Duration::from_millis(100);

/// How often a relay that could not start them tries again.
const RETRY_EVERY: Duration = Duration::from_secs(5);

/// An address that has had no holder for longer is not just moving.
const LONGEST_MOVE: Duration = Duration::from_secs(1);

/// How often a hand-over is polled for completion.
const HAND_OVER_POLL: Duration = Duration::from_millis(10);

/// After a hand-over, packets that were on their way here are passed on for this long.
const LINGER: Duration = Duration::from_millis(300);

/// A relay's floating addresses, if it has any.
#[derive(Default)]
pub(crate) struct Floats {
    running: OnceLock<Running>,
    /// Why the directory's addresses can't be served.
    problem: Mutex<Option<String>>,
    /// That problem is the whole relay's, and not one address's.
    is_unable: AtomicBool,
    /// The relay is about to exit.
    has_resigned: AtomicBool,
    /// Each of the relay's own addresses has lately had a holder.
    are_served: AtomicBool,
    /// The settings have changed.
    changed: Notify,
}

struct Running {
    driver: Remote,
    routers: Vec<IpAddr>,
    /// Closed once the kernel's tables are clean.
    upkeep: tokio::sync::mpsc::Sender<()>,
}

impl Floats {
    /// Starts them if the directory gives this relay any, or has them follow a new directory. A problem is only reported: the
    /// relay can carry every other call, and must run to get the directory that mends it.
    pub async fn follow(&self, node: &Node) {
        let problem = self.apply(node).await.err().map(|it| it.in_full());
        if std::mem::replace(&mut *self.problem(), problem.clone()) != problem {
            problem.iter().for_each(|problem| error!("{problem}"));
        }
    }

    async fn apply(&self, node: &Node) -> Result<(), Problem> {
        let settings = node.settings();
        if self.running.get().is_none() && !settings.member().floating.is_empty() {
            self.running.set(start(node, &settings).await?).ok();
        }
        let Some(Running { driver, routers, .. }) = self.running.get() else {
            return Ok(());
        };
        let (checked, (barred, bars)) =
            (checks::check_relay(&settings, routers), checks::barred(&settings, routers));
        self.is_unable.store(checked.is_err(), Relaxed);
        driver.tell(|driver, _| driver.conflicts.barred = barred);
        let (me, listing) = (settings.id, settings.listing.clone());
        // The listing comes back, so that the driver never frees one.
        driver.ask(move |driver, now| (driver.follow(now, me, &listing.directory), listing)).await;
        checked.and(bars)
    }

    pub fn note_change(&self) {
        self.changed.notify_one();
    }

    /// Moves every address to a sibling that is not stopping, and returns when that is done. This relay stays the heir of any
    /// that would have no other.
    pub async fn hand_over(&self) {
        self.move_addresses(|it| it.set_stopping(true)).await;
    }

    /// Gives up what is left, just before the lanes stop. That may be an address which it has inherited while it waited.
    pub async fn resign(&self) {
        self.has_resigned.store(true, Relaxed);
        self.move_addresses(|it| it.set_fit(false)).await;
    }

    async fn move_addresses(&self, change: fn(&mut Addresses)) {
        let Some(Running { driver, .. }) = self.running.get() else { return };
        let holds_any =
            driver.ask(move |driver, _| (change(&mut driver.addresses), driver.holds_any()).1).await;
        let moved = async {
            while driver.ask(|driver, now| driver.addresses.is_handing_over(now)).await == Some(true) {
                sleep(HAND_OVER_POLL).await;
            }
        };
        if timeout(hook::LIMIT, moved).await.is_err() {
            warn!("the floating addresses have not moved yet");
        }
        if holds_any == Some(true) {
            sleep(LINGER).await;
        }
    }

    /// Takes the relay's rules out of the kernel's tables.
    pub async fn clean_up(&self) {
        if let Some(Running { driver, upkeep, .. }) = self.running.get() {
            driver.tell(|driver, _| driver.around.upkeep = None);
            upkeep.closed().await;
        }
    }

    /// `None` if the driver has died.
    pub async fn report(&self, settings: &Settings) -> Option<FloatingReport> {
        let problem = self.problem().clone();
        let Some(Running { driver, .. }) = self.running.get() else {
            return Some(FloatingReport { problem, ..FloatingReport::default() });
        };
        let read = |it: &mut Driver, now| {
            (
                it.addresses.status(now),
                FloatingCounters::new(it.addresses.counters(), it.failed_hooks),
                it.problem(now),
            )
        };
        let (all, counters, failure) = driver.ask(read).await?;
        let unserved = all.iter().find(|it| it.has_allocations && settings.config.turn.is_none()).map(|it| {
            format!(
                "it would end the TURN calls at {}: give it the same `[turn]` as its siblings",
                it.floating
            )
        });
        let addresses =
            all.into_iter().map(|it| AddressReport::new(it, settings.id, &settings.listing.directory));
        Some(FloatingReport {
            addresses: addresses.collect(),
            problem: problem.or(failure).or(unserved),
            counters,
        })
    }

    /// Whether clients can be sent to the relay's addresses.
    pub fn are_served(&self) -> bool {
        self.are_served.load(Relaxed)
    }

    /// Whether the directory gives the relay addresses that it can't serve.
    fn has_problem(&self) -> bool {
        self.problem().is_some()
    }

    fn problem(&self) -> std::sync::MutexGuard<'_, Option<String>> {
        self.problem.lock().expect("nothing panics while it holds this lock")
    }
}

/// Keeps the driver in step with the relay. Returns if its thread panics, or stops turning.
pub(crate) async fn keep(node: &Node) {
    let floats = &node.floats;
    let follow = async |until_running: bool| {
        while !(until_running && floats.running.get().is_some()) {
            let wait = if floats.has_problem() { RETRY_EVERY } else { Duration::MAX };
            timeout(wait, floats.changed.notified()).await.ok();
            floats.follow(node).await;
        }
    };
    follow(true).await;
    let driver = &floats.running.get().expect("it has started").driver;
    tokio::select! {
        () = follow(false) => {}
        () = follow_fitness(node, driver) => {}
        () = driver.turns.stopped(Some(&driver.bell)) => {}
    }
}

/// A relay that has been removed keeps its last directory, and its siblings no longer answer it. It must not take them for dead.
pub(crate) fn resign_if_removed(node: &Node) {
    if let Some(Running { driver, .. }) = node.floats.running.get().filter(|_| is_removed(node)) {
        driver.tell(|driver, _| driver.addresses.set_fit(false));
    }
}

fn is_removed(node: &Node) -> bool {
    node.spread.has_removed(node.settings().member().exchange_key)
}

/// A relay is fit from when it is first ready. A new site leader makes it unready for a moment, just when it is needed.
async fn follow_fitness(node: &Node, driver: &Remote) {
    let (mut has_been_ready, mut last_served, mut troubles) = (false, None, Troubles::default());
    loop {
        next_period(REVIEW_EVERY).await;
        let lanes = node
            .lanes
            .ask(|lane, _| (lane.relay.is_ready(), lane.relay.is_in_touch(), lane.relay.is_shedding()))
            .await;
        let lanes = lanes.unwrap_or(vec![(false, false, false)]);
        has_been_ready |= lanes.iter().all(|it| it.0);
        let is_fit = has_been_ready
            && lanes[0].1
            && !node.floats.has_resigned.load(Relaxed)
            && !is_removed(node)
            && !node.floats.is_unable.load(Relaxed);
        let is_stopping = node.is_stopping();
        let review = move |driver: &mut Driver, now| {
            if is_stopping {
                driver.addresses.set_stopping(true);
            }
            driver.addresses.set_fit(is_fit && driver.failure.is_none());
            driver.addresses.set_shedding(lanes.iter().any(|it| it.2));
            let all = driver.addresses.status(now);
            let is_served = |it: &&Status| {
                it.holder.is_some() && !(it.role == Role::Holder && driver.is_blocked(it.floating))
            };
            let served = Vec::from_iter(all.iter().filter(is_served).map(|it| it.floating));
            (all, served, driver.problem(now))
        };
        let ((all, served, problem), settings) =
            (driver.ask(review).await.unwrap_or_default(), node.settings());
        // No address is held while a fleet starts.
        troubles.log(
            Instant::now(),
            if has_been_ready { &all } else { &[] },
            problem.filter(|_| !node.floats.has_problem()),
        );
        let own = &settings.member().floating;
        if !own.is_empty() && own.iter().all(|it| served.contains(it)) {
            last_served = Some(Instant::now());
        }
        node.floats.are_served.store(last_served.is_some_and(|it| it.elapsed() < LONGEST_MOVE), Relaxed);
    }
}

async fn start(node: &Node, settings: &Settings) -> Result<Running, Problem> {
    let (directory, clock) = (&settings.listing.directory, node.services.clock);
    let link = Arc::new(checks::open_link(settings)?);
    let segment = link.segment().cloned();
    let routers = checks::routers(settings, &link)?;
    checks::check_relay(settings, &routers)?;
    let hook = settings.config.floating.hook.as_ref();
    let hook = hook.map(|it| Hook::new(it, checks::own_addresses(settings))).transpose()?;
    let refused = |error| Problem::new(format!("cannot set up floating addresses: {error}"), RIGHTS);
    let wanted = Wanted { siblings: driver::siblings(directory, settings.id.site), ..Wanted::default() };
    segment.iter().try_for_each(|it| wanted.apply(it)).map_err(refused)?;

    let ((remote, orders), mut lanes) = (Remote::new().map_err(Problem::exhausted)?, Vec::new());
    for lane in node.lanes.iter() {
        let (feed, to_lane) = Feed::new(lane.bell.clone(), remote.clone());
        let is_foreign = segment.is_some();
        lane.ask(move |lane, _| lane.serve_floating(feed, is_foreign))
            .await
            .unwrap_or(Ok(()))
            .map_err(refused)?;
        lanes.push(to_lane);
    }
    let ((to_upkeep, changes), (upkeep, is_running)) = (mpsc::channel(), tokio::sync::mpsc::channel(1));
    let own = floating::Settings {
        me: settings.id,
        identity: wire::Identity::new(&settings.key),
        routers: routers.clone(),
        has_hook: hook.is_some(),
    };
    let firewall = settings.config.turn.as_ref();
    let firewall =
        firewall.map(|it| Firewall::new(it.listen.port(), checks::own_addresses(settings), hook.is_some()));
    let addresses = Addresses::new(clock.now(), own, directory, secrets::random().0);
    let around = Surroundings { link, hook, lanes, upkeep: Some(to_upkeep), remote: remote.clone(), clock };
    let (driver, its_routers, its_remote) =
        (Driver::new(addresses, around, wanted.clone()), routers.clone(), remote.clone());
    spawn("floating-upkeep", move || {
        segment.inspect(|it| upkeep::run(it, &its_routers, (wanted, changes), firewall, &its_remote));
        drop(is_running);
    })?;
    spawn("floating", move || driver.run(&orders))?;
    info!(?routers, "using floating addresses");
    Ok(Running { driver: remote, routers, upkeep })
}

fn spawn(name: &str, work: impl FnOnce() + Send + 'static) -> Result<(), Problem> {
    std::thread::Builder::new().name(name.into()).spawn(work).map(drop).map_err(Problem::exhausted)
}
