# As a container's first process, `connect --state` ignored SIGTERM

Status: mended

**Found by** a tester.

**How it showed.** It ran on for as long as it was watched.

**Cause.** It relied on the signal's default action, which process 1 is not given.

**Fix.** There it handles the signal, and exits with 143.

**Tests.** Only `clients/reruns.py first-process`, among [the findings' cases](../../../tests/outside/findings/README.md).
