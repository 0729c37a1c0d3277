# In one full world, a call that begins as an edge dies is slowed by the failover

Status: mended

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

**Traced at last.** It was not the others' replays. In all four of seeds 1 to 80 that failed, the calls were between London and Singapore by way of New York, where the relay died, and the overfilled link that the judge named was not on their path.
Their first frames were on their way to that relay. It had not yet seen them, so the crash does not count as hitting them. Singapore learns of the death 150 ms after it, and a frame that was sent 100 ms before it has then no time left.
With ten calls on idle links the same happened to 8 of 15 young calls.

| option | why not, or why |
|---|---|
| Replay the oldest packets first, or a young call's first | A packet that is 250 ms old when its loss is known can't cross 85 ms in time, whatever the order |
| Count such a call as hit | It changes the judge, and [was found laxer before](../../decisions/admission/calls-admitted-into-a-failure.md) |
| Copy all video for 1.5 s on thin links too, as on wide ones | Seven times the bytes, on links that are nearly full |
| **Copy only the first frames** | Chosen. Without them the call also has no picture until its next key frame |

**Fix.** A new call's [start-up copies](../../decisions/admission/calls-admitted-into-a-failure.md) had no video unless each link of the backup could carry 30 streams. Now, if its primary takes 80 ms or more and those links can carry 10, its video is copied for that delay and 60 ms.

| | before | after |
|---|---|---|
| young calls on idle links that were unusable | 8 of 15 | 0 of 19 |
| seeds 1 to 80 of `far-apart` that broke promise 4 | 4 | 0 |
| there: calls admitted, and the usable share of those that the cut and the crash hit | 84.9, 59.9%, 89.3% | 84.8, 59.4%, 89.1% |

A call with no backup, or one in a surge, still gets no copies. That is [the limit](../admission/bug-admitted-as-a-fault-begins.md) that it was.

**Tests.** In `sim/tests/bound`: `a_call_that_begins_as_a_far_relay_dies_is_not_slowed`, `far_apart_degrades_no_call_on_its_own_seed` as it was at `6a4c57e6`, and its 12 nudges, of which none may fail.
