# A rush of browsers silenced the calls that were up

Status: mended.

**Found by** a tester of [the limits](../../experiments/thin-trunks-and-a-rush-of-set-ups.md), on real processes.

**How it showed.** A site of two lanes had 250 WebRTC calls, and 4,000 more arrived in one second. It refused nearly all of them, as it should. But 24% of the 250 became unusable, with gaps of over 1 s. With 6,000 it was all of them. That breaks promises 1 and 4. With 2,000 nothing was harmed.

**Cause.** A party's first check was handled in the packet path, with the priority of media. It costs a signature, a session, an election and a refusal: about 0.5 ms for a call, at the two lanes together. The lane fell behind, shed its video, and suspended admitted calls, while it went on setting up those that it would refuse.
The library's hellos and TURN's Allocates already gave way to media. ICE had no such rule.

**Fix.** A check that would begin a session is left unanswered if it has waited for 20 ms, before anything is verified. The party repeats it. Parties that the relay knows, or expects back, are always answered.

These are single runs of one build, with 5,000 calls in the rush:

| the longest wait | usable, % of all admitted | longest gap, ms | set-up, p50; p99, ms |
|---|---|---|---|
| none | **36** | 1,335 | 277; 703 |
| 60 ms, as for hellos | **93** | 172 | 323; 709 |
| 20 ms | 100 | 77 | 348; 519 |
| 20 ms, with 10,000 calls | 100 | 153 | 439; 560 |

At 60 ms the set-ups that had begun carried the backlog past 90, where video is shed.

**Cost.** A first check that waits through a stall of the host is lost, which delays that set-up by one of the party's retransmissions. A lane that stays behind answers no new party, where it refused them before.
`two-restart-webrtc`, in which every party finds its relays empty, was the same with and without the rule: all calls usable, and a longest gap of 162 and 159 ms.

**Test.** `a_lane_that_is_behind_answers_the_checks_of_its_parties_and_begins_no_set_up`, in the relay's stories.
