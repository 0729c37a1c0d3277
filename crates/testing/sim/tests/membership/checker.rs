//! What has been published and confirmed, and the invariants about it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use directory::{Signed, Version, Voters};

/// A directory. It says no more than who votes, and which changes have been made.
#[derive(Clone)]
pub struct Edition {
    pub signed: Arc<Signed>,
    pub voters: Voters,
    pub changes: BTreeSet<u64>,
}

#[derive(Default)]
pub struct Checker {
    pub seed: u64,
    pub editions: BTreeMap<Version, Edition>,
    pub confirmed: BTreeSet<Version>,
    /// The newest directory whose publisher has finished waiting for leases.
    pub done: Version,
}

impl Checker {
    /// Each confirmed directory has all the changes of every earlier one.
    pub fn confirm(&mut self, version: Version) {
        for &other in &self.confirmed {
            assert!(
                self.includes(other.max(version), other.min(version)),
                "seed {}: a confirmed change is lost",
                self.seed
            );
        }
        self.confirmed.insert(version);
    }

    /// A relay with a lease has every change whose command has returned.
    pub fn check_lease(&self, in_force: Version) {
        assert!(
            self.includes(in_force, self.done),
            "seed {}: a relay starts calls without a change",
            self.seed
        );
    }

    /// A relay that has caught up has all that was `confirmed` when it started.
    pub fn check_catching_up(&self, held: Version, confirmed: Version) {
        assert!(self.includes(held, confirmed), "seed {}: a relay votes before it has caught up", self.seed);
    }

    pub fn newest_confirmed(&self) -> Version {
        *self.confirmed.last().unwrap()
    }

    pub fn changes(&self) -> usize {
        self.editions[&self.newest_confirmed()].changes.len()
    }

    pub fn sets_of_voters(&self) -> usize {
        BTreeSet::from_iter(self.confirmed.iter().map(|it| &self.editions[it].voters.present)).len()
    }

    fn includes(&self, this: Version, other: Version) -> bool {
        this == other || self.editions[&this].changes.is_superset(&self.editions[&other].changes)
    }
}
