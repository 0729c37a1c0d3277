# A proxy's wrong clock misdated the last use of a `memory_s`

Status: mended

**Found by** a tester.

**How it showed.** After `memory_s` was raised, new calls were told of a loss if a proxy had once started with its clock ahead. If one had been behind, [an expired ledger went unnoticed](bug-raising-the-memory-hid-a-loss.md).

**Cause.** The key `e memory` held the clock of whichever proxy wrote last.

**Fix.** It holds the latest `since` of the tokens, which is what it is compared with, and never goes back. The clock stands in only for a put that has no usable `since`.

**Tests.** `the_cell_keeps_the_start_of_the_latest_call_under_a_memory_…`, and the cases of `restores/memory_clocks.py`.
