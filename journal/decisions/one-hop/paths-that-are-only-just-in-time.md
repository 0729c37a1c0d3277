# Paths that are only just in time

**The problem.** Recovery is promised whenever some path takes under 400 ms. Of the 32 sweep seeds that were known to break it at `30d2e60`, eight
were congested links. In 14 the only path left took 312 to 400 ms, and its packets arrived and were thrown away: by the 50 ms that a receiver doubts
until its call has had a [calm](dating-from-end-to-end.md), or by the 4 ms that it always kept. A late packet is a wrong answer,
so neither could simply be made smaller. The question was what is really unknown.

## A young call on old hops

The doubt stands for a queue that some hop has never been without. But most hops are far older than the call, and have been seen calm.

| option | why, or why not |
|---|---|
| a doubt of 20 ms | tried before; it no longer covers a hidden queue |
| every hop errs old until its own calm, and the receiver adds nothing | no new bit, but three idle hops would add 150 ms where the receiver adds 50, and repair goes by those ages. Not built |
| carry the sum of the doubts | a byte on every frame, for a sum that is nearly always 0 or too much. Not built |
| **one bit on audio: every hop so far has been calm** | chosen. It can only take doubt away, and audio had a bit to spare |

A caller's trunk is as young as its call. If it is under 20 ms long it vouches at once, by counting its way twice. That was first done inside the
trunk, for every parcel, and broke the rule that ages are true 0.7 s after a pause; now the trunk only says how far out it could be.
A calm also clears a hop whose delay had wandered at first: key frames at a small relay had put 25 ms on a call for eight seconds.
It does not clear one that has overflowed, or a caller away from home, because small packets slip evenly through a full queue.

## The last 4 ms

We compared each audio packet's true age with the age that its receiver found, in 432 sweep worlds with long paths. The most that any was flattered was
0.98 ms, and 0.06 ms among those over 300 ms. That error comes from taking the least of a few jittery samples, and it fades. So the margin is now 4 ms
divided by the number of calms that agree, and never under 1 ms; and of two offsets that agree, the one that makes packets older is kept.

| check | packets flattered by more than the margin | oldest delivered, ms |
|---|---|---|
| 2,134 sweep worlds with long paths | none | 398.9 |
| 300 worlds in which a site comes back behind full links, which then grow slower | none | 398.9 |
| at `9497d71`, 600 more of those, and 4,000 sweep worlds of every kind | none | 398.9 |
| the lab at `57328dd`, twice, on a machine at twice its load: a link of 395 ms with jitter, and crashes; 195,000 packets dropped as late | not measured | 398.9, 399.0 |

## Leaving such a path

A leg counted as late only beyond 396 ms, so at 394 it waited its turn while most of its packets were dropped. It now counts as late from 350, and
leaves without asking for any path that is quicker and in time. While it is late, it also sends a copy of its audio and its trickle of video down the
path that broke. That path may only have grown slow, or be cut the other way; and when it mends, the copy is heard before the news is.

Two more delays showed once the doubt had gone. The trickle waited at a gate behind the video that it stands in for, until it was late too.
And a transit site's gateways found a cut one after another, which took 0.7 s; where there is no quick way round, they now all look at once.

**Wrong guess.** That video should be thinned on a path too long for its key frames, to spare the audio a queue. It saved no seed, and with
jitter it leaves seven packets a second to try their luck where there had been 160.

## What it did, and what is left

The seeds are those of the sweep's worlds that can have such paths: three sites and a slow link, one relay a site over long or thin links, or a link that grows slower.
They are a sixth of all seeds. Each range was fresh for its pair, and the figures include [the refuges](../admission/refuges-that-are-too-far.md).

| seeds | commit | worlds | broke recovery | broke admission |
|---|---|---|---|---|
| 210000 to 221999 | `30d2e60` | 2,134 | 20 | 28 |
| | and most of `57328dd`, with no other change | | 10 | 19 |
| 250000 to 261999 | `40edf5e` | 2,078 | 10 | 12 |
| | `c467f36`: the copy, the hurried verdict, lossy paths | | 9 | 14 |

So the second batch mended its own seeds, and the rate does not show it. At `9497d71`, with the work on congested links too, one of seeds 300000 to 303999
broke recovery (302585, a path of 395 ms over thin links), where 27 of 10,000 had.
**The aim of none is not met.** Most of what is left are paths like these.
The judge adds up links and access legs. A packet also crosses 0.2 ms inside a site, waits up to 1 ms for its bundle on each link, and takes its
own time on the wire; and it must be under 399 ms, or 396 in a call's first seconds.

| seed | the judge's path, ms | and also | verdict |
|---|---|---|---|
| 206069, 211260 | 349.9 + 50, 349.7 + 50 | jitter of 0 to 3 | over 399 before any of that: can't be met |
| 109121, 228478 | 349.0 + 50 | no jitter; the quickest packet of 109121 took 399.2 | could be met only with a margin under 0.5 ms, and errors of 1 ms were seen |
| 73164, 201784 | 380 + 20, a fraction under 400 | jitter of 0 to 1 on two links; 401.2 at best in 73164 | can't be met |
| 220314 | 343.7 + 35 + 20 | jitter of 0 to 3 on two links | 0.3 ms is left for two links' bundles and jitter: can't be met |
| 203927, 205091, 216352, 242199 | 396 to 397.2 | jitter of 0 to 3 on each link | some audio comes, and video at times does not for a second |
| 102161, 251312, 259854 | 394 to 397 | calls under a second old, so the margin is 4 ms; the first two on links where a video packet takes 2 ms | missed |
| 108117, 203445, 259839, 260165 | 385 to 398 | a degraded link, with jitter of 20 to 29, or 15% lost | missed |
| 237868 | 393 | relays of 14 Mbit/s, whose queues take the rest | missed |

