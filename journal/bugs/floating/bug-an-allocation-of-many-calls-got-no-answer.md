# An allocation with about 30 calls gets no answer to its requests

Status: mended.

**Found by** a tester of floating addresses and TURN's calls on the overlay, in 0.3.0. [The report](../../experiments/floating-addresses-tried-from-outside.md) has the method.

**Promise.** `rules.calls_per_user` is 128, and "beyond them, a call is refused" (configuration.md). These are within it, and get no answer.

**Seen.** `many_peers.py mesh`: from the 29th call with ICE, ChannelBind went unanswered through seven tries in 16 s, in 4 runs of 4. In one of them so did 6 of 8 Refresh requests.

**Cause.** `write_records` charges the server's own writes, such as each call's new ticket, to the client, and each copies the whole record. `may_change` then drops the client's requests.

**The tester proposed:** Charge only the writes that a request causes.

**Fix.** Only the writes that a request causes are charged. That alone would still drop a mesh's renewals, since each copies a record of some 10 kB. So no request is dropped for its record any more:
beyond the rate, the answers wait together for one write (`Unrecorded`). With the largest record that takes under a second.

**Tests.** `an_allocation_with_thirty_calls_has_all_its_requests_answered`. Among [the findings' cases](../../../tests/outside/findings/README.md): `floating/many_peers.py mesh`.
