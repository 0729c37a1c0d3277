# How much of the sweep's failures comes from ledgers and grants

Fifteen open bugs have one of two causes: a ledger does not count all that is sent, or a caller moves without a grant. We expected them to explain many of the sweep's failures.

At `161ee140`, 18 of 1,500 seeds from 93,000,000 of the second sweep broke promise 1 or 4, and 7 of 1,000 of the first. The 18 are sorted here by circumstance, and by their last four digits. None was traced to its end.

| circumstance | seeds |
|---|---|
| after a cut, the only path left is close to the deadline | 0063, 0716, 1249, probably 0419 |
| a link narrows | 0351, 0366, 0827, 0899, 1148 |
| a call began 0.3 s after its link narrowed | 0495, 0972, 1473 |
| a last mile narrows | 0931 |
| a link was overfilled outside the faults that hit the call, which may be a ledger's fault | 1039, 1113 |
| not sorted | 0523, 0712, 0785 |

So these two causes explain few. We weighed three fixes, and built none:

| fix | why not |
|---|---|
| a token names its audio rate, for G.711 | Every reservation, refresh and ticket would need a second rate. An app can get the room today by reserving the least video |
| a call that began away asks for its whole route before it goes home | Where that link is full it would stay away, and its own packets may cross the same link |
| an edge reserves both directions of the link to a caller's home | It needs a second leader, which is often the one that has failed, and so more states and timers |
