# A record judged a call by a part of it

Status: mended

**Found by** a tester, in the demo. For 20 s after a page hung up, a clean call of 17 s read "Unusable, because of the overlay", 1 second.

**Cause.** An edge logged a page's stretch only when its session timed out. Until then the record had only the stretches before a move, and judged by those. One slow packet in a first second is over 1%.

**How far it went.** A random story plays a WebRTC call with one fault of an edge, half of the time in its first or last second, and reads the record each second from the hang-up on.
My first fix kept a partial record's verdict if it rested on a gap, since no later packet undoes a gap. That was a wrong guess, and the story showed it: 48 of 468 histories still had a wrong verdict at some time.

| histories | the record said | cause | now |
|---|---|---|---|
| 32 | the overlay, until the last stretch came | a paused edge wakes, and logs its own pause as the party's gap | only a party's own count, or a TURN server's, proves a gap in a partial record |
| 4 | the overlay, for good | the call ended during the failover, whose whole time was counted as loss. A woken edge's old copies were metered as slow | both are left out of the least estimate, so the verdict is `unknown` |
| 6 | a last mile | the edge itself was losing packets | `unknown` if that edge then failed. In four, no relay noticed |
| 6 | usable | a lossy edge's counts are left out, as a paused one's must be | what it lost on the way up stands for what it may have lost on the way down. In two, no relay noticed |

A page's edge now also logs a provisional stretch as soon as the page has hung up and fallen silent, as a TURN server does. So its record is complete within 2 s.

**Result,** on 1,376 histories that were not at the bar: none has a wrong verdict at any time.

| fault | right | `unknown` | not noticed by any relay |
|---|---|---|---|
| crash, drain | 755 | 0 | |
| pause | 365 | 6 | |
| the edge loses 5 to 50% for up to 4 s | 85 | 73 | 92 |

A first rule made every verdict behind a lossy edge `unknown`: 115 of 158. The last column is a limit. Loss that is too light or too brief for a relay to find in its own trunks looks like its parties' last miles, and the story does not judge those records.
In 300 library calls whose edge was killed or paused, on paths of 20 to 320 ms, no record blamed a last mile. A tester had seen that once, on a busy machine.

**Tests.** `no_record_has_a_verdict_that_its_parties_would_deny` and `the_record_of_two_pages_is_complete_two_seconds_after_they_hang_up`.
