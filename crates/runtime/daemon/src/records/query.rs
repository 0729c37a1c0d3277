//! Which lines about calls are sought, in logs or in a relay's own files.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use relay::Line;
use serde::{Deserialize, Serialize};
use wire::{CallId, UserId};

/// The length of an identifier in hexadecimal.
const ID_LENGTH: usize = 16;

/// A stretch as a relay writes it begins like this, and has both its identifiers within so many bytes.
const OWN_HEAD: (&[u8], usize) = (br#"{"kind":"stretch","call":"#, 96);

/// Asks for the lines of any of some calls or users. If it names neither, it asks for all.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Query {
    /// Identifiers of calls, in hexadecimal.
    pub calls: BTreeSet<String>,
    /// Hashes of users' names, in hexadecimal.
    pub users: BTreeSet<String>,
    /// The earliest time of interest, in seconds since 1970.
    pub since: Option<u64>,
    /// The first time that is of no interest.
    pub until: Option<u64>,
}

impl Query {
    /// For the call that has this `name`, or this identifier. An app's name may look like one, so it is tried as both.
    pub fn of_call(name: &str) -> Self {
        let id = Some(name).filter(|it| it.len() == ID_LENGTH).map(str::to_ascii_lowercase);
        Self { calls: id.into_iter().chain([CallId::named(name).to_string()]).collect(), ..Self::default() }
    }

    /// For one `user`.
    pub fn of_user(user: UserId) -> Self {
        Self { users: [user.to_string()].into(), ..Self::default() }
    }

    /// Whether any of a `period` is of interest.
    pub fn overlaps(&self, period: &RangeInclusive<u64>) -> bool {
        self.since.is_none_or(|it| it <= *period.end()) && self.until.is_none_or(|it| *period.start() < it)
    }

    fn is_for_all(&self) -> bool {
        self.calls.is_empty() && self.users.is_empty()
    }

    pub(super) fn matches(&self, line: &Line) -> bool {
        let (call, user) = line.ids();
        (self.is_for_all() || self.calls.contains(call) || user.is_some_and(|it| self.users.contains(it)))
            && self.overlaps(&line.period())
    }

    /// Whether a line's `text` is worth parsing.
    pub(super) fn may_match(&self, text: &[u8]) -> bool {
        // If it was cut short, another file's first line may follow it.
        let is_alone = |rest| str::from_utf8(rest).is_ok_and(|it| !it.contains("call"));
        let is_own = text.strip_prefix(OWN_HEAD.0).is_some_and(is_alone);
        let length = if is_own { OWN_HEAD.1.min(text.len()) } else { text.len() };
        let words = text[..length].split(|it| matches!(it, b'"' | b'\\')).filter(|it| it.len() == ID_LENGTH);
        let mut ids = words.filter_map(|it| str::from_utf8(it).ok());
        self.is_for_all() || ids.any(|id| self.calls.contains(id) || self.users.contains(id))
    }
}
