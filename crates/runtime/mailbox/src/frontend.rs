//! The frontend: takes requests from any thread, and queues them for a backend on a thread of its own.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use serde::Serialize;
use tokio::sync::{mpsc, oneshot, watch};
use wire::mail::{Reply, Request, Validity};
use wire::{Leg, Numbering};

use crate::embedded::Embedded;
use crate::job::{Job, Tally};
use crate::{Backend, Config, Epoch, Error, History, Roster, etcd, remote, rules};

/// Most open requests: two seconds of one proxy's share of a busy cell, and 20 MB at most.
const BACKLOG: usize = 16_384;

/// A proxy's connection to one cell. Clones share it, and it closes with the last of them.
#[derive(Clone)]
pub struct Mailbox(Arc<Frontend>);

struct Frontend {
    queue: mpsc::Sender<Job>,
    tally: Arc<Tally>,
    role: watch::Sender<Role>,
    news: News,
    backend: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

/// What the backend has last seen of its cell.
struct News {
    /// The stores' addresses, in the order of their `terms`.
    stores: Vec<String>,
    terms: watch::Receiver<etcd::Terms>,
    sight: watch::Receiver<etcd::Sight>,
}

/// A proxy's place among those of its etcd cell. It can change while the proxy runs.
#[derive(Clone, Debug, PartialEq)]
pub struct Role {
    /// The file in which it remembers how far the cell had come, to notice if that is restored or replaced.
    pub mark: Option<PathBuf>,
    /// How many proxies vote after a cold start, if this is one of them.
    pub voters: Option<usize>,
    /// Whether the directory names an epoch of the cell.
    pub is_renewed: bool,
    /// An epoch that the directory knows the cell to have had.
    pub witnessed: Option<Epoch>,
    /// Who may use the cell, if the directory says.
    pub roster: Option<Roster>,
}

impl Role {
    /// The only proxy of its cell, with no disk.
    pub const ALONE: Self =
        Self { mark: None, voters: Some(1), is_renewed: false, witnessed: None, roster: None };
}

/// Counters of requests, by outcome.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, documented::DocumentedFields)]
pub struct Counters {
    /// Puts that were acknowledged, repeats included.
    pub stored: u64,
    /// Puts to a cell that it could not acknowledge, since their token has no `since`.
    pub undated: u64,
    /// Puts that were refused because the store had no space.
    pub rejected: u64,
    /// Fetches that were answered.
    pub fetches: u64,
    /// Requests that got no answer, because the store was down or too far behind.
    pub unanswered: u64,
    /// Unanswered requests that an overloaded cell had no time for.
    pub shed: u64,
}

impl Mailbox {
    /// Opens the file, or starts to connect to the cell. Either is tried again for as long as it fails.
    pub fn open(config: &Config) -> Result<Self, Error> {
        Self::open_as(config, Role::ALONE)
    }

    /// The same, in this `role`.
    pub fn open_as(config: &Config, role: Role) -> Result<Self, Error> {
        config.check()?;
        let (role, roles) = watch::channel(role);
        let ((send_terms, terms), (send_sight, sight)) =
            (watch::channel(Vec::new()), watch::channel(etcd::Sight::default()));
        let stores = if let Backend::Etcd { endpoints, .. } = &config.backend { &endpoints[..] } else { &[] };
        let news = News { stores: stores.into(), terms, sight };
        match &config.backend {
            Backend::Redb { path } => {
                let embedded = Embedded::open(path, config.limits);
                Self::start(role, news, |queue| embedded.serve(queue, send_sight))
            }
            Backend::Remote { address } => {
                let socket = remote::connect(*address)?;
                Self::start(role, news, |queue| remote::forward(socket, queue))
            }
            Backend::Etcd { endpoints, tls } => {
                let endpoints = etcd::endpoints(endpoints, tls.as_ref())?;
                Self::start(role, news, |queue| {
                    etcd::serve(
                        (endpoints, tls.clone()),
                        config.limits,
                        roles,
                        (send_terms, send_sight),
                        queue,
                    )
                })
            }
        }
    }

