# Media stops more often at a busy relay that loses half

Status: mended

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

**Cause.** We did not find the commit that made it commoner, but traced the failures themselves, in a world with only the last fault. There were two kinds.

- The relay's loss made the estimator cut the link to the next site. A cut stands if loss then falls by 0.2, and its test could end after 16 datagrams. At 54% loss, chance gives such a fall about once in ten.
  The callers had just fled across that link, so the shaper dropped their audio for seconds.
- A caller that had fled to Mumbai from an earlier loss stayed there for 1.5 s, because its home was still held down for that loss.

**Fix.** While much loss is left, a test goes on until the fall is four standard deviations. Random loss is remembered up to 70%, and not 50.
A caller whose edge is losing packets by two accounts leaves without waiting for its trunk's verdict, even for a relay that is held down.

| with only the last fault | seeds that break promise 1 |
|---|---|
| before the caller's rules reached other sites | 6 of 40 |
| with the caller's rules | 9 of 120 |
| and the estimator's | 1 of 120 |

The whole world now breaks the promise on 6 of its first 150 seeds, or 4%.

**Tried.** Letting audio and signals overdraw the budget for repair twice as far as video. That also left 1 of 120, and broke the limit on repair, so it was not kept.

**Tests.** `media_flows_again_when_a_busy_sites_only_relay_loses_half`, in `crates/testing/sim/tests/found`, holds the world to the promise again. It replaces a test that allowed 25 failures in 101 seeds.

**Three other worlds pass on their own seeds again,** and have left that list: `late-on-a-long-backup`, `trickle-behind-the-gate` and `turned-to-a-dead-standby`. Nothing was done to mend them, and their bugs stay open.
