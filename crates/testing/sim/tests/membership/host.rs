//! A relay's host: a process that does what the daemon does, and a disk that outlives it.

use directory::{Ballot, Event, Replica, Version};
use emulation::Dice;
use wire::{Channel, Instant, RelayId, Secret, Span};

use crate::checker::Checker;
use crate::world::{Message, publisher};

#[derive(Clone)]
pub struct Disk {
    pub version: Version,
    pub promise: Ballot,
}

pub struct Host {
    pub id: RelayId,
    pub disk: Disk,
    /// What it has held before. The first is what a relay with an empty disk starts from.
    pub backups: Vec<Disk>,
    /// Whether its disk has gone back, and has yet to be brought up to date.
    pub has_forgotten: bool,
    pub process: Option<Process>,
    /// Its side of a partition.
    pub side: usize,
}

pub struct Process {
    pub replica: Replica,
    pub inbox: Vec<Message>,
    pub paused_until: Instant,
    /// Its clock begins anew.
    clock_offset: Span,
    confirmed_at_start: Version,
    has_caught_up: bool,
    wakes: Instant,
}

impl Host {
    pub fn start(&mut self, now: Instant, checker: &Checker, dice: &mut Dice) {
        let (edition, clock_offset) = (&checker.editions[&self.disk.version], dice.within(Span(now.0)));
        let (publishers, seed) = (vec![publisher().signing_key()], Secret(dice.seed()));
        let mut replica = Replica::new(now - clock_offset, self.id, edition.signed.clone(), publishers, seed);
        replica.set_in_force(self.disk.version, edition.voters.clone());
        replica.vote(&self.disk.promise);
        self.process = Some(Process {
            replica,
            inbox: Vec::new(),
            paused_until: now,
            clock_offset,
            confirmed_at_start: checker.newest_confirmed(),
            has_caught_up: false,
            wakes: Instant(0),
        });
    }

    /// Its replica, unless it is dead or paused.
    pub fn replica(&mut self, now: Instant) -> Option<&mut Replica> {
        let process = self.process.as_mut().filter(|it| now >= it.paused_until)?;
        process.wakes = Instant(0);
        Some(&mut process.replica)
    }

    /// The directory with which it would start a call, if it would.
    pub fn leased(&self, now: Instant) -> Option<Version> {
        let process = self.process.as_ref()?;
        (now - process.clock_offset < process.replica.current_until()).then(|| process.replica.in_force())
    }

    /// Returns what it sends. Applying and storing each take a random time.
    pub fn advance(
        &mut self,
        now: Instant,
        checker: &Checker,
        dice: &mut Dice,
    ) -> Vec<(RelayId, Channel, Vec<u8>)> {
        let Some(process) = self.process.as_mut().filter(|it| now >= it.paused_until) else {
            return Vec::new();
        };
        let (replica, now, mut sent) = (&mut process.replica, now - process.clock_offset, Vec::new());
        for Message { from, channel, bytes } in process.inbox.drain(..) {
            replica.handle_message(now, from, channel, &bytes);
            process.wakes = now;
        }
        let held = replica.held().version();
        if replica.in_force() != held && dice.chance(0.2) {
            replica.set_in_force(held, checker.editions[&held].voters.clone());
            process.wakes = now;
        }
        if dice.chance(0.1) {
            if self.disk.version != replica.in_force() {
                self.backups.push(self.disk.clone());
            }
            self.disk.version = replica.in_force();
            if replica.is_voter() {
                self.disk.promise = replica.promised().clone();
            }
            replica.set_kept(self.disk.version);
            replica.set_stored_promise(self.disk.promise.version);
            self.has_forgotten &= !process.has_caught_up;
        }
        if now >= process.wakes {
            process.wakes = replica.advance(now);
        }
        while let Some(event) = replica.poll_event() {
            match event {
                Event::Send(to, channel, bytes) => sent.push((to, channel, bytes)),
                Event::CaughtUp => {
                    checker.check_catching_up(replica.held().version(), process.confirmed_at_start);
                    process.has_caught_up = true;
                }
                _ => {}
            }
        }
        sent
    }
}