    /// Takes another `role` from now on.
    pub fn take_role(&self, role: Role) {
        self.0.role.send_replace(role);
    }

    fn start<F>(
        role: watch::Sender<Role>,
        news: News,
        serve: impl FnOnce(mpsc::Receiver<Job>) -> F,
    ) -> Result<Self, Error>
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let (queue, receiver) = mpsc::channel(BACKLOG);
        let (stop, stopped) = oneshot::channel();
        let (runtime, serving) = (crate::runtime()?, serve(receiver));
        let run = move || {
            runtime.spawn(serving);
            _ = runtime.block_on(stopped);
            // A write to a disk that has hung must not hold up the exit.
            runtime.shutdown_background();
        };
        let thread = thread::Builder::new().name("mailbox".into()).spawn(run);
        let backend = Some((stop, thread.map_err(Error::system("start the mailbox's thread"))?));
        Ok(Self(Arc::new(Frontend { queue, tally: Arc::default(), role, news, backend })))
    }

    /// Carries out `asker`'s request, without blocking. `then` is called once, as a rule on the mailbox's
    /// thread. It gets no replies if the store is down or too far behind; a put may then be stored or not.
    ///
    /// Its token names the cell by the number that has this `numbering`.
    /// Without the `validity` of the asker's token, its call is taken to be new, and gets only the plain retention.
    pub fn ask(
        &self,
        asker: Leg,
        numbering: Numbering,
        validity: Option<Validity>,
        request: Request,
        then: impl FnOnce(Vec<Reply>) + Send + 'static,
    ) {
        let mut job = Job::new(asker, numbering, validity, request, self.0.tally.clone(), Box::new(then));
        if let Request::Put(fragment, _) = &job.request
            && let Err(why) = rules::check_size(fragment)
        {
            return job.finish(rules::receipt(fragment, Err(why)));
        }
        if self.0.tally.open.load(Relaxed) <= BACKLOG as u64 {
            _ = self.0.queue.try_send(job);
        }
    }

    /// [`Mailbox::ask`], without a token, as a future for any executor.
    pub async fn answer(&self, asker: Leg, request: Request) -> Vec<Reply> {
        let (sender, replies) = oneshot::channel();
        self.ask(asker, Numbering::First, None, request, |replies| _ = sender.send(replies));
        replies.await.unwrap_or_default()
    }

    /// How many of the cell's stores do not serve, as far as this proxy can tell. A file has none.
    /// While their databases differ, at least one can't be counted on.
    pub fn stores_out(&self) -> usize {
        self.silent_stores().len().max(self.history().is_some_and(|it| it.are_nodes_apart).into())
    }

    /// The addresses of the stores that do not answer this proxy, or say that they do not serve.
    pub fn silent_stores(&self) -> Vec<String> {
        let News { stores, terms, .. } = &self.0.news;
        let terms = terms.borrow();
        let silent = stores.iter().zip(terms.iter()).filter(|it| it.1.is_none());
        let mut silent = Vec::from_iter(silent.map(|it| it.0.clone()));
        // Each proxy lists the nearest first, and their reports are compared.
        silent.sort();
        silent
    }

    /// Whether the cell answers no caller of this proxy, whatever its stores say of themselves.
    pub fn is_down(&self) -> bool {
        self.0.news.sight.borrow().is_down()
    }

    /// What the cell has recorded of its losses. There is nothing for a file, a cell that is down, or while the proxies vote.
    pub fn history(&self) -> Option<History> {
        self.history_and_age().map(|(history, _)| history)
    }

    /// The same, and how long ago this proxy saw it.
    pub fn history_and_age(&self) -> Option<(History, Duration)> {
        self.0.news.sight.borrow().history()
    }

    /// Counters of the requests so far.
    pub fn counters(&self) -> Counters {
        let tally = &self.0.tally;
        Counters {
            stored: tally.stored.load(Relaxed),
            undated: tally.undated.load(Relaxed),
            rejected: tally.rejected.load(Relaxed),
            fetches: tally.fetches.load(Relaxed),
            unanswered: tally.unanswered.load(Relaxed),
            shed: tally.shed.load(Relaxed),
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
