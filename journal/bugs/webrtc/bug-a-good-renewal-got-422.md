# A sidecar answered a good renewal with 422

Status: mended

**Found by** a tester, on real processes, at `cc437d93`.


**How it showed.** 12 of 12 renewals failed just after the edge of a ringing call had died. With no fault, 24 of 80 failed when two clients renewed one party.

**Cause.** Only the edge was asked, and a party that waits is slow to give it up. In the second case the API looked every 20 ms whether the party had its credential, and by then the other client's had replaced it.

**Fix.** All candidates are asked once the edge has left a check of the old credential and its repeat unanswered. The polling is gone: the media thread keeps each open request, and answers it before it takes the next.

**Tests.** `a_good_one_is_taken_though_the_edge_of_a_ringing_call_has_just_died`, in `crates/testing/attack/tests/sidecar/renewals.rs`, and `two_clients_that_renew_one_party_each_get_their_own_verdict`, in the command's `fleet` tests.
The cases are `sidecar/sidecar_renewals.py dead-waiting` and `together`.
