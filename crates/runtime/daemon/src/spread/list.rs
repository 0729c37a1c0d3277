//! A directory as a relay holds it, and the quick way to the next one.
//!
//! Denials, drains and voters change often. They are listed at the top of the file, before its first table. If nothing
//! else has changed, a relay reads only that *list*, and shares all the rest with the directory that it has.

use std::ops::Deref;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};

use axum::body::Bytes;
use directory::{Head, Signed, Voters};

use crate::{Listing, Problem, listing};
use config::preamble;

/// A signed directory that has been found valid.
#[derive(Debug)]
pub struct Published {
    pub(crate) tree: Arc<Signed>,
    pub(crate) voters: Voters,
    /// Its file, up to the first table.
    top: String,
    /// The whole file, once anyone has fetched it over HTTP.
    bytes: OnceLock<Bytes>,
}

impl Deref for Published {
    type Target = Signed;

    fn deref(&self) -> &Signed {
        &self.tree
    }
}

impl Published {
    /// Reads the whole of `tree`. Errors call it `name`.
    pub(crate) fn parse(
        name: impl Into<PathBuf>,
        tree: Arc<Signed>,
    ) -> Result<(Arc<Self>, Listing), Problem> {
        let file = tree.file();
        let top = listing::split(&file).0.to_owned();
        let listing = Listing::parse(name, file)?;
        Ok(Self::new(tree, preamble::voters(&top, &listing.directory), top, listing))
    }

    /// Reads the `next` directory, if it differs only in its list from this one, which has this `listing`.
    pub(crate) fn with_list_of(&self, next: &Arc<Signed>, listing: &Listing) -> Option<(Arc<Self>, Listing)> {
        let tables = self.text_len().checked_sub(Head::split(&self.top).1.len())?;
        let top = (next.common_end(self) >= tables).then(|| next.start_of_file(next.text_len() - tables))?;
        let listing = listing.with_top(&self.top, &top)?;
        let voters = match preamble::name_the_same_voters(&self.top, &top) {
            true => self.voters.clone(),
            false => preamble::voters(&top, &listing.directory),
        };
        Some(Self::new(next.clone(), voters, top, listing))
    }

    fn new(tree: Arc<Signed>, voters: Voters, top: String, mut listing: Listing) -> (Arc<Self>, Listing) {
        listing.directory.former_issuers = preamble::former_issuers(&top);
        (Self { tree, voters, top, bytes: OnceLock::new() }.into(), listing)
    }

    /// Its file, up to the first table.
    pub(crate) fn top(&self) -> &str {
        &self.top
    }

    /// Whether its record has this `key`, as that of a relay which was removed.
    pub(crate) fn has_removed(&self, key: wire::PublicKey) -> bool {
        self.top.contains(&format!(".{} = ", preamble::fingerprint(key)))
    }

    /// Its file, which all who fetch it share.
    pub(crate) fn bytes(&self) -> Bytes {
        self.bytes.get_or_init(|| self.file().into()).clone()
    }
}
