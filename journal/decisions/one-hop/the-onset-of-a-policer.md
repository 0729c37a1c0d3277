# The onset of a policer

*Figures are from the fault table's row `half-policer` with one seed, 92,000,000, on measured round trips. The four video columns have about 90 calls together.*

**The problem.** When a policer halved a link, a third of the video calls stayed usable. Behind a queue nine in ten did, since a queue delays packets before it drops any.
Gaps were 200 to 400 ms, which is longer than after a cut.

**Three causes.**

1. The estimator cuts a round trip and about 70 ms after the loss begins. Until then hardly a frame is whole.
2. A policer drops long datagrams first, so a trunk took it for a fall in MTU, which undoes the cut. That was meant to need 70 ms without a long datagram arriving.
   But a trunk that has found a black hole sends none, so on a long link the wait proved nothing. The second cut came 200 ms after the first, or later.
3. One trunk's loss was blamed on its far gateway if any other trunk looked clean, which also undoes a cut. A trunk's average lags, so some trunk often did.

We had expected only the first. The others showed in a trace of the estimator's cuts, after copies alone had gained little.

**The choices.**

- Video is copied onto its backup from the first sign of heavy loss, outbound or *inbound*, and the last 35 ms are replayed there (`forward/links/onset.rs`).
  The inbound sign comes half a round trip sooner. It helps only if both directions are policed, as they are in this row.
- A black hole counts only if no trunk of the link has just had so long a datagram acknowledged.
- Loss is blamed on one far gateway only if no other trunk of the link is losing much.

| | video usable, mean of four columns | bytes between sites, for each of payload |
|---|---|---|
| before | 34% | 1.430 |
| copies alone, without the replay | 50% | 1.443 |
| copies and replay alone | 47% | 1.435 |
| the other two changes alone | 34% | 1.435 |
| all | 78% | 1.441 |

Neither half is worth much alone: the copies end before a second cut, and a first cut is too late without them. The replay showed no gain while cuts were still undone, and was not switched off afterwards.

With no fault, 14 s of the same world took 1.371 bytes with the copies and without. A link that stays lossy gets them once, since they need 3 s of calm before.

**What we got wrong.** The figures above are from a version in which rising delay was a sign too. In `late-in-the-receivers-stall` the queue was an overfilled relay's, and the copies made gaps of 1.4 s there.
So only loss counts, and nothing is copied while a gateway at either end is over half full. A busy fleet thus does without this gain.

**Not tried.** Tolerating less than 30% loss before a cut. That would not remove the round trip, and each cut for random loss costs a test at half the rate.
