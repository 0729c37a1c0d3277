# What modelled calls pay

*Written at `c8b628f`.*

**The problem.** In the simulator's large runs, all but a sample of the calls are rates. The relay had hooks for them: a kind of caller of its own, with seven
exceptions in the edge's rules. So those callers did not quite run the shipped code, and their media, handshakes and replays took no processor time.

## The hooks

| option | trouble |
|---|---|
| put them behind a Cargo feature | the usual build has the simulator in it, and so would have the feature; and the exceptions would remain |
| give modelled callers real trunks | six million handshakes and sessions |
| push the rates through the scheduler as packets | that is the cost which the fluid model exists to avoid |
| **use an interface that the shipped relay has anyway** | TURN's allocations had just become *embedded* parties, which have no trunk |

Modelled callers are now embedded parties, and the edge has no case for them. They are told to move to a lighter sibling, hand their reservations over, and look for the other party
as widely as real callers do, none of which they did before.

One interface is left, `relay/offload.rs`: three questions about where media goes, and one statement of how much of a link it takes. The gateway's estimator counts that rate and its scheduler
leaves it free, but the rate does not pass through the scheduler.

## The prices

A relay's cores are one fluid queue (`sim/machine/cores.rs`). Media keeps a share of them busy, replays and handshakes are added as lumps of work, and whatever the cores are behind by is added to the wait of
every datagram that the relay receives. The shipped code then reacts by itself: it is told how busy it is, and it sees its backlog.

Scenarios did not say how many cores a relay has. We chose one for each Gbit/s before running any, because at the benchmark's prices an edge's core sends about that much of mixed calls.
[Scale](../../../docs/test/scale.md) has what changed.

## The big edge

With the prices, `sim-big-relays` kept only 74% of the calls of a dead edge, against 98% before. To find out why, we cut the world down to ten sites and 150,000 calls, and killed the same one of Tokyo's four relays.
Each row is one run of one seed, with about 37,600 calls hit.

| | usable | survivors taken for silent |
|---|---|---|
| `7197bbf`, where media is free | 100% | |
| at the prices, with 100 cores in each relay, which end up 72% busy | 91.1% | yes |
| the same with 255 cores, 28% busy | 100% | |
| 100 cores, and replays are free | 86.3% | yes |
| 100 cores, and an edge's signals are spread over all of them | 94.3% | no |

So replays are not the cause. The false alarms are the model's: it gives all of a relay's signals one core for each 25 Gbit/s, less what media takes, where a real edge would resume 15,000 callers on a hundred lanes.
But without them 5.7% were still unusable. The two that the report names are video calls within Tokyo, some of whose frames took over 300 ms, and it counts 32,000 needless changes of edge. A busy edge tells party B to follow party A, which may be why; we did not confirm it.

We left the model as it is. The change in the last row makes it more lenient, and would have been made only because a run had failed.

**Later** that change was made, for the signals of single calls only, since real lanes each handle their own. Link state and reservations keep their few cores.
With 14 sites and 300,000 calls, and audio [bundled under overload](../admission/bundling-under-overload.md), it took the dead edge's calls from 93.3% usable to 99.3%. So the model, and not the relay, made that last difference.
The scenario's London and New York also went from 30 relays to 7. With 30 their link had 16 gateways, and none had the 40,000 calls that it expects. At full size both faults then left every measured call usable.
