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
