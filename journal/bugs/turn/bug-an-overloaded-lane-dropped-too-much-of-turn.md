# An overloaded lane dropped more of TURN's input than it had to

Status: mended.

**Found by** a tester who read [the changes for overloaded lanes](../../decisions/admission/an-overloaded-lane-stays-useful.md), before they were released. All three came from those changes.

| how it would show | cause | fix |
|---|---|---|
| After a takeover, a client with a peer outside the fleet is silent for as long as the heir is behind | The record of an allocation does not say that it has sent media, so the heir took it for a new party, and dropped its Send indications | An inherited allocation is never a new party |
| An admitted call that restarts ICE at a survivor gets no answer | Allocate requests were dropped while any call's video was limited | They are dropped only while whole calls are suspended |
| A flood with no credential stops every set-up at the lane, on TCP too | The socket's wait closed the gate to new parties, whoever had caused it | A turn in which most datagrams needed no credential does not count. The first fix missed Binding indications, which nothing counted, and the tester showed that on real processes |

**Cost.** A refused client that is inherited has its checks read. A lane that only limits video spends up to 1 ms of each turn on Allocate requests, as 0.3.0 did.

**Tests.** `an_overloaded_heir_takes_no_inherited_client_for_a_new_party`, which fails without its fix, and `a_lane_that_only_limits_video_suspends_no_call`. The third has no test that CI runs. [The tester's cases](../../experiments/the-short-cuts-read-and-tried.md), in `gates/turn.py`, show the first and the third on real processes, and are weak evidence for the second. Among the findings' cases: `gates/turn.py heir`, `flood` and `keepalives`, which [each showed before its fix](../../experiments/the-short-cuts-read-and-tried.md).
