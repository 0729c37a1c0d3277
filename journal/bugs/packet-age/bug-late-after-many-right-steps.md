# Packets were late after a wrong step that followed many right ones

Status: mended. It came back with [choosing once how two clocks first agreed](bug-a-clock-kept-by-steps-overstated-ages.md).

**How it showed.** In a story, one way of a link was 200 ms longer. A clock was kept right by steps for an hour, and was then set 100 ms wrong. Ages were 100 ms too low, as they also were at `8b2e0c2`.

**Cause.** Drift had disproved how the clocks first agreed, and the trunk never took another reading. So it went by the wrong clock alone.

**Fix** (`trunk/src/measure/clock.rs`). At a step that is more than a correction of drift, a reading that has been disproved gives way to the one just before that step.
A correction is at most 10 ms, plus 100 ppm of the time since that same clock's last step.

**What it cost.** After each such step, a clock that is kept right by steps alone overstates ages once more, until its steps add up to the link's delay. One whose steps often miss by over 10 ms does so again and again. [The runbook](../../../docs/operate/runbook.md#a-clock-was-wrong) says to slew it.

**What that left.** Once the first reading is disproved, a wrong step within that limit is believed. The limit is 16 ms after a minute without a step, and 370 ms after an hour. Ages on an uneven link are then too low by as much as the clock is wrong, and by at most half the difference between the two ways.
For a clock in which the trunk has seen no step yet, that time is counted from 72 to 143 minutes before this relay started, so the limit is at least 440 ms.
By its size, such a step could be a correction. We had a trunk take a new reading at every step, and that overstated ages again and again.
To measure a clock's real drift from the trunk's bounds might narrow the limit. That was not built, and could not close it: a route that slowly grows more uneven moves the bounds just as drift does, so a wrong step of that size would pass for its correction.

**Second fix.** The exception for corrections is deleted, with its two constants and the times of both clocks' last steps. A disproved reading gives way at every step.
A clock that is kept right by steps alone so overstates ages again and again, by up to the link's delay one way. That can silence a very long path, but makes no packet late, and slewing ends it.
We thought of remembering only the reading before the latest small step, which would overstate by one step's drift. Two small wrong steps in a row would then flatter the link again, so it was not built.

**Tests** (trunk stories). `a_wrong_step_after_many_right_ones_does_not_flatter_an_uneven_link`, `nor_does_a_wrong_step_that_is_as_small_as_drift` and `two_clocks_that_are_kept_nearly_right_by_steps_overstate_ages_by_the_links_delay_at_most`.
