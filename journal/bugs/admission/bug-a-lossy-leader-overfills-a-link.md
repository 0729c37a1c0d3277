# A lossy site leader can overfill a link, and harm a call that it does not carry

Status: open

**How it showed.** In `lossy-steward.toml`, Melbourne's leader loses 45% of its packets for 3.8 s. The link from Port Moresby is overfilled for a moment, and a call on the other relay gets a gap of 217 ms. That breaks promise 4.
The world's own seed began to show it when [the fast path took more kinds of datagram](../../decisions/speed/a-budget-for-the-big-relay.md), which moves the timing of every world.

| seeds 1 to 200 | `161ee140` | with that change | both |
|---|---|---|---|
| promise 4 broken | 14 | 21 | 12 |

Nine seeds broke only with the change, and two only without it. Chance gives so uneven a split about once in fifteen times, so a small real effect is not ruled out.

**Cause.** Not traced. The fast path ends at the first lost datagram, as it did before. It now hands the session up to 2 s of clean samples at once, and not 1 s, but the verdict on loss gives no credit for those.

**Since.** Relays now act sooner on a lossy one (`4b50c5f2`). The world's own seed holds again, and 12 of the same 200 seeds break the promise, so the bug remains.

**Test.** `a_lossy_leader_does_not_blame_its_links` in `crates/testing/sim/tests/found` asserts the promise on that one seed. No pinned seed shows the bug now.
