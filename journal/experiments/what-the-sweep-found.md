# What the sweep found

The first sweep failed 64 seeds of 300. All but one were in worlds made tight on purpose: links of 4 to 12 Mbit/s,
or relays of 10 to 25, which a handful of video calls fill. The generator was left as it was, and the system changed.

**Two answers for one call.** A caller that changed edge while it waited could be refused by one edge and admitted
by the next, after the other party had been told the first answer. Messages were then stored, and acknowledged, for a
party that had gone: 63 calls in `crates/testing/sim/tests/found/split-decision.toml`. Holding a refusal back until the caller has
left was the first fix, and uncovered the mirror image (admitted, then refused). So an edge also refuses only
once the other party's edge has answered it.

**Room spent twice.** A leg that asked for a new backup before its edge's first claim lost its first grant, and the
steward gave that room to another call. A steward now keeps each grant until a claim settles it.

**Key frames on thin links.** One key frame takes 50 ms to cross a link of 5 Mbit/s, which is twice the margin after
which a trunk is called silent; the replays and detours that followed filled the link for real. Failures in seeds 0 to 199:

| least margin | left free while video streams share a link | failed |
|---|---|---|
| 25 ms | 12% | 26 |
| the time of two key frames | 12% | 23 |
| **the time of two key frames** | **at least 2.4 Mbit/s** | **14** |
| the time of three | at least 2.4 Mbit/s | 17 |

Neither change touches a link of 20 Mbit/s or more.

**Leaving a congested link for nowhere.** A gateway took the copy that it sent to a dead standby for a detour (a gap of
1.5 s), and an edge moved calls to a backup on which everything came late (6.6 s). Both now stay on the link.

**Packets delivered late**, by up to 35 ms. A trunk that begins while a queue stands on its way in takes the queue
for distance, and so thinks packets younger than they are. It was assumed that such a queue must overflow and show
as loss. It need not: trunks with no loss at all had round trips up to 167 ms too long. Runs with any late packet,
of 60 in which a site comes back behind a full link:

| the clock is doubted | runs |
|---|---|
| after loss, until a spell without loss | 18 |
| the same, and until three datagrams have had the same delay | 13 |
| after loss or for a far caller, until a spell that is also close to the least delay | 10 |
| **the same, and for a relay whose delay wandered in the first 2 s** | **5** |

Doubting every relay's trunk for good cleared those five, but adds up to 50 ms to the age on every hop.
What was left needed knowledge from outside the trunk: see [dating from end to end](../decisions/one-hop/dating-from-end-to-end.md).

**Also found.** Relays with room for only a few video calls were overfilled by uneven hashing, and calls that fled a
wobbling link with no fault at all used up room that backups shared. [Both are mended](../decisions/admission/small-relays.md).
(The callers of a dark site, who used to overfill thin links, [now ask for room](../decisions/admission/room-for-callers-away-from-home.md).)

After these changes, 23 of 500 fresh seeds (5000 to 5499) failed, 18 of them in tight worlds. None delivered a packet
late or twice. One (5286) left an acknowledged message undelivered: a draining relay sent away a caller that was
about to be admitted. It now waits for the answer first.

## Two thousand more

Of seeds 10000 to 11999, 66 failed: 36 with links of 4 to 12 Mbit/s, 20 with relays of 10 to 25, and 10 in roomy worlds.
None broke at-most-once or control. 28 broke recovery, 35 admission and 8 the ledgers; some broke two. The ten:

| seed | what happened | verdict |
|---|---|---|
| 10543 | Just after a relay's isolation ended, a call was admitted on a path of 93 + 250 + 50 = 393 ms, with one of 143 ms at hand, and took 2.1 s to leave it. | **fixed** |
| 11907 | A cut leaves only a path of 349 + 50 = 399 ms. The judge counts anything under 400 as a path, but receivers stop at 386 (then 392), and jitter is 3 ms. Calls then stayed on it for 2 s after the cut had healed. | can't be met during the cut; the 2 s are **fixed** |
| 10444, 11105, 11709 | Two sites, so no way round. Their link falls to 53%, 43% and 32% of what it carries, which is never over 3.0, 3.0 and 1.0 Mbit/s. At least 47%, 57% and 68% must be lost. | the loss can't be helped; that it fell on a few streams for 1.1 to 2.9 s is [mended](../decisions/admission/when-the-only-link-overflows.md), except in 11709 (1.5 s) |
| 10134, 11421 | A short call on a link whose capacity had just fallen lost 6 and 9 packets. It seems to have been admitted between the fall and the news of it (430 and 260 ms), so the judge does not count it as hit. | no ledger can know of an unannounced fall |
| 10988 | A link of 102 ms falls to 34%. One end took 1.6 s to shed calls, and the other never did; video was silent for 1.3 s although there was a way round. | [**fixed**](../decisions/admission/when-the-only-link-overflows.md) |
| 11425 | Delhi's only relay dies, and its callers take the next site, Milan. From there Dallas is 54 + 345 + 50 = 449 ms away; attached at Dallas it would be 164. A caller chooses its edge knowing nothing of the far party. | **fixed**: its edge now names a better site beforehand (`edge/refuge.rs`) |
| 11065 | Chicago's only relay dies, and calls within Chicago go by Lusaka: 2 × (145 + 25) = 341 ms. Some calls are silent for over 4 s, their packets dropped as late. The likely cause is the doubt added to a far caller's clock, up to 50 ms, where 51 were left, less jitter. | [**fixed**](../decisions/one-hop/dating-from-end-to-end.md) |

