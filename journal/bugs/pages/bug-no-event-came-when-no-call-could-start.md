# A page and a phone get no event at all when the relays can start no call

Status: open.

**Found by** a tester of pages, phones and rooms, in 0.3.0. [The report](../../experiments/rooms-and-phones-tried-from-outside.md) has the method.

**Promise.** "When capacity is short, new calls are refused" (P6), with "`refused`: … `unreachable`"; "The `code` is `unreachable` if no edge was reached in 4 s" (`clients/js/README.md`).

**Trigger.** The fleet has lost most of its voters, so that it "admits no new calls" (`docs/known-issues.md`). Four relays of six are dead (`silence.mjs no-lease`), or all were and four are back (`restarted`). Two parties join by messages.

**Seen.** In 90 s neither gets `refused`, `error`, `admitted` or `ending`. `meshline connect` on the same fleet gets `refused`, `unreachable`, `retry_after_ms: 5000`, after 4 s and 24 s. With `sendDescription`, the first case was also silent (for the 20 s that I watched), and the second gave `unreachable`. Each case showed in 2 runs of 2. With two relays dead, both are `admitted`.

**Cause.** In `no-lease`, the relays answer sockets and ICE's checks, and `page_status` has no refusal; the package has no limit of its own on that wait. In `restarted`, a relay accepts the WebSocket and then closes it (`verify` in `web/socket.rs`: `CloseCode::Again`). `Transport` calls `Reach.noteSocket` when a socket *opens*, so that counts as an edge reached, for good.

**Proposed fix.** Count a socket only once it has answered. A relay without a lease should tell a page `unreachable` in its status, as the library concludes. A relay that is full or stopping closes sockets in the same way (`Unwelcome::Busy`).

**Tests.** Among [the findings' cases](../../../tests/outside/findings/README.md): `apps/silence.mjs no-lease`, `apps/silence.mjs restarted`.
