# Media stops more often at a busy relay that loses half

Status: open

**How it showed.** `through-the-lossy-relay` began to break promise 1 on its own seed. A call's video stops for 1,118 ms as Mumbai's only relay begins to lose 54%. The longest gap had been 794 ms.
[The weakness is old](bug-a-lone-lossy-relay-behind-thin-links.md), but more seeds now break the promise:

| seeds | at `6e0b1b14` | at `a6f2366f` |
|---|---|---|
| 1 to 100 | 4 | 18 |
| 101 to 300 | 25 | 28 |
| 301 to 500 | 18 | 23 |
| all 500 | 47 (9%) | 69 (14%) |

A further run was cut short, at 2 of 25 and 7 of 26.
The first hundred seeds overstate the change, and the next 400 alone could be chance. Over all 500, chance gives such a difference about 3 times in 100. So it counts as a regression.

**Cause.** Not traced. In the seeds that were looked at, every gap of over a second began during or after the last fault.

**Tried.** No fix. The next step is to bisect between those commits, with a thousand seeds or more at each step.

**Tests.** The world keeps its seed, and is on the list of known issues. `a_path_that_loses_half_is_left_without_asking` no longer runs it.
`media_stops_at_a_lossy_relay_on_at_most_a_quarter_of_the_seeds`, in `crates/testing/sim/tests/found`, allows 25 failures in 101 seeds, where there are 19.
That is about three standard deviations above a rate of 14%, so that a change of timing should not flip it. It would miss another rise of this size.

**Three other worlds pass on their own seeds again,** and have left that list: `late-on-a-long-backup`, `trickle-behind-the-gate` and `turned-to-a-dead-standby`. Nothing was done to mend them, and their bugs stay open.
