# A relay of 40,000 calls, on one machine

Code: `testing/bench/src/big`, and `daemon/lanes/io.rs`. It follows [a budget for the big relay](../speed/a-budget-for-the-big-relay.md).

## The problem

The first promise is for a relay that carries 40,000 calls, and that had only been shown in the simulator. In the lab a packet costs 17 µs in all, so 32 cores end at 11,000 calls.
Separate machines don't help: in transit such a relay has 448,000 datagrams and 4.6 Gbit/s each way, three times what a tunnel between our machines carries, and an edge has 2.2 million datagrams.

## The trial

A tester's prototype of 750 lines made the parties cheap, and left the relay that dies as it is. A lean party cost 0.4 µs a packet, and the library 4.3 to 7.
All calls were audio, the fleet had one or three sites, and no call was refused for lack of time. These runs are of `6a4c57e6`:

| killed | machine | usable, % | longest gap, ms |
|---|---|---|---|
| transit, 25,000 calls | 10 cores | 100, 100, 100 | 160, 164, 192 |
| transit, 40,000 | 10 cores | 95.6, 99.9, 94.9, 100; on a slow host 51, 7 | 211, 193, 216, 199; 475, 1,639 |
| the same, 6 lanes | 32 cores | 99.98, 99.78; 0 in an invalid run | 200, 200; 980 |
| edge, 24,000 parties | 10 cores | 100, 100 | 157, 156 |
| edge, 40,000 parties, one sibling | 10 cores | 98.9, 100; on a slow host 37, 15, 31 | 207, 197; 223, 271, 400 |
| the same, 12 lanes | 32 cores; another such machine | 62, 8, 11; 100 | 3,300, 500, 1,300; 198 |
| the same, 8 lanes, three siblings | the same two | 11, 6, 5; 17 | 6,200, 6,000, 6,300; 1,020 |
| edge, 80,000 parties, 24 lanes | 32 cores | 0, in three invalid runs | |

On ten cores the burst used 8.8 to 9.7 of them, and the lab's rule still called those runs valid. In a site of four, each party's election sent 15 to 20 signals and cost its successor 50 µs, against 20 in a site of two.

## The options

| question | option | |
|---|---|---|
| an edge's last miles | sockets, or AF_XDP over veth | 2 to 3 µs a packet at each end, or about twelve more cores, by the benchmarks' figures. Not tried |
| | rings that `meshline relay` opens if a variable is set, as in the trial | the shipped program would read shared memory with `unsafe` code that only a test needs |
| | **rings behind a trait,** which only `bench big-edge` supplies | the lanes, their spool and their overload are the shipped code. `meshline relay` pays for one empty iterator in each batch |
| the edges of calls in transit | processes with rings | 14 to 18 cores for them alone, by the trial's figures |
| | **the shipped `Relay`, inside the rig** | the trial's choice. It had to run real ones first, to vote on the directory. Now one more real relay is the only voter, and has the mailbox |
| the link state of 140 sites | made-up advertisements | they would miss the probes, and the news that the death itself causes |
| | **136 more such relays** | one core in all, of which half checks signatures |
| siblings | as many lanes as the victim | an idle sibling then has twice the time that a real one would |
| | **as many lanes as a full one has cores to spare** | 60% of the victim's in a site of two, and 30% in one of four. By the rule of admission it is 56 and 34 |

The parties are those of `bench relay`: the same generator and the same check, which now also keeps each stream's gaps and losses in one cache line.
The lab's judge is not used, since it records every packet, and a run has a hundred million. Its definition of *usable* is.

For a herd, `Fault` takes another case, the two ends get a second way round in `world.rs`, and `hosted.rs` narrows a link. Every datagram between sites passes there.

## Fitting it on 32 cores

What the trial left out is not cheap. With RTCP, video, the library and 24 lanes, an edge of 22,000 calls took 15 to 16 cores, where the trial's took 5.5 to 7.5 on 8 or 9 lanes.

