# In one full world, a call that begins as an edge dies is slowed by the failover

Status: open

**How it showed.** The fixes for partial failures shifted the timing of the pinned world `far-apart`, whose links are full. A call is now admitted 35 ms before a relay on its path crashes.
The judge does not count it as hit. While other calls fail over, 5 of its 250 packets of video take 300 ms, which breaks promise 4.

**Cause.** It is older than those fixes: the code before them all fails in the same way on seed 3. It failed on 1 of 9 seeds then, on none of 13 just before the fixes, and on 2 of 13 after.
Each time, the slow packets are of the first frames of a call that is under 100 ms old, sent within 50 ms of the crash by way of the site that has it. Either they went to the dead relay and were replayed,
or they waited behind the other calls' replays, which fill a link for 100 ms. If it is the first, the call was hit, and the judge is wrong: it excuses such a call when it blames relays, but not when it blames a queue.

**Tried.** No fix. The changes that exposed it mend calls that were silent for good, which is worse. The world's share of admitted calls, and promise 1, are still checked.

**Seed 1 holds only narrowly.** Its call 248 is [admitted as a link is cut](../admission/bug-admitted-as-a-fault-begins.md). That broke promise 4 at `5a0c875b`, and does again, so its test is expected to fail. Of 84 seeds, six broke it there and six at `2cf4a198`.
A test of twelve seeds that excused such calls was tried in place of that seed's. A second reader found it less strict, so it was taken back.

**Seed 1 flipped again** when ringing parties began to poll less often. Its call 262 is admitted 34 ms before the crash, and 5 of its 250 packets take 300 ms.
Of 64 nudges of that seed, 2 broke promise 4 at `a9bb70db` and 5 after. Each time it was one call that had begun just before the crash. That difference is within noise, so the single run tested luck.
Its test now plays 12 nudges, and holds each to the share admitted and to promise 1. One such call may be unusable, by slow packets alone, in at most three of them, and no other call may be spoilt in any.
**A second reader found that stricter for every other cause, and looser for this one.** At a true rate of 8% the single run failed 8 times in 100, and this test once. Only a limit of one run in twelve would be as strict, and three fail. So the bug must be mended, and the single run brought back.

**Test.** `known_issue_a_call_that_begins_as_an_edge_dies_is_not_slowed` in `sim/tests/bound`.
