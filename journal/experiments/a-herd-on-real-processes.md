# A herd on real processes

`meshline bench big herd` (`testing/bench/src/big/herd.rs`) is [the rig for a big relay in transit](../decisions/testing/a-relay-of-40000-calls-on-one-machine.md), with two more real relays as ways round. Each is 10 ms longer, and has 60% of the capacity.
The link from the first relay to one edge is narrowed, both ways, to half of what it carried in the last two seconds. It has a queue of 100 ms, which drops at its tail. So half of the load is the excess.

## The runs

| calls | machine | legs that moved | moved again | the link's load afterwards, % | usable, % | longest gap, s | |
|---|---|---|---|---|---|---|---|
| 3,000 | 4 cores of a loaded one | 56.8% | none | 48 to 51 | 99.67 | 0.25 | valid, met |
| 10,000 | 32 quiet cores | 59.7% | **9.7%** | **39 to 51** | 99.97 | 0.21 | valid, missed |
| 20,000 | the same | all | all | 24 to 65 | 0 | 7.1 | invalid |
| 20,000, with edges that say when they are behind | the same | 95% | 93% | 17 to 78 | 0 | 5.9 | invalid |
| 28,000 | the same | 97% | 95% | 19 to 56 | 0 | 11 | invalid |
| 40,000 | the same | 99% | 57% | 21 to 64 | 0 | 12 | invalid |

**It is not shown at 40,000 calls.** In the four large runs the machine had too few idle cores, and the rig fell 0.9 to 1.8 s behind.
With 10,000 the load fell from 50 to 39% in the sixth second and came back, and the rig went from 7.5 cores to 16.4 in the burst. That swing was not traced.

That is not only the rig's fault. With 3,000 calls its edges and parties went from 0.8 cores to 1.3 in the burst, and stayed about 15% higher, and the first relay went from 0.2 to 0.5.
With 20,000 they went from 12.1 cores to all 22, and the first relay from 2.1 to 5.1. The profile of that growth is flat: more packets are switched and opened, and each leg asks for a reservation.
**A relay keeps time for a sibling's death, and none for this.** Whether real edges would also go to and fro is open. The rig's edges never learn that they are behind, but telling them did not help.

## In the simulator

`sim-herd.toml` at `a121cd83`, with the built-in world, **kept all four promises** and met all ten expectations. [The last run](the-planet-after-the-redesigns.md#the-herd), with measured round trips, had broken promise 4. What mended that was not traced, and it may have been the other world.

| fault | calls hit | usable | gap p50 / p99 / max, ms |
|---|---|---|---|
| the link is halved | 200,000 | 100% | 75 / 92 / 120 |
| it is cut | 200,000 | 99.98% | 102 / 157 / 202 |
| and again, 3 s later | 25,029 | 100% | 85 / 109 / 118 |

No call moved more than three times, and no link dropped a packet. The report also has 9,104 needless changes of edge, which were not traced. The planet was not run again.
