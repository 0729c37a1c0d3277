# A drain logs a WebRTC call whose parties are both away for a moment

Status: mended

**Since then.** An edge that exits logs its legs as `interrupted`, which does not end a record. The case `stock/drained.py both` passes. [Records without keepers](../../decisions/operations/records-without-keepers.md) has the design. The rest of this entry is about `61ee3f41`.

**Found by** a tester.

**How it showed.** Both parties of a call were offline for 5 s, while their common edge drained. The call was logged then, as short and usable. It went on at a sibling, and was not logged again.

**Cause.** An edge that stops [reports the parties that have been silent for 3 s](bug-a-restart-lost-ended-webrtc-calls.md), since a stock client can't say that it hangs up.

**Fix.** None has been tried. The standby could report instead, after 20 s. The rule was kept, since without it every drain loses the records of all calls that ended in the 20 s before.

**Tests.** Expected to fail: `stock/drained.py`.
