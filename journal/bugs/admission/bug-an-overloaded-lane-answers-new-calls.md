# An overloaded lane suspends admitted calls to answer new ones

Status: open.

**Found by** the simulator's test at twice the work, when lanes began to keep [more slack](../../decisions/admission/slack-by-default.md#two-tests-that-assumed-the-old-limit).

**How it showed.** A full relay of WebRTC calls was left half the time that they use, while refused callers dialled again. It kept 30 to 36% of its calls usable, and the bar is 35%. With no redials it kept 43%, as 0.3.0 does.

**Cause.** The lane goes on verifying and answering the checks of calls that it will refuse, and suspends admitted calls to pay for that. With slack more callers are refused.

**Tried.** Nothing yet. A lane that is behind could drop the checks of unknown parties before it verifies them, but a party that flees another relay looks the same.

**Test.** Expected to fail: `known_issue_an_overloaded_lane_suspends_admitted_calls_to_answer_new_ones`.
