# A clock that was kept right by steps overstated ages again and again

Status: open. The fix below cost [a late packet after a small wrong step](bug-late-after-many-right-steps.md), and was deleted. Ages are too high by at most the link's delay, and slewing the clock ends that.

**How it showed.** In a story, a clock gained 5 ms a minute, and was stepped right each minute. Ages grew too high, and did so again once the steps had added up to more than the link's delay.

**Cause.** A trunk remembers how the clocks first agreed. When the link disproved that reading, it took a newer one, which then drifted in turn.

**Fix** (`trunk/src/measure/clock.rs`). It takes no newer reading at a step that may only correct drift.

**What it cost.** Once that reading is disproved, the trunk goes by the present clocks alone. So a later wrong step that is no larger than drift can make packets late on an uneven link.
Each new trunk still goes through that drift once, which is [the case of a clock that is a little wrong](bug-a-wrong-clock-silences-a-long-link.md).

**Test.** `a_clock_that_is_kept_right_by_steps_overstates_ages_by_the_links_delay_at_most`, in `crates/core/trunk/tests/stories/clocks.rs`.
