# The figures of 0.3.0

These runs are of `87a13d7f`, on 32 AMD EPYC cores. Only the blame in call records has changed since. [The manual](../../docs/test/performance.md) has the methods and most figures, and this entry has the rest.
There were three rounds, with seeds 41 to 43. In each, `6a4c57e6` ran first, as the relays under this version's callers and judge. Rows of a site of two ran three at once, and TURN's two at once.

## How quiet the host was

| seconds that the cores waited for the host, summed | round 1 | 2 | 3 |
|---|---|---|---|
| a site of two, and TURN | 20.5 | 0.6 | 0.6 |
| two sites of eight | 144 | 10 | 116 |
| beside coturn | 214 | 5 | 216 |
| `steady.toml` and the big relay | 2 | 1 | 350 |

## The runs that went wrong

| run | what happened | cause |
|---|---|---|
| `gateway-crash-turn-video`, 1 | 13% of those hit and 37% of the others were usable, with a gap of 1,044 ms. Promises 1 and 4 broke | not traced. It had admitted 880 calls, and was 86% busy. [Before](turn-at-peak-load.md#afterwards), the row admitted about 675 and kept all |
| `link-cut-turn`, 1 | 96.7% of the others were usable. Promises 1 and 4 broke | not traced. It ran beside the row above |
| `link-cut-turn`, 2 | a gap of 5,988 ms. Promises 1 and 4 broke | it looks like the call that [stays at its second site](turn-at-peak-load.md#afterwards) |
| `two-crash-webrtc`, 1 | 484 calls, where the other runs had 800 and 841 | not traced. The older relays were 64% busy just before, and not their usual 47 |
| `eights-crash-webrtc-video`, 1 | invalid: 4,371 calls, 96.6% usable, promise 4 broken | the host |
| the same with `6a4c57e6`, 2 and 3 | the first broke promise 4. The second was invalid: 2,623 calls, none usable | the host, in the second |
| `big transit`, 1 and 3 | invalid, as too few cores were idle in the burst. No call was usable | not traced. The host was quiet in the first. Earlier valid runs kept 78 and 92% |
| `steady.toml`, all three | it missed its `[expect]`, with a median stretch of 5.8 to 6.4 ms against 5 | probably [the longer beat](../decisions/speed/a-beat-that-fills-a-turn.md), which begins at 7% busy. These lanes are about 20% busy |
| `steady.toml` with `6a4c57e6`, 3 | invalid: 190 calls a core, and a gap of 228 ms | the host |

## What that says of the longer beat

It gains what it was meant to: the library admits 1.05 times the calls of `6a4c57e6`, where it had 0.93, and two sites of eight 1.8 times, where they had 1.4.
But it had been tried neither on a lightly loaded fleet nor on TURN's rows. The first costs 2.4 ms of stretch. The second now admit a fifth more calls, and seemed to do worse.
We did not show that the beat causes the stretch. If it does, a beat that begins to slow at a higher load should mend it.

TURN's rows were then run again with the same seeds, on a quiet host, in turn with `da657ad9`, which has the old beat:

| | calls admitted | usable of those hit, % | promises broken |
|---|---|---|---|
| `gateway-crash-turn-video`, old beat | 617, 574, 637 | 100 in all | none |
| the same, `c16b815f` | 677, 791, 700 | 100 in all | none |
| `link-cut-turn`, old beat | 897, 961, 970 | 99.4, **43.6,** 100 | 1, by a gap of 6 s; 4; none |
| the same, `c16b815f` | 1,239, 1,082, 1,072 | 100, 99.2, 99.8 | none; 1; 1 and 4. Both had a gap of 6 s |

**So we had guessed wrongly: both failures also come with the old beat.** A cut silences some call for 6 s in about half the runs, and now and then a whole run collapses. That collapse is not traced.

`eight-crash-turn-floating` was to come last, and the time ran out.
