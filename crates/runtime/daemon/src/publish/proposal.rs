//! One attempt to replace the fleet's directory: learn the newest, get promises, publish, and wait for disks.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::path::Path;
use std::thread::sleep;
use std::time::{Duration, Instant};

use directory::{Ballot, Head, Signed, Version, Vote, Voters};
use wire::{Directory, Identity, PublicKey, RelayId};

use super::voting::{Poll, Urls, Votes};
use super::{Change, Confirmed, Edition, PATIENCE, Unreached, preamble, rotation, unconfirmed};
use crate::admin::{Client, Console, in_parallel};
use crate::document::{self, Document};
use crate::spread::lease::LEASE;
use crate::{Listing, Problem};

/// How long a relay has to vote: a connection and a request to the far side of the world. Later attempts allow more.
const VOTE_TIMEOUT: Duration = Duration::from_secs(1);

/// How long a relay has to take in a directory and check it, or to send one.
const FILE_TIMEOUT: Duration = Duration::from_secs(10);

/// How long another publisher who has got promises is left to finish.
const GIVE_WAY: Duration = Duration::from_secs(1);

/// How long voters are left to tell their neighbours of a promise, if some voter has not given it. It allows for a loss.
const TELLING: Duration = Duration::from_millis(300);

/// How long voters have to store a promise.
const STORING: Duration = Duration::from_secs(1);

/// After this long, relays that the overlay has not brought the directory to are given it directly.
const SPREADING: Duration = Duration::from_secs(3);

/// How many relays must refuse a directory before no other is offered it. A stolen one may refuse its own removal.
const REFUSALS: usize = 3;

const POLL: Duration = Duration::from_millis(25);

pub(super) enum Attempt {
    /// With whether the directory still names former voters.
    Confirmed(Confirmed, bool),
    /// The relays that the change removes are no longer voters. The change itself remains to be made.
    Demoted(Version),
    /// Another attempt may do better.
    Again(Problem),
    Failed(Problem),
}

pub(super) struct Proposal<'a> {
    path: &'a Path,
    change: &'a Change<'a>,
    /// How long earlier attempts have taken.
    spent: Duration,
    /// The directory that this command has confirmed, if it remains only to drop that one's former voters.
    confirmed: Option<Version>,
    /// The one that it has confirmed before its change, to demote the voters that the change removes.
    demoted: Option<Version>,
    publisher: Identity,
    /// The publisher's key, and the one in `publisher.pub`, which differs while one replaces the other.
    keys: Vec<PublicKey>,
    /// The operator's file.
    draft: Edition,
    urls: Urls,
}

impl<'a> Proposal<'a> {
    pub fn new(
        path: &'a Path,
        change: &'a Change,
        spent: Duration,
        [confirmed, demoted]: [Option<Version>; 2],
    ) -> Result<Self, Problem> {
        let (draft, publisher) = (Edition::parse(path, Document::read(path)?.text)?, super::publisher(path)?);
        if change.amendment.is_none() {
            Listing::check_portable(&draft.file)?;
        }
        let keys = [publisher.signing_key()].into_iter().chain(super::public_key(path)).collect();
        let named = change.to.iter().map(|url| url.trim_end_matches('/').into()).collect();
        let urls = Urls { listed: draft.listing.admin.clone(), named };
        Ok(Self { path, change, spent, confirmed, demoted, publisher, keys, draft, urls })
    }

