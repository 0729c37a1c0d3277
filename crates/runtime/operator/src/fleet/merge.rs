//! Makes in the directory the changes that have been made in the list of hosts, and no others.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use wire::{Directory, Identity, Member, Rate, RelayId, Secret, Site, SiteId};

use super::applied::{Applied, Conflict, Line, Step, Word};
use super::furnish::admin_url;
use super::hosts::Host;
use super::{DEFAULT_RATE, Options, cells, numbering, sites, with_key};
use crate::document::Document;
use crate::{Listing, Problem, secrets};
use config::record::{Defaults, Record};

const BEHIND: &str = "directory.toml is behind the fleet, which hosts have joined or left since: keep their lines as they are, fetch a relay's /v1/directory, and run this again.";

/// One run of `meshline fleet`.
pub(super) struct Merge<'a> {
    pub list: &'a Document,
    pub out: &'a Path,
    pub given: &'a Options,
    pub record: &'a Record,
    /// The fleet's options, before this run and after it.
    pub defaults: [&'a Defaults; 2],
    pub listing: &'a mut Listing,
    /// Whether that may lack joins and departures which the list has.
    pub is_behind: bool,
    /// The new relays, each with its private key unless the host has made its own.
    pub newcomers: Vec<(RelayId, Option<Secret>)>,
    /// Where the list and the directory differ, and are left so.
    pub notes: Vec<String>,
}

