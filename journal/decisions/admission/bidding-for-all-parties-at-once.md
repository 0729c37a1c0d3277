# Bidding for all of a dead edge's parties at once

**The problem.** With the flow table, `two-crash-webrtc` admitted about 700 calls and not 605, and [kept 100, 29 and 97%](../../experiments/peak-load-with-the-flow-table.md) of those hit usable. `three-crash-webrtc-video` kept 71 to 89%.

**How the cause was found.** Each relay's `/v1/status` was read every 20 ms through a row, and `perf` covered the survivor.
It took over 588 parties in 45 ms, and its input waited 1 ms. So the takeover itself was cheap. But its nudges left a whole sample after its verdict.

A WebRTC party loses all that it sends until the nudge reaches it. That is four packets at best, and a young call is unusable with six. So 30 ms of delay decide the row. There were two delays:

- The agent ran at most 64 sessions in a turn, and each party's routine timer, ten times a second, counted among them. The first parties to come made the turns long, so the rest waited.
- At the verdict the lane first gave each of its own parties a new standby: 1,100 signals before any nudge.

**The change.** All sessions that a verdict makes due run in the next turn. The lane's own parties, beyond the first 64, get their successors in the turn after.

| 32 quiet cores, seeds 1 to 3, not in turn | usable of those hit before, % | after | calls before | after |
|---|---|---|---|---|
| `two-crash-webrtc` | 100, 29, 97 | 100, 100, 100 | 697, 768, 684 | 658, 733, 697 |
| `two-crash-webrtc-video` | 96.4, 97.4, 95.6 | 99.2, 97.1, 98.4 | 508, 515, 498 | 556, 590, 569 |
| `three-crash-webrtc-video` | 71, 89, 83 | 98.8, 99.1, 98.5 | 1,113, 1,023, 1,184 | 1,022, 1,142, 1,077 |

Every call kept usable audio. In that version own parties got successors 64 to a turn, and one run had 99.8% of bystanders. An edge whose lease lapses lends packets to its dead standby, which is the likely cause. So they are now done together.

The same commit prefetches the *receiver* of a WebRTC packet. Its cache misses were about a tenth of the profile. Its gain was not measured alone, and the calls admitted do not show one for audio.

## Wrong guesses

- That the takeover's cost must be counted at admission. In one run a lane took over 1,397 parties within 75 ms, with a wait of 14 ms. Admission is unchanged.
- That a site of two admits too much, at 48 to 54% busy where the rule says 44. Its survivor is only 75 to 88% busy, since longer turns are cheaper. The survivors of three are 86 to 100% busy, which leaves little.
- That some function was dear. The profile is flat: the kernel has half, and no function has over 3.2%.

## What is left

- **The rows with video meet 99% only by luck.** Each call that failed had lost video and had no gap. That fits [a key frame in the 70 ms](bundling-under-overload.md#what-is-left) before the party moves, which spoils 1.75% of calls at any load. The modelled client resends nothing.
- An edge that dies just after it has said that it is overloaded is found 200 ms later, and none of its calls stays usable. A stall of its sibling is enough to make it say so.
  In the one run where that happened by chance, at least one party was also not taken over for 2.9 s. The same two faults in the simulator, with no overload, did not show that, and it was not traced.
