# A lane with twice its work lost nearly all its TURN packets

Status: partly mended

**How it shows.** `meshline bench peak one-double-turn` takes half of a full lane's time for 5 s. It delivered 3 to 12% of its packets meanwhile, where the aim is 35%.

**Cause.** [Suspending calls](../../decisions/admission/overload-makes-less-work.md) saved little. The TURN server dated and framed every packet, and only then did the edge drop it. No packet was dropped before it was 400 ms old, so all that were read were late.
The server also took the lane's queue for one on each client's uplink, and challenged each twelve times a second. This was read from the code, and not profiled.

**Fix.** While its lane is overloaded, the server drops RTP and RTCP at once if their call is suspended or they have waited 300 ms, as the edge does by ICE. It counts them in `turn_shed_total`. A wait then brings no more challenges.
The three parts were not measured apart.

These are development builds in turn, on four cores of a busy machine, with 510 to 620 calls. In the runs marked with a star the load generator fell behind, so they are invalid.

| | delivered, % | usable, % | seconds until loss ended |
|---|---|---|---|
| before | 2.9\*, 3.0\*, 3.2 | 0 | 2.4\*, never\*, never |
| after | 26.9, 23.3\*, 21.2 | 0 | never, never\*, never |

An earlier pair gave 6.9%, and 27.1%\* with loss ending after 1.4 s.

[A filter in the kernel](../../decisions/admission/an-overloaded-lane-stays-useful.md) has since brought the row to 44 to 52% delivered and 31 to 45% usable, in five runs.

**What is left.** `lone-double-turn` kept only 27% usable in its one run. Packets in Send indications are still shed only by the edge. The simulator charges every packet the same, and so shows none of this.

**Tests.** `only_the_media_of_a_suspended_call_is_dropped_unread_and_it_goes_on_afterwards`, and that row.
