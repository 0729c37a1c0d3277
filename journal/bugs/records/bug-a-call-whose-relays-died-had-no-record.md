# A call whose relays died had no record, or one that said usable

Status: mended

**Found by** reading [the design's limits](../../decisions/operations/records-without-keepers.md#what-is-left).

**How it showed.** If both TURN servers died, `trace` said that there had been no such call. If only one party's stretch was left, and that party had heard well, the whole call was usable.

**Cause.** Nothing was written until a stretch ended, and a missing direction counted as a good one.

**Fix.** An edge logs each admission. A call that lacks a party's stretches has the blame `unknown`, unless the other's show harm.

**Cost.** A line of about 130 bytes for each party. `trace --log` now lists a call that goes on, as incomplete. At first `trace --user` did too, which broke a test that waits for a call's record, as an app might. It now asks the relays, and leaves such a call out.

**Test.** `a_call_whose_relays_logged_no_stretch_has_a_record_that_says_unknown`.
