# `resumed.received` can be one too low

Status: open

**Found by** a tester.

**How it showed.** The app read `control 2`, `resumed` with `received` 1, and `control 3`.

**Cause.** `resumed` is made after 1 s of `wait_for_watcher`, but `deliver_once` decides again later.

**Still to try.** This is untried. If the output is the same, wait for it to drain first. Otherwise print again whatever `resumed` did not count.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `clients/readers.py resumed-received`.
