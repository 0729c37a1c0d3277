# After an issuer's removal, callers were slow to reach a relay of an earlier version

Status: mended

**Found by** a tester.

**How it showed.** An issuer that had signed nothing was removed, and relays were rolled back. A party that restarted was silent for 6 s, and a failover took 3 s.

**Cause.** Every caller got [a voucher](../failover/bug-a-removed-issuers-call-is-lost.md), and showed it in the first two of every three hellos. An earlier version can't read those.

**Fix.** An edge gives one only if the token's own issuer is gone. The caller shows it only once no relay has answered for 2.5 s. Until then an edge that has the call vouches for it.

**Cost.** A call that needs its voucher comes back a few seconds later.

**What is left.** A party that has a voucher, and has been offline for over 2.5 s, can take 5 s more to reach a relay of an earlier version. To try: send both forms of hello at once.

**Tests.** `the_removal_of_another_issuer_draws_no_voucher` (relay). Expected to fail: `known_issue_a_party_with_a_voucher_is_slow_to_reach_an_earlier_relay`.

**Since `61ee3f41`.** Programs from before that release may not run beside this one, so this no longer arises. The code and the tests for it were deleted.

**Since `6a4c57e6`.** A caller no longer leaves the voucher out of every third hello. To show it at once was tried, and `nor_does_it_at_edges_that_have_lost_their_disks_while_another_remembers` failed: an edge that had lost its disk took it before it was told again of the hang-up. So it stays a last resort.
