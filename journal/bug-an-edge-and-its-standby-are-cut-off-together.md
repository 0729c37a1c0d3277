# A caller whose edge and standby are cut off together hears nothing

Status: open

**Found by** a tester.

**How it showed.** Two relays of eight, neither a gateway, lost the other six. With both edge and standby in that pair, a party heard nothing for the 17 s that were watched. Their other calls had a gap of 2.1 s.

**Cause.** Not traced. The two hear each other, so `lost_siblings` (`relay/src/isolation.rs`) stays false, though both fail `/readyz`.

**Still to try.** This is untried. Count a part of a site that hears no gateway as isolated.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `relays/split_site.py split low both`.
