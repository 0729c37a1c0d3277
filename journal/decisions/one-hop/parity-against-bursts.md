# Parity against bursts

**The problem.** On a hop of 290 ms a resend is too late, and parity left 3% of a 5% loss that came in bursts of 15 ms on average. No call was usable. Rows were counted
as if losses were independent, from a loss that reads as nothing between bursts; and a lone call's rows were sent so close together that one burst took them all.

**What changed.** Bursts are recognised from two long runs, and remembered for up to 10 s. Blocks then use all the time that leaves a packet under 300 ms, get a fixed share of
rows, and are dealt by turns so that a burst costs each the same. Short bundles keep to their own blocks. A small block's rows are 28 ms apart. The budget saves up for longer.

`lossy-long-haul.toml` in the simulator, with its loss as a fault where it is in bursts. Ranges are over seeds 1 to 5, or 1 and 2 with 600 calls; those seeds were also used for tuning.

| calls | loss | lost before, % | lost after, % | usable before | usable after | wire ratio before / after |
|---|---|---|---|---|---|---|
| 1 | 5% in bursts | 1.27 to 1.70 | 0.10 to 0.58 | none | all | 6.04 / 6.51 |
| 1 | 10% in bursts | 2.42 to 3.38 | 0.59 to 0.73 | none | all | 6.77 / 6.88 |
| 20 | 5% | 0.01 to 0.03 | 0.00 to 0.02 | all | all | 1.86 / 1.82 |
| 20 | 10% | 0.28 to 0.75 | 0.00 to 0.03 | 45 to 100% | all | 2.00 / 2.08 |
| 20 | 5% in bursts | 3.18 to 3.62 | 1.13 to 1.52 | none | 0 to 10% | 1.76 / 2.12 |
| 20 | 10% in bursts | 4.79 to 6.20 | 1.56 to 2.73 | none | 0 to 5% | 1.94 / 2.16 |
| 600 | 5% | 0.02 | 0.02 | all | all | 1.41 / 1.40 |
| 600 | 5% in bursts | 3.11 to 3.14 | 0.40 to 0.85 | none | 33 to 93% | 1.37 / 1.71 |
| 600 | 10% in bursts | 4.72 to 4.99 | 1.78 to 1.88 | none | none | 1.54 / 1.71 |

On `lossy-links.toml`, where a resend is in time, every call stayed usable with 1 and 20 calls at 5% and 10% in bursts, and with 600 at 5%.

**The options** for spacing the rows after a block, at 5% in bursts:

| rows spread over | 600 calls: lost % | p99 ms | usable | 20 calls: lost % |
|---|---|---|---|---|
| a third of the block's length, 16 rows | 0.53, 0.87 | 287, 281 | 94%, 44% | 1.14 to 1.57 |
| half, 15 rows | 0.66, 0.65 | 299, 301 | 12%, 14% | 0.92 to 1.29; with more rows on thin trunks, 0.66 to 1.25 |
| half, the first rows closer together (chosen) | 0.40, 0.85 | 291, 293 | 93%, 33% | 1.13 to 1.52 |

**It misses the aim**, which was usable calls within a ratio of 1.7. A block must wait for its last member, so it trades loss against lateness, and both are at their limits. With 20 calls a
block holds two to four video frames, which are lost whole. A code over a sliding window would repair a burst as soon after it as its length allows; that is the next thing to try.

## More rows

Measured again at `d845489`, with 600 calls and 5% in bursts. All calls share each burst, so one long one decides a run.

| rows for 32 | usable, seeds 1 to 5, % | seeds 11 to 15, % | wire ratio |
|---|---|---|---|
| 15, as above | 67, 50, 0, 9, 22 | 32, 97, 0, 31, 0 | 1.71 |
| 17 | 78, 36, 66, 61, 93 | | 1.79 |
| **18** | 94, 62, 83, 0, 32 | 6, 99, 92, 91, 100 | 1.82 |
| 19 | 93, 12, 94, 62, 99 | 92, 95, 4, 99, 97 | 1.87 |
| 24 | 100, 100, 100, 96, 99 | | 2.05 |
| 24, gathered for 105 ms and spread wider | 85, 100, 100, 97, 8 | | 2.05 |

18 rows double the mean, from 31% to 66%, and are the most that stay under the ratio of 1.9 that the trunk's story allows. 24 would all but cure it, but no
ledger holds room for so much parity. Only bundles that are covered against bursts earn the larger budget.

## More for speech

Three calls in four have only audio, which is a tenth of the bytes. But on a busy trunk it rode in the same bundles as video, and was lost with it. While loss comes
in bursts it is now bundled apart, and gets 18 rows for 21. Video has 17 for 32, which pays for a part of that. The same scenario, at `08ac2f5` and just before it:

| | usable, seeds 1 to 5, % | seeds 11 to 15, % | wire ratio |
|---|---|---|---|
| 18 rows for all | 91, 27, 48, 99, 17 | | 1.81 to 1.85 |
| **speech apart** | 96, 98, 92, 82, 88 | 86, 99, 86, 85, 94 | 1.84 to 1.86 |

With 18 rows for 20 of speech and for 32 of video, the trunk's story went over its ratio of 1.9. The calls that still fail are mostly those with video.