    pub fn attempt(mut self) -> Result<Attempt, Problem> {
        let began = Instant::now();
        let (mut votes, shown) = self.survey();
        let (is_shown, newest) = (shown.is_some(), shown.unwrap_or_else(|| self.draft.clone()));
        let (known, overrules) = (newest.version.max(self.draft.version), self.change.serial.is_some());
        let is_own = unconfirmed::has(self.path, &self.draft, newest.version);
        let is_behind = newest.version > self.draft.version && !is_own;
        if is_behind && !overrules && (self.change.amendment.is_none() || self.change.needs_newest_file) {
            return Err(behind(newest.version, self.draft.version));
        }
        let mut old_voters = newest.voters();
        if overrules || [self.confirmed, self.demoted].contains(&Some(newest.version)) {
            old_voters.former.clear();
        }
        // A relay that claims a newer one and can't show it is not believed, and not counted.
        let is_credible = |vote: &Vote| is_shown && vote.held <= newest.version;
        if let Some(set) = votes.short_of_quorum(&old_voters, is_credible).filter(|_| !overrules) {
            let problem = votes.problem.take();
            let problem =
                if is_shown || votes.cast.is_empty() { too_few(&votes, set, problem) } else { unshown() };
            return Ok(if votes.cast.is_empty() {
                Attempt::Failed(problem)
            } else {
                Attempt::Again(problem)
            });
        }
        if !overrules {
            self.follows(newest.version)?;
            self.check_key(&newest)?;
        }
        let ballots = votes.iter().map(|vote| &vote.promised);
        let rival =
            ballots.filter(|it| it.version > known && it.is_signed_by(&self.keys)).map(|it| it.version).max();
        if rival.is_some() && !overrules && self.spent + began.elapsed() < GIVE_WAY {
            return Ok(Attempt::Again(contended()));
        }

        let [fleet, next] = self.next_edition(&newest, is_shown, &votes)?;
        let voters = self.next_voters(&newest, &old_voters, &next, &votes);
        // A relay that is no longer listed has neither trunks nor a URL, so its vote must not be needed by then.
        let is_listed = |it: &Edition, id: &RelayId| it.listing.directory.member(*id).is_some();
        let demotes =
            voters.former.iter().flatten().any(|id| is_listed(&newest, id) && !is_listed(&next, id))
                && voters.present.iter().all(|id| is_listed(&newest, id))
                && self.change.amendment.is_none();
        let mut next = self.noting_the_former_key(if demotes { newest.clone() } else { next }, &newest);
        next.file = preamble::with_leases(&next.file);
        let signed = self.sign([&newest, &next], &voters, known, rival);
        let (version, answered) = (signed.version(), self.urls.of(&votes));
        let ballot = Ballot::new(version, &self.publisher);
        if overrules {
            answered.ask(&ballot, self.timeout());
        } else {
            let has_only_voters = |it: &Edition| {
                it.listing.directory.relays().all(|id| old_voters.sets().all(|set| set.contains(&id)))
            };
            let needs_disks = !has_only_voters(&newest) || !has_only_voters(&next);
            if let Err(problem) = self.get_promises(&ballot, &answered, &old_voters, is_credible, needs_disks)
            {
                return Ok(Attempt::Again(problem));
            }
        }
        // A file that lacks somebody else's change keeps its old head, so that it still can't be published.
        let takes_head = !is_behind || self.change.amendment.is_none();
        self.deliver(&signed, [&newest, &fleet, &next], &voters, &votes, (takes_head, demotes))
    }

    /// The directory that stands for the fleet's, with the secrets that the `votes` name, and the one that is to follow it.
    fn next_edition(&self, newest: &Edition, is_shown: bool, votes: &Votes) -> Result<[Edition; 2], Problem> {
        let overrules = self.change.serial.is_some();
        let base = self.base(newest, is_shown)?;
        // Whoever stole a key that has been replaced may have denied anybody. And an older directory may have denials that were undone.
        let is_foreign = overrules
            && (newest.version < self.draft.version || Signed::open(&newest.file, &self.keys[..1]).is_err());
        let fleet = if self.change.amendment.is_some() || is_foreign { base } else { newest };
        let out = document::folder_of(self.path);
        let secrets = rotation::entries(fleet, votes, out);
        let fleet = fleet.clone().with_record(secrets.clone());
        let next = base.amended(self.change, &fleet)?.succeeding(newest).with_record(secrets);
        if !overrules && self.change.amendment.is_none() {
            rotation::check_new_relays(newest, &next, out)?;
        }
        if !overrules {
            keeps_cells(&newest.listing.directory, &next.listing.directory)?;
            keeps_trunks(&newest.listing.directory, &next.listing.directory, votes, self.path)?;
        }
        Ok([fleet, next])
    }

    /// Refuses to sign with a key that has been replaced. The relays are about to stop believing it, and could not restart.
    fn check_key(&self, newest: &Edition) -> Result<(), Problem> {
        let is_former =
            preamble::record(&newest.file).contains_key(&preamble::former_publisher(self.keys[0]));
        if is_former && Signed::open(&newest.file, &self.keys[..1]).is_err() {
            let what = format!("the fleet has replaced this {}", super::KEY_FILE);
            return Err(Problem::new(what, "get the new key from whoever made it"));
        }
        Ok(())
    }

