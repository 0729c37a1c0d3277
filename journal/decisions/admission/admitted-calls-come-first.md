# Admitted calls come first

*Written at `ec8bcc8`, with figures from working copies of that time.*

**The problem.** Of 429 sweep seeds with thin links, 18 broke the promise of admission, and most of the calls that suffered had been
admitted *during* a failure or in the second after it. A ledger is right only when everyone who needs room has asked. After a partition
heals or a site goes dark, the stranded calls ask over a second or so, and are carried meanwhile without a grant. New calls got the
same room, and both were sent through it.

| option | trouble |
|---|---|
| refuse every new call for a while after a failure | refuses calls where there is plenty of room, and a large world always has a failure somewhere |
| let stranded calls claim room without asking | they would take it from the admitted calls that are already there |
| one gateway for each thin link, so that one relay knows its whole load | built: 19 seeds broke admission where 18 had, and a gateway's death hit 13% more calls |
| **new calls wait, and only where room is tight** | their set-up takes up to 1.2 s longer |

**The choice** (`relay/steward/precedence.rs`). An ask says whether its call is new, settled or stranded. For 1.2 s after one of its links
fails or heals, or a stranded call asks, a steward leaves unanswered a new call that would fill anything beyond 55%. It refuses one
that wants what a stranded call was denied, or a link that is *measured* to be over 90% full. A new call from a dark site lets 400 ms
pass before it asks at all.

| thin links, seeds 10000 to 11999 | broke admission | calls admitted | usable | drops in links' queues |
|---|---|---|---|---|
| before | 18 | 20,622 | 88.4% | 19,477 |
| after | 8 | 20,364 | 88.4% | 16,944 |

On 419 fresh seeds, 8 broke it too. So it costs 1.3% of the calls in worlds that are overloaded on purpose.

**Three smaller holes,** found in what was left:
- Shedding makes room in a congested link's *ledger*, and calls that were well elsewhere moved there for the shorter path.
- Grants take a round trip, and a route could begin to shed meanwhile. The edge now looks at it again before it admits the call.
- A key frame takes 21 ms to cross each link of 11 Mbit/s. A video call's limit on delay now counts that.

**What did not help.** Taking the first sign of congestion for the gateway's own burst, whenever its gate had a backlog of 30 ms:
8 seeds of 532 broke admission where 7 had, and drops rose by a quarter.
