# Some stock clients' records disagree with the judge

Status: partly mended

**Found by** `tests/outside/records_agree.py`, on seed 940903 with a development build. Of 952 calls, 906 agreed: all 324 by the library, 286 of 292 by WebRTC, and 296 of 336 by TURN.

| calls | record | judge | cause |
|---|---|---|---|
| 3 by WebRTC | usable | unusable | what a failover lost is estimated from the time. Two had 6 packets for 7, which was the bar |
| 2 by WebRTC | usable | unusable | both parties left one failed edge, whose counts since its last ticket are left out |
| 1 by WebRTC | usable | a gap of 400 ms | not traced |
| 3 by TURN | the overlay | usable | each had five slow packets in under 5 s, as those that wait for admission are. The judge begins after them |
| 37 by TURN | `unknown` | usable | as in [an earlier run](../../decisions/operations/records-without-keepers.md#what-is-left), where a server crashed within the minute that it waits for a silent client |

**Fix.** [The evidence that there is](../../decisions/operations/evidence-where-no-meter-is.md) now decides, and a verdict that one packet would change is `unknown`.
A TURN call's packets that waited for admission are not slow where they arrive. A TURN call that has been silent for a second is logged provisionally, so its server's crash in the next minute costs nothing.
That is one more line for each leg. The checks of a pair that ICE keeps in reserve would make one every 25 s, so a line needs ten new packets.

**What is left.** Loss on a downlink that is near the bar. The decision has the figures. An edge that is lossy and not dead [now gives `unknown`](bug-a-record-judged-by-part-of-its-call.md) where it could mislead.

**Tests.** `the_estimate_of_a_failovers_loss_decides_no_verdict_at_the_bar`, and the stories of `record_evidence.rs` (relay) and `records.rs` (TURN).
In Chromium: `a_record_has_the_gap_and_the_loss_that_the_page_had_when_its_edge_was_killed_on_a_long_path`.