impl Merge<'_> {
    /// Applies what has changed since `applied`, and brings that up to date.
    pub fn run(&mut self, hosts: &[Host], applied: &mut Applied) -> Result<(), Problem> {
        let lines = std::mem::take(&mut applied.lines).into_iter();
        let mut earlier: BTreeMap<_, _> = lines.map(|it| ((it.address, it.site.clone()), it)).collect();
        let (mut lined, before) = (BTreeSet::new(), self.listing.directory.clone());
        let addresses: BTreeMap<_, _> =
            before.relays().filter_map(|id| Some((before.member(id)?.address, id))).collect();
        for host in hosts {
            let mut line = earlier.remove(&(host.address, host.site.clone()));
            let listed = addresses.get(&host.address).filter(|id| before.site_name(id.site) == host.site);
            let id = listed.copied().or_else(|| line.as_ref()?.find(&before));
            let id = id.or_else(|| self.put_back(line.as_mut()?, &applied.before_removals));
            lined.extend(id);
            if id.is_none() && !before.sites.is_empty() {
                self.check_own_key(host, &before, line.iter().chain(earlier.values()))?;
                if line.is_none() && !applied.is_whole {
                    self.check_new(host)?;
                }
            }
            applied.lines.push(self.apply(host, id, line)?);
        }
        self.put_back_links(&before, &applied.before_removals);
        for line in earlier.into_values() {
            let id = line.find(&before);
            if id.is_none() && self.is_behind && line.unpublished.is_none() {
                self.note_difference(BEHIND.into());
            }
            if id.is_none_or(|id| !lined.contains(&id)) {
                id.into_iter().for_each(|id| remove(&mut self.listing.directory, id));
                applied.lines.push(Line { unpublished: Some(Step::Removal), ..line });
            }
        }
        let directory = &self.listing.directory;
        let lasts = |id: &RelayId| directory.member(*id).is_some_and(|it| !it.is_ephemeral);
        for id in Vec::from_iter(before.relays().filter(|id| !lined.contains(id)).filter(lasts)) {
            let (name, Host { address, site, .. }) = (before.relay_name(id), Host::of(&before, id));
            let remedy = format!("add the line `{address} {site}`, or take the relay out of directory.toml");
            if !applied.is_whole {
                return Err(Problem::new(format!("{name} has no line, and may never have had one"), remedy));
            }
            self.note_difference(format!("{name} has had no line, and is STILL LISTED: {remedy}."));
        }
        applied.is_whole = true;
        self.apply_link_rate(&mut applied.link)
    }

    /// Gives `advice` on a relay that only the list or only the file has, unless the file is too old to go by.
    fn note_difference(&mut self, advice: String) {
        let note = if self.is_behind { BEHIND.into() } else { advice };
        if !self.notes.contains(&note) {
            self.notes.push(note);
        }
    }

    /// Lists the relay of `line` as it was, if one of the runs that began with the directories `before` removed it.
    fn put_back(&mut self, line: &mut Line, before: &[String]) -> Option<RelayId> {
        line.unpublished.filter(|it| *it == Step::Removal)?;
        let mut before = before.iter().rev().filter_map(|it| Listing::parse("directory", it.clone()).ok());
        let (id, old) = before.find_map(|it| Some((it.directory.relay_named(&line.relay)?, it)))?;
        restore(self.listing, id, &old)?;
        // Its addition may not have been published either.
        line.unpublished = Some(Step::Addition);
        Some(id)
    }

    /// A link between two sites that have come back since `before` is only in the `earlier` directory that lost the first.
    fn put_back_links(&mut self, before: &Directory, earlier: &[String]) {
        let directory = &mut self.listing.directory;
        let returned =
            Vec::from_iter(directory.sites.keys().copied().filter(|it| !before.sites.contains_key(it)));
        let earlier = earlier.iter().filter_map(|it| Listing::parse("directory", it.clone()).ok());
        let earlier: Vec<_> = earlier.map(|it| it.directory).collect();
        for id in returned {
            // For each other site, the last directory that had both has the say.
            let mut unseen: BTreeSet<_> = directory.sites.keys().copied().collect();
            for old in earlier.iter().rev() {
                let has = |it: &SiteId| old.site_named(directory.site_name(*it)) == Some(*it);
                if has(&id) {
                    let sites: BTreeSet<_> = unseen.iter().copied().filter(has).chain([id]).collect();
                    unseen.retain(|it| !sites.contains(it));
                    restore_links(directory, id, &sites, old);
                    restore_neighbours(directory, id, &sites, old);
                }
            }
        }
    }

    /// Only a join brings a host's own key into a fleet. One that the `directory` does not list, and that none of the `known`
    /// lines had, may have been removed by a version that kept no record of that.
    fn check_own_key<'l>(
        &self,
        host: &Host,
        directory: &Directory,
        mut known: impl Iterator<Item = &'l Line>,
    ) -> Result<(), Problem> {
        let Some([key, _]) = host.keys else { return Ok(()) };
        // The record has more to say of a key that it knows.
        if with_key(directory, key).is_some()
            || self.record.former_owner(key, directory).is_some()
            || known.any(|it| it.key == key && it.unpublished != Some(Step::Removal))
        {
            return Ok(());
        }
        let what = "this key is not listed, and may have been removed";
        let remedy = "if the host has joined at a colleague's, fetch a relay's /v1/directory; otherwise take out this line";
        Err(self.list.problem_at(host.line.clone(), what, remedy))
    }

    /// Refuses a line whose past is not known, since its relay may have been removed. An upgraded fleet has no such past
    /// yet, so there a host that would get a new key is let in.
    fn check_new(&self, host: &Host) -> Result<(), Problem> {
        if host.keys.is_none() && self.record.options.is_none() {
            return Ok(());
        }
        let remedy = "take out this line and run this again; then put it back, if the host is a new one";
        Err(self.list.problem_at(
            host.line.clone(),
            "this host is not listed, and may have been removed",
            remedy,
        ))
    }

    /// Applies the line of `host`, which was `line` before, and stands for the relay `id`.
    fn apply(&mut self, host: &Host, id: Option<RelayId>, line: Option<Line>) -> Result<Line, Problem> {
        let here = |it: Problem| self.list.problem_at(host.line.clone(), &it, it.remedy());
        let is_gone = |line: &Line| match line.unpublished {
            Some(Step::Addition) => self.record.former_owner(line.key, &self.listing.directory).is_some(),
            step => step.is_none(),
        };
        match (id, line) {
            (Some(id), mut line) => {
                let is_silent = |word: &str| host.words().all(|it| it.0 != word);
                let is_given = |word: &str| match word {
                    "lanes" => self.given.lanes.is_some(),
                    "mbps" => self.given.relay_rate.is_some(),
                    _ => false,
                };
                // What was taken off the line is left to the options, or else to the directory, though it was never published.
                if let Some(Line { words, .. }) = &mut line {
                    words.retain(|word, it| {
                        is_given(word) || !(it.is_on_line && is_silent(word) && it.unpublished().is_some())
                    });
                }
                let directory = &mut self.listing.directory;
                let host = self.given.spelled_out(host, line.as_ref(), self.defaults[0]);
                let key = directory.member(id).expect("it was found").exchange_key;
                let mut line = update(directory, id, &host, line).map_err(here)?;
                line.words.iter_mut().for_each(|(word, it)| it.is_on_line &= !is_silent(word));
                if line.key != key {
                    self.record
                        .check_key(line.key, &Directory::new(BTreeMap::new(), Rate::ZERO))
                        .map_err(here)?;
                }
                let differences = host.words().filter_map(|(word, said)| {
                    let (_, now) = Host::of(directory, id).words().find(|it| it.0 == word)?;
                    (said != now).then(|| format!("{} keeps {word}={now} from the directory.", line.relay))
                });
                self.notes.extend(differences);
                Ok(line)
            }
            (None, Some(line)) if is_gone(&line) => {
                let (relay, host) = (&line.relay, &host.name);
                self.note_difference(format!(
                    "{relay} was removed from the directory, and stays so: take out the line of {host}."
                ));
                Ok(line)
            }
            (None, line) => {
                let directory = &self.listing.directory;
                let is_put_back = line.as_ref().is_some_and(|it| it.unpublished == Some(Step::Removal));
                let explained = |it: Problem| match is_put_back {
                    true => Problem::new(
                        it.to_string(),
                        "if that is not published yet, fetch the directory from a relay's /v1/directory, and run this again",
                    ),
                    false => it,
                };
                let mut keys = host.keys.iter();
                keys.try_for_each(|it| self.record.check_key(it[0], directory))
                    .map_err(explained)
                    .map_err(here)?;
                let (unused, generation) =
                    numbering::unused(&host.site, &[(directory, self.record)], self.out).map_err(here)?;
                let earlier =
                    line.and_then(|it| self.as_before(&it, host, unused)).map(|(id, key)| (id, 0, key));
                let (id, generation, key) = earlier.unwrap_or((unused, generation, secrets::random()));
                self.newcomers.push((id, host.keys.is_none().then_some(key)));
                add(self.listing, (id, generation), host, &key, self.defaults[1]).map_err(here)
            }
        }
    }

    /// The id and the key for a `line` whose addition was never published. Its host may have its files already, so it keeps
    /// its name if that is still free. Otherwise it would be `unused`.
    fn as_before(&self, line: &Line, host: &Host, unused: RelayId) -> Option<(RelayId, Secret)> {
        let id = RelayId { index: line.relay.rsplit_once('/')?.1.parse().ok()?, ..unused };
        let file = self.out.join(line.relay.replace('/', "-")).join("relay.key");
        let key = if host.keys.is_some() { secrets::random() } else { secrets::read(&file).ok()? };
        let is_free =
            self.listing.directory.member(id).is_none() && self.record.former_keys(&line.relay) == 0;
        (line.unpublished == Some(Step::Addition) && is_free).then_some((id, key))
    }

    fn apply_link_rate(&mut self, word: &mut Option<Word>) -> Result<(), Problem> {
        let rate = &mut self.listing.directory.link_rate;
        let said = word.as_ref().and_then(|it| it.said.parse().ok()).map(Rate::from_mbps);
        let Some(wanted) = self.given.link_rate.or(said) else { return Ok(()) };
        let [text, now] = [wanted, *rate].map(|it| it.as_mbps().to_string());
        match word.get_or_insert(Word::new(now.clone())).merge(&text, &now) {
            Ok(true) => *rate = wanted,
            Ok(false) if text == now => {}
            Ok(false) => self.notes.push(format!("The fleet keeps link_mbps={now} from the directory.")),
            Err(Conflict) => {
                let what =
                    format!("--link-mbps has changed to {text}, and the directory's link_mbps to {now}");
                return Err(Problem::new(what, "make them agree"));
            }
        }
        Ok(())
    }
}

