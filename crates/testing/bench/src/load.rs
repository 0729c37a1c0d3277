//! The load generator's threads.

use std::ops::Range;
use std::sync::mpsc::{Receiver, Sender, TryRecvError, channel};
use std::thread::JoinHandle;

use anyhow::{Result, anyhow};
use wire::{Instant, Span};

use crate::network::Network;
use crate::talk::{Talk, Tracks};
use crate::{Media, Tally, now, seed, sleep_until};

/// A generator looks at its sockets this often and never waits on them, so that what is measured
/// does not pay for waking it. It adds up to this much to each delay.
const TICK: Span = Span::from_micros(200);

/// Time spent placing calls in each round, so that the calls that are up go on meanwhile.
const PLACING: Span = Span::from_micros(500);

/// The calls that one load generator thread runs, with both parties of each.
pub trait Crew: Send + 'static {
    /// Begins the next call, which has these `tracks`. Returns them with any that its kind of client adds.
    fn place(&mut self, tracks: Tracks) -> Tracks;

    /// How many of its calls are ready for media.
    fn calls_up(&self) -> usize;

    /// Has `talk` check what has come, and sends what it has to say.
    fn round(&mut self, talk: &mut Talk);
}

enum Order {
    Grow(usize),
    Count(Sender<usize>),
    Watch(Range<Instant>),
    Report(Sender<Tally>),
}

/// A thread for each crew. They end when this is dropped.
pub struct Load {
    orders: Vec<Sender<Order>>,
    threads: Vec<JoinHandle<Result<()>>>,
}

impl Load {
    /// Starts so many `threads` among the network's parties. `crew` is given each one's number.
    pub fn start<C: Crew>(
        network: &Network,
        media: Media,
        threads: usize,
        crew: impl Fn(usize) -> Result<C> + Sync,
    ) -> Result<Self> {
        network.among_parties(|| {
            let mut load = Self { orders: Vec::new(), threads: Vec::new() };
            for number in 0..threads {
                let (crew, (order, orders)) = (crew(number)?, channel());
                let work = move || run(crew, media, &orders);
                load.threads.push(std::thread::Builder::new().name("crew".into()).spawn(work)?);
                load.orders.push(order);
            }
            Ok(load)
        })
    }

    /// Starts to place calls, until there are so many.
    pub fn grow(&self, calls: usize) {
        for (place, order) in self.orders.iter().enumerate() {
            order.send(Order::Grow((calls + place) / self.orders.len())).ok();
        }
    }

    pub fn calls_up(&mut self) -> Result<usize> {
        Ok(self.ask(Order::Count)?.into_iter().sum())
    }

    /// Tallies the packets that are sent in `window`.
    pub fn watch(&self, window: Range<Instant>) {
        self.orders.iter().for_each(|order| drop(order.send(Order::Watch(window.clone()))));
    }

    /// The tally since the last one was taken.
    pub fn take_tally(&mut self) -> Result<Tally> {
        Ok(self.ask(Order::Report)?.into_iter().fold(Tally::default(), Tally::merge))
    }

    fn ask<T>(&mut self, question: impl Fn(Sender<T>) -> Order) -> Result<Vec<T>> {
        let (answer, answers) = channel();
        self.orders.iter().for_each(|order| drop(order.send(question(answer.clone()))));
        drop(answer);
        let answers: Vec<_> = answers.into_iter().collect();
        if answers.len() < self.orders.len() {
            self.stop()?;
        }
        Ok(answers)
    }

    fn stop(&mut self) -> Result<()> {
        self.orders.clear();
        let join =
            |thread: JoinHandle<_>| thread.join().unwrap_or_else(|_| Err(anyhow!("a generator panicked")));
        self.threads.drain(..).try_for_each(join)
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        self.stop().ok();
    }
}

fn run(mut crew: impl Crew, media: Media, orders: &Receiver<Order>) -> Result<()> {
    nix::sys::prctl::set_timerslack(1_000)?;
    let (mut talk, mut wanted) = (Talk::new(now(), seed()), 0);
    loop {
        let began = now();
        match orders.try_recv() {
            Ok(Order::Grow(calls)) => wanted = calls,
            Ok(Order::Count(answer)) => answer.send(crew.calls_up())?,
            Ok(Order::Watch(window)) => talk.window = window,
            Ok(Order::Report(answer)) => answer.send(talk.take_tally())?,
            Err(TryRecvError::Empty) => {}
            Err(TryRecvError::Disconnected) => return Ok(()),
        }
        while talk.calls() < wanted && now() < began + PLACING {
            let call = talk.calls();
            talk.begin(began, call, crew.place(media.of_call(call)));
        }
        crew.round(&mut talk);
        sleep_until(began + TICK);
    }
}
