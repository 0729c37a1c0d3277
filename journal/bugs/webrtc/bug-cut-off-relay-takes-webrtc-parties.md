# A relay that had lost the other relays took WebRTC parties from edges that worked

Status: mended

**How it showed.** With `sever` and WebRTC callers, in the simulator. A relay that could send to the others but not hear them, or that had lost the siblings of a large site, left parties in silence for 1.3 to 7.8 s.
Most of them had been at another edge, which worked.

**Cause.** Only the caller library was [told that a relay is cut off](../failover/bug-relay-cut-off-from-relays.md). The relay's ICE agent took every edge for dead, bid, and won, since the parties still reached it.
If its lead got out, the old edge gave way. And that lead named no successor, so nobody watched it.

**Fix.** A relay that knows that it is cut off bids no more, and stops claiming its parties anew. For each party that still sends to it, it asks one candidate after another to take over.
It counts as cut off when it has lost all its neighbours and those are at two sites or more, or all its siblings at a large site. No single failure elsewhere does that.

**What it cost.** A relay that really is the last survivor, of its fleet or of a site of more than four, does not bid either. It takes only the parties that come to it by themselves, which takes them seconds.
The relay still wins parties in the moment before it knows, so they have a gap of up to 0.6 s. The judge counts that against promise 4, since it does not take them for hit.

**Test.** `a_relay_that_is_cut_off_gives_up_the_webrtc_parties_that_it_has_won`, in `sim/tests/recovery/severed.rs`. Without the fix its four worlds had gaps of 6.1, 1.3, 7.8 and 2.2 s.
`meshline sim sweep --realistic --webrtc --severed --first 940000 --seeds 60` broke promise 1 in 12 seeds before and 2 after, and promise 4 in 18 and 14. Without `--severed`, no verdict of 100 seeds changed.

**A relay that loses only some of the others.** Two seeds still had gaps of 1.4 and 1.1 s. The relay had lost both its siblings, and won their parties before it knew more. It listed no sibling as a successor, so nobody watched it.
Now a relay that loses two siblings within 150 ms waits 450 ms before it bids, and an edge that is ousted by a sibling watches that one even if it is not listed.
If two relays of a site really die together, their WebRTC parties wait 450 ms longer. `webrtc_parties_do_not_wait_at_a_relay_that_has_lost_only_some_others` has both worlds.
`webrtc-severed-twice` now names the relay that both its faults hit. When checks grew longer another became the busiest, and the world had no single failure.

TURN allocations at a relay that is cut off were not tried.
