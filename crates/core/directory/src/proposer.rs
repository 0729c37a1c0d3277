//! The publisher's side of [a vote](crate::vote), as a state machine: get promises, deliver the directory, see it on most
//! voters' disks, and wait until no relay can start a call without it.
//!
//! The shell takes each [`Step`] to its end, and then asks for the next.

use std::collections::BTreeSet;

use wire::{Instant, PublicKey, RelayId, Span};

use crate::{Ballot, LEASE, Version, Vote, Voters, Votes};

/// How long a directory has to reach most voters' disks, and how long a relay that holds it has to put it in force.
const PATIENCE: Span = Span::from_secs(10);

/// How long voters have to store a promise.
const STORING: Span = Span::from_secs(2);

/// After this long, relays that the overlay has not brought the directory to are given it directly.
const SPREADING: Span = Span::from_secs(3);

/// How long after a confirmation every earlier lease has ended. The extra second is slack for clocks and busy lanes.
pub const LEASES_END: Span = Span(LEASE.0 + Span::from_secs(1).0);

/// The shortest pause between two rounds of asking. It grows with the wait.
const LEAST_PAUSE: Span = Span::from_millis(10);

/// A directory that is to replace the newest.
#[derive(Clone, Debug)]
pub struct Proposal {
    /// For its version.
    pub ballot: Ballot,
    /// The voters that it names.
    pub voters: Voters,
    /// What it was made from. `None` overrules the fleet, and needs no promises.
    pub basis: Option<Basis>,
    /// The relays that have just answered. No other is asked at first, so that a dead one costs one timeout.
    pub reachable: BTreeSet<RelayId>,
    /// The relays that must have it in force, or else have lost their leases.
    pub awaited: BTreeSet<RelayId>,
    /// The keys of those who may outbid it.
    pub publishers: Vec<PublicKey>,
}

/// The newest directory that a quorum has shown.
#[derive(Clone, Debug)]
pub struct Basis {
    /// Its version.
    pub version: Version,
    /// Its voters.
    pub voters: Voters,
    /// Whether any relay is not among them.
    ///
    /// Bad disks should not stop a denial, so otherwise promises in memory will do. If most voters restart, they wait for
    /// all the rest, and so hear of the directory wherever it has got to. They would not wait for a follower.
    pub has_followers: bool,
}

/// What the shell is to do next.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    /// Wait so long, then send the ballot to these relays, and pass on the votes of those that answer.
    Ask(Span, BTreeSet<RelayId>),
    /// The same, with a ballot that asks for no promise.
    Inquire(Span, BTreeSet<RelayId>),
    /// Give the directory to one relay. If none takes it, the attempt has failed.
    Deliver,
    /// Give it to each of these.
    Give(BTreeSet<RelayId>),
    /// Note that it is confirmed, with so many of its present voters' disks.
    Confirmed(usize),
    /// Stop. These awaited relays were not seen to have it, and their leases have ended.
    Done(BTreeSet<RelayId>),
    /// Stop.
    Failed(Failure),
}

/// Why an attempt has failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Failure {
    /// Too few voters promised. Nothing was published.
    Contended,
    /// Too few could store the promise. Nothing was published.
    Unstored,
    /// It was published, and may be in force.
    Unconfirmed {
        /// How many of some set of voters have it on disk.
        disks: usize,
        /// The size of that set.
        voters: usize,
        /// Whether a newer one has been promised, so that another attempt may do better.
        is_outbid: bool,
    },
    /// It is confirmed, but some relay can't put it in force. So many were not seen to have it.
    Refused(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    Promising,
    Confirming,
    Outwaiting,
}

/// One attempt to have a [`Proposal`] confirmed.
pub struct Proposer {
    proposal: Proposal,
    phase: Phase,
    /// When the first round of this phase began.
    began: Option<Instant>,
    /// The votes of this phase's last round.
    earlier: Option<Votes>,
    /// Whether this phase has had its [`Step::Give`].
    has_given: bool,
}

impl Proposer {
    /// Begins one.
    pub fn new(proposal: Proposal) -> Self {
        Self { proposal, phase: Phase::Promising, began: None, earlier: None, has_given: false }
    }

    /// The next step, given the `votes` if the last one asked for any.
    pub fn next(&mut self, now: Instant, votes: Option<Votes>) -> Step {
        let waited = now - *self.began.get_or_insert(now);
        let Some(votes) = votes else { return self.ask(Span::ZERO) };
        let earlier = self.earlier.replace(votes.clone());
        match self.phase {
            Phase::Promising => self.count_promises(waited, earlier, &votes),
            Phase::Confirming => self.count_disks(waited, earlier.unwrap_or_default(), &votes),
            Phase::Outwaiting => self.count_relays(waited, &votes),
        }
    }

