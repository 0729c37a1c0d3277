# Video that got through was stopped for another call's burst

Status: partly mended

**Found by** `a_call_that_has_no_place_at_home_goes_there_if_the_link_to_its_edge_narrows`, when a change to admission shifted its timing.

**How it showed.** Two calls share a link of 300 kbit/s. One's video stopped for 1.4 s.

**Cause.** A trace of the estimator shows that a queue of 58 ms cut it from 260 to 116 kbit/s, just under the rate at which video stops. The cut was confirmed 280 ms later.
By then the last mile was delivering 171 kbit/s with 3 ms of queue, and video was stopped all the same.

**Fix.** Video is not stopped while the last mile delivers that rate with no standing queue. Once stopped, it still waits for the estimate.

**What is left.** That world broke promise 1 on 3 seeds of 100 before this, and on 1 after (seed 9), which is too few to measure a gain. That seed was not traced; the link is [nearly full with the least rates](bug-away-behind-a-narrow-link.md).

**Test.** The one that found it.
