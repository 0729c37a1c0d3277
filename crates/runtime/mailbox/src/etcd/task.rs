//! A request while a proxy works on it: what to read for it, and what that has shown.

use wire::mail::Request;

use super::kept::Kept;
use super::proto::Ranged;
use crate::job::Job;

/// How much is read for a request. Each includes the one before. If that proves too little, it is tried again with all.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub enum Scope {
    Ledgers,
    Fragments,
    Shelf,
}

/// What the cell holds of one party.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Holds {
    #[default]
    Nothing,
    /// A ledger that is on its shelf, or in an earlier form.
    Shelved,
    /// A ledger that lists no fragment.
    Record,
    Mail,
    /// The same, with a fragment that the other party may still want.
    UnreadMail,
}

impl Holds {
    /// By a ledger, the answer for its `own` key, and the first number that its receiver `wants`.
    pub fn of(kept: &Kept, own: &Ranged, wants: u64) -> Self {
        if kept.ledger.lists_from(wants) {
            Self::UnreadMail
        } else if *kept == Kept::default() {
            Self::Nothing
        } else if own.found.is_empty() || kept.lifetimes.is_none() {
            Self::Shelved
        } else if kept.ledger.lists_from(1) {
            Self::Mail
        } else {
            Self::Record
        }
    }

    /// Whether the ledger is likely to be found without its shelf.
    pub fn has_key(self) -> bool {
        !matches!(self, Self::Nothing | Self::Shelved)
    }
}

pub struct Task {
    pub job: Job,
    pub scope: Scope,
    pub tries: usize,
    /// How many nodes have given an answer that could not be relied on.
    pub doubts: usize,
    /// What the last try has shown of each party.
    pub found: [Option<Holds>; 2],
}

impl Task {
    pub const MOST_RANGES: usize = 4;

    pub fn new(job: Job) -> Self {
        Self { job, scope: Scope::Shelf, tries: 0, doubts: 0, found: [None; 2] }
    }

    /// Which node to use, counted from the nearest.
    pub fn copy(&self) -> usize {
        self.doubts + if let Request::Fetch { copy, .. } = self.job.request { copy.into() } else { 0 }
    }

    /// How many ranges are read for it.
    pub fn ranges(&self) -> usize {
        let without_shelf = match self.job.request {
            Request::Fetch { .. } if self.scope == Scope::Ledgers => 1,
            Request::Put(..) if self.job.is_record() => 1,
            _ => 3,
        };
        without_shelf + usize::from(self.scope == Scope::Shelf)
    }

    /// `it`, if the shelf is read for this task.
    pub fn with_shelf<T>(&self, it: T) -> Option<T> {
        (self.scope == Scope::Shelf).then_some(it)
    }
}