| tried | found | so |
|---|---|---|
| a site of two, 24 lanes, with refused calls placed again at once | 12,945 to 13,883 admitted, after 46,000 refusals | a refusal holds the next call back. With 32 lanes it admits about 17,600, and that is a miss |
| a site of four, 24 lanes and 7 at each sibling | only 2.1 to 2.5 cores idle in the burst, in four runs | 23 lanes and 6. That leaves a sibling 26%, which is less than a real one has |
| transit with 44,000 calls, one in 40 with video, on 16, 18 and 22 threads | the rig's edges were full before the kill, and video had gaps of seconds | 40,000 calls in all, one in 100 with video, on 21 threads |
| the same with no video, on 22 threads | 91% usable, with 3.0 cores idle | |
| prefetching the parties' state | the rig at an edge fell from 7.2 cores to 6.1 | kept |

The rule on idle cores was not changed to fit. In transit the rig still takes 17 cores, and all its threads are full in the burst, as is the sibling. So that row is the weakest evidence.

## The starting figures

`0dad1b8c`'s relay, on two machines of 32 AMD EPYC cores. These are all the runs with the final settings, in order.

| | cores that the host took | admitted | usable, % | gap in ms: median; longest | longest before the kill | |
|---|---|---|---|---|---|---|
| transit | 5.4 | 40,000 | 0.4 | 694; 2,507 | 177 | invalid |
| | 10.7 | 39,818 | 0 | 531; 6,338 | 4,676 | invalid |
| | 0 | 40,000 | 92.4 | 177; 670 | 125 | |
| | 0 | 40,000 | 67.4 | 172; 2,756 | 126 | |
| | 0.1 | 40,000 | 83.3 | 180; 652 | 133 | |
| a site of two | 2.5 | 18,221 | 98.5 | 136; 264 | 152 | invalid |
| | 0.7 | 17,994 | 99.4 | 131; 247 | 133 | |
| | 0.1 | 17,632 | 99.97 | 129; 201 | 149 | |
| | 0.5 | 17,110 | 98.8 | 137; 256 | 148 | |
| the same, admitting all | 7.5 | 22,222 | 43.3 | 206; 551 | 211 | invalid |
| | 0.1 | 22,222 | 91.7 | 155; 372 | 99 | |
| | 0 | 22,222 | 97.3 | 145; 318 | 88 | |
| | 0.3 | 22,222 | 97.2 | 157; 304 | 87 | |
| a site of four | 10.3 | 17,761 | 0 | 1,137; 22,202 | 11,114 | invalid |
| | 11.7 | 14,311 | 6.2 | 236; 444 | 5,825 | invalid |
| | 0.2 | 22,202 | 3.6 | 368; 5,119 | 151 | |
| | 0 | 22,222 | 6.1 | 415; 6,016 | 150 | |
| | 0.6 | 22,190 | 1.6 | 456; 6,026 | 154 | |

In a site of two the library's callers fare worst: 63 to 83% of their audio calls stayed usable when all calls were admitted, against 95 to 100% of WebRTC's. In a site of four, some video had not come back when the run ended.

## The gaps before the kill

Five of the trial's six valid runs of an edge on one machine had gaps of 0.7 to 4.4 s before anything was killed. **The host starts them, and the relays make them long.**

- In the table, no run from which the host took under one core had a gap of 200 ms before the kill. All four that had one lost 7.5 cores or more.
- In two of those, of an edge, the host never stopped a core for 100 ms, but the lanes were held up for 150 to 170. Siblings then took parties over from a relay that was alive: it had only 57 and 94% of them at the kill.
- To check that, a small edge with 3,000 WebRTC calls and three siblings was stopped for 100 ms. They took all 3,000. With 40,000 parties that is the takeover that lasts seconds, while the victim goes on working too.
- The trial's rig, run six times more, showed it once: 2,051 ms, with its own turns at most 20 ms late. So its rule for validity could not see it. The new one reads the time that the host takes.

**A wrong guess,** or at least one not borne out: that the trial's rings, which were mapped files, waited for the disk. That one run did have them on ext4, and three on tmpfs had no such gap.
But a small program that wrote to a mapped file never waited over 4 ms, even through `fdatasync`, and the new rig shows the same gaps with rings that are no file's.
