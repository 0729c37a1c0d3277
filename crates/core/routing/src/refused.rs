//! What site leaders have refused to one call that is only rehearsed, for an operator.

use serde::{Deserialize, Serialize};
use wire::{Path, Route};

use crate::{Resource, Role, Shortage, Trip};

/// Each primary path that was tried, with what was full for it or for its backup.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Refused(Vec<(Path, Vec<Shortage>)>);

impl Refused {
    /// Notes that `route` was refused.
    pub fn note(&mut self, route: Route, short: Vec<Shortage>) {
        self.0.push((route.primary, short));
    }

    /// The next try of a `trip`, unless an edge would give up.
    pub fn next_try(&self, trip: Trip) -> Option<Trip> {
        let denials = self.0.len().try_into().ok().filter(|&it| it < Trip::MOST_DENIALS)?;
        Some(Trip { denials, ..trip })
    }

    /// Whether a `resource` is full for any primary path, or for the backup of one.
    pub fn is_full(&self, resource: Resource, backup_of: Option<&Path>) -> bool {
        self.0.iter().any(|(primary, short)| {
            let is_meant = |role| backup_of.is_none_or(|it| it == primary && role == Role::Backup);
            short.iter().any(|it| it.resource == resource && is_meant(it.role))
        })
    }

    /// What was full on the best route.
    pub fn first(&self) -> Option<Resource> {
        Some(self.0.first()?.1.first()?.resource)
    }
}
