//! What the list of hosts said when it was last applied. It tells an edit of the list from an edit of the directory: the
//! common ancestor of a three-way merge.
//!
//! A change counts as made only once it is published. Until then it is made again if the operator's file is replaced, but
//! not if it is undone in that file. The file's record names the changes that it was given, which tells the two apart.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::net::SocketAddr;
use std::path::Path;
use std::time::SystemTime;

use directory::Version;
use mailbox::Limits;
use serde::{Deserialize, Serialize};
use wire::{CellId, Directory, PublicKey, RelayId};

use super::hosts::{self, Host};
use super::{at_address, folder, list_serial, with_key};
use crate::document::{self, Document};
use crate::publish::{Edition, preamble, version_of};
use crate::{Listing, Problem};
use config::record::{Defaults, Record};

pub(super) const FILE: &str = "hosts.applied";

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Applied {
    /// Whether it has every line that the list had.
    pub is_whole: bool,
    /// When the list had last been modified.
    #[serde(default)]
    modified: Option<SystemTime>,
    /// The hash of its text. A backup may give it back with a less exact date.
    #[serde(default)]
    hash: Option<String>,
    /// Its [serial](list_serial), and the one that it had when a change of it was last confirmed.
    #[serde(default)]
    serial: u64,
    #[serde(default)]
    confirmed_serial: u64,
    /// The serial of the directory that has the last join or departure among its lines.
    #[serde(default)]
    amended_serial: u64,
    /// What `--link-mbps` said.
    pub link: Option<Word>,
    pub lines: Vec<Line>,
    /// The cells that have been founded, and are yet to be published.
    #[serde(default)]
    pub new_cells: BTreeSet<CellId>,
    /// The options that have been given, and are yet to be published.
    #[serde(default)]
    pub options: Defaults,
    /// The name of the changes that are yet to be published.
    #[serde(default)]
    pub draft: Option<String>,
    /// That name, after a join that was not confirmed. A file with it has the removals, and perhaps not the join.
    #[serde(default)]
    draft_before_join: Option<String>,
    /// The directory before each run whose removals are yet to be published, so that a line can be put back.
    #[serde(default)]
    pub before_removals: Vec<String>,
    /// The head that the file had then. Under any other, those removals may have been published.
    #[serde(default)]
    head: Option<String>,
    /// The addresses of the stores' hosts, by their names.
    #[serde(default)]
    pub stores: BTreeMap<String, SocketAddr>,
    /// The limits that each cell's proxies had in their folders, and any later ones that are yet to be published.
    #[serde(default)]
    pub limits: BTreeMap<CellId, Limits>,
    #[serde(default)]
    pub new_limits: BTreeMap<CellId, Limits>,
    /// The removals that published directories have recorded. A command of an earlier version drops those.
    #[serde(default)]
    removed: BTreeMap<String, String>,
}

/// One relay's line.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Line {
    /// Its first word, which may be a name.
    pub host: String,
    pub address: SocketAddr,
    pub site: String,
    /// The name and the key that its relay had.
    pub relay: String,
    pub key: PublicKey,
    pub words: BTreeMap<String, Word>,
    pub unpublished: Option<Step>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) enum Step {
    Addition,
    Removal,
}

/// What a line said of one setting.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Word {
    pub said: String,
    /// What the directory had before, until that change is published.
    was: Option<String>,
    /// Whether the line itself said so, and not an option.
    #[serde(default)]
    pub is_on_line: bool,
}

/// The list and the directory have each changed the same setting.
pub(super) struct Conflict;

impl Word {
    pub fn new(said: String) -> Self {
        Self { said, was: None, is_on_line: false }
    }

    /// Notes what is `wanted` now, and says whether that must replace what the directory has `now`.
    pub fn merge(&mut self, wanted: &str, now: &str) -> Result<bool, Conflict> {
        let is_due = (self.said != wanted || self.was.is_some()) && now != wanted;
        if is_due && self.said != now && self.was.as_deref() != Some(now) {
            return Err(Conflict);
        }
        // A file that has the change already may have it only as a draft.
        if self.said != wanted {
            self.was.get_or_insert(self.said.clone());
        }
        self.said = wanted.into();
        Ok(is_due)
    }

