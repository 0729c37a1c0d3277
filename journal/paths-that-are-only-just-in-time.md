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
| the lab, twice, on a machine at twice its load: a link of 395 ms with jitter, and crashes; 195,000 packets dropped as late | not measured | 398.9, 399.0 |

## Leaving such a path

A leg counted as late only beyond 396 ms, so at 394 it waited its turn while most of its packets were dropped. It now counts as late from 350, and
leaves without asking for any path that is quicker and in time. While it is late, it also sends a copy of its audio and its trickle of video down the
path that broke. That path may only have grown slow, or be cut the other way; and when it mends, the copy is heard before the news is.

Two more delays showed once the doubt had gone. The trickle waited at a gate behind the video that it stands in for, until it was late too.
And a transit site's gateways found a cut one after another, which took 0.7 s; where there is no quick way round, they now all look at once.

**Wrong guess.** That video should be thinned on a path too long for its key frames, to spare the audio a queue. It saved no seed, and with
jitter it leaves seven packets a second to try their luck where there had been 160.

