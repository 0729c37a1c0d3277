# A denial was blamed on its user's last mile

Status: mended

**Found by** a tester.

**How it showed.** A flawless call that `deny --user` ended was recorded as unusable, by the fault of that user's last mile.

**Cause.** The edge reported the leg as `vanished`, so the silence until the other party ended counted as a gap.

**Fix.** It reports `left`, which keepers of earlier versions know too. That alone moved the blame to the other party, which counts the silence until it gives up. So the record leaves out a party's final silence if the sender had left, and its edge had that silence too. A shorter gap on its last mile then shows only as loss.

**Tests.** `a_denial_is_not_blamed_on_its_users_last_mile`; the cases `ops.py denied-record`.
