//! One version of a directory's file: the fleet's, or the operator's.

use std::path::Path;

use directory::{Head, Version, Voters};

use super::{Change, preamble};
use crate::{Listing, Problem};

/// A directory's file, and what it says.
#[derive(Clone)]
pub struct Edition {
    /// That of its head, though the text may have been edited since.
    pub version: Version,
    /// Its text.
    pub file: String,
    /// What that says.
    pub listing: Listing,
}

impl Edition {
    pub(crate) fn parse(path: &Path, file: String) -> Result<Self, Problem> {
        Ok(Self { version: version_of(&file), listing: Listing::parse(path, file.clone())?, file })
    }

    /// The same, but quicker if `file` has the tables of this edition.
    pub(super) fn parse_similar(&self, path: &Path, file: String) -> Result<Self, Problem> {
        let [(old, tables), (new, new_tables)] = [&self.file, &file].map(|it| crate::listing::split(it));
        match (tables == new_tables).then(|| self.listing.with_top(old, new)).flatten() {
            Some(listing) => Ok(Self { version: version_of(&file), listing, file }),
            None => Self::parse(path, file),
        }
    }

    pub(crate) fn voters(&self) -> Voters {
        preamble::voters(&self.file, &self.listing.directory)
    }

    /// The key of `relay` for handshakes, if it is listed.
    pub(super) fn key(&self, relay: wire::RelayId) -> Option<wire::PublicKey> {
        self.listing.directory.member(relay).map(|it| it.exchange_key)
    }

    /// This, with the amendment that `change` makes in the `fleet`'s directory. Without one it gets the fleet's denials, which
    /// only an amendment takes away.
    pub(crate) fn amended(&self, change: &Change, fleet: &Self) -> Result<Self, Problem> {
        let mut listing = self.listing.clone();
        if let Some(amend) = change.amendment {
            amend(fleet, &mut listing)?;
        } else {
            let (denied, kept) = (&mut listing.directory.denied, &fleet.listing.directory.denied);
            denied.calls.extend(&kept.calls);
            denied.users.extend(&kept.users);
        }
        Ok(Self { version: self.version, file: listing.edited_into(&self.file, &self.listing), listing })
    }

    /// This, with all that the record of the `old` directory has, and with the relays that it takes out of that.
    pub(super) fn succeeding(self, old: &Self) -> Self {
        let removals = preamble::removals(&old.listing.directory, &self.listing.directory);
        let record = preamble::record(&old.file).into_iter().chain(preamble::record(&self.file));
        self.with_record(record.chain(removals))
    }

    /// This, with these `entries` in its record.
    pub(super) fn with_record(self, entries: impl IntoIterator<Item = (String, String)>) -> Self {
        Self { file: preamble::with_record(&self.file, entries), ..self }
    }

    /// Whether this is the `earlier` file of the operator's, with no more than edits.
    pub(super) fn continues(&self, earlier: &Self) -> bool {
        self.version == earlier.version
            && preamble::unconfirmed(&self.file).starts_with(&preamble::unconfirmed(&earlier.file))
    }
}

fn version_of(file: &str) -> Version {
    Head::split(file).0.map(|head| head.version).unwrap_or_default()
}
