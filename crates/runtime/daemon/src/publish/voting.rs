//! Asks a fleet's relays for their votes, over HTTP.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use directory::{Ballot, Version, Vote, Voters};
use wire::RelayId;

use crate::Problem;
use crate::admin::{Client, in_parallel};

/// Where the relays can be asked.
#[derive(Clone)]
pub(super) struct Urls {
    /// Those that a directory lists. Each speaks only for itself, since it may be stolen.
    pub listed: BTreeMap<RelayId, String>,
    /// Those that the operator named. One that is not listed, such as a tunnel, also asks its neighbours.
    pub named: Vec<String>,
}

/// The answers to one ballot.
#[derive(Default)]
pub(super) struct Votes {
    /// Each with the URL by which it came.
    pub cast: BTreeMap<RelayId, (Vote, String)>,
    /// Why one of the others did not.
    pub problem: Option<Problem>,
}

/// Asks the relays that have voted, by the same ways, which directory they have in force. That takes no token.
pub struct Poll {
    pub(super) urls: Urls,
    pub(super) ballot: Ballot,
    pub(super) timeout: Duration,
}

impl Poll {
    /// The answers of those that answer now.
    pub fn in_force(&self) -> BTreeMap<RelayId, Version> {
        self.urls.ask(&self.ballot, self.timeout).iter().map(|vote| (vote.relay, vote.in_force)).collect()
    }
}

impl Urls {
    pub fn ask(&self, ballot: &Ballot, timeout: Duration) -> Votes {
        let unlisted = self.named.iter().filter(|&url| !self.listed.values().any(|it| it == url));
        let listed = self.listed.iter().map(|(&relay, url)| (Some(relay), url));
        let mut answers =
            in_parallel(unlisted.map(|url| (None, url)).chain(listed).collect(), |(relay, url)| {
                let timeout =
                    timeout + if relay.is_none() { crate::spread::GATHERING } else { Duration::ZERO };
                (relay, url, Client::new(url, None).with_timeout(timeout).vote(ballot, relay.is_none()))
            });
        // What a relay says itself comes last, and so replaces what was passed on.
        answers.sort_by_key(|&(relay, ..)| relay);
        let mut votes = Votes::default();
        for (relay, url, answer) in answers {
            match answer {
                Ok(cast) => {
                    let own = cast.into_iter().filter(|vote| relay.is_none_or(|it| it == vote.relay));
                    votes.cast.extend(own.map(|vote| (vote.relay, (vote, url.clone()))));
                }
                Err(problem) => drop(votes.problem.get_or_insert(problem)),
            }
        }
        votes
    }

    /// Only those that gave these `votes`, so that a dead relay costs one timeout.
    pub fn of(&self, votes: &Votes) -> Self {
        let answered: BTreeSet<_> = votes.cast.values().map(|(_, url)| url).collect();
        let mut urls = self.clone();
        urls.listed.retain(|_, url| answered.contains(url));
        urls.named.retain(|url| answered.contains(url));
        urls
    }
}

impl Votes {
    pub fn iter(&self) -> impl Iterator<Item = &Vote> {
        self.cast.values().map(|(vote, _)| vote)
    }

    /// How many `voters` gave a vote that `counts`.
    pub fn count(&self, voters: &BTreeSet<RelayId>, counts: impl Fn(&Vote) -> bool) -> usize {
        self.iter().filter(|vote| voters.contains(&vote.relay) && counts(vote)).count()
    }

    /// The first set of `voters` in which too few gave one. A relay that has not caught up may have forgotten what it
    /// held and promised, so its vote is good only if all the others agree.
    pub fn short_of_quorum<'a>(
        &self,
        voters: &'a Voters,
        counts: impl Fn(&Vote) -> bool,
    ) -> Option<&'a BTreeSet<RelayId>> {
        voters.sets().find(|set| {
            self.count(set, |vote| vote.has_caught_up && counts(vote)) * 2 <= set.len()
                && self.count(set, &counts) < set.len()
        })
    }
}
