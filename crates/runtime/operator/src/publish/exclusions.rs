//! Exclusions: the denials of a directory, and the keys of relays and issuers that it has removed.
//!
//! Every command follows one rule. The next directory keeps the exclusions of each directory that anyone shows, unless the
//! command names them. A lower serial does not show that a directory has been built on, since disks go back and voters are
//! overruled. It also keeps their [ways to stored mail](cells).

use std::collections::BTreeSet;
use std::path::Path;

use wire::{PublicKey, RelayId, Secret};

use super::survey::{Office, Survey};
use super::{Change, Edition, cells, eras, preamble};
use crate::{Listing, Problem, document, fleet};

/// What the next directory must keep.
pub(super) struct Exclusions<'a> {
    /// The fleet's directory, if a relay has shown it.
    newest: Option<&'a Edition>,
    /// The directories that the next one may not descend from.
    others: Vec<&'a Edition>,
    /// Those of them that overruled relays have come back with.
    overruled: &'a [Edition],
    readmitted: &'a [String],
    out: &'a Path,
}

impl<'a> Exclusions<'a> {
    pub fn new(office: &'a Office, survey: &'a Survey, change: &'a Change) -> Self {
        let newest = Some(&survey.newest).filter(|_| survey.is_shown);
        let own = change.serial.map(|_| &office.draft).filter(|it| it.is_unedited());
        let replaced = newest.filter(|_| change.serial.is_some() || change.amendment.is_none());
        let others = survey.unmerged.iter().chain(replaced).chain(own).collect();
        Self {
            newest,
            others,
            overruled: &survey.unmerged,
            readmitted: &change.readmitted,
            out: document::folder_of(office.path),
        }
    }

    /// Refuses an operator's `draft` that lists a removed key again. To leave its entry out would also remove the relay or
    /// the issuer that has taken its place.
    pub fn check(&self, draft: &Edition) -> Result<(), Problem> {
        if self.newest.is_none() && draft.is_unedited() {
            return Ok(());
        }
        let (known, next) = (self.newest.into_iter().chain([draft]), &draft.listing.directory);
        let removed = BTreeSet::from_iter(known.flat_map(ever_removed));
        let listed = BTreeSet::from_iter(self.newest.into_iter().flat_map(listed));
        let relays = next.relays().filter_map(|id| Some((draft.key(id)?, next.relay_name(id))));
        let mut entries = relays.chain(next.issuers.iter().map(|&key| (key, key.into())));
        let is_out = |key: &String| removed.contains(key) && !listed.contains(key);
        match entries
            .find(|(key, name)| is_out(&preamble::fingerprint(*key)) && !self.readmitted.contains(name))
        {
            None => Ok(()),
            Some((_, name)) => Err(Problem::new(
                format!("nothing was published: the file lists {name} again, whose key has been removed"),
                format!(
                    "start from a relay's /v1/directory; if that key was never stolen, --readmit={name} lets it in"
                ),
            )),
        }
    }

    /// The `edition`, with them all.
    pub fn kept_in(&self, edition: &Edition) -> Edition {
        let (mut listing, mut record) = (edition.listing.clone(), Vec::new());
        self.overruled.iter().for_each(|it| cells::keep_cells(&mut listing, &it.listing.directory));
        for other in &self.others {
            let (denied, theirs) = (&mut listing.directory.denied, &other.listing.directory.denied);
            denied.calls.extend(&theirs.calls);
            denied.users.extend(&theirs.users);
            self.take_out_issuers(&mut listing, edition, other);
            cells::keep_numbers(&mut listing.directory, &other.listing.directory);
            for id in self.removed_relays(&listing, other) {
                listing = self.without(listing, id, other);
            }
            record.extend(preamble::recorded_removals(&other.file));
        }
        edition.with_listing(listing).with_record(record)
    }

    /// The record's entries for a directory that has them all.
    pub fn merged(&self) -> impl Iterator<Item = (String, String)> {
        self.others.iter().map(|it| eras::merged(&it.file))
    }

    /// In words, what the `base` of the next directory lacked of them.
    pub fn remarks(&self, base: &Edition) -> Vec<String> {
        let mut kept = self.kept_in(base).listing;
        let denied = std::mem::replace(&mut kept.directory.denied, base.listing.directory.denied.clone());
        let denials = "The fleet keeps denials that the file lacked. `meshline deny --undo` takes them away.";
        let removals = if kept == base.listing { Vec::new() } else { kept.changes_from(&base.listing) };
        let removals = removals.into_iter().map(|it| format!("Kept from another directory: {it}"));
        let left = self.others.iter().flat_map(|other| self.removed_issuers(&kept, other)).map(String::from);
        let left = left.map(|name| {
            format!("Another directory has removed {name}. It is STILL listed, since the fleet needs it: take it out")
        });
        let dropped =
            self.overruled.iter().flat_map(|it| cells::out_of_reach(&kept.directory, &it.listing.directory));
        (denied != kept.directory.denied)
            .then(|| denials.into())
            .into_iter()
            .chain(removals)
            .chain(left)
            .chain(dropped)
            .collect()
    }

