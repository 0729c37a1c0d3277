# A WebRTC credential whose home site was removed starts no call

Status: mended

**Found by** a tester.

**How it showed.** A site of one relay was removed. A party with a good credential that it had yet to use got no answer from the three relays that were left.

**Cause.** `of_webrtc` (`relay/src/edge/client.rs`) makes a party whose home is not listed a stray. Its credential names no edges, and the site's `neighbours` go with the site.

**Fix** (`Directory::ice_candidates`). Any site may have been a neighbour of a home that is no longer listed. So the candidates of such a party are the call's first two relays at every site, and they elect its edge as usual.

**Cost.** Its call can begin a second later, and its candidates' search goes to every site, as best effort.

**Tests.** `a_credential_whose_home_has_been_removed_starts_a_call_that_outlives_its_edge` (relay stories). Among [the findings' cases](../../../tests/outside/findings/README.md): `procedures/webrtc_of_a_removed_site.py unused`.
