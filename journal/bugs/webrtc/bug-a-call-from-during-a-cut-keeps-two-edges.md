# A WebRTC call that begins while a relay is cut off keeps two edges

Status: mended.

**Found by** a tester of the clients and connectors, on real processes. It is probably the cause of [an earlier gap](bug-a-sidecars-call-from-during-a-cut.md).

**How it showed.** A relay was cut off from the others for 3 s, and 40 calls began meanwhile. 30 s after the cut had healed, it was killed. In four runs, 1 to 9 calls were silent for over 1 s, and at worst for 2.3 s. Other runs had 3.6 s.
Until the kill, such a party moved between two relays about twice a second, with no gap. Bare ICE parties and sidecars fared alike. Calls from before the cut had gaps of 0.08 s at most.

**Cause,** by reading. The relay that is cut off gets no answer to its offers, and becomes an edge with an incarnation of its own. So does a sibling.
After the cut, neither hears the other's lead: an edge makes no offers, and tells only its successors. `remind_candidate` and `search_for_rival` act only for an edge that is not listed.
The other party's edge sends to whichever attached last. Nobody watches the first, so after its death media returns only when the second attaches again (`review_as_edge`).

**A possible fix.** An edge sends its lead, now and then and when a cut ends, to each listed candidate that is not its successor.

**Fix.** An edge makes no offers, so two edges never heard of each other. Now every edge gives its lead to one candidate that makes no offers, by turns, every 2 s (`remind_candidate`). Only an edge that was not listed did so before.
A relay that finds the others again also tells all candidates at once. The higher epoch then wins, as always.

**Cost.** Nothing while all candidates offer. While one is down, each of its parties' edges sends a signal every 2 s.

**Tests.** `no_party_is_left_with_two_edges_after_a_cut`. Among the findings' cases: `servers/two_edges.py sidecar` and `browser`. They are races.
