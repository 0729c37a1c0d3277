# A guest without a vote was tried after each second failure

Status: mended

**Found by** a tester, from reading the code.

**How it showed.** After a start had failed, a host invited the store that was still a learner. It then waited, for up to 384 s, for an election that could not happen.

**Cause.** Guests took turns, in case one's disk was unfit or its vote was not known.

**Fix.** The host's log says at which addresses there is a voter. Only such a store is invited, whatever its disk is.

**Test.** `a_node_without_a_vote_is_not_tried_in_place_of_the_other_voter` (`store/plan.rs`).
