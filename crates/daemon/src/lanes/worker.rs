//! The thread that runs one lane, or several when cores are few.

use std::os::fd::AsFd;
use std::sync::Arc;

use tokio::sync::mpsc;
use wire::{Instant, Span};

use super::Order;
use super::lane::{Buffers, Lane};
use crate::clock::Clock;
use crate::udp::{Bell, Waiter};

/// Orders carried out before the socket is read again.
const ORDERS_IN_A_TURN: usize = 64;

/// A busy thread lets input gather for this long instead of waking for each datagram, since a
/// wake-up costs more than a datagram does. See journal/letting-input-gather.md.
const GATHER: Span = Span::from_micros(500);

pub(super) struct Worker {
    pub lanes: Vec<(Lane, mpsc::Receiver<Order>)>,
    pub bell: Arc<Bell>,
    pub clock: Clock,
}

impl Worker {
    /// Runs until the process ends.
    pub fn run(mut self) -> ! {
        let (bell, clock) = (self.bell.clone(), self.clock);
        let sockets: Vec<_> = self.lanes.iter().map(|(lane, _)| lane.socket.clone()).collect();
        let mut waiter =
            Waiter::new([bell.as_fd()].into_iter().chain(sockets.iter().map(|socket| socket.as_fd())));
        let mut buffers = Buffers::default();
        let mut last_input = Instant::default();
        loop {
            let began = clock.now();
            let received: usize = self.lanes.iter_mut().map(|(lane, _)| lane.turn(&mut buffers)).sum();
            let is_busy = received > 1 || (received == 1 && began - last_input < GATHER);
            if received > 0 {
                last_input = began;
            }
            if is_busy {
                std::thread::sleep((self.deadline().min(began + GATHER) - clock.now()).into());
            }
            waiter.wait((self.deadline() - clock.now()).min(Span::from_secs(1)).into());
            if waiter.has_input(0) {
                self.obey();
            }
        }
    }

    fn deadline(&self) -> Instant {
        self.lanes.iter().map(|(lane, _)| lane.relay.deadline()).min().unwrap_or(Instant::NEVER)
    }

    fn obey(&mut self) {
        self.bell.hush();
        for (lane, orders) in &mut self.lanes {
            for order in std::iter::from_fn(|| orders.try_recv().ok()).take(ORDERS_IN_A_TURN) {
                order(lane, self.clock.now());
            }
            if !orders.is_empty() {
                self.bell.ring();
            }
        }
    }
}
