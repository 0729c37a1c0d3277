# A TURN call in Firefox does not outlive an outage of 30 s

Status: partly mended

**Found by** a tester, from the code.

**How it shows.** Both ends use `failOverTurn`, and are cut off for 40 s. Audio never returns.

**Cause.** There are two. If the app's signalling still works, ICE is restarted and gathers no candidate. Firefox then stays `connected`, so no other restart followed.
If the signalling is cut too, ICE reaches `failed` after about 30 s, and Firefox [sends nothing more on that connection](bug-firefox-was-unheard-after-an-outage.md).

**Fix.** A silent connection that has gathered no candidate now counts as broken.

**Not covered.** The second. No restart can finish without signalling, and the connection is the app's, so `failOverTurn` can't replace it. The app must, when its ICE has `failed`. An option like `newConnection` was not tried.

**Tried.** After the outage, a new track, a hold and its end, and another ICE restart each left the sender dead. A new transceiver on the same connection is heard, so that is enough for an app.
`failOverTurn` adds none itself: the app's mute and hold would not govern it.
Switching the sender's encodings off and on by `setParameters`, once ICE was back, did not help either. Nor did the option `play`. Each had one run.

**Tests.** "a TURN call restarts again…" in `clients/js/test/firefox.test.mjs`, and `pages/turn-offline.mjs` among [the findings' cases](../../../tests/outside/findings/README.md), where `one` is expected to fail.
