# Admitting against the burst

*[Bundling under overload](bundling-under-overload.md) has since changed some of these rules.*

**The problem.** A lane admitted calls until a sibling's death would have made it 90% busy, by a rule that took 15% for the cost of waking. Measured, that cost is about 5%:
100 calls took 9% of a lane, 550 took 30% and 1,050 took 51%. So a lane that refused at 53% ended at 100%, before any replay. Nothing was kept for callers from other sites,
and callers went back to a relay whether or not it had room.

## The limit

The guard was that at least three quarters as many calls are admitted as before. That leaves a narrow range.

| factor on inherited work | a site of two refuses at | calls admitted, computed against the old rule | on real processes, on a busy machine |
|---|---|---|---|
| 1.25 | 43% | 79% | 635 calls against 862, or 74%. All usable |
| **1.2** | 44% | 81% | 1,030 calls, all usable, though none had yet been refused. The old rule, a minute earlier, admitted 1,112 and kept none |
| 1.1 | 45.5% | 85% | two runs of four failed. The takeover was over in 140 ms, but the survivor then stayed at 100% for seconds. Other work was running on its cores |

A site of eight would have refused at 78% and one of 60 at 88%, which leaves nothing for a pause, or for ten relays that fail at once.
So every lane keeps time for at least a fifth more work, and refuses at 74%. That is 81% of the calls that a large site admitted before.

A sibling's work is taken from the mean of their load reports, if that is more than the lane's own. The first version multiplied this by the lane's own growth, and counted that twice in a surge.
The second took the busiest sibling. Where one video call is a large part of a lane, that refused too much: 63 calls in the `starved` world, where about 85 were admitted before.

## A dark neighbour

| option | result |
|---|---|
| Keep time for every caller that has a fallback session here | two equally busy sites then admit at 44%, whatever their size. For a site of one or of 60 that is 48% of the calls admitted before (computed), for a rare failure |
| Count them, up to a quarter more work | 77% of the calls: too near the guard, and hardly more than the fifth that is kept anyway |
| **Let guests use the time that is kept for siblings, and turn the rest away** | a site of two takes all of an equal neighbour, a site of three about half, and others about a fifth |

The price is that a lone relay's death at peak load breaks promise 1 for most of its calls, if its only neighbour is full too. That neighbour's own calls are spared.

A guest is turned away by closing its session. `Elsewhere` would not do: the caller goes on sending until it has another edge, and acknowledging its packets costs nearly
as much as carrying them. Closing also works for callers of `61ee3f41`. Its next hello is not answered until there is room.

Guests that are taken one by one, in the order of their coming, are mostly halves of calls. So the first party claims room for the second too.

At first CPU time was scaled by reserved bandwidth. But a guest whose other party is already here reserves nothing more, so a full relay took 96 guests and shed load.
It is now scaled by the streams from and to each caller.

A pause of 150 ms at a full lone relay sends all its callers to its full neighbour. That fell 100 ms behind in turning them away, and its own callers then fled too.
Putting off hellos did not help. Now a lane that turns a guest away says at once that it is overloaded. In `hiccup-lone-relays`, loss then ends within 0.9 s of the pause on seven seeds of seven,
but on three it is about 40% until then. At 88% busy the callers had hardly moved at all, probably because their margins were wider. A caller should know in advance that its fallback is full.

## Going back

| option | why not, or why |
|---|---|
| The relay tells every idle session a share, as a link does | a datagram for each of thousands of sessions, every few seconds at peak load. A relay that has just started can't know its share |
| **The caller asks, and the relay answers only to say no** | nothing is sent until somebody wants to move. The relay counts the room that it has promised. A relay of `61ee3f41` says nothing, which means yes |

A caller that leaves a lossy edge for another site first waited for the answer. That cost a round trip, and `through-the-lossy-relay` then had a gap of 1,023 ms.
Now it asks as soon as its edge is lossy, and goes unless it has been refused.

## A surge

The old rule took the least of four readings, each scaled by at most three times. A reading of an idle lane so stayed the least for a second. Now a reading that the load has outgrown
is left out, the rule is applied to each call and not every 100 ms, and a party that was kept waiting is judged again when the other joins.

So `packets_per_s` is no longer needed against surges. A default from the number of lanes was considered and dropped: any one figure refuses calls on a fast host, or is no limit on a slow one.

## In the simulator

| run | result |
|---|---|
| `sim-full-site`: 60 relays at their limit lose the busiest | 4,546 calls, all usable. The longest gap was 112 ms |
| `sim-full-site-loses-ten` | 4,708 calls, none dropped. The longest gap was 188 ms |

The sweeps ran on 160 fresh seeds from 7,300,000, which is too few to show a small change. The new side has all of that day's changes, and not only these.

| sweep | usable of the calls hit, at `61ee3f41` and after | seeds that failed |
|---|---|---|
| plain | 80.5%, 81.0% | 1, 2 |
| realistic | 75.4%, 76.0% | 7, 7 |
| WebRTC | 52.7%, 52.8% | 27, 27 |

`sim-big-relays` was not run.

## What was deleted

The rule against [a lull between two overloads](../../bugs/admission/bug-admitted-between-two-overloads.md). Its cause was that senders took a late relay for a congested link, and an overloaded lane now says what it is.

## What is left

- WebRTC parties neither ask for room nor can be turned away. A lane that they overload sheds load like any other.
- A lane takes its siblings' callers to be spread evenly over the survivors, and counts nothing for the backups that a failure elsewhere brings.
