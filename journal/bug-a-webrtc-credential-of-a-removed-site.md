# A WebRTC credential whose home site was removed starts no call

Status: open

**Found by** a tester.

**How it showed.** A site of one relay was removed. A party with a good credential that it had yet to use got no answer from the three relays that were left.

**Cause.** `of_webrtc` (`relay/src/edge/client.rs`) makes a party whose home is not listed a stray. Its credential names no edges, and the site's `neighbours` go with the site.

**Still to try.** This is untried. Keep a removed site in the directory, without relays and with its `neighbours`, until its tokens are void.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `procedures/webrtc_of_a_removed_site.py unused`.
