# Telling congestion from loss

*Written between `8a79feb` and `27e4012`, with figures from working copies of that time.*

**The problem.** Capacity falls without notice. Repair must then stop and calls must move, while for random loss the right answer is more repair. A false
report on a link with no way round sheds video.

**The options.** Loss alone comes only once the 100 ms queue is full, and so does not tell the two apart. A level of delay can't tell a queue from a path that
has grown longer. Neither was built. What only a queue does is make the one-way delay *climb*, so that is the evidence: four even rises in the least delay,
at any of five time scales, or a slow sum of small ones.

One trunk of 72 ms, a quarter of its calls with video. From `cargo run --release -p meshline-trunk --example trade_offs -- congestion 3000`, a seed not used while tuning.

Median / worst ms beyond a round trip until the report, of 20 runs; least and most `delivered`.

| calls | capacity over load | ms | delivered | unreported after 5 s |
|---|---|---|---|---|
| 400 | 0.1 | 46 / 48 | 0.03 to 0.19 | 0 |
| 400 | 0.5 | 54 / 60 | 0.38 to 0.58 | 0 |
| 400 | 0.8 | 128 / 156 | 0.73 to 0.85 | 0 |
| 400 | 0.95 | 556 / 754 | 0.88 to 0.98 | 0 |
| 400 | 0.98 | 1138 / 1474 | 0.94 to 0.99 | 0 |
| 40 | 0.1 | 51 / 74 | 0.01 to 0.22 | 0 |
| 40 | 0.5 | 53 / 96 | 0.24 to 0.54 | 0 |
| 40 | 0.8 | 199 / 256 | 0.45 to 0.86 | 0 |
| 40 | 0.95 | 792 / 1815 | 0.52 to 0.96 | 0 |
| 40 | 0.98 | 792 / 1945 | 0.51 to 0.98 | 0 |
| 4 | 0.1 | 169 / 210 | 0.13 to 0.59 | 12 |
| 4 | 0.5 | 201 / 471 | 0.37 to 0.65 | 5 |
| 4 | 0.8 | 371 / 557 | 0.52 to 0.84 | 4 |
| 4 | 0.95 | 2468 / 2468 | 0.84 to 0.85 | 18 |
| 4 | 0.98 | 1554 / 2373 | 0.85 to 0.92 | 17 |

**What failed.**
- With ramps alone, a slight overload was too ragged: of 20 runs with 40 calls, 3 at 0.95 and 4 at 0.98 were never reported, and 400 calls at 0.98 took
  1,650 ms at the median. The slow sum fixed both.
- With one sample to a stretch, a lone call under changing jitter and steps gave 4 false reports in 32 s. Stretches now hold two samples, and the climb must exceed what the
  falls and the reordering say that jitter can do.
- Key frames through a 2.5 Mbit/s access link gave 4 reports in 20 s while only a burst of four times the usual rate was excused. Now it is one and a half.

**Known misses**, as they were when the table was made.
- A trunk with one video call is often not told: its own key frame fills the queue in one step. It relies on busier trunks of the same link, or on turning lossy.
  The same holds for a session that begins when the queue is already full.
- The first `delivered` rests on a few tens of milliseconds, picked for being bad, so it errs low: by up to 0.16 at 400 calls (with 5% random loss), and 0.47 at 40. Later reports on the same
  queue are close (0.66 to 0.71 for a true 0.7).

**Since then.** The first `delivered` is corrected by how far the load during the ramp was above the usual, a sixth time scale was added, and
[queues that were never seen to fill](clocks-behind-a-queue.md) are looked for.

**A slight overload was told late.** On 40 seeds with 400 calls, falls to 0.95 and 0.98 took up to 791 and 1,651 ms, where the story allows 700 and 1,400: a stretch of 170 ms
tells of a rise up to two stretches late. Summing stretches of 32 ms instead gave 567 and 1,421, but links shed calls for no reason in all three runs of a `surge` with frequent stalls, against none.
So the long stretches must still show two rises, and only the last is taken from short ones: on a trunk of over 50 Mbit/s, between machines that have not stalled for 2 s.
That gives 625 and 1,307 ms (`08ac2f5`), and nothing was shed in those three runs.
