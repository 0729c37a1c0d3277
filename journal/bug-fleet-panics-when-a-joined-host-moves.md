# `meshline fleet` panics when a joined host moves to an older site

Status: open

**Found by** a tester.

**How it showed.** It exited with 101 at each run.

**Cause.** `Merge::run` does not put a new relay in `lined`, so the old line finds the new relay by its key. That is removed, and then furnished.

**Still to try.** This is untried. Resolve the lines that have gone against `before`.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `fleet/amendments.py site-move`.
