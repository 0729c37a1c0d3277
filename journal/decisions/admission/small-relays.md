# Relays with room for only a few calls

*Written between `0bf2e89` and `ddcd5f5`, with figures from working copies of that time.*

**The problem.** Of sweep seeds 10000 to 11999, 171 have relays of 10 to 25 Mbit/s, and 21 of those failed at e059e12. The meters showed one relay of three
at 100% and dropping from the first second, with no fault, while a sibling was nearly idle. A ledger counts a site's relays together, and four things
made that untrue. Large relays have the same troubles when they are full; small ones only show them with fewer calls.

| what overfilled one relay | the mend | where |
|---|---|---|
| callers were hashed to it, and those that came together all passed its own check | an edge with more than its share asks newcomers to move to a mate | `relay/edge/levelling.rs` |
| calls in transit were hashed to it | a busy site's gateways are dealt frames in proportion to the room that their callers leave | `relay/switch/burden.rs` |
| braids made it pass on a quarter more than was booked | no second strands go to a site that is nearly full, or busy and a relay short | `relay/switch/link` |
| replays, backlogs and resends stood in its queue ahead of its acknowledgements, so its callers all fled | the network's queue is kept to 8 ms, and video waits in the relay, by rank | `relay/switch/egress.rs` |

Each relay also keeps 3 Mbit/s free, however small it is.

**Options.** Only the last was built.

| option | trouble |
|---|---|
| give out less of a site | six worlds already [admitted too little](how-much-is-admitted.md) |
| a ledger for each relay | a call is refused for the luck of its hash, while its site has room |
| an edge counts the calls that wait | in a surge each end lets different calls through, and few win both |
| **admit by the site, and then level it** | callers move when nothing has failed, so moving must be flawless |

It was not, at first. Levelling failed 107 of the 171, nearly all in the ledgers, and each of these is now a test (`crates/testing/sim/tests/crowded`, `routing/books`).
- A leg that moved was counted at both edges for a second. Now the old edge hands it to the stewards, and the new one claims it 0.6 s later.
- A claim that a hop had to send again was overtaken by the next, and legs were counted as granted and as claimed. Claims are numbered, and wait for their turn.
- Edges sent one caller back and forth every 20 ms, each on the other's last word. They now speak at once.
- A lossy relay looks empty, since its callers have fled, and was sent its mates'. Only newcomers are moved now, and never to where they fled from.
- When both parties moved at once, each edge could go on sending to the other's last one, which delivered as a standby. All was well until that died, and then the gap was 1.8 s.
- With two relays of three down, video that had to yield was starved for 5 s. Its trickle no longer yields.

**Ledgers that grew with no fault.** Calls fled links that had not failed, and spent room that backups share. The last such seed had lost 3 of a young
trunk's first 20 datagrams, which read as 15%. Such luck is discounted now, and a path that is only a little worse is left by asking. At c90fff8,
seeds 20000 to 21999, run for 6 s with their faults taken out, had no finding in the ledgers.

**Who waits behind whom.** Frames that are sent round a failure first ranked with second copies. Calls usable in `many-small-relays`, on four seeds:

| rescued frames | usable |
|---|---|
| may wait 30 ms, and fill the way out to 92% | 82, 84, 86, 84% |
| may wait 80 ms | 98, 96, 96, 95% |
| **and rank above second copies, and may fill it** | 100, 100, 98, 98% |

**What is left,** at 20ab458: 3 of the 171, and 1 of 346 fresh ones (seeds 50000 to 53999). Other fresh ranges, at other commits, failed up to 2%.
- Two have one relay a site, and a fault leaves only paths of nearly 400 ms.
- In two, a call that no fault had hit was spoiled by a lossy link, while a relay near its way was full for other reasons. The judge can't tell that from overfilling.
- Ledgers don't price parity. On long lossy hops it fills a small relay to 97%, and an edge then refuses by what it measures.

## The odd call

The check from outside found a call held to minimal video for 9 s after a crash of 1 s, and the simulator then showed it on 16 seeds of 16. A site of three relays had admitted nine
calls, and each survivor could reserve four and a half. The fifth call at one of them was throttled. When the dead relay came back, the caller ignored the advice to go there,
because it had just fled from it.

| | the call's video is held down for |
|---|---|
| before | 7 to 9.5 s |
| a throttled caller reverts early | 2 to 9 s: one that had been sent on to a second sibling had nothing to revert to |
| **a throttled caller heeds the advice** | 3 to 4 s |
| **and a relay's headroom takes one call beyond its reservations, at lower priority** | not at all, in 40 fresh seeds |
