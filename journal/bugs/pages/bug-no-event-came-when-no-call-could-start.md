# A page and a phone got no event at all when the relays could start no call

Status: mended.

**Found by** a tester of pages, phones and rooms, in 0.3.0. [The report](../../experiments/rooms-and-phones-tried-from-outside.md) has the method.

**Promise.** "When capacity is short, new calls are refused" (P6), with "`refused`: … `unreachable`"; "The `code` is `unreachable` if no edge was reached in 4 s" (`clients/js/README.md`).

**Trigger.** The fleet has lost most of its voters, so that it "admits no new calls" (`docs/known-issues.md`). Four relays of six are dead (`silence.mjs no-lease`), or all were and four are back (`restarted`). Two parties join by messages.

**Seen.** In 90 s neither gets `refused`, `error`, `admitted` or `ending`. `meshline connect` on the same fleet gets `refused`, `unreachable`, `retry_after_ms: 5000`, after 4 s and 24 s. With `sendDescription`, the first case was also silent (for the 20 s that I watched), and the second gave `unreachable`. Each case showed in 2 runs of 2. With two relays dead, both are `admitted`.

**Cause,** in 0.3.0. In `no-lease`, the relays answer sockets and ICE's checks, and `page_status` has no refusal; the package has no limit of its own on that wait. In `restarted`, a relay accepts the WebSocket and then closes it (`verify` in `web/socket.rs`: `CloseCode::Again`). `Transport` calls `Reach.noteSocket` when a socket *opens*, so that counts as an edge reached, for good.

**Fix.** An edge counts as reached only once it has answered with a status. A relay without a lease tells a page whose call is not admitted to use another (`is_cut_off`).
If no edge has said otherwise for 4 s, the app gets an `error` with the `code` `unreachable`, and the call keeps trying.

**Set aside.** A refusal in the status, as the library concludes. A page takes one edge's refusal for the call's, and that edge may be the only one without a lease.

**Tests.** "a party is told once, within 5 s, if its edges answer and can start no call" in `clients/js/test/reach.test.mjs`. Among [the findings' cases](../../../tests/outside/findings/README.md): `apps/silence.mjs no-lease`, `apps/silence.mjs restarted`.
