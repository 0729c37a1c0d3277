# A denial just after a hang-up was told to neither party

Status: mended

**Found by** a tester.

**How it showed.** A party wrote 128 kB, hung up and was denied. Both stayed for a minute, and the other ended `lost`.

**Cause.** The recorded goodbye followed fragments that edges no longer passed, and only one with a denial is heeded without them.

**Fix.** If messages are unacknowledged, the denial is written into that goodbye, and the party ends as `refused`.

**Tests.** `a_denial_just_after_a_hang_up_…` (the caller's stories), and `goodbyes/hang_up_then_denied.py` among [the findings' cases](../../../tests/outside/findings/README.md).
