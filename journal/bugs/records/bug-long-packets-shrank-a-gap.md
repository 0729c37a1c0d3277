# With packets of 60 ms, a gap of 480 ms was recorded as 120

Status: mended

**Found by** a tester, on real processes. 0.2.0 has it too.

**How it showed.** Seven packets of 60 ms were lost in a row, and the call was recorded as usable.

**Cause.** The meter took all time beyond 20 ms a packet for a mute.

**Fix.** Each series of audio learns its interval: the last that came twice in a row, up to Opus's 120 ms. The estimates for a failover and for a stranded party use it too.

**Cost.** An optional field in the log.

**Tests.** `a_gap_has_its_length_with_long_packets_and_sparse_ones_are_not_taken_for_long` and `verdicts/long_packets.py`.
