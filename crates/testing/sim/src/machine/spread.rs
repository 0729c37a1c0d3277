//! The daemon's part in spreading the directory: it runs the shipped [`Replica`], and applies what that fetches.

use std::sync::Arc;

use directory::{Event, Replica, Signed};
use relay::Relay;
use wire::{Directory, Instant, PublicKey, RelayId, Span};

use super::thread::Thread;

/// How long the daemon may take to check, parse and store the directory of 8,400 relays, on a thread of its own. The
/// first two were measured at 66 ms.
const APPLYING: Span = Span::from_millis(300);

/// The directories of a run, which all its machines share.
pub struct Catalogue {
    /// Whose signature they bear.
    pub publisher: PublicKey,
    /// Each as it was signed, and as it reads.
    pub versions: Vec<(Arc<Signed>, Arc<Directory>)>,
}

/// What outlives a relay's process.
#[derive(Clone)]
pub struct Disk {
    pub catalogue: Arc<Catalogue>,
    /// The place in it of the directory in force.
    pub version: usize,
}

pub struct Spread {
    pub replica: Replica,
    pub disk: Disk,
    /// When the directory that was fetched, and the end of catching up, take effect.
    applied_at: Instant,
    has_caught_up: bool,
    deadline: Instant,
}

impl Spread {
    pub fn new(now: Instant, id: RelayId, relay: &Relay, disk: Disk) -> Self {
        let Catalogue { publisher, versions } = &*disk.catalogue;
        let mut replica = Replica::new(now, id, versions[disk.version].0.clone(), vec![*publisher]);
        replica.set_neighbours(relay.neighbours());
        Self { replica, disk, applied_at: Instant::NEVER, has_caught_up: false, deadline: now }
    }

    pub fn publish(&mut self, now: Instant, signed: Arc<Signed>) {
        self.replica.hold(signed);
        (self.applied_at, self.deadline) = (now + APPLYING, now);
    }

    pub fn advance(&mut self, now: Instant, threads: &mut [Thread]) {
        if now < self.deadline(&threads[0]) {
            return;
        }
        for (from, _, message) in std::mem::take(&mut threads[0].directory_messages) {
            self.replica.handle_message(now, from, &message);
        }
        let versions = &self.disk.catalogue.versions;
        let place = |held: &Signed| versions.iter().position(|(it, _)| it.head() == held.head());
        if now >= self.applied_at {
            self.disk.version = place(self.replica.held()).expect("only what was published is held");
            for thread in &mut *threads {
                thread.relay.set_directory(now, versions[self.disk.version].1.clone());
                thread.wakes = Instant(0);
            }
            self.replica.set_neighbours(threads[0].relay.neighbours());
            self.applied_at = Instant::NEVER;
        }
        self.deadline = self.replica.advance(now);
        while let Some(event) = self.replica.poll_event() {
            match event {
                Event::Send(to, message) => {
                    threads[0].relay.send_directory_message(now, to, wire::Channel::Spread, message)
                }
                Event::Fetched(signed) => {
                    // Each copy is checked, and then replaced by the shared one to save memory.
                    let shared = &versions[place(&signed).expect("only what was published is fetched")].0;
                    assert!(signed == *shared, "the copy that was fetched differs");
                    self.replica.hold(shared.clone());
                    self.applied_at = now + APPLYING;
                }
                Event::CaughtUp => self.has_caught_up = true,
                Event::Forged(_) | Event::Voted(..) => unreachable!("nobody forges, or asks for votes"),
            }
        }
        if self.has_caught_up && self.applied_at == Instant::NEVER {
            threads.iter_mut().for_each(|thread| thread.relay.set_catching_up(false));
        }
    }

    pub fn deadline(&self, first: &Thread) -> Instant {
        if first.directory_messages.is_empty() { self.deadline.min(self.applied_at) } else { Instant(0) }
    }
}