impl Options {
    /// The line of a known `host`, with what these options say for it. One that the fleet had `before` is nothing new.
    /// What an earlier run's options said still counts until it is published.
    fn spelled_out(&self, host: &Host, line: Option<&Line>, before: &Defaults) -> Host {
        let has_said = |word| line.is_some_and(|it| it.words.contains_key(word));
        let rate = self.relay_rate.filter(|it| has_said("mbps") || before.relay_mbps != Some(it.as_mbps()));
        let lanes = self.lanes.filter(|&it| has_said("lanes") || before.lanes != Some(it));
        let unpublished = |word| line?.words.get(word)?.unpublished();
        let rate = rate.or_else(|| unpublished("mbps")?.parse().ok().map(Rate::from_mbps));
        let lanes = lanes.or_else(|| unpublished("lanes")?.parse().ok());
        Host { rate: host.rate.or(rate), lanes: host.lanes.or(lanes), ..host.clone() }
    }
}

/// Lists `host` as the relay `id`, with this private `key` unless it has its own. Returns its line.
pub(super) fn add(
    listing: &mut Listing,
    (id, generation): (RelayId, u32),
    host: &Host,
    key: &Secret,
    defaults: &Defaults,
) -> Result<Line, Problem> {
    let position = sites::position(host, &listing.directory)?;
    let rate = host.rate.or(defaults.relay_mbps.map(Rate::from_mbps));
    let host = Host { rate, lanes: host.lanes.or(defaults.lanes), ..host.clone() };
    let site =
        listing.directory.sites.entry(id.site).or_insert_with(|| Site::new(&host.site, BTreeMap::new()));
    site.relays.insert(
        id.index,
        Member { generation, ..Member::new(host.address, &Identity::new(key), DEFAULT_RATE) },
    );
    host.words().for_each(|(word, _)| host.set(word, site, id.index));
    site.position = position;
    listing.admin.extend(admin_url(&host, defaults).map(|url| (id, url)));
    Ok(Line { unpublished: Some(Step::Addition), ..Line::new(&host, id, &listing.directory) })
}

