# A sidecar took a bad renewal while its server was away

Status: mended

**Found by** a tester, on real processes, at `cc437d93`.


**How it showed.** During an ICE restart, a credential with a wrong password got 200, and the admitted call fell silent 30 s later.

**Cause.** [The earlier fix](bug-a-bad-renewal-ends-a-sidecars-call.md) tried a new credential only if the server was connected, which says nothing of the old credential.

**Fix.** That condition is gone. While the server is away no edge is checked, so all the new candidates are asked.

**Cost.** Such a renewal takes a round trip, and gets 422 if no relay can be reached.

**Tests.** `a_bad_one_is_not_taken_during_an_ice_restart` and `so_it_is_while_the_server_is_away`, in `crates/testing/attack/tests/sidecar/renewals.rs`. The case is `sidecar/sidecar_calls.py bad_renewal`.
