# The flow table, the fast path and AF_XDP under faults

A tester who had written none of them imposed 110 faults on six real relays with 8 to 35 calls: on sockets, on AF_XDP, and mixed with `61ee3f41`. Two of the five runs were of `8173547d`.

| checked | found |
|---|---|
| the longest gap after a relay's fault | 0.30 s |
| 2.5 million packets | none twice, late or from another call; the oldest was 394 ms |
| 15,337 messages | each once, and in order |
| 24,765 replayed or damaged datagrams | cost no audio. They take a session off the fast path, and the cost of that was not measured |
| a denial | stopped media within 0.55 s |
| 59 of the findings' cases | 56 passed, one is known, and two failed in their set-up |

**Mended:** an AF_XDP relay in a time namespace with an offset misdated every frame, so WebRTC clients got no media.

**Left**

- If a caller's monotonic clock is stepped while its path slows, packets come up to 451 ms old, and 449 ms with `61ee3f41`. That is outside the documented drift of 100 ppm. A drift of 90 ppm either way holds.
- `media/twice_after_a_fault.py site` can't finish its set-up. It cuts off the mailbox's site and waits 30 s for a hang-up. Since a mailbox of one file is waited for like a cell, that hang-up takes 60 s and ends unsettled. The case now has its mailbox at another site, and passes.
- `relays/slow_gateway.py` once had no call admitted in 4 s, on crowded cores. It passed alone, and the cause was not confirmed.

## Stock clients and overload

Another tester imposed 348 faults around overload on `a6f2366f`. Of 1.04 million ICE and TURN packets, none came twice or from another call.
After single faults, gaps stayed within 0.45 s, except at a client's own TURN server. Of the cases in `stock/`, 77 passed and 10 were known.

**Mended:** the merged duplicate filter forgot after 4,096 packets, and its test had been weakened to match. At 20,000 packets a second with an uplink that repeats, 180 of 426 audio packets came twice.

**Left**

- One packet reached a TURN client on TCP after 413 ms, on busy cores. It was not traced.
- With three relays starved to half, and faults as well, no call stayed usable and gaps reached 2.4 s. They reached 9.1 s at `6e0b1b14`. That was one run of each.
- Callers of `61ee3f41` at an overloaded edge all stayed usable, but 120 calls made 137 needless changes of edge. The generator lagged, so that run was invalid.
