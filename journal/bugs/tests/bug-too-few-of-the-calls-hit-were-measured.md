# The simulator measured too few of the calls that a fault hit

Status: mended

**How it showed.** A test of the fluid model failed after changes that only shifted its timing. Of 882 calls that a crashed edge had carried, 434 were measured, and a report needs 500. `6a4c57e6` had passed with 503.

**Cause.** The simulator aims a fault 2.5 s ahead, and makes up 600 measured calls in its way. But the busiest edge is the one that sends callers to its siblings. It had about 1,400 when the fault was aimed, and 882 to 1,034 when it began.

**Fix.** It makes up 750. Four nudges of that world then measured 675 to 752, where they had measured 434 to 599. The test is unchanged.

**Test.** `calls_outside_the_sample_fill_the_same_queues_and_are_moved_by_the_same_code` (simulator).
