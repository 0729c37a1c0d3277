//! Per-user quotas. They count over all of a user's allocations, since a user can create those at no cost.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use wire::{Bucket, Instant, Span};

use crate::Rules;
use crate::commons::Lock;
use crate::direct::Share;

/// How many of one resource are held.
///
/// The number is the `Arc`'s reference count. Each [`Permit`] holds a clone, so it needs no destructor.
#[derive(Default)]
pub struct Usage(Arc<()>);

/// One unit of a quota. Dropping it gives the unit back.
pub struct Permit {
    _unit: Arc<()>,
}

/// The usage of one resource, and its limit.
#[derive(Clone, Copy)]
pub struct Quota<'a> {
    usage: &'a Usage,
    limit: usize,
}

impl Quota<'_> {
    /// Takes one unit, unless the limit is reached.
    pub fn take(self) -> Option<Permit> {
        // Counted first, so that two workers can't both take the last.
        Some(Permit { _unit: self.usage.0.clone() }).filter(|_| self.usage.in_use() <= self.limit)
    }
}

impl Usage {
    pub fn up_to(&self, limit: usize) -> Quota<'_> {
        Quota { usage: self, limit }
    }

    fn in_use(&self) -> usize {
        Arc::strong_count(&self.0) - 1
    }
}

/// The overlay calls that a user may open or send on. Each has capacity reserved on links.
#[derive(Clone, Copy)]
pub struct CallQuotas<'a> {
    pub audio: Quota<'a>,
    pub video: Quota<'a>,
}

#[derive(Default)]
pub struct User {
    allocations: Usage,
    audio_calls: Usage,
    video_calls: Usage,
    pub rates: Lock<Rates>,
}

#[derive(Default)]
pub struct Rates {
    /// The rate limit on all that a user sends, and all that it receives from peers outside the fleet.
    pub traffic: Bucket,
    /// Its fair share of the rate for peers outside the fleet, whose traffic does not cross the overlay.
    pub direct: Share,
}

impl User {
    pub fn allocations(&self, rules: &Rules) -> Quota<'_> {
        self.allocations.up_to(rules.allocations_per_user)
    }

    pub fn calls(&self, rules: &Rules) -> CallQuotas<'_> {
        CallQuotas {
            audio: self.audio_calls.up_to(rules.calls_per_user),
            video: self.video_calls.up_to(rules.video_calls_per_user),
        }
    }
}

/// Every user, by name. An entry outlives its last allocation, so that reconnecting does not reset its rate limit.
#[derive(Default)]
pub struct Users {
    by_name: FxHashMap<String, Arc<User>>,
}

impl Users {
    /// The user of this name, added if it is new. Idle ones are forgotten when the table would have to grow.
    pub fn get_or_insert(&mut self, now: Instant, name: &str) -> Arc<User> {
        if self.by_name.len() == self.by_name.capacity() {
            self.by_name.retain(|_, user| {
                Arc::strong_count(user) > 1 || user.rates.lock().traffic.debt(now) > Span::ZERO
            });
            self.by_name.reserve(self.by_name.len());
        }
        self.by_name.entry(name.into()).or_default().clone()
    }
}
