# A lane with twice its work still keeps too few calls usable

Status: open.

**Found by** [the figures beside 0.3.0](../../experiments/cheaper-packets-beside-0-3-0.md).

**How it shows.** Such a lane could carry half its calls, and the aim is that 35% stay usable. One run of three missed that for each kind of client, and seven of the nine had gaps of over a second.
The library's miss was 1.6% usable, with 80% of the packets delivered.

0.3.0 kept 35 to 46% in those rounds, so we took that for a regression. Eight runs of `one-double` side by side, on another machine, show that it has the fault too:

| relays | calls admitted | usable, % |
|---|---|---|
| 0.3.0 | 759 to 849 | 1.3, 2.6, 41, 41, 43, 44, 50, 50 |
| `f3b14ee3`, with the slack | 763 to 808 | 0.7, 20, 40, 45 |
| a development build with the cheaper packets | 745 to 782 | 1.8, 17, 40, 40 |

So few runs can't tell whether it has become more common.

**Cause.** Not traced. A lane that delivers 80% while no call is usable has spread the loss over all its calls, where whole calls should give way. [The work on overloaded lanes](../../decisions/admission/an-overloaded-lane-stays-useful.md) saw 15 to 48% with the library, and 32 to 100% before it, in single runs.

**Test.** Expected to fail: `peak/at_peak.py twice`.
