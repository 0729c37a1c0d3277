# A TURN call between Chromium and Firefox can stay silent after a failover

Status: partly mended

**Found by** a tester, in real browsers.

**How it showed.** Both pages used `failOverTurn` and the W3C's perfect negotiation, with audio only. Chromium called, and Firefox was polite. When Chromium's server was killed, the call was silent both ways for all the 25 s that were watched, in three runs of four. Both connections stayed `stable` and `connected`. It held in one run with video, and in one with Chromium polite.

**Cause.** Both pages restart ICE at once, and Firefox rolls its offer back. A trace showed that Chromium's new port then gets an answer from Firefox's old candidate, and that Chromium checks none of the new ones.
Firefox's new pairs succeed, and none is ever nominated. `failOverTurn` tried no more, since it restarts once for each silence while ICE is `connected`.

**Fix.** A silent connection that has pairs and no selected one counts as broken, and is restarted again after 3 s. A mute does not look like that. In two runs the gaps were 3.9 to 4.0 s where the fault showed, and 0.8 to 1.0 s where it did not.

**Tried.** Dropping the candidates of the offer that was rolled back, which Chromium accepts. The fault still showed in three runs of three.

**What is left.** That gap of 4 s, which breaks the promise of 1 s.

**Tests.** "a TURN call restarts again…" in `clients/js/test/firefox.test.mjs`, and the case `pages/turn-glare.mjs chromium-firefox-callee-near`, which is a race.
