# Lanes instead of shared state

*Written at `c2d1ff9`, with figures from working copies of that time. [A later entry](a-lane-count-for-each-relay.md) replaces this design.*

**The problem.** A relay must use all its cores with no lock on the packet path, even when nearly all traffic is on one link. But
a trunk has one sequence of packet numbers, one window of acknowledgements and one verdict on silence.

| option | trouble |
|---|---|
| share one machine between threads | locks, or queues between threads, on every packet; and the simulator would run other code than the daemon |
| a thread for each trunk | one busy link is one core; a frame changes threads between its way in and its way out |
| each core a relay of its own in the directory | 60 relays of 16 cores are 960 siblings; every choice of standby or sibling must know which share a host |
| **lanes**: the whole overlay, several times over | probes and link state are multiplied by the number of lanes |

**The choice** was made by reasoning, and only lanes were built. Each relay runs the same number of independent `Relay` machines, at
consecutive ports, each with an equal share of every capacity. A call's hash picks its lane, at every relay that it touches. The relay
crate does not know that lanes exist.

This is not the "parallel planes" that the design set aside. There, relay *i* spoke only to relay *i* elsewhere, so a death could be
repaired only end to end. Here each lane has all the relays, and all the local repair.

**What it costs.** Background traffic and idle processor time grow with the lanes, trunks are thinner, and a lane can be full while
its neighbour is not, which matters when a lane's share of a link holds only a few calls. So small fleets should have one lane. The
number is fleet-wide, and changing it means a restart. Hosts with fewer cores run several lanes on a thread. The measured scaling is in
[performance](../../../docs/test/performance.md).
