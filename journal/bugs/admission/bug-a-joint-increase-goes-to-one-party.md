# A joint increase goes to one party only

Status: mended

**Found by** a tester.

**How it showed.** In an empty fleet A had 300 kbit/s and asked jointly for 800, and B had 1,000 and asked for 2,000. Only A got it. So it was in 10 calls of 24 where A asked 5.6 to 5.95 s after B.

**Cause.** `seek_increase` (`relay/src/edge/rate.rs`) takes `self.rates.far >= video` for the other's consent, and asks alone. And B's edge gives up by its own timer while A's is granting both, after which `end_increase` ignores the reply.

**Fix.** A joint increase that is granted alone, because the other party has as much, stays in the leg state for 6 s. That party's joint increase then need not wait.
When B's time is up its edge only withdraws the offer. It refuses once A's edge has acknowledged that, and A's edge gives up a request whose offer is gone.

**Cost.** B's refusal comes a round trip later, and 6 s later if A's edge does not answer.

**Tests.** `a_joint_increase_that_needed_no_partner_is_one_for_the_other_party` and the one after it in `rates.rs` (relay), and `relays/increases.py uneven` and `late`.
