# Moving without a stampede

**The problem, shown.** In `scenarios/herd.toml` a thousand calls share an ocean link, which loses half its capacity and
later flaps. No other path can take half of them. The naive policy was `steering=naive`, until `6a4c57e6`: everyone takes the best
path by the latest link state, and nothing is reserved. Simulated at `e03f685`, on measured round trips:

| | naive | reserved |
|---|---|---|
| usable, of the calls that the congestion hit | 2.8% | 100% |
| usable, of those that the first cut hit | 0% | 100% |
| most reroutes of one call | 161 | 3 |
| drops at links that no fault touched | 437,230 | 0 |
| media lost | 6.0% | 0.06% |

![Load on six links over time, under both policies](herd.png)

On the left the whole herd jumps to whichever link is empty, fills it, and jumps again. On the right the excess leaves
once, for room that it already held. `report.html` draws the same plots for any run.

**How.** The link's gateways name a percentage. Each call has a fixed lot from its hash, and leaves if that is lower. The gateway
applies the same test to each frame, so relief starts before any edge has heard, and the two always agree on who goes.

**The first version was worse than doing nothing**, on calls that nothing had congested: 10% usable in `surge.toml` and 86% in
`herd.toml`, with video dark for up to 10 s. Five mistakes, in the order found:

1. *Our own replay looked like congestion.* After a cut, gateways replayed into the backup with 40 ms of queue allowed. The delay
   climbed, the link shed 89% of calls, and those had nowhere left to go. Now spare frames may queue 12 ms, and wait for room
   instead of being dropped.
2. *One sign brought the harshest remedy.* Now there is a ladder, and each rung needs a fresh sign: stop spare frames; move the
   calls that can move; and only if packets are being lost too, drop the video of those that can't.
   (That last rung has [since been rebuilt](when-the-only-link-overflows.md).)
3. *Siblings cut twice.* A gateway heard that 53% had been shed, then saw the same congestion itself, and halved what was left: 78%.
   Now news of a sibling's cut makes it deaf for a round trip, as its own would.
4. *A queue became a distance.* When a queue stood for two seconds, the trunk took it for the path's own delay. The link state
   said that the link had got much worse, and *all* calls left. Now a congested link reports the delay that it had before.
5. *A relapse was measured too late.* Calls come back a second or two behind the threshold, so by the time that the queue showed,
   the threshold was 20 points too low, and it took three cuts to find the level again. Now it goes straight back to the last one that held.

**Finding out that capacity is back.** We let calls return, a tenth each second, and watch for a relapse, which shows as delay before
any loss. Padding the link with test traffic would move nobody, but all gateways would have to pad at the same moment, and it would
break the rule that measuring takes under 1% of a link. The price is that a few calls swing once. They don't swing twice: a call
that has been displaced twice stays where it is for 25 s.

**Two smaller ones.** Calls that had fled a full link could never return, because it was full of their own backups (median stretch in
`surge.toml`: 15.8 ms; with an ask credited for what it gives back, 0.8). And the dip in Dublin's plot is displaced calls moving *again*,
for a millisecond's gain. That low bar now applies only to going home.

**Sending the overflow round.** A link that halves drops packets for a round trip before anyone knows, and has no room to resend them. Now, when it
sheds a quarter of its calls or more at once, its gateways replay what it has not acknowledged by other paths. The most lost by any call in `herd.toml`
fell from 61 packets to 25. Letting spare frames queue 35 ms instead of 12 was tried again afterwards: on a full link it saved nothing (40 lost either
way in `surge.toml`), and lengthened the median gap from 126 to 145 ms.
Since then [video waits at the gateway](pacing-onto-a-link.md), and the limits of 12 and 35 ms are gone.
