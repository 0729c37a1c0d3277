# One gateway's loss collapsed the estimate of a whole link

Status: mended

**How it showed.** A link that still carried 1,834 kbit/s was cut to 170, and video stopped for 1.4 s.

**Cause.** A gateway took the share of its own bytes that arrived for everybody's. A queue that is counted in bytes drops large packets first, so the gateway with video saw 4%.

**Fix.** The other senders are taken to get at least 40% through (`trunk/estimator`). If they do not, the next cut follows a round trip later.

**What it cost.** A link that falls to under 40% of its load behind a shallow queue may need a second cut.

**Test.** `one_gateways_loss_does_not_collapse_the_estimate_of_the_whole_link` in `sim/tests/recovery`.