    /// What it says, if that is yet to be published.
    pub fn unpublished(&self) -> Option<&str> {
        self.was.as_ref().map(|_| &*self.said)
    }

    fn settle(&mut self, published: &str) {
        self.was.take_if(|_| self.said == published);
    }

    fn forget_if_undone(&mut self, drafted: &str) {
        self.was.take_if(|_| self.said != drafted);
    }
}

impl Line {
    /// The line of `host`, taken to say nothing new of the relay `id`.
    pub fn new(host: &Host, id: RelayId, directory: &Directory) -> Self {
        Self {
            host: host.name.clone(),
            address: host.address,
            site: host.site.clone(),
            relay: directory.relay_name(id),
            key: directory.member(id).expect("it is listed").exchange_key,
            words: host.words().map(|(word, said)| (word.into(), Word::new(said))).collect(),
            unpublished: None,
        }
    }

    fn is_settled(&self) -> bool {
        self.unpublished.is_none() && self.words.values().all(|it| it.was.is_none())
    }

    pub fn is_of(&self, host: &Host) -> bool {
        (self.address, &self.site) == (host.address, &host.site)
    }

    /// The relay that it stood for, which may since have been given another address or another key.
    pub fn find(&self, directory: &Directory) -> Option<RelayId> {
        let is_same = |&id: &RelayId| directory.relay_name(id) == self.relay;
        // A host that has its own keys takes them along when its line moves. Until that is published, both lines have them.
        let may_share_key = self.unpublished.is_some() && self.words.contains_key("keys");
        with_key(directory, self.key).filter(|id| !may_share_key || is_same(id)).or(at_address(
            directory,
            self.address,
        )
        .filter(is_same))
    }
}

impl Applied {
    /// That of a list with these `lines`. If it `is_whole` it had no others, and `link` is what `--link-mbps` said.
    pub fn of(lines: Vec<Line>, is_whole: bool, link: Option<Word>) -> Self {
        Self { lines, is_whole, link, ..Self::default() }
    }

    /// That of the fleet in `out`, whose directory has this `listing` and `record`.
    pub fn read(out: &Path, listing: &Listing, record: &Record) -> Result<Self, Problem> {
        match Self::stored(out)? {
            Some(this) => Ok(this),
            None if record.options.is_none() => Ok(super::older_folders::applied(out, &listing.directory)),
            // Nothing shows that a folder's limits are newer than the record's, so they lower none.
            None => Ok(Self {
                limits: super::cells::limits_within(record, &listing.directory, out),
                ..Self::default()
            }),
        }
    }

    fn stored(out: &Path) -> Result<Option<Self>, Problem> {
        let path = out.join(FILE);
        let damaged = |error| Problem::new(format!("{} is damaged: {error}", path.display()), "delete it");
        let read = || serde_json::from_str(&Document::read(&path)?.text).map_err(damaged);
        path.exists().then(read).transpose()
    }

    /// Refuses a `list` that is an old copy, by its serial or else by its date. It would look like an edit.
    pub fn check_age(&self, list: &Document) -> Result<(), Problem> {
        let (serial, text) = list_serial::split(&list.text);
        // A date that is yet to come was that of a wrong clock.
        let noted = self.modified.filter(|&it| it <= SystemTime::now());
        let (than, how) = match serial {
            _ if self.hash == Some(preamble::short_hash(&text)) => return Ok(()),
            Some(serial) if serial < self.confirmed_serial => {
                ("one that has been published", "delete its serial's line")
            }
            _ if modified(&list.path) < noted => ("the list that was last applied", "`touch` it"),
            _ => return Ok(()),
        };
        let what = format!("{} is older than {than}", list.path.display());
        Err(Problem::new(what, format!("bring it up to date, or {how} if you mean its differences")))
    }

    /// Notes that this `list` is the one that has been applied, and gives it the next serial if it has changed.
    pub fn note_list(&mut self, list: &Document) {
        let (serial, text) = list_serial::split(&list.text);
        let hash = Some(preamble::short_hash(&text));
        self.serial = self.serial.max(serial.unwrap_or(0)).saturating_add((hash != self.hash).into());
        list_serial::write(&list.path, &list.text, self.serial);
        (self.modified, self.hash) = (modified(&list.path).filter(|&it| it <= SystemTime::now()), hash);
    }

