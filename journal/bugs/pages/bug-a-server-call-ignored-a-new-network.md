# `joinServer` ignored `online`

Status: mended

**Found by** a tester.

**How it showed.** With a server that sent no audio, a change of network cost 8 s.

**Cause.** `join` and `joinServer` each had a copy of the wiring, and only one listened for the event.

**Fix.** They share `clients/js/src/transport.js`.

**Tests.** "a page restarts ICE on `online`" in `clients/js/test/transport.test.mjs`, and `pages/join-server.mjs online` among [the findings' cases](../../../tests/outside/findings/README.md).