**A path on which everything is late** was treated as merely slow: the leg waited for its next review, up to 1.5 s, and then
for a grant. It now counts as broken once a usable path exists, and such a leg is reviewed four times as often.
That took 11907's gap only from 5.9 s to 4.9 s, for a cut of 3.9 s: the gateways, who avoid a healed link for a second, were
sending frames round it on the same late path. They now cross the link instead, and the gap is 4.2 s. That of 10543 is 0.76 s.
Of seeds 10000 to 10599, 20 now fail where 21 did, and none of them is new. The other 1,400 were not swept again.
10543's good link was out of favour because the isolated relay had made itself steward and written "every link is down".
It went on believing that when it came back, since the true steward's edition had the same number. It now forgets it.

## Ten thousand

```sh
meshline sim sweep --first 100000 --seeds 10000    # 7 minutes on 28 threads
```

| commit | fresh seeds | failed | share |
|---|---|---|---|
| `aea9c1d` | 2,000 | 66 | 3.3% |
| `144d606` | 2,000 | 14 | 0.7% |
| `d845489` | 4,000 | 30 | 0.75% |
| `30d2e60` | 10,000 | 85 | 0.85% |
| `48daa8e` | 10,000 (700000 on) | 19 | 0.19% |
| `a05aa4a` | 10,000 (800000 on) | 25 | 0.25% |
| `c5bfa66`, with a laxer count of calls hit | 10,000 (810000 on) | 22 | 0.22% |
| `f66ccd7`, likewise | 10,000 (820000 on) | 15 | 0.15% |
| `d888579` | 10,000 (900000 on) | 21 | 0.21% |

Of the 85, 27 broke recovery and 60 admission. Reading them all led to [single file on narrow links](../decisions/admission/single-file-on-a-narrow-link.md),
[a ration for the only link](../decisions/admission/when-the-only-link-overflows.md#the-second-design), [less doubt on slow paths](../decisions/one-hop/paths-that-are-only-just-in-time.md),
[better refuges](../decisions/admission/refuges-that-are-too-far.md), and [two mends to the ledgers](two-findings-in-the-ledgers.md). Two more bugs were plain.
A caller that changed address showed it to its standby only a second later (6516). And an edge that had no room for a call counted on sending
it to a mate that was not ready (7516).

The next round read some sixty more. It led to [an escort for new calls](../decisions/admission/calls-admitted-into-a-failure.md), [a better ration](../decisions/admission/when-the-only-link-overflows.md#when-it-falls-twice),
and [more mends on the slowest paths](../decisions/one-hop/paths-that-are-only-just-in-time.md). Each helped in worlds made to provoke its fault. **On fresh seeds the total did not fall by more than chance:**
19 and 25 before, and 21 after. What remains is many rare kinds, and no common one.

## What is left

**The aim is none, and it is not met.** At `d888579`, 21 of seeds 900000 to 909999 fail. None broke at-most-once, control or the ledgers. We read each.

| promise | kind | seeds | verdict |
|---|---|---|---|
| recovery | The only way round is within a few milliseconds of the limit. | 907774, 905940, 906586 | In the first, the quickest packet of video takes 399.2 ms, and receivers stop at 399. The second is a call under a second old, which keeps 4 ms in hand. The third looks the same, and was not traced. Gaps of 3.9, 1.1 and 2.3 s. |
| recovery | A far link grows 117 ms longer, on a path that was over 300 ms already. | 902682 | Missed. Video waits 1.2 s for the news; audio is unharmed. |
| recovery | The only link is congested, while it is cut, to a share of the little that it carried. | 902477 | Missed. Audio returns with the link, and video 1.9 s later. |
| admission | The call's own edge died within 20 ms of admitting it, so no fault *hit* it. | 902496, 903526, 906381 | It loses the time that a change of site takes, as every call there does. The judge blames a link that was full meanwhile. |
| admission | It was admitted 15, 111 or 154 ms after a cut or a fall in capacity on its path. | 905949, 901688, 902163 | Sooner than the news could come: see below. |
| admission | It was admitted while a link or relay lost 24 to 34% of its packets, and repair had filled a thin link. | 901618, 906459, 907040 | Missed. |
| admission | It was placed from a site that was dark, over a thin or congested link to a refuge. | 903923, 906741, 908323 | Missed. Callers' own trunks pass no gate. |
| admission | One to three packets of a call of 2 or 3 s took over 300 ms, on a long, thin link. | 904111, 907666 | No fault was in force. The judge blames any link near the path that was full for a tenth of a second. |
| admission | A bystander at a relay of 10 Mbit/s, which took over from a lossy mate, or from two that were down. | 901249, 901103 | Missed. Room is kept for one failure, and not for the repair that loss brings. |

**Some can never be met.** A fall in capacity shows only as a queue. At half the load it grows by 1 ms in each, so it takes 20 ms to stand out from jitter,
and at least the link's delay to be seen at either end. A call that is granted in that time is like any that was there already. With no second path it loses what they
lose; asking again before admitting it only moves the blind spell. And the judge counts a path of 399.96 ms as one under 400 (825361), although the hops inside
its sites make every packet take 400.4.

**The judge was left nearly as it is**, although it blames too much: it can't tell which queue a packet met without believing the relays. Two things were corrected, and reviewed.
A fault on a link also hits a caller whose edge is at the other party's site. And a link whose queue can't hold one packet of audio is no path.

Of seeds 0 to 1999, which the command sweeps by default, two fail at `d888579`: 147 and 970, in calls admitted 78 ms after a partition and 185 ms after a fall in capacity.
None did at `67c5af4`, which was luck: every change of timing deals such calls anew.
