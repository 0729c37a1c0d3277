# A caller whose edge and standby are cut off together hears nothing

Status: partly mended

**Found by** a tester.

**How it showed.** Two relays of eight, neither a gateway, lost the other six. With both edge and standby in that pair, a party heard nothing for the 17 s that were watched. Their other calls had a gap of 2.1 s.

**Cause.** The two hear each other, so `lost_siblings` (`relay/src/isolation.rs`) stays false, though both fail `/readyz`.

**Fix.** A relay that is no gateway, and hears none of its site's, tells its callers that it is isolated.

**What is left.** Callers go back to the pair while it is still cut off, and then hear nothing. This was long taken for a gap of 3 to 6 s, which was only the time until the case ended.

| seconds after the cut | what happens |
|---|---|
| 0.3 | the callers have moved to a sound relay |
| 0.9 | the pair elects a leader of its own |
| 2.6 | it stands in for the gateways, with trunks to the far site. So it is a gateway, and the fix above no longer applies |
| 4 | the callers take it as their standby |
| 10 to 13 | they go home to it. The other party still hears them, and they hear nothing |

The times of the callers are from `da657ad9`, and those of the pair from `6a4c57e6`, which does the same. Probably the far site still sends to the usual gateways, which can't reach the pair. That was not checked.
The simulated test ends after 8 s, before anyone goes home.

A mesh does not have the bug, since every relay has trunks to the far edges: the longest gap was 0.18 s. It remains on narrower links, and at sites of over 16 relays.

**Tests.** `a_caller_leaves_an_edge_and_a_standby_that_together_have_lost_the_gateways`. Among [the findings' cases](../../../tests/outside/findings/README.md): `relays/split_site.py split low both`, and with `narrow`, which is open.
