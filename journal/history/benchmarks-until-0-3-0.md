# Benchmarks until 0.3.0

*Moved here from the manual at `da657ad9`. Each figure names the commit that it is from.*

All figures are from virtual machines of 32 AMD EPYC cores. Their hosts had other tenants, so costs vary by a third from run to run.
The journal has [earlier runs](../history/benchmarks-until-61ee3f41.md), and [where the time goes](../decisions/speed/looking-for-work-that-need-not-be-done.md).

## Failures at peak load

```sh
meshline bench peak two-crash lone-hiccup    # about 25 s a row, on seven quiet cores
meshline bench peak --parallel --runs 3      # the rows of --list: 7 minutes a run, on 32
```

Each row pins relays' lanes to cores, finds how many calls they admit, and keeps offering a quarter more. Then one thing fails, and the [judge](../../docs/test/reports.md) counts.
A row is named `WORLD-TROUBLE`. Add `-webrtc`, `-turn` or `-turn-tcp` for stock clients, `-video` for video in a quarter of the calls, `-floating` for two floating addresses on each relay, and `-placed` to [place calls](../../docs/design/routing.md#placement) as the minting service does.

| world | cores | relays |
|---|---|---|
| `one` | 4 | one, with nowhere to fall back to |
| `two`, `three`, `eight`; `lanes` | 7, 11, 28; 14 | a site of so many, whose callers call each other; `lanes` is two relays of two lanes. `sixty` is for `--sim` |
| `lone`, `link`, `gateway` | 7, 8, 9 | one at each end. `link` has a way round, and `gateway` has two transit relays between them |
| `neighbour`, `sites` | 7, 14 | two sites of one, or of two, each full of its own calls |
| `eights` | 25 to 36 | two sites of eight, with every call between them. All relays are edges, so `/core` counts the cores of all |

| trouble | what happens | aim |
|---|---|---|
| `crash`, `isolate`, `cut` | a relay dies or is cut off, or the link is cut | 99% of the calls hit and 99.9% of the others stay usable, and all promises hold |
| `hiccup`, `pause` | a relay stops for 150 ms, or 3 s | the same unless it has no sibling; and loss is under 0.1% from 1 s after |
| `theft` | it has a quarter of its core for 5 s | loss is under 0.1% from 1 s after |
| `overload`, `double` | for 5 s it has 1.3 times, or twice, the work that it can do | that too. With video, 95% keep usable audio. Without, 70% of what it could carry arrives, to whole calls |
| `dark`, `restart` | one site goes dark, for good or for 3 s | 99% of its calls stay usable, and of its neighbour's. |
| `surge`, `steady` | as many calls again arrive in 5 s; nothing | 99% of admitted calls stay usable |

| column | meaning |
|---|---|
| `calls`, `/core`, `busy` | calls up at the fault; the same for each edge's lane; the busiest lane's percentage just before |
| `hit`, `others`, `audio` | percent usable: of the calls hit; of the others; of all, by audio alone |
| `deliv`, `gap`, `clean` | percent of packets delivered during the fault; the longest gap in ms; seconds after the fault until loss stayed under 0.1% |

A row that is `INVALID` or `NOT AT PEAK` proves nothing, and makes the exit status 2. A miss makes it 1. Each run's scenario and report stay in `--out`.
`--relays PROGRAM` measures another version's relays, and `--program` its callers too. `--sim 0.25` uses [the simulator](../../docs/test/simulator.md#processor-time), which needs no quiet cores. [`scripts/relay-on-xdp`](../../scripts/relay-on-xdp) puts the relays on AF_XDP.

In three runs of `ce2f9793`, **27 rows of 31 met their aim every time.** `two-crash-webrtc-video` and the three with a dark site did not. No run was invalid. One of `one-double` broke promise 1; no other promise broke.
"Before" is `61ee3f41` (one row, three runs), on another day's machine, **not in turn.** The median row admits 0.91 times its calls, and the worst 0.68.

| row | calls admitted, median; before | usable of those hit, % | before |
|---|---|---|---|
| `two-crash` | 958; 945 | 100, 100, 100 | 1, 0, 0 |
| `two-crash-video` | 611; 711 | 100, 100, 100 | 1, 0, 0 |
| `two-crash-webrtc` | 730; 779 | 100, 100, 100 | 0, 42, 0 |
| `two-crash-webrtc-video` | 541; 579 | 98.8, 97.1, 96.9 | 0, 0, 5 |
| `three-crash` | 1,973; 1,881 | 100, 100, 100 | 0, 2, 0 |
| `three-crash-webrtc-video` | 1,023; 1,184 | 99.1, 99.1, 99 | 0, 0, 0 |
| `eight-crash` | 5,969; 5,065 | 100, 100, 100 | invalid |
| `lanes-crash` | 2,002; 1,830 | 100, 100, 100 | 0, 1, 0 |
| `gateway-crash` | 1,155; 1,681 | 100, 100, 100 | 0, and two invalid |

[The journal](../experiments/peak-load-at-0-2-0.md) has every row.

Since then `busy` has come to count the kernel's receiving, and relays admit a tenth fewer calls. These are [five runs](../experiments/peak-load-after-the-wrong-answers.md) of `75b2047c`, in turn with `6a4c57e6`:

| row | calls admitted, median; before | usable of those hit, % | before |
|---|---|---|---|
| `two-crash` | 863; 966 | 100 in all | 100 in all |
| `two-crash-webrtc` | 656; 734 | 100 in all | 100 in all |
| `two-crash-webrtc-video` | 457; 502 | 98.6, 99, 99.5, **95.6,** 99 | 97.2, 98, 98, 98.7, 97.8 |

A WebRTC packet has since become [5 to 9% cheaper](#two-builds-within-a-few-percent). These are three runs of `f72fc086`, in turn with `6a4c57e6`. **The aim was 1.8 times the calls, and 1.3 for the library:**

| row | calls admitted | before | usable of those hit, % | longest gap, ms | before |
|---|---|---|---|---|---|
| `two-crash` | 835, 971, 976 | 1,087, 1,041, 995 | 100 in all, as before | 141, 162, 159 | 161, 162, 153 |
| `two-crash-webrtc` | 684, 644, 699 | 603, 642, and one cut short | 100 in all, as before | 86, 108, 88 | 130, 131 |

Between two sites of eight, a packet now [crosses two relays](../../docs/design/routing.md#placement). These are three runs in turn with `6a4c57e6`. **The aim of twice the calls is missed:**

| `eights-crash-webrtc-video` | calls admitted | for each core | times, by medians | usable of those hit, % |
|---|---|---|---|---|
| `6a4c57e6` | 2,983, 2,810, 2,675 | 186, 175, 167 | | 100, 98.4, and an invalid run |
| now | 4,001, 3,895, 4,191 | 250, 243, 261 | 1.42 | 98.2, 99, 98.5 |
| now, `-placed` | 4,251, 4,542, 4,405 | 265, 283, 275 | 1.57 | 98.7, 99.4, 98.9 |

With TURN callers, `link-cut-turn` keeps 99.8 to 100% of about 950 calls, and `gateway-crash-turn-video` all of about 675 ([three runs](../experiments/turn-at-peak-load.md#afterwards)). In one run of the first, **one call broke the first promise.**

For a dark site, these are five runs of `a5853219`, in turn with `6a4c57e6`. In the first, the machine waited 83 s for its host. [The journal](../bugs/failover/bug-a-full-sites-outage-is-heard.md) has more, and later runs in which `neighbour-dark` met its aim.

| row | calls admitted, median; before | usable of those hit, % | before |
|---|---|---|---|
| `sites-dark` | 1,870; 1,882 | 100, 99.7, 100, 100, 99.8 | 1.8, 0.5, 0.6, 0.6, 0.5 |
| `sites-restart` | 1,892; 2,002 | **24, 48,** 100, 100, 100 | 0.6, 0, 0.3, 0.4, 1.1 |
| `neighbour-dark` | 1,408; 1,396 | **0.4, 0, 27, 70, 63** | 89, 41, 4, 0, 0 |

## Stock clients at a floating address

    tests/stacks/floating

It places a call of each unchanged stack between two sites, which are 35 ms apart and 10 ms from the clients. Each site is a Linux bridge behind a Linux router, in network namespaces.
The relay that holds London's address is then killed, loses power, pauses for 1 s, is cut off for 1.5 s and is upgraded, four times each. Gaps are between packets of audio at the clients' host, where they are 20 ms with no fault.

All 13 calls outlive every fault, and no packet comes twice. With coturn, the first kill ends all seven that use TURN. The aim is a gap under 200 ms, and 100 for an upgrade.
[The gaps](../decisions/operations/floating-addresses-on-a-host.md#real-stacks) have been measured only on a shared machine, where a few missed it. [At peak load](../decisions/clients/floating-addresses-at-the-peak.md#afterwards-still-a-miss) nine runs of ten kept 97.4 to 100% of the calls hit usable, and **one kept 44%.**

## Whole calls, beside coturn

```sh
scripts/install-test-tools                        # for coturn
meshline bench relay library webrtc turn trunks   # as root. Also: lanes transit burst crowd idle
```

This measures the shipped relay, or that of `--program`, with encryption and repair on, but refusing no calls. coturn 4.6.1 is at its cheapest: channels, one thread, nothing encrypted.
Each call crosses two servers, and only packets that arrive intact count. Calls are added until 0.1% are lost, or 1% take over 50 ms. `+` marks a row whose generator gave out first. The exit status is 1 if an aim is missed.

| calls | each party sends |
|---|---|
| `audio` | 50 packets a second, of 40 to 160 bytes |
| `video` | 30 frames a second at 0.5 to 1.5 Mbit/s, and no audio. A frame's packets are of one size and leave together, as Chromium's do |
| `mixed` | audio, and in a quarter of the calls video as well |

Stock clients, by WebRTC or TURN, also send RTCP: 10 reports a second, or 17 with video. With two servers, one trunk has all the calls.
`trunks` spreads them over 16 servers, or over `--servers N`, so that each trunk is thin. The cores of all servers count.

Each server has [its own cores and veth](../decisions/speed/a-fair-rig-over-veth.md), and pays for its own receiving. Without root it uses loopback, where senders pay for receivers.

These are medians and ranges of [three runs](../decisions/speed/the-targets-calls-in-the-benchmark.md#the-starting-figures) of `6a4c57e6`. **In the first two the host took about a tenth of the cores,** so the quiet third is given too.
Rows with `xdp` use [AF_XDP](../../docs/design/lanes.md#input-and-output), and the others sockets. Calls a core are calls over the processor time used. Aims in bold are missed by the median.

| one lane | calls a core | times coturn | in the quiet run | aim |
|---|---|---|---|---|
| `coturn audio` | 271 (251 to 295) |  |  |  |
| `library audio` | 801 (646 to 823) | 2.72 (2.57 to 3.04) | 2.72 | **3** |
| `webrtc audio` | 555 (499 to 582) | 1.99 (1.88 to 2.15) | 1.88 | **3** |
| `webrtc audio xdp` | 644 (461 to 1,232) | 2.52 (1.78 to 4.08) | 4.08 | **5** |
| `turn audio` | 563 (485 to 671) | 1.93 (1.91 to 2.48) | 1.91 | **2.5** |
| `coturn mixed` | 217 (177 to 240) |  |  |  |
| `library mixed` | 458 (405 to 522) | 2.18 (1.87 to 2.59) | 2.18 | 2 |
| `webrtc mixed` | 345 (287 to 352) | 1.62 (1.44 to 1.62) | 1.44 | **2** |
| `webrtc mixed xdp` | 401 (284 to 658) | 2.29 (1.53 to 2.62) | 2.62 | **2.5** |
| `turn mixed` | 370 (312 to 380) | 1.75 (1.54 to 1.76) | 1.54 | **2** |
| `coturn video` | 154 (149 to 166) |  |  |  |
| `library video` | 253 (224 to 278) | 1.52 (1.45 to 1.87) | 1.52 | **1.7** |
| `webrtc video` | 241 (204 to 250) | 1.51 (1.32 to 1.62) | 1.51 | **1.7** |
| `turn video` | 299 (216 to 332) | 2.00 (1.40 to 2.01) | 2.00 | 1 |
| `coturn mixed on 16` | 177 +, 204; one climb failed |  |  |  |
| `webrtc mixed on 16` | 265 (251 to 266) | 1.50, 1.30 | 1.30 | **2** |
| `turn mixed on 16` | 300 (295 to 321) | 1.69, 1.57 | 1.57 | **2** |

Today's TURN server is [no cheaper than that](../decisions/speed/turn-on-the-lanes.md#what-it-gained): 1.87 times coturn for audio (1.72 to 2.31), 1.85 for mixed calls (1.63 to 2.02) and 1.85 for video (1.73 to 2.12).

Two rows were measured again with `46cde0e6`, in three runs in which the host took cores:

| one lane | calls a core | coturn's | times coturn | aim |
|---|---|---|---|---|
| `webrtc audio` | 647, 583, 551 | 316, 257, 259 | 2.05, 2.27, 2.13 | **3** |
| `webrtc mixed` | 397, 356, 304 | 204, 186, 181 | 1.95, 1.92, 1.68 | **2** |

The library's callers send no RTCP, while coturn's do. That is a sixth of an audio call's packets, and adds to the library's ratios.
At half the limit, the library's p99 delay through two edges was 5.6 to 6.2 ms in the quiet run, and up to 48 in the others. The aim is **3**. The rig adds about 2, and [batching](../decisions/speed/a-flat-profile.md#the-beat-against-the-delay) most of the rest.

These are from one run each, on sockets. The other trials are among the earlier runs.

| | found | aim |
|---|---|---|
| eight [lanes](../../docs/design/lanes.md) over one: transit; edge | 4.3; 7.1 times | **7**; 7 |
| an idle relay: one lane; eight | 0.8; 1.2% of a core | 1; **1** |

### Two builds, within a few percent

```sh
meshline bench relay webrtc --media mixed --against path/to/other/meshline   # or: --against coturn
```

One run differs from the next by up to 40% on a shared host. So this runs both programs at once, under the same load, and moves their servers to each other's cores ten times a second.
It prints how many times the other's calls a core carries, for each of three runs. It needs six cores. `--calls` sets the load, and a gain usually shrinks as that nears the limit.
On six cores of a crowded Xeon, with 300 mixed calls, a program against itself gave 1.010, 1.012 and 1.012.

`46cde0e6` against `6a4c57e6`, on sockets, in three runs. The benchmark leaves out a pair that has lost packets, as happened while the host took cores:

| | times the calls for each core | pairs left out |
|---|---|---|
| `webrtc audio` | 1.09, 1.08 | 1 |
| `webrtc mixed` | 1.08, 1.06 | 1 |
| `webrtc video` | 1.07, 1.05, 1.05 | |
| `library audio` | 0.98 | 2 |

The kernel takes half of a packet's time, so [no work on Meshline's own code can double these](../decisions/speed/a-record-that-is-cheap-to-fetch.md#how-far-from-the-roofline).

## A relay of 40,000 calls dies

```sh
meshline bench big transit          # about a minute a run, on 32 quiet cores
meshline bench big edge --site 4    # or --site 2
meshline bench big herd --calls 10000 --lanes 4 --threads 16
```

The relay is a real process among 140 sites, with default settings, and gets SIGKILL. Every packet's sender, number, bytes and age are checked, and every message.
In `transit` it forwards 40,000 calls over links of 35 ms. As an `edge` it has both parties of 22,222, 10 ms away, of whom 40,000 use WebRTC.
A tenth of the calls are between the library's callers, who send a message every 2 s. At an edge one call in 40 has video, and in transit one in 100.

The aim is that all calls are admitted, 99% stay [usable](../../docs/test/reports.md#words), and the four promises hold. A miss makes the exit status 1.
A refused call is placed again. `--admit-all` turns admission by processor time off, `--stall` stops the relay for 100 ms in place of the kill, and `--no-kill` is a control.
The report also says [where the time went](../experiments/where-a-big-relays-recovery-goes.md): when each phase of the recovery ended, what the siblings' lanes did meanwhile, and who was last.

But for the third row, which is a little older, these are all the valid runs of [the last changes](../experiments/where-a-big-relays-recovery-goes.md#after-the-changes), on 32 AMD EPYC cores. They were not made in turn with an earlier program. No packet or message was wrong in any.

| | lanes; a sibling's | calls admitted | usable, % | longest gap, s | promises |
|---|---|---|---|---|---|
| `edge --site 4` | 23; 6 | all 22,222 | 99.90, 99.95, 99.82, 99.94 | 0.27, 0.20, 0.22, 0.20 | held |
| `edge --admit-all` | 32; 19 | all 22,222 | 99.95, 99.96, 99.97 | 0.19, 0.18, 0.18 | held |
| `edge` | 32; 19 | **19,338** | 100 | 0.16 | held |
| `transit` | 10; 6 | all 40,000 | **91.5, 78.1** | 0.52, 0.70 | held |
| `transit --calls 26667 --lanes 7` | 7; 4 | all 26,667 | 100 | 0.50 | held |

**Transit misses the aim at 40,000 calls.** The rig's own edges are full in that burst. In the last row a lane of the sibling has as many calls, and the edges have time.
Both parties of 40,000 calls at one edge [do not fit on this machine](../experiments/where-a-big-relays-recovery-goes.md#what-stands-in-the-way).

`meshline bench big herd` kills nothing. It narrows one link of the calls in transit to half of its load, and gives them two ways round, each through a real relay.
Its aim is that 45 to 70% of the legs move, at most 1% move again, and the load swings by at most 10%. [That is missed](../experiments/a-herd-on-real-processes.md): with 10,000 calls 99.97% stayed usable, but 10% of the legs moved again. No larger run was valid.

| a run is `INVALID`, with exit status 2, if | |
|---|---|
| under a tenth of the cores were idle | in any 100 ms of the second after the kill |
| the rig fell behind | by 20 ms in 1% of its turns, or by 150 ms once; or it lost a datagram |
| the host interfered | by stopping a core for 100 ms, or taking 5% of the cores for a second |
| the relay had under 95% of the calls | as after a stall that its siblings took for its death |

**Last miles do not cross the kernel,** so this says nothing of calls for each core. Trunks do, over loopback. [The journal](../decisions/testing/a-relay-of-40000-calls-on-one-machine.md) has the reasons.

| part | what stands in for it |
|---|---|
| an edge's last miles | rings in shared memory, with no loss or jitter. The relay runs as `meshline bench big-edge`, which differs from `meshline relay` only by those, and by timing its lanes. So does the sibling in transit |
| WebRTC parties | the scenarios' model of ICE, and packets with the headers of SRTP and SRTCP but no cipher |
| the edges of calls in transit | the shipped state machine, inside the rig. They refuse no call for lack of time. Their parties, but for the library's, are embedded as TURN's are, and drop repeated and late packets themselves |
| the other sites | one such relay each, with no calls. None is a fallback site, and there is no way round the relay's site |
| siblings that are full too | idle ones, with as many lanes as a full one has cores to spare |
| a cell | one file, at a relay of its own |

## The sidecar

`meshline bench sidecar --loopback 1000` gave 10.5 µs a packet, in one run without RTCP. So a core is full at about 950 legs of audio, and [misses the aim of 2,000](../decisions/speed/what-a-sidecars-packet-costs.md).
In `examples/sfu/run.py`, twelve kills of the SFU's edge left gaps of 86 to 184 ms. On overloaded cores they reached seconds.

## The roofline

```sh
cargo run --release -p meshline-emulation --example packet_cost -- audio 500    # or: video 200
```

This runs real edges and callers with no kernel. A packet must be decrypted once and encrypted once at an edge, and that is the least that it can cost.
The figures are nanoseconds a packet at one edge: the median of three runs, divided by one profile.

| | audio, 500 callers | video, 200 | what would remove it |
|---|---|---|---|
| AES-GCM: **the roofline** | 200 | 540 | another format |
| waiting for the caller's state, and copies | 230 | 460 | huge pages save about 100 and 140 |
| each leg's review, once a second | 80 | | reviewing only on a change |
| switch, scheduler, meters and session | 490 | 910 | no function is over 5%. Video has no [fast path](../../docs/design/trunk.md#the-fast-path) |
| **all** | **1,000** (970 to 1,060) | **1,910** (1,670 to 2,030) | |

With 5,000 callers audio takes 1,280. Off the fast path, as on a lossy last mile, it takes about 600 more.
In the whole calls above, audio costs an edge 3,800 ns with AF_XDP and 6,000 on sockets, and video 7,200 and 8,600. The difference is mostly [the kernel](../decisions/speed/a-flat-profile.md#where-the-time-goes).
[The journal](../decisions/speed/a-flow-table-and-a-fast-path.md) has what each change gained.

With 6,000 calls on twenty simulated sites, **1.39 bytes cross between sites for each byte of media** ([where they go](../decisions/failover/bytes-between-sites.md#with-fuller-trunks)).

## Whole scenarios

`scenarios/steady.toml` has 1,000 calls, a quarter with video, on 18 relays and three etcd nodes. In three runs they carried 202 to 214 calls for each core, and **the aim is 500.**
Each relay has only 110 callers, so its bundles are nearly empty, and the kernel and the stores alone take more than that aim allows. Size a busy relay by the benchmarks instead.

With every caller a real one, a machine [can't hold 40,000 calls](#a-relay-of-40000-calls-dies): a packet costs 17 µs in all, nearly half of it at the callers. [These runs](../experiments/three-versions-in-turn.md#killing-a-big-relay) change only the number of calls.

| | calls | cores used | usable of those hit, % (aim: 99) |
|---|---|---|---|
| `big-relay.toml` | 10,000; 11,000; 13,000 | 17; 19; 24 | 100; 100; **88** |
| `big-edge.toml` | 8,000 | 9 to 11 | **95.2**, 99.9, **97.6**, **96.7**. Before: 24 to 28 |
| the same, where each caller has its own address | 4,000 | 10 | **68** |
