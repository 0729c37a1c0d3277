//! A [`World`] whose relays spread a signed directory, and of which one may be stolen.

use std::collections::BTreeMap;
use std::sync::Arc;

use directory::{Event, Message, Replica, Signed, Voters};
use wire::{Channel, Identity, Instant, RelayId, Secret, Span};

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

/// The replica of a relay that starts `now`, and trusts that operator.
pub fn replica(now: Instant, id: RelayId, held: Arc<Signed>) -> Replica {
    let seed = Secret([0; 32]).derive(&id.weight(now.0).to_le_bytes());
    Replica::new(now, id, held, vec![publisher().signing_key()], seed)
}

/// The relays' replicas. What they fetch counts as in force at once. Its text means nothing, and the relays keep no leases.
pub struct Replicas {
    /// The relays, and any calls.
    pub world: World,
    /// Those of the relays that are not stolen.
    pub honest: BTreeMap<RelayId, Replica>,
    /// The voters of every directory.
    pub voters: Voters,
    /// Which of them have caught up since they started.
    pub caught_up: Vec<RelayId>,
    /// Which said that which other had forged a directory.
    pub accusations: Vec<(RelayId, RelayId)>,
    /// What has come for the stolen relay, and from whom.
    pub overheard: Vec<(RelayId, Message)>,
    /// A relay that gets no announcements and no pieces, as if media left no room for them.
    pub starved: Option<RelayId>,
}

impl Replicas {
    /// Every relay starts with the directory `first`, and has time to catch up. Then one is `stolen`.
    pub fn new(world: World, first: &Arc<Signed>, stolen: RelayId) -> Self {
        let voters = Voters::first(world.directory.relays());
        Self::with_voters(world, voters, first, stolen)
    }

    /// The same, with other voters than the usual ones.
    pub fn with_voters(world: World, voters: Voters, first: &Arc<Signed>, stolen: RelayId) -> Self {
        let (directory, (honest, caught_up, accusations, overheard)) =
            (world.directory.clone(), Default::default());
        let mut this = Self { world, voters, honest, caught_up, accusations, overheard, starved: None };
        directory.relays().for_each(|id| this.restart(id, first));
        this.run(Span::from_millis(2_500));
        this.honest.remove(&stolen);
        this.caught_up.retain(|&id| id != stolen);
        this
    }

    /// Starts a relay's replica afresh, with this directory on its disk.
    pub fn restart(&mut self, id: RelayId, held: &Arc<Signed>) {
        let mut replica = replica(self.world.now, id, held.clone());
        replica.set_in_force(held.version(), self.voters.clone());
        replica.set_neighbours(&self.world.relay(id).neighbours());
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
        self.world.relay(from).send_directory_message(now, to, Channel::Spread, bytes);
    }

    /// Whether every honest relay holds exactly this directory.
    pub fn all_hold(&self, signed: &Signed) -> bool {
        self.honest.values().all(|replica| **replica.held() == *signed)
    }

    /// The honest relays that have no lease.
    pub fn unleased(&self) -> Vec<RelayId> {
        self.honest.iter().filter(|it| it.1.current_until() <= self.world.now).map(|it| *it.0).collect()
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
        for (at, from, channel, bytes) in std::mem::take(&mut self.world.directory_messages) {
            match self.honest.iter_mut().find(|(id, _)| address(**id) == at) {
                Some((&id, _)) if self.starved == Some(id) && channel == Channel::Spread => {}
                Some((_, replica)) => replica.handle_message(now, from, channel, &bytes),
                None => self.overheard.push((from, wire::decode(&bytes).expect("replicas make sense"))),
            }
        }
        for (&id, replica) in &mut self.honest {
            if replica.in_force() != replica.held().version() {
                replica.set_in_force(replica.held().version(), self.voters.clone());
            }
            if now.0 % directory::LOOK_EVERY.0 < STEP.0 {
                replica.set_neighbours(&self.world.relay(id).neighbours());
            }
            replica.advance(now);
            while let Some(event) = replica.poll_event() {
                match event {
                    Event::Send(to, channel, message) => {
                        self.world.relay(id).send_directory_message(now, to, channel, message)
                    }
                    Event::CaughtUp => self.caught_up.push(id),
                    Event::Forged(by) => self.accusations.push((id, by)),
                    Event::Fetched(_) | Event::Voted(..) => {}
                }
            }
        }
    }
}
