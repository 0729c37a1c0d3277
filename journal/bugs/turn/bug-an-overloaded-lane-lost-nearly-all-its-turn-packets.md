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

**What is left.** The row still misses all its aims. The typical call is heard again within a second of the overload's end, but some were silent until the run ended 3.6 s later, both before and after. That was not traced.
Clients on TCP, and packets in Send indications, are still shed only by the edge. The simulator charges every packet the same, and so shows none of this.

**Tests.** `only_the_media_of_a_suspended_call_is_dropped_unread_and_it_goes_on_afterwards`, and that row.
