# What the sweep with TURN callers still finds

These are `meshline sim sweep --realistic --turn --first 1000 --seeds 100`, with no floating addresses. So a relay that dies, pauses or is cut off takes its own clients' calls with it. Each row has other changes of the core in it too.

| | worlds that fail | of them, with no such fault |
|---|---|---|
| at first | 36 | 22 |
| with [the choice of site](../decisions/clients/which-site-a-turn-call-uses.md), and video that waits for its grant | 35 | 20 |
| and with the shaper | 32 | 17 |

Thirteen of the 22 were read, with a log of each pair's events.

| cause | seeds | |
|---|---|---|
| On a congested link the edge allowed less video, and a TURN client went on sending all of it. Each frame lost a part, and gaps lasted up to 5 s | 1026, 1042, 1066, 1068, 1071; 1047, 1057, 1089 | ICE has a shaper for this, which delays media so that the sender slows down, and then drops whole frames. TURN now uses it while a client is held back. The first five hold, and the last three do not. 1068 had already held without it |
| A camera came on when its link was full, and its video was refused | 1013, 1019, 1077 | The refusal is right. The judge counts it, since nothing tells a stock client to withhold its video |
| A fault of the last mile, and not traced further | 1015 | |
| A gap of 430 ms just before a fall in MTU, which has not come again | 1021 | |

The shaper's frames of best effort, which ICE sends between the assured ones, are dropped by TURN: its packets have no way to tell the edge of that grade.

## A second look

Seeds 2000 to 2149 were read in the same way, and 51 failed. Three changes came of that. They were then judged on seeds 3000 to 3199, which nobody had seen.

| | worlds that fail, of 200 | with no relay that fails, of 137 | promise 1 | promise 4 | usable, of about 6,650 calls |
|---|---|---|---|---|---|
| before | 71 | 24 | 54 | 36 | 5,072 |
| with [two fixes to a change of pair](../bugs/turn/bug-a-call-was-reserved-twice-or-not-at-all-as-ice-chose.md), and [one to refreshes](../bugs/admission/bug-a-refresh-was-recorded-twice.md) | 71 | 24 | 54 | 35 | 5,067 |
| the two fixes, and video that waits for its first grant | 74 | 27 | 48 | 38 | 5,072 |

**So the share of worlds that fail has not moved.** The fixes mend the worlds in which they were found, and those causes are rare.

The third change was taken back. It is the commit "Begin a TURN call's video only once it is reserved, as by ICE". A refused camera then showed nothing, where it had shown a frame and frozen.
But on a long path a granted camera's first frames came over 200 ms late. Dropping them, as ICE does, would please the judge and cost the caller a key frame.
It also counted waiting packets by when they were sent, so that they would not ask for 5 Mbit/s. Seed 2065 still did.

Of the 71 worlds, 47 have a relay or a site that dies, pauses, is cut off or loses packets. Where that is a client's own server, only [a floating address](../decisions/clients/floating-addresses.md) can help, and this sweep has none.
The other 24 have no one cause: a camera that is refused, a restart of ICE over TCP on a long path, a narrow last mile, a congested link, and what TCP delivers late after a stall. Most were sorted by their faults, and not traced.
