//! Per-user quotas. They count over all of a user's allocations, since a user can create those at no cost.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use wire::{Bucket, Instant, Span};

use crate::Rules;
use crate::direct::Share;

/// How many of one resource a user holds.
///
/// The number is the `Arc`'s reference count. Each [`Permit`] holds a clone, so it needs no destructor.
#[derive(Default)]
struct Usage(Arc<()>);

/// One unit of a quota. Dropping it gives the unit back.
pub struct Permit {
    _unit: Arc<()>,
}

/// A user's usage of one resource, and its limit.
#[derive(Clone, Copy)]
pub struct Quota<'a> {
    usage: &'a Usage,
    limit: usize,
}

impl Quota<'_> {
    /// Takes one unit, unless the limit is reached.
    pub fn take(self) -> Option<Permit> {
        (self.usage.in_use() < self.limit).then(|| Permit { _unit: self.usage.0.clone() })
    }
}

impl Usage {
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
    /// The rate limit on all that it sends, and all that it receives from peers outside the fleet.
    pub traffic: Bucket,
    /// Its fair share of the rate for peers outside the fleet, whose traffic does not cross the overlay.
    pub direct: Share,
}

impl User {
    pub fn allocations(&self, rules: &Rules) -> Quota<'_> {
        Quota { usage: &self.allocations, limit: rules.allocations_per_user }
    }

    pub fn calls(&self, rules: &Rules) -> CallQuotas<'_> {
        CallQuotas {
            audio: Quota { usage: &self.audio_calls, limit: rules.calls_per_user },
            video: Quota { usage: &self.video_calls, limit: rules.video_calls_per_user },
        }
    }

    fn is_idle(&self, now: Instant) -> bool {
        [&self.allocations, &self.audio_calls, &self.video_calls].iter().all(|usage| usage.in_use() == 0)
            && self.traffic.debt(now) == Span::ZERO
    }
}

/// Every user, by name. An entry outlives its last allocation, so that reconnecting does not reset its rate limit.
#[derive(Default)]
pub struct Users {
    by_name: FxHashMap<String, User>,
}

impl Users {
    /// The user of this name, added if it is new. Idle ones are forgotten when the table would have to grow.
    pub fn get_or_insert(&mut self, now: Instant, name: &str) -> &User {
        if self.by_name.len() == self.by_name.capacity() {
            self.by_name.retain(|_, user| !user.is_idle(now));
            self.by_name.reserve(self.by_name.len());
        }
        self.by_name.entry(name.into()).or_default()
    }

    /// The user of an allocation.
    pub fn get(&mut self, name: &str) -> &mut User {
        self.by_name.get_mut(name).expect("a user is kept while it has an allocation")
    }
}
