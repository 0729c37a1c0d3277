//! One version of a directory's file: the fleet's, or the operator's.

use std::path::Path;

use aws_lc_rs::digest::{SHA256, digest};
use directory::{Head, Version, Voters};

use crate::{Listing, Problem, document, preamble};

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
    /// Reads and checks the file at `path`.
    pub fn read(path: &Path) -> Result<Self, Problem> {
        Self::parse(path, document::read_text(path)?)
    }

    /// The operator's file at `path`. If that has a mistake, gives the `last_valid` one instead, with the problem.
    pub fn read_or(path: &Path, last_valid: Option<&Self>) -> Result<(Self, Option<Problem>), Problem> {
        match (Self::read(path), last_valid) {
            (Err(problem), Some(earlier)) if path.exists() => Ok((earlier.clone(), Some(problem))),
            (edition, _) => Ok((edition?, None)),
        }
    }

    /// Checks the text of a `file`. Errors name `path`.
    pub fn parse(path: &Path, file: String) -> Result<Self, Problem> {
        Ok(Self { version: version_of(&file), listing: Listing::parse(path, file.clone())?, file })
    }

    /// The same, but quicker if `file` has the tables of this edition.
    pub fn parse_similar(&self, path: &Path, file: String) -> Result<Self, Problem> {
        let [(old, tables), (new, new_tables)] = [&self.file, &file].map(|it| crate::listing::split(it));
        match (tables == new_tables).then(|| self.listing.with_top(old, new)).flatten() {
            Some(listing) => Ok(Self { version: version_of(&file), listing, file }),
            None => Self::parse(path, file),
        }
    }

    /// The relays that vote under it.
    pub fn voters(&self) -> Voters {
        preamble::voters(&self.file, &self.listing.directory)
    }

    /// The key of `relay` for handshakes, if it is listed.
    pub fn key(&self, relay: wire::RelayId) -> Option<wire::PublicKey> {
        self.listing.directory.member(relay).map(|it| it.exchange_key)
    }

    /// The relays whose admin URLs here are those of former hosts, if the `other` edition is newer.
    pub fn former_hosts(&self, other: &Self) -> impl Iterator<Item = wire::RelayId> {
        let host = |it: &Self, id| it.listing.directory.member(id).map(|it| (it.address, it.exchange_key));
        let has_another = move |&id: &wire::RelayId| {
            host(other, id).is_some_and(|it| host(self, id) != Some(it))
                && self.listing.admin.get(&id) != other.listing.admin.get(&id)
        };
        self.listing.admin.keys().copied().filter(|_| other.version > self.version).filter(has_another)
    }

    /// This, edited to say `listing`.
    pub fn with_listing(&self, listing: Listing) -> Self {
        Self { version: self.version, file: listing.edited_into(&self.file, &self.listing), listing }
    }

    /// Whether its text is the one that its head names, whoever signed that.
    pub fn is_unedited(&self) -> bool {
        digest(&SHA256, Head::split(&self.file).1.as_bytes()).as_ref() == self.version.digest
    }

    /// This, with all that the record of the `old` directory has, and with the relays that it takes out of that.
    pub fn succeeding(self, old: &Self) -> Self {
        let removals = preamble::removals(&old.listing.directory, &self.listing.directory);
        let record = preamble::record(&old.file).into_iter().chain(preamble::record(&self.file));
        self.with_record(record.chain(removals))
    }

    /// The issuers that were removed from earlier editions.
    pub fn former_issuers(&self) -> Vec<wire::PublicKey> {
        preamble::former_issuers(&self.file)
    }

    /// The former issuers that this must name if it replaces the `old` directory. The fleet's disks may have gone back, and
    /// this then knows of more.
    pub fn former_issuers_after(&self, old: &Self) -> Vec<wire::PublicKey> {
        let former_issuers = [old, self].map(|it| preamble::former_issuers(&it.file)).concat();
        wire::Directory { former_issuers, ..old.listing.directory.clone() }
            .former_issuers_beside(&self.listing.directory.issuers)
    }

    /// This, with these `entries` in its record.
    pub fn with_record(self, entries: impl IntoIterator<Item = (String, String)>) -> Self {
        Self { file: preamble::with_record(&self.file, entries), ..self }
    }

    /// Whether this is the `earlier` file of the operator's, with no more than edits.
    pub fn continues(&self, earlier: &Self) -> bool {
        self.version == earlier.version
            && preamble::unconfirmed(&self.file).starts_with(&preamble::unconfirmed(&earlier.file))
    }
}

/// The version in the head of `file`, or the least if it has none.
pub fn version_of(file: &str) -> Version {
    Head::split(file).0.map(|head| head.version).unwrap_or_default()
}

/// The key in `publisher.pub`, beside the directory at `path`.
pub fn public_key(path: &Path) -> Option<wire::PublicKey> {
    document::read_text(&path.with_file_name("publisher.pub")).ok()?.trim().parse().ok()
}
