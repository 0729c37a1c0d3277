# How much is admitted

**The problem.** A system can keep every admitted call well by refusing nearly all of them. The aim is to admit at least 75% of the most
that could be admitted and still survive any single failure.

**The ceiling** is a linear programme (`crates/sim/tests/bound/ceiling.rs`, solved by `microlp`) that reads only the scenario. It picks which
calls to admit, splits them over all paths under 300 ms, fills links and relays to 100%, and routes everything anew after the loss of each
link and of a relay at each site. Callers attach at their own site. A call costs what it was measured to cost on the wire: 1.725 Mbit/s
each way, or 0.072 for audio. (The first runs used a floor of 1.678 and 0.058, as if every datagram were full; those shares are marked \*.)

Each world is overloaded for 9 s, and then loses its busiest link and its busiest edge. Loads are Mbit/s each way; there is one figure for each of
four seeds. From `BOUND_SEED=N cargo test -p meshline-sim --test bound -- --nocapture`. No promise was broken in these 44 runs.

| world | what runs out | offered | ceiling | admitted, % of the ceiling | worst share usable |
|---|---|---|---|---|---|
| two-shores | links | 295 | 150 | 89, 86, 93, 90 | 97% |
| weak-source | one site's relays, and links | 241 | 130 | 89, 88, 86, 90 | 98% |
| three-ways | links | 138 | 70 | 84, 84, 84, 84 | 56% |
| weak-and-far | relays at both ends | 155 | 80 | 84, 84, 84, 84 | 85% |
| uneven-mesh | links | 388 | 228 | 79, 81, **73**, 82 | 94% |
| audio-only | links | 50 | 22 | **73, 73, 73, 73** | 75% |
| far-apart | links | 285 | 195 | **71, 70**, 75, **71** | 76% |
| weak-ends | relays that backups cross | 181 | 125 | **66, 65, 65, 66** | 100% |
| many-small-relays | the same | 216 | 112 | **64, 64, 64, 67** | 98% |
| weak-hub | the same | 181 | 111 | **61, 61, 61, 61** | 90% |
| weak-everywhere | the same | 259 | 150 | **48, 49, 49, 49** | 100% |

So five worlds meet the aim, one of them not on every seed, and six don't. They are not a fair sample: `weak-source` was added, and `weak-ends`
and `many-small-relays` were redrawn, while looking for what separates the two kinds. The calls that are not usable are 12 s long and meet two failures in a full world.

**Why the six fall short.**
- *Relays that backups cross.* A site gives out all its relays but one, to primaries and backups alike. The ceiling knows that the last relay is alive when a link fails.
- *Calls are taken as they come.* The ceiling prefers those that need one link to those that need two, and plans all backups together.
- *Audio* is priced as if it never bundled: 86 kbit/s, where it took 72.

**What was changed.**
- A site of more than four relays was charged two sends for each stream, even where all its relays are gateways. One world went from 50%\* to 75%\* with this and the first option below.
- A site's last relay is filled to 86% rather than 80%, since it shares with nobody unevenly.
- With sites fuller, replays and second copies overflowed the relays' own ways out, and callers took their edges for dead: once a gap of 1,594 ms. Each relay now holds back
  what has no reservation while its way out is crowded. Usable calls in `many-small-relays` went from 62, 53, 44 and 93% to 100, 100, 98 and 98%.
- A call whose best path is full is no longer sent on one of over 255 ms from caller to caller. At 290 ms, one in `far-apart` became unusable during another call's failure.

**What was tried and taken back.**

| option | gain | why not |
|---|---|---|
| lend a site's last relay to backups | `weak-hub` 59%\* to 81%\*, `weak-everywhere` 46%\* to 72%\* | calls stay on their backups for seconds. When a relay died 4 s after a cut, 16 calls that no fault had hit became unusable: promise 4 |
| that, and fill sites to 85% | 84%\* and 76%\* | with relays of 40 Mbit/s, under 7% of calls stayed usable |

Lending would be safe if a relay dropped the calls that are on borrowed room before its own. Frames don't yet say which they are.

**A later run** of the same 44, after other changes to the relay, admitted within 4 points of the table, and broke the first promise once. In `three-ways`, seed 2, the burst after an edge's death was taken for
congestion on the full backups, and video was shed for 1,030 ms. That run holds since the changes to [congestion reports](telling-congestion-from-loss.md), but its cause was not isolated.
