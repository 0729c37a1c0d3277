//! Generates a fleet from a list of hosts: the directory, and a folder to copy to each host.
//!
//! From then on the directory is the fleet's only record. The list and the folders may be old or gone, so a later run
//! applies only what has changed in the list.

mod applied;
mod cells;
mod certificates;
mod defaults;
mod first_start;
mod furnish;
mod hosts;
pub mod joining;
mod list_serial;
mod merge;
mod numbering;
mod older_folders;
mod sites;
#[cfg(test)]
mod tests;

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::fs;
use std::net::SocketAddr;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use applied::Applied;
pub(crate) use applied::note_head;
pub use applied::note_published;
pub(crate) use cells::certify_again;
pub use cells::warnings;
pub(crate) use config::record::changed_limits;
use config::record::{Defaults, Record, with_key};
use directory::{Signed, Version};
pub use first_start::{ask_for_epochs, delete_new_marks, unrecorded_epochs};
use furnish::furnish_or_refit;
use merge::Merge;
use wire::{Cell, CellId, Directory, Identity, Issuer, Rate, RelayId, Secret};

use crate::document::{self, Document};
use crate::publish::{Edition, preamble};
use crate::{Listing, Problem, publish, secrets};
use config::DIRECTORY_FILE;
use daemon::disk::{self, patch_file};

/// Default bandwidth: that of a common network card, and a cautious guess for a link.
const DEFAULT_RATE: Rate = Rate::from_kbps(1_000_000);

const LANES_NEED_A_RESTART: &str = "A running relay has no trunks from when its new lanes are published until it restarts: see docs/design/lanes.md.";

const NAMES_MUST_BE_SIGNED: &str = "TURN takes only signed user names: see docs/use/turn.md. A backend that was written for coturn needs --unsigned-names, or `rules.signed_names = false` in each relay.toml.";

/// Options for the whole fleet. One that is not set keeps its value from the last run.
#[derive(Clone, Debug, Default)]
pub struct Options {
    /// A relay's bandwidth, unless the host list gives another.
    pub relay_rate: Option<Rate>,
    /// A link's capacity.
    pub link_rate: Option<Rate>,
    /// How many lanes a relay runs, unless the host list gives another number.
    pub lanes: Option<u8>,
    /// Lets other machines reach the admin API of new relays, with a token.
    /// It is off because that opens the directory to whoever reaches the port. Turn it on behind a firewall, and commands need no tunnels. See
    /// `journal/decisions/operations/switches-that-are-off.md`.
    pub open_admin: bool,
    /// Enables TURN on new relays.
    /// [`crate::Config::turn`] says why it is off, and when to turn it on. See
    /// `journal/decisions/clients/turn-on-the-overlay.md`.
    pub turn: bool,
    /// Lets TURN on new relays take user names that no issuer has signed, as a backend for coturn makes them.
    /// It is off because a stolen relay could mint those. Turn it on only until the backend signs. See
    /// `journal/decisions/operations/safe-defaults-and-typed-files.md`.
    pub unsigned_names: bool,
    /// The folder on each new relay's host for the files that it writes, if that is not its own.
    pub state: Option<PathBuf>,
    /// Asks the running proxies for their cell's limits, which a new one must share.
    pub asks_relays: bool,
}

/// A relay or a store node of the fleet that was written.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Placed {
    /// Its name.
    pub name: String,
    /// Its host.
    pub address: SocketAddr,
    /// The folder to copy there.
    pub folder: PathBuf,
    /// Whether this run added it.
    pub is_new: bool,
}

/// What a run has done.
#[derive(Debug)]
pub struct Written {
    /// Every relay, and the store nodes that are new.
    pub placed: Vec<Placed>,
    /// Each change that it has made in a directory that was there.
    pub changes: Vec<String>,
    /// Where the list and the directory differ, and what else the operator should check.
    pub notes: Vec<String>,
}

/// Writes the fleet in `out`, or makes there the changes that the `list` has had since the last run. Hosts that were there
/// keep their names, keys and configuration. The folder of a removed host is kept until its number is used again.
pub fn write(list: &Path, out: &Path, options: &Options) -> Result<Written, Problem> {
    let _lock = lock(out)?;
    write_listed(&Document::read(list)?, out, options, None)
}

