//! One attempt to replace the fleet's directory: it makes the next from the newest, and runs a [`Proposer`] over HTTP.

use std::collections::BTreeSet;
use std::path::Path;
use std::thread::sleep;
use std::time::{Duration, Instant};

use directory::{Ballot, Basis, Failure, Head, Proposer, Signed, Step, Version, Vote, Voters, Votes};
use wire::{PublicKey, RelayId};

use super::exclusions::Exclusions;
use super::survey::{FILE_TIMEOUT, Office, Survey, VOTE_TIMEOUT};
use super::voting::{ARE_SIGNED, GIVE_PROOF, Poll};
use super::{
    Change, Confirmed, Departed, Edition, Unreached, eras, guards, last_valid, preamble, rotation,
    unconfirmed,
};
use crate::admin::{Client, in_parallel};
use crate::{Listing, Problem, document};

/// How long another publisher who has got promises is left to finish.
const GIVE_WAY: Duration = Duration::from_secs(1);

/// How many relays must refuse a directory before no other is offered it. A stolen one may refuse its own removal.
const REFUSALS: usize = 3;

pub(super) enum Attempt {
    /// With whether the directory still names former voters.
    Confirmed(Box<Confirmed>, bool),
    /// The relays that the change removes are no longer voters. The change itself remains to be made.
    Demoted(Version),
    /// Another attempt may do better.
    Again(Problem),
    Failed(Problem),
}

pub(super) struct Proposal<'a> {
    change: &'a Change<'a>,
    /// How long the command has taken, until the end of this survey.
    spent: Duration,
    /// How long a relay has to vote.
    timeout: Duration,
    /// The directory that this command has confirmed, if it remains only to drop that one's former voters.
    confirmed: Option<Version>,
    /// The one that it has confirmed before its change, to demote the voters that the change removes.
    demoted: Option<Version>,
    office: Office<'a>,
    survey: Survey,
}

impl<'a> Proposal<'a> {
    pub fn new(
        path: &'a Path,
        change: &'a Change,
        spent: Duration,
        [confirmed, demoted]: [Option<Version>; 2],
    ) -> Result<Self, Problem> {
        let (began, office) = (Instant::now(), Office::open(path, change.last_valid_file)?);
        if change.serial.is_some_and(|least| least > eras::highest_serial()) {
            return Err(Problem::new("relays take no serial that is so high", "give --serial 1"));
        }
        if change.amendment.is_none() {
            Listing::check_portable(&office.draft.file)?;
        }
        // Later attempts allow more.
        let timeout = if spent < VOTE_TIMEOUT { VOTE_TIMEOUT } else { VOTE_TIMEOUT * 3 };
        let survey = office.survey_for(change, timeout);
        Ok(Self { change, spent: spent + began.elapsed(), timeout, confirmed, demoted, office, survey })
    }

    /// See [`Survey::relisted`].
    pub fn relisted(&self) -> &[wire::RelayId] {
        &self.survey.relisted
    }

