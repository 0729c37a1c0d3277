# Without its issuer, a call that was lost could not come back

Status: mended

**Found by** a tester.

**How it showed.** A call's issuer was removed. B died, and A ended as `lost`. Both were run again with their state. B was admitted, and A was not, and was told nothing.

**Cause.** A caller that gives up releases its reservation with the same `hung_up` as one that says goodbye. [The edges remembered](bug-a-voucher-outlives-a-hang-up.md) either as the call's end.

**Fix.** `Attach` says whether there was a goodbye, and only that is announced. Only a caller with a voucher adds the field, so the signals of other calls are as before.

**What is left.** A call that hangs up with an earlier library, or before its voucher has come, can be revived for five minutes, as it could before. A party that is revived from a copy of its state after a real hang-up is refused, and [told so after a minute](../admission/bug-a-stale-ticket-started-a-call.md).

**Tests.** `a_call_that_was_lost_comes_back_without_its_issuer` (relay), and `relays/lost_is_no_hang_up.py` among [the findings' cases](../../../tests/outside/findings/README.md).