    /// The `next` directory, with a note of the key in `publisher.pub` if this replaces that as the signer of the `newest`.
    fn noting_the_former_key(&self, next: Edition, newest: &Edition) -> Edition {
        let is_signer =
            |key: &&PublicKey| Head::split(&newest.file).0.is_some_and(|it| it.is_signed_by(&[**key]));
        let former = self.keys.iter().filter(|&&it| it != self.keys[0]).filter(is_signer);
        let entries = former.map(|&key| (preamble::former_publisher(key), "true".into()));
        next.with_record(entries)
    }

    /// What the next directory is made from. An amendment takes no edit from the operator's file.
    fn base<'b>(&'b self, newest: &'b Edition, is_shown: bool) -> Result<&'b Edition, Problem> {
        let is_ahead = !is_shown || newest.version < self.draft.version;
        if self.change.amendment.is_none() || is_ahead && Signed::open(&self.draft.file, &self.keys).is_ok() {
            return Ok(&self.draft);
        }
        if is_ahead && !(is_shown && self.precedes_the_first(newest.version)) {
            return Err(Problem::new(
                format!(
                    "no relay shows this file's directory {}, and the file has edits",
                    self.draft.version
                ),
                "publish the file first, or use a copy of the newest directory that has none",
            ));
        }
        Ok(newest)
    }

    /// Whether the fleet runs on a draft that `meshline fleet` left, and nothing has been published from this file.
    fn precedes_the_first(&self, newest: Version) -> bool {
        newest.serial == 0 && self.draft.version.serial <= 1
    }

    /// Has the fleet confirm `signed`, which is the `next` directory after the `newest`, and put it in force. The operator's
    /// file is amended as the `fleet`'s was.
    fn deliver(
        &self,
        signed: &Signed,
        [newest, fleet, next]: [&Edition; 3],
        voters: &Voters,
        votes: &Votes,
        (takes_head, demotes): (bool, bool),
    ) -> Result<Attempt, Problem> {
        let (version, answered, overrules) =
            (signed.version(), self.urls.of(votes), self.change.serial.is_some());
        let is_noted = takes_head && version != self.draft.version;
        if self.change.amendment.is_some() && self.confirmed.is_none() {
            self.update_file(fleet, |file| {
                if is_noted { preamble::with_unconfirmed(&file, version) } else { file }
            })?;
        } else if is_noted {
            unconfirmed::add(self.path, &self.draft, version)?;
        }
        let url = match self.send(signed, votes) {
            Ok(url) => url,
            Err(problem) if overrules => return Ok(Attempt::Failed(problem)),
            Err(problem) => return Ok(Attempt::Again(problem)),
        };
        let mut confirmed = match self.confirm(signed, url, &answered, voters) {
            Attempt::Confirmed(confirmed, _) => confirmed,
            other => return Ok(other),
        };
        if takes_head {
            self.update_file(fleet, |file| preamble::rebase(&file, &confirmed.file))?;
            unconfirmed::clear(self.path);
            // If this fails, a line that is put back gets a new relay, which is printed.
            crate::fleet::note_head(self.path, version, &next.listing.directory).ok();
        }
        if self.change.amendment.is_none() {
            confirmed.changes = self.changes(newest, next);
        }
        if demotes {
            return Ok(Attempt::Demoted(version));
        }
        if self.confirmed.is_none() && !(self.change.is_enrolment && only_adds(newest, next)) {
            let running =
                newest.listing.directory.relays().chain(voters.former.iter().flatten().copied()).collect();
            // A relay that is within reach keeps its lease while it waits to be told, and may be cut off just before that.
            let [old, new] = [newest, next].map(|it| &it.listing.directory).map(|it| {
                directory::time_to_announce(relay::most_neighbours(it)) + relay::time_to_notice_a_cut(it)
            });
            let leases_end = old.max(new) + relay::CHANGE_OF_LEADER + LEASE;
            match self.outwait_leases(signed, &running, &answered, voters, leases_end.into()) {
                Ok(unreached) => {
                    let voted = if overrules { BTreeSet::new() } else { newest.voters().all() };
                    let voters = unreached.intersection(&voted).count();
                    confirmed.unreached = Unreached { voters, others: unreached.len() - voters };
                }
                Err(problem) => return Ok(Attempt::Failed(problem)),
            }
        }
        Ok(Attempt::Confirmed(confirmed, !voters.former.is_empty()))
    }

