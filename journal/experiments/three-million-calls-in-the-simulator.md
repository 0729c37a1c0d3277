# Three million calls in the simulator

*Written between `6ee8d32` and `f7f1bb5`, with figures from working copies of that time.*

**The problem.** A media packet costs the simulator about 22 µs, and the planet sends 534 million a second: 200 hours
of processor for its one minute. Six million real callers would also need twelve million handshakes, at 0.74 ms each.
Yet every call must be admitted and rerouted by the shipped code, and must weigh on the queues that measured calls see.

| option | verdict |
|---|---|
| Real callers for all, silent unless sampled | not built: 2.5 hours of handshakes alone, and then their probes |
| A model of admission and steering beside the relays | not built: it would prove nothing about the relays |
| Legs attached to real edges without a trunk, and their media as rates | chosen |

The relay gained one interface (`offload.rs`), which fakes no network: a shell vouches for a caller, and is told where its
media should go. The rates must also leave a link when its *gateway* would send frames round it, not a round trip later
when the edges move, or a congested link would stay full for longer than the real one. So the simulator asks the real
gateways, each millisecond while a link is in trouble. [The simulator](../../docs/test/simulator.md#millions-of-calls) lists what is left out.

**The sample.** One call in 375 is measured, so the busiest edge of the planet has about ten. Raising the whole sample
until it had 500 would cost fifty times as much. Instead each fault is aimed 2.5 s early, and calls on its target are placed again as real callers
under the same names. The price is that "busiest" is judged 2.5 s too soon.

**What failed.**

- *Charging for work while timers ran on.* The first model of processor time held datagrams back, but let a busy
  relay's timers fire. Relays then blamed each other for their own lateness: 9,308 links went down in one cold start of
  840 relays. A real thread does neither while it is busy, and notices that it stalled. With that, none went down.
- *Reusing the calendar's pages.* A page that had once held a burst was reused for a tick with one datagram, and there are
  2,000 pages in each of 140 sites. That world took 8.4 GiB while it was starting; afterwards its whole run took 5.2.
- *A second pool of threads for busy sites.* London is a third of the herd's work, so its relays are spread over threads
  within a tick. Waking a pool 10,000 times a simulated second was no quicker than one thread on a loaded machine. Now the
  island's own thread does whatever no idle thread has taken.

- *Rationing replays by the world's sample.* On a full link the sample's spare frames get only the sample's share of the room.
  That share was first the whole world's, 0.15%, though 9% of the calls on the cut link were measured. Their replays starved,
  which is the likely reason that only 79% stayed usable. The next run cut another link, so it does not prove that.
- *Counting a hop inside a site of four relays*, where frames take none. It doubled their load, and overfilled them when one died:
  43% of its calls stayed usable and two promises broke, against 98% and none with both rules mended.

**A wrong guess.** Path-finding was expected to dominate, and most links are now ruled out by their delay before they
are priced. After that the profile is flat: nothing is over 7%, and the largest items are cache misses on trunks.
