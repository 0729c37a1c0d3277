//! The amendment that lists some hosts, gives some new keys, and takes others out. It touches no other relay, and a host
//! that is refused holds up none of the rest.

use std::cell::RefCell;
use std::path::Path;
use std::time::SystemTime;

use wire::{CellId, Directory, Member, PublicKey, RelayId, Secret};

use super::message::Application;
use crate::fleet::applied::{Applied, Line, Word};
use crate::fleet::defaults;
use crate::fleet::hosts::Host;
use crate::fleet::{Options, at_address, cells, merge, numbering, sites, with_key, without_relay};
use crate::publish::{Departed, Edition};
use crate::{Listing, Problem};
use config::record::{Defaults, MAKE_A_NEW_KEY, Record};

/// A host that asks to join.
pub(super) struct Applicant<'a> {
    pub application: &'a Application,
    /// Its line for the list of hosts, and what that says.
    pub text: String,
    pub host: Host,
    /// The token that it has.
    pub token: Secret,
    /// When that was written.
    pub token_date: SystemTime,
}

pub(super) struct Batch<'a> {
    pub applicants: &'a [Applicant<'a>],
    /// The keys for handshakes of the relays that leave.
    pub leavers: &'a [PublicKey],
    /// The operator's file, whose unpublished relays keep their names, and its record.
    pub draft: (&'a Directory, &'a Record),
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
    /// What the hosts' folders are to be made from.
    pub record: Record,
    pub defaults: Defaults,
    /// One for each applicant, and one for each leaver.
    pub places: Vec<Result<Place, Problem>>,
    pub departures: Vec<Result<(), Problem>>,
}

/// What an applicant gets.
#[derive(Clone)]
pub(super) struct Place {
    pub id: RelayId,
    generation: u32,
    /// The cells of which it becomes a proxy.
    cells: Vec<CellId>,
    /// Whether the fleet did not list it yet.
    pub is_new: bool,
    pub line: Option<Line>,
}

