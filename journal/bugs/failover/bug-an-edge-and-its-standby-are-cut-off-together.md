# A caller whose edge and standby are cut off together hears nothing

Status: partly mended

**Found by** a tester.

**How it showed.** Two relays of eight, neither a gateway, lost the other six. With both edge and standby in that pair, a party heard nothing for the 17 s that were watched. Their other calls had a gap of 2.1 s.

**Cause.** The two hear each other, so `lost_siblings` (`relay/src/isolation.rs`) stays false, though both fail `/readyz`.

**Fix.** A relay that is no gateway, and hears none of its site's, tells its callers that it is isolated.

**What is left.** On real processes such a party still hears nothing for 3 to 6 s, also with 0.2.0. The case allows 5 s, and [failed in three runs of three](../../experiments/the-whole-suites-after-0-2-0.md). That has not been traced.

**Tests.** `a_caller_leaves_an_edge_and_a_standby_that_together_have_lost_the_gateways`. Among [the findings' cases](../../../tests/outside/findings/README.md): `relays/split_site.py split low both`.
