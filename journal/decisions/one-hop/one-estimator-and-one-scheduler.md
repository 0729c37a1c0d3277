# One estimator and one scheduler

At `7a31842` a link was paced at its configured rate. When it shrank, a second control system had to fight the first, and 24 mechanisms
decided a packet's fate. All were tuned on a tail-drop queue of 100 ms. Behind a real shaper 43% of the calls hit stayed usable, and behind a
queue of 10 ms no call had come back to the link 24 s after it recovered. [Congestion](../../../docs/design/congestion.md) describes what replaced them (`12f3035`).

## How to tell congestion from loss

| option | |
|---|---|
| Loss alone, as in CUBIC | Not built. A long link with 10% random loss must carry its full rate, since repair hides that loss |
| A trend of delay alone, as before | A policer and a 5 ms queue have no trend |
| A finer classifier: six time scales, and two more signs for thin trunks | That was the old design. Each new kind of queue needed another rule |
| **Cut on either sign, and let the cut be its own test** | Sending half for 80 ms drains a real queue, and stops a policer's loss. Random loss and a longer path do not respond, and the cut is undone |

A wrong cut costs about a round trip in which some video goes round the link, and no call is moved until the test has passed. So the detector can be quick.
With the capacity halved, over twelve seeds, the cut came this long after the first feedback could:

| queue | ms |
|---|---|
| tail drop, 5 ms | 34 to 79 |
| tail drop, 100 ms or 2 s | 47 to 67 |
| policer, 10 or 100 ms | 24 to 67 |

On a path that changes every 2 s (steps of up to 150 ms, 30 ms of jitter, 20% loss in bursts), 1.2% of the changes set off a cut, and 0.1% one that passed its test.
Nearly all are a step in delay that jitter smears into a ramp.

The old detector reported a queue that *others* keep full. The new one finds that its cut does not help, and undoes it. Such a link is then long and lossy, and routing leaves it for that.

## What a turn is

Deficit round robin by packets is fair and useless for video: with too little capacity every stream gets part of every frame, and nobody sees a picture. A turn is now one frame.
The scheduler sees no frame marks, since media is sealed. It goes by send times, and by the shorter packet that ends a frame.

## What we got wrong

- **An idle gateway could not probe.** Probes were spaced by the gateway's own share of the link, which is next to nothing while it is idle. They go by the link's rate now.
- **Probing up to twice the demand** kept a healthy link limited, and padded, for seconds. Calls need only 1.15 times.
- **Resends made their own congestion.** Loss was declared by the smoothed round trip, so all that a deep queue held was sent again. The latest sample counts too, as in RFC 9002.
- **Reordering looked like a policer.** It smears one burst of loss over several intervals. Counting evidence more slowly on such a path cut false confirmations from 10 in 768 changes to 2 in 2,304.
- **An expired packet cost its stream a turn.** In a long round some streams met one at every turn, and were never served.
- **The delays of several trunks were mixed out of order**, which hid the trend on a link with few calls.

## What did not help

Most failures left in the second sweep are two sites whose only link falls below what audio alone needs, behind a deep queue in both directions. Feedback is then
late by both queues, and false alarms have doubled the load by the time of the cut, so the estimate is too high. We tried these on 1,347 fresh worlds with a `congest` fault:

| | worlds that break promise 1 or 4 | usable, of calls hit |
|---|---|---|
| before | 50 | 71.85% |
| a turn that holds a key frame at the minimum rate; no far standby taken for a detour | 48 | 71.85% |
| **and delays in order, and a test that believes a fall in loss of 20 points** | **40** | **71.99%** |
| and a drain that lasts until the round trip falls, as in BBR; and an estimate bounded by the gateway's own share of what arrived | 40 | 71.72% |

The last two cured three of the twenty worlds that we had studied, and nothing on fresh ones, so they were left out. 
## The drain that lasts, after all

The check from outside then failed on eight video calls behind a 5 Mbit/s link with a 2 s queue and no way round. The sweep has few such worlds.
The simulator showed three faults. False alarms tripled the load before the first cut, so the queue grew to 1.4 s. The drain ended by the clock and left 0.5 s
standing, which no detector of a *rising* delay can see. And receivers had asked for minimal video before the cut was confirmed, so the link seemed to need little.

| twelve seeds of that world | gaps of 1 s or more | longest | 700 fresh seeds of the second sweep: failed, usable |
|---|---|---|---|
| before | 8 | 6.2 s | 19, 78.2% |
| **the load before the cut is remembered, and the drain lasts while the one-way delay shows a queue** | **6** | **2.0 s** | **18, 77.9%** |
| and copies wait for four times the trunk's queueing delay | 3 | 1.8 s | 15, 78.1% |

The last made two pinned worlds fail, so it is not in. That world therefore still breaks promise 1 on half of its seeds.

## Copies that fed the queue

We guessed that a congestion window was the cure, and made worlds to test it: two or four sites, 6 to 24 calls, and a link that falls to 30 to 85% of its load
behind a queue of 0.3 to 2 s. News of a queue is late by both directions' queues, so the round trip rises before the one-way delay is known to.

| 60 worlds with no way round, and 59 with one | broke promise 1 | mean of the longest audio gap | usable, with a way round |
|---|---|---|---|
| before | 16 | 527 ms | 90% |
| detect by the round trip, and measure by the one-way delay | 26 | 732 ms | 81% |
| correct the estimate for as long as late feedback comes | 16 | 555 ms | 90% |
| copies wait for four times the queueing delay | 11 | 402 ms | 87% |
| no copies at all, as a bound | 8 | 348 ms | 84% |
| **copies go round a link that has a queue, or not at all** | **11** | **421 ms** | **90%** |

So the fault was in the copies: a trunk behind a growing queue looks dead, and what it had in the queue was sent into the same queue again. On 42 fresh worlds
the rule took 9 failures to 7, and the world of eight calls above from 6 seeds of twelve to 1.

Using the round trip for everything, as BBR does, also helped (10 of the first 41 worlds became 7, and 96% stayed usable with a way round). It takes a queue in the other
direction for its own, and the emulated `congest` always narrows both, so the gain may be the emulator's. It was left out.

The second sweep does not show the gain: 93 of 10,002 seeds broke promise 1 on a congested link, where 91 had. Routing and much else changed in between.

What is left are long links that fall to a third, and links with too little for the audio alone. One round trip of 230 ms at three times the rate already queues 0.5 s.
