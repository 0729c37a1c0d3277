# Four procedures did not work as they were written

Status: mended

**How it showed.** The runbook and the guide to deployment were followed to the letter, under calls and with mail waiting. No call or message was lost. But:

1. A stolen relay that was a cell's proxy, as a fleet's first is by default, could not be removed. `meshline fleet` said to keep it, and the `publish` that followed succeeded with it still listed.
2. A relay that was given more lanes started with its old ones, and never became ready.
3. A cell could not be added to a fleet that existed.
4. By reading: a second rotation of the fleet secret would have overwritten the secret in use, and put the retired one back.

**Cause.** Each left out a step.

**Fix.** The documents have those steps, and were followed again. The refusal of `meshline fleet` points to them.

**Test.** `the_first_relay_can_be_removed_at_once_if_it_is_stolen`, in `cli/tests/fleet/confirming.rs`. The other three needed only words.
