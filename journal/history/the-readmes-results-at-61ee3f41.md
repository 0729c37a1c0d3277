# The README's results and limits, as they stood at `61ee3f41`

## Results

These figures are from `84367a9` or earlier. They were not taken again after [the fixes since](changes-until-61ee3f41.md#mended), except that
the ocean link, and the planet with a tenth of its calls, [met every expectation](../../docs/test/scale.md) at `8b2e0c2`, before the last few fixes.

The number that we care about most is the share of calls hit by a failure that stay *usable*: no gap of 200 ms,
at most 1% lost, and 99% of packets under 300 ms. These are simulated at `cba746e`, on three fresh seeds, with round
trips measured by WonderNetwork. Each run has one fault, which lasts 3 s. "No overlay" is `--plain`: each packet is sent once, through one
relay at each party's site and the direct link.

| usable, of the calls hit | the busiest link is cut | the busiest edge crashes | longest gap | bytes between sites for each byte of media |
|---|---|---|---|---|
| six sites: **Meshline** | **100%** | **100%** | 169 ms | 1.53 |
| no overlay | 0% | 0% | as long as the fault | 0.95 |
| twenty sites on six continents: **Meshline** | **100%** | **100%** | 190 ms | 1.76 |
| no overlay | 0% | 0% | as long as the fault | 1.02 |

Meshline sends about 1.7 times the bytes between sites: headers, extra hops and copies of audio. (Calls within one site send none.)
With 18 failures in a run, some of them cuts in one direction, 98.85% stay usable on twenty sites ([price](../../docs/design/routing.md#price)).
The command below makes the first two rows, and with `many-failures.toml` it makes the other two. Its figures will differ a
little: the measured round trips are not in this repository, so it uses [modelled ones](../../docs/test/scenarios.md#where-the-cities-come-from).

```sh
scripts/compare-with-plain scenarios/single-failures.toml
```

| | measured | more |
|---|---|---|
| six failures on six sites, on real processes | 100% usable in three runs of three on a quiet machine; longest gap 159 ms | [results](the-lab-beside-the-simulator.md) |
| 3 million calls on 8,400 relays (simulated; 0.3% of the calls send packets, and the rest are rates) | 0.08% refused; 100% usable when a transit relay, an edge or a link fails; 96% when Frankfurt goes dark | [scale](../../docs/test/scale.md) |
| an ocean link with 200,000 calls halves, then flaps (simulated) | 100% usable both times. In a smaller test, letting every call take the best path keeps 3% | [scale](../../docs/test/scale.md), [why](../decisions/admission/moving-without-a-stampede.md) |
| a relay with over 40,000 calls dies, among 8,284 (simulated) | **74% usable as an edge, and promise 4 broken,** now that modelled calls pay for processor time; 98% when they did not | [scale](../../docs/test/scale.md) |
| five faults on fifteen separate machines | 98 to 100% usable on four cores each, in three runs of three; on one overloaded core the promises held, but **two runs of three missed 90%, and the worst kept 23%** | [machines](separate-machines-until-61ee3f41.md#five-faults-on-fifteen-machines) |
| 1,000 relays on 44 machines, with 10,200 calls | **failed:** a pause broke the first promise, and then a new directory overloaded the hosts and the fleet did not recover. With 72 relays all four promises held through every fault and an upgrade | [machines](separate-machines-until-61ee3f41.md#a-thousand-relays) |
| 45 and 200 separate machines, with older code | all four promises held; but on one-core machines only 14 to 100% of the calls hit stayed usable | [machines](../../docs/test/machines.md) |
| whole calls for each core, against coturn | with the library, 1.9 to 2.4 times for audio and 1.5 to 1.6 for video; for WebRTC clients, 2.7 and 2.2 in one run. A lightly loaded fleet carries about 240 mixed calls for each core | [performance](../../docs/test/performance.md) |
| a relay with 10,000 calls dies, on real processes | 100% usable in two runs of three; the third was invalid and kept 91%, and **on a busier host even 8,000 collapsed.** One machine can't drive 20,000 | [performance](../../docs/test/performance.md) |

Each page says at which commit its figures were taken, and gives the worse runs too.

## What it does not do

- It carries two-party calls, and only their packets and messages: no codecs, mixing or conferences.
- A [stock WebRTC client](../../docs/use/webrtc.md) gets no repair on its last mile, and loses the packets that it sends to a dead edge. Through TURN it has no standby either.
- **For stock WebRTC clients the second promise is not exact.** Before the fixes, one of 2,000 random worlds delivered packets after 400 ms, and so did [a run on a small machine](the-lab-beside-the-simulator.md#the-harder-networks). [An edge can only predict their age](../decisions/clients/a-packets-age-for-a-stock-client.md). At `6e28a7f` none of 5,000 did, but 771 broke the first or the fourth, or overbooked a ledger ([the sweeps](../../docs/test/simulator.md#the-sweep)).
- On a [last mile](paths-and-hops-in-full.md#the-last-mile) that often carries under 100 kbit/s, a call without video loses 3 to 4 points more than plain UDP would, and on the worst trace 11.
  No recorded mobile network has been tried since that leg was rebuilt.
- Callers hear the loss of a whole site, as a gap of a quarter to half a second. Video also stutters when a long link (over about
  130 ms there and back) is cut in one direction only.
- **It needs processor time to spare.** It refuses new calls when it has none, and a relay that falls behind drops video.
  One that can't even read what comes loses audio too: `herd.toml` [fails on eight shared cores](../decisions/admission/a-relay-that-falls-behind.md).
- **The promises have known holes.** Of 5,000 random worlds at `6e28a7f`, 69 break the first or the fourth or overbook a ledger, and 110 with real queues, late hosts and last miles. None
  breaks the second or third, but they lack the faults of the known issues ([the sweeps](../../docs/test/simulator.md#the-sweep)). They were not run again in full after later fixes.
- While its mailbox is down, a call's messages are delivered but [not acknowledged](../../docs/use/control.md#the-record). A party that joins or restarts then has media but [no messages](../../docs/use/control.md#restarts), unless its app knows that it joins for the first time.
- The libraries hand over [one message for each round trip](../../docs/use/control.md#the-window), so that a crash repeats no more. In a burst, a sender that keeps state adds a write to each.
- **Congestion is handled roughly when calls are few.** Where 8 calls of 40 had to leave a link, from 8 to 21 did.
- **The mailbox is slow to heal across an ocean.** With its three nodes up to 86 ms apart, one that had lost its disk was out for 29 to 81 s
  while further faults fell, and two faults together stopped acknowledgements for up to 15 s. Nothing was lost ([the mailbox](../../docs/operate/mailbox.md#the-gate)).
- It admits 72 to 92% of the load that could fit and still survive any single failure ([how much](../decisions/admission/how-much-is-admitted.md)).
- It has never carried real callers, nor run over a real wide-area network.