    pub fn attempt(mut self) -> Result<Attempt, Problem> {
        let problem = self.survey.answers.problem.take();
        let (newest, is_shown, votes) =
            (&self.survey.newest, self.survey.is_shown, &self.survey.answers.votes);
        let (known, overrules) =
            (newest.version.max(self.office.draft.version), self.change.serial.is_some());
        let is_own = unconfirmed::has(self.office.path, &self.office.draft, newest.version);
        let is_behind = newest.version > self.office.draft.version && !is_own;
        if is_behind && !overrules && (self.change.amendment.is_none() || self.change.needs_newest_file) {
            return Err(behind(newest.version, self.office.draft.version));
        }
        let mut old_voters = newest.voters();
        if overrules || [self.confirmed, self.demoted].contains(&Some(newest.version)) {
            old_voters.former.clear();
        }
        // A relay that claims a newer one and can't show it is not believed, and not counted.
        let is_credible = |vote: &Vote| is_shown && vote.held <= newest.version;
        if let Some(set) = votes.short_of_quorum(&old_voters, is_credible).filter(|_| !overrules) {
            let is_silent = votes.iter().next().is_none();
            let problem = if is_shown || is_silent { too_few(votes, set, problem) } else { unshown() };
            return Ok(if is_silent { Attempt::Failed(problem) } else { Attempt::Again(problem) });
        }
        if !overrules {
            self.follows(newest.version)?;
        } else if !is_shown && !self.change.is_after_theft && votes.iter().next().is_some() {
            return Ok(Attempt::Again(unshown()));
        }
        self.check_key(newest)?;
        let rival = votes.rival(known, &self.office.keys);
        if rival.is_some() && !overrules && self.spent < GIVE_WAY {
            return Ok(Attempt::Again(contended()));
        }

        let [fleet, next] = self.next_edition(newest, is_shown, votes)?;
        let voters = match self.confirmed {
            Some(_) => old_voters.clone(),
            None if overrules => self.survey.choose_voters(&old_voters, &next, true),
            None => self.survey.choose_voters(&old_voters, &next, false).succeeding(&old_voters),
        };
        let demotes = must_demote_first(&voters, newest, &next);
        let mut next = self.noting_the_former_key(if demotes { newest.clone() } else { next }, newest);
        let overruled = self.survey.overruled(&next, overrules);
        next.file = preamble::with_leases(&next.file);
        if next.listing.directory.relays().any(|id| !voters.present.contains(&id)) {
            next.file = preamble::with_overruled(&next.file, &overruled);
        }
        let signed = self.sign([newest, &next], &voters, known, rival);
        check_ceiling(signed.version().serial)?;
        let is_follower = |id| old_voters.sets().any(|set| !set.contains(&id));
        let has_followers =
            [newest, &next].into_iter().any(|it| it.listing.directory.relays().any(is_follower));
        let waits = !demotes
            && self.confirmed.is_none()
            && !(self.change.is_enrolment && shuts_out_nobody(newest, &next));
        let running = newest.listing.directory.relays().chain(voters.former.iter().flatten().copied());
        let proposal = directory::Proposal {
            ballot: Ballot::new(signed.version(), &self.office.publisher),
            basis: (!overrules).then_some(Basis {
                version: newest.version,
                voters: old_voters,
                has_followers,
            }),
            reachable: votes.relays(),
            awaited: running.filter(|_| waits).collect(),
            publishers: self.office.keys.clone(),
            voters,
        };
        // A file that lacks somebody else's change keeps its old head, so that it still can't be published.
        let takes_head = !is_behind && self.office.mistake.is_none() || self.change.amendment.is_none();
        Ok(match self.propose(&signed, proposal, [&fleet, &next], takes_head, &overruled)? {
            Attempt::Confirmed(..) if demotes => Attempt::Demoted(signed.version()),
            attempt => attempt,
        })
    }

    /// The directory that stands for the fleet's, with the secrets that the `votes` name, and the one that is to follow it.
    fn next_edition(&self, newest: &Edition, is_shown: bool, votes: &Votes) -> Result<[Edition; 2], Problem> {
        let overrules = self.change.serial.is_some();
        let (base, exclusions) = (self.base(newest, is_shown)?, self.exclusions());
        if self.change.amendment.is_none() {
            exclusions.check(base)?;
            super::cells::check(base, newest)?;
        }
        let base = exclusions.kept_in(base);
        let fleet = if self.change.amendment.is_some() { &base } else { newest };
        let out = document::folder_of(self.office.path);
        let secrets = rotation::entries(fleet, votes, out);
        let fleet = fleet.clone().with_record(secrets.clone());
        let merged = exclusions.merged().filter(|_| overrules || !self.survey.unmerged.is_empty());
        let next = self.change.amended(&base, &fleet)?.succeeding(newest).with_record(merged.chain(secrets));
        let all_sign =
            !self.survey.answers.has_unsigned && newest.voters().all().iter().all(|&it| votes.has(it));
        let next = next.with_record(all_sign.then(|| (ARE_SIGNED.into(), "true".into())));
        let epochs = self.change.epochs.clone().into_iter().chain(preamble::witnessed_epochs(&newest.file));
        let next = next.with_record(epochs.map(preamble::witnessed_epoch));
        if !overrules && self.change.amendment.is_none() {
            rotation::check_new_relays(newest, &next, out)?;
        }
        if !overrules {
            guards::check(newest, &next, votes)?;
        }
        Ok([fleet, self.departed(newest, &next).written_into(next)])
    }

