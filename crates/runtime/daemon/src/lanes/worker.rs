//! The thread that runs one lane, or several when cores are few.

use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;

use net::{Bell, Waiter};
use relay::Relay;
use tokio::sync::mpsc;
use wire::{Instant, Span};

use super::Order;
use super::beat::{Beat, Intake};
use super::busy::{Busy, thread_time};
use super::io::LOOK_AT_RIG;
use super::lane::{Buffers, Lane};
use super::receiving::Receiving;
use super::reserve::Reserve;
use super::stalls::Stalls;
use crate::clock::Clock;
use crate::watchdog::Turns;

/// Most orders that a lane runs before its socket is read again.
const ORDERS_IN_A_TURN: usize = 64;

/// An idle lane wakes this often, to read the link state that has been queued for it.
const LONGEST_SLEEP: Span = Span::from_secs(10);

/// Output for which the device had no room is offered again after this long.
const RETRY_OUTPUT: Span = Span::from_micros(100);

pub(super) struct Worker {
    pub lanes: Vec<(Lane, mpsc::Receiver<Order>)>,
    /// What shows that those lanes have input.
    pub sources: Vec<OwnedFd>,
    pub bell: Arc<Bell>,
    pub turns: Turns,
    pub receiving: Arc<Receiving>,
    pub tcp_threads: crate::tcp::Threads,
    pub reserve: Arc<Reserve>,
    pub clock: Clock,
}

impl Worker {
    /// Runs until the process ends.
    pub fn run(mut self) -> ! {
        let (bell, clock) = (self.bell.clone(), self.clock);
        let mut buffers = Buffers::default();
        let mut beat =
            Beat::new(self.lanes.iter().map(|(lane, _)| lane.io.kernel.buffer_bytes()).min().unwrap_or(0));
        let (mut stalls, mut busy) = (Stalls::default(), Busy::default());
        self.receiving.claim();
        let has_rig = self.lanes.iter().any(|(lane, _)| lane.has_rig());
        let longest_sleep = if has_rig { LOOK_AT_RIG.into() } else { LONGEST_SLEEP };
        let mut spare_memory = 0;
        loop {
            self.turns.count();
            let began = clock.now();
            let has_orders = self.obey();
            let mut intake = Intake::default();
            self.lanes.iter_mut().for_each(|(lane, _)| lane.turn(&mut buffers, &mut busy, &mut intake));
            let worked = clock.now();
            stalls.note("working", began, worked);
            let is_behind = self.lanes.iter().any(|(lane, _)| lane.has_spooled());
            if is_behind {
                self.reserve.release();
            }
            let retry = self.lanes.iter().any(|(lane, _)| lane.has_unsent()).then_some(worked + RETRY_OUTPUT);
            let due = match beat.next(began, intake).into_iter().chain(retry).min() {
                _ if has_orders || is_behind => worked,
                Some(next) => {
                    let due = self.earliest(Relay::firm_deadline).min(next).max(worked);
                    std::thread::sleep((due - worked).into());
                    due
                }
                None => {
                    let turns = || self.lanes.iter().filter_map(|(lane, _)| lane.turn.as_ref());
                    let due = turns().map(|it| it.deadline()).fold(self.earliest(Relay::deadline), Ord::min);
                    let due = due.clamp(worked, worked + longest_sleep);
                    let sources =
                        self.sources.iter().map(AsFd::as_fd).chain(turns().flat_map(|it| it.sources()));
                    let mut waiter = Waiter::new([bell.as_fd()].into_iter().chain(sources));
                    waiter.wait((due - worked).into());
                    if waiter.has_input(0) {
                        bell.hush();
                    }
                    due
                }
            };
            let woke = clock.now();
            stalls.note("waking", due, woke);
            if worked < due && due <= woke {
                beat.note_lateness(woke - due);
            }
            let slept = if due > worked { woke - worked } else { Span::ZERO };
            for (Lane { io, relay, .. }, _) in &mut self.lanes {
                io.end_turn(slept.into(), &|| relay.pulse(woke));
            }
            (busy.receiving, busy.connections) = (self.receiving.share(), self.tcp_threads.spent_for_each());
            if let Some(share) = busy.note(woke, slept, thread_time) {
                self.lanes.iter_mut().for_each(|(lane, _)| lane.relay.note_busy(share));
                beat.fullness = self.lanes.iter().map(|(it, _)| it.relay.cpu_fullness()).fold(0.0, f64::max);
                let wanted = self.lanes.iter().map(|(lane, _)| lane.memory_for_takeover(woke)).sum();
                self.reserve.want(std::mem::replace(&mut spare_memory, wanted), wanted);
            }
        }
    }

    fn earliest(&self, deadline: impl Fn(&Relay) -> Instant) -> Instant {
        self.lanes.iter().map(|(lane, _)| deadline(&lane.relay)).min().unwrap_or(Instant::NEVER)
    }

    /// Runs some of the waiting orders, and returns whether there are more.
    fn obey(&mut self) -> bool {
        for (lane, orders) in &mut self.lanes {
            for order in std::iter::from_fn(|| orders.try_recv().ok()).take(ORDERS_IN_A_TURN) {
                order(lane, self.clock.now());
            }
        }
        self.lanes.iter().any(|(_, orders)| !orders.is_empty())
    }
}
