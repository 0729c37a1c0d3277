# A party that moved to a device whose clock was behind was not heard for 8 s

Status: mended

**Found by** a tester.

**How it showed.** A tester joined again from a browser whose clock was 2 s behind. The other page dropped 400 packets as late.

**Cause.** The least delay, which includes the difference of the clocks, was kept for the whole call.

**Fix.** It is kept for each source (SSRC).

**Tests.** "a party that joins again with another clock…" in `clients/js/test/age.test.mjs`.