    /// The `newest` directory's record of removed relays, with those that the `next` one takes out.
    fn departed(&self, newest: &Edition, next: &Edition) -> Departed {
        let mut departed = Departed::read(&newest.file);
        self.survey.unmerged.iter().for_each(|it| departed.merge(Departed::read(&it.file)));
        let (draft, overrules) = (&self.office.draft, self.change.serial.is_some());
        let mut earlier = BTreeSet::new();
        if overrules {
            departed.merge(Departed::read(&draft.file));
        }
        // The fleet's disks may have gone back. The file then knows how the relays went that it has seen removed.
        if overrules && draft.version > newest.version {
            let record = config::record::Record::read(&draft.file).unwrap_or_default();
            let has_gone = |key| record.former_owner(key, &draft.listing.directory).is_some();
            earlier
                .extend(newest.listing.directory.relays().filter(|&id| newest.key(id).is_some_and(has_gone)));
        }
        self.change.token.inspect(|&it| departed.add_token(it));
        let (old, new) = (&newest.listing.directory, &next.listing.directory);
        let address = |directory: &wire::Directory, id| directory.member(id).map(|it| it.address);
        let is_removed = |&id: &RelayId| {
            next.key(id) != newest.key(id) && address(new, id) != address(old, id) && !earlier.contains(&id)
        };
        // In a large fleet the survey has asked only some.
        let inquiry = Ballot::new(Version::default(), &self.office.publisher);
        let Survey { asked, answers, .. } = &self.survey;
        let is_heard = |id| {
            let client =
                newest.listing.admin.get(&id).map(|it| Client::new(it, None).with_timeout(VOTE_TIMEOUT));
            let votes_now = |it: &Client| !asked.contains(&id) && it.vote(&inquiry, false).is_ok();
            answers.votes.has(id) || client.is_some_and(|it| votes_now(&it) || it.is_stopped())
        };
        // An old file that overrules the fleet's lacks the hosts that have joined since, and means them no harm.
        let is_meant = self.change.amendment.is_none() && (!overrules || draft.version >= newest.version);
        for (id, is_heard) in in_parallel(old.relays().filter(is_removed).collect(), |id| (id, is_heard(id)))
        {
            let has_the_token = old.member(id).is_some_and(|it| it.is_ephemeral);
            let is_shut_out = is_meant && has_the_token && draft.key(id) != newest.key(id);
            departed.add(newest, id, !is_heard, is_shut_out);
        }
        departed
    }

