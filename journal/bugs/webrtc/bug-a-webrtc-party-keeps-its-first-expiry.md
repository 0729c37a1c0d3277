# A WebRTC party with a good credential is refused for its first one's expiry

Status: mended

**Found by** a tester.

**How it showed.** All four other candidates answered its checks with 403. The client was a stand-in for a browser.

**Cause.** A relay's `Pass` keeps the first credential's `expires` and `video_limit` (`of_webrtc` and `objection`, `relay/src/edge/client.rs`).

**Fix.** The agent tells the relay when a party shows another credential, and the `Pass` takes its expiry, user and limit. One that is already denied is not renewed.

**Tests.** `a_waiting_webrtc_party_is_judged_by_the_credential_that_it_now_uses` (relay stories). Among [the findings' cases](../../../tests/outside/findings/README.md): `operations/stock_clients.py fresh-socket` and `fresh-credential`.