/// Gives the relay `id` what `host` says and its earlier `line` did not. Returns the new line.
pub(super) fn update(
    directory: &mut Directory,
    id: RelayId,
    host: &Host,
    line: Option<Line>,
) -> Result<Line, Problem> {
    let (listed, name) = (BTreeMap::from_iter(Host::of(directory, id).words()), directory.relay_name(id));
    let (mut words, unpublished) =
        line.map_or((BTreeMap::new(), Some(Step::Addition)), |it| (it.words, it.unpublished));
    let is_known = !words.is_empty();
    for (word, wanted) in host.words() {
        let now = &listed[word];
        let verdict = match words.get_mut(word) {
            Some(said) => said.merge(&wanted, now),
            None if is_known => {
                words.entry(word.into()).or_insert(Word::new(now.clone())).merge(&wanted, now)
            }
            // Nothing shows which of the two has changed. A line that is silent leaves it to the directory.
            None if wanted.is_empty() || wanted == *now => {
                words.insert(word.into(), Word::new(wanted.clone()));
                Ok(false)
            }
            None => Err(Conflict),
        };
        let conflict = |Conflict| {
            let what = format!(
                "{name} has {word}={wanted} here, and {word}={now} in the directory, which may be newer"
            );
            Problem::new(what, "make them agree, by editing this line or directory.toml")
        };
        if verdict.map_err(conflict)? {
            host.set(word, directory.sites.get_mut(&id.site).expect("it is listed"), id.index);
        }
        words.entry(word.into()).and_modify(|it| it.is_on_line = true);
    }
    Ok(Line {
        words,
        unpublished: unpublished.filter(|it| *it == Step::Addition),
        ..Line::new(host, id, directory)
    })
}

