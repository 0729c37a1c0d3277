//! A scenario's `deny` and `publish`. Each gives one relay a new directory, which then spreads as it does in a real fleet.

use std::collections::VecDeque;
use std::sync::Arc;

use check::Run;
use directory::Signed;
use scenario::{Action, Scenario, Upkeep};
use wire::{Directory, Instant, UserId};

use crate::machine::Disk;
use crate::world::World;

/// From this many relays, each keeps a lease as the daemon does. In a smaller world with no commands its lease never ends.
const LARGE_WORLD: usize = 200;

#[derive(Default)]
pub(crate) struct Operator {
    /// The directories of the commands that are still to come.
    drafts: VecDeque<Arc<Signed>>,
    /// The commands that some running relay has yet to obey, each with its directory's serial and its time.
    spreading: Vec<(Upkeep, u64, Instant)>,
}

impl Operator {
    /// Signs the scenario's directories, and gives the relays of a `world` that is yet to start the first.
    pub fn new(scenario: &Scenario, world: &mut World) -> Self {
        let mut faults = Vec::from_iter(&scenario.faults);
        faults.sort_by_key(|fault| fault.at);
        let mut versions = vec![world.machines().next().expect("a world has relays").directory()];
        for fault in faults {
            let mut next = Directory::clone(&versions[versions.len() - 1]);
            match fault.action {
                Action::Upkeep(Upkeep::Deny) => _ = next.denied.users.insert(UserId(versions.len() as u64)),
                Action::Upkeep(Upkeep::Publish) => {
                    next.link_rate = next.link_rate.scaled(Upkeep::NEW_CAPACITY)
                }
                _ => continue,
            }
            versions.push(next.into());
        }
        if versions.len() == 1 && scenario.world.relays().count() < LARGE_WORLD {
            return Self::default();
        }
        let disk = Disk::new(versions.into_iter().enumerate().map(|(place, it)| ("#".repeat(place), it)));
        world.machines().for_each(|machine| machine.insert_disk(disk.clone()));
        let drafts = disk.catalogue.versions[1..].iter().map(|(signed, _)| signed.clone()).collect();
        Self { drafts, spreading: Vec::new() }
    }

    /// Runs the next command, which makes this `change`.
    pub fn begin(&mut self, change: Upkeep, world: &mut World, run: &mut Run) {
        let (now, first) = (world.now(), world.machines().find(|it| it.is_serving()).map(|it| it.id));
        let Some((signed, first)) = self.drafts.pop_front().zip(first) else {
            return run.invalid.push(format!("no relay could take a `{}`", change.kind()));
        };
        self.spreading.push((change, signed.version().serial, now));
        world.touch(first).publish(now, signed);
    }

    /// Tells `run` of each change that has now reached every running relay, and of the rest if the run `is_over`.
    pub fn watch(&mut self, world: &mut World, run: &mut Run, is_over: bool) {
        self.spreading.retain(|&(change, serial, began)| {
            let behind = world.machines().filter(|it| it.is_serving() && it.serial() < serial).count();
            let [at, took] = [began - run.zero, world.now() - began].map(|it| it.as_millis_f64() / 1e3);
            let outcome = match behind {
                0 => format!("Every running relay had it in force after {took:.1} s."),
                _ if is_over => format!("{behind} running relays never had it in force."),
                _ => return true,
            };
            run.modelled.push(format!(
                "The `{}` at {at:.0} s was one piece of text, and no vote was taken. {outcome}",
                change.kind()
            ));
            false
        });
    }
}
