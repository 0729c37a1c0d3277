# A light fleet gathered its input for too long

Status: mended.

**Found by** the benchmarks of 0.3.0, in turn with 0.2.1.

**How it showed.** `scenarios/steady.toml` had a median stretch of 5.8 to 6.4 ms. Its limit is 5, and 0.2.1 had 3.4.

**Cause.** A lane's beat reached 4 ms at 20% busy, long before it would refuse a call.

**Fix.** [The beat follows the figure by which the lane refuses calls](../../decisions/speed/delay-only-where-it-buys-calls.md). A copy of the scenario with half the sites went from 4.8 ms to 3.4. A light fleet uses about a tenth more CPU time.

**Test.** `the_beat_slows_only_as_the_thread_nears_its_limit` has the rule. The simulator has no beat, so only the lab shows the stretch.
