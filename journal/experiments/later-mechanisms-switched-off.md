# The later mechanisms, switched off

The core has tripled since [22 mechanisms were switched off in turn](each-mechanism-switched-off.md). We did the same for 13 that came later, on the core of `6a4c57e6`, with
[`meshline sim compare`](../decisions/testing/judging-a-change-by-rates.md). One build had a temporary switch for each, which was not committed. Every figure is simulated, on the built-in world.

A mechanism was to be deleted if it gained nothing even in the worlds for which it was made.

## In their own worlds

Scenarios had 12 seeds from 100, and rows 8. A figure in bold is beyond noise. A *story* is one of the relay's tests, and is a single run.

| switched off | world | on | off | |
|---|---|---|---|---|
| `brake` | `audio-behind-a-deep-queue`, `one-call-behind-a-deep-queue`, `sevenfold-fall`: longest gap, ms | 246, 810, 813 | **843, 11,364, 4,849** | kept |
| | the same: seeds that failed, of 12 | 0, 2, 2 | 2, **12, 12** | |
| `onset` | rows `half-policer`, `half-tail-drop`, `one-way-cut`, with library video alone: usable, % | 51, 94, 63 | **21**, 90, 63 | kept |
| `rush` | a slowed relay whose neighbour goes dark: longest gap, ms; loss, %; usable, % | 954; 3.7; 46 | **2,851; 5.8**; 49 | kept |
| `guest_queue` | the same | 954; 3.7; 46 | 654; 4.2; **40** | kept |
| `room` | the same | 954; 3.7; 46 | 770; 3.7; 46 | |
| | `hiccup-lone-relays`: longest gap, ms; usable, % | 196; 98.8 | 176; 99.4 | |
| | a full lone relay whose neighbour goes dark, a quarter with video: usable of all calls, % | 59 | **53** | kept |
| | the same: longest gap, ms; seeds that failed, of 12 | 3,785; 12 | **453; 2** | |
| `chores` | the slowed relay | 954; 3.7; 46 | 1,028; 3.6; 46 | |
| | a full site of two loses a relay, at a quarter of real speed: longest gap, ms; usable, % | 131; 100 | **135**; 100 | kept, weakly |
| `place_at_home` | `place-taken-while-away`, `admitted-away-from-home`: usable of all calls, % | 100, 100 | **57, 54** | kept |
| | the same: seeds that failed, of 12; calls admitted in the first | 0, 0; 2 | **10, 12; 3.8** | |
| `way_back` | `way-home-taken`, 40 seeds from 200: seeds that failed; calls admitted | 0; 4.35 | **18; 5.1** | kept |
| | `home-by-one-link`: seeds that failed, of 12 | 1 | 1 | |
| `way_in` | its story | the call that does not fit is refused | it is admitted | kept |
| `island` | its story: longest gap | it passes | 6 s | kept |
| `attract_early` | its story: longest gap | under 950 ms | 1,055 ms | kept, weakly |
| `rivals` | its two stories | a split site admits what fits | both leaders grant the link | kept |
| `fitness` | its story | passes | passes | |
| | 44 variations of it: sites of 7 to 12, loss one way or both, calls 3 to 15 s later | all are heard, nearly all within 300 ms | the same in each | **deleted** |

## In the sweeps

The change in the main number when each is off, in points, with twice its standard error. None is beyond noise, and neither is any other measure.

| sweep | switched off |
|---|---|
| second, 120 seeds from 6,100,000: 81.65% | `brake` −0.2 ± 1.5; `onset` −0.8 ± 1.5; `place_at_home`, `way_back` and `way_in` 0.0 ± 0.0 |
| WebRTC, 60 seeds from 6,100,000: 47.2% | `attract_early`: no figure changed, since simulated clients repeat no packets |
| severed, 60 seeds from 6,200,000: 61.4% | `island` and `fitness`: no figure changed. `rivals` 0.0 ± 0.0 |

## What this could not resolve

- A gain of under 1.5 points in a sweep, or in fewer than about one seed of 30.
- `request_window`, which acts only when half a million legs ask at once. It was not run.
- Rules smaller than a file, of which there are hundreds, and anything in call control, TURN or the packets' ages.

## What we learned

As the first time, we expected to delete several, and deleted one. Only `onset` moves a row of the fault table. Most of the others keep a promise in worlds that the sweeps hardly draw, and there the gain is large.
So the sweeps can't say whether such a mechanism is worth its lines: that depends on how often its world occurs in a real fleet, which nobody knows yet.

`fitness` had a leader stand aside when it had lost a link's gateways. In none of those worlds was it seen to act, so some later change has made it needless there. We did not find which.
Its story had gone on passing, since it asks only that calls be heard. `6a4c57e6` is the last release that has it.

`room` is a worse trade than [we knew](../decisions/admission/admitting-against-the-burst.md). With video, turning guests away keeps 6 points more of the calls usable, but it broke promise 1 in all 12 runs, against 2 without it.
It was left as it is, since it was chosen on real processes and these runs are simulated. It should be measured there again.

`place_at_home` and `way_back` keep promise 4 by refusing calls that would have fitted until the failure was over. `guest_queue` is a trade: it spares more calls, and
[the longest gaps may come with it](../bugs/admission/bug-a-slowed-neighbours-own-calls-often-suffer.md).
