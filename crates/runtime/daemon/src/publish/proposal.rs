//! One attempt to replace the fleet's directory: learn the newest, get promises, publish, and wait for disks.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::thread::sleep;
use std::time::{Duration, Instant};

use directory::{Ballot, Head, Signed, Version, Vote};
use wire::{Identity, PublicKey, RelayId};

use super::voting::{Urls, Votes};
use super::{Change, Confirmed, PATIENCE, preamble};
use crate::admin::{Client, in_parallel};
use crate::document::{self, Document};
use crate::{Listing, Problem};

/// How long a relay has to vote: a connection and a request to the far side of the world. Later attempts allow more.
const VOTE_TIMEOUT: Duration = Duration::from_secs(1);

/// How long a relay has to take in a directory and check it, or to send one.
const FILE_TIMEOUT: Duration = Duration::from_secs(10);

/// How long another publisher who has got promises is left to finish.
const GIVE_WAY: Duration = Duration::from_secs(1);

/// After this long, relays that the overlay has not brought the directory to are given it directly.
const SPREADING: Duration = Duration::from_secs(3);

/// By then a relay that is cut off has noticed, and its lease of 2 s has run out.
const LEASES_END: Duration = Duration::from_secs(4);

const POLL: Duration = Duration::from_millis(25);

pub(super) enum Attempt {
    Confirmed(Confirmed),
    /// Another attempt may do better.
    Again(Problem),
    Failed(Problem),
}

/// A directory's file, and what it says. The version is that of its head, though the text may have been edited since.
#[derive(Clone)]
struct Edition {
    version: Version,
    file: String,
    listing: Listing,
}

impl Edition {
    fn parse(path: &Path, file: String) -> Result<Self, Problem> {
        let version = Head::split(&file).0.map(|head| head.version).unwrap_or_default();
        Ok(Self { version, listing: Listing::parse(path, file.clone())?, file })
    }

    fn voters(&self) -> BTreeSet<RelayId> {
        preamble::voters(&self.file, &self.listing.directory)
    }

    fn amended(&self, change: &Change) -> Self {
        let mut listing = self.listing.clone();
        change.amendment.iter().for_each(|amend| amend(&mut listing.directory));
        let file = if listing == self.listing { self.file.clone() } else { listing.text() };
        Self { version: self.version, file, listing }
    }
}

pub(super) struct Proposal<'a> {
    path: &'a Path,
    change: &'a Change<'a>,
    /// How long earlier attempts have taken.
    spent: Duration,
    publisher: Identity,
    /// The publisher's key, and the one in `publisher.pub`, which differs while one replaces the other.
    keys: Vec<PublicKey>,
    /// The operator's file.
    draft: Edition,
    urls: Urls,
}

impl<'a> Proposal<'a> {
    pub fn new(path: &'a Path, change: &'a Change, spent: Duration) -> Result<Self, Problem> {
        let (draft, publisher) = (Edition::parse(path, Document::read(path)?.text)?, super::publisher(path)?);
        let earlier = fs::read_to_string(path.with_file_name("publisher.pub")).ok();
        let earlier = earlier.and_then(|text| PublicKey::try_from(text.trim().to_owned()).ok());
        let keys = [publisher.signing_key()].into_iter().chain(earlier).collect();
        let named = change.to.iter().map(|url| url.trim_end_matches('/').into()).collect();
        let urls = Urls { listed: draft.listing.admin.clone(), named };
        Ok(Self { path, change, spent, publisher, keys, draft, urls })
    }

