//! What new relays get: the options that the directory has recorded, under those of a command.

use std::path::Path;

use config::record::{Defaults, Record};
use config::{Edition, Listing, Problem};
use wire::Rate;

use super::{Options, older_folders};
use crate::publish::rotation;

/// The fleet's options. If they were never recorded, they are those that its relays were written with.
pub(super) fn recorded(record: &Record, listing: &Listing, out: &Path) -> Defaults {
    record.options.clone().unwrap_or_else(|| older_folders::defaults(listing, out))
}

impl Options {
    /// The `defaults`, under these options.
    pub(super) fn over(&self, defaults: &Defaults) -> Defaults {
        let Self { relay_rate, lanes, open_admin, turn, .. } = *self;
        let (relay_mbps, state) = (relay_rate.map(Rate::as_mbps), self.state.clone());
        let signed_names =
            if self.unsigned_names { Some(false) } else { (turn && !defaults.turn).then_some(true) };
        defaults.with(&Defaults { relay_mbps, lanes, open_admin, turn, signed_names, state, draft: None })
    }
}

/// Checks that the `fleet`'s directory does not show the secrets of these `defaults` to have been rotated.
pub(super) fn check_rotation(defaults: &Defaults, fleet: &Edition, out: &Path) -> Result<(), Problem> {
    rotation::check(fleet, out, defaults.secrets().chain(["fleet.key"]))
}