    /// Notes that the fleet has confirmed a change of the list, which any earlier copy lacks.
    pub fn note_confirmed(&mut self) {
        self.confirmed_serial = self.serial;
    }

    /// Notes that the fleet's directory of this `version` has the joins and departures that have been made in the list.
    pub fn note_amended(&mut self, version: Version) {
        self.amended_serial = version.serial;
    }

    /// Whether an operator's file with this `version` may lack some of those. Its differences from the list are then no edits.
    pub fn is_ahead_of(&self, version: Version) -> bool {
        version.serial < self.amended_serial
    }

    /// Renames the folder of each unpublished relay whose name the `directory` gives to another host.
    pub fn set_aside_overtaken_folders(&self, directory: &Directory, out: &Path) -> Result<(), Problem> {
        for line in self.lines.iter().filter(|it| it.unpublished == Some(Step::Addition)) {
            let Some(id) = directory.relay_named(&line.relay) else { continue };
            let folder = folder(out, directory, id);
            let aside =
                folder.with_added_extension(format!("unpublished-{}", preamble::fingerprint(line.key)));
            if line.find(directory) != Some(id) && folder.exists() && !aside.exists() {
                fs::rename(&folder, aside).map_err(|error| Problem::io("rename", &folder, &error))?;
            }
        }
        Ok(())
    }

    pub fn remember_removals(&mut self, published: &str) {
        self.removed
            .extend(preamble::record(published).into_iter().filter(|(key, _)| key.starts_with("removed.")));
    }

    /// This, with the new cells of a `later` one.
    pub fn with_new_cells(self, later: &Self) -> Self {
        Self { new_cells: later.new_cells.clone(), ..self }
    }

    pub fn write(&self, out: &Path) -> Result<(), Problem> {
        document::write_text(&out.join(FILE), &serde_json::to_string(self).expect("it is plain data"))
    }

    /// The addresses that the hosts' names had. A name is looked up only once, so that DNS moves no relay.
    pub fn addresses(&self) -> BTreeMap<String, SocketAddr> {
        let lines = self.lines.iter().filter(|it| it.unpublished != Some(Step::Removal));
        lines.map(|it| (it.host.clone(), it.address)).chain(self.stores.clone()).collect()
    }

    /// Has a store's name looked up again if the `list` gives it only to cells that have yet to be founded.
    pub fn forget_stores_without_a_cell(&mut self, list: &Document, directory: &Directory) {
        let is_founded = |id: CellId| directory.cells.contains_key(&id) || self.new_cells.contains(&id);
        let known = self.addresses();
        let hosts = hosts::lines(list, &known).flatten().filter(|it| it.store.is_some_and(is_founded));
        let names: BTreeSet<_> = hosts.map(|it| it.name).collect();
        self.stores.retain(|name, _| names.contains(name));
    }

    /// Names the changes that are yet to be published, if there are any, as made in a file whose head has this `version`.
    pub fn name_draft(&mut self, version: Version) {
        let lines: Vec<_> = self.lines.iter().filter(|it| !it.is_settled()).collect();
        let link = self.link.as_ref().filter(|it| it.was.is_some());
        let has_changes = !lines.is_empty()
            || link.is_some()
            || self.options != Defaults::default()
            || !self.new_limits.is_empty();
        let changes =
            serde_json::to_string(&(version.in_full(), lines, link, &self.options, &self.new_limits));
        (self.head, self.draft_before_join) = (Some(version.in_full()), None);
        self.draft = has_changes.then(|| preamble::short_hash(&changes.expect("it is plain data")));
    }

    /// Notes a join in `out`, which may have given the operator's file a new head. Unless it `is_confirmed`, that file may not
    /// have taken it.
    pub fn note_join(&mut self, is_confirmed: bool, out: &Path) -> Result<(), Problem> {
        self.head = Self::stored(out)?.and_then(|it| it.head);
        if !is_confirmed && self.draft.is_some() {
            self.draft_before_join = self.draft.take();
        }
        Ok(())
    }

    /// Forgets how to undo the removals, unless the operator's `file` with this `record` is still the draft that has them.
    pub fn check_draft(&mut self, file: &Edition, record: &Record) {
        let name = self.draft.clone().or(self.draft_before_join.clone());
        let has_them = record.options.as_ref().is_some_and(|it| it.has_draft(&name));
        if !has_them || self.head != Some(file.version.in_full()) {
            self.before_removals.clear();
        }
        self.forget_undone(&file.listing.directory, record);
    }