    fn exclusions(&self) -> Exclusions<'_> {
        Exclusions::new(&self.office, &self.survey, self.change)
    }

    /// Refuses to sign with a key that has been replaced. The relays are about to stop believing it, and could not restart.
    fn check_key(&self, newest: &Edition) -> Result<(), Problem> {
        let is_former =
            preamble::record(&newest.file).contains_key(&preamble::former_publisher(self.office.keys[0]));
        if is_former && Signed::open(&newest.file, &self.office.keys[..1]).is_err() {
            let what = format!("the fleet has replaced this {}", super::KEY_FILE);
            return Err(Problem::new(what, "get the new key from whoever made it"));
        }
        Ok(())
    }

    /// The `next` directory, with a note of the key in `publisher.pub` if this replaces that as the signer of the `newest`.
    fn noting_the_former_key(&self, next: Edition, newest: &Edition) -> Edition {
        let is_signer =
            |key: &&PublicKey| Head::split(&newest.file).0.is_some_and(|it| it.is_signed_by(&[**key]));
        let former = self.office.keys.iter().filter(|&&it| it != self.office.keys[0]).filter(is_signer);
        let entries = former.map(|&key| (preamble::former_publisher(key), "true".into()));
        next.with_record(entries)
    }

    /// What the next directory is made from. An amendment takes no edit from the operator's file.
    fn base<'b>(&'b self, newest: &'b Edition, is_shown: bool) -> Result<&'b Edition, Problem> {
        let is_ahead = !is_shown || newest.version < self.office.draft.version;
        if self.change.amendment.is_none()
            || is_ahead && Signed::open(&self.office.draft.file, &self.office.keys).is_ok()
        {
            return Ok(&self.office.draft);
        }
        if is_ahead && !(is_shown && self.precedes_the_first(newest.version)) {
            return Err(Problem::new(
                format!(
                    "no relay shows this file's directory {}, and the file has edits",
                    self.office.draft.version
                ),
                "publish the file first, or use a copy of the newest directory that has none",
            ));
        }
        Ok(newest)
    }

    /// Whether the fleet runs on a draft that `meshline fleet` left, and nothing has been published from this file.
    fn precedes_the_first(&self, newest: Version) -> bool {
        newest.serial == 0 && self.office.draft.version.serial <= 1
    }

    /// Has the fleet confirm `signed`, which is the `next` directory, and put it in force. The operator's file is amended as
    /// the `fleet`'s was.
    fn propose(
        &self,
        signed: &Signed,
        proposal: directory::Proposal,
        [fleet, next]: [&Edition; 2],
        takes_head: bool,
        overruled: &BTreeSet<RelayId>,
    ) -> Result<Attempt, Problem> {
        let (ballot, voters, file) = (proposal.ballot.clone(), proposal.voters.clone(), signed.file());
        let (version, inquiry) = (signed.version(), Ballot::new(Version::default(), &self.office.publisher));
        let (mut proposer, began, mut urls) =
            (Proposer::new(proposal), Instant::now(), self.survey.urls.clone());
        urls.named.retain(|url| self.survey.answers.urls.values().any(|it| it == url));
        let ask = |pause: wire::Span, relays, ballot| {
            sleep(pause.into());
            Some(urls.only(&relays).ask(ballot, self.timeout).votes)
        };
        let promised = self.change.serial.is_none().then_some(&ballot);
        let (mut votes, mut url, mut disks) = (None, String::new(), 0);
        let unreached = loop {
            match proposer.next(wire::Instant(began.elapsed().as_micros() as u64), votes.take()) {
                Step::Ask(pause, relays) => votes = ask(pause, relays, &ballot),
                Step::Inquire(pause, relays) => votes = ask(pause, relays, &inquiry),
                Step::Deliver => {
                    self.note_unconfirmed(fleet, version, takes_head)?;
                    url = match self.send(&file, promised, &voters) {
                        Ok(url) => url,
                        Err(problem) if self.change.serial.is_some() => return Ok(Attempt::Failed(problem)),
                        Err(problem) => return Ok(Attempt::Again(problem)),
                    };
                }
                Step::Give(relays) => {
                    let behind =
                        BTreeSet::from_iter(relays.iter().filter_map(|id| self.survey.answers.urls.get(id)));
                    in_parallel(behind.into_iter().collect(), |url| give(url, &file, promised).is_ok());
                }
                Step::Confirmed(count) if takes_head => {
                    disks = count;
                    self.update_file(fleet, |own| preamble::rebase(&own, &file))?;
                    unconfirmed::clear(self.office.path);
                    // If this fails, a line that is put back gets a new relay, which is printed.
                    crate::fleet::note_head(self.office.path, version, &next.listing.directory).ok();
                }
                Step::Confirmed(count) => disks = count,
                Step::Done(unreached) => break self.sort_out(&unreached, overruled),
                Step::Failed(failure) => return Ok(failed(failure, version, &url)),
            }
        };
        let changes = self.changes(&self.survey.newest, next)?;
        let poll = Poll { urls, ballot: inquiry, timeout: self.timeout };
        let confirmed =
            Confirmed { version, file, changes, url, disks, voters: voters.present.len(), unreached, poll };
        Ok(Attempt::Confirmed(confirmed.into(), !voters.former.is_empty()))
    }

    /// Notes in the operator's folder that this `version` is about to be sent.
    fn note_unconfirmed(&self, fleet: &Edition, version: Version, takes_head: bool) -> Result<(), Problem> {
        let is_noted = takes_head && version != self.office.draft.version;
        if self.change.amendment.is_some() && self.confirmed.is_none() {
            self.update_file(
                fleet,
                |file| if is_noted { preamble::with_unconfirmed(&file, version) } else { file },
            )
        } else if is_noted {
            unconfirmed::add(self.office.path, &self.office.draft, version)
        } else {
            Ok(())
        }
    }

    /// A relay that was `overruled` may keep a lease, and pass it on to any other that is `unreached`.
    fn sort_out(&self, unreached: &BTreeSet<RelayId>, overruled: &BTreeSet<RelayId>) -> Unreached {
        let silent = unreached.intersection(&self.survey.asked).count();
        Unreached {
            silent,
            unasked: unreached.len() - silent,
            may_keep_leases: !unreached.is_disjoint(overruled),
        }
    }

    /// Refuses a file that is ahead of the fleet's `newest` directory, unless it was made from that. It may have been copied
    /// from a relay and then lost unconfirmed, and so lack a later change with a lower serial.
    fn follows(&self, newest: Version) -> Result<(), Problem> {
        let Edition { version, file, .. } = &self.office.draft;
        if newest < *version && preamble::replaces(file) != Some(newest) && !self.precedes_the_first(newest) {
            return Err(Problem::new(
                format!("the fleet has directory {newest}, from which this file's {version} was not made"),
                "if the relays' disks have gone back, publish the file with --serial; otherwise start from a relay's /v1/directory",
            ));
        }
        Ok(())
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
        // Nothing of a thief's is believed, but its serial must be outranked. Relays of 0.2.0 take some that nothing can follow.
        let claimed = self.survey.answers.votes.iter().map(|vote| vote.held.serial);
        let known_serial = match self.change.is_after_theft {
            true => claimed.filter(|&it| it <= eras::highest_serial()).max().unwrap_or(0),
            false => known.serial,
        };
        let serial = self.change.serial.map(|least| eras::first_serial(least, known_serial));
        let former_issuers = next.former_issuers_after(newest);
        if let Ok(signed) = Signed::open(&next.file, &self.office.keys[..1])
            && (serial, rival) == (None, None)
            && signed.version() >= newest.version
            && next.voters() == *voters
            && former_issuers.iter().all(|key| preamble::former_issuers(&next.file).contains(key))
        {
            return signed;
        }
        let replaces = Some(known).filter(|_| serial.is_none());
        let begun = serial.into_iter().flat_map(|it| eras::begun(it, self.change.is_after_theft));
        let file = preamble::with_record(&next.file, begun);
        let text = preamble::rewrite(&file, replaces, &next.listing.directory, voters, &former_issuers);
        Signed::new(
            &text,
            serial.unwrap_or(rival.unwrap_or(known).serial.saturating_add(1)),
            &self.office.publisher,
        )
    }

    /// What the operator's file has changed, to make the `next` directory from the `newest`, and what has been kept.
    fn changes(&self, newest: &Edition, next: &Edition) -> Result<Vec<String>, Problem> {
        let kept = self.exclusions().remarks(self.base(newest, self.survey.is_shown)?);
        if self.change.amendment.is_some() {
            return Ok(kept);
        }
        let changes = next.listing.changes_from(&newest.listing).into_iter();
        let changes = changes.chain(crate::fleet::changed_limits(&newest.file, &next.file));
        Ok(changes.map(|it| format!("Changed: {it}")).chain(kept).collect())
    }

    /// Makes the amendment in the operator's file as it is now, and then has that `stamped`. A file that has meanwhile been
    /// replaced, or can't take the amendment, is left as it is. Its head then shows that it lacks a change.
    fn update_file(&self, fleet: &Edition, stamped: impl Fn(String) -> String) -> Result<(), Problem> {
        if self.office.mistake.is_some() {
            return Ok(());
        }
        document::update(self.office.path, |file| {
            let draft = self
                .office
                .draft
                .parse_similar(self.office.path, file.into())
                .ok()
                .filter(|it| it.continues(&self.office.draft));
            let amended =
                draft.and_then(|it| self.change.amended(&self.exclusions().kept_in(&it), fleet).ok());
            Ok(amended.map(|it| stamped(it.file)).inspect(|it| last_valid::keep(self.office.path, it)))
        })
    }

    /// Gives `file` to the first relay that takes it, and returns its URL.
    fn send(&self, file: &str, ballot: Option<&Ballot>, voters: &Voters) -> Result<String, Problem> {
        let (Survey { urls, answers, .. }, mut refusals, mut first_problem) =
            (&self.survey, Vec::new(), None);
        let mut listed: Vec<_> = urls.listed.iter().collect();
        listed.sort_by_key(|&(&relay, _)| {
            (!answers.votes.has(relay), !voters.contains(relay), answers.distances.get(&relay), relay.index)
        });
        let listed = listed.into_iter().map(|(_, url)| url).filter(|_| urls.named.is_empty());
        for url in urls.named.iter().chain(listed) {
            match give(url, file, ballot) {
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
}

fn check_ceiling(serial: u64) -> Result<(), Problem> {
    if serial > eras::highest_serial() {
        return Err(Problem::new(
            "nothing was published: the fleet's serial is too high to be followed",
            "check this machine's clock; otherwise run `meshline publish --serial 1 --sign-only`, and copy the file to each stopped relay",
        ));
    }
    Ok(())
}

/// A relay that has seen the `ballot` takes its `file`, even if it holds an unconfirmed one that this was not made from. A
/// file that overrules has none.
fn give(url: &str, file: &str, ballot: Option<&Ballot>) -> Result<Result<(), Problem>, Problem> {
    let client = Client::new(url, None).with_timeout(FILE_TIMEOUT);
    match ballot {
        Some(ballot) => client.vote(ballot, false).and_then(|_| client.publish_as_promised(file)),
        None => client.publish(file),
    }
}

/// Whether `next` removes some of the former `voters`, who can first be replaced in the `newest`. A relay that is no longer
/// listed has neither trunks nor a URL, so its vote must not be needed by then.
fn must_demote_first(voters: &Voters, newest: &Edition, next: &Edition) -> bool {
    let is_listed = |it: &Edition, id: &RelayId| it.key(*id).is_some();
    voters.former.iter().flatten().any(|id| is_listed(newest, id) && !is_listed(next, id))
        && voters.present.iter().all(|id| is_listed(newest, id))
}

/// Whether `next` shuts out no caller that `old` lets in, and takes no listed relay's key away.
fn shuts_out_nobody(old: &Edition, next: &Edition) -> bool {
    let (before, after) = (&old.listing.directory, &next.listing.directory);
    (&before.denied, &before.issuers, &before.audience) == (&after.denied, &after.issuers, &after.audience)
        && before.signed_ufrags == after.signed_ufrags
        && before.relays().all(|id| next.key(id).is_none_or(|key| old.key(id) == Some(key)))
}

fn failed(failure: Failure, version: Version, url: &str) -> Attempt {
    let mend = "see what `meshline status` says, mend that, and run this again";
    match failure {
        Failure::Contended => Attempt::Again(contended()),
        Failure::Unstored => Attempt::Again(Problem::new(
            "nothing was published: too few voters can store a promise",
            "mend the disks that `meshline status` shows, or overrule them with --serial",
        )),
        Failure::Unconfirmed { disks, voters, is_outbid } => {
            let what = format!(
                "{url} took directory {version}, but it is NOT confirmed: {disks} of {voters} voters have it in force and on disk"
            );
            (if is_outbid { Attempt::Again } else { Attempt::Failed })(Problem::new(what, mend))
        }
        Failure::Refused(count) => {
            let what =
                format!("directory {version} is confirmed, but it may NOT be in force at {count} relays");
            Attempt::Failed(Problem::new(what, mend))
        }
    }
}

fn too_few(votes: &Votes, voters: &BTreeSet<RelayId>, cause: Option<Problem>) -> Problem {
    let (answers, sure) = (votes.count(voters, |_| true), votes.count(voters, |vote| vote.has_caught_up));
    if answers == 0 && cause.is_none() {
        return no_urls();
    }
    let remedy = match &cause {
        Some(cause) if cause.remedy() == GIVE_PROOF => GIVE_PROOF,
        _ => "start them, name more relays with --to, or overrule them with --serial",
    };
    let cause = cause.map(|it| format!("; {it}")).unwrap_or_default();
    Problem::new(
        format!(
            "nothing was published: {answers} of {} voters answer, {sure} have caught up, and the rest may have a newer directory{cause}",
            voters.len()
        ),
        remedy,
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
        "if the publisher's key has been changed, get the new one, and keep the old in publisher.pub until it has published; after a theft, add --serial and --after-theft; otherwise run this again",
    )
}

fn contended() -> Problem {
    Problem::new("too few voters promised the next serial: somebody else may be publishing", "run this again")
}

fn no_urls() -> Problem {
    Problem::new("no relay has its admin API listed", "name one with --to")
}
