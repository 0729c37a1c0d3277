//! Finds out where a fleet stands, by asking its voters and a sample of the other relays.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use directory::{Ballot, Candidate, Claim, Head, Signed, Version, Vote, Voters};
use wire::{Identity, PublicKey, RelayId};

use super::voting::{ARE_SIGNED, Answers, Proofs, Urls};
use super::{Change, Edition, eras};
use crate::admin::{Client, Console, in_parallel};
use crate::{Problem, secrets};

/// How long a relay has to vote: a connection and a request to the far side of the world.
pub(super) const VOTE_TIMEOUT: Duration = Duration::from_secs(1);

/// How long a relay has to take in a directory and check it, or to send one.
pub(super) const FILE_TIMEOUT: Duration = Duration::from_secs(10);

/// How many relays are asked besides the voters. With those, they are as many as can be asked at once.
const SAMPLE: usize = 120;

/// An operator's folder.
pub(super) struct Office<'a> {
    pub path: &'a Path,
    pub publisher: Identity,
    /// The publisher's key, and the one in `publisher.pub`, which differs while one replaces the other.
    pub keys: Vec<PublicKey>,
    /// The operator's file.
    pub draft: Edition,
    /// What is wrong with that file now, if `draft` is an earlier one.
    pub mistake: Option<Problem>,
}

/// What the relays have said.
pub(super) struct Survey {
    pub urls: Urls,
    pub asked: BTreeSet<RelayId>,
    pub answers: Answers,
    /// The newest directory that one of them has shown, or else the operator's file.
    pub newest: Edition,
    pub is_shown: bool,
    /// The directories that it has overruled, and has yet to merge.
    pub unmerged: Vec<Edition>,
    /// The relays that the change may list again, though the fleet has removed them.
    pub relisted: Vec<RelayId>,
}

impl<'a> Office<'a> {
    /// That of the directory at `path`. See [`Change::last_valid_file`].
    pub fn open(path: &'a Path, last_valid_file: Option<&Edition>) -> Result<Self, Problem> {
        let ((draft, mistake), publisher) =
            (Edition::read_or(path, last_valid_file)?, super::publisher(path)?);
        Ok(Self { path, publisher, keys: super::keys(path)?, draft, mistake })
    }

    /// Asks the fleet, also at the `named` URLs. Unless the operator's file `is_to_replace` the fleet's directory, a relay that
    /// it moves is also asked at its old URL.
    pub fn survey(&self, named: &[String], is_to_replace: bool, timeout: Duration) -> Survey {
        let ballot = Ballot::new(Version::default(), &self.publisher);
        let named = named.iter().map(|url| url.trim_end_matches('/').into()).collect();
        let admin = Console::secret(self.path, None).ok().flatten();
        let signs = |it: &Edition| super::preamble::record(&it.file).contains_key(ARE_SIGNED);
        let proofs = Proofs {
            directories: vec![self.draft.listing.directory.clone()],
            admin,
            are_needed: signs(&self.draft),
        };
        let mut urls = Urls { listed: (*self.draft.listing.admin).clone(), named, proofs };
        let salt = secrets::random_number();
        let mut asked = sample(&self.draft, salt);
        let mut answers = urls.only(&asked).ask(&ballot, timeout);
        if answers.urls.is_empty() && asked.len() < urls.listed.len() {
            answers = urls.ask(&ballot, timeout);
        }
        let mut sources = Vec::from_iter(answers.votes.iter());
        sources
            .sort_by_key(|vote| (Reverse(vote.held), answers.distances.get(&vote.relay), vote.relay.index));
        let shown = sources
            .into_iter()
            .find_map(|vote| self.fetch(&answers.urls[&vote.relay]).filter(|it| it.version >= vote.held));
        let Some(newest) = shown else {
            return Survey {
                urls,
                asked,
                answers,
                newest: self.draft.clone(),
                is_shown: false,
                unmerged: Vec::new(),
                relisted: Vec::new(),
            };
        };
        // A vote names its relay only by number, so a former host that still runs would be counted for the present one.
        for id in self.draft.former_hosts(&newest).filter(|_| !is_to_replace) {
            urls.listed.remove(&id);
            answers.remove(id);
        }
        // The fleet may have other voters, and relays that the operator's file lacks or has moved.
        urls.proofs.are_needed |= signs(&newest);
        urls.proofs.directories.push(newest.listing.directory.clone());
        let mut more = Urls { listed: Default::default(), named: Vec::new(), proofs: urls.proofs.clone() };
        for id in sample(&newest, salt).into_iter().filter(|&id| !answers.votes.has(id)) {
            let (drafted, published) = (urls.listed.get(&id), newest.listing.admin.get(&id));
            let url = if is_to_replace { drafted.or(published) } else { published.or(drafted) };
            if asked.insert(id) || url != drafted || self.draft.key(id) != newest.key(id) {
                more.listed.extend(url.map(|url| (id, url.clone())));
            }
        }
        answers.extend(more.ask(&ballot, timeout));
        more.listed.retain(|&id, _| !urls.listed.contains_key(&id) || answers.votes.has(id));
        urls.listed.extend(more.listed);
        let unmerged = self.unmerged(&newest, &answers);
        Survey { urls, asked, answers, newest, is_shown: true, unmerged, relisted: Vec::new() }
    }

