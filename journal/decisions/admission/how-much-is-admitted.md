# How much is admitted

*Written between `84b506a` and `0bf2e89`, with figures from working copies of that time.*

**The problem.** A system can keep every admitted call well by refusing nearly all of them. The aim is to admit at least 75% of the most
that could be admitted and still survive any single failure.

**The ceiling** is a linear programme (`crates/testing/sim/tests/bound/ceiling.rs`, solved by `microlp`) that reads only the scenario. It picks which
calls to admit, splits them over all paths under 300 ms, fills links and relays to 100%, and routes everything anew after the loss of each
link and of a relay at each site. Callers attach at their own site. A call costs what it was measured to cost on the wire: 1.725 Mbit/s
each way, or 0.072 for audio. (The first runs used a floor of 1.678 and 0.058, as if every datagram were full; those shares are marked \*.)

Each world is overloaded for 9 s, and then loses its busiest link and its busiest edge. Loads are Mbit/s each way; there is one figure for each of
four seeds. From `BOUND_SEED=N cargo test -p meshline-sim --test bound -- --nocapture`, at 20ab458. No promise was broken in these 44 runs.

| world | what runs out | offered | ceiling | at first, seed 1 | admitted, % of the ceiling | worst share usable |
|---|---|---|---|---|---|---|
| two-shores | links | 295 | 150 | 89 | 91, 87, 94, 90 | 94% |
| weak-source | one site's relays, and links | 241 | 130 | 89 | 89, 88, 86, 89 | 98% |
| many-small-relays | relays that backups cross | 216 | 112 | 64 | 86, 87, 86, 87 | 96% |
| weak-hub | the same | 181 | 111 | 61 | 82, 86, 89, 89 | 98% |
| weak-ends | the same | 181 | 125 | 66 | 86, 86, 86, 86 | 87% |
| weak-everywhere | the same | 259 | 150 | 48 | 81, 80, 84, 79 | 100% |
| three-ways | links | 138 | 70 | 84 | 86, 86, 86, 86 | 94% |
| weak-and-far | relays at both ends | 155 | 80 | 84 | 86, 86, 86, 86 | 95%† |
| audio-only | links | 50 | 22 | 73 | 82, 82, 82, 82 | 100% |
| uneven-mesh | links | 388 | 228 | 79 | 80, 82, **74**, 82 | 100% |
| far-apart | links | 285 | 195 | 71 | **73, 73, 74, 73** | 78% |

† At 8092ff9. At 20ab458 it was none, since video was kept off a cut link until a round trip after it had healed.

So ten worlds meet the aim, one of them not on every seed, and one doesn't. They are not a fair sample: `weak-source` was added, and `weak-ends`
and `many-small-relays` were redrawn, while looking for what made some fall short. The calls that are not usable are 12 s long and meet two failures in a full world.

At `7b485d5`, with more room kept on thin and long links, the same 44 runs gave 72 to 74% in `far-apart`, 74 to 82% in `uneven-mesh`, and 79 to 92%
in the other nine. No promise broke. The worst share usable was 64%, in `far-apart`.

**What was changed.**
- *A site's spare relay is lent to backups.* They are needed only when something else has failed, and the ceiling knows that. The first try was taken
  back: calls stay on their backups for seconds, and when a relay died 4 s after a cut, 16 calls that no fault had hit became unusable. Now a displaced
  call's video is marked *borrowed*, and waits behind other calls' at a full relay.
- *Relays are filled to 88%, not 80%,* now that [a site's load is level](small-relays.md). With hashing alone, 85% left under 7% of calls usable on relays of 40 Mbit/s.
- *Audio is priced as bundled* where a link has enough of it: 68 kbit/s a stream and 560 for each trunk, if that is less than 86 a stream.
- *A link's room is rounded* to the nearest video stream instead of down, if that still leaves 2.4 Mbit/s. It took `far-apart` from 71 to 73%.
  With small streams that overbooked a link by 0.6%, so now only the room for bursts is rounded.
- A site of more than four relays was charged two sends for each stream, even where all its relays are gateways. One world went from 50%\* to 75%\* with this and the first try at lending.
- A call whose best path is full is no longer sent on one of over 255 ms from caller to caller. At 290 ms, one in `far-apart` became unusable during another call's failure.

**What lending costs.** If a cut lasts, and a relay of the lending site then dies too, the displaced calls have no room, and nothing finds them
other room. In a full world of four sites with four relays of 120 Mbit/s, the worst of them lost 15% of its video over the call, from that death on.
All four promises held.

**Why `far-apart` falls short.** Calls are taken as they come, where the ceiling prefers those that need one link. And a primary takes two short hops
rather than one long one, so that a cut can be repaired unheard.

| option | seeds 1 to 5 | why not |
|---|---|---|
| as it is | 73, 72, 75, 73, 77 | |
| no dislike of long hops | 76, 77, 80, 78, 81 | [it is what keeps calls usable](../failover/short-hops-against-stretch.md), in worlds that are not full too |
| none once the edge has been told of a shortage | 76, 73, 78, 73, 73 | by then the room is spent. It passes on seed 1 by luck |

**An earlier run** of the same 44 broke the first promise once. In `three-ways`, seed 2, the burst after an edge's death was taken for
congestion on the full backups, and video was shed for 1,030 ms. That run holds since the changes to [congestion reports](../one-hop/telling-congestion-from-loss.md), but its cause was not isolated.
