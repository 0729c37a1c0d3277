# A party that resumed to a backlog was told `lost`

Status: mended

**Found by** a tester.

**How it showed.** The other had hung up and gone. After 60 s of reading its messages the receiver ended `lost`, once with three of fourteen unread.

**Cause.** The wait for a silent party ran on though its record had a goodbye, and a lost call waited only 5 s for its own app.

**Fix.** When that wait runs out, a recorded goodbye ends the call as a hang-up, and the rest is collected. A lost call waits its whole `linger` for an app that has a message in hand.

**Tests.** `a_backlog_of_over_a_minute_…` (the caller's stories), and `goodbyes/backlog_is_lost.py` among [the findings' cases](../../../tests/outside/findings/README.md).
