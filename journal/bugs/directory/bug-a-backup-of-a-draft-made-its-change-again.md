# A backup of a draft made its change again

Status: mended

**Found by** a tester.

**How it showed.** The folder was backed up between `fleet` and `publish`, and restored after that change had been set back. `meshline fleet` made it again.

**Cause.** Nothing in the fetched directory showed that it had been published.

**Fix.** The record [names](bug-fleet-makes-an-undone-change-again.md) the last sixteen sets of changes. One that is older than those is still made again, and printed.

**Tests.** `a_backup_of_a_draft_does_not_make_its_change_again_once_that_has_been_set_back` (fleet). Among [the findings' cases](../../../tests/outside/findings/README.md): `fleet/two_operators.py backup-before-publish`.
