# The long run of real stacks has not passed

Status: open

**How it shows.** `tests/stacks/run --way ice --way turn --long 2160` failed for 5 calls of 17. The relays' wall clock was set so that nonces went stale in minute 32. An allocation of a full hour was not outlasted.

| call | what happened | with only that stack running |
|---|---|---|
| aiortc by ICE, and by TURN | a party closed its connection in minute 5 | both lasted 22 minutes, but failed with gaps of 17 and 29 s |
| werift by ICE | silent from minute 14, and a party's connection failed | passed 11 minutes, with no gap over 0.2 s |
| werift by TURN | a gap of 29 s, and only 76% of one flow | not run |
| libdatachannel by ICE | a gap of 12.5 s | not run |

**The likely cause,** which is not proven. The machine's load was 200 to 300, on 32 cores. The processes of aiortc and werift waited for a core two to ten times as long as they ran. For their calls by ICE, `trace` said that all packets were too old to deliver. libdatachannel's gap was not traced.

**What to do.** Run the whole hour on five idle cores.
