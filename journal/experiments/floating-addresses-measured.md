# Floating addresses, measured

These runs followed [the mending of the long silences](../decisions/clients/floating-addresses-among-stalls.md). Unless a section says otherwise they are from a machine of 32 cores (AMD EPYC) that ran nothing else.

## At the peak

These are three runs of `bench peak --parallel`, three rows at a time. ICE's rows are `-webrtc` with no floating addresses, and ran just after.

| row, with `-floating` | usable of those hit, % | longest gap, ms | calls admitted | by ICE | share, % |
|---|---|---|---|---|---|
| `two-crash-turn` | 100, 100, 100 | 160, 106, 185 | 558, 579, 599 | 767, 731, invalid | **73, 79** |
| `three-pause-turn` | 100, 99, 100 | 161, 204, 168 | 1,189, 1,279, 1,255 | 1,335, 1,344, 1,311 | 89, 95, 96 |
| `three-crash-turn-video` | 98.7, 99.2, 99 | 150, 181, 115 | 740, 715, 773 | 1,070, 1,029, 931 | **69, 69,** 83 |

Every promise held in those nine runs. `bench peak` wants 99% with video too, so it calls the first run a miss. **Two rows miss the aim of 80% of ICE's calls.**
During ICE's third runs the machine waited for its host, 896 s over all its cores in that batch. `three-pause-webrtc` was then valid, but kept none of its calls usable and broke promises 1 and 4.

`eight-crash-turn-floating` ran only with the trial below. It admitted 2,624 calls and kept 100%, with gaps of up to 182 ms. A second run fell in the host's stall, kept 0.4%, and was invalid. ICE's row was not run.

## Where the calls go

These are single runs with no fault, in which both kinds are offered the same calls. The lanes refuse at about the same busy share, so no reserve is to blame in a site of two or three.

| calls up at 10 s | ICE | ICE, floating | TURN | TURN, floating |
|---|---|---|---|---|
| a site of two | 530 | 522 | 350 | 315 |
| a site of three, with video | 922 | | 726 | 561 |

The time goes to setting calls up. In the second second, with 160 new calls a second, ICE's lanes were 26% busy with 186 calls, TURN's 37% with 175, and those with floating addresses 39% with 130.
Admission takes much of that for load and scales it up, and a caller that it refuses by TURN is away for 13 s. The profile is flat: `memmove` has 8%, signatures about 5, and nothing else 2.
Floating addresses probably add their part by writing a record for each request, and by posting each check to every relay of an address. Those were not measured apart.

A trial (6614dde4, taken back) counted each request and post as one packet, and left that share of a lane's time out of admission. It ran in turn with the table above.

| row | calls admitted | change, % | usable of those hit, % |
|---|---|---|---|
| `two-crash-turn` | 622, 647, 642 | +10 | 100, 100, 100 |
| `three-pause-turn` | 1,146, 1,177, 1,177 | -6 | 100, 100, 100 |
| `three-crash-turn-video` | 804, 732, 800 | +5 | **97.4,** 99, **96.6** |

The last run may have met the host's stall. Still, lanes were up to 9 points busier at the fault, and fewer calls with video outlived it. That matters more than the calls admitted, so set-up should be made cheaper, and not only counted differently.

## Real stacks

These are 12 runs of `tests/stacks/floating --rounds 1`, four at a time on seven cores each. Each call met 24 kills, power losses, pauses and cuts in all, and 12 upgrades. Longest gaps are in ms, as median / worst.

| client | faults outlived | from it | to it | upgrade | return | twice | late |
|---|---|---|---|---|---|---|---|
| chromium by turn | 24 of 24 | 60 / 131 | 119 / 133 | 38 / 49 | 47 / 131 | 0 | 0 |
| firefox by turn | 24 of 24 | 58 / 140 | 120 / 178 | 42 / 58 | 44 / 149 | 0 | 0 |
| pion by turn | 24 of 24 | 60 / 130 | 120 / **214** | 44 / 49 | 46 / 120 | 0 | 0 |
| aiortc by turn | 24 of 24 | 60 / 144 | 116 / 178 | 40 / 50 | 50 / 147 | 0 | 0 |
| libdatachannel by turn | 24 of 24 | 60 / 148 | 120 / 145 | 37 / 50 | 44 / 149 | 0 | 0 |
| werift by turn | 24 of 24 | 62 / 131 | 120 / 174 | 42 / 66 | 42 / 194 | 0 | 0 |
| chromium by ice | 24 of 24 | 60 / 148 | 118 / 138 | 62 / 83 | 61 / 142 | 0 | 0 |
| firefox by ice | 24 of 24 | 58 / 130 | 118 / 169 | 58 / 76 | 64 / 127 | 0 | 0 |
| pion by ice | 24 of 24 | 59 / 130 | 118 / 180 | 39 / 59 | 45 / 152 | 0 | 0 |
| aiortc by ice | 24 of 24 | 62 / 152 | 123 / 161 | 62 / 81 | 64 / 321 | 0 | 0 |
| libdatachannel by ice | 24 of 24 | 60 / 140 | 134 / 180 | 60 / 77 | 64 / 127 | 0 | 0 |
| werift by ice | 24 of 24 | 60 / 184 | 120 / 161 | 43 / 64 | 44 / 371 | 0 | 0 |
| uclient by turn | 24 of 24 | | 92 / 128 | 53 / 61 | 56 / 142 | 0 | 0 |

With coturn, and its address routed at once to a second coturn, none of the seven TURN calls outlived any of three faults.

**Eight of the 12 runs failed their limits.** One client's gap after a fault reached 214 ms, and returns took up to 371 where 100 is allowed. Those are not traced.
The machine was not quiet after all: each batch waited 170 to 440 s for its host, over all cores. A return's figure covers the ten seconds in which the relay restarts and settles, so it catches any stall in them.

## An hour with no fault: a miss

Two relays of one lane served 800 TURN calls for an hour in the lab, with admission off, on the code before that mending. The lanes' threads used 56 and 61% of their cores on average, and 60 to 70% when sampled.
It was **a shared machine,** with a load average of 150 to 300 on 32 cores, and builds at low priority on the same four cores. The thread of the leases had nice -15, like the lanes, and not the real-time priority that a deployed relay has.

**Addresses moved 88 times,** with the returns, in 17 bursts. Each move took its records along, and no address began empty after the start. The callers' gaps were not judged.

A thread on each of the four cores slept for 4 ms at a time. It woke 30 ms late or more 1,322 times, and at worst by 122 ms. All but 8 of those were waits in the run queue, which real-time priority would have spared.
Within 150 ms of a burst's first move there was such a stall in 6 bursts, one of 15 to 30 ms in 8, and none in 3, of which one looks like a return. The lab's router is a thread too, and shared two nearly full cores with the callers.
So this shows that the priority is needed, and not whether it is enough. That takes a quiet host.
