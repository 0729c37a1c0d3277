# A TURN call between Chromium and Firefox can stay silent after a failover

Status: open

**Found by** a tester, in real browsers.

**How it showed.** Both pages used `failOverTurn` and the W3C's perfect negotiation, with audio only. Chromium called, and Firefox was polite. When Chromium's server was killed, the call was silent both ways for all the 25 s that were watched, in three runs of four. Both connections stayed `stable` and `connected`. It held in one run with video, and in one with Chromium polite.

**Cause.** Not traced, and the case's own app is not ruled out: it ignores errors of `addIceCandidate`. Both pages restart ICE at once, and Firefox rolls its offer back. `failOverTurn` then tries no more, since it restarts once for each silence while ICE is `connected`.

**No fix was tried.** To restart again would also move calls whose other party has only muted.

**Test.** The case `pages/turn-glare.mjs chromium-firefox-callee-near`, which is a race.
