# A WebRTC party with a good credential is refused for its first one's expiry

Status: open

**Found by** a tester.

**How it showed.** All four other candidates answered its checks with 403. The client was a stand-in for a browser.

**Cause.** A relay's `Pass` keeps the first credential's `expires` and `video_limit` (`of_webrtc` and `objection`, `relay/src/edge/client.rs`).

**Still to try.** This is untried. Renew the `Pass` when a session's claims change.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `operations/stock_clients.py fresh-socket` and `operations/stock_clients.py fresh-credential`.