    /// The relays of `listing` whose keys the `other` directory has removed.
    fn removed_relays(&self, Listing { directory, .. }: &Listing, other: &Edition) -> Vec<RelayId> {
        let removed = removed(other);
        let is_out = |id| {
            directory.member(id).is_some_and(|it| removed.contains(&preamble::fingerprint(it.exchange_key)))
        };
        directory
            .relays()
            .filter(|&id| is_out(id) && !self.readmitted.contains(&directory.relay_name(id)))
            .collect()
    }

    /// The `listing` without such a relay. A cell's only proxy must stay listed, so it gets the keys that it has in the
    /// `other`, or else keys that nobody holds.
    fn without(&self, mut listing: Listing, id: RelayId, other: &Edition) -> Listing {
        for cell in listing.directory.cells.values_mut().filter(|it| it.proxies.len() > 1) {
            cell.proxies.retain(|&it| it != id);
        }
        if let Ok(rest) = fleet::without_relay(&listing, id, self.out) {
            return rest;
        }
        if let Some(own) =
            listing.directory.sites.get_mut(&id.site).and_then(|site| site.relays.get_mut(&id.index))
        {
            let unheld = [own.exchange_key, own.signing_key]
                .map(|it| PublicKey(Secret(it.0).derive(b"meshline removed").0));
            let theirs = other.listing.directory.member(id);
            [own.exchange_key, own.signing_key] =
                theirs.map_or(unheld, |it| [it.exchange_key, it.signing_key]);
        }
        listing
    }

    /// Replaces the issuers that the `other` directory has removed by those that it lists, unless the `edition` has removed
    /// those in turn. A directory can't be left with none.
    fn take_out_issuers(&self, listing: &mut Listing, edition: &Edition, other: &Edition) {
        let (gone, former) = (self.removed_issuers(listing, other), preamble::former_issuers(&edition.file));
        let own = &listing.directory.issuers;
        let successors =
            other.listing.directory.issuers.iter().filter(|key| !former.contains(key) && !own.contains(key));
        let next = Vec::from_iter(own.iter().filter(|key| !gone.contains(key)).chain(successors).copied());
        if !gone.is_empty() && !next.is_empty() {
            listing.directory.issuers = next;
        }
    }

    /// The issuers of `listing` that the `other` directory has removed.
    fn removed_issuers(&self, listing: &Listing, other: &Edition) -> Vec<PublicKey> {
        let is_out = |key: &PublicKey| {
            listing.directory.issuers.contains(key) && !self.readmitted.contains(&(*key).into())
        };
        preamble::former_issuers(&other.file).into_iter().filter(is_out).collect()
    }
}

/// The relays that a `change` to the operator's `draft` lists again, though the fleet's `newest` directory has removed them.
pub(super) fn relisted(draft: &Edition, newest: &Edition, change: &Change) -> Vec<RelayId> {
    let (directory, removed) = (&draft.listing.directory, removed(newest));
    let is_let_in =
        |&id: &RelayId| change.is_after_theft || change.readmitted.contains(&directory.relay_name(id));
    let was_out =
        |&id: &RelayId| draft.key(id).is_some_and(|key| removed.contains(&preamble::fingerprint(key)));
    directory.relays().filter(is_let_in).filter(was_out).collect()
}

/// The fingerprints of the keys that an `edition` has removed, and has not listed again.
fn removed(edition: &Edition) -> BTreeSet<String> {
    &ever_removed(edition) - &listed(edition)
}

fn ever_removed(edition: &Edition) -> BTreeSet<String> {
    let relays = preamble::recorded_removals(&edition.file)
        .filter_map(|(key, _)| Some(key.rsplit_once('.')?.1.into()));
    relays.chain(preamble::former_issuers(&edition.file).into_iter().map(preamble::fingerprint)).collect()
}

fn listed(edition: &Edition) -> BTreeSet<String> {
    let directory = &edition.listing.directory;
    let keys = directory.relays().filter_map(|id| edition.key(id)).chain(directory.issuers.iter().copied());
    keys.map(preamble::fingerprint).collect()
}
