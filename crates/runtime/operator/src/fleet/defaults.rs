//! What new relays get: the options that the directory has recorded, under those of a command.

use std::path::Path;

use config::record::{Defaults, Record};
use config::{Edition, Listing, Problem};
use wire::{Directory, Rate};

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

/// For each option that a run has changed, how to give it to the relays that were there. Their configurations are on their
/// hosts, where no command reaches.
pub(super) fn only_for_new_relays(
    [before, after]: [&Defaults; 2],
    was: &Directory,
    now: &Directory,
) -> Vec<String> {
    let kept = was.relays().filter(|&id| now.member(id).is_some()).count();
    let changed = after.without(before);
    let steps = [
        (
            "--turn",
            changed.turn,
            "copy turn.secret to each, add a [turn] table as docs/use/turn.md says, and restart it",
        ),
        (
            "--unsigned-names",
            changed.signed_names == Some(false) && !changed.turn,
            "set `rules.signed_names = false` in each one's [turn]",
        ),
        (
            "--open-admin",
            changed.open_admin,
            "give each an [admin] table and its token, as docs/operate/configuration.md says",
        ),
        (
            "--state",
            changed.state.is_some(),
            "stop each, move its files, and change the paths in its relay.toml",
        ),
    ];
    let note = |(option, _, how)| {
        format!("{option} does NOT change the {kept} relays that were there. For those, {how}.")
    };
    steps.into_iter().filter(|it| it.1 && kept > 0).map(note).collect()
}
