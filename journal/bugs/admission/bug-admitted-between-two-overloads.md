# A relay admitted a call between two spells of overload

Status: partly mended

**How it showed.** In the story `starved` of the check from outside, a relay said that it was full, admitted a call 2.7 s later, and dropped video a second after that.

**Cause.** Its lateness was taken for a congested link, so its senders fell to the minimum rate. It then had time to spare. Its hold-down began only when it shed video itself.

**Fix.** For 5 s after it was short of time, a relay looks whether its callers are still there, and send a quarter less than they did and than they have reserved.
If so, it stays full until 2 s after that (`relay/load/mod.rs`).

**What it cost.** If its callers have slowed down for another reason, a relay that was short of time refuses calls for up to 7 s more. Calls that it only passes on are not looked at, since they may have left.

**Since then** an overloaded lane tells its senders so, and they no longer take it for a congested link. So the rule was [deleted](../../decisions/admission/admitting-against-the-burst.md).

**What is left.** Nothing now covers callers that slow down by themselves, as a browser may when its packets come late. A relay that has shed video refuses calls for 3 s afterwards.
One that was fully busy and 60 ms behind, and so shed nothing, admits a call 2 s into such a lull. That was seen only in a story with given readings, and not on real processes.

**Tests,** in `relay/tests/stories/cpu_load.rs`: `a_relay_that_has_shed_video_admits_no_call_in_the_lull_that_follows` and `known_issue_a_relay_that_has_shed_nothing_admits_a_call_in_a_lull`.
