# Two relays for a packet

Code: `routing/gateways.rs`, `routing/placement.rs`, `minter/mint.rs`, `forward/links/gateway_choice.rs`. It follows [a record that is cheap to fetch](a-record-that-is-cheap-to-fetch.md#what-is-next).

## The problem

The kernel takes half of a packet's time, so work on our own code can't double the calls. But between two sites of 60 a tester counted 3.55 relays for each packet, where two would do.
From the costs of an edge and of a transit relay, the tester estimated a gain of 1.4 to 1.6. The aim was twice the calls between two sites of eight.

## The options

| option | a packet crosses | result |
|---|---|---|
| **a mesh:** every relay is a gateway, with a trunk to each far one | 2 | kept for wide links between sites of up to 16. It needs nothing of the backend, so it serves TURN and old credentials too. Its trunks grow with the square |
| every relay is a gateway, in crews | about 3 | wide links in large fleets already had this |
| **the same, with edges that face each other** | 2 | kept, and in a mesh too |
| edges on a link's few gateways | 2, until those are hot | built, in "Draw a call's name so that its edges are gateways that face each other", and taken back: see [a hot link](#a-hot-link) |
| every link has all relays in crews, as far as trunks allow | 2 to 3 | not built. A narrow link would have many thin trunks, which cost bytes between sites and notice loss late |
| a new ranking of edges, by the call and both homes | 2 | not built. About ten files work out a call's edges from its name, old credentials need the old rule, and it can't follow load |

**Placement changes no relay's rule.** The minting service already drew names to avoid stopped relays. It now appends a counter until both edges suit, which takes as many hashes as a site has relays.
The standby is the second in rank, so it is still any sibling, and a dead edge's callers spread as before. A gateway now sends straight to a caller's edge if that is in its crew, so pairs hold when another gateway fails.

That cost to the service was not measured: `bench minter` has no running relays, and so places nothing.

The service asks 128 relays a second, so it hears from one relay of 8,400 only once a minute. But busy relays tell their siblings their load. So each answer names the hot spots of a whole site, and each site is heard about once a second.

## What each gains

`meshline bench peak eights-crash-webrtc-video`, on 32 EPYC cores, in turn:

| | calls admitted | times `6a4c57e6`, by medians | busiest lane, % | usable of those hit, % | longest gap, ms |
|---|---|---|---|---|---|
| `6a4c57e6` | 2,983, 2,810, 2,675 | | 85, 90, 88 | 100, 98.4, 75.1 (invalid) | 128, 166, 146 |
| a mesh | 4,001, 3,895, 4,191 | 1.42 | 74, 78, 77 | 98.2, 99, 98.5 | 146, 152, 145 |
| a mesh, placed | 4,251, 4,542, 4,405 | 1.57 | 75, 74, 76 | 98.7, 99.4, 98.9 | 145, 126, 133 |

**The aim of 2 is missed.** The calls that were not usable had lost over 1% of their video in the takeover, in a run of 16 s. No bystander suffered in a valid run.

On another day's host, with `most_busy = 0.55`, a mesh admitted 2,131, 2,160 and 2,108 calls, and placed crews 2,638, 2,431 and 2,259. So full trunks are worth 1.10 to 1.14 by themselves, whether the other trunks exist or not.
That trial is the commit "Try crews in place of a mesh, and placement for every call, by switches".

## Under faults

`meshline sim compare`, eight seeds each, with 80 calls between London and New York. Half are WebRTC, and a quarter have video. The mesh has sites of eight. The placed calls have sites of ten, of which eight are in crews.

| fault | usable of those hit, %: before; mesh | longest gap, ms | usable: before; placed | longest gap |
|---|---|---|---|---|
| the busiest edge dies, or pauses | 99.5; 98.3 | 143; 152 | 100; 100 | 122; 138 |
| it loses 10% | 99.5; 98.3 | 131; 162 | 100; 100 | 131; 152 |
| it is drained | all calls 100; 100 | 79; 80 | 100; 100 | 82; 80 |
| the link is cut | 100; 100 | 117; 117 | 100; 100 | 119; 119 |
| it loses 10% | 100; 100 | 152; 154 | 100; 100 | 150; 155 |
| it keeps half of its load | 100; 100 | 114; 104 | 100; 100 | 113; 111 |

None of those differences is beyond noise. A death hits fewer calls in a mesh, so of all calls 99.84% and 99.69% stayed usable.

Placing calls in a mesh leaves most of its trunks idle, and a standby's among them. On the same seeds that changed little: 98.2% of the calls hit stayed usable through a death, against 99.2, which is one call in 115.
With a lossy edge it was 99.1 against 98.3, and with a cut or congestion 100 for both. No promise broke.

`bench peak --sim 0.1` ran the other clients through `eights-crash`, where a simulated lane's fixed work counts ten times:

| | calls admitted: before; mesh | usable of those hit, % |
|---|---|---|
| WebRTC with video | 297; 479 | 100; 100 |
| TURN, with floating addresses | 376, which broke promise 4; 405, 421 | 100; 100, 100 |
| WebRTC with video and floating addresses | 225 to 266; 375, 394 | 91 to 98; **91, 75** |

The last row was worse at equal load too. An heir lost 6 packets of audio in a takeover, or now often 7, which is just over 1% of such a short call. Sites of four did the same, and the likely cause is that idle trunks between siblings notice a death later.
With the shorter takeover that floating addresses gained at the same time, the row admits 373 to 394 calls and keeps 96 to 100%.

**A mesh costs bytes while it is lightly used,** and that is beyond noise. For each byte of media:

| calls | before | a mesh | placed crews |
|---|---|---|---|
| 80 | 1.66 | 1.74 | 1.62 |
| 600 | 1.34 | 1.39 | 1.35 |
| 3,000 to 4,500, on real processes between London and Paris | 1.17 | 1.15 | 1.16, in a mesh |

So only a link that could take a tenth of every relay has one. Relays of `6a4c57e6` choose four gateways where these choose eight. With one whole site of each, and with every other relay, 80 calls on real processes all stayed usable through a crash and a cut.

## A hot link

Six simulated sites of six, with `host_scale = 0.1`, and two gateways in use for each link. WebRTC calls arrive until they are refused, and then the busiest edge dies.

| traffic | seeds | calls admitted: before; on the few gateways | usable of those hit, % | seeds that broke a promise |
|---|---|---|---|---|
| even, over nine links | 1 | 860; 905 | 98.3; 98.7 | 0; 0 |
| a third on one link | 1 | 728; 772 | 98.6; 98.6 | 0; 0 |
| all on one link | 8 | 309; 353 | 95.0; **86.8** | 2; **4** |

In the last row, four seeds lost packets before any fault, and the p99 delay was over 100 ms in seven, against two. The gateways fill with callers before the service hears that they are hot.
Later calls then take other paths, whose gateways have callers too, and [nothing books a gateway's time for transit](../../bugs/admission/bug-a-gateway-takes-more-transit-than-it-has-time-for.md).
A gain of 5 to 14% does not pay for that. So calls are paired only where the link has all relays, and no relay gets more callers than another.

## Wrong guesses

- That today's placement would admit about 1,700 calls, since three gateways in eight carry the link. The spare gateway sends its own callers' packets, and gateways ran at 85 to 90% where edges stop at 74.
- That the first design's check of hot spots was enough. It is a second or two late, and a link's two gateways fill in that time.

## What is next

Sites of 60 with links of the usual width still cross four relays. To place their calls, first book transit against a gateway's time. Then place only while the site is busy and the gateway is no busier than the rest.
The fluid model can't judge that yet, since it charges every call for two gateways.
