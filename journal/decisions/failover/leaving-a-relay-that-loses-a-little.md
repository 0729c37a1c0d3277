# Leaving a relay that loses a little

*Figures are from the fault table with one seed, 92,000,000, on measured round trips. A cell has 30 to 50 calls, so one call is two or three points.*

**The problem.** A trunk was lossy only above 15%, after 150 ms or more. That suits a link, whose loss is repaired. But nobody repairs the way between a WebRTC party and its edge.
At 10% such a party stayed for good, and at 30% it left after its video had frozen.

**The options.**

| | |
|---|---|
| a lower threshold on all trunks | not built. A link that loses 5% is better repaired than left |
| a lower one inside a site, with a probe every 4 ms | gave about 90% at the lesser loss. But a relay with 59 siblings would send 15,000 probes a second, all day |
| **the same threshold, with quick probes only after a sign of loss** | chosen (`trunk/measure/local_loss.rs`) |

A sign is one datagram lost on that trunk in either direction, or gaps in 4% of all that the relay receives from other relays, on two links or more.
The lossy relay usually sees the second first, since it has thousands of samples a second where an idle trunk has fifty.
A library caller now also leaves after two bad slots of its own, and not five, if a relay has reported its edge.

| video usable, % | library, clean | radio | WebRTC, clean | radio | needless changes of edge |
|---|---|---|---|---|---|
| 10%: before | 100 | 100 | 53 | 39 | 4 |
| the new test, and the caller's rule | 97 | 100 | 100 | 88 | 52 |
| and the rule for blame, below | 97 | 100 | 97 | 100 | 8 |
| 30%: before | 68 | 79 | 35 | 32 | 67 |
| the new test, and the caller's rule | 90 | 83 | 100 | 70 | 48 |
| and the rule for blame | 95 | 97 | 100 | 77 | 12 |

The later rows also have [the changes for policers](../one-hop/the-onset-of-a-policer.md), whose copies help here too.

**What we got wrong.** A lossy trunk has two ends, and a relay blamed the far one if no other trunk was lossy. But a lossy relay's trunks turn lossy one by one, and recover one by one.
So it took its healthy siblings' parties twice: as its loss began, and half a second after it had ended. A relay that sees loss from two directions now blames nobody for 2 s (`Neighbours::review_blame`).
With only one sibling, light loss is blamed on that one only if 50 datagrams have just come cleanly from other sites.

At first one link's gaps were a sign too. A congested link then made its gateways probe every sibling 500 times a second, which broke `one-gateways-loss`, a world of small relays.

**False alarms on real processes.** Nine relays in the lab carried 80 calls for 90 s, on eight cores that they shared with other work. No trunk was called lossy.
Then one relay lost 10%, and its 13 calls stayed usable. That run had processor time to spare. A socket that overflows is the likely cause of a false alarm,
so a slot does not count while either machine is behind, and a verdict takes loss in four slots.

**What is left.** If a site's own network loses over 3.4%, all its relays say that they are lossy, and admit calls only up to half of their bandwidth.
Two lossy relays in one site are not blamed, as before. An idle relay with one sibling blames it only above 15%.