    /// Refuses a file that is ahead of the fleet's `newest` directory, unless it was made from that. It may have been copied
    /// from a relay and then lost unconfirmed, and so lack a later change with a lower serial.
    fn follows(&self, newest: Version) -> Result<(), Problem> {
        let Edition { version, file, .. } = &self.draft;
        if newest < *version && preamble::replaces(file) != Some(newest) && !self.precedes_the_first(newest) {
            return Err(Problem::new(
                format!("the fleet has directory {newest}, from which this file's {version} was not made"),
                "if the relays' disks have gone back, publish the file with --serial; otherwise start from a relay's /v1/directory",
            ));
        }
        Ok(())
    }

    fn timeout(&self) -> Duration {
        if self.spent < VOTE_TIMEOUT { VOTE_TIMEOUT } else { VOTE_TIMEOUT * 3 }
    }

    /// Asks every relay where it stands. Also returns the newest directory that one can show.
    fn survey(&mut self) -> (Votes, Option<Edition>) {
        let ballot = Ballot::new(Version::default(), &self.publisher);
        let mut votes = self.urls.ask(&ballot, self.timeout());
        let mut sources: Vec<_> = votes.cast.values().collect();
        sources.sort_by_key(|(vote, _)| (Reverse(vote.held), vote.relay.index));
        let shown = |(vote, url): &(Vote, String)| self.fetch(url).filter(|it| it.version >= vote.held);
        let Some(newest) = sources.into_iter().find_map(shown) else { return (votes, None) };
        // The fleet may have relays that the operator's file lacks, or has moved. Only an amendment leaves those where they are.
        let mut more = Urls { listed: newest.listing.admin.clone(), named: Vec::new() };
        let drafted = &self.urls.listed;
        let stays = |id: &RelayId| self.change.amendment.is_some() && !votes.cast.contains_key(id);
        more.listed.retain(|id, url| drafted.get(id).is_none_or(|it| it != url && stays(id)));
        let cast = more.ask(&ballot, self.timeout()).cast;
        more.listed.retain(|id, _| !drafted.contains_key(id) || cast.contains_key(id));
        votes.cast.extend(cast);
        self.urls.listed.extend(more.listed);
        (votes, Some(newest))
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

    /// Those that voted before, and those that have caught up with the `old` directory, which shows that they reach the
    /// voters. A voter that is silent is left out if it gets a new key, or if the operator overrules it.
    fn next_voters(&self, old: &Edition, old_voters: &Voters, next: &Edition, votes: &Votes) -> Voters {
        if self.confirmed.is_some() {
            return old_voters.clone();
        }
        let (overrules, listed) = (self.change.serial.is_some(), || next.listing.directory.relays());
        let (answers, has_same_key) =
            (|id: &_| votes.cast.contains_key(id), |&id: &_| key(old, id) == key(next, id));
        let stays =
            |id: &_| old_voters.present.contains(id) && (answers(id) || !overrules && has_same_key(id));
        let is_current = |(vote, _): &(Vote, String)| vote.has_caught_up && vote.held >= old.version;
        let joins = |id: &_| votes.cast.get(id).is_some_and(is_current) && has_same_key(id);
        let choices: [BTreeSet<_>; 2] =
            [listed().filter(|id| stays(id) || joins(id)).collect(), listed().filter(answers).collect()];
        let present = choices.into_iter().find(|it| !it.is_empty()).unwrap_or_else(|| listed().collect());
        Voters {
            former: old_voters.sets().filter(|&it| !overrules && *it != present).cloned().collect(),
            present,
        }
    }

    /// Has most `voters` promise a `ballot`, and store that.
    ///
    /// Bad disks must not stop a denial, so promises in memory will do unless it `needs_disks`. A relay that restarts learns
    /// them again from the others. If most restart, they wait for every voter, and so hear of the directory wherever it has
    /// got to, unless a relay that is no voter could have it.
    fn get_promises(
        &self,
        ballot: &Ballot,
        answered: &Urls,
        voters: &Voters,
        is_credible: impl Fn(&Vote) -> bool,
        needs_disks: bool,
    ) -> Result<(), Problem> {
        let version = ballot.version;
        let has_promised = |vote: &Vote| vote.promised.version == version && is_credible(vote);
        let first = answered.ask(ballot, self.timeout());
        if first.count(&voters.all(), has_promised) < voters.all().len() {
            sleep(TELLING);
        }
        let began = Instant::now();
        loop {
            // One that forgot its promise before the others had given theirs would have had nobody to learn it from.
            let votes = answered.of(&first).ask(ballot, self.timeout());
            let holds = |vote: &Vote| {
                has_promised(vote) && first.cast.get(&vote.relay).is_some_and(|it| has_promised(&it.0))
            };
            if votes.short_of_quorum(voters, holds).is_some() {
                return Err(contended());
            }
            let is_stored = |vote: &Vote| holds(vote) && vote.stored_promise >= version;
            match (
                votes.short_of_quorum(voters, is_stored),
                began.elapsed() >= STORING + self.spent.min(STORING),
            ) {
                (Some(_), false) => sleep((POLL / 5).max(began.elapsed() / 4)),
                (Some(_), true) if needs_disks => {
                    let what = "nothing was published: too few voters can store a promise";
                    return Err(Problem::new(
                        what,
                        "mend the disks that `meshline status` shows, or overrule them with --serial",
                    ));
                }
                _ => return Ok(()),
            }
        }
    }

    /// A directory in which nothing has changed keeps its version, unless the fleet has a newer one, or has promised one to a
    /// `rival`.
    fn sign(
        &self,
        [newest, next]: [&Edition; 2],
        voters: &Voters,
        known: Version,
        rival: Option<Version>,
    ) -> Signed {
        let Change { serial, .. } = *self.change;
        // The fleet's disks may have gone back, and the operator's file then knows of more.
        let former_issuers = [newest, next].map(|it| preamble::former_issuers(&it.file)).concat();
        let former_issuers = Directory { former_issuers, ..newest.listing.directory.clone() }
            .former_issuers_beside(&next.listing.directory.issuers);
        if let Ok(signed) = Signed::open(&next.file, &self.keys[..1])
            && (serial, rival) == (None, None)
            && signed.version() >= newest.version
            && next.voters() == *voters
            && former_issuers.iter().all(|key| preamble::former_issuers(&next.file).contains(key))
        {
            return signed;
        }
        let replaces = Some(known).filter(|_| serial.is_none());
        let text = preamble::rewrite(&next.file, replaces, &next.listing.directory, voters, &former_issuers);
        Signed::new(&text, serial.unwrap_or(rival.unwrap_or(known).serial.saturating_add(1)), &self.publisher)
    }

    /// What the operator's file has changed, to make the `next` directory from the `newest`, and what it has not.
    fn changes(&self, newest: &Edition, next: &Edition) -> Vec<String> {
        let changes = next.listing.changes_from(&newest.listing).into_iter();
        let changes = changes.chain(crate::fleet::changed_limits(&newest.file, &next.file));
        let changes = changes.map(|it| format!("Changed: {it}"));
        let kept = "The fleet keeps denials that the file lacked. `meshline deny --undo` takes them away.";
        let has_kept = next.listing.directory.denied != self.draft.listing.directory.denied;
        changes.chain(has_kept.then(|| kept.into())).collect()
    }

    /// Makes the amendment in the operator's file as it is now, and then has that `stamped`. A file that has meanwhile been
    /// replaced, or can't take the amendment, is left as it is. Its head then shows that it lacks a change.
    fn update_file(&self, fleet: &Edition, stamped: impl Fn(String) -> String) -> Result<(), Problem> {
        document::update(self.path, |file| {
            let draft = Edition::parse(self.path, file.into()).ok().filter(|it| it.continues(&self.draft));
            Ok(draft.and_then(|it| it.amended(self.change, fleet).ok()).map(|it| stamped(it.file)))
        })
    }

    /// Gives `signed` to the first relay that takes it, and returns its URL.
    fn send(&self, signed: &Signed, votes: &Votes) -> Result<String, Problem> {
        let (file, mut refusals, mut first_problem) = (signed.file(), Vec::new(), None);
        let mut listed: Vec<_> = self.urls.listed.iter().collect();
        listed.sort_by_key(|&(relay, _)| (!votes.cast.contains_key(relay), relay.index));
        let listed = listed.into_iter().map(|(_, url)| url).filter(|_| self.urls.named.is_empty());
        for url in self.urls.named.iter().chain(listed) {
            let client = Client::new(url, None).with_timeout(FILE_TIMEOUT);
            let overrules = self.change.serial.is_some();
            match if overrules { client.publish(&file) } else { client.publish_as_promised(&file) } {
                Ok(Ok(())) => return Ok(url.clone()),
                Ok(Err(refusal)) => refusals.push(refusal),
                Err(problem) => first_problem = first_problem.or(Some(problem)),
            }
            if refusals.len() == REFUSALS {
                break;
            }
        }
        Err(refusals.into_iter().next().or(first_problem).unwrap_or_else(no_urls))
    }

    /// Waits for more than half of each set of voters.
    fn confirm(&self, signed: &Signed, url: String, answered: &Urls, voters: &Voters) -> Attempt {
        let (version, began, mut was_given) = (signed.version(), Instant::now(), false);
        let (ballot, confirms) =
            (Ballot::new(version, &self.publisher), |vote: &Vote| vote.confirms(version));
        loop {
            let is_last = was_given && began.elapsed() >= PATIENCE;
            let votes = if was_given { &self.urls } else { answered }.ask(&ballot, self.timeout());
            let Some(short) = votes.short_of_quorum(voters, confirms) else {
                let (disks, voters, is_joint) =
                    (votes.count(&voters.present, confirms), voters.present.len(), !voters.former.is_empty());
                return Attempt::Confirmed(
                    Confirmed {
                        version,
                        file: signed.file(),
                        changes: Vec::new(),
                        url,
                        disks,
                        voters,
                        unreached: Unreached::default(),
                        poll: Poll {
                            urls: self.urls.of(&votes),
                            ballot: Ballot::new(Version::default(), &self.publisher),
                            timeout: self.timeout(),
                        },
                    },
                    is_joint,
                );
            };
            let what = format!(
                "{url} took directory {version}, but it is NOT confirmed: {} of {} voters have it in force and on disk",
                votes.count(short, |vote| vote.has_caught_up && confirms(vote)),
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
                give_to_those_behind(signed, &votes);
                was_given = true;
            }
            sleep(POLL.max(began.elapsed() / 8));
        }
    }

    /// Waits until the relays that may be `running` have `signed` in force, or those that lack it have stopped starting
    /// calls, as they do by the time that `leases_end`. Returns those.
    fn outwait_leases(
        &self,
        signed: &Signed,
        running: &BTreeSet<RelayId>,
        answered: &Urls,
        voters: &Voters,
        leases_end: Duration,
    ) -> Result<BTreeSet<RelayId>, Problem> {
        let (began, ballot) = (Instant::now(), Ballot::new(Version::default(), &self.publisher));
        let (version, mut was_given) = (signed.version(), false);
        let has_it = |vote: &Vote| vote.in_force.max(vote.kept) >= version;
        loop {
            let is_last = began.elapsed() >= leases_end;
            let votes = answered.ask(&ballot, self.timeout());
            let unreached = running - &votes.iter().filter(|it| has_it(it)).map(|it| it.relay).collect();
            // The others have had their time to hear of it only if most voters have had it all along.
            let is_known = votes.short_of_quorum(voters, has_it).is_none();
            // One that holds it and can't read it starts no calls, but the operator must hear of that.
            let is_refused =
                votes.count(running, |it| it.has_caught_up && it.held >= version && !has_it(it)) > 0;
            if unreached.is_empty() || is_last && is_known && !is_refused {
                return Ok(unreached);
            }
            if began.elapsed() >= leases_end + PATIENCE {
                let what = format!(
                    "directory {version} is confirmed, but it may NOT be in force at {} relays",
                    unreached.len()
                );
                return Err(Problem::new(
                    what,
                    "see what `meshline status` says, mend that, and run this again",
                ));
            }
            if !was_given && began.elapsed() >= SPREADING {
                give_to_those_behind(signed, &votes);
                was_given = true;
            }
            sleep(POLL.max(began.elapsed() / 8));
        }
    }
}

fn key(edition: &Edition, relay: RelayId) -> Option<PublicKey> {
    edition.listing.directory.member(relay).map(|it| it.exchange_key)
}

/// Whether `next` shuts out no caller and no relay that `old` lets in.
fn only_adds(old: &Edition, next: &Edition) -> bool {
    let (before, after) = (&old.listing.directory, &next.listing.directory);
    (&before.denied, &before.issuers, &before.audience) == (&after.denied, &after.issuers, &after.audience)
        && before.signed_ufrags == after.signed_ufrags
        && before.relays().all(|id| key(old, id) == key(next, id))
}

/// Refuses to drop a cell that backends are still giving calls to, or its renewed number, or to put what may be another store in its place.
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
    let mut still_listed = old.renewals.iter().filter(|(cell, _)| next.cells.contains_key(cell));
    if let Some((_, lost)) = still_listed.find(|(cell, it)| next.cell_named(it.number).0 != **cell) {
        return Err(Problem::new(
            format!(
                "the file lacks the renewed number {}, whose messages would be out of reach",
                lost.number.0
            ),
            "copy that cell's `id`, `former` and `epoch` from the fleet's directory",
        ));
    }
    match old.cells.keys().find(|id| !next.cells.contains_key(id) && !old.retiring.contains(id)) {
        None => Ok(()),
        Some(cell) => Err(Problem::new(
            format!("cell {} is in use, and its messages would be out of reach", cell.0),
            "first publish it with `retiring = true`, and wait until its calls have ended, and its tokens and their mail have expired",
        )),
    }
}

