//! Reads an operator's folder as `84367a9` or `857a11e` left it. Those kept no record in the directory and no
//! `hosts.applied`, so both are worked out from the relays' folders. `tests/formats/fleet` has samples.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

use wire::{CellId, Directory};

use super::applied::{self, Applied, Line, Word};
use super::cells::is_one_file;
use super::folder;
use super::hosts::Host;
use crate::publish::{Edition, preamble};
use crate::{Config, Listing};
use config::DIRECTORY_FILE;
use config::record::Defaults;

/// What the list of hosts said. Those programs made the whole directory from the list, and left a copy in each folder that
/// has a key. Failing that, only the folders show which relays had a line.
pub(super) fn applied(out: &Path, directory: &Directory) -> Applied {
    let folders = || directory.relays().map(|id| (id, folder(out, directory, id)));
    // A relay that runs from its folder keeps the fleet's newest directory there.
    let has_run = folders().any(|(_, it)| it.join(DIRECTORY_FILE).with_added_extension("promise").exists());
    let mut keyed = folders().filter(|(_, it)| !has_run && it.join("relay.key").exists());
    let line = |id, directory: &Directory| Line::new(&Host::of(directory, id), id, directory);
    match keyed.find_map(|(_, it)| Listing::read(&it.join(DIRECTORY_FILE)).ok()) {
        Some(Listing { directory, .. }) => {
            let link = Word::new(directory.link_rate.as_mbps().to_string());
            Applied::of(directory.relays().map(|id| line(id, &directory)).collect(), true, Some(link))
        }
        None => {
            let lines = folders().filter(|(_, it)| it.exists()).map(|(id, _)| line(id, directory));
            Applied::of(lines.map(|line| Line { words: BTreeMap::new(), ..line }).collect(), false, None)
        }
    }
}

/// The options that the relays were written with.
pub(super) fn defaults(Listing { directory, admin }: &Listing, out: &Path) -> Defaults {
    let config = |id| Config::read(&folder(out, directory, id).join("relay.toml")).ok();
    let Some(config) = directory.relays().find_map(config) else {
        let is_far = |&id| directory.member(id).is_some_and(|it| !it.address.ip().is_loopback());
        return Defaults { open_admin: admin.keys().any(is_far), ..Defaults::default() };
    };
    Defaults {
        open_admin: config.admin.token_file.is_some(),
        turn: config.turn.is_some(),
        state: config.directory.parent().filter(|it| *it != Path::new("")).map(Into::into),
        ..Defaults::default()
    }
}

/// The id after the highest that a site has had.
pub(super) fn next_site(out: &Path) -> Option<u8> {
    fs::read_to_string(out.join("next-site-id")).ok()?.trim().parse().ok()
}

/// The record's entries for relays that were taken out before the `old` directory. Those programs left their folders, each
/// with the last directory that listed its relay.
pub(super) fn removals(out: &Path, old: &Edition) -> Vec<(String, String)> {
    let directory = &old.listing.directory;
    if out.join(applied::FILE).exists() || directory.sites.is_empty() {
        return Vec::new();
    }
    let listed: BTreeSet<_> = directory.relays().map(|id| folder(out, directory, id)).collect();
    let folders = fs::read_dir(out).into_iter().flatten().flatten().map(|it| it.path());
    let copies = folders.filter(|it| !listed.contains(it)).filter_map(|folder| {
        let path = folder.join(DIRECTORY_FILE);
        Edition::parse(&path, fs::read_to_string(&path).ok()?).ok().filter(|it| it.version <= old.version)
    });
    copies.flat_map(|it| preamble::removals(&it.listing.directory, directory)).collect()
}

/// Has the `new` directory say which cells are files, if the `old` one does not, and returns a note for each.
pub(super) fn mark_files(old: &Directory, new: &mut Directory, out: &Path) -> Vec<String> {
    let files = old.cells.keys().filter(|&&id| is_one_file(id, old, out) && new.one_file.insert(id));
    let note = |id: &CellId| format!("Cell {} now says `one_file`, so that backends know what it is.", id.0);
    files.map(note).collect()
}
