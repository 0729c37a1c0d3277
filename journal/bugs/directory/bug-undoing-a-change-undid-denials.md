# Undoing a change undid every later denial

Status: mended

**Found by** a tester.

**How it showed.** A tester changed a capacity, denied a user, and put the old contents back by the runbook. `publish` said nothing, and the user was admitted.

**Cause.** The runbook's step keeps the file's head, which was the only guard.

**Fix.** `publish` keeps the fleet's denials, puts them back in the file, and says so. It also prints each change that it makes.

**Since 0.2.0.** Old contents that list a removed relay or issuer [are refused](bug-publish-listed-a-removed-key-again.md).

**Tests.** In `cli/tests/fleet/procedures.rs`: `undoing_a_change_undoes_no_denial_and_says_what_it_does`.
