# `failOverTurn` can't leave a failed server once its credential has expired

Status: open

**Found by** a tester.

**How it shows.** A TURN call outlasted its credential, and its server was then paused for 4 s. The call was silent for as long.

**Cause.** A move needs a new allocation, which the next server refuses to an expired name. Nothing told apps to renew `iceServers`.

**What was done.** The manual and the function's comment now do. With `setConfiguration` before the expiry, the same pause cost 725 ms in Chromium and 960 ms in Firefox, in one run each. The renewal itself caused no gap.

**Tried.** Making the second allocation while the credential is valid, as the option `play` does. Audio came back, in the one run. That can't be the default, since the app must play the spare's tracks.

**Why there is no fix.** The package can't mint a credential. A browser's request has only the name, so a server that took an expired one for a move would take it for a new call too.

A call by `join` [has its login renewed](bug-a-turn-call-was-silent-after-a-late-reload.md) over its socket, which proves that it is in an admitted call. `failOverTurn` has no socket and no token.

**Test.** Expected to fail: `pages/turn-offline.mjs expired` among [the findings' cases](../../../tests/outside/findings/README.md).
