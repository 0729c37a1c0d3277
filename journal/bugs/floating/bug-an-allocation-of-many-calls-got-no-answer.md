# An allocation with about 30 calls gets no answer to its requests

Status: open.

**Found by** a tester of floating addresses and TURN's calls on the overlay, in 0.3.0. [The report](../../experiments/floating-addresses-tried-from-outside.md) has the method.

**Promise.** `rules.calls_per_user` is 128, and "beyond them, a call is refused" (configuration.md). These are within it, and get no answer.

**Seen.** `many_peers.py mesh`: from the 29th call with ICE, ChannelBind went unanswered through seven tries in 16 s, in 4 runs of 4. In one of them so did 6 of 8 Refresh requests.

**Cause.** `write_records` charges the server's own writes, such as each call's new ticket, to the client, and each copies the whole record. `may_change` then drops the client's requests.

**Proposed fix.** Charge only the writes that a request causes.

**Tests.** Among [the findings' cases](../../../tests/outside/findings/README.md): `floating/many_peers.py mesh`.
