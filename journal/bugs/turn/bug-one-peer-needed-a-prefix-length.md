# `allow_peers` refuses an address without a prefix length

Status: open.

**Found by** a tester of a coturn app's move, by the manual, in 0.3.0. [The report](../../experiments/moving-a-coturn-app-by-the-manual.md) has the method.

**Trigger.** `allow_peers = ["10.0.0.1"]`, as in coturn.

**Seen.** "invalid IP address syntax". It wants `/32`.

**Tests.** Among [the findings' cases](../../../tests/outside/findings/README.md): `by-hand/words.py one-peer`.
