# A removal that was never published can't be taken back

Status: open

**Found by** a tester.

**How it showed.** Its line was taken out, `fleet` was run, and the line was put back. It was refused as removed.

**Cause.** Not traced. Probably `fleet` records the key as removed in the draft, and the next run goes by that.

**Still to try.** This is untried. Count a key as removed only once that has been published.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `fleet/amendments.py undo-draft`.
