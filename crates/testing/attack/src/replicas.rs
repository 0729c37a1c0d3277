//! A [`World`] whose relays spread a signed directory, and of which one may be stolen.

use std::collections::BTreeMap;
use std::sync::Arc;

use directory::{Event, Message, Replica, Signed};
use wire::{Identity, RelayId, Secret, Span};

use crate::{World, address};

/// How often messages pass between the relays and their replicas.
const STEP: Span = Span::from_millis(2);

/// The operator's key.
pub fn publisher() -> Identity {
    Identity::new(&Secret([9; 32]))
}

/// A directory of so many `lines`, all of which depend on `salt`.
pub fn signed(serial: u64, salt: u64, lines: u64, by: &Identity) -> Arc<Signed> {
    let text: String = (0..lines).map(|line| format!("{:048x}\n", wire::mix(salt, line))).collect();
    Signed::new(&text, serial, by).into()
}

/// The relays' replicas. What they fetch is not applied, since its text means nothing.
pub struct Replicas {
    /// The relays, and any calls.
    pub world: World,
    /// Those of the relays that are not stolen.
    pub honest: BTreeMap<RelayId, Replica>,
    /// Which of them have caught up since they started.
    pub caught_up: Vec<RelayId>,
    /// Which said that which other had forged a directory.
    pub accusations: Vec<(RelayId, RelayId)>,
    /// What has come for the stolen relay, and from whom.
    pub overheard: Vec<(RelayId, Message)>,
    /// A relay that gets none of these messages, as if media left no room for them.
    pub starved: Option<RelayId>,
}

impl Replicas {
    /// Every relay starts with the directory `first`, and has time to catch up. Then one is `stolen`.
    pub fn new(world: World, first: &Arc<Signed>, stolen: RelayId) -> Self {
        let (directory, (honest, caught_up, accusations, overheard)) =
            (world.directory.clone(), Default::default());
        let mut this = Self { world, honest, caught_up, accusations, overheard, starved: None };
        directory.relays().for_each(|id| this.restart(id, first));
        this.run(Span::from_millis(2_500));
        this.honest.remove(&stolen);
        this.caught_up.retain(|&id| id != stolen);
        this
    }

    /// Starts a relay's replica afresh, with this directory on its disk.
    pub fn restart(&mut self, id: RelayId, held: &Arc<Signed>) {
        let mut replica = Replica::new(self.world.now, id, held.clone(), vec![publisher().signing_key()]);
        replica.set_neighbours(self.world.relay(id).neighbours());
        self.caught_up.retain(|&other| other != id);
        self.honest.insert(id, replica);
    }

    /// Gives a directory to one relay.
    pub fn publish(&mut self, at: RelayId, signed: &Arc<Signed>) {
        self.honest.get_mut(&at).expect("it is honest").hold(signed.clone());
    }

    /// Sends any bytes on a trunk.
    pub fn send(&mut self, from: RelayId, to: RelayId, bytes: Vec<u8>) {
        let now = self.world.now;
        self.world.relay(from).send_directory_message(now, to, wire::Channel::Spread, bytes);
    }

    /// Whether every honest relay holds exactly this directory.
    pub fn all_hold(&self, signed: &Signed) -> bool {
        self.honest.values().all(|replica| **replica.held() == *signed)
    }

    /// Lets time pass.
    pub fn run(&mut self, span: Span) {
        self.run_with(span, |_| {});
    }

    /// The same, with a `thief` who acts at every step.
    pub fn run_with(&mut self, span: Span, mut thief: impl FnMut(&mut Self)) {
        for _ in 0..span.0.div_ceil(STEP.0) {
            thief(self);
            self.step();
            self.world.run(STEP);
        }
    }

    fn step(&mut self) {
        let now = self.world.now;
        for (at, from, _, bytes) in std::mem::take(&mut self.world.directory_messages) {
            match self.honest.iter_mut().find(|(id, _)| address(**id) == at) {
                Some((&id, _)) if self.starved == Some(id) => {}
                Some((_, replica)) => replica.handle_message(now, from, &bytes),
                None => self.overheard.push((from, wire::decode(&bytes).expect("replicas make sense"))),
            }
        }
        for (&id, replica) in &mut self.honest {
            replica.advance(now);
            while let Some(event) = replica.poll_event() {
                match event {
                    Event::Send(to, message) => {
                        self.world.relay(id).send_directory_message(now, to, wire::Channel::Spread, message)
                    }
                    Event::CaughtUp => self.caught_up.push(id),
                    Event::Forged(by) => self.accusations.push((id, by)),
                    Event::Fetched(_) | Event::Voted(..) => {}
                }
            }
        }
    }
}