/// Refuses new lanes for several running relays. Each has no trunks until it restarts, and can't get ready without the others.
/// One that runs them already, as it says at its URL in the file at `path`, loses nothing.
fn keeps_trunks(old: &Directory, next: &Directory, votes: &Votes, path: &Path) -> Result<(), Problem> {
    let mut changed =
        Vec::from_iter(crate::fleet::changed_lanes(old, next).filter(|id| votes.cast.contains_key(id)));
    if changed.len() > 1
        && let Ok(console) = Console::open(path, None)
    {
        let running = console.ask_each(changed.clone(), |relay| relay.status().ok().map(|it| it.lanes));
        changed.retain(|&id| running.get(&id).copied().flatten() != next.member(id).map(|it| it.lanes));
    }
    match changed.len() {
        0 | 1 => Ok(()),
        count => Err(Problem::new(
            format!(
                "nothing was published: {count} running relays would get other lanes, and lose all their trunks"
            ),
            "set the lanes back, by `meshline fleet` as they were changed, and change one relay at a time as docs/design/lanes.md says; if they run these lanes already, overrule this with --serial",
        )),
    }
}

fn give_to_those_behind(signed: &Signed, votes: &Votes) {
    let behind = votes.cast.values().filter(|(vote, _)| vote.held < signed.version());
    let (behind, file): (BTreeSet<_>, _) = (behind.map(|(_, url)| url).collect(), signed.file());
    let give =
        |url: &String| Client::new(url, None).with_timeout(FILE_TIMEOUT).publish_as_promised(&file).is_ok();
    in_parallel(behind.into_iter().collect(), give);
}