/// Undoes what [`remove`] did to the `old` listing, unless the relay's id or its key has been given to another.
fn restore(listing: &mut Listing, id: RelayId, old: &Listing) -> Option<()> {
    let (directory, was) = (&mut listing.directory, &old.directory);
    let (site, member) = (&was.sites[&id.site], was.member(id)?);
    let is_site_gone = !directory.sites.contains_key(&id.site);
    let is_taken = directory.member(id).is_some() || with_key(directory, member.exchange_key).is_some();
    if is_taken || directory.site_named(&site.name) != (!is_site_gone).then_some(id.site) {
        return None;
    }
    restore_site(directory, id.site, was);
    directory.sites.get_mut(&id.site)?.relays.insert(id.index, member.clone());
    directory.drained.relays.extend(was.drained.relays.get(&id));
    listing.admin.extend(old.admin.get(&id).map(|url| (id, url.clone())));
    for cell in cells::served_by(id, was) {
        let place = was.cells[&cell].proxies.iter().position(|&it| it == id)?;
        directory.cells.entry(cell).and_modify(|it| it.proxies.insert(place.min(it.proxies.len()), id));
    }
    Some(())
}

/// Gives a `directory` that lacks the site `id` all that the `old` one says of it, but for its relays.
pub(super) fn restore_site(directory: &mut Directory, id: SiteId, old: &Directory) {
    let Some(site) = old.sites.get(&id).filter(|_| !directory.sites.contains_key(&id)) else { return };
    directory.sites.insert(id, Site { relays: BTreeMap::new(), ..site.clone() });
    directory.drained.sites.extend(old.drained.sites.get(&id));
    let sites = directory.sites.keys().copied().collect();
    restore_links(directory, id, &sites, old);
}

/// Gives it what the `old` one says of the links between that site and the other `sites`.
fn restore_links(directory: &mut Directory, id: SiteId, sites: &BTreeSet<SiteId>, old: &Directory) {
    let returns = |&(a, b): &_| (a == id || b == id) && sites.contains(&a) && sites.contains(&b);
    directory.links.extend(old.links.clone().into_iter().filter(|it| returns(&it.0)));
    directory.prices.extend(old.prices.clone().into_iter().filter(|it| returns(&it.0)));
    directory.drained.links.extend(old.drained.links.iter().copied().filter(returns));
    for (risk, links) in &old.risks {
        for &link in links.iter().filter(|it| returns(it)) {
            let links = directory.risks.entry(risk.clone()).or_default();
            if !links.contains(&link) {
                links.extend([link]);
            }
        }
    }
}

/// Puts the site `id` back on the lists of those `sites` that had it as a neighbour in the `old` directory, and them on its own.
fn restore_neighbours(directory: &mut Directory, id: SiteId, sites: &BTreeSet<SiteId>, old: &Directory) {
    for (&here, site) in directory.sites.iter_mut().filter(|it| sites.contains(it.0)) {
        let (was, list) = (&old.sites[&here].neighbours, &mut site.neighbours);
        for (place, &far) in was.iter().enumerate() {
            if (here == id || far == id) && sites.contains(&far) && !list.contains(&far) {
                let nearer = list.iter().rposition(|it| was[..place].contains(it));
                list.insert(nearer.map_or(0, |at| at + 1), far);
            }
        }
    }
}

/// Takes out a relay, and its site if that has no other. Two lines may have stood for it.
fn remove(directory: &mut Directory, id: RelayId) {
    let Some(Site { relays, .. }) = directory.sites.get_mut(&id.site) else { return };
    relays.remove(&id.index);
    if relays.is_empty() {
        directory.sites.remove(&id.site);
        let remains = |&(a, b): &_| a != id.site && b != id.site;
        directory.links.retain(|link, _| remains(link));
        directory.prices.retain(|link, _| remains(link));
        directory.risks.values_mut().for_each(|links| links.retain(remains));
        directory.risks.retain(|_, links| !links.is_empty());
    }
}
