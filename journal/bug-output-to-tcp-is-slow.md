# `connect` is slow and busy when it prints to TCP

Status: open

**Found by** a tester.

**How it showed.** 200 echoes took 18 to 31 s, where they had taken 1.5 s. While one line waited, `connect` used 41% of a core on a busy machine, and 5% in later runs.

**Cause.** `waits_on_this_host` (`connect/src/output.rs`) reads all of `/proc/net/tcp` and `tcp6` at each look.

**Still to try.** This is untried. Make one exact `sock_diag` query, which would also match addresses.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `clients/readers.py tcp-pace`.
