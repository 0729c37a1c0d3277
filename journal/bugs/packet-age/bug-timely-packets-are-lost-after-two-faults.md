# A few timely packets are lost after faults on both ways of a last mile

Status: open

**Found by** the random stories of a last mile, in 500 seeds each by ICE, by TURN on UDP and by TURN on TCP. Nothing came late or twice.

**How it shows.** Over a second after the last fault, a browser with sixteen streams lost 10 packets of 667 by TURN on TCP. One with only video lost a frame by ICE. In a later run, seed 390 by ICE lost 26 packets as a stream unmuted after a queue on its downlink. That was not traced either.

**Cause.** Neither was traced. In the first, the shell never sees the connection catch up, so a stream whose rate is not settled is dated by the last echo.

Of seeds 7,000 to 7,499, two by ICE lose timely packets, and none by TURN. Seed 7,401 loses 26, and was not traced. Seed 7,089 loses 87, in the 3.6 s after a cut of the downlink:
the last echo before that cut had met a stall of 3.6 s. The first one after it is quick, and those between are missing, so it is taken to have overtaken a queue that long (`ice/src/path/set.rs`). No fix was tried, since any would make packets younger.

**Tests.** Expected to fail: `known_issue_a_browser_on_tcp_loses_packets_long_after_both_ways_have_stalled` and `known_issue_a_frame_is_lost_long_after_a_downlink_was_cut`.
