//! Asks a fleet's relays for their votes, over HTTP. Once they sign those, a vote from beyond loopback counts only with
//! proof of who gave it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use directory::{Ballot, Version, Vote, Votes};
use wire::{Directory, RelayId, Secret};

use super::Removal;
use crate::Problem;
use crate::admin::{Client, in_parallel, token_of};

/// Relays whose answers take about as long, by this measure, count as equally near.
const DISTANCE_STEP: Duration = Duration::from_millis(100);

/// The record's key for a fleet whose relays have all been seen to sign. Until then one may be of 0.2.0, which has no proof.
pub(super) const ARE_SIGNED: &str = "voters.sign";

/// The remedy for a vote that came without proof.
pub(super) const GIVE_PROOF: &str = "for a relay of 0.3.0 or earlier, put the fleet's admin.key beside the directory, or name a tunnel with --to";

/// Where the relays can be asked.
#[derive(Clone)]
pub(super) struct Urls {
    /// Those that a directory lists. Each speaks only for itself, since it may be stolen.
    pub listed: BTreeMap<RelayId, String>,
    /// Those that the operator named. One that is not listed, such as a tunnel, also asks its neighbours.
    pub named: Vec<String>,
    pub proofs: Proofs,
}

/// What a relay's answer is checked by.
#[derive(Clone)]
pub(super) struct Proofs {
    /// Those whose keys count: the operator's, which may have a relay's next key, and the fleet's once that is known.
    pub directories: Vec<Directory>,
    /// The admin secret. A relay of 0.3.0 signs nothing, but proves by TLS that it has its token.
    pub admin: Option<Secret>,
    /// Whether one of those directories has [`ARE_SIGNED`].
    pub are_needed: bool,
}

impl Proofs {
    /// The votes from `url`, where the `listed` relay should answer. Without one, that relay also asks its neighbours.
    /// Also says whether they are signed.
    fn ask(
        &self,
        url: &str,
        listed: Option<RelayId>,
        ballot: &Ballot,
        timeout: Duration,
    ) -> Result<(Vec<Vote>, bool), Problem> {
        let client = |token: Option<&str>| Client::new(url, token).with_timeout(timeout);
        let plain = client(None);
        let answer = plain.signed_votes(ballot, listed.is_none())?;
        let Some(relay) = listed.or(answer.votes.first().map(|it| it.relay)) else {
            return Ok((Vec::new(), false));
        };
        let mut keys = self.directories.iter().filter_map(|it| Some(it.member(relay)?.signing_key));
        let is_signed = !plain.is_near() && keys.any(|key| answer.are_signed_by(key));
        if is_signed || plain.is_near() || !self.are_needed {
            return Ok((answer.votes, is_signed));
        }
        let name =
            self.directories.iter().rfind(|it| it.member(relay).is_some()).map(|it| it.unique_name(relay));
        let token = self.admin.zip(name).map(|(secret, name)| String::from(token_of(&secret, &name)));
        token.and_then(|token| client(Some(&token)).vote(ballot, listed.is_none()).ok()).map(|it| (it, false)).ok_or_else(|| {
            Problem::new(
                format!("{url} has neither signed its vote with a listed key, nor proved that it has its admin token"),
                GIVE_PROOF,
            )
        })
    }
}

/// The answers to one ballot.
#[derive(Default)]
pub(super) struct Answers {
    pub votes: Votes,
    /// The URL by which each came.
    pub urls: BTreeMap<RelayId, String>,
    /// How far away each is, by the time that it took. A large directory takes seconds to cross an ocean.
    pub distances: BTreeMap<RelayId, u128>,
    /// Why one of the others did not.
    pub problem: Option<Problem>,
    /// Whether some came with no signature, or by loopback.
    pub has_unsigned: bool,
}

/// Asks the relays which directory they have in force. That takes no token.
pub struct Poll {
    pub(super) urls: Urls,
    pub(super) ballot: Ballot,
    pub(super) timeout: Duration,
}

impl Poll {
    /// The answers of those that answer now.
    pub fn in_force(&self) -> BTreeMap<RelayId, Version> {
        self.urls
            .ask(&self.ballot, self.timeout)
            .votes
            .iter()
            .map(|vote| (vote.relay, vote.in_force))
            .collect()
    }

    /// Those of the `removed` relays that are seen neither to have stopped, nor to have this `version` in force.
    pub fn may_lack<'a>(&self, version: Version, removed: Vec<&'a Removal>) -> Vec<&'a Removal> {
        let is_safe = |url: &String| {
            let client = Client::new(url, None).with_timeout(self.timeout);
            let has_it = |votes: Vec<Vote>| votes.first().is_some_and(|it| it.in_force >= version);
            client.vote(&self.ballot, false).is_ok_and(has_it) || client.is_stopped()
        };
        let unsafe_ones = in_parallel(removed, |it| (!it.url.as_ref().is_some_and(is_safe)).then_some(it));
        unsafe_ones.into_iter().flatten().collect()
    }
}

impl Urls {
    pub fn ask(&self, ballot: &Ballot, timeout: Duration) -> Answers {
        let unlisted = self.named.iter().filter(|&url| !self.listed.values().any(|it| it == url));
        let listed = self.listed.iter().map(|(&relay, url)| (Some(relay), url));
        let mut answers =
            in_parallel(unlisted.map(|url| (None, url)).chain(listed).collect(), |(relay, url)| {
                let timeout = timeout + if relay.is_none() { daemon::GATHERING } else { Duration::ZERO };
                let began = Instant::now();
                let answer = self.proofs.ask(url, relay, ballot, timeout);
                (relay, url, answer, began.elapsed().as_millis() / DISTANCE_STEP.as_millis())
            });
        // What a relay says itself comes last, and so replaces what was passed on.
        answers.sort_by_key(|&(relay, ..)| relay);
        let mut all = Answers::default();
        for (relay, url, answer, distance) in answers {
            match answer {
                Ok((votes, is_signed)) => {
                    all.has_unsigned |= !is_signed;
                    for vote in votes.into_iter().filter(|vote| relay.is_none_or(|it| it == vote.relay)) {
                        all.urls.insert(vote.relay, url.clone());
                        all.distances.insert(vote.relay, distance);
                        all.votes.insert(vote);
                    }
                }
                Err(problem) => drop(all.problem.get_or_insert(problem)),
            }
        }
        all
    }

    /// Those of these `relays`, and those that the operator named.
    pub fn only(&self, relays: &BTreeSet<RelayId>) -> Self {
        let listed = self.listed.iter().filter(|(id, url)| relays.contains(id) || self.named.contains(url));
        Self {
            listed: listed.map(|(&id, url)| (id, url.clone())).collect(),
            named: self.named.clone(),
            proofs: self.proofs.clone(),
        }
    }
}

impl Answers {
    /// Drops that of `relay`.
    pub fn remove(&mut self, relay: RelayId) {
        self.votes = self.votes.iter().filter(|vote| vote.relay != relay).cloned().collect();
        self.urls.remove(&relay);
    }

    /// Adds `more`.
    pub fn extend(&mut self, more: Self) {
        more.votes.iter().for_each(|vote| self.votes.insert(vote.clone()));
        self.urls.extend(more.urls);
        self.has_unsigned |= more.has_unsigned;
        self.distances.extend(more.distances);
        self.problem = self.problem.take().or(more.problem);
    }
}
