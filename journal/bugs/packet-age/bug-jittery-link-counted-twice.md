# A long link with jitter counted twice, and its packets were dropped as late

Status: mended.

**How it showed.** London to Sydney with 15 ms of jitter, between mobile last miles: packets took 222 ms, and 50 to 88% were dropped as late.

**Cause.** A link that is never steady has no proven base RTT, so its whole round trip counted in each direction.

**Fix.** The time that light takes through a straight fibre between the two sites is proven without any measurement (`Directory::light_round_trip`).
Only the rest counts twice, and [routing knows of it](../admission/bug-admitted-into-silence.md). Positions that a measured round trip contradicts are ignored.

We did not take a minimum that holds for many seconds as proof. A standing queue that wanders has such a minimum too, and would make ages too low.

**What it cost.** Sites' positions now matter: one that is listed too far away can hide a queue on a link that has never been steady. A link without positions gains nothing, and its calls go another way or are refused.

**Test.** `calls_on_a_long_link_with_jitter_are_admitted_and_heard`.
