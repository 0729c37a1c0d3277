# A WebRTC call that begins while a relay is cut off keeps two edges

Status: open.

**Found by** a tester of the clients and connectors, on real processes. It is probably the cause of [an earlier gap](bug-a-sidecars-call-from-during-a-cut.md).

**How it showed.** A relay was cut off from the others for 3 s, and 40 calls began meanwhile. 30 s after the cut had healed, it was killed. In four runs, 1 to 9 calls were silent for over 1 s, and at worst for 2.3 s. Other runs had 3.6 s.
Until the kill, such a party moved between two relays about twice a second, with no gap. Bare ICE parties and sidecars fared alike. Calls from before the cut had gaps of 0.08 s at most.

**Cause,** by reading. The relay that is cut off gets no answer to its offers, and becomes an edge with an incarnation of its own. So does a sibling.
After the cut, neither hears the other's lead: an edge makes no offers, and tells only its successors. `remind_candidate` and `search_for_rival` act only for an edge that is not listed.
The other party's edge sends to whichever attached last. Nobody watches the first, so after its death media returns only when the second attaches again (`review_as_edge`).

**A possible fix.** An edge sends its lead, now and then and when a cut ends, to each listed candidate that is not its successor.

**Tests.** Among the findings' cases: `servers/two_edges.py sidecar` and `browser`. They are races.
