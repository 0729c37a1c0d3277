//! A relay's process: its lanes, and the clock that they share.

use emulation::Clock;
use relay::Event;
use wire::{Instant, Outbox};

use super::floating::Floating;
use super::spread::Spread;
use super::thread::Thread;
use super::turn::Turn;

/// A running relay, and all that dies with it.
pub struct Process {
    /// One for each lane.
    pub threads: Vec<Thread>,
    /// Only in a large world, or a run that publishes a directory.
    pub spread: Option<Box<Spread>>,
    /// Only in a world that has calls by TURN.
    pub turn: Option<Box<Turn>>,
    /// Only in a world that has floating addresses.
    pub floating: Option<Box<Floating>>,
    pub clock: Clock,
    pub paused: bool,
    /// A paused process gets its SIGTERM when it wakes.
    pub told_to_drain: bool,
}

impl Process {
    /// Runs the lanes, each into its own outbox, and says when one next needs to run.
    pub fn advance(&mut self, now: Instant, out: &mut [Outbox], mut log: impl FnMut(Event)) -> Instant {
        self.spread.iter_mut().for_each(|it| it.advance(self.clock.read(now), &mut self.threads));
        if let Some((turn, spread)) = self.turn.as_mut().zip(self.spread.as_ref()) {
            let directory = &spread.disk.catalogue.versions[spread.disk.version].1;
            turn.follow(directory, spread.is_catching_up, spread.replica.current_until());
        }
        if let Some((floating, spread)) = self.floating.as_mut().zip(self.spread.as_ref()) {
            floating.follow(self.clock.read(now), &spread.disk.catalogue.versions[spread.disk.version].1);
        }
        self.advance_floating(now);
        self.turn.iter_mut().for_each(|turn| turn.feed(now, &mut self.threads));
        // The lanes carry the allocations' calls, and so drain after those have ended. No run lasts as long as `drain_s`.
        let has_handed_over =
            || self.floating.as_ref().is_none_or(|it| it.has_handed_over(self.clock.read(now)));
        let must_drain =
            self.told_to_drain && has_handed_over() && self.turn.as_mut().is_none_or(|turn| turn.drain());
        // The others run only when the daemon's threads would wake, so that a lane which oversleeps is found out.
        let is_due = |lane: usize, it: &Thread| lane == 0 || now >= it.wakes || must_drain != it.draining;
        for (lane, (thread, out)) in self.threads.iter_mut().zip(out).enumerate() {
            if is_due(lane, thread) {
                thread.wakes = thread.advance(now, must_drain, out, &mut log);
            }
        }
        for lane in 0..self.threads.len() {
            while let Some(message) = self.threads[lane].relay.poll_lane_message() {
                self.threads[usize::from(message.to)].tell(now, message);
            }
        }
        self.advance_floating(now);
        let floating = self.floating.as_ref().map(|it| self.clock.when(it.deadline()));
        let spread = self.spread.as_ref().map(|it| self.clock.when(it.deadline(&self.threads[0])));
        let turn = self.turn.as_mut().map(|turn| turn.collect(now, &mut self.threads));
        self.threads
            .iter()
            .map(|thread| thread.wakes)
            .chain(spread)
            .chain(turn)
            .chain(floating)
            .min()
            .unwrap_or(Instant::NEVER)
    }

    fn advance_floating(&mut self, now: Instant) {
        if let Some(floating) = &mut self.floating {
            floating.advance(
                self.clock.read(now),
                self.told_to_drain,
                &mut self.threads,
                self.turn.as_deref_mut(),
            );
        }
    }

    /// Whether it may exit.
    pub fn is_drained(&self) -> bool {
        self.threads.iter().all(|thread| thread.relay.is_drained())
    }
}
