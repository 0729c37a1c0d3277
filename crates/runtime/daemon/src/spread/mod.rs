//! Keeps the relay's directory the newest: runs its [`Replica`] beside the lanes, and puts what that fetches in force.
//!
//! Messages travel on the first lane's trunks. All work on them is done here, off the packet path.

pub mod disk;
pub mod seeds;

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use directory::{Event, Replica, Signed};
use tokio::sync::{Notify, mpsc};
use tokio::time::sleep;
use tracing::{error, info, warn};
use wire::{Instant, RelayId};

use crate::admin::DirectoryReport;
use crate::clock::Clock;
use crate::node::Node;
use crate::problem::off_thread;
use crate::{Listing, Problem, Settings, reload};

/// Length of the queue from the lane. It holds a download's window several times over.
pub(crate) const WAITING_MESSAGES: usize = 1_024;

/// The longest sleep, since a timer can't be set for never.
const LONGEST_SLEEP: Duration = Duration::from_secs(60);

pub(crate) struct Spread {
    state: Mutex<State>,
    /// Wakes [`run`].
    has_input: Notify,
    /// Wakes whoever calls [`apply`].
    has_changed: Notify,
}

struct State {
    replica: Replica,
    has_caught_up: bool,
    /// Why the newest directory is not in force.
    problem: Option<String>,
    /// A valid directory that is not on disk yet, and why not if that has been tried.
    unstored: Option<(String, Option<String>)>,
    refused: u64,
}

impl Spread {
    pub fn new(clock: Clock, Settings { id, signed, config, .. }: &Settings) -> Self {
        let replica = Replica::new(clock.now(), *id, signed.clone(), config.publishers.clone());
        let state =
            Mutex::new(State { replica, has_caught_up: false, problem: None, unstored: None, refused: 0 });
        Self { state, has_input: Notify::new(), has_changed: Notify::new() }
    }

    /// The newest directory that is here, which may not be in force.
    pub fn held(&self) -> Arc<Signed> {
        self.state().replica.held().clone()
    }

    /// Takes a directory that came over HTTP, if it is newer.
    pub fn hold(&self, signed: Signed) {
        self.state().replica.hold(Arc::new(signed));
        self.has_input.notify_one();
        self.has_changed.notify_one();
    }

    /// Logs and counts a directory that was refused.
    pub fn refuse(&self, reason: &str) {
        warn!(reason, "directory refused; the old one stays");
        self.state().refused += 1;
    }

    /// Follows the settings in force.
    pub async fn follow(&self, node: &Node) {
        let neighbours = node.lanes.first().ask(|lane, _| lane.relay.neighbours()).await;
        let replica = &mut self.state().replica;
        replica.set_neighbours(neighbours.unwrap_or_default());
        replica.set_publishers(node.settings().config.publishers.clone());
        self.has_input.notify_one();
    }

    /// Returns when there is work for [`apply`].
    pub async fn changed(&self) {
        self.has_changed.notified().await;
    }

    pub fn report(&self, settings: &Settings) -> DirectoryReport {
        let State { replica, problem, unstored, refused, .. } = &*self.state();
        let problem = problem.clone().or_else(|| unstored.as_ref()?.1.clone());
        let version = settings.signed.version().to_string();
        DirectoryReport { version, problem, refused: *refused, counters: replica.counters() }
    }

    /// Lets the replica do what is due, and says when it next needs to.
    fn advance(&self, node: &Node) -> Instant {
        let (mut state, mut messages) = (self.state(), Vec::new());
        let deadline = state.replica.advance(node.services.clock.now());
        while let Some(event) = state.replica.poll_event() {
            match event {
                Event::Send(to, message) => messages.push((to, message)),
                Event::Fetched(_) => self.has_changed.notify_one(),
                Event::CaughtUp => {
                    state.has_caught_up = true;
                    self.has_changed.notify_one();
                }
                Event::Forged(by) => {
                    let by = node.settings().listing.directory.relay_name(by);
                    warn!(by, "directory refused: it was not signed by one of the fleet's publishers");
                    state.refused += 1;
                }
            }
        }
        if !messages.is_empty() {
            node.lanes.first().offer(|lane, now| {
                messages.into_iter().for_each(|(to, it)| lane.relay.send_directory_message(now, to, it))
            });
        }
        deadline
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics while it holds this lock")
    }
}

/// Runs the replica, for as long as the lanes run.
pub(crate) async fn run(node: Arc<Node>, mut messages: mpsc::Receiver<(RelayId, Vec<u8>)>) {
    let (spread, clock) = (&node.spread, node.services.clock);
    spread.follow(&node).await;
    loop {
        let (wait, mut batch) = (Duration::from(spread.advance(&node) - clock.now()), Vec::new());
        tokio::select! {
            _ = messages.recv_many(&mut batch, WAITING_MESSAGES) => {}
            () = spread.has_input.notified() => {}
            () = sleep(wait.min(LONGEST_SLEEP)) => {}
        }
        for (from, message) in batch {
            spread.state().replica.handle_message(clock.now(), from, &message);
        }
    }
}

/// Puts the newest directory in force, unless it is invalid or does not suit this relay. Lets the lanes serve once the
/// replica has caught up.
pub(crate) async fn apply(node: &Node) {
    let (held, has_caught_up) = (node.spread.held(), node.spread.state().has_caught_up);
    let version = held.version();
    if version > node.settings().signed.version() {
        let refusal =
            |it: Problem| format!("directory {version} was refused; the old one stays: {}", it.in_full());
        let problem = put_in_force(node, held).await.err().map(refusal);
        match &problem {
            None => {
                info!(%version, relays = node.settings().listing.directory.relays().count(), "new directory")
            }
            Some(problem) => error!("{problem}"),
        }
        let mut state = node.spread.state();
        state.refused += u64::from(problem.is_some());
        state.problem = problem;
    }
    if has_caught_up {
        node.lanes.ask(|lane, _| lane.relay.set_catching_up(false)).await;
    }
}

/// A valid directory is stored even if this relay can't use it, since it may be one that needs a restart.
async fn put_in_force(node: &Node, signed: Arc<Signed>) -> Result<(), Problem> {
    let running = node.settings();
    let (file, settings) = off_thread(move || {
        let file = signed.file();
        Signed::open(&file, &running.config.publishers)
            .map_err(|why| Problem::new(why, "publish it again"))?;
        let listing = Listing::parse("directory", file.clone())?;
        Ok((file, running.with_directory(signed, listing).and_then(|next| reload::check(&running, next))))
    })
    .await?;
    node.spread.state().unstored = Some((file, None));
    store(node).await;
    node.apply(settings?).await;
    Ok(())
}

/// Writes the newest valid directory to disk, unless that has been done.
pub(crate) async fn store(node: &Node) {
    let Some((file, said)) = node.spread.state().unstored.clone() else { return };
    let settings = node.settings();
    let written = off_thread(move || disk::write(&settings.config, &file)).await;
    let problem = written.err().map(|problem| format!("the directory is not on disk: {}", problem.in_full()));
    if let Some(problem) = problem.as_ref().filter(|_| problem != said) {
        error!("{problem}");
    }
    let unstored = &mut node.spread.state().unstored;
    *unstored = unstored.take().filter(|_| problem.is_some()).map(|(file, _)| (file, problem));
}
