# A TURN call whose two parties share a server loses its place when that server dies, and stays silent while new calls get in

Status: mended.

**Found by** a tester of a full fleet under faults, in 0.3.0. [The report](../../experiments/a-full-fleet-with-every-kind-of-client.md) has the method.

**Promise.** "A call keeps its reservation through an ICE restart, if it has the same two user names, and one party still has a server at its old site" (turn, P285). "When capacity is short, new calls are refused instead of degrading calls already admitted" (brief).

**Trigger.** A full site. Both parties use one TURN server, as is likely with coturn's recipe, which lists the same relays to all who are near. That server is killed. Both restart ICE at a sibling 0.5 s later, as the manual tells them to. Others go on dialling.

**Seen.** `turn_restart_at_peak.py same-server`: in 2 runs of 2, all 3 calls were silent for the whole 25 s, with 26 to 30 refusals, **while 3 new calls were admitted.** With nobody else dialling they were silent for 6.5 s.
With two servers, of which one dies, the gaps were 0.9 to 1.0 s. With one server and room to spare they were 0.7 to 0.8 s. The clients are our imitation of ICE by TURN.

**Cause.** Only a live end of the old call can give up its place (`turn/src/overlay/pair/far_end.rs`, `on_claim`; `edge/src/embedded.rs`, `yield_to`). Here both ends died together, so the restart is a new call, which is refused and asks again only after 5 s. By then a newcomer has the room.

**The tester proposed:** Keep what a claim needs (the two owners, the SSRCs and the reservation) somewhere that outlives the server, such as its standby or the leader, and let that yield. Failing that, rank a restart (`Evidence::is_of_restart`) above new calls.
By reading, the same happens when one server dies and the other party moves to another site, since claims go only to the new pair's sites. One record shows video lost for 13 s in that way.

**Fix.** Each end of a call of ICE that has both ends at one relay leaves a *will* with one sibling (`turn/src/overlay/wills.rs`): its two owners, its session, its streams and its video.
A claim that fits no live call may fit a will. The sibling's edge then hands that reservation to the new pair, if the will's relay is silent or has restarted since. A will goes to one leg only, and lasts 15 s.
[The decision](../../decisions/clients/a-will-for-a-call-at-one-relay.md) has the other designs.

**Cost.** One signal within the site every 5 s, for each such end. A sibling of 0.3.0 counts each as malformed. The dead relay's reservations leave the ledger after about 4 s, so a later restart can overbook the site by its own call.

**Left.** A call whose ends were at two relays, of which one dies while the other party moves to another site, still comes back as new.

**Tests.** `a_place_outlives_a_relay_that_had_both_its_ends_and_goes_only_to_its_call`. Among [the findings' cases](../../../tests/outside/findings/README.md): `record/turn_restart_at_peak.py same-server`.