fn lock(out: &Path) -> Result<fs::File, Problem> {
    make_folder(out)?;
    publish::lock(&out.join(DIRECTORY_FILE))
}

/// New relays get this `state` folder, if there is one, in place of the fleet's usual one.
fn write_listed(
    list: &Document,
    out: &Path,
    given: &Options,
    state: Option<PathBuf>,
) -> Result<Written, Problem> {
    let path = out.join(DIRECTORY_FILE);
    let is_first = !path.exists();
    let old = if is_first { blank(out)? } else { Edition::parse(&path, Document::read(&path)?.text)? };
    let removals = applied::remembered_removals(out)?.into_iter().chain(older_folders::removals(out, &old));
    let fleet =
        LazyCell::new(|| (given.asks_relays && !is_first).then(|| publish::newest(&path, None).ok())?);
    let recorded =
        preamble::with_record(&old.file, removals.chain(removals_by_hand(&old, || fleet.as_ref())));
    let (mut listing, mut record) = (old.listing.clone(), Record::read(&recorded)?);
    let [earlier, mut applied] = read_applied(list, out, &old, &record)?;
    let (stores, hosts): (Vec<_>, Vec<_>) =
        hosts::parse(list, &applied.addresses())?.into_iter().partition(|host| host.store.is_some());
    let before = defaults::recorded(&record, &listing, out);
    let defaults = given.over(&before.with(&applied.options));
    applied.options = applied.options.with(&defaults.without(&before));
    let mut merge = Merge {
        list,
        out,
        given,
        record: &record,
        defaults: [&before, &defaults],
        listing: &mut listing,
        is_behind: applied.is_ahead_of(old.version),
        newcomers: Vec::new(),
        notes: Vec::new(),
    };
    merge.run(&hosts, &mut applied)?;
    let Merge { newcomers, mut notes, .. } = merge;

    let (was, directory) = (&old.listing.directory, &mut listing.directory);
    numbering::choose_neighbours(directory, was);
    numbering::fill_in_neighbours(directory);
    let new_relays: Vec<_> = newcomers.iter().map(|&(id, _)| id).collect();
    cells::learn(&mut record, &stores, was, &applied, out);
    applied.stores = stores.iter().map(|it| (it.name.clone(), it.address)).collect();
    notes.extend(cells::without_lines(&stores, was, (&record, &applied), out)?);
    let new = (&new_relays[..], &mut applied.new_cells);
    let cells = cells::found((list, &stores), new, was, directory, &mut record, out)?;
    if is_first && cells.is_empty() {
        directory.cells.insert(CellId(0), Cell { proxies: vec![new_relays[0]] });
        directory.one_file.insert(CellId(0));
    }
    notes.extend(older_folders::mark_files(was, directory, out));
    cells::ask_for_limits(&mut record, directory, if given.asks_relays { &new_relays } else { &[] }, out);
    notes.extend(remarks([was, directory], [&before, &defaults], &record, out));
    forget_leavers(&mut listing, &old.listing, out)?;
    listing.check().map_err(|problem| hosts::blame(list, &hosts, problem))?;
    defaults.make_secrets(&before, out)?;
    if !newcomers.is_empty() {
        defaults.check_secrets(out)?;
        // This folder may be older than the last rotation, which only the relays can show.
        defaults::check_rotation(&before, fleet.as_ref().map_or(&old, |it| &it.edition), out)?;
    }

    // Without this note, the folders of a run that stops would pass for those of a retired cell.
    if !is_first && !cells.is_empty() {
        earlier.with_new_cells(&applied).write(out)?;
    }
    let nodes = cells.iter().map(|cell| cell.furnish(&mut record, out)).collect::<Result<Vec<_>, _>>()?;
    let options = Defaults { state: state.or(defaults.state.clone()), ..defaults.clone() };
    for newcomer in newcomers {
        furnish::clear_former_folder(out, &listing.directory, newcomer.0)?;
        notes.extend(furnish_or_refit(out, &listing, newcomer, (&record, &options), true)?);
        if let Some(fleet) = fleet.as_ref().filter(|it| !it.answering.is_empty()) {
            furnish::list_publishers(&folder(out, &listing.directory, newcomer.0), &fleet.edition.file, out)?;
        }
    }
    record.options = Some(defaults);
    applied.note_list(list);
    let signed = save(out, (&old, &recorded), &listing, record, applied)?;
    let mut placed = place(out, &listing.directory, &old, &signed)?;
    placed.extend(nodes.into_iter().flatten());
    let changes = if is_first { Vec::new() } else { listing.changes_from(&old.listing) };
    Ok(Written { placed, changes, notes })
}

