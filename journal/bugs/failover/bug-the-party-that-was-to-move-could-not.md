# A call of two sites stays silent if the party that is to move can not

Status: partly mended

**Found by** a tester.

**How it showed.** London's relays lost Paris's relays and its callers. Party A, in London, reached both sites but never moved. It came with [the fix for a site with one link](bug-two-sites-stay-silent-when-their-link-is-cut.md).

**Cause.** Only party B was told of the isolation, and no other relay answered it.

**Fix.** That choice is only a head start. If the other party has not arrived after 600 ms, this one is told too (`HEAD_START` in `relay/src/edge/standby_watch.rs`). Such a call is silent for that much longer, which can be over a second in all.

**Tests.** `either_party_moves_if_the_other_can_not_when_the_link_of_two_sites_is_cut`. Among [the findings' cases](../../../tests/outside/findings/README.md): `relays/two_lone_relays.py`. Expected to fail: `known_issue_that_can_take_over_a_second`.