Five others were understood and not mended then. Three were calls that were under 0.2 s old, or began during the failure, on new hops that doubt themselves: 241208 and 104194
(away from home, paths of 376 and 386 ms), and 253937, where the first copy of each packet came by a standby whose clock had not settled, was found
late, and made the second a duplicate. In 11870 a second relay fails and only the trickle is being sent, whose spacing stretches the gap to 1.06 s.
In 219989 a site comes back at the very moment that its best link is cut.

**A new trunk across a known link.** Later 105415 broke again, with a call that was 40 ms old when its site's only relay died. Its trunks to the
refuge had not settled, so each counted its whole round trip as the way, and a path of 246 ms seemed to take over 500. But the edge knows the link's least round
trip from its own trunks, and a way across it can't take less than half of that. An unsettled trunk now counts on so much. That mended 104194 and 253937 too.

## A second look, packet by packet

We swept only worlds of two to four sites that can have such paths, about one seed in twenty, and printed each packet's true age beside the age that its
receiver found. Most failures were as before. These were not:

| seed | what happened | now |
|---|---|---|
| 853332, 859442, 865481 | A call's first calm came while its callers' trunks counted their ways twice. It kept those 20 ms on a path of 380, against hops that by then knew better. | A first calm gives way to hops that vouch, by that much at most, until they have borne it out. |
| 862216, 241208, 804757 | A young caller fled its site, and took its own last mile for a queue on the link. Two such added 50 ms, for four seconds. | It tells its new edge its round trip at home. The first is mended; gaps of 3.5 and 2.4 s became 1.2 and 1.1. |
| 701967, 822649 | A call began away from home, where it can't know its last mile, and was admitted on a path that this doubt made late. | It is not admitted there. |
| 259839, 260165, 823330 | A link that grew longer and lossy looked queued, so its bundles waited up to 27 ms to fill. Any bundle could wait 1 ms. | A parcel that is about to be due waits for nothing. |
| 835220, 10559 | A lossy path has few calms, so a call of 4 s still kept a margin of 4 ms. | Each 0.6 s for which the hops vouch for one offset counts too. |
| 219989 | A restarted relay counted a whole round trip of 654 ms as the way, so for two of them all its frames were dropped. | It counts on what is remembered of the path, less 100 ms. The gap is 1.2 s, from 1.6. |
| 947205 | A link that seemed congested went on reporting the delay of a fault that had ended, so the only way round looked too slow. | It reports any fall. |
| 809265 | The only relay came back and disowned its callers, who then waited for their next round of dials. | They dial at once. |

No packet was flattered by more than its margin, and none was delivered older than 399.0 ms, in 3,025 such worlds (seeds from 940000 and from 1000000), or in
660 in which a site comes back behind full links. **The rate does not show the gain**: 12 of 2,729 worlds broke recovery before, and 16 of those 3,025 after.
Of the 16:

| how many | the quickest packets took, ms | verdict |
|---|---|---|
| 7 | 398.2 to 400.5, and most over 399 | can't be met with a margin of 1 ms; in three, hardly with none |
| 2 | 392 to 398.7, with jitter that makes most late | some come, and at times none for a second |
| 4 | 334 to 396, in calls about a second old or less, which doubt 4 to 70 ms | missed. Less doubt would risk late packets |
| 1 | 396, after a drain, with another site dark | missed by 21 ms |
| 1 | 313, on a path that the edge did not take (947205) | mended since |
| 1 | 352 by the backup, where audio went all along (955330) | missed: the news of a slower link took a second, and video waited for it |

**Built and taken out.** Doubling the trickle of video on the longest paths mended that last seed, and 902682. But the sender has not been told to lower its rate, so no
decoder could use those packets: it [improved the number and not the call](../failover/a-detour-or-audio-on-both-paths.md).
And more parity for speech, since a call of four seconds can bear only one late packet: it cost 1.5% more bytes, and 10 of about 5,290 short calls were unusable where 9 had been.

## Whole frames

Once video was [judged by whole frames](../testing/a-stricter-judge.md), the wrong guess above became right. A frame of five packets is lost if one is late, and the
receiver's circuit breaker needs 270 ms, a trip back and a trip forth: over a second on such a path. Two rules now act sooner, both from 375 ms, which leaves 25 for jitter and a frame's burst.

- An edge that knows its path to be so long tells its caller the minimum rate. `key-frames-taken-for-a-queue` broke recovery on 40 of 41 seeds, and now on none.
- A link that grows longer is not in link state for a second. So a receiver whose audio stays that old asks for the minimum at once, and sends the minimum
  itself for a second. `late-for-waiting-in-a-bundle` failed 36 of 41 seeds, and then 20.

**That world is still a lottery.** Its path takes 393 ms and 0 to 21 of jitter, and loses or holds back a fifth of its packets. About one packet in eight is in time, and
each of some six video streams has a dozen small frames in which to be lucky. Its pinned seed passes, and any change of timing draws it again.
Cutting video whenever the other party falls silent would gain six frames, and was not built: it would spoil every short outage.