/// The record's entries for the relays that have been taken out of the `draft` since it was published. Only the `fleet` can
/// show them, and their names must not go to new hosts.
fn removals_by_hand<'a>(
    draft: &Edition,
    fleet: impl FnOnce() -> Option<&'a publish::Newest>,
) -> Vec<(String, String)> {
    let fleet = if draft.is_unedited() { None } else { fleet() };
    let Some(fleet) = fleet.filter(|it| it.edition.version == draft.version) else { return Vec::new() };
    let (mut gone, remaining) = (fleet.edition.listing.directory.clone(), &draft.listing.directory);
    for id in remaining.relays() {
        gone.sites.entry(id.site).and_modify(|site| _ = site.relays.remove(&id.index));
    }
    preamble::removals(&gone, remaining)
}

/// What had been applied in `out`: as it was noted, and as far as it still holds for the `old` directory and the `list`.
fn read_applied(
    list: &Document,
    out: &Path,
    old: &Edition,
    record: &Record,
) -> Result<[Applied; 2], Problem> {
    let earlier = Applied::read(out, &old.listing, record)?;
    earlier.check_age(list)?;
    let mut applied = earlier.clone();
    applied.set_aside_overtaken_folders(&old.listing.directory, out)?;
    applied.check_draft(old, record);
    applied.forget_stores_without_a_cell(list, &old.listing.directory);
    Ok([earlier, applied])
}

/// What the operator should check after a run that has changed the directory and the fleet's options, each from one to the other.
fn remarks(
    [was, directory]: [&Directory; 2],
    [before, after]: [&Defaults; 2],
    record: &Record,
    out: &Path,
) -> Vec<String> {
    let mut notes = cells::notes_on_limits(record, was, directory);
    notes.extend(cells::notes_on_authorities(record, was, out));
    notes.extend(sites::without_a_position(directory).chain(sites::without_an_heir(directory)));
    notes.extend((after.signed_names == Some(true) && !before.turn).then(|| NAMES_MUST_BE_SIGNED.into()));
    notes.extend(defaults::only_for_new_relays([before, after], was, directory));
    notes.extend(changed_lanes(was, directory).next().map(|_| LANES_NEED_A_RESTART.into()));
    notes
}

/// Writes the directory, which was the `old` one with the `recorded` text, and what has been `applied` to it.
fn save(
    out: &Path,
    (old, recorded): (&Edition, &str),
    listing: &Listing,
    mut record: Record,
    mut applied: Applied,
) -> Result<Signed, Problem> {
    let (path, is_first) = (out.join(DIRECTORY_FILE), old.file.is_empty());
    let limits = record
        .cell
        .keys()
        .filter_map(|&id| Some((id, cells::limits_in_folders(id, &listing.directory, out)?)));
    applied.new_limits = limits.filter(|(id, it)| applied.limits.get(id) != Some(it)).collect();
    applied.name_draft(old.version);
    if let Some((options, name)) = record.options.as_mut().zip(applied.draft.as_ref()).filter(|_| !is_first) {
        options.add_draft(name);
    }
    let file = match is_first {
        true => preamble::with_leases(&listing.text()),
        false => listing.edited_into(recorded, &old.listing),
    };
    let removals = preamble::removals(&old.listing.directory, &listing.directory);
    if !removals.is_empty() {
        applied.before_removals.push(old.listing.text());
    }
    // A run that stops must not leave a change in the file that is not known to be unpublished.
    if !is_first {
        applied.write(out)?;
    }
    let file = preamble::with_record(&record.written_into(&file), removals);
    let file = preamble::with_few_voters(&file, &listing.directory, old.voters());
    replace_unchanged(&path, &old.file, if is_first { publish::first(&path, &file)?.file() } else { file })?;
    let signed = publish::provisional(&path)?;
    if signed.version().serial > 0 && !applied.is_ahead_of(signed.version()) {
        applied.remember_removals(&signed.file());
        applied.settle(&listing.directory, &record);
    }
    applied.write(out).map(|()| signed)
}

