# A page whose DTLS handshake failed had no audio for the rest of its call

Status: partly mended. The page recovers; why the handshake failed is not known

**How it showed.** An edge had been killed and another paused, and then both pages were reloaded. In about one run of sixty, on a busy machine, both
Chromiums reported DTLS as failed, with ICE connected. Messages went on, and audio never returned.

**Cause.** The page's only remedy was to restart ICE, which does not revive DTLS. What ended the handshake was not traced: 259 aimed trials did not show it again.
A packet of an earlier handshake may have come late, since edges gave DTLS no expiry. They now drop it after 1 s (`a_handshake_that_waited_through_a_pause_is_not_passed_on`).

**Fix.** If DTLS fails, or takes 6 s with ICE connected and the other page in reach, the page asks the app for a new connection. The other page then does as after a reload.

**Cost.** Such a call has no audio for up to 6 s more. An app that gives no `newConnection` only gets an error. A browser without `clients/js` has no remedy.

**Test.** "a DTLS handshake that fails is made again…" in `clients/js/test/calls.test.mjs`, which puts a fatal alert in the place of a handshake's packet.
No test shows the failure itself, which we could not reproduce.
