# After the spare, the app was told to play a track that has no media

Status: mended

**Found by** a tester.

**How it showed.** Two apps with `failOverTurn` and `play` added their microphones by `addTransceiver`. One TURN server died. The spare covered the gap, and then the call was silent both ways for good.

**Cause.** Back on the first connection, `play` was given its first receiver of each kind. That was the one of the page's own transceiver, which only sends. A second track of a kind was left out too.

**Fix.** It is given the tracks of all transceivers that receive, with audio first. The spare itself still carries one of each kind.

**Cost.** None.

**Tests.** "after the spare, the app plays…" in `clients/js/test/spare.test.mjs`, and `pages/dead-track.mjs` among [the findings' cases](../../../tests/outside/findings/README.md).
