//! The thread that runs the core and moves the parties' packets.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use daemon::{Problem, secrets};
use net::{Bell, Inbox};
use nix::sys::epoll::{EpollEvent, EpollFlags};
use sidecar::{QUIET_TIME, Settings, Sidecar};
use tokio::sync::{mpsc, oneshot};
use tracing::warn;
use wire::{Instant, Span};

use crate::folder::Folder;
use crate::ports::Ports;

/// How much of each kind of work is done in one turn, so that a flood of one leaves time for the others.
const SOCKETS_IN_A_TURN: usize = 512;
const ORDERS_IN_A_TURN: usize = 4;
const CHANGES_IN_A_TURN: usize = 32;

/// The orders that may wait for this thread, and the changes that may wait for the disk.
const WAITING_ORDERS: usize = 64;
const WAITING_CHORES: usize = 4_096;

/// While several sockets have input at each turn, turns are this far apart. A wake-up costs more than a packet.
const BEAT: Span = Span::from_millis(1);

/// The thread's share of a core is measured over this long.
const BUSY_WINDOW: Span = Span::from_secs(1);

/// The time between tries to write what the disk has refused.
const RETRY_INTERVAL: Span = Span::from_secs(1);

/// What the bell is registered with.
const BELL: u64 = u64::MAX;

/// Work for the media thread, which is run until it returns something. That is done once its changes are saved.
type Order = Box<dyn FnMut(&mut Media, Instant) -> Option<Chore> + Send>;

/// Work for the thread that has the folder.
type Chore = Box<dyn FnOnce(&mut Folder) + Send>;

pub(crate) struct Media {
    pub sidecar: Sidecar,
    pub ports: Ports,
    /// The share of a core that this thread has lately used.
    pub busy: f64,
    /// How often a party could not be saved.
    pub unsaved: Arc<AtomicU64>,
    /// When `busy` was measured, and how long the thread has worked since.
    window: (Instant, Span),
    chores: mpsc::Sender<Chore>,
    /// Orders that have no answer yet.
    open: Vec<Order>,
    /// Answers that wait for the changes before them.
    answers: Vec<Chore>,
}

/// Reaches the media thread from others.
#[derive(Clone)]
pub(crate) struct Handle {
    orders: mpsc::Sender<Order>,
    bell: Arc<Bell>,
}

impl Handle {
    /// Runs `question` on the media thread, and returns its answer once all that it has changed is saved.
    pub async fn ask<T: Send + 'static>(
        &self,
        question: impl FnOnce(&mut Media, Instant) -> T + Send + 'static,
    ) -> T {
        let mut question = Some(question);
        self.ask_until(move |media, now| question.take().map(|ask| ask(media, now))).await
    }

    /// The same, but it is asked at each turn until it has an answer, and before each later question. So that can't
    /// change an answer that was due.
    pub async fn ask_until<T: Send + 'static>(
        &self,
        mut question: impl FnMut(&mut Media, Instant) -> Option<T> + Send + 'static,
    ) -> T {
        let (reply, answer) = oneshot::channel();
        let mut reply = Some(reply);
        let order: Order = Box::new(move |media, now| {
            let (outcome, reply) = (question(media, now)?, reply.take()?);
            Some(Box::new(|_| drop(reply.send(outcome))))
        });
        self.orders.send(order).await.ok();
        self.bell.ring();
        answer.await.expect("the media thread runs for as long as the process")
    }

    /// Returns if the media thread has panicked.
    pub async fn ended(&self) {
        self.orders.closed().await;
    }
}

/// Restores the parties in `folder`, and starts the threads.
pub(crate) fn start(settings: Settings, mut folder: Folder) -> Result<Handle, Problem> {
    let (mut sidecar, mut ports) = (Sidecar::new(settings, secrets::random().0), Ports::new(settings.ips)?);
    folder.load(|saved| sidecar.restore(now(), saved, &mut ports))?;
    if !folder.is_complete() {
        sidecar.keep_quiet(now(), daemon::own_addresses().collect());
    }
    let bell = Arc::new(Bell::new().map_err(Problem::exhausted)?);
    let input = EpollEvent::new(EpollFlags::EPOLLIN, BELL);
    ports.epoll.add(&*bell, input).map_err(|errno| Problem::exhausted(errno.into()))?;

    let (chores, mut waiting) = mpsc::channel::<Chore>(WAITING_CHORES);
    spawn("folder", move || std::iter::from_fn(|| waiting.blocking_recv()).for_each(|it| it(&mut folder)))?;
    let (busy, unsaved, open, answers) = Default::default();
    let media = Media { sidecar, ports, busy, unsaved, window: (now(), Span::ZERO), chores, open, answers };
    let (orders, waiting) = mpsc::channel(WAITING_ORDERS);
    let handle = Handle { orders, bell: bell.clone() };
    spawn("media", move || media.run(&bell, waiting)).map(|()| handle)
}