    pub fn attempt(mut self) -> Result<Attempt, Problem> {
        let (mut votes, newest) = self.survey();
        let (known, overrules) = (newest.version.max(self.draft.version), self.change.serial.is_some());
        let is_behind = newest.version > self.draft.version;
        if is_behind && !overrules && self.change.amendment.is_none() {
            let what = format!(
                "the fleet has directory {}, which is newer than this file's {}",
                known, self.draft.version
            );
            return Err(Problem::new(
                what,
                "make your change in a copy of a relay's /v1/directory, or overrule that with --serial",
            ));
        }
        // A relay that claims a newer one and can't show it is not believed, and not counted.
        let (old_voters, is_credible) = (newest.voters(), |vote: &Vote| vote.held <= known);
        let has_quorum = votes.are_quorum(&old_voters, is_credible);
        if !has_quorum && !overrules {
            let problem = too_few(votes.count(&old_voters, is_credible), &old_voters, votes.problem.take());
            return Ok(if votes.cast.is_empty() {
                Attempt::Failed(problem)
            } else {
                Attempt::Again(problem)
            });
        }
        let ballots = votes.iter().map(|vote| &vote.promised);
        let rival =
            ballots.filter(|it| it.version > known && it.is_signed_by(&self.keys)).map(|it| it.version).max();
        if rival.is_some() && !overrules && self.spent < GIVE_WAY {
            return Ok(Attempt::Again(contended()));
        }

        let amends_newest = self.change.amendment.is_some() && newest.version == known;
        let next = if amends_newest { &newest } else { &self.draft }.amended(self.change);
        if !overrules {
            keeps_cells(&newest.listing.directory, &next.listing.directory)?;
        }
        let voters = next_voters(&newest, &next, &votes, has_quorum);
        let signed = self.sign(&next, &voters, known, rival);
        let (version, answered) = (signed.version(), self.urls.of(&votes));
        let promises = answered.ask(&Ballot::new(version, &self.publisher), self.timeout());
        let has_promised = |vote: &Vote| vote.promised.version == version && is_credible(vote);
        if !overrules && !promises.are_quorum(&old_voters, has_promised) {
            return Ok(Attempt::Again(contended()));
        }
        // A head that no quorum has promised, and no relay has taken, would let this file overrule later changes too.
        if !overrules {
            self.save(&signed, &next, is_behind)?;
        }
        let taken = self.send(&signed, &votes);
        if overrules && taken.is_ok() {
            self.save(&signed, &next, is_behind)?;
        }
        Ok(match taken {
            Ok(url) => {
                let attempt = self.confirm(&signed, url, &answered, [&(&old_voters & &voters), &voters]);
                if matches!(attempt, Attempt::Confirmed(_)) && self.change.amendment.is_some() {
                    self.outwait_leases(version, &next, &answered);
                }
                attempt
            }
            Err(problem) if overrules => Attempt::Failed(problem),
            Err(problem) => Attempt::Again(problem),
        })
    }

    fn timeout(&self) -> Duration {
        if self.spent < VOTE_TIMEOUT { VOTE_TIMEOUT } else { VOTE_TIMEOUT * 3 }
    }

    /// Asks every relay where it stands. Also returns the newest directory that one can show, or else the operator's.
    fn survey(&mut self) -> (Votes, Edition) {
        let ballot = Ballot::new(Version::default(), &self.publisher);
        let mut votes = self.urls.ask(&ballot, self.timeout());
        let mut sources: Vec<_> = votes.cast.values().collect();
        sources.sort_by_key(|(vote, _)| (Reverse(vote.held), vote.relay.index));
        let shown = |(vote, url): &(Vote, String)| self.fetch(url).filter(|it| it.version >= vote.held);
        let newest = sources.into_iter().find_map(shown).unwrap_or_else(|| self.draft.clone());
        // The fleet may have relays that the operator's file lacks.
        let mut more = Urls { listed: newest.listing.admin.clone(), named: Vec::new() };
        more.listed.retain(|relay, _| !self.urls.listed.contains_key(relay));
        votes.cast.extend(more.ask(&ballot, self.timeout()).cast);
        self.urls.listed.extend(more.listed);
        (votes, newest)
    }

    fn fetch(&self, url: &str) -> Option<Edition> {
        let file = Client::new(url, None).with_timeout(FILE_TIMEOUT).newest_directory().ok()?;
        // The operator's own head vouches for a directory whose key has been replaced.
        let is_own = || {
            let (head, text) = Head::split(&file);
            head.is_some_and(|head| head.version == self.draft.version)
                && Signed::new(text, self.draft.version.serial, &self.publisher).version()
                    == self.draft.version
        };
        (Signed::open(&file, &self.keys).is_ok() || is_own()).then(|| Edition::parse(self.path, file).ok())?
    }

