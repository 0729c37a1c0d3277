# With `failOverTurn`, a short mute costs a call its video on a busy link

Status: open

**Found by** a tester.

**How it showed.** The link had room for this call's video, and not for a second. After a mute by `replaceTrack(null)`, no frame was decoded for 17 s. One later run held.

**Cause.** `failOverTurn` (`clients/js/src/turn.js`) takes the silence for a dead server, and restarts ICE. The new pair is a new overlay call, whose video is refused, since the old pair keeps its reservation for `MEMORY`.

**Still to try.** This is untried. Don't move while the pair's checks are answered. In the server, release a pair's idle video reservation when another pair of the same two users asks.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `pages/turn-pages.mjs mute-costs-video`.
