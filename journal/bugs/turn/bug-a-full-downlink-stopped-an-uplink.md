# A full downlink stopped what pion sent through TURN

Status: mended

**Found by** a tester, on real processes. It came with [timing such clients by their peers' checks](../../decisions/clients/a-wait-is-forgiven-only-on-evidence.md).

**How it showed.** While the downlink of pion, libdatachannel or werift was full, its media stopped for a second at a time. In a story, 996 of 2,329 packets came.

**Cause.** The whole present RTT counted in the age of what the client sent, though its timestamps showed no queue on the uplink.

**Fix** (`turn/src/overlay/last_mile.rs`). A stream that keeps time, shows no wait, and has been followed since an answer met no queue, is dated by its timestamps and the least RTT. Other packets still count the present RTT.
At first a stream that showed a wait was dated so too, and one random story in 500 delivered packets 405 ms old. An answer in the midst of a backlog can make a wait too short by the time to the next burst, 29 ms there. The present RTT covers that.

**Test.** `a_queue_on_its_downlink_costs_a_client_that_ignores_challenges_nothing_that_it_sends` (TURN stories).