    /// A directory in which nothing has changed keeps its version, unless a `rival` has been promised a newer one.
    fn sign(
        &self,
        next: &Edition,
        voters: &BTreeSet<RelayId>,
        known: Version,
        rival: Option<Version>,
    ) -> Signed {
        let Change { serial, .. } = *self.change;
        if let Ok(signed) = Signed::open(&next.file, &self.keys[..1])
            && (serial, rival) == (None, None)
            && next.voters() == *voters
        {
            return signed;
        }
        let replaces = Some(known).filter(|_| serial.is_none());
        let text = preamble::rewrite(&next.file, replaces, &next.listing.directory, voters);
        Signed::new(&text, serial.unwrap_or(rival.unwrap_or(known).serial.saturating_add(1)), &self.publisher)
    }

    /// Updates the operator's file, and keeps any edits that were not published. One that lacks somebody else's change
    /// keeps its old head, so that it still can't be published.
    fn save(&self, signed: &Signed, published: &Edition, is_behind: bool) -> Result<(), Problem> {
        let draft = self.draft.amended(self.change);
        let file = if is_behind && self.change.amendment.is_some() {
            return draft.listing.write(self.path);
        } else if draft.listing == published.listing {
            signed.file()
        } else {
            format!("{}\n{}", signed.head(), Head::split(&draft.file).1)
        };
        document::write_text(self.path, &file)
    }

    /// Gives `signed` to the first relay that takes it, and returns its URL.
    fn send(&self, signed: &Signed, votes: &Votes) -> Result<String, Problem> {
        let (file, mut first_problem) = (signed.file(), None);
        let mut listed: Vec<_> = self.draft.listing.admin.iter().collect();
        listed.sort_by_key(|&(relay, _)| (!votes.cast.contains_key(relay), relay.index));
        let listed = listed.into_iter().map(|(_, url)| url).filter(|_| self.urls.named.is_empty());
        for url in self.urls.named.iter().chain(listed) {
            match give(url, &file) {
                Ok(verdict) => return verdict.map(|()| url.clone()),
                Err(problem) => first_problem = first_problem.or(Some(problem)),
            }
        }
        Err(first_problem.unwrap_or_else(no_urls))
    }

    /// Waits for more than half of each set of voters: those that stay, and those that there will be.
    fn confirm(
        &self,
        signed: &Signed,
        url: String,
        answered: &Urls,
        sets: [&BTreeSet<RelayId>; 2],
    ) -> Attempt {
        let (version, began, mut was_given) = (signed.version(), Instant::now(), false);
        let (ballot, confirms) =
            (Ballot::new(version, &self.publisher), |vote: &Vote| vote.confirms(version));
        loop {
            let is_last = was_given && began.elapsed() >= PATIENCE;
            let votes = if was_given { &self.urls } else { answered }.ask(&ballot, self.timeout());
            let lacks = |set: &&BTreeSet<_>| !set.is_empty() && votes.count(set, confirms) * 2 <= set.len();
            let Some(short) = sets.into_iter().find(lacks) else {
                let (disks, voters) = (votes.count(sets[1], confirms), sets[1].len());
                return Attempt::Confirmed(Confirmed { version, url, disks, voters });
            };
            let what = format!(
                "{url} took directory {version}, but it is NOT confirmed: {} of {} voters have it in force and on disk",
                votes.count(short, confirms),
                short.len()
            );
            let problem =
                Problem::new(what, "see what `meshline status` says, mend that, and run this again");
            let is_outbid =
                |vote: &Vote| vote.promised.version > version && vote.promised.is_signed_by(&self.keys);
            if votes.iter().any(is_outbid) && self.change.serial.is_none() {
                return Attempt::Again(problem);
            }
            if is_last || was_given && votes.iter().all(confirms) {
                return Attempt::Failed(problem);
            }
            if !was_given && began.elapsed() >= SPREADING {
                let behind = votes.cast.values().filter(|(vote, _)| vote.held < version);
                let (behind, file): (BTreeSet<_>, _) = (behind.map(|(_, url)| url).collect(), signed.file());
                in_parallel(behind.into_iter().collect(), |url| give(url, &file).is_ok());
                was_given = true;
            }
            sleep(POLL.max(began.elapsed() / 8));
        }
    }

