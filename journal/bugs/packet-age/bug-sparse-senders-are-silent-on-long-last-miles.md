# By ICE, an admitted call of sparse senders is silent on long last miles

Status: open

**Found by** a tester's script, on real processes, with no fault.

**How it shows.** Both last miles have an RTT of 150 ms. A data channel alone lost 30 packets of 30, video of one frame a second 52 of 56, and muted Opus its packets of comfort noise. Steady audio lost none, and nor did TURN.

**Cause.** A packet that follows a silence may have waited in a stall of its host, so it counts 50 ms older (`rtp/src/age/stalls.rs`). Admission counts 20, as for steady audio. A path that is in time by under 30 ms is so admitted, and carries only what is steady.

**Why it is open.** To count less could deliver late, and to admit by 50 would refuse calls that work. No fix has been tried.

**Test.** Expected to fail: `known_issue_an_admitted_call_of_sparse_senders_is_silent_on_long_last_miles` (relay stories).