    fn ask(&self, pause: Span) -> Step {
        let Proposal { voters, basis, reachable, awaited, .. } = &self.proposal;
        match self.phase {
            Phase::Promising => {
                Step::Ask(pause, &basis.as_ref().map_or(voters, |it| &it.voters).all() & reachable)
            }
            Phase::Confirming if self.has_given => Step::Ask(pause, voters.all()),
            Phase::Confirming => Step::Ask(pause, &voters.all() & reachable),
            Phase::Outwaiting => Step::Inquire(pause, awaited & reachable),
        }
    }

    fn enter(&mut self, phase: Phase, step: Step) -> Step {
        (self.phase, self.began, self.earlier, self.has_given) = (phase, None, None, false);
        step
    }

    fn count_promises(&mut self, waited: Span, earlier: Option<Votes>, votes: &Votes) -> Step {
        let Some(basis) = &self.proposal.basis else { return self.enter(Phase::Confirming, Step::Deliver) };
        let Some(earlier) = earlier else { return self.ask(Span::ZERO) };
        let version = self.proposal.ballot.version;
        let has_promised = |vote: &Vote| vote.promised.version == version && vote.held <= basis.version;
        let promises = votes.unchanged_since(&earlier, has_promised);
        if promises.short_of_quorum(&basis.voters, |_| true).is_some() {
            return Step::Failed(Failure::Contended);
        }
        match promises.short_of_quorum(&basis.voters, |vote| vote.stored_promise >= version) {
            Some(_) if waited < STORING => self.ask(pause_after(waited)),
            Some(_) if basis.has_followers => Step::Failed(Failure::Unstored),
            _ => self.enter(Phase::Confirming, Step::Deliver),
        }
    }

    fn count_disks(&mut self, waited: Span, earlier: Votes, votes: &Votes) -> Step {
        let Proposal { ballot, voters, basis, publishers, .. } = &self.proposal;
        let confirms = |vote: &Vote| vote.confirms(ballot.version);
        let Some(short) = votes.short_of_quorum(voters, confirms) else {
            return match votes.unchanged_since(&earlier, confirms).short_of_quorum(voters, |_| true) {
                Some(_) => self.ask(Span::ZERO),
                None => {
                    self.enter(Phase::Outwaiting, Step::Confirmed(votes.count(&voters.present, confirms)))
                }
            };
        };
        let outbids =
            |it: &Vote| it.promised.version > ballot.version && it.promised.is_signed_by(publishers);
        let is_outbid = basis.is_some() && votes.iter().any(outbids);
        if is_outbid || self.has_given && (waited >= PATIENCE || votes.iter().all(confirms)) {
            let disks = votes.count(short, |vote| vote.has_caught_up && confirms(vote));
            return Step::Failed(Failure::Unconfirmed { disks, voters: short.len(), is_outbid });
        }
        self.give(waited, votes).unwrap_or_else(|| self.ask(pause_after(waited)))
    }

    fn count_relays(&mut self, waited: Span, votes: &Votes) -> Step {
        let Proposal { ref ballot, ref mut awaited, .. } = self.proposal;
        for vote in votes.iter().filter(|vote| vote.in_force.max(vote.kept) >= ballot.version) {
            awaited.remove(&vote.relay);
        }
        // One that holds it and can't read it starts no calls, but the operator must hear of that.
        let is_refused = votes.count(awaited, |vote| vote.has_caught_up && vote.held >= ballot.version) > 0;
        if awaited.is_empty() || waited >= LEASES_END && !is_refused {
            return Step::Done(std::mem::take(awaited));
        }
        if waited >= LEASES_END + PATIENCE {
            return Step::Failed(Failure::Refused(awaited.len()));
        }
        let longest = if waited < LEASES_END { LEASES_END - waited } else { PATIENCE };
        self.give(waited, votes).unwrap_or_else(|| self.ask(pause_after(waited).min(longest)))
    }

    fn give(&mut self, waited: Span, votes: &Votes) -> Option<Step> {
        let behind =
            votes.iter().filter(|vote| vote.held < self.proposal.ballot.version).map(|vote| vote.relay);
        (waited >= SPREADING && !std::mem::replace(&mut self.has_given, true))
            .then(|| Step::Give(behind.collect()))
    }
}

fn pause_after(waited: Span) -> Span {
    LEAST_PAUSE.max(waited / 4)
}
