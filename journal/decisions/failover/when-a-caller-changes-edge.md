# When a caller changes edge

*Written between `2348a82` and `0ad43bf`, with figures from working copies of that time.*

**The problem.** A caller can't tell a dead edge from its own dead network, nor a lossy edge from its own lossy Wi-Fi,
and it has tens of milliseconds to decide.

**Shape.** We did not write a state for each kind of trouble. Each relay has a standing (fit, poor or dead) and a
distance, and any change reruns one choice of roles and one list of what is lacking. Against scripted edges 10 ms away,
with the next site 25 ms away and a packet every 20 ms, the other party's longest gap was:

| what happened to the sender | gap, ms | packets lost |
|---|---|---|
| its address changed | 20 | 0 |
| its edge restarted, empty, in an instant | 89 | 0 |
| its edge died | 92 | 0 |
| its site's only relay died | 107 | 0 |
| its whole site died | 200 | 0 |

A caller in an audio call takes 9.3 kB of Rust's memory, besides the cipher library's key schedules.

**Two first choices that the simulator overturned** (200 calls on five measured sites, one seed; the relays changed a
little between the runs too, so take the figures as rough):

- *A sound standby at another site is better than a sibling that was lately lossy.* Tokyo's neighbour in that world is
  New York. When one Tokyo relay had been lossy and the other was then isolated, the worst gap was 269 ms and 97% of
  the calls hit stayed usable. With nearness ranked before loss: 166 ms, and 99%.
- *After a failover that nobody answers, stay at the standby.* A caller back from 20 s offline then had to attach, and
  the other party's edge had to hear of it: up to 13 packets lost a call, 184 in all. Going back to the old edge after
  1 s of silence from everyone: 6, and 14. It has a price when that edge dies during the outage, as in
  `control-chaos.toml`: there the worst gap went from 182 to 533 ms. Probing the other relays every 100 ms meanwhile, and
  never waiting for a nearer site when an old trunk answers, brought it to 261 ms. That scenario's usable share is
  still 98.9% where it was 99.9%; we kept the change because one failure is commoner than two.

**Dialling fed on itself.** On a starved machine with 8,000 calls, callers that got no answer dialled every relay
anew each 2 s, and key exchanges took 35% of the load generator's time. Rounds of dials now slow to one in about 3 s:
23 key exchanges in 15 s for a caller that nobody answers. The starved run was not repeated.

**Bugs that the stories found.** An edge that restarted at once said "unknown session", the trunk was closed in the same
turn in which it fell silent, and four packets that should have been replayed went with it. A draining relay stayed
on as the standby when there was no other, so it never emptied.

**Left as it is.** When a whole site dies, the next site is dialled only after the standby has been found silent too.
In the simulator that took London's calls 267 ms at the median and 790 at worst, and Tokyo's up to 977: within the
promise, but heard. Dialling at the first silence would save one detection, at the price of a handshake at the neighbour
for every caller of every relay that dies. That was not measured.
