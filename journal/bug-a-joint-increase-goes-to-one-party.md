# A joint increase goes to one party only

Status: open

**Found by** a tester.

**How it showed.** In an empty fleet A had 300 kbit/s and asked jointly for 800, and B had 1,000 and asked for 2,000. Only A got it. So it was in 10 calls of 24 where A asked 5.6 to 5.95 s after B.

**Cause.** `seek_increase` (`relay/src/edge/rate.rs`) takes `self.rates.far >= video` for the other's consent, and asks alone. And B's edge gives up by its own timer while A's is granting both, after which `end_increase` ignores the reply.

**Still to try.** This is untried. Let a granted joint request count as a partner for 6 s. Let A's edge alone decide: B's waits `PATIENCE` longer than its offer is good.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `relays/increases.py uneven` and `relays/increases.py late`.