fn too_few(votes: &Votes, voters: &BTreeSet<RelayId>, cause: Option<Problem>) -> Problem {
    let (answers, sure) = (votes.count(voters, |_| true), votes.count(voters, |vote| vote.has_caught_up));
    if answers == 0 && cause.is_none() {
        return no_urls();
    }
    let cause = cause.map(|it| format!("; {it}")).unwrap_or_default();
    Problem::new(
        format!(
            "nothing was published: {answers} of {} voters answer, {sure} have caught up, and the rest may have a newer directory{cause}",
            voters.len()
        ),
        "start them, name more relays with --to, or overrule them with --serial",
    )
}

fn behind(newest: Version, own: Version) -> Problem {
    Problem::new(
        format!("the fleet has directory {newest}, which is newer than this file's {own}"),
        "make your change in a copy of a relay's /v1/directory, or overrule that with --serial",
    )
}

fn unshown() -> Problem {
    Problem::new(
        "nothing was published: no relay has sent a directory that publisher.key or publisher.pub verifies",
        "if the publisher's key has been changed, get the new one; otherwise run this again",
    )
}

fn contended() -> Problem {
    Problem::new("too few voters promised the next serial: somebody else may be publishing", "run this again")
}

fn no_urls() -> Problem {
    Problem::new("no relay has its admin API listed", "name one with --to")
}
