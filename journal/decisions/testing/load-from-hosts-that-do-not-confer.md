# Load from hosts that do not confer

**The problem.** The lab plays both parties of a call in one thread, and emulates their distance. On real machines a
party must be at its own site, or its first hop crosses an ocean. So a call's ends are on two hosts, and the lab's
workload, which hears of every refusal and refills the seat, would need them to talk.

| option | why not, or why |
|---|---|
| both parties on one host | one clock and no agreement needed, but one access leg is a long link, and a cut of it is no longer a fault of the overlay |
| a coordinator that deals out calls | it would depend on the very network that is being cut |
| **every host works out the same timetable** | chosen. It costs the retries: the surge at 45 machines had 26 refusals, and 66 in the simulator |

None of the first two was built. The callers, their threads and their diaries are the lab's own; only the sockets differ.

**Faults are told afterwards.** The first idea was one observer that takes a census just before each planned fault, as the
lab does. But faults from outside don't keep to plan: at 45 machines a partition took up to 0.5 s to reach every host, and at
200 it took 3.2 and 4.3 s. So each generator asks the relays near it once a second, and the checker is given the real times later.

**Clocks.** The hosts' wall clocks were up to 38 ms apart, by the packets' own evidence. The hard bound from the quickest round
trip is about 195 ms, which says next to nothing about a limit of 400 ms. So the report also gives how far the pairs' separate
estimates disagree: 3.8 ms over 16 hosts. That is evidence and not proof, since a skew common to all pairs would hide in it.

**Was it the machines?** At 200 machines as few as 14% of the calls hit stayed usable, and we blamed one-core machines that
were throttled. The fair test is the same size with two cores in London and New York. Asked for 1,000 machines, the provider offered
four, so `8ce817c` ran on four of eight cores each, with 18 relays. All 304 hits left their calls usable, the longest gap was 165 ms
(171 simulated, for the same faults), and a relay stalled 3 times on average. So a real kernel and network need not cost the main
number. It does not say what did at 200, since the commit, the size and the cores all changed at once. Later requests, for four
machines to try congestion alone and for 200 to make the fair test, were both refused.

**Wrong guesses.**

- I took `link_mbps = 400` with `relay_mbps = 150` for harmless. A link gets enough gateways that it fills at most half of each,
  which made seven at each end, and so a full mesh: 176 trunks for each of 181 relays. The probe budget held all the same.
- I sized the machines by the relays' own CPU, about a tenth of a core. The hosts' work for the virtual network was several times
  that, and the busiest one-core machines were throttled.
- We took 11 s between the cut's healing and the congestion for enough. It is in the simulator. On the four machines the calls
  stayed on their detour for 20 s, so the congestion hit none, and that run's 100% says nothing about it.
