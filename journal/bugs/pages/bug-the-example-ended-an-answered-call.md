# The calling example ended an answered call after a short outage of its backend

Status: mended.

**Found by** a tester of the fixes to rooms and the calling example. [The report](../../experiments/the-fixes-to-rooms-tried-from-outside.md) has the method.

**Promise.** An answered call needs no backend, and a device leaves it only after a minute's absence (`examples/calling`).

**Trigger.** One tab can't reach the backend for 7 s, though it reaches the relays. Either it is the caller's, and the callee answers meanwhile, or its user opens the app in another tab meanwhile.

**Seen.** The call is connected, and then both screens say "Call ended". Each showed in 2 runs of 2. The example of 0.3.0 keeps both calls, so this is a regression.

**Cause.** `awaitReturn` in `backend.mjs` chooses its time when the stream closes, and then hangs up whatever the state has become. It also takes any closed stream for a closed tab, and `REPLACED_MS` is shorter than a browser's wait to reconnect.

**Fix.** The page sends a beacon at `pagehide`. Only a device that has sent one loses an answered call in under a minute. A caller who has only lost its stream is cancelled after 5 s only if the call still rings.

**Tests.** "a call that is answered as its caller…" and "a user who…" in `clients/js/test/calling-backend.test.mjs`. Among [the findings' cases](../../../tests/outside/findings/README.md): `collecting/example.mjs ringing`, `collecting/example.mjs second-tab`.
