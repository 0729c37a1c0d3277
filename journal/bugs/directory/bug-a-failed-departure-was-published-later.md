# A departure that failed was published later

Status: mended, but for one that fails after the votes

**Found by** a tester. `cc437d93` has it too.

**How it showed.** An ephemeral relay's `leave` failed in a cut. It joined again, and was ready. An unrelated `publish` then removed it.

**Cause.** The registrar wrote a whole unconfirmed batch into the operator's file, where the removal passed for an edit.

**Fix** (`fleet/joining`). Only joins wait in that file. A departure that was never sent fails, and changes no file. That was already so for dead relays, so the switch between the two is gone.

**What is left.** One that fails after the votes may have reached a relay, so it stays in the file, as an unconfirmed denial does, and the next `publish` completes it.
A tester showed that. In the one run in which the relay had joined again meanwhile, that `publish` was refused.

**Test.** `a_departure_that_fails_leaves_nothing_to_be_published_later` (fleet). Tests of the limit: `a_departure_that_fails_after_the_votes_is_completed_by_the_next_publish`.

**Closed** as a true limit: [commands](../../decisions/testing/twelve-limits.md#commands).
