# `allow_peers` refuses an address without a prefix length

Status: mended.

**Found by** a tester of a coturn app's move, by the manual, in 0.3.0. [The report](../../experiments/moving-a-coturn-app-by-the-manual.md) has the method.

**Trigger.** `allow_peers = ["10.0.0.1"]`, as in coturn.

**Seen.** "invalid IP address syntax". It wants `/32`.

**Fix.** An address without a prefix length is one host, in `allow_peers` and `deny_peers`. Anything else gets an error with an example.

**Tests.** `a_peer_is_a_network_or_one_address`. Among [the findings' cases](../../../tests/outside/findings/README.md): `by-hand/words.py one-peer`.
