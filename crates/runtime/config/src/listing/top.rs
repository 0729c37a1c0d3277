//! The top of a directory's file, before its first table. It lists what is denied and what is drained, and can be read and
//! changed without the rest.

use toml::Table;
use wire::{CallId, Denied, Drained, UserId};

use super::check::each;
use super::{Listing, format};
use crate::Problem;
use crate::document::Document;

/// The keys of that list.
const LIST: [&str; 5] = ["denied_calls", "denied_users", "drained_relays", "drained_links", "drained_sites"];

/// The top of `file`, and its tables.
pub fn split(file: &str) -> (&str, &str) {
    file.split_at(file.find("\n[").map_or(file.len(), |at| at + 1))
}

impl Listing {
    /// What this listing's file would say with a `new` top in place of the `old`, if the two differ only in the list.
    pub fn with_top(&self, old: &str, new: &str) -> Option<Self> {
        let parse =
            |top: &str| crate::preamble::split(top).1.parse::<Table>().ok().filter(|_| top.ends_with('\n'));
        let (mut old, new) = (parse(old)?, parse(new)?);
        old.retain(|key, _| !LIST.contains(&key));
        if !new.iter().filter(|(key, _)| !LIST.contains(&key.as_str())).eq(&old) {
            return None;
        }
        self.clone().with_list(&Document::default(), &format::File::of_top(new)?).ok()
    }

    /// Whether it differs from `other` in nothing but the list.
    pub fn has_tables_of(&self, other: &Self) -> bool {
        let mut this = self.clone();
        (this.directory.denied, this.directory.drained) =
            (other.directory.denied.clone(), other.directory.drained.clone());
        this == *other
    }

    /// This, with the list of `file`, which was read from `document`.
    pub(super) fn with_list(mut self, document: &Document, file: &format::File) -> Result<Self, Problem> {
        let hash = |key: &str, text: &String| {
            let hash = u64::from_str_radix(text, 16).ok().filter(|_| text.len() == 16);
            hash.ok_or_else(|| {
                document.problem(key, "this is not the hash of a name", "let `meshline deny` write it")
            })
        };
        let at = |key: &str, problem: Problem| document.problem(key, &problem, "take it off this list");
        let relays =
            each("drained_relays", &file.drained_relays, |key, it| self.relay(it).map_err(|it| at(key, it)))?;
        let sites =
            each("drained_sites", &file.drained_sites, |key, it| self.site(it).map_err(|it| at(key, it)))?;
        let links = each("drained_links", &file.drained_links, |key, [a, b]| {
            self.link([a, b]).map_err(|it| at(key, it))
        })?;
        self.directory.drained = Drained {
            relays: relays.into_iter().collect(),
            links: links.into_iter().collect(),
            sites: sites.into_iter().collect(),
        };
        self.directory.denied = Denied {
            calls: each("denied_calls", &file.denied_calls, hash)?.into_iter().map(CallId).collect(),
            users: each("denied_users", &file.denied_users, hash)?.into_iter().map(UserId).collect(),
        };
        Ok(self)
    }
}
