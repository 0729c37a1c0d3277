//! The front desk: takes requests from any thread, and queues them for a backend on a thread of its own.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use serde::Serialize;
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;
use wire::mail::{Claim, MessageFragment, Reply, Request};
use wire::{Leg, mix};

use crate::embedded::Embedded;
use crate::{Backend, Config, Error, etcd, rules};

/// A request is given up after this long. It rides out an election, and askers have retried by then.
pub const PATIENCE: Duration = Duration::from_secs(3);

/// Requests that may wait in all: two seconds of a cell at its rated 8,000 a second, and 20 MB at most.
const BACKLOG: usize = 16_384;

/// A proxy's connection to one cell. Clones share it, and it closes with the last of them.
#[derive(Clone)]
pub struct Mailbox(Arc<Frontend>);

struct Frontend {
    queues: Vec<mpsc::Sender<Job>>,
    tally: Arc<Tally>,
    backend: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

/// What became of the requests so far.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Counters {
    /// Puts that were acknowledged, repeats included.
    pub stored: u64,
    /// Puts that were refused.
    pub rejected: u64,
    /// Fetches that were answered.
    pub fetches: u64,
    /// Requests that got no answer, because the store was down or too far behind.
    pub unanswered: u64,
}

#[derive(Default)]
struct Tally {
    stored: AtomicU64,
    rejected: AtomicU64,
    fetches: AtomicU64,
    unanswered: AtomicU64,
}

impl Mailbox {
    /// Opens the file, or starts to look for the cell: etcd need not be up yet.
    pub fn open(config: &Config) -> Result<Self, Error> {
        config.limits.check()?;
        match &config.backend {
            Backend::Redb { path } => {
                let embedded = Embedded::open(path, config.limits)?;
                Self::start(1, |mut queues| embedded.serve(queues.remove(0)))
            }
            Backend::Etcd { endpoints, tls } => {
                let endpoints = etcd::endpoints(endpoints, tls.as_ref())?;
                Self::start(etcd::CLERKS, |queues| etcd::serve(endpoints, config.limits, queues))
            }
        }
    }

    fn start<F>(clerks: usize, serve: impl FnOnce(Vec<mpsc::Receiver<Job>>) -> F) -> Result<Self, Error>
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let (queues, receivers) = (0..clerks).map(|_| mpsc::channel(BACKLOG / clerks)).unzip();
        let (stop, stopped) = oneshot::channel();
        let (runtime, serving) = (crate::runtime()?, serve(receivers));
        let run = move || {
            runtime.spawn(serving);
            _ = runtime.block_on(stopped);
        };
        let thread = thread::Builder::new().name("mailbox".into()).spawn(run);
        let backend = Some((stop, thread.map_err(Error::system("start the mailbox's thread"))?));
        Ok(Self(Arc::new(Frontend { queues, tally: Arc::default(), backend })))
    }

    /// Carries out `asker`'s request, without blocking. `then` is called once, as a rule on the mailbox's
    /// thread. It gets no replies if the store is down or too far behind; a put may then be stored or not.
    pub fn ask(&self, asker: Leg, request: Request, then: impl FnOnce(Vec<Reply>) + Send + 'static) {
        let then = Some(Box::new(then) as _);
        let mut job =
            Job { asker, request, due: Instant::now() + PATIENCE, tally: self.0.tally.clone(), then };
        if let Request::Put(fragment, _) = &job.request
            && let Err(why) = rules::check_size(fragment)
        {
            return job.finish(rules::receipt(fragment, Err(why)));
        }
        // A sender always meets the same clerk, so that a proxy never races itself for a ledger.
        let clerk = mix(asker.call.0, asker.party as u64) as usize % self.0.queues.len();
        _ = self.0.queues[clerk].try_send(job);
    }

    /// [`Mailbox::ask`], as a future for any executor.
    pub async fn answer(&self, asker: Leg, request: Request) -> Vec<Reply> {
        let (sender, replies) = oneshot::channel();
        self.ask(asker, request, |replies| _ = sender.send(replies));
        replies.await.unwrap_or_default()
    }

    /// What became of the requests so far.
    pub fn counters(&self) -> Counters {
        let tally = &self.0.tally;
        Counters {
            stored: tally.stored.load(Relaxed),
            rejected: tally.rejected.load(Relaxed),
            fetches: tally.fetches.load(Relaxed),
            unanswered: tally.unanswered.load(Relaxed),
        }
    }
}

impl Drop for Frontend {
    /// Waits for the backend, so that its file can be opened again at once.
    fn drop(&mut self) {
        if let Some((stop, backend)) = self.backend.take() {
            drop(stop);
            if backend.thread().id() != thread::current().id() {
                _ = backend.join();
            }
        }
    }
}

/// A put's sender, fragment and claim.
pub type Posting<'a> = (Leg, &'a MessageFragment, Option<Claim>);

/// One request on its way. Dropping it answers with nothing, so no path can leave an asker hanging.
pub struct Job {
    pub asker: Leg,
    pub request: Request,
    /// When it is given up.
    pub due: Instant,
    tally: Arc<Tally>,
    then: Option<Box<dyn FnOnce(Vec<Reply>) + Send>>,
}

impl Job {
    pub fn finish(&mut self, replies: Vec<Reply>) {
        let Some(then) = self.then.take() else { return };
        let counter = match replies.last() {
            None => &self.tally.unanswered,
            Some(Reply::Stored(..)) => &self.tally.stored,
            Some(Reply::Rejected(..)) => &self.tally.rejected,
            Some(Reply::MessageFragment(_) | Reply::Fetched { .. }) => &self.tally.fetches,
        };
        counter.fetch_add(1, Relaxed);
        then(replies);
    }

    /// Nothing, if this is a fetch.
    pub fn put(&self) -> Option<Posting<'_>> {
        match &self.request {
            Request::Put(fragment, claim) => Some((self.asker, fragment, *claim)),
            Request::Fetch { .. } => None,
        }
    }

    /// Which of the store's copies it asks for, counted from the nearest.
    pub fn copy(&self) -> usize {
        if let Request::Fetch { copy, .. } = self.request { copy.into() } else { 0 }
    }

    /// Whether it is still worth working on.
    pub fn is_open(&self) -> bool {
        self.then.is_some() && Instant::now() < self.due
    }
}

impl Drop for Job {
    fn drop(&mut self) {
        self.finish(Vec::new());
    }
}
