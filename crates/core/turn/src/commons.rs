//! What the workers of one server share, so that ports, quotas and rate limits hold for the server as a whole.
//!
//! A packet on the overlay takes no lock.

use std::sync::{Arc, Mutex, MutexGuard};

use crate::Rules;
use crate::authenticator::ReplyLimit;
use crate::direct::DirectLimit;
use crate::ports::Ports;
use crate::room::Room;
use crate::users::{Quota, Usage, Users};

/// The state that is common to the [`Server`](crate::Server)s of one relay.
pub struct Commons {
    pub(crate) ports: Lock<Ports>,
    pub(crate) last_port: u16,
    pub(crate) users: Arc<Lock<Users>>,
    pub(crate) direct: Arc<Lock<DirectLimit>>,
    pub(crate) replies: Arc<Lock<ReplyLimit>>,
    pub(crate) room: Arc<Lock<Room>>,
    allocations: Arc<Usage>,
    calls: Arc<Usage>,
}

impl Commons {
    /// For servers with these `rules`. The `salt` must be secret.
    pub fn new(rules: &Rules, salt: u64) -> Self {
        Self {
            ports: Lock(Ports::new(rules.ports).into()),
            last_port: rules.ports.1,
            users: Arc::default(),
            direct: Arc::default(),
            replies: Lock(ReplyLimit::new(salt).into()).into(),
            room: Arc::default(),
            allocations: Arc::default(),
            calls: Arc::default(),
        }
    }

    /// For the servers of a floating address of the same relay. They share its users and limits, and hand out their own `ports`.
    pub fn beside(&self, ports: (u16, u16)) -> Self {
        Self {
            ports: Lock(Ports::new(ports).into()),
            last_port: ports.1,
            users: self.users.clone(),
            direct: self.direct.clone(),
            replies: self.replies.clone(),
            room: self.room.clone(),
            allocations: self.allocations.clone(),
            calls: self.calls.clone(),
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
