# Large simulations until `61ee3f41`

*Moved here from the manual at `61ee3f41`. Each figure names the commit that it is from.*

Everything here is **simulated**, with round trips measured by WonderNetwork (add `--world DIR` to each command).
[The simulator](../../docs/test/simulator.md#millions-of-calls) says what is modelled. Each figure is from one run with one seed.
The two runs at `8b2e0c2` had round trips that were modelled from distance.
Those that name no commit were taken before `e059e12`.

## The cost of link state

    meshline sim scale --out out/scale

[Cost, convergence and memory from 100 to 20,000 relays](../../docs/test/scale.svg)

| relays | sites | probes/s a relay | full mesh (computed) | link state/s a relay | fullest link, kbit/s | cold start, s | cut known, s | partition known, s | healed, s | KiB a relay |
|---|---|---|---|---|---|---|---|---|---|---|
| 100 | 10 | 20.6 | 12 | 8.8 | 15.3 | 2.9 | 0.8 | 2.3 | 0.7 | 712 |
| 525 | 35 | 21.7 | 66 | 15.9 | 7.9 | 3.0 | 0.8 | 2.7 | 0.8 | 518 |
| 2100 | 140 | 14.1 | 262 | 28.6 | 203.6 | 3.0 | 1.3 | 5.9 | 1.7 | 1448 |
| 8400 | 140 | 24.5 | 1050 | 10.4 | 32.7 | 3.0 | 0.8 | 4.6 | 1.4 | 814 |
| 20020 | 140 | 33.8 | 2502 | 8.4 | 33.9 | 3.0 | 0.7 | 2.9 | 1.1 | 969 |

These worlds have no calls, so every trunk is probed and only a probe can find a cut. Times are until the *last* relay
knows. The partition cuts off Asia. Memory includes the simulator's own, and for the smallest world the program's. The full
mesh is arithmetic: each pair of relays measures every 8 s. The row for 8,400 relays is from before gateways worked in
[crews](../experiments/what-the-planet-found.md), which would change it.

As sites go from 15 relays to 143, a relay's probes and link state together stay between 35 and 43 datagrams a second.

With `--link-mbps 4`, the fullest link carried 9.3 kbit/s among 10 sites and 7.7 among 35, which is under 0.25%. But only
probes are held to a share of a link. LSAs take the best paths, and with 140 sites they put 33 to 204 kbit/s on the
fullest, which would be over 1% of so thin a link.

## The herd

    meshline sim run scenarios/sim-herd.toml --out out/herd

At `1c2f9cd` it meets every expectation: 240,000 calls, none refused, 10,198 measured, no drop on any link, and at most three reroutes for a
call. It took under half an hour on two and a half cores. At `d888579` it met them again, with 100% usable and a longest gap of 121 ms. So it did with the request window, with 152 ms, and at `ac59df9`, with modelled calls paying for processor time, with 191 ms.

| fault | calls hit | usable | others usable | gap p50 / p99 / max, ms |
|---|---|---|---|---|
| the ocean link loses half of what it carries | 203,557 | 100% | 100% | 67 / 97 / 109 |
| it is cut | 165,079 | 100% | 100% | 94 / 115 / 118 |
| four more cuts | 0 | | 100% | |

At `8b2e0c2`, after most of [the fixes](../history/changes-until-61ee3f41.md#mended), it met every expectation and kept all four promises. No call was refused, all were usable and no packet was lost.
The longest gap was 199 ms, which is only just usable. It took 8,200 s of processor and 6 GiB.

## A relay with 40,000 calls dies

    meshline sim run scenarios/sim-big-relays.toml --sample 600 --out out/big

The world has 8,284 relays and 570,000 calls. **Now that modelled calls pay for processor time, it misses four of its nine expectations, and promise 4 is broken.**
That run, at `c8b628f`, measured 2,873 calls, and took 4,200 s of processor and 13 GiB. No call was refused, and the other three promises held.

| it was | run | calls hit | usable | gap p50 / p99 / max, ms |
|---|---|---|---|---|
| a gateway | free media | 51,566 | 100% | 100 / 123 / 125 |
| | at the prices | **17,180** | **88.2%** | 50 / 160 / 168 |
| an edge | free media | 47,141 | 98.2% | 122 / 176 / 210 |
| | at the prices | 47,119 | **74.3%** | 131 / 200 / 275 |

- **The gateway** is no longer one of 40,000 calls. The older run is from before gateways worked in crews, which spread a link over more of them. The busiest is now one near Tokyo, and
  its calls had no gap over 168 ms when it died. The two that the report names were spoilt by the edge's death, seven seconds later.
- **The edge's** three siblings end up with 75% of their cores busy, and fall up to 32 ms behind. Nine calls that the crash did not hit became unusable.
  [Smaller runs](../decisions/testing/what-modelled-calls-pay.md#the-big-edge) suggest that part of this is the model's, and part is real.

In the older run, the world's link state was the same in the two seconds after each death as seven seconds earlier.
Link-state traffic peaks every 3.5 s, when the sites, which started together, publish.

## The planet

    meshline sim run scenarios/sim-planet.toml --out out/planet

It meets every expectation, with modelled calls paying for their processor time. It took 23,000 s of processor (72 minutes on a busy machine) and 26 GiB, which **misses** the aim of 20.
These figures are from a working copy just before `07fd4a0`, so before links' prices weighed on paths.

Of 3,824,213 attempts 3,184 were refused and 5,946 had no answer when the run ended. No call was dropped, and 2,994,863 were up at once. Of the 11,985 measured, 99.89% were usable, with a median
stretch of 1.75 ms. All four promises held, and no queue dropped anything. Probes were 93,000 a second, and link state 71,000 with a peak of 517,000.

| fault | calls hit | usable | gap p50 / p99 / max, ms | with free media, at `fd7a2af` |
|---|---|---|---|---|
| the busiest transit relay dies | 30,548 | 100% | 67 / 173 / 188 | 100%; 57 / 144 / 164 |
| the busiest edge dies | 6,615 | 100% | 99 / 174 / 188 | 99.8%; 91 / 182 / 211 |
| the busiest link is cut (Singapore to New Delhi; before, São Paulo to Buenos Aires) | 69,724 | 100% | 87 / 111 / 138 | 99.2%; 79 / 101 / 110 |
| Frankfurt goes dark | 102,246 | 96.0% | 103 / 219 / 255 | 94.2%; 97 / 220 / 243 |

**The prices changed little here.** Modelled calls took at most 45% of a surviving relay's 25 cores, and held its input up by at most 52 ms. The gaps at the transit relay's death grew by 10 to 29 ms.
Other code changed between the two runs too, so neither that nor the gains can be put down to the prices alone.

**Refusals rose from 0.04% to 0.08%, and nearly all follow the outage.** Nine were for capacity, on calls from Ankara and Lahore to Tokyo. The rest were begun in the three seconds or so after Frankfurt went dark, and gave up
six seconds later, when six to ten reservation requests had gone unanswered. Only two had a party at Frankfurt; 2,103 had one at São Paulo or Buenos Aires. The likely cause, which we have not confirmed: a site leader
leaves new calls unanswered on any half-full resource for 1.2 s after each grant to a call that lost its reservation (`relay/leader/priority.rs`), and the
[request window](../decisions/failover/hubs-and-dark-sites.md#a-hubs-leader) spreads those grants over many seconds. At `bf113b2`, before that window, none was refused.

Before callers kept a [fallback session](../../docs/design/routing.md#a-dark-site), the outage left 76.5% usable.

A smaller machine can run the same 8,400 relays and four faults with a tenth of the calls, and of every capacity. These figures are older than fallback sessions:

    meshline sim run scenarios/sim-planet-tenth.toml --sample 500 --out out/tenth

| fault | calls hit | usable | gap p50 / p99 / max, ms |
|---|---|---|---|
| the busiest transit relay dies | 3,126 | 100% | 60 / 136 / 140 |
| the busiest edge dies | 920 | 100% | 85 / 162 / 174 |
| the busiest link is cut | 6,712 | 98.8% | 80 / 100 / 119 |
| Frankfurt goes dark | 8,562 | 65.5% | 152 / 407 / 482 |

All four promises held, and no call was refused. Of all calls 99.09% were usable, with a median stretch of 2 ms. Probes were
107,000 a second, and link state 93,000 with a peak of 583,000. It took 3,000 s of processor and 12 GiB.

At `8b2e0c2` it met every expectation and kept all four promises. Of 335,593 calls none was refused or dropped, and 24 were unanswered. The first three faults left 100% usable,
and Frankfurt's outage 94.1%, with a longest gap of 307 ms. It took 7,400 s of processor on a busy machine, and 13 GiB.

## Uneven worlds

    meshline sim run scenarios/sim-hubs.toml --out out/hubs
    scripts/calls-fit scenarios/sim-hubs.toml DIR

The second command solves a linear programme, to show that a world has the capacity for its calls. "Fits" is how many times over, without any one of its five busiest links.
In all four worlds every promise held, and no link that a fault did not touch dropped anything.

| scenario | calls at once | fits | refused | set-up p99, ms | usable: a transit relay dies | the busiest link is cut | longest gap, ms | run at |
|---|---|---|---|---|---|---|---|---|
| `sim-hot-regions` | 2,994,836 | 1.85 | 22 | 701 | 99.7% of 30,099 | 100% of 80,285 | 171 | as the planet |
| `sim-ocean` | 219,757 | 1.50 | 30 | 353 | 100% of 9,391 | 100% of 162,018 | 173 | as the planet |
| `sim-pacific` | 189,664 | 1.57 | 23 | 739 | 99.9% of 26,908 | 99.9% of 157,104 | 226 | `45abf7a`, with the final window |
| `sim-hubs` | 1,197,742 | 2 or more | 123 | 1,239 | 100% of 20,145 | 100% of 76,320 | 297 | the same |

In `sim-hubs` a hub also goes dark for 6 s. That hits 229,874 calls, and leaves 91.2% usable. From its return to the end, no measured call has a gap over 134 ms.
On 8 cores the oceans take 3 to 5 minutes, and the other two 18 to 28. [The journal](../decisions/failover/hubs-and-dark-sites.md) says what each mechanism buys.

## How calls outside the sample are modelled

**What is real.** Every leg of every call is attached to a real edge, as an embedded party (`wire/embedded.rs`), which is how TURN's allocations attach.
So the shipped code introduces the two edges, plans the routes, asks the site leaders, seals the ticket, refreshes the reservations and makes
every move, with real signals over real trunks. The relay has one interface for the rest, `relay/offload.rs`. Through it the model reads where media goes, and
tells each gateway how much it sends, which the gateway's estimator counts and its scheduler leaves free. The rates themselves do not pass through that scheduler.

**The fluid model's callers** are modelled. They have no token, standby session or control messages. They rank
relays as a credential does, and move to a sibling when their edge advises it. When an edge is killed, paused, drained or isolated, they attach to the standby with
their ticket after three access legs and 45 to 70 ms; when the site is dark, to the next site, where they stay. They
put up with a lossy edge, take a refusal as final, and are counted but not touched by `caller-offline` and `caller-roam`.

**Their media is a rate**, all that each party is allowed, with nothing bundled. It is laid on the edge's way out, and on each
link and gateway of the leg's route, and a change travels downstream as fast as media would. Every millisecond the
gateways of a troubled link are asked what they are doing with packets, and the rate does the same: it goes round by
its backup, or both ways, or is shed by its hash bucket. Rates fill the same queues as packets, and count in links' loads. In a
full queue a packet is as likely to be dropped as any part of the rate, and what spills counts as drops.

| left out | which way it errs |
|---|---|
| Rates don't keep trunks busy | against: failures are noticed later, and more probes are sent |
| Rates are not thinned by loss or by a full queue upstream, and nothing is bundled | against: links are fuller |
| Rates are smooth, with no key frames | in favour, but slightly where thousands of calls share a link |
| Rates are not repaired, and their replays take no bandwidth | in favour. So on a link that is over half full, the sample's replays and other copies get only the share of the free bandwidth that the sample has of the calls hit, or its share of the link's admitted media if that is more |
| A relay's cores are one pool, where real lanes are loaded a little unevenly | in favour |
| Handshakes and replays are done at once, ahead of waiting datagrams | against: a real relay paces both |
| Control has one core for each 25 Gbit/s of a relay's rate | against for an edge, which would use all its lanes; in favour for the leader of a site of faster relays, which would use one |

**Control takes time.** Each datagram, signal and handshake keeps its relay busy for [as long as was
measured](../../docs/test/scale.md#what-things-cost). Meanwhile its timers wait, and datagrams wait in its socket.

**Faults** are aimed 2.5 s ahead, by the routes of the fluid model, so `busiest` means busiest then. If the target has fewer
than 600 of the sample, a random choice of the calls on it hang up and are placed again, over a second, as real
callers under the same names, which lead to the same relays. These calls are short, which makes the bound on loss stricter. For the
fluid model, `calls_hit` is worked out from routes and gateways' ranks, without the second gateway of a braid.