    /// If the file with this `directory` and `record` was given the changes, forgets those that it no longer has.
    fn forget_undone(&mut self, directory: &Directory, record: &Record) {
        let Some(options) = record.options.as_ref().filter(|it| it.has_draft(&self.draft)) else { return };
        self.options = self.options.without(&self.options.without(options));
        self.limits.extend(self.new_limits.extract_if(.., |id, limits| !has_limits(record, *id, *limits)));
        self.link.iter_mut().for_each(|it| it.forget_if_undone(&directory.link_rate.as_mbps().to_string()));
        self.lines.retain_mut(|line| {
            if line.is_settled() {
                return true;
            }
            let Some(id) = line.find(directory) else {
                line.unpublished.take_if(|it| *it == Step::Addition);
                return true;
            };
            for (word, drafted) in Host::of(directory, id).words() {
                line.words.get_mut(word).into_iter().for_each(|it| it.forget_if_undone(&drafted));
            }
            line.unpublished != Some(Step::Removal)
        });
    }

    /// Takes those changes for made that a published `directory` and its `record` have.
    pub fn settle(&mut self, directory: &Directory, record: &Record) {
        self.options = self.options.without(&record.options.clone().unwrap_or_default());
        self.limits.extend(self.new_limits.extract_if(.., |id, limits| has_limits(record, *id, *limits)));
        self.link.iter_mut().for_each(|it| it.settle(&directory.link_rate.as_mbps().to_string()));
        self.new_cells.retain(|id| !directory.cells.contains_key(id));
        self.lines.retain_mut(|line| {
            if line.is_settled() {
                return true;
            }
            let Some(id) = line.find(directory) else { return line.unpublished != Some(Step::Removal) };
            line.unpublished.take_if(|it| *it == Step::Addition);
            for (word, published) in Host::of(directory, id).words() {
                line.words.get_mut(word).into_iter().for_each(|it| it.settle(&published));
            }
            true
        });
        if self.lines.iter().all(|it| it.unpublished != Some(Step::Removal)) {
            self.before_removals.clear();
        }
    }
}

/// Notes that the file at `path` has the head of a confirmed `directory`, if that has none of its removals. A denial or a join
/// gives it one.
pub(crate) fn note_head(path: &Path, version: Version, directory: &Directory) -> Result<(), Problem> {
    let out = document::folder_of(path);
    let Some(applied) = Applied::stored(out)?.filter(|it| !it.before_removals.is_empty()) else {
        return Ok(());
    };
    if applied.lines.iter().any(|it| it.unpublished == Some(Step::Removal) && it.find(directory).is_none()) {
        return Ok(());
    }
    Applied { head: Some(version.in_full()), ..applied }.write(out)
}

/// Notes that the fleet has confirmed this `file`, which was published from the directory at `path`.
pub fn note_published(path: &Path, file: &str) -> Result<(), Problem> {
    let out = document::folder_of(path);
    let Some(mut applied) = Applied::stored(out)? else { return Ok(()) };
    let (directory, record) = (Listing::parse(path, file.into())?.directory, Record::read(file)?);
    applied.remember_removals(file);
    // Serials go back after a theft.
    applied.amended_serial = applied.amended_serial.min(version_of(file).serial);
    applied.forget_undone(&directory, &record);
    let waiting = |it: &Applied| it.lines.iter().filter(|line| !line.is_settled()).count();
    let before = waiting(&applied);
    applied.settle(&directory, &record);
    if waiting(&applied) < before {
        applied.note_confirmed();
    }
    applied.write(out)
}

/// The record's entries for the removals that the folder `out` has seen published.
pub(super) fn remembered_removals(out: &Path) -> Result<BTreeMap<String, String>, Problem> {
    Ok(Applied::stored(out)?.map(|it| it.removed).unwrap_or_default())
}

fn has_limits(record: &Record, id: CellId, limits: Limits) -> bool {
    record.cell.get(&id).is_some_and(|it| super::cells::with_limits(it.limits, limits) == it.limits)
}

fn modified(path: &Path) -> Option<SystemTime> {
    fs::metadata(path).and_then(|it| it.modified()).ok()
}
