//! Which of two terms has the better right to an address, if their records have no common source.
//!
//! A *lineage* is a term that began with no records, and all that have inherited from it. A second one begins only when a relay
//! wrongly takes an address for vacant. The older one then has the clients, so the younger gives way.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};
use wire::{Instant, Span};

use crate::Key;
use crate::stream::Records;

/// Ages that differ by less are equal. A report's delay only makes its sender seem younger, so two relays never both give way.
const SAME_AGE: Span = Span::from_secs(1);

/// Clients that have not been served for this long have given up (RFC 7675).
const ABANDONED: Span = Span::from_secs(30);

/// A lineage, as a report states it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Seniority {
    id: u32,
    age: Span,
    has_clients: bool,
}

/// A lineage, as a relay with its records keeps it.
#[derive(Clone, Copy)]
pub struct Lineage {
    id: u32,
    /// How old it was at that time. It may have begun before this relay's clock did.
    age: Span,
    at: Instant,
}

impl Lineage {
    pub fn new(now: Instant, id: u32) -> Self {
        Self { id, age: Span::ZERO, at: now }
    }

    pub fn heard(at: Instant, Seniority { id, age, .. }: Seniority) -> Self {
        Self { id, age, at }
    }

    /// How it stands, if its clients were last `served` then.
    pub fn seniority(self, now: Instant, records: &Records, served: Instant) -> Seniority {
        let age = Span(self.age.0.saturating_add((now - self.at).0));
        Seniority {
            id: self.id,
            age,
            has_clients: records.range(..Key::Port(0)).next().is_some() && now < served + ABANDONED,
        }
    }
}

impl Seniority {
    /// The greater has the better right. Two terms of one lineage are equal.
    pub fn compare(self, other: Self) -> Ordering {
        match (self.has_clients, other.has_clients) {
            _ if self.id == other.id => Ordering::Equal,
            (true, true) if self.age.0.abs_diff(other.age.0) >= SAME_AGE.0 => self.age.cmp(&other.age),
            (own, others) => own.cmp(&others),
        }
    }
}
