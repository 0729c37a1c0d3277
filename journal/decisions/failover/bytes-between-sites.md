# Bytes between sites

**The problem.** On twenty sites, 2.52 bytes crossed between sites for each byte of media. The aim was 1.7, with 99% of the calls hit still usable.
The first is met (1.69 on that seed; 1.57 to 1.71 on ten fresh ones). **The second is not: 98.85%.** The old code kept 98.55% on four seeds.

## Where they went

Counted at every trunk between sites, in the first 20 s of that world, where start-up copies weigh four times as much as in a whole run.

| | bytes for each byte of media |
|---|---|
| sealed video, on 1.85 hops | 1.68 |
| sealed audio, on 1.88 hops | 0.25 |
| copies of audio on backups | 0.14 |
| start-up copies of video | 0.13 |
| datagram headers, two thirds of them for audio | 0.27 |
| packet and payload headers | 0.10 |
| acknowledgements | 0.11 |
| parity, retransmissions and replays | 0.06 |
| padding | 0.02 |
| probes, link state and signals | 0.02 |

Hops multiply all the rest. Audio is a ninth of the media, but on thin trunks each packet has a datagram and often an acknowledgement of its own.

## What changed

| step | bytes | usable, of the calls hit (seeds 1, 2, 3 and 31) |
|---|---|---|
| before | 2.50 | 98.55% |
| a price of 32 ms a link for video and 8 for audio; every other copy of audio; no parity for copies | 1.70 | 96.59% |
| the same, with a much higher penalty for hops over 105 ms | 1.92 | 96.87% |
| 40 ms; that penalty a slope; and the two mends below | 1.71 | 99.19% |

Those seeds were used for tuning, and those three rows also saved padding, which was left out. [Routing](../../../docs/design/routing.md#price) has the fresh seeds.
The weight makes no difference there beyond chance, so the default is 48, the least tried that meets 1.7 on the scenario's own seed (44 gave 1.71).

Longer hops showed two faults that had been there before:

- **The circuit breaker tripped on a failover.** A far gateway's death loses half of the frames for a round trip. Past 270 ms the receiver cut video for a second,
  after the failure was over: about 150 packets in all, several times what the failure itself lost. It now waits out a loss of whole frames. Waiting for any loss broke promise 1 in a sweep seed.
- **Two braids in a row could fall into step,** so that all of a call's audio reached one gateway. Consecutive hops now take turns of different lengths.

## What failed

- **A wrong guess: that every other copy of audio is always enough.** On 500 seeds of the second sweep, unusable calls among those hit rose from 1,415 to 1,627. Where the replay is late,
  or the primary is congested, the copies are all that arrives. They are now halved only on a sound primary whose replay is in time: 1,485, with a standard error of 57.
- **Not padding the last bundle of a batch** saves 0.02, and GSO allows it. Four of the trunk's stories failed with it, and the cause was not traced.
- **One price for audio and video** saves 0.08 more by a model of the routes, but there it cost a third of a point.
- **Not built:** shorter packet headers (0.01, computed) and lazy acknowledgements of audio on long hops (0.03).

## What is left

On 500 seeds of the first sweep, 2 fail (4 before) and 82.9% of the calls hit stay usable (83.1%). On 500 of the second, just before the breaker's last change, 7 failed (6) and 76.5% stayed usable (78.4%).

Of 61 unusable calls on the ten seeds, 46 met a cut in one direction. The sender can't learn of one in less than a round trip, so video on a hop of over 70 ms freezes for 200 ms.
Twelve more are two calls on very long hops, counted at each of six crashes, whose replays took over 300 ms.

## Bursts of loss on the only link

`lossy-links` once kept 95.8% on its own seed, where it needs 97%. Its bursts have exponential lengths with a mean of 15 ms, and all calls share each. In that run the failures lay together
at 27.4 s, and the link was reported as failed just after. In another run a burst of 113 ms did the same. Nothing crosses during a burst, so parity can't shorten it, and two sites have no way round.
No rule was added. Any change of bytes draws other bursts: that seed now keeps 100%, which is luck.

| seeds 101 to 110 | at 100% | the others |
|---|---|---|
| before | 6 | 99.8, 99.8, 97.7 and **95.8%** |
| after | 7 | 99.8, 99.8 and 98.7% |

## Every copy, on a link that loses packets

Sending every other copy was first allowed up to 2% loss. But a hop that is long enough to have copies has no time to retransmit, so the copies were also its repair.
In the world `levelled-onto-a-lossy-relay` (1% loss), on 100 fresh seeds, sending all of them above 0.5% raised the main number by 3.8 ± 1.5 points, and the bytes on the wire from 1.75 to 1.90 times the payload.

That world breaks promise 4 on 4 to 9 seeds in 100, before and after. Most are calls that begin within 0.3 s of the fault. Four more rules showed no gain beyond chance on 100 to 160 fresh seeds, and were left out:

| | main number, points |
|---|---|
| audio's parity goes ahead of video | +1.1 ± 1.6 |
| a retransmission is relied on only with 25 ms to spare | −0.4 ± 1.5 |
| audio is copied on any lossy path that has no time to retransmit | +0.3 ± 0.5 |
| no caller is sent to a sibling that has lost a packet | −0.1 ± 0.2 |

On its pinned seed the judge now blames a full relay in São Paulo for two slow packets of a call from Bogotá to Chengdu, which goes by Milan and Delhi. A trace of every relay showed
none of that call's packets in São Paulo. The test therefore passes over that one verdict, and judges the run again without São Paulo's relays, so that it hides no other.
Our first version passed over any verdict that named a site off the call's route, and a review showed that this could hide true ones. The judge itself still suspects every site near the way.

## With fuller trunks

The next aim was 1.45. `many-failures.toml` has only 400 calls, so most audio travels alone. The same twenty sites were therefore simulated with 6,000 calls, two relays a site, wide links and seed 32.
A run of 10 s without faults gave **1.39**, start-up copies included. One of 20 s with that world's first three faults gave **1.38**, and 99.5% of the 1,346 calls hit stayed usable. `61ee3f41` gave the same two figures.

Relays now [count their bytes by purpose](../../../docs/design/trunk.md#bytes). In a settled second, for each byte of media:

| first copies | second copies | repair | control | framing | all |
|---|---|---|---|---|---|
| 1.148 | 0.068 | 0.003 | 0.002 | 0.124 | 1.34 |

So the aim is met by load alone, and **nothing was cut.** These trunks are still not full: framing would fall further.
Not padding a batch's last bundle was tried again, and again four of the trunk's stories failed: two on finding a link's rate, one on the cap on repair, and one on queues in both directions. It was left out, and the cause is still not traced.
