//! The directory file: the fleet's membership and topology, and the URLs of its admin APIs.

mod check;
mod edit;
mod floating;
mod format;
mod portable;
mod sections;
#[cfg(test)]
mod tests;
mod top;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use directory::Head;
use wire::{Directory, RelayId, Shared, SiteId};

pub use self::top::split;
use crate::Problem;
use crate::document::{self, Document};

/// The contents of a directory file.
#[derive(Clone, Debug, PartialEq)]
pub struct Listing {
    /// The part that relays use.
    pub directory: Directory,
    /// The base URL of each relay's admin API, where one is given.
    pub admin: Shared<BTreeMap<RelayId, String>>,
}

impl Listing {
    /// This, with the admin URLs of the operator's `own` file for the relays that that has. They may be tunnels, and a thief
    /// of the publisher's key may have published others. A relay's token goes by its name, so this does too.
    pub fn with_urls_of(mut self, own: &Self) -> Self {
        for id in self.directory.relays() {
            if let Some(known) = own.counterpart(&self.directory, id) {
                self.admin.remove(&id);
                self.admin.extend(own.admin.get(&known).map(|url| (id, url.clone())));
            }
        }
        self
    }

    /// Its id for the relay that is `id` in the `other` directory. A later relay with the same name is not the same.
    pub fn counterpart(&self, other: &Directory, id: RelayId) -> Option<RelayId> {
        let named = self.directory.relay_named(&other.relay_name(id));
        named.filter(|&it| self.directory.unique_name(it) == other.unique_name(id))
    }

    /// Reads and checks a directory file, but not its signature.
    pub fn read(path: &Path) -> Result<Self, Problem> {
        check::listing(&Document::read(path)?)
    }

    /// Checks the contents of a directory file. Errors call it `name`.
    pub fn parse(name: impl Into<PathBuf>, file: String) -> Result<Self, Problem> {
        check::listing(&Document { path: name.into(), text: file })
    }

    /// Writes a directory file, which is yet to be signed. It keeps any old head, whose serial
    /// the next one follows.
    pub fn write(&self, path: &Path) -> Result<(), Problem> {
        let head = document::read_text(path).ok().and_then(|old| Head::split(&old).0);
        document::write_text(path, &(head.map(|head| format!("{head}\n")).unwrap_or_default() + &self.text()))
    }

    /// Its TOML.
    pub fn text(&self) -> String {
        toml::to_string(&format::File::from(self)).expect("a directory is plain data")
    }

    /// Validates it as a relay would.
    pub fn check(&self) -> Result<(), Problem> {
        // The text is needed only to point at a mistake.
        let unwritten = check::of_file(&Document::default(), &self.into());
        unwritten.or_else(|_| Self::parse("the new directory", self.text())).map(drop)
    }

    /// Looks up a relay by name.
    pub fn relay(&self, name: &str) -> Result<RelayId, Problem> {
        let unknown = || {
            Problem::new(
                format!("there is no relay called `{name}`"),
                "name it as SITE/NUMBER, as `meshline status` does",
            )
        };
        self.directory.relay_named(name).ok_or_else(unknown)
    }

    /// Looks up a link by the names of its ends, and gives the lower site first.
    pub fn link(&self, [a, b]: [&str; 2]) -> Result<(SiteId, SiteId), Problem> {
        match (self.site(a)?, self.site(b)?) {
            (a, b) if a == b => Err(Problem::new("a link has two ends", "name two different sites")),
            (a, b) => Ok((a.min(b), a.max(b))),
        }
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