    /// Asks the fleet for a `change`. What a thief has published counts as not shown.
    pub fn survey_for(&self, change: &Change, timeout: Duration) -> Survey {
        let mut survey = self.survey(&change.to, change.amendment.is_none(), timeout);
        survey.relisted = super::exclusions::relisted(&self.draft, &survey.newest, change);
        match change.is_after_theft {
            true => Survey { newest: self.draft.clone(), is_shown: false, unmerged: Vec::new(), ..survey },
            false => survey,
        }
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
        (Signed::open(&file, &self.keys).is_ok() || is_own())
            .then(|| self.draft.parse_similar(self.path, file).ok())?
    }

    /// The directories that the `newest` lacks, from this folder and from the relays that gave these `answers`. A former
    /// key counts only while it signs the newest, since what was overruled may be a thief's.
    fn unmerged(&self, newest: &Edition, answers: &Answers) -> Vec<Edition> {
        let era @ 1.. = eras::of(&newest.file) else { return Vec::new() };
        let files = in_parallel(answers.votes.iter().collect(), |vote: &Vote| {
            let client = Client::new(&answers.urls[&vote.relay], None).with_timeout(FILE_TIMEOUT);
            if vote.held.serial < era { client.newest_directory() } else { client.overruled_directory() }
        });
        // A folder is often just old, and would then bring back every denial that has been undone since.
        let own = Some(self.draft.file.clone()).filter(|it| !eras::has_merged_beyond(&newest.file, it));
        let files = BTreeSet::from_iter(files.into_iter().flatten().chain(own));
        let keys =
            if Signed::open(&newest.file, &self.keys[..1]).is_ok() { &self.keys[..1] } else { &self.keys };
        let is_news = |file: &String| eras::lacks(&newest.file, file) && Signed::open(file, keys).is_ok();
        files
            .into_iter()
            .filter(is_news)
            .filter_map(|file| self.draft.parse_similar(self.path, file).ok())
            .collect()
    }
}

impl Survey {
    /// The relays of the `next` directory that were overruled as voters, now or earlier, and have not caught up since.
    pub fn overruled(&self, next: &Edition, overrules: bool) -> BTreeSet<RelayId> {
        let (newest, votes) = (&self.newest, &self.answers.votes);
        let mut relays = super::preamble::overruled(&newest.file, &newest.listing.directory);
        votes
            .iter()
            .filter(|vote| vote.held >= newest.version)
            .for_each(|vote| _ = relays.remove(&vote.relay));
        relays.extend(newest.voters().all().into_iter().filter(|&id| overrules && !votes.has(id)));
        relays.retain(|&id| next.key(id).is_some());
        relays
    }

    /// The voters for the `next` directory, from the `old` ones and the followers that have answered. A silent voter is left
    /// out if it gets a new key, or if the operator `overrules` it.
    pub fn choose_voters(&self, old: &Voters, next: &Edition, overrules: bool) -> Voters {
        let (votes, directory) = (&self.answers.votes, &next.listing.directory);
        let candidate =
            |id, claim| Some(Candidate { id, claim, is_ephemeral: directory.member(id)?.is_ephemeral });
        let claim =
            |id| match (votes.claim(id, self.newest.version, old)?, self.newest.key(id) == next.key(id)) {
                (Claim::SilentVoter, _) if overrules => None,
                (Claim::SilentVoter | Claim::Follower, false) => None,
                (claim, _) => candidate(id, claim),
            };
        let lasting =
            directory.relays().filter(|&id| directory.member(id).is_some_and(|it| !it.is_ephemeral));
        let candidates = (&old.present | &votes.relays()).into_iter().filter_map(claim);
        let best = Voters::choose_in(&Vec::from_iter(lasting), candidates);
        // An even spread may give silent sites half of the seats. Nothing could then be confirmed until they return.
        let stay = old.present.iter().copied().filter(|&id| claim(id).is_some());
        let kept = Voters { present: stay.collect(), ..Voters::default() };
        let has_quorum = |voters| votes.short_of_quorum(voters, |_| true).is_none();
        if !overrules && !has_quorum(&best) && !kept.present.is_empty() && has_quorum(&kept) {
            return kept;
        }
        let answering =
            Voters::choose(votes.iter().filter_map(|vote| candidate(vote.relay, Claim::Follower)));
        let chosen = [best, answering].into_iter().find(|it| !it.present.is_empty());
        chosen.unwrap_or_else(|| Voters::first(directory.relays()))
    }
}

/// The voters of an `edition`, and other relays from as many sites as possible. The voters' own sites come first, since a
/// replacement is most likely to be wanted there.
fn sample(edition: &Edition, salt: u64) -> BTreeSet<RelayId> {
    let (voters, directory) = (edition.voters().all(), &edition.listing.directory);
    // They are under suspicion until they have answered.
    let overruled = super::preamble::overruled(&edition.file, directory).into_iter().take(SAMPLE);
    let mut ranked = Vec::new();
    for (&site, entry) in &directory.sites {
        let mut here = Vec::from_iter(directory.relays_at(site).filter(|id| !voters.contains(id)));
        here.sort_by_key(|id| (entry.relays[&id.index].is_ephemeral, id.weight(salt)));
        let has_no_voter = voters.iter().all(|it| it.site != site);
        ranked
            .extend(here.into_iter().enumerate().map(|(rank, id)| (rank, has_no_voter, id.weight(salt), id)));
    }
    ranked.sort();
    ranked.into_iter().take(SAMPLE).map(|it| it.3).chain(voters).chain(overruled).collect()
}
