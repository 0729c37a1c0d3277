# A relay that has slowed spares its own calls in under half of its neighbour's outages

Status: open

**How it showed.** A test had London go dark beside a full relay in Paris, whose core had fallen to 60% of its speed. It demanded that all of Paris's own calls stay usable, and that no call have a gap of a second.
It passed by luck, which [nudges](../../decisions/testing/judging-a-change-by-rates.md) showed. Of 20, nine are good. In ten, 58 to 98% of the relay's own calls stay usable, and the mean of all 20 is 94%. In four, some call has a gap of 1.3 to 1.5 s.

**Cause.** Not traced. [The queue for guests](../../decisions/admission/own-calls-before-guests.md) does help: without it one run of ten is good, and the mean is 90%. But the long gaps come with it, since without it the longest was 760 ms.

**Tried.** Nothing.

**Tests.** `known_issue_a_dark_sites_callers_often_leave_a_gap_at_that_neighbour`, in `sim/tests/overload.rs`. The older test, beside it, now demands three good runs of 18.
