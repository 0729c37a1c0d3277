# Two random stories of a last mile on TCP deliver packets late

Status: mended

**Found by** seeds 100 to 499 of the five random stories of a last mile. None delivered a packet twice.

**How it showed.**

1. Through TURN (seed 439), a client that ignores challenges stalled for 5.6 s, and its backlog came in bursts. Three packets were 405 ms old.
2. By ICE (seed 254), a party sent one frame to another relay, which did not deliver it. Its copy came there 551 ms later, and was delivered 592 ms old.

**Causes.**

1. An answer limited the next packet's wait to its own queue, plus what the stream's wait had grown by. That takes the answer to have left with the packet before. Here it ended one burst, and the next packet waited for another, so every later wait was 29 ms too short.
2. One packet does not show that a stream is RTP, so its copy was not dated from it.

**Fix** (`rtp/src/age/stream.rs`). After an answer that met a queue of 150 ms or more, the time since that answer counts too. For a client of ICE, an exact copy of a stream's first packet is as old as that. Both can only make a packet older.

**Cost.** Behind such a queue, a stream whose timestamps have fallen behind counts as older by up to the time of one packet, and 150 ms at most.

**Tests.** `an_answer_at_the_end_of_one_burst_does_not_make_the_next_seem_younger` (TURN stories) and `a_late_copy_of_the_only_frame_that_a_relay_has_had_is_dropped` (relay stories).
