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
