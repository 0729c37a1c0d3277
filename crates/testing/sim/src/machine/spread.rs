//! The daemon's part in spreading the directory: it runs the shipped [`Replica`], applies what that fetches, and
//! gives the lanes its lease.

use std::sync::Arc;

use directory::{Event, LOOK_EVERY, Replica, Signed, Voters};
use wire::{Directory, Identity, Instant, PublicKey, RelayId, Secret, Span};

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
    /// The voters of them all.
    pub voters: Voters,
}

/// What outlives a relay's process.
#[derive(Clone)]
pub struct Disk {
    pub catalogue: Arc<Catalogue>,
    /// The place in it of the directory in force.
    pub version: usize,
}

impl Disk {
    /// One with the first of these `versions`, each of which is a text and what that says.
    pub fn new(versions: impl IntoIterator<Item = (String, Arc<Directory>)>) -> Self {
        let publisher = Identity::new(&Secret([0; 32]));
        let sign = |((text, directory), serial): ((String, _), _)| {
            (Signed::new(&text, serial, &publisher).into(), directory)
        };
        let versions: Vec<(_, Arc<Directory>)> = versions.into_iter().zip(1..).map(sign).collect();
        let voters = Voters::first(versions.last().expect("there is a first").1.relays());
        Self {
            catalogue: Catalogue { publisher: publisher.signing_key(), versions, voters }.into(),
            version: 0,
        }
    }
}

pub struct Spread {
    pub replica: Replica,
    pub disk: Disk,
    /// When the directory that was fetched, and the end of catching up, take effect.
    applied_at: Instant,
    has_caught_up: bool,
    /// The first of those has not yet.
    pub is_catching_up: bool,
    deadline: Instant,
    next_look: Instant,
    neighbours: Vec<(RelayId, bool)>,
}

impl Spread {
    pub fn new(now: Instant, id: RelayId, disk: Disk, seed: Secret) -> Self {
        let Catalogue { publisher, versions, voters } = &*disk.catalogue;
        let mut replica = Replica::new(now, id, versions[disk.version].0.clone(), vec![*publisher], seed);
        replica.set_in_force(replica.held().version(), voters.clone());
        Self {
            replica,
            disk,
            applied_at: Instant::NEVER,
            has_caught_up: false,
            is_catching_up: true,
            deadline: now,
            next_look: now,
            neighbours: Vec::new(),
        }
    }

    pub fn publish(&mut self, now: Instant, signed: Arc<Signed>) {
        self.replica.hold(signed);
        (self.applied_at, self.deadline) = (now + APPLYING, now);
    }

    pub fn advance(&mut self, now: Instant, threads: &mut [Thread]) {
        if now < self.deadline(&threads[0]) {
            return;
        }
        for (from, channel, message) in std::mem::take(&mut threads[0].directory_messages) {
            self.replica.handle_message(now, from, channel, &message);
        }
        let versions = &self.disk.catalogue.versions;
        let place = |held: &Signed| versions.iter().position(|(it, _)| it.head() == held.head());
        if now >= self.applied_at {
            self.disk.version = place(self.replica.held()).expect("only what was published is held");
            for thread in &mut *threads {
                thread.relay.set_directory(now, versions[self.disk.version].1.clone());
                thread.wakes = Instant(0);
            }
            self.replica.set_in_force(self.replica.held().version(), self.disk.catalogue.voters.clone());
            (self.applied_at, self.next_look) = (Instant::NEVER, now);
        }
        if now >= self.next_look {
            let neighbours = threads[0].relay.neighbours();
            if neighbours != self.neighbours {
                self.replica.set_neighbours(&neighbours);
            }
            (self.neighbours, self.next_look) = (neighbours, now + LOOK_EVERY);
        }
        self.deadline = self.replica.advance(now);
        while let Some(event) = self.replica.poll_event() {
            match event {
                Event::Send(to, channel, message) => {
                    threads[0].relay.send_directory_message(now, to, channel, message)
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
        threads.iter_mut().for_each(|thread| thread.relay.set_current_until(self.replica.current_until()));
        if self.has_caught_up && self.applied_at == Instant::NEVER {
            self.is_catching_up = false;
            threads.iter_mut().for_each(|thread| thread.relay.set_catching_up(false));
        }
    }

    pub fn deadline(&self, first: &Thread) -> Instant {
        if first.directory_messages.is_empty() {
            self.deadline.min(self.applied_at).min(self.next_look)
        } else {
            Instant(0)
        }
    }
}