    /// Waits until every relay has the `next` directory in force, or those that lack it have stopped starting calls.
    fn outwait_leases(&self, version: Version, next: &Edition, answered: &Urls) {
        let (began, ballot) = (Instant::now(), Ballot::new(Version::default(), &self.publisher));
        let all: BTreeSet<_> = next.listing.directory.relays().collect();
        while began.elapsed() < LEASES_END
            && answered.ask(&ballot, VOTE_TIMEOUT).count(&all, |vote| vote.kept >= version) < all.len()
        {
            sleep(POLL.max(began.elapsed() / 4));
        }
    }
}

/// Those that voted before, and those that answer now. A relay with a new key is a new relay. Without a quorum the
/// operator has overruled the silent ones, and they too must answer before they vote again.
fn next_voters(old: &Edition, next: &Edition, votes: &Votes, has_quorum: bool) -> BTreeSet<RelayId> {
    let (old_voters, listed) = (old.voters(), || next.listing.directory.relays());
    let key = |edition: &Edition, id| edition.listing.directory.member(id).map(|it| it.exchange_key);
    let has_run = |id: &RelayId| votes.cast.contains_key(id) || has_quorum && old_voters.contains(id);
    let has_same_key = |&id: &RelayId| key(old, id).is_none_or(|it| Some(it) == key(next, id));
    let voters: BTreeSet<_> = listed().filter(has_run).filter(has_same_key).collect();
    if voters.is_empty() { listed().collect() } else { voters }
}

/// Refuses to drop a cell that backends are still giving calls to, or to put what may be another store in its place.
fn keeps_cells(old: &wire::Directory, next: &wire::Directory) -> Result<(), Problem> {
    let is_replaced = |(id, cell): &(&wire::CellId, &wire::Cell)| {
        next.cells.get(id).is_some_and(|new| !new.proxies.iter().any(|proxy| cell.proxies.contains(proxy)))
    };
    if let Some((cell, _)) = old.cells.iter().find(is_replaced) {
        let what = format!("cell {} would keep none of its proxies, so it may not be the same store", cell.0);
        return Err(Problem::new(
            what,
            "replace its proxies one at a time, or give a new store another number",
        ));
    }
    match old.cells.keys().find(|id| !next.cells.contains_key(id) && !old.retiring.contains(id)) {
        None => Ok(()),
        Some(cell) => Err(Problem::new(
            format!("cell {} is in use, and its messages would be out of reach", cell.0),
            "first publish it with `retiring = true`, and wait until its tokens have expired and its calls have ended",
        )),
    }
}

fn give(url: &str, file: &str) -> Result<Result<(), Problem>, Problem> {
    Client::new(url, None).with_timeout(FILE_TIMEOUT).publish(file)
}

fn too_few(answers: usize, voters: &BTreeSet<RelayId>, cause: Option<Problem>) -> Problem {
    if answers == 0 && cause.is_none() {
        return no_urls();
    }
    let cause = cause.map(|it| format!("; {it}")).unwrap_or_default();
    Problem::new(
        format!(
            "nothing was published: only {answers} of {} voters answer, and the rest may have a newer directory{cause}",
            voters.len()
        ),
        "start them, name more relays with --to, or overrule them with --serial",
    )
}

fn contended() -> Problem {
    Problem::new("too few voters promised the next serial: somebody else may be publishing", "run this again")
}

fn no_urls() -> Problem {
    Problem::new("no relay has its admin API listed", "name one with --to")
}