/// Replaces the file at `path`, if it is still the `old` one.
fn replace_unchanged(path: &Path, old: &str, new: String) -> Result<(), Problem> {
    document::update(path, |now| match now == old {
        true => Ok(Some(new.clone())),
        false => Err(Problem::new(format!("{} has just been changed", path.display()), "run this again")),
    })
    .map(|()| publish::last_valid::keep(path, &new))
}

/// Gives the folders of the `directory`'s relays its `signed` file, which was made from the `old` one.
fn place(out: &Path, directory: &Directory, old: &Edition, signed: &Signed) -> Result<Vec<Placed>, Problem> {
    let file = signed.file();
    // A relay may run from its folder, and have a confirmed change there. A fleet's first directory has none.
    let is_replaceable = |copy: Version| {
        copy.serial == 0 || copy < signed.version() || copy.serial == 1 && copy == old.version
    };
    let (mut first_copy, publishers) = (None, publish::keys(&out.join(DIRECTORY_FILE))?);
    let place = |id| {
        let folder = folder(out, directory, id);
        // A folder with no key is not one to start a relay from: it has been moved, or its host joined by itself.
        // One with a patch is that of a running relay, and its head shows less than it holds.
        if folder.join("relay.key").exists() && !patch_file(&folder.join(DIRECTORY_FILE)).exists() {
            let path = folder.join(DIRECTORY_FILE);
            if disk::head_of(&path).is_none_or(|head| is_replaceable(head.version) && head != *signed.head())
            {
                disk::replace(&path, &publishers, &file, || copy_or_link(&file, &path, &mut first_copy))?;
            }
        }
        let (name, address) = (directory.relay_name(id), directory.member(id).expect("it is listed").address);
        Ok(Placed { name, address, folder, is_new: old.listing.directory.member(id).is_none() })
    };
    directory.relays().map(place).collect()
}

/// Puts the directory's `file` at `path`. A long one becomes a hard link to its `first` copy, since thousands of copies would
/// take gigabytes. Nothing writes to a copy in place.
fn copy_or_link(file: &str, path: &Path, first: &mut Option<PathBuf>) -> Result<(), Problem> {
    const LONG: usize = 64 << 10;
    let link = path.with_added_extension("link");
    match first.as_ref().filter(|_| file.len() >= LONG) {
        Some(first) if fs::hard_link(first, &link).and_then(|()| fs::rename(&link, path)).is_ok() => Ok(()),
        _ => document::write_text(first.insert(path.into()), file),
    }
}

/// The relays to which the `new` directory gives other lanes than the `old`.
pub(crate) fn changed_lanes(old: &Directory, new: &Directory) -> impl Iterator<Item = RelayId> {
    old.relays()
        .filter(|&id| old.member(id).zip(new.member(id)).is_some_and(|(old, new)| old.lanes != new.lanes))
}

fn at_address(directory: &Directory, address: SocketAddr) -> Option<RelayId> {
    directory.relays().find(|&id| directory.member(id).is_some_and(|it| it.address == address))
}

