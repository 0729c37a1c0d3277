# Packets that waited as a TURN client changed its allocation came late

Status: mended

**Found by** a tester, [in the sweep with TURN callers](../../experiments/turn-and-records-as-users-meet-them.md#who-held-the-packets-that-came-late-by-turn): seed 8200031.

**How it showed.** A client moved its media to another connection of TCP, which then stalled. Packets that were up to 635 ms old were dated as fresh, and sent on.

**Cause.** Timestamps show a wait only against earlier packets, so a stream's first packet counted as having waited for nothing. A new pair [inherits](bug-late-on-a-turn-clients-second-pair.md) from the other pairs of its allocation. But another connection is another allocation, often at another server.

| option | |
|---|---|
| the old pair answers the new one's claim with its streams' clocks | Not built. The new pair can't know whether an answer will come, and after a server's death none does. A clock also says nothing across a pause |
| date the first packet by the latest answer, as an edge of ICE does | Not built. That answer may be seconds old, so every change of pair would lose a round trip of packets |
| **ask the client, hold its packets, and date them afterwards** | Chosen. It needs no other server, and covers a call's very first packets too |

**Fix** (`turn/src/overlay/first_packets.rs`). A pair's first RTP passes at once only if it follows, within 80 ms, something that the client needed first: the answer to its check, or the end of a handshake.
Otherwise the client is challenged, and its packets wait as they would for admission. The first packet after the answer is dated by that, and the held ones by their timestamps' distance from it. It costs them a round trip of the last mile.

That left 2 of the seed's 65 packets that were sent on late: the end of a first key frame, which dribbled in ahead of the first echo. So until that echo, the time at which the client could first have sent stands in for one. That left none.

**What went wrong on the way.** Counting only from when the pair was made held the first packets of new calls, which two stories then lost on long last miles.
And a pair whose very first echo met a standing queue took that for its least RTT, and was silent for 2 s after the queue had drained. It is now challenged for as long as its least RTT is well above its nonce's.

**Tests** (TURN stories). `packets_that_waited_in_a_stall_as_a_client_changed_servers_are_not_delivered_late`, `nor_are_those_that_wait_in_a_standing_queue`, `the_end_of_a_first_frame_that_stalls_is_not_delivered_late` and `those_that_did_not_wait_are_all_heard`.