fn spawn(name: &str, work: impl FnOnce() + Send + 'static) -> Result<(), Problem> {
    std::thread::Builder::new().name(name.into()).spawn(work).map(drop).map_err(Problem::exhausted)
}

impl Media {
    fn run(mut self, bell: &Bell, mut orders: mpsc::Receiver<Order>) {
        let (mut events, mut inbox) = ([EpollEvent::empty(); SOCKETS_IN_A_TURN], Inbox::default());
        let (mut is_saved, mut retry_at, complete_at) = (false, now(), now() + QUIET_TIME);
        loop {
            let limit = (self.sidecar.deadline() - now()).min(if is_saved { BUSY_WINDOW } else { BEAT });
            let ready = self.ports.epoll.wait(&mut events, limit.0.div_ceil(1_000) as u16).unwrap_or(0);
            let began = now();
            for event in &events[..ready] {
                match event.data() {
                    BELL => self.obey(bell, &mut orders),
                    index => self.read(index as usize, &mut inbox),
                }
            }
            self.sidecar.advance(now(), &mut self.ports);
            self.review_orders();
            is_saved = self.save();
            if began >= retry_at {
                self.chores.try_send(Box::new(Folder::retry)).ok();
                if began >= complete_at {
                    self.chores.try_send(Box::new(Folder::mark_complete)).ok();
                }
                retry_at = began + RETRY_INTERVAL;
            }
            self.measure(began);
            if (2..SOCKETS_IN_A_TURN).contains(&ready) {
                std::thread::sleep((began + BEAT - now()).into());
            }
        }
    }

    fn read(&mut self, index: usize, inbox: &mut Inbox) {
        let Some((socket, port)) = self.ports.get(index) else { return };
        socket.receive(inbox);
        let now = now();
        for (arrived, from, datagram) in inbox.with_arrivals() {
            self.sidecar.handle_datagram((now, at(arrived)), port, from, datagram, &mut self.ports);
        }
    }

    fn obey(&mut self, bell: &Bell, orders: &mut mpsc::Receiver<Order>) {
        bell.hush();
        for order in std::iter::from_fn(|| orders.try_recv().ok()).take(ORDERS_IN_A_TURN) {
            self.open.push(order);
            self.review_orders();
        }
        if !orders.is_empty() {
            bell.ring();
        }
    }

    /// Runs the open orders, the oldest first.
    fn review_orders(&mut self) {
        for mut order in std::mem::take(&mut self.open) {
            match order(self, now()) {
                Some(answer) => self.answers.push(answer),
                None => self.open.push(order),
            }
        }
    }

    /// Hands some changes to the folder's thread, and after the last of them the answers. Says whether none is left.
    fn save(&mut self) -> bool {
        for _ in 0..CHANGES_IN_A_TURN {
            let Ok(place) = self.chores.try_reserve() else { break };
            if let Some((slot, saved)) = self.sidecar.poll_change() {
                let unsaved = self.unsaved.clone();
                place.send(Box::new(move |folder| {
                    if let Err(error) = folder.save(slot, saved.as_ref()) {
                        unsaved.fetch_add(1, Relaxed);
                        warn!("a party could not be saved yet, and may be lost in a restart: {error}");
                    }
                }));
            } else if let Some(answer) = self.answers.pop() {
                place.send(answer);
            } else {
                return true;
            }
        }
        false
    }

    /// Counts a turn that `began` then. The time that the kernel takes from the thread meanwhile counts too.
    fn measure(&mut self, began: Instant) {
        let ((since, worked), now) = (&mut self.window, now());
        *worked += now - began;
        if now >= *since + BUSY_WINDOW {
            self.busy = worked.0 as f64 / (now - *since).0 as f64;
            self.window = (now, Span::ZERO);
        }
    }
}

/// The core's clock counts from the host's boot.
fn now() -> Instant {
    at(net::since_boot())
}

fn at(since_boot: Duration) -> Instant {
    Instant(0) + since_boot.into()
}
