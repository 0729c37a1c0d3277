# Two random stories of a last mile on TCP deliver packets late

Status: open

**Found by** seeds 100 to 499 of the five random stories of a last mile. None delivered a packet twice.

**How it shows.**

1. Through TURN, a client that ignores challenges stalls for 5.6 s, and its backlog comes in bursts. Three packets are 405 ms old.
2. By ICE, a party sends one frame to another relay, which does not deliver it. Its copy comes there 551 ms later, and is delivered 592 ms old.

**Causes.** The first was not traced. Its seed passed before [such a client was asked at a stop of its RTP](../turn/bug-a-report-first-in-a-stall-came-late.md), and fails without the rules for timestamps that gain too.
It is likely that [an answer amid a backlog](../turn/bug-a-full-downlink-stopped-an-uplink.md) makes a wait too short by the time to the next burst.
In the second, one packet does not show that a stream is RTP, so its copy is not dated from it.

**Fix.** None has been tried. For the second, a repeat of a stream's newest packet could count all the time since that came.

**Tests.** Expected to fail: `known_issue_the_end_of_a_backlog_in_bursts_comes_a_little_late` (TURN stories) and `known_issue_a_late_copy_of_the_only_frame_that_a_relay_has_had_is_delivered` (relay stories).
