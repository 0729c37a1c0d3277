# A sender's jitter hid the packets that a failover had lost

Status: mended

**Found by** repeating the dashboard's test of a killed edge on a long path, in Chromium. It failed 9 times of 108 on a busy machine.

**How it showed.** The page had lost 17 or 18 packets, and its record said 0.

**Cause.** A meter learns how long a stream's packets are from two equal intervals in a row. It took the longer of what the packet's clock and its time of sending said. A sender that was 5 ms late twice so had packets of 30 ms, and at that length no packet of the last 1.6 s was missing.

**Fix** (`core/wire/src/reception/series.rs`). The interval is the packet's own clock's, where it has one that moves. The test then passed 26 times of 26.

**Not traced.** The same test once waited a minute in vain for the call's end, which 155 repeats did not show again. A hang-up beside the killed relay's restart passes, and the button does not move. A click that missed would explain it, so the test's browser now makes sure that a click has reached its element, and a failure prints what the page showed.

**Test.** `a_senders_jitter_does_not_lengthen_packets_that_have_a_clock`.