impl Batch<'_> {
    /// Makes the amendment in `listing`, with the names that the hosts have or get in the `fleet`.
    pub fn amend(&self, fleet: &Edition, listing: &mut Listing) -> Result<(), Problem> {
        let mut slot = self.outcome.borrow_mut();
        let outcome = match slot.take() {
            Some(outcome) if outcome.base.file == fleet.file => slot.insert(outcome),
            earlier => slot.insert(self.decide(fleet, earlier)?),
        };
        let mut refusals = outcome
            .places
            .iter()
            .map(|it| it.as_ref().err())
            .chain(outcome.departures.iter().map(|it| it.as_ref().err()));
        if let Some(Some(first)) = refusals.next().filter(|_| refusals.all(|it| it.is_some())) {
            return Err(first.clone());
        }
        if *listing == fleet.listing && outcome.departures.iter().all(Result::is_ok) {
            listing.clone_from(&outcome.listing);
            return Ok(());
        }
        let old = listing.directory.clone();
        for (&key, _) in self.leavers.iter().zip(&outcome.departures).filter(|it| it.1.is_ok()) {
            *listing = self.without(listing, key)?;
        }
        for (applicant, place) in self.applicants.iter().zip(&outcome.places) {
            if let Ok(place) = place {
                *listing = self.without_predecessor(listing, applicant)?;
                self.enter(applicant, place, listing, (&fleet.listing.directory, &outcome.defaults))?;
            }
        }
        numbering::choose_neighbours(&mut listing.directory, &old);
        listing.check()
    }

    /// Takes the departures out of an amendment that the fleet has not confirmed. Returns the directory that was amended.
    pub fn fail_departures(&self) -> Edition {
        let mut slot = self.outcome.borrow_mut();
        let outcome = slot.as_mut().expect("the amendment was made");
        for departure in outcome.departures.iter_mut().filter(|it| it.is_ok()) {
            *departure = Err(Problem::new("the fleet has NOT confirmed that it has left", "run this again"));
        }
        outcome.base.clone()
    }

    fn decide(&self, fleet: &Edition, earlier: Option<Outcome>) -> Result<Outcome, Problem> {
        let (record, defaults) = self.settings(fleet)?;
        self.applied.set_aside_overtaken_folders(&fleet.listing.directory, self.out)?;
        let mut remaining = fleet.listing.clone();
        let departures = Vec::from_iter(
            self.leavers.iter().map(|&key| self.without(&remaining, key).map(|it| remaining = it)),
        );
        let departed = Departed::read(&fleet.file);
        let admit_all = |checks_each: bool| {
            let mut listing = remaining.clone();
            let admit = |applicant| {
                check_address(applicant, &departed)?;
                let mut next = self.without_predecessor(&listing, applicant)?;
                let place =
                    self.place(applicant, &mut next, (&fleet.listing.directory, &record), &defaults)?;
                if checks_each {
                    next.check()?;
                }
                listing = next;
                Ok(place)
            };
            let places: Vec<Result<_, Problem>> = self.applicants.iter().map(admit).collect();
            numbering::choose_neighbours(&mut listing.directory, &fleet.listing.directory);
            (listing, places)
        };
        // A check reads the whole directory, so each host gets its own only if there is something to find.
        let (listing, mut places) =
            Some(admit_all(false)).filter(|it| it.0.check().is_ok()).unwrap_or_else(|| admit_all(true));
        // A later applicant at the same address may have taken an earlier one's place.
        for (Applicant { application, .. }, place) in self.applicants.iter().zip(&mut places) {
            if place.as_ref().is_ok_and(|it| with_key(&listing.directory, application.keys[0]) != Some(it.id))
            {
                let what = format!("another host has just joined at {}", application.address);
                *place = Err(Problem::new(what, "give each host an address of its own"));
            }
        }
        // A later attempt may find the amendment of an earlier one.
        for (place, earlier) in places.iter_mut().zip(earlier.into_iter().flat_map(|it| it.places)) {
            if let (Ok(place), Ok(earlier)) = (place, earlier)
                && place.id == earlier.id
            {
                (place.is_new, place.line) = (earlier.is_new, earlier.line);
            }
        }
        Ok(Outcome { base: fleet.clone(), listing, record, defaults, places, departures })
    }

    /// The `listing` without any relay that has this `key`.
    fn without(&self, listing: &Listing, key: PublicKey) -> Result<Listing, Problem> {
        with_key(&listing.directory, key)
            .map_or(Ok(listing.clone()), |id| without_relay(listing, id, self.out))
    }

    /// A cloud gives the address of a host that has died to the next. So an ephemeral relay with other keys is taken out.
    fn without_predecessor(
        &self,
        listing: &Listing,
        Applicant { application, .. }: &Applicant,
    ) -> Result<Listing, Problem> {
        let listed =
            at_address(&listing.directory, application.address).and_then(|id| listing.directory.member(id));
        match listed
            .filter(|it| it.is_ephemeral && it.exchange_key != application.keys[0] && !application.replaces)
        {
            Some(predecessor) => self.without(listing, predecessor.exchange_key),
            None => Ok(listing.clone()),
        }
    }

    /// Chooses a place for the `applicant` in the fleet's `listing`, and enters it there.
    fn place(
        &self,
        applicant: &Applicant,
        listing: &mut Listing,
        (fleet, record): (&Directory, &Record),
        defaults: &Defaults,
    ) -> Result<Place, Problem> {
        let (id, generation) = self.id(applicant, &listing.directory, (fleet, record))?;
        let mut place = Place {
            id,
            generation,
            cells: Vec::new(),
            is_new: listing.directory.member(id).is_none(),
            line: None,
        };
        place.line = self.enter(applicant, &place, listing, (fleet, defaults))?;
        if place.is_new && !applicant.application.is_ephemeral {
            let (mut trial, draft) = (listing.directory.clone(), self.draft.0);
            cells::add_proxies_where_short(&mut trial, &[id], record);
            // One that waits in the operator's file has its folder already.
            let suits = |cell: &CellId| {
                draft.member(id).is_none() || cells::served_by(id, draft).any(|it| it == *cell)
            };
            place.cells = cells::served_by(id, &trial).filter(suits).collect();
            add_proxy(&mut listing.directory, &place);
        }
        cells::check_access(id, &listing.directory, record, self.out).map(|()| place)
    }

    /// Returns its new line. An ephemeral host has none.
    fn enter(
        &self,
        Applicant { host, application, .. }: &Applicant,
        place @ &Place { id, generation, .. }: &Place,
        listing: &mut Listing,
        (fleet, defaults): (&Directory, &Defaults),
    ) -> Result<Option<Line>, Problem> {
        let line = match listing.directory.member(id) {
            Some(member) if (member.address, member.generation) == (host.address, generation) => {
                let host = &if member.is_ephemeral {
                    sites::position(host, &listing.directory)?;
                    returning(host, member)
                } else {
                    host.clone()
                };
                let (listed, earlier) =
                    (Host::of(&listing.directory, id), self.applied.lines.iter().find(|it| it.is_of(host)));
                let mut line = merge::update(
                    &mut listing.directory,
                    id,
                    &Host { keys: None, ..host.clone() },
                    earlier.cloned(),
                )?;
                // Its keys are the one thing that a join always names.
                if listed.keys != host.keys {
                    let keys = listed.words().filter(|(word, _)| *word == "keys");
                    line.words.extend(keys.map(|(word, it)| (word.into(), Word::new(it))));
                }
                merge::update(&mut listing.directory, id, host, Some(line))?
            }
            None if fleet.member(id).is_none() => {
                // The operator's file may have taken out the last relay of a site that the fleet still has.
                merge::restore_site(&mut listing.directory, id.site, fleet);
                let line = merge::add(listing, (id, generation), host, &Secret([0; 32]), defaults)?;
                let site = listing.directory.sites.get_mut(&id.site).expect("it was added");
                site.relays.entry(id.index).and_modify(|it| it.is_ephemeral = application.is_ephemeral);
                add_proxy(&mut listing.directory, place);
                line
            }
            _ => {
                return Err(Problem::new(
                    "this file has changed that relay",
                    "start from a relay's /v1/directory",
                ));
            }
        };
        Ok(listing.directory.member(id).filter(|it| !it.is_ephemeral).map(|_| line))
    }

    /// The `fleet`'s record, which may be newer than the operator's, and the options that the hosts get.
    fn settings(&self, fleet: &Edition) -> Result<(Record, Defaults), Problem> {
        let mut record = Record::read(&fleet.file)?.completed_by(self.draft.1);
        cells::learn(&mut record, &[], &fleet.listing.directory, self.applied, self.out);
        let before = defaults::recorded(&record, &fleet.listing, self.out);
        let defaults = self.given.over(&before);
        if !self.applicants.is_empty() {
            defaults.make_secrets(&before, self.out).and_then(|()| defaults.check_secrets(self.out))?;
            defaults::check_rotation(&before, fleet, self.out)?;
        }
        Ok((record, defaults))
    }

    /// Its id and generation in the `directory`, which is the `fleet`'s with the batch's changes so far.
    fn id(
        &self,
        Applicant { host: host @ Host { address, site, .. }, application, .. }: &Applicant,
        directory: &Directory,
        fleet @ (before, record): (&Directory, &Record),
    ) -> Result<(RelayId, u32), Problem> {
        let (draft, keys) = (self.draft.0, application.keys);
        [fleet, self.draft].iter().try_for_each(|(it, record)| record.check_key(keys[0], it))?;
        // Commands of earlier versions keep no record of removals, and drop that of later ones.
        if (application.was_published || with_key(before, keys[0]).is_some())
            && with_key(directory, keys[0]).is_none()
        {
            return Err(Problem::new("this key has been listed, and no longer is", MAKE_A_NEW_KEY));
        }
        // Its former entry is left to fall silent, since this disk may be a copy of a relay's that still runs.
        let has_changed = |it: &Directory| with_key(it, keys[0]).map(|id| has_changed(host, it, id));
        if application.is_ephemeral && has_changed(directory).or_else(|| has_changed(draft)) == Some(true) {
            return Err(Problem::new(
                "this key is listed with another address or other settings",
                MAKE_A_NEW_KEY,
            ));
        }
        let generation = |directory: &Directory, id| directory.member(id).map_or(0, |it| it.generation);
        let is_unpublished = |&id: &RelayId| {
            let site = directory.site_named(draft.site_name(id.site));
            directory.member(id).or(before.member(id)).is_none()
                && generation(draft, id) >= record.former_keys(&draft.relay_name(id))
                && site.map_or(!directory.sites.contains_key(&id.site), |it| it == id.site)
        };
        let is_own =
            |&id: &RelayId| draft.member(id).is_some_and(|it| !it.is_ephemeral || it.exchange_key == keys[0]);
        let drafted = at_address(draft, *address).filter(is_unpublished).filter(is_own).map(|id| (id, draft));
        let Some((id, lister)) = at_address(directory, *address).map(|id| (id, directory)).or(drafted) else {
            return numbering::unused(site, &[(directory, record), fleet, self.draft], self.out);
        };
        let listed = Host::of(lister, id);
        if listed.keys != Some(keys) && !application.replaces {
            let remedy = "give --replace if that relay has lost its key, or else another address";
            return Err(Problem::new(format!("{address} is listed already, with other keys"), remedy));
        }
        if listed.site != *site {
            let what = format!("{address} is listed already, as {}", lister.relay_name(id));
            return Err(Problem::new(what, "name that site, or remove that relay first"));
        }
        if lister.member(id).is_some_and(|it| it.is_ephemeral != application.is_ephemeral) {
            let before = if application.is_ephemeral { "without" } else { "with" };
            let what = format!("{address} is listed already, {before} --ephemeral");
            return Err(Problem::new(what, format!("join {before} it, or run `meshline leave` first")));
        }
        Ok((id, generation(lister, id)))
    }
}

