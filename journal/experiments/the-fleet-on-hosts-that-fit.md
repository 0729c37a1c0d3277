# The fleet on hosts that fit

[No earlier run of the whole fleet was valid](the-whole-fleet-on-separate-machines.md), and [1,000 relays with calls fill 32 cores](a-thousand-relays-on-one-machine.md#with-calls).
The aim was a valid run of 2,100 relays or more, in which 99% of the calls hit by each single fault stay usable and no promise breaks; and then 8,400 relays with 30,000 calls.

**It was missed.** Three runs of 2,100 relays were valid, and one of 8,400 with 4,100 calls. Each broke a promise, and none kept 99% for all four single faults.
In all four, control held. The runs found [a storm of probes](../bugs/failover/bug-probes-for-loss-kept-a-site-late.md), which is mended.

## The questions for more machines

1. **What does one site cost on a virtual machine whose traffic crosses a tunnel, and how long do such machines stall?** One machine has neither the tunnels nor the other hypervisors. Five hosts can answer this.
2. **When 2,100 relays have the cores that they need, do 99% of the calls hit by each fault stay usable, and do the promises hold?** That takes 35 hosts.
3. **Does anything that grows with the number of sites break at 8,400?** That takes 140.

## Method

The hosts were virtual machines of eight cores on AMD EPYC, whose speeds differ by up to twice. Their traffic crossed tunnels that ran on those cores, with an MTU of 1,500.
They were in eight zones 61 to 436 ms apart, and 10 ms apart within a zone, with 0.1% lost each way. Each ran one site and its callers, by `meshline lab host`. A tenth of the calls were WebRTC, and a twentieth had video.
The runs took 649 core-hours. The judge and its rules of validity did not change. **But the conditions were kinder than in the earlier runs:**

- The scenarios have a quarter or an eighth of the calls outside the two busy links. We chose that from the trials below, before the first run of each.
- Callers run in a real-time class. From run 10, lanes also run at nice -10, above their relays' other threads. The product does not do that by itself.
- We started up to a quarter more machines than we needed, and kept the quietest by a short trial. Run 12 had the quietest 35 of run 11's.
- The spare machines were removed during the warm-up or the first minutes of most runs, which changes the tunnels' configuration.

## Sizing one site

These had five sites of 60 relays, with about 780 parties at the busiest. Trial 1 lasted 100 s, and the others 42.

| trial | what was tried | valid | usable | probes a second for a relay |
|---|---|---|---|---|
| 1 | as in the earlier runs | no: all five hosts' callers were late | 32% | 2,200 |
| 2 | callers in a real-time class | no: one host's were | 45% | 1,370 |
| 3 | also no WebRTC | no: one host's were | 43% | 1,330 |
| 4 | as 2, and idle cores poll for 5 ms | yes | 62% | 650 |
| 5 | as 2, with two hosts for each site | no | 57% | 1,060 |
| 6 | the same, and idle cores poll for 0.2 ms | no | 54% | 2,220 |
| 7 | as 2, with the first [ring of watchers](../decisions/failover/two-watchers-for-each-relay.md); twice, with and without polling | no; no | 55%; 41% | 270; 300 |

A healthy site of 60 with about 600 parties took 3.2 cores for its relays, 1.2 for its callers and 0.5 for the tunnel. A node of a cell took 0.3 to 0.6 more. Above about 80% of a host, siblings took each other for silent, and it stayed full.
**Hypervisors withheld 2 to 48% of a host's time,** in spells of up to a minute, and stopped a core for up to 290 ms. So eight cores are too few for `fleet-quarter.toml`, and we had no larger hosts. Neither it nor `fleet-whole.toml` was run.

- Two hosts for a site were no better, as before: its inner hops then cross the tunnels.
- Polling about halved the withheld time of a light host. But a polling machine looks full to its hypervisor, and in run 8 one then stalled for 220 ms. Later runs did without.

## Every run

Each has the faults of `fleet-whole.toml`, and lasted 219 s. Runs 8, 9 and 12 are `fleet-quarter-light.toml`, and 11a and 11 are `fleet-whole-light.toml`. Run 10 has the calls of the first on the sites of the second, with 15 relays each.

| | 8 | 9 | 12 | 10 | 11a | 11 |
|---|---|---|---|---|---|---|
| relays; hosts | 2,100; 35 | 2,100; 35 | 2,100; 35 | 2,100; 140 | 8,400; 140 | 8,400; 140 |
| new in the code | the ring | its bounds; [a nudge](../bugs/failover/bug-a-false-alarm-silenced-calls-within-a-site.md) | as 11 | favoured lanes | as 10 | the storm's cure, and other changes of that hour |
| **valid** | **yes** | **yes** | **yes** | no: one host's callers, by 164 ms | no: three hosts' callers, and five hosts gave up | **yes** |
| calls at once | 2,194 | 2,195 | 2,196 | 2,192 | 3,513 | 4,126 |
| set up; usable | 99.1%; 92.0% | 99.9%; 92.4% | 99.9%; 93.1% | 99.7%; 92.4% | 78%; 62% | 97.0%; 85.5% |
| hit, and usable: a crash | 52, 13% | 59, 100% | 68, 100% | 70, 100% | 8, 75% | 4, 0% |
| a pause | 13, 100% | 7, 86% | 6, 100% | 59, 100% | 5, 60% | 6, 50% |
| a cut | 203, 3% | 203, 100% | 202, **30%** | 200, 98% | 204, 46% | 200, 0% |
| congestion | 207, 98% | 208, 94% | 153, 98% | 200, 97.5% | 202, 50% | 199, 0% |
| Paris goes dark | 96, 82% | 96, 84% | 93, 78% | 40, 68% | 78, 19% | 82, 59% |
| a rolling restart | 84% | 90% | 97.6% | 95% | 42% | 74% |
| calls that broke recovery | 250 | 3 | 6 | 37 | 1,101 | 1,108 |
| calls with a packet delivered late | 22 | 3 | 0 | 5 | 42 | 77 |
| calls that broke admission | 0 | 0 | 0 | 6 | 2 | 1 |
| control | held | held | held | held | held | held |
| probes a second, for a relay | 180 | 165 | 160 | 183 | **1,370** | 186 |

Between 8 and 9 a trial of 72 s had 30 relays on each of 35 hosts. It was valid, and broke recovery for two calls and admission for three. Its full report was not fetched.
Loss is judged over a whole call. So where a busy site's host was full at any time, as in runs 8 and 11, a fault's share says little of the fault.

## Where the time goes

This is run 11, the largest valid one, by `scripts/fleet_phases.py`. A call has recovered when its longest gap in the fault's window ends.
The shares are of all 1,120 cores, until 90% had finished. *Computing* is user time. *Sending* is kernel time, and so includes wake-ups. *Waiting* is idle time, and time that a hypervisor withheld. Disks took under 0.5% in every phase.

| phase | counted | limit | half | 90% | 99% | last | computing | sending | idle | withheld |
|---|---|---|---|---|---|---|---|---|---|---|
| start, until ready | 8,400 relays | 0.7 s | 13.4 s | 13.6 s | 14.6 s | 15.6 s | 17% | 24% | 51% | 8% |
| a call's set-up | 16,674 calls | 37 ms | 145 ms | 590 ms | 1.4 s | 24 s | 25% | 29% | 37% | 8% |
| a packet's delay | 97 million | 5 ms less | 19 ms | | 219 ms | 1.1 s | the same | | | |
| a crash | 4 calls | 40 ms | 91 ms | 113 ms | | 113 ms | 21% | 27% | 41% | 10% |
| a pause | 6 calls | 40 ms | 66 ms | 185 ms | | 185 ms | 21% | 27% | 42% | 10% |
| a cut | 200 calls | 45 ms | 242 ms | 694 ms | 1.4 s | 1.9 s | 22% | 27% | 40% | 11% |
| congestion | 199 calls | 45 ms | 115 ms | 155 ms | 204 ms | 224 ms | 22% | 28% | 40% | 10% |
| ten crashes in London | 131 calls | 40 ms | 218 ms | 606 ms | 813 ms | 863 ms | 24% | 28% | 39% | 9% |
| Paris goes dark | 82 calls | 50 ms | 144 ms | 284 ms | 4.6 s | 4.6 s | 26% | 29% | 34% | 11% |
| a denial, until in force | 8,400 relays | 0.14 s | 4.8 s | 5.8 s | over 10 s | over 10 s | 26% | 33% | 32% | 10% |
| a new directory | 8,400 relays | 0.14 s | 7.7 s | 9.0 s | 17 s | 46 s | 30% | 32% | 29% | 9% |
| a rolling restart | 3,964 calls | 20 ms | 75 ms | 2.3 s | 25 s | 58 s | 27% | 30% | 36% | 7% |

331 relays lacked the denial when the next change began, 10 s later. One of those may be counted as having the new directory when it had only the denial.

| limit | how it was counted |
|---|---|
| start | a handshake on the longest link, of 436 ms, and half of that for link state. A relay also waits 2.8 s by its own rule |
| set-up | one round trip, at twice the median packet's delay. Between sites that is 190 ms, where the library took 382 and WebRTC 815. Within a site they took 13 and 263 ms |
| a packet | the best path. The median call was 4.8 ms above it, and the slowest 1% were 56 |
| a fault | two intervals of audio, since one packet must be missed; 5 ms more for a way round, or 10 for the next site. A restart is announced, and needs only one |
| a change | one way from London to the farthest zone |
| processor time | 451,000 packets a second, each at 19 µs for two edges and two gateways, are 9 cores. **The relays took 394** |

**The hosts were busy, and mostly not with packets.** Relays took 36% of the cores, callers 5%, and tunnels and all else 13%. A relay with one or two callers spends its time on [wake-ups with cold caches](../decisions/speed/a-slower-beat-on-a-crowded-host.md). In the trial with 30 relays a host, no function had over 6% of their time.
That comes of putting 60 relays on one host, and says nothing of a server's capacity. It is what stands in the way of more calls here.

| phase | why the last were last |
|---|---|
| start | Waiting for others: the tail is short, and half of the time was idle. It took 7 s with 35 sites of 60, or 140 of 15. Which wait doubles it was not traced |
| set-up, the dark site, the restart | A slower machine. The last set-up, and the dark site's last call, had a party on a host that lost half of its time |
| the cut, ten crashes | More work. The hosts of the four busy sites were 74 to 83% busy, and fuller in any burst |
| both changes | A slower machine. 330 of the 331 late relays were on seven hosts, six of which lost half of their time. There the favoured lanes left the other threads little |

Of 981 calls with a gap of a second, 460 had a party on one of the 36 hosts that lost over a tenth of their time, 514 more at one of the four busy sites, and 7 neither. All 72 gaps of over 10 s were of the first kind.

## What the runs found

- **[A storm of probes](../bugs/failover/bug-probes-for-loss-kept-a-site-late.md)** in half of the sites of run 11a. In run 11 the worst site had 295 a second for each relay, against 3,900.
- **[A false alarm at the next site](../bugs/failover/bug-a-false-alarm-silenced-calls-within-a-site.md)** gave one WebRTC call in seven within a site a gap of 1.1 s, in run 8. We first blamed the edge's lease, whose waiver also lasts a second.
  With the nudge, such calls still lose packets at each alarm, and a fifth were unusable in run 10. Not attracting a party early when both are at one site should end that, at the price of a round trip in a real outage. That was not built.
- **The rig:** asking 60 slow relays whether they were ready could outlast the warm-up, which is why five hosts gave up. It now stops asking in time. That change has not been run.
- **The late packets,** which took up to 1.1 s, were [traced later on one machine](where-a-stalling-host-makes-packets-late.md). There a tunnel held them after their last edge.

## Still open

- **The cut took twice as long in the last two runs.** Its median gap was 97 to 123 ms in four runs, and then 242 and 241, on other hosts and with newer code. In run 12 New York's host lost a fifth of its time just then, and trunks that had been silent a moment before took 230 to 400 ms to fall silent again.
  That may be their wider margins. On one machine the programs of runs 10 and 11 do not differ: with 240 real relays and those 200 calls, their median gaps were 82, 88 and 86 ms, and 84, 88 and 83, in turn.
  Nor does the simulator show a change, with 360 relays: 83 to 84 against 77 to 83 ms on three seeds, and 89 to 99 against 88 to 98 on six with stalls of 50 ms.
- **A policer costs more than 1% of calls, even in the simulator.** With 200 calls on a link of 96 ms that falls from 30 to 14 Mbit/s, three seeds kept 97, 99 and 99.5%. Video stops for 210 to 260 ms at the onset, and again about 2.3 s later, when the estimator probes up to 20 Mbit/s. No test pins this yet.
- **A new directory fills a host of 60 relays** for a second or more, and bystanders then fell to 91% usable in runs 9 and 12. Favouring the lanes did not cure it. Two of run 12's six long gaps began then, and two others at one site in the first 12 s. The rest were not traced.
- **A library caller's packet can be judged up to 5 ms late,** where the estimates of two hosts' clocks disagree by 7 to 22 ms. We can't tell which is wrong.
- A pass needs hosts with cores of their own, and 16 of them for each busy site.
