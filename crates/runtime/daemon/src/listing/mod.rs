//! The directory file: the fleet's membership and topology, and the URLs of its admin APIs.

mod check;
mod format;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::path::Path;

use wire::{Directory, RelayId, SiteId};

use crate::Problem;
use crate::document::{self, Document};

/// The contents of a directory file.
#[derive(Clone, Debug, PartialEq)]
pub struct Listing {
    /// The part that relays use.
    pub directory: Directory,
    /// The base URL of each relay's admin API, where one is given.
    pub admin: BTreeMap<RelayId, String>,
}

impl Listing {
    /// Reads and checks a directory file.
    pub fn read(path: &Path) -> Result<Self, Problem> {
        check::listing(&Document::read(path)?)
    }

    /// Writes a directory file, replacing any old one in a single step.
    pub fn write(&self, path: &Path) -> Result<(), Problem> {
        document::write(path, &format::File::from(self))
    }

    /// Validates it as a relay would.
    pub(crate) fn check(&self) -> Result<(), Problem> {
        let text = toml::to_string(&format::File::from(self)).expect("a directory is plain data");
        check::listing(&Document { path: "the new directory".into(), text }).map(drop)
    }

    /// Looks up a site by name.
    pub fn site(&self, name: &str) -> Result<SiteId, Problem> {
        let unknown =
            || Problem::new(format!("there is no site called `{name}`"), some_sites(&self.directory));
        self.directory.site_named(name).ok_or_else(unknown)
    }
}

/// The remedy for a mistyped site.
fn some_sites(directory: &Directory) -> String {
    /// As many as fit on a line or two.
    const SHOWN: usize = 12;
    let names: Vec<_> = directory.sites.values().take(SHOWN).map(|site| site.name.as_str()).collect();
    let more = if directory.sites.len() > SHOWN { ", ..." } else { "" };
    format!("use a site in the directory: {}{more}", names.join(", "))
}
