# Firefox stayed with a dead edge for up to 2 s after any restart of ICE

Status: mended

**Found by** a tester.

**How it showed.** An edge that died just after a call's start, a new tab's, or an `online` event cost 1.0 to 1.8 s of audio.

**Cause.** A page gave each restart 2 s, even one that had succeeded. And half of all calls began with a needless one, for a route that came before the statistics had named the page's edge.

**Fix.** A restart is over once audio has come by a new pair. A page that does not know its edge yet does not restart for a route. One that gets no audio still gives a restart 2 s.

**Tests.** The last two in `clients/js/test/firefox.test.mjs`, and `pages/firefox-hold.mjs` among [the findings' cases](../../../tests/outside/findings/README.md).
