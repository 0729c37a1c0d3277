# With `failOverTurn`, a short mute costs a call its video on a busy link

Status: partly mended

**Found by** a tester.

**How it showed.** The link had room for this call's video, and not for a second. After a mute by `replaceTrack(null)`, no frame was decoded for 17 s. One later run held.

**Cause.** `failOverTurn` (`clients/js/src/turn.js`) takes the silence for a dead server, and restarts ICE. The new pair is a new overlay call, whose video is refused, since the old pair keeps its reservation for `MEMORY`.

**Fix.** It moves only once nothing at all has come through the server for 350 ms. In a call with video, RTCP or video goes on through a mute.

**Cost.** A move from a dead server begins 80 ms later. The spare is used as soon as before.

**What is left.** The case held once after that fix. On later code it showed in two runs of two, with no video for 15 to 17 s. That was not traced.

**Tests.** `a server that still passes RTCP is not taken for dead when the other party mutes` (`clients/js/test/spare.test.mjs`). Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `pages/turn-pages.mjs mute-costs-video`.
