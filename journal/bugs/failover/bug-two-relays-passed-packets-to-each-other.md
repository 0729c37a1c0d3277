# Two relays that lose one link pass its packets to each other, and calls stay silent

Status: mended.

**Found by** a tester of the media path, in 0.3.0. [The report](../../experiments/the-media-path-under-cuts-and-restarts.md) has the method.

`two_lose_a_link.py library`, `two_lose_a_link.py webrtc`

**Promise.** "media flows again within 1 s after any single relay or link fails, as long as some working path exists" (the brief). [The bug of split sites](bug-an-edge-and-its-standby-are-cut-off-together.md) says that a mesh is spared, and [the bug of isolated sites](bug-calls-stay-silent-in-a-cut-across-sites.md) speaks only of gaps over 1 s.

**Trigger.** Paris has four relays, in a mesh with London. Two of them lose the way to London, and nothing else. Their two siblings reach London, and so does Rome.
It is the same when London has one relay, which loses two of Paris's: the scenarios' `sever` with `from = "half"`, which the judge counts as one fault.

**Seen.** The calls recover within 0.1 s. **2 s later** a fifth to a third of the calls at those two relays go silent towards London, until the end of the watch (13 s): 7 of 24 and 4 of 20 with the library, 3 of 24 and 7 of 20 with WebRTC.
In the simulator it lasts as long as the cut (21 s). With only one relay cut, 0 of 20 for each client, and the longest gap was 0.06 s. 0.2.1 does the same (WebRTC, 3 of 24 calls).

**Cause.** `Switch::cross` (`forward/src/switch/forward.rs`). While the trunks are only silent, a packet is passed to a sibling once, and that one takes a detour. After 2 s they are down, `is_unconnected` holds, and the "once" no longer applies.
`Link::near_gateway` picks the sibling by the flow's hash, not by whether it has the link. For some hashes the two pick each other, and the packet is passed back until it is stranded. Link state says that the link works, so no edge reroutes.

**The tester proposed.** A packet that a sibling has already passed on should take the detour, as it does in the first 2 s, or go to a gateway other than `packet.via`. Better, gateways tell their siblings which links they have lost, and `near_gateway` skips those.

**Fix.** A gateway that has packets for a link that it has lost tells the others every 200 ms (`Local::Lost`, `links/lost.rs`), and they skip it. No packet goes back to the relay that it came from. When no gateway is left, it takes a detour.
The first version told only when it had media, and let a packet be passed on only once. A tester found that new calls, which have only signals, then failed or took up to 3.7 s with three gateways of four lost and no way round.
Walking a ring of gateways with no message was considered and not built: a header counts only three detours, so with half of a large mesh lost an eighth of the flows would have had no way.

**Cost.** One new signal inside a site. A relay of 0.3.0 drops it and counts it as malformed, and two such relays still have the bug.

**Result.** Both cases on real processes: no call of 20 was silent, and the longest gaps were 0.06 and 0.08 s.

**Tests.** `relays_that_lose_one_link_leave_its_packets_to_a_sibling_that_has_it`, in the relay's stories, also with three of four lost and no way round, and `a_new_call_finds_the_one_gateway_that_still_has_the_link_though_no_media_flows`. Among [the findings' cases](../../../tests/outside/findings/README.md): `failover/two_lose_a_link.py library`, `failover/two_lose_a_link.py webrtc`.
