//! Per-user quotas. They count over all of a user's allocations, since a user can create those at no cost.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use wire::{Bucket, Instant, Span};

use crate::Rules;
use crate::direct::Share;

/// A count of the things that one user holds. Each is held by a [`Permit`].
#[derive(Default)]
struct Count(Arc<()>);

/// One unit of a quota. Dropping it gives the unit back.
pub struct Permit {
    _unit: Arc<()>,
}

/// A count, and the most that it may be.
#[derive(Clone, Copy)]
pub struct Quota<'a> {
    count: &'a Count,
    most: usize,
}

impl Quota<'_> {
    pub fn take(self) -> Option<Permit> {
        (self.count.held() < self.most).then(|| Permit { _unit: self.count.0.clone() })
    }
}

impl Count {
    fn held(&self) -> usize {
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
    allocations: Count,
    audio_calls: Count,
    video_calls: Count,
    /// All that it sends, and all that it receives from peers outside the fleet.
    pub traffic: Bucket,
    pub direct: Share,
}

impl User {
    pub fn allocations(&self, rules: &Rules) -> Quota<'_> {
        Quota { count: &self.allocations, most: rules.allocations_per_user }
    }

    pub fn calls(&self, rules: &Rules) -> CallQuotas<'_> {
        CallQuotas {
            audio: Quota { count: &self.audio_calls, most: rules.calls_per_user },
            video: Quota { count: &self.video_calls, most: rules.video_calls_per_user },
        }
    }

    fn is_idle(&self, now: Instant) -> bool {
        [&self.allocations, &self.audio_calls, &self.video_calls].iter().all(|count| count.held() == 0)
            && self.traffic.debt(now) == Span::ZERO
    }
}

/// Every user, by name. An entry outlives its last allocation, so that reconnecting does not reset its rate limit.
#[derive(Default)]
pub struct Users {
    by_name: FxHashMap<String, User>,
}

impl Users {
    /// Adds a user if it is new. Idle ones are forgotten when the table would have to grow.
    pub fn enter(&mut self, now: Instant, name: &str) -> &User {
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
