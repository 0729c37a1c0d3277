# `meshline fleet` makes a change again that was undone in the directory

Status: open

**Found by** a tester.

**How it showed.** `mbps=900` was set back to 100 and published. An unrelated `fleet` made it 900 again.

**Cause.** `Word::settle` never clears `was`.

**Still to try.** This is untried. Clear it once a later directory has been published from that draft.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `fleet/amendments.py edit-undone`.
