# One stall suspends a quarter of the calls

Status: mended.

**Found by** a tester of failures at peak load, in 0.3.0. [The report](../../experiments/failures-at-peak-load-traced.md) has the method.

A pause of 110 ms, which a lane catches up within 0.2 s, made it suspend 15 to 25% of its calls for 0.3 s, at 13 of 25 pauses.
The controller assumes that "a stall makes the backlog jump only once". It jumps twice. The lane reads TURN's socket for 5 ms, then the trunks' whole backlog, which is cheap to read, and then spends 50 to 70 ms sending that. TURN's wait meanwhile grows, to 141 ms in one trace.
The 25% is the controller's own arithmetic: 0.2 × a growth of 1, plus 5%. A stall in the middle of a read does it with one socket too.

Patch 7 waits 60 ms before the first suspension. It also takes `one-hiccup-turn` from 87 to 93% to 100, 100. `one-double` and its `-webrtc` were no worse (one run each).
Patch 4 reads both sockets in order of arrival, which removes the cause and shortens the gap. Take both.

This also broke promise 4 in a `two-surge-turn`, where the host stalled a lane for 116 ms.
**Relays cause stalls themselves, too.** `strace` shows `socket` and `accept4` blocking for 18 to 30 ms at descriptors 256, 512, 1,024, 2,048 and 4,096, in the lane and both TCP threads at once. Patch 3 ends that. Stalls with no work: 21 in five runs, and 3 with all patches.

**Fix.** A lane reads its own socket no more than 10 ms ahead of TURN's. Every program grows its table of descriptors at the start.
Patch 7 was not taken, since it delays every suspension by 60 ms. Lack of time builds a backlog no faster than time passes, so one that is longer than it has stood came from a stall. Neither video nor calls are shed for it until it has stood for that long, or for 130 ms.
Counting samples in place of time was tried first, and left a starved takeover in the simulator with a gap of 1.4 s.

| % usable (calls), in turn on a crowded machine | |
|---|---|
| 0.3.0 | 55.6 (770), 74.1 (864) |
| these fixes alone | 0.7 (983, at a load average of 200), 71.9 (976) |
| with [the slack](../../decisions/admission/slack-by-default.md) too | 100 (801), 100 (781), with no loss at any pause |

So the slack is needed: a lane that is three quarters busy, on a crowded host, still suspended calls after two stalls of five. Those runs were not traced.

**Tests.** `a_stall_that_seems_to_grow_while_the_lane_catches_up_sheds_nothing` in `cpu_overload/tests.rs`, and those of `lanes/spool.rs` and `net/src/files.rs`. Among [the findings' cases](../../../tests/outside/findings/README.md): `peak/at_peak.py stall`.
