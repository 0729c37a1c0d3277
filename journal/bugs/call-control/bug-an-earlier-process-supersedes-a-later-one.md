# A process that joined while its cell was down supersedes a later one

Status: mended, but for wrong clocks when no relay has seen both

[Only a fresh start takes over](../../decisions/call-control/only-a-fresh-start-takes-over.md) now. That left two processes that both stay awake.

**Found by** a tester.

**How it showed.** A party joined without state while its cell did not answer, sent a message, and was suspended. The cell returned, and the party joined elsewhere and sent another. When the first woke, the later process ended as `superseded`, and the first message came after the second. Nothing was lost.

**Cause.** The cell orders a party's processes by their first records, and the earlier wrote its own last.

**Fix.** Each record says when its writer started, by its wall clock. An incarnation without a record yields to one that started between its own start and its own present.
A start in the future is ignored, so a fast clock keeps nobody out. Two processes on one host are always in order, unless its clock is stepped between them.

**The second fix.** [A relay that both have reached](../../decisions/call-control/relays-order-a-partys-runs.md) now gives their order, and no wall clock is used.

**What is left,** if there is no such relay. If two hosts' clocks are wrong by more than the time between the starts, the store's order decides as before. A clock that is ahead by just the time between two starts can make the later one end as `superseded`, with nothing acknowledged.

**What failed.** [An attempt to order them by the other party's word](bug-two-incarnations-fight-over-the-media.md) ended the live one, and was undone.
To record each writer's age in place of a date needs the time of the write. A reader that had no answer during the outage can't bound that, so it would take a clock in the store, which a restore or a change of leader can step too.
To yield to any unknown record after a long wait would end every process that restarts without state during an outage.
To go by the store's order alone would give the call to whichever process retries first, so the earlier would win half of these races even with right clocks. The clocks only decide which of two unrecorded runs yields. All that is acknowledged is in the store's order.

**Tests.** `one_that_stays_awake_through_an_outage_…` and `a_predecessors_fast_clock_…` in the caller's `takeovers.rs`, with the two tests of wrong clocks and the expected failure between them, and `endings/earlier_wins.py`.

**Closed** as a true limit: [two runs with no witness](../../decisions/testing/twelve-limits.md#two-runs-with-no-witness).