/// A fleet with its shared keys, and no relays yet.
fn blank(out: &Path) -> Result<Edition, Problem> {
    if out.join(applied::FILE).exists() {
        let what = format!("{} has held a fleet, whose {DIRECTORY_FILE} is missing", out.display());
        return Err(Problem::new(
            what,
            "fetch it from a relay's /v1/directory, or give a new fleet another folder",
        ));
    }
    let publisher = Identity::new(&shared_secret(out, publish::KEY_FILE)?).signing_key();
    document::write_text(&out.join("publisher.pub"), &(String::from(publisher) + "\n"))?;
    let ice_key = wire::IceKey::of_fleet(&shared_secret(out, "fleet.key")?);
    if !out.join("ice.key").exists() {
        secrets::write(&out.join("ice.key"), &ice_key.0)?;
    }
    let issuers = vec![Issuer::new(&shared_secret(out, "issuer.key")?).public_key()];
    let audience = Some(format!("meshline-{}", &String::from(publisher)[..8]));
    let directory =
        Directory { issuers, audience, signed_ufrags: true, ..Directory::new(BTreeMap::new(), DEFAULT_RATE) };
    let listing = Listing { directory, admin: Default::default() };
    Ok(Edition { version: Version::default(), file: String::new(), listing })
}

fn shared_secret(out: &Path, name: &str) -> Result<Secret, Problem> {
    secrets::read_or_create(&out.join(name))
}

/// Drops removed relays from the cells, the drains and the admin URLs. It refuses to drop a cell's last proxy, or its last but one:
/// the cell's messages would become unreachable, at once or with the next crash.
fn forget_leavers(listing: &mut Listing, old: &Listing, out: &Path) -> Result<(), Problem> {
    let mut cells = std::mem::take(&mut listing.directory.cells);
    let directory = &mut listing.directory;
    for (id, cell) in &mut cells {
        let is_file = cells::is_one_file(*id, &old.directory, out);
        let leaver = cell.proxies.iter().find(|&&proxy| directory.member(proxy).is_none());
        let leaver = leaver.map(|&proxy| old.directory.relay_name(proxy));
        if is_file && cell.proxies.len() > 1 {
            let what = format!("cell {} is a file, and each of its proxies would have its own", id.0);
            return Err(Problem::new(what, "give it one proxy; to move the mailbox, add a new cell"));
        }
        cell.proxies.retain(|&proxy| directory.member(proxy).is_some());
        if let Some(leaver) = leaver.filter(|_| cell.proxies.len() < cells::FEWEST_PROXIES) {
            let last = if cell.proxies.is_empty() { "last proxy" } else { "last proxy but one" };
            let remedy = match is_file {
                true => "keep its host until you have added another cell, and retired this one",
                false => "keep its host, or list a new relay at one of the cell's sites in the same run",
            };
            let remedy = format!("{remedy}; if it was stolen, see \"A stolen relay\" in the runbook");
            return Err(Problem::new(format!("{leaver} is the {last} of cell {}", id.0), remedy));
        }
    }
    let mut drained = std::mem::take(&mut directory.drained);
    drained.relays.retain(|&id| directory.member(id).is_some());
    drained.sites.retain(|site| directory.sites.contains_key(site));
    drained.links.retain(|(a, b)| directory.sites.contains_key(a) && directory.sites.contains_key(b));
    (directory.cells, directory.drained) = (cells, drained);
    listing.admin.retain(|&id, _| directory.member(id).is_some());
    Ok(())
}

/// The `listing` without the relay `id`. Its site stays, with its links' settings, for the next host.
pub(crate) fn without_relay(listing: &Listing, id: RelayId, out: &Path) -> Result<Listing, Problem> {
    let mut next = listing.clone();
    next.directory.sites.entry(id.site).and_modify(|site| _ = site.relays.remove(&id.index));
    forget_leavers(&mut next, listing, out)?;
    if next.directory.relays().next().is_none() {
        return Err(Problem::new("this is the fleet's last relay", "just stop it"));
    }
    Ok(next)
}

/// The folder in `out` that is copied to the host of the relay `id`.
pub fn folder(out: &Path, directory: &Directory, id: RelayId) -> PathBuf {
    out.join(directory.relay_name(id).replace('/', "-"))
}

fn make_folder(path: &Path) -> Result<(), Problem> {
    fs::DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(path)
        .and_then(|()| document::sync_name(path))
        .map_err(|error| Problem::io("create", path, &error))
}
