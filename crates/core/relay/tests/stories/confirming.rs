//! When a publisher takes its directory to be confirmed.

use std::collections::BTreeSet;

use attack::{START, publisher, relay};
use directory::{Ballot, Proposal, Proposer, Step, Version, Vote, Voters, Votes};

/// The first voter may have lost its disk, and caught up from the others just before the second stored the change.
#[test]
fn a_quorum_confirms_only_in_two_rounds_with_no_restart_between() {
    let (version, all) = (Version { serial: 2, digest: [0; 32] }, [0, 1, 2].map(|site| relay(site, 0)));
    let ballot = Ballot::new(version, &publisher());
    let mut proposer = Proposer::new(Proposal {
        ballot: ballot.clone(),
        voters: Voters { present: all.into(), ..Voters::default() },
        basis: None,
        reachable: all.into(),
        awaited: BTreeSet::new(),
        publishers: Vec::new(),
    });
    assert_eq!(proposer.next(START, Some(Votes::default())), Step::Deliver);

    let vote = |(relay, incarnation)| Vote {
        relay,
        has_caught_up: true,
        held: version,
        kept: version,
        promised: ballot.clone(),
        stored_promise: version,
        in_force: version,
        secrets: Default::default(),
        incarnation,
        lanes: 1,
        knows_floating: true,
        lacks_rights: false,
    };
    let steps = [[1, 1], [2, 1], [2, 1]]
        .map(|starts| proposer.next(START, Some(all.into_iter().zip(starts).map(vote).collect())));
    assert!(matches!(steps, [Step::Ask(..), Step::Ask(..), Step::Confirmed(2)]), "{steps:?}");
}
