# A page was slow to find a way in that had opened

Status: mended

**Found by** [a tester](../../experiments/floating-addresses-and-join-as-a-user.md#the-promises).

**How it showed.** A page with its own signalling had no way to any edge for 45 s. Once it had one, it took 23 s more to connect. With Meshline's messages it took 2 s.

**Cause.** Only such a page has its descriptions while it has no way in, so only its ICE runs meanwhile. The package restarted ICE when the connection's state was `disconnected` or `failed`, and otherwise counted on it to go on checking.
But libwebrtc gives a pair up after 15 s, and by the standard it is not `failed` while it still gathers from TURN servers that do not answer. That explanation is by reading. All three calls below were admitted about 70 s after their own start.

**Fix.** ICE that has been `new` or `checking` for 12 s is restarted (`clients/js/src/failover.js`). The 6 s that a restart with TURN is otherwise given could be too few for TLS behind a satellite.

| in Chromium, after 45 s with no way in; one run each | before | after |
|---|---|---|
| a page calls a phone; a phone a page; a page a page | 22.0; 21.9; 24.0 s | 0.7; 0.8; 0.7 s |

**Test.** "a party that has no way in begins its checks anew…" in `reach.test.mjs`.
