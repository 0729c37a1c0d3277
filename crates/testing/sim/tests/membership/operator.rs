//! An operator who publishes one change after another, as the commands do. Each request arrives at a time of its own.

use directory::{Ballot, Basis, Candidate, Proposal, Proposer, Signed, Step, Version, Voters, Votes};
use wire::{Instant, RelayId, Span};

use crate::checker::Edition;
use crate::world::{World, publisher};

#[derive(Default)]
pub struct Operator {
    /// Without one, the round is a survey.
    attempt: Option<(Proposer, Ballot)>,
    /// The last directory that this operator has had confirmed.
    confirmed: Version,
    requests: Vec<(Instant, RelayId, Request)>,
    votes: Option<Votes>,
}

#[derive(Clone)]
enum Request {
    Vote(Ballot),
    Take(Version),
}

impl Operator {
    pub fn advance(&mut self, world: &mut World) {
        for (_, id, request) in self.requests.extract_if(.., |it| it.0 <= world.now) {
            let host = world.hosts.get_mut(&id).unwrap();
            let arrives =
                world.operators_side.is_none_or(|it| it == host.side) && !world.dice.chance(world.loss / 4.0);
            match (host.replica(world.now).filter(|_| arrives), request) {
                (Some(replica), Request::Vote(ballot)) => {
                    self.votes.as_mut().unwrap().insert(replica.vote(&ballot).unwrap())
                }
                (Some(replica), Request::Take(version)) => {
                    replica.hold(world.checker.editions[&version].signed.clone())
                }
                (None, _) => {}
            }
        }
        if self.requests.is_empty() {
            self.take_a_step(world);
        }
    }

    fn take_a_step(&mut self, world: &mut World) {
        let (all, inquiry) = (Vec::from_iter(world.hosts.keys().copied()), || {
            Request::Vote(Ballot::new(Version::default(), publisher()))
        });
        let Some((proposer, ballot)) = &mut self.attempt else {
            return match self.votes.take() {
                Some(votes) => self.attempt = self.propose(&votes, world),
                None => self.send(world.dice.within(Span::from_secs(3)), all, inquiry(), world),
            };
        };
        let (version, ballot) = (ballot.version, ballot.clone());
        match proposer.next(world.now, self.votes.take()) {
            Step::Ask(pause, relays) => self.send(pause, relays, Request::Vote(ballot), world),
            Step::Inquire(pause, relays) => self.send(pause, relays, inquiry(), world),
            // A command may stall just here, and be overtaken.
            Step::Deliver => self.send(
                world.dice.wait(Span::from_millis(500)),
                world.dice.pick(&all),
                Request::Take(version),
                world,
            ),
            Step::Give(relays) => self.send(Span::ZERO, relays, Request::Take(version), world),
            Step::Confirmed(_) => {
                world.checker.confirm(version);
                self.confirmed = version;
            }
            Step::Done(_) => (world.checker.done, self.attempt) = (world.checker.done.max(version), None),
            Step::Failed(_) => self.attempt = None,
        }
    }

    fn propose(&self, votes: &Votes, world: &mut World) -> Option<(Proposer, Ballot)> {
        let (newest, publishers) =
            (votes.iter().map(|vote| vote.held).max()?, vec![publisher().signing_key()]);
        let Edition { voters: mut old, mut changes, .. } = world.checker.editions[&newest].clone();
        if newest == self.confirmed {
            old.former.clear();
        }
        if votes.short_of_quorum(&old, |_| true).is_some() {
            return None;
        }
        let candidate = |&id: &RelayId| {
            Some(Candidate { id, claim: votes.claim(id, newest, &old)?, is_ephemeral: false })
        };
        let voters = Voters::choose(world.hosts.keys().filter_map(candidate)).succeeding(&old);
        let (change, serial) =
            (world.dice.bits(), votes.rival(newest, &publishers).unwrap_or(newest).serial + 1);
        let signed = Signed::new(&change.to_string(), serial, publisher());
        let ballot = Ballot::new(signed.version(), publisher());
        changes.insert(change);
        world
            .checker
            .editions
            .insert(ballot.version, Edition { signed: signed.into(), voters: voters.clone(), changes });
        let has_followers = old.sets().any(|set| set.len() < world.hosts.len());
        let proposal = Proposal {
            ballot: ballot.clone(),
            voters,
            basis: Some(Basis { version: newest, voters: old, has_followers }),
            reachable: votes.relays(),
            awaited: world.hosts.keys().copied().collect(),
            publishers,
        };
        Some((Proposer::new(proposal), ballot))
    }

    fn send(
        &mut self,
        pause: Span,
        relays: impl IntoIterator<Item = RelayId>,
        request: Request,
        world: &mut World,
    ) {
        self.votes = matches!(request, Request::Vote(_)).then(Votes::default);
        for id in relays {
            self.requests.push((
                world.now + pause + world.dice.within(Span::from_millis(200)),
                id,
                request.clone(),
            ));
        }
    }
}