/// Refuses a host at the address of a relay that the operator has shut out. That one would return with a new key.
fn check_address(
    Applicant { application, token, token_date, .. }: &Applicant,
    departed: &Departed,
) -> Result<(), Problem> {
    let removal =
        departed.shut_out(application.address, *token, *token_date).filter(|_| !application.replaces);
    removal.map_or(Ok(()), |it| {
        Err(Problem::new(
            format!("the operator has removed {}, which had this address and may have had this token", it.name),
            "replace the registrar's token; if that host was not stolen, `meshline join --replace` lets it in",
        ))
    })
}

/// Whether `id` is an ephemeral relay whose entry does not suit its `host` any more. One with a lower rate still does.
fn has_changed(host: &Host, directory: &Directory, id: RelayId) -> bool {
    let Some(member) = directory.member(id).filter(|it| it.is_ephemeral) else { return false };
    let listed = Vec::from_iter(Host::of(directory, id).words());
    member.address != host.address
        || directory.site_name(id.site) != host.site
        || returning(host, member).words().any(|it| !it.1.is_empty() && !listed.contains(&it))
}

/// What counts of the line of an ephemeral `host` that is listed already. Its position is its site's, and the operator may
/// have lowered its rate.
fn returning(host: &Host, listed: &Member) -> Host {
    Host { position: None, rate: host.rate.filter(|&it| it < listed.rate), ..host.clone() }
}

fn add_proxy(directory: &mut Directory, Place { id, cells, .. }: &Place) {
    for &cell in cells {
        directory.cells.entry(cell).and_modify(|it| it.proxies.push(*id));
    }
}
