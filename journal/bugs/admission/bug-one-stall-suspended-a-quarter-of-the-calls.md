# One stall suspends a quarter of the calls

Status: open.

**Found by** a tester of failures at peak load, in 0.3.0. [The report](../../experiments/failures-at-peak-load-traced.md) has the method.

A pause of 110 ms, which a lane catches up within 0.2 s, made it suspend 15 to 25% of its calls for 0.3 s, at 13 of 25 pauses.
The controller assumes that "a stall makes the backlog jump only once". It jumps twice. The lane reads TURN's socket for 5 ms, then the trunks' whole backlog, which is cheap to read, and then spends 50 to 70 ms sending that. TURN's wait meanwhile grows, to 141 ms in one trace.
The 25% is the controller's own arithmetic: 0.2 × a growth of 1, plus 5%. A stall in the middle of a read does it with one socket too.

Patch 7 waits 60 ms before the first suspension. It also takes `one-hiccup-turn` from 87 to 93% to 100, 100. `one-double` and its `-webrtc` were no worse (one run each).
Patch 4 reads both sockets in order of arrival, which removes the cause and shortens the gap. Take both.

This also broke promise 4 in a `two-surge-turn`, where the host stalled a lane for 116 ms.
**Relays cause stalls themselves, too.** `strace` shows `socket` and `accept4` blocking for 18 to 30 ms at descriptors 256, 512, 1,024, 2,048 and 4,096, in the lane and both TCP threads at once. Patch 3 ends that. Stalls with no work: 21 in five runs, and 3 with all patches.

**Tests.** Among [the findings' cases](../../../tests/outside/findings/README.md): `peak/at_peak.py stall`.
