//! What the workers of one server share, so that ports, quotas and rate limits hold for the server as a whole.
//!
//! A packet on the overlay takes no lock.

use std::sync::{Mutex, MutexGuard};

use crate::Rules;
use crate::authenticator::ReplyLimit;
use crate::direct::DirectLimit;
use crate::ports::Ports;
use crate::users::{Quota, Usage, Users};

/// The state that is common to the [`Server`](crate::Server)s of one relay.
pub struct Commons {
    pub(crate) ports: Lock<Ports>,
    pub(crate) users: Lock<Users>,
    pub(crate) direct: Lock<DirectLimit>,
    pub(crate) replies: Lock<ReplyLimit>,
    allocations: Usage,
    calls: Usage,
}

impl Commons {
    /// For servers with these `rules`. The `salt` must be secret.
    pub fn new(rules: &Rules, salt: u64) -> Self {
        Self {
            ports: Lock(Ports::new(rules.ports).into()),
            users: Lock::default(),
            direct: Lock::default(),
            replies: Lock(ReplyLimit::new(salt).into()),
            allocations: Usage::default(),
            calls: Usage::default(),
        }
    }

    pub(crate) fn allocations(&self, limit: usize) -> Quota<'_> {
        self.allocations.up_to(limit)
    }

    pub(crate) fn calls(&self, limit: usize) -> Quota<'_> {
        self.calls.up_to(limit)
    }
}

/// A mutex for a process that ends if any of its workers panics.
#[derive(Default)]
pub struct Lock<T>(Mutex<T>);

impl<T> Lock<T> {
    pub fn lock(&self) -> MutexGuard<'_, T> {
        self.0.lock().expect("another worker has panicked")
    }
}
