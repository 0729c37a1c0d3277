# The first moments of an overload

**The problem.** [Three kinds of row](../../experiments/peak-load-with-the-flow-table.md) still missed. `one-double` kept 21 to 36% of its calls, against an aim of 35. `neighbour-dark` once harmed the neighbour's own calls. Promise 1 broke in `lone-hiccup` and `lone-theft`.

**What the timelines showed.** A lane at twice its work can nearly carry all its calls, once their audio is bundled. The damage is done in the first 400 ms.
Callers hear of the overload only when the lane reaches their datagrams. Until then they resend and probe, which doubles the input. The backlog reached 270 to 310 ms, and 62 to 69% of calls were suspended.
In `neighbour-dark`, 119 of the neighbour's own callers left it and came back. They had probably waited behind 1,750 takeovers without being told.

Real runs here had eight cores of a machine whose others were all busy, and a core's speed changed by a third within seconds. **Each figure is one run,** so only large differences mean anything. The simulator ran at a quarter of the scale.

## What was kept

| change | measure | without it | with it |
|---|---|---|---|
| at a backlog of 20 ms, tell all callers at once | simulated `lone-hiccup`, usable | 30.5% | 96.1% |
| | real `lone-hiccup` | 0% | 10% |
| | real `neighbour-dark`, own calls, while guests also waited | 80.7% | 99% |
| | real `one-double` | 100, 45% | 55, 54, 48, 29% |
| | simulated `lone-theft` | **37.6%** | **29.4%** |
| a lane with no video skips the steps for video | backlog at the first suspension | 142, 207 ms | 149 ms |
| | real `one-double` | 0% | as above |
| a later step uses the latest growth, and not only its average | share suspended by the second step | 52 to 69% | 48 to 51% |
| one turn of 10 ms is evidence enough, as two are | real `one-double` | 49, 20% | as above |
| a suspended caller probes every 450 ms and not 180, and probes are dropped unread as media is | | not measured alone | |
| a caller that is suspended at home moves | simulated `lone-theft`, longest gap, with the rows above | 4,991 ms | 863 ms |
| it tries another site even if that says it is overloaded, and a lane at its limit takes a larger step | real `lone-theft`, longest gap | 1,568, 1,625 ms | 429, 1,172 ms |
| a WebRTC party's silence is counted only up to what has been read | real `one-double-webrtc`, usable | 19% | 36, 36, 19% |
| an overloaded lane's shaper holds no packet | real `one-overload-webrtc-video`, usable audio | 53, 75, 75% | 67, 79, 84% |

**Telling callers has a price.** One that has been told waits 200 ms longer before it flees. At a quarter of a core fleeing is right, so `lone-theft` keeps fewer calls usable, and recovers the rest sooner.

**The two WebRTC loops.** From a backlog of 180 ms every party looked silent, and was challenged 20 times a second. That added up to half to what the lane sent, and 79% of calls were suspended where 35% were later enough.
And a party whose video was limited had its audio held for up to 100 ms, on top of the backlog and of late timers. So video calls lost their audio, though no call was suspended.

## What failed

| tried | result |
|---|---|
| guests wait while the backlog is over 70 ms, and are taken 16 to a turn | `neighbour-dark`: the longest gap went from 492–716 ms to 911–1,067 |
| the same from 90 ms, 64 to a turn, for at most 300 ms | 1,002 and 1,163 ms, against 634 and 708. `lone-hiccup` gained, from 0 and 10% to 38 and 31% |
| suspending from 100 ms and not 130 | `one-double`: 30, 37, 48% |

Promise 1 comes first, so guests are taken at once. The commit "Keep late guests waiting at a lane that is behind" has the edge's part of that design.

We guessed that page faults or leaving the fast path made the first turns slow. They took 3% and 4% of the time.

## Other checks

These ran at `161ee140`, before the changes above.

- `sim-full-site.toml` has 4,508 calls, and keeps all those hit usable, with gaps of 115 ms at most. `sim-full-site-loses-ten.toml` drops none, and its longest audio gap is 199 ms. Both still pass after the changes.
- `last-mile.toml` loses 376 packets where it once lost 35. One video call lost 306 of them. On seeds 1 to 4, `61ee3f41` loses 18, 245, 35 and 137, and `161ee140` loses 73, 202, 57 and 343. Both keep 97.3% usable. Four seeds can't rule out a small rise.

## What is left

[The rows were then run beside the release](../../experiments/the-hardest-rows-beside-the-release.md).

- `neighbour-dark` can still ruin the neighbour's own calls, if that is over 90% busy. That, and `lone-theft` below, [have since been mended](own-calls-before-guests.md).
- `one-double` meets its aim narrowly, and not in every run.
- `lone-theft` still breaks promise 1 in most runs, and `lone-pause` in some. A starved relay is 300 ms behind, so it tells the last of its callers late.
- A real relay needs 80 to 150 µs for each guest, with its packets. So after a full lone relay's hiccup most calls have a gap of 200 to 400 ms.
- WebRTC calls at 1.3 times the work miss 95% of usable audio. Reading a packet costs about a quarter of carrying it, so dropping all video only just stops the backlog. The first suspension then uses an average growth that is out of date.
- TURN's threads still shed nothing themselves.
