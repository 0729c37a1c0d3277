# Numbers that went back cost a TURN client 0.8 s

Status: mended

**Found by** a tester, on real processes.

**How it showed.** The sequence numbers of a client that ignores challenges went back by 1,000, while its timestamps kept time.

**Cause.** Such a packet was not dated, and did not end its stream's silence either. So each seemed to follow a longer stop.

**Fix** (`Stream::follow_renumbering`). After two such packets in a row, the stream goes on with their numbers. One is not enough: it may be a straggler from before the timestamps stepped back.

**Test.** `numbers_that_go_back_while_the_timestamps_keep_time_cost_nothing` (rtp).
