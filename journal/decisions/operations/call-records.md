# A record of each call

**Since replaced in part:** [there are no keepers now](records-without-keepers.md). The ticket and the three points stand.

**The problem.** Each edge logged a line when a leg left it. A killed edge logged nothing, a call that moved left several lines on several
hosts, and none of them said what the receiver got. So the fleet could not compute its own main number. [The documents](../../../docs/operate/records.md) describe the result.

## Where the history is kept while the call lasts

| option | cost | why not |
|---|---|---|
| the mailbox | a write for each call, 17,000 a second at the target, where a cell stores 8,000 | it would compete with call control |
| edges send checkpoints to two keepers | 1.2 million signals a second at the target, at one each 10 s | a rolling upgrade restarts both keepers of a long call |
| the caller alone | nothing | a WebRTC party keeps nothing for us, and one point can't tell a last mile from the overlay |
| **the ticket** | a longer ticket | chosen: it already outlives the edge, for both kinds of party |

The first two costs are arithmetic.

**The longer ticket was not free.** In the pinned world `replayed-to-a-far-refuge`, recovery broke on 79 of 300 fresh seeds, against 51 before. There 33 callers
fail over across a link of 4.5 Mbit/s, and each repeated its `Attach` after 60 ms, though no answer could come for over 300. The repeats were already a large part of the
link's load. Now a caller waits at least a round trip, and leaves its own meter out of the `Attach` that moves it. On 100 of those seeds, recovery then broke on 5.

## Beside the judge

Real processes, four sites of three relays, one run each, on a machine whose load average was twice its cores. Each cell has the judge's figure, and then the records'.

| | calls | usable | worst gap: median; longest, ms | packets lost | hit | usable, of those hit | blamed |
|---|---|---|---|---|---|---|---|
| an edge is killed | 120, 120 | 100, 100% | 40, 39; 133, 132 | 0, 0 | 30, 16 | 100, 100% | |
| a site goes dark | 120, 120 | 97.5, 98.3% | 39, 38; 233, 220 | 0, 0 | 38, 38 | 92, 95% | the overlay 2 |
| an edge is killed, and party A's last mile has jitter, loss and stalls of 170 ms | 120, 120 | 77.5, 78.3% | 187, 185; 260, 255 | 11, 11 | 19, 12 | 89, 75% | A's last mile 24, the overlay 2 |
| WebRTC parties, and an edge is paused | 643, 394 | 100, 100% | 37, 31; 126, 82 | 99, 57 | 37, 33 | 100, 100% | |

- The records find fewer calls hit. The judge counts every call that the relay carried, and the records only those that moved or needed a replay.
  The rest were probably calls whose audio also went on their backup.
- With a bad last mile the metric is lower than the judge's figure, because the judge looks for gaps only in the fault's window, and a record in the whole call.
- The WebRTC calls that ended in the run's last 20 s or so had no record yet.

Five earlier runs, made all at once, overloaded the machine, and four were invalid. The records still followed the judge (37 and 37% usable, 4 and 8, 73 and 78, 100 and 100;
76 and 63 for WebRTC), and showed two faults of ours:

- A stalled edge saw a gap in what its caller sent, and blamed the last mile. It now measures nothing there until it has caught up.
- Three calls of 200 were counted twice, since their edges ranked the keepers differently. Party A's edge now decides.

On separate machines, with [72 relays](../../experiments/a-thousand-relays.md), the judge found 20 unusable calls of 1,648, and the records 8 of 1,547. All 20 were WebRTC calls at or to a dark site, where records are
known to see less. With 270 relays they found 10 of 4,116, and 7 of 3,820.
