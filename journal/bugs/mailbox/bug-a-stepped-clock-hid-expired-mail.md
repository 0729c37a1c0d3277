# An edge whose clock was stepped right hid that mail had expired

Status: mended

**Found by** a tester.

**How it showed.** A tester's edges started an hour behind, and were stepped right. A receiver joined after the sender's ledger had gone, and ended `settled` with no mail.

**Cause.** The edge told the store how late it was by a reading that ignores a step forward for a day. That is the safe side for ending a call, and the unsafe side here.

**Fix.** It uses the clock as it is.

**Cost.** While an edge's clock is wrongly ahead by over `memory_s`, its calls are told that mail may be lost.

**Test.** `the_store_is_told_how_late_it_is_by_a_clock_that_was_stepped_forward` (relay).
