# With `failOverTurn`, a short mute costs a call its video on a busy link

Status: mended

**Found by** a tester.

**How it showed.** The link had room for this call's video, and not for a second. After a mute by `replaceTrack(null)`, no frame was decoded for 17 s. One later run held.

**Cause.** `failOverTurn` (`clients/js/src/turn.js`) takes the silence for a dead server, and restarts ICE. The new pair is a new overlay call, whose video is refused, since the old pair keeps its reservation for `MEMORY`.

**Fix.** It moves only once nothing at all has come through the server for 350 ms. In a call with video, RTCP or video goes on through a mute.

**Cost.** A move from a dead server begins 80 ms later. The spare is used as soon as before.

**It seemed to come back,** on busy machines. We traced that: no page restarted ICE, and the server had refused the video eight times before the mute. The 16 pairs that ICE tried held 45% of that link of 3.5 Mbit/s for their audio,
so the video fitted only if it came before the last of them. The browser then fell to 30 kbit/s, which passes as audio, and each time that it sped up it was refused again. The case took that trickle for an admitted call.
It now has a link of 5.5 Mbit/s, which holds all those pairs and one video, and does not run if anything was refused before the mute. It also fails on any restart of ICE, since on that link a restart did not stop the video.

**Tests.** `a server that still passes RTCP is not taken for dead when the other party mutes` (`clients/js/test/spare.test.mjs`). Among [the findings' cases](../../../tests/outside/findings/README.md): `pages/turn-pages.mjs mute-costs-video`.
