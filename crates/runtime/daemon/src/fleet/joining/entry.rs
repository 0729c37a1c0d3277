//! The amendment that lists one host, or gives it a new key. It touches no other relay.

use std::cell::RefCell;
use std::path::Path;

use wire::{CellId, Directory, RelayId, Secret};

use crate::fleet::applied::{Applied, Line, Word};
use crate::fleet::hosts::Host;
use crate::fleet::record::{Defaults, MAKE_A_NEW_KEY, Record};
use crate::fleet::{Options, at_address, cells, merge, numbering, with_key};
use crate::publish::Edition;
use crate::{Listing, Problem};

pub(super) struct Entry<'a> {
    pub host: &'a Host,
    /// Whether it may take the place of a relay with other keys.
    pub replaces: bool,
    /// Whether its key has been in a published directory.
    pub was_published: bool,
    /// Its earlier line in the list of hosts.
    pub line: Option<Line>,
    /// The operator's file, whose unpublished relays keep their names, and its record.
    pub draft: (&'a Directory, &'a Record),
    /// The host's folder for the files that its relay writes.
    pub state: Option<&'a Path>,
    pub given: &'a Options,
    pub applied: &'a Applied,
    pub out: &'a Path,
    /// What came of the last amendment of the fleet's directory.
    pub outcome: RefCell<Option<Outcome>>,
}

pub(super) struct Outcome {
    /// The directory that was amended.
    pub base: Edition,
    pub listing: Listing,
    /// The host's new line.
    pub line: Line,
    /// What its folder is to be made from.
    pub record: Record,
    pub defaults: Defaults,
}

impl Entry<'_> {
    /// Enters the host in `listing`, under the name that it has or gets in the `fleet`.
    pub fn amend(&self, fleet: &Edition, listing: &mut Listing) -> Result<(), Problem> {
        let ((record, defaults), old) = (self.settings(fleet)?, listing.clone());
        self.applied.set_aside_overtaken_folders(&fleet.listing.directory, self.out)?;
        let id = self.id((&fleet.listing.directory, &record))?;
        let line = match old.directory.member(id) {
            Some(member) if member.address == self.host.address => {
                let host = Host { keys: None, ..self.host.clone() };
                let mut line = merge::update(&mut listing.directory, id, &host, self.line.clone())?;
                // Its keys are the one thing that a join always names.
                let listed = Host::of(&old.directory, id);
                if listed.keys != self.host.keys {
                    let keys = listed.words().filter(|(word, _)| *word == "keys");
                    line.words.extend(keys.map(|(word, it)| (word.into(), Word::new(it))));
                }
                merge::update(&mut listing.directory, id, self.host, Some(line))?
            }
            None if fleet.listing.directory.member(id).is_none() => {
                // The operator's file may have taken out the last relay of a site that the fleet still has.
                merge::restore_site(&mut listing.directory, id.site, &fleet.listing.directory);
                let line = merge::add(listing, id, self.host, &Secret([0; 32]), &defaults)?;
                for cell in self.cells(id, fleet, &record, &defaults)? {
                    listing.directory.cells.entry(cell).and_modify(|it| it.proxies.push(id));
                }
                line
            }
            _ => {
                return Err(Problem::new(
                    "this file has changed that relay",
                    "start from a relay's /v1/directory",
                ));
            }
        };
        numbering::choose_neighbours(&mut listing.directory, &old.directory);
        listing.check()?;
        // A later attempt may find the amendment of an earlier one.
        let mut outcome = self.outcome.borrow_mut();
        if old == fleet.listing {
            cells::check_access(id, &listing.directory, &record, self.out)?;
            let line = outcome.take().map(|it| it.line).filter(|it| it.relay == line.relay).unwrap_or(line);
            *outcome =
                Some(Outcome { base: fleet.clone(), listing: listing.clone(), line, record, defaults });
        }
        Ok(())
    }

    /// The `fleet`'s record, which may be newer than the operator's, and the options that the host gets.
    fn settings(&self, fleet: &Edition) -> Result<(Record, Defaults), Problem> {
        let mut record = Record::read(&fleet.file)?.completed_by(self.draft.1);
        cells::learn(&mut record, &[], &fleet.listing.directory, self.applied, self.out);
        let before = record.defaults(&fleet.listing, self.out);
        let defaults = before.under(self.given);
        let defaults = Defaults { state: self.state.map(Into::into).or(defaults.state), ..defaults };
        defaults.make_secrets(&before, self.out).and_then(|()| defaults.check_secrets(self.out))?;
        before.check_rotation(fleet, self.out)?;
        Ok((record, defaults))
    }

    /// The cells of which the new relay `id` becomes a proxy. The `fleet` alone decides, since its folder is made for that.
    fn cells(
        &self,
        id: RelayId,
        fleet: &Edition,
        record: &Record,
        defaults: &Defaults,
    ) -> Result<Vec<CellId>, Problem> {
        let (mut listing, draft) = (fleet.listing.clone(), self.draft.0);
        merge::add(&mut listing, id, self.host, &Secret([0; 32]), defaults)?;
        cells::add_proxies_where_short(&mut listing.directory, &[id], record);
        // One that waits in the operator's file has its folder already.
        let suits =
            |cell: &CellId| draft.member(id).is_none() || cells::served_by(id, draft).any(|it| it == *cell);
        Ok(cells::served_by(id, &listing.directory).filter(suits).collect())
    }

    fn id(&self, fleet @ (directory, record): (&Directory, &Record)) -> Result<RelayId, Problem> {
        let (Host { address, site, .. }, draft) = (self.host, self.draft.0);
        let keys = self.host.keys.expect("a host that joins has made its keys");
        [fleet, self.draft].iter().try_for_each(|(it, record)| record.check_key(keys[0], it))?;
        // Commands of earlier versions keep no record of removals, and drop that of later ones.
        if self.was_published && with_key(directory, keys[0]).is_none() {
            return Err(Problem::new("this key has been listed, and no longer is", MAKE_A_NEW_KEY));
        }
        let is_unpublished = |&id: &RelayId| {
            let site = directory.site_named(draft.site_name(id.site));
            directory.member(id).is_none()
                && !record.has_used(&draft.relay_name(id))
                && site.map_or(!directory.sites.contains_key(&id.site), |it| it == id.site)
        };
        let drafted = at_address(draft, *address).filter(is_unpublished).map(|id| (id, draft));
        let Some((id, directory)) = at_address(directory, *address).map(|id| (id, directory)).or(drafted)
        else {
            return numbering::unused(site, &[fleet, self.draft], self.out);
        };
        let listed = Host::of(directory, id);
        if listed.keys != Some(keys) && !self.replaces {
            let remedy = "give --replace if that relay has lost its key, or else another address";
            return Err(Problem::new(format!("{address} is listed already, with other keys"), remedy));
        }
        if listed.site != *site {
            let what = format!("{address} is listed already, as {}", directory.relay_name(id));
            return Err(Problem::new(what, "name that site, or remove that relay first"));
        }
        Ok(id)
    }
}
