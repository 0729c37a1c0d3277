# Why the big relay's death was not survived

*Written between `6d452e7` and `921c8f8`, with figures from working copies of that time.*

**The problem.** `big-relay.toml` passed at no count. With 10,000 calls one valid run kept 80.5% usable, and another never
recovered, though half of the machine was idle. In the simulator it kept 100%, with gaps of 120 ms. All runs here are on 32 AMD
cores whose host was busy to varying degrees, so one run proves little, and several changes went in together.

## The run that never recovered

It was the emulator. It came back twice in two tries, each time as the first run on a fresh machine, with the emulator up to
0.6 and 3.3 s late on a third of a core for each thread. We found two ways for it to stay behind, and removed both at once:

- **Its wheel grew with every surge.** Each tick kept its own buffer, and a link of 900 ms has thousands of ticks. A surge made each in
  turn grow, so the page faults went on as long as the surge did. A fault cost 3.5 µs, but 15 where the host had yet to find the page.
  Now a tick with nothing due holds nothing, and the lab touches its memory before a large run.
- **Twenty threads slept on two locks,** and copied and allocated under them. Now a thread only tries a site's lock, and does only
  arithmetic under it.

The next run of 10,000, again a machine's first, kept 99.85%.

## The calls that were not usable

- **Frames were lost for good** when the last gateway of a site hesitated. With both silent, half of the frames went to the dead one,
  and nobody asked for them back when the other answered. In the simulator, 100 ms of extra delay just after the crash lost 665 packets; now it loses none.
- **The census slowed the relays** in the 150 ms before the fault, since it kept a sorted map and a list for each call. A late answer
  widens the margin of silence, and so the gap. It is now a hash set that is sorted on another thread. Its share of the gain was not measured.
- **The replay was a flood.** 100 ms of traffic in 40 ms more than triples the load of everything further on. The sibling fell 50 ms behind, and more
  trunks fell silent and were replayed. A large replay now takes as long as its oldest frames can wait, up to 120 ms.
- **Then the replay was too slow.** A turn that a busy relay missed was not made up, and three runs lost 550 to 10,231 packets. With turns made up, three lost none.

| after | calls | usable, of those hit |
|---|---|---|
| [prefetching](../decisions/speed/waiting-for-memory.md) in the callers | 10,000 | 0%, 0%; both invalid |
| the emulator, the census, the lost frames | 10,000 | 99.85% |
| | 14,000 | 0%, 79%, 69%; all invalid |
| prefetching in the edges, with 4 lanes and with 7 | 14,000 | 72%, 100%; both invalid |
| more lanes and crowds | 13,000; 12,000 | 0%, invalid; 57%, and 74% invalid |
| crowds at ordinary priority | 12,000 | 84%; and 88%, 67%, 95% invalid |
| a tick of 1 ms for the crowds | 12,000 | 99.98% |
| the slower replay | 12,000 | 99.06%, 72%, 95% |
| | 10,000 | 99.6% invalid, 100%, 100% |
| turns made up, on hosts that took 4 to 11 cores away | 10,000; 12,000 | under 2% in all five, all invalid |
| turns made up | 10,000 | **100%, 100%, 100%** |

**What failed.** Ordinary priority for the crowds made them late and helped nobody. Huge pages stalled them for 18 s.

**A wrong guess.** That halving the callers' cost on one core would double the calls on the machine. With every core busy a packet costs
nearly twice as much, and more threads only wait longer, so a valid run went from 10,000 calls to 12,000.

**Not mended.** A gateway whose only far gateway hesitates still replays to that very one. And a machine that is overloaded for good stays so: callers
change edge and relays replay, which adds to the load.
