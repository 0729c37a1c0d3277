# RTCP that was first in a TURN client's stalled uplink came late

Status: no fix is possible for what is left

**Found by** a tester.

**How it showed.** After a cut of 1 s, one report came up to 1.85 s old. Stories then showed the same of a data channel, by ICE too.

**Cause.** Such data has no timestamp that a relay can read, and was given the wait of the audio before the stall, or the least of three RTTs.

**Fix** (`Uplink::wait_of_data`, for ICE and TURN). It was sent after the last packet of RTP, and after the last challenge that was echoed. All of that time counts at any sign of a stall:

- An echo is 40 ms overdue. A TURN client that echoes is challenged every 80 ms while it sends no RTP. Any other client of ICE is asked once its RTP has stopped for 150 ms, or for 460 if it has paused before.
- The party has only just turned to this relay. Without that, a story's first packet at another site came 1,055 ms old.

To count all of that time always would drop a part of the data on a long path with no fault.

**What it cost.** A listener, or a muted client, answers 12 challenges a second through TURN. A lost echo looks like a stall: with RTTs of 100 ms and 5% of STUN lost, a tester's clients by ICE lost 1 to 4% of their data while they sent no RTP.

**What went wrong on the way.** At first a stop of RTP counted as a stall, though nobody had asked. A tester found that real data channels then lost up to 28% beside one frame a second, with no fault.
A slow answer to the question at a stop delayed the next by 80 ms, and two stories lost one more packet. Another check may now follow after 40.

**What is left.**

- A stall that ends before an answer is overdue: 120 to 240 ms for a client that is challenged all the time, and up to 0.6 s for another client that pauses. The first matters only on a path that is in time by less.
- A client that is asked only when it seems to wait, and sends no steady RTP, is late until its next answer. Through TURN that is pion, libdatachannel or werift, whose peer checks every 2 to 6 s. By ICE it is any stack but libwebrtc, so Firefox too.
  To repeat a peer's checks all the time was not built: each lost answer uses one up, and they are needed to end a silence of media.
- A client without ICE can't be asked.

**Tests.** `a_browsers_reports_and_data_are_not_delivered_late_after_a_stall_however_short` and the three after it, `a_sudden_queue_counts_for_a_data_channel` and `a_report_that_is_first_in_a_stalled_uplink_is_not_delivered_late` (TURN stories).
`reports_and_data_are_not_delivered_late_after_a_stall_however_short` and `a_party_that_checks_only_while_idle_loses_no_data_beside_a_still_screen_unless_that_is_late` (relay stories). Among [the findings' cases](../../../tests/outside/findings/README.md): `ages/turn_late_rtcp.py`.

**Closed** as a true limit: [what is not media](../../decisions/testing/twelve-limits.md#what-is-not-media).
