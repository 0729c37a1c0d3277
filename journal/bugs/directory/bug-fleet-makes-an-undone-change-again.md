# `meshline fleet` makes a change again that was undone in the directory

Status: mended

**Found by** a tester.

**How it showed.** `mbps=900` was set back to 100 and published. An unrelated `fleet` made it 900 again.

**Cause.** `Word::settle` never clears `was`.

**Fix.** `meshline fleet` names its unpublished changes by a hash, in `hosts.applied` and in the directory's record. A file with that name has been given them, so one that it lacks was undone on purpose, and is forgotten. Only a file without the name is given them again.

**Tests.** `a_change_that_is_undone_in_the_directory_is_not_made_again` (fleet). Among [the findings' cases](../../../tests/outside/findings/README.md): `fleet/amendments.py edit-undone`.
