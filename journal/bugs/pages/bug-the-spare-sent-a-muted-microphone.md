# The spare connection went on sending a microphone that was muted

Status: mended

**Found by** a tester.

**How it showed.** A tester muted with `replaceTrack(null)` while the spare of `failOverTurn` was in use. The other page went on playing that microphone.

**Cause.** The spare copied the tracks once, as it began to send.

**Fix.** It follows the first connection's tracks at each review, every 60 ms.

**Tests.** `clients/js/test/spare.test.mjs`.
