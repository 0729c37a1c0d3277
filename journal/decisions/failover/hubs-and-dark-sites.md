# Hubs, hot regions and dark sites

*All figures are from the simulator, on the measured world. Each is one run.*

## The problem

`sim-planet` passed, but every pair of its sites has a wide link. Three less even worlds were then run at full size, and two broke promises.
On a backbone of hubs, 19% of attempts were refused, set-up took up to 21 s, a thin link was offered 234% of its rate, and a hub's outage made
gaps of 4.8 s. With heavy traffic between a few regions, one relay of sixty was overfilled, and dropped 459,000 datagrams. After an ocean link's cut, 93.5% of its calls were usable.

We did not have those files, so we wrote worlds of the same kinds: `sim-hubs`, `sim-hot-regions`, `sim-ocean` and `sim-pacific`.
We did not run them on the old code, so they may be kinder than the originals. A small world of 32 sites and six hubs was run on both.

## What each mechanism buys

[Routing](../../../docs/design/routing.md) describes them. At `2c0278f` each was switched off in turn, in the small world:

| usable, of the calls hit | a cut | a hub's outage | a transit relay's death | also |
|---|---|---|---|---|
| before this work | 71% | 40% | 96% | |
| now | 100% | 100% | 100% | 2.12 bytes between sites for each of payload; median stretch 2.9 ms |
| paths and detours ignore a link's width | 70.9% | 79.0% | 97.4% | promise 4 broken, 20 refused; but 1.90 bytes, and 1.8 ms |
| gateways copy nothing to the fallback relay | 99.5% | 70.8% | 100% | |
| callers keep no session there | 100% | 85.8% | 100% | |
| fallback sites are ranked by distance alone | 100% | 100% | 100% | |
| a leader is replaced at its first silence | 100% | 100% | 100% | |

So width costs a millisecond and a tenth more bytes. The ranking does not matter to a hub, whose near neighbours are all behind wide links. It does to any other site:
when Madrid goes dark in the world of `sim/tests/uneven.rs`, 100% stay usable with it and 46% without. This world says nothing for or against the leader's patience.
The limit on what one gateway sends was not switched off; it has only a unit test, and `sim-hot-regions` passing.

## A hub's leader

With all of that, `sim-hubs` kept its promises, but set-up took 2.4 s at p99. At a tenth of the calls it took 0.9 s, so the cause was processor time and not routing.
The ramp of 100,000 calls a second was smooth. New calls stalled only after Frankfurt went dark, and again while 230,000 calls went back to it.

Each of those calls asks about five leaders for its new route. A site's edges were held to 20,000 such requests a second, which protects a leader from its own site.
But a hub's leader hears from 99. It fell 400 ms behind, was replaced, and its successor granted little for 2.2 s.

| option | |
|---|---|
| a lower fixed rate | not tried: the load is too uneven. A rate that is safe when all 6,420 edges ask would take minutes over one cut that falls on 60 |
| the leader ignores requests when it is behind | not tried: it still has to read them, and the retries come on top |
| a window at each edge | chosen. It needs no message, and finds the rate by itself |

The window took four tries. The first two rows are from a shorter run with only the outage. Only the last two differ in nothing else; other work went on between the rest.

| | set-up p99, ms | refused | changes of leader | needless changes of edge |
|---|---|---|---|---|
| short run: the fixed rate | 1,903 | 4,417 | 16 | 5,937 |
| short run: a window that doubles in each round trip, and times the whole request | 953 | 988 | 3 | 1,307 |
| `sim-hubs`: the fixed rate | 2,431 | 3,637 | not counted | 8,389 |
| it grows by a quarter, times each leader's answer, and allows 50 ms of queue | 1,797 | 119 | 0 | 428 |
| the same, with 15 ms of queue | 1,822 | 837 | 0 | 138 |
| the same, and stranded calls get four times the initial window | 1,239 | 123 | 0 | 715 |

Timing the whole request hid a near leader's queue behind a far leader's round trip. And 50 ms of queue was too much, since a leader is also an edge:
in `sim-ocean` callers changed edge needlessly 5,172 times, and at 15 ms never. Last, a leader holds back new calls until every call that a failure has stranded
has a reservation again, and those took 5 s to pass through windows of two.

## What we got wrong

- **A false breach of promise 4.** In a small sampled world, seven calls were slow on a full link with no fault near. The simulator had left its sample
  5% of the link, and the sample's own admitted video needed more. The slowness ended at the very moment when the model changes that share, which gave it away.
  The first mend, twice the sample's admitted load, was too generous on a full link, and is now its share of the link. The runs with a window had the generous one;
  those at `bf113b2` had neither, and their usable shares are within a point of these.
- **A gateway could be given half a stream too many**, because a link's streams are rounded to the nearest. We first blamed the arithmetic of its headroom, and changed that to no effect.

## What is left

- A hub's outage leaves 91% usable at full size. The worst calls were only passing through it over long hops, and have gaps of up to 297 ms.
- The slowest set-up in `sim-hubs` still takes 6 s, and a few callers still change edge needlessly.
- `sim-planet` refused 1,399 attempts (0.04%) with the 50 ms window, where it had refused none. Its set-ups stall for some seconds after the outage, so the last step above
  should help. It has not been run again.
- The throng shakes no hands and keeps no fallback sessions, so [their cost](../../../docs/design/routing.md#a-dark-site) at full size is arithmetic.
