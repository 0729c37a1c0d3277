# `quality` reported no loss for an outage

Status: mended.

**How it showed.** Cuts that lost 38 and 238 packets of audio gave `loss_percent: 0` in every event of `meshline connect`.

**Cause.** Loss was measured over each second, and printed every two. So every other second was never reported.

**Fix.** `Quality` also has running totals, and each event gives the loss since the one before (`Quality::loss_since`). A Rust app that reads less often than once a second should do the same.
The C interface still gives only the last second's.

**What it cost.** Nothing.

**Test.** `an_outage_between_two_readings_counts_in_the_second`.
