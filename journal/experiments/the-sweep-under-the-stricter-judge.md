# The first sweep under the stricter judge

**The aim was 21 failures in 10,000 seeds, as under the former judge, and it is not met.** [The baseline](../decisions/testing/a-stricter-judge.md) was 521.

| commit | fresh seeds | failed | in 10,000 | |
|---|---|---|---|---|
| `bf113b2` | 6,000 | 33 | 55 | one estimator and one scheduler |
| about `2c0278f` | 10,000 | 51 | 51 | |
| about `ca48352` | 5,000 | 39 | 78 | the judge excuses less of a way round, and full edges throttled new calls |
| `731e759` | 5,000 | 29 | 58 | they no longer do, and all the mends below |

None broke promise 2 or 3, or the ledgers. A count of 29 is good to about 11 either way, so **the totals do not show the mends**. We read most of these failures.
Each mend was judged by running the worlds that showed its fault with other seeds, or on fresh worlds of its kind.

## What was wrong

| fault | mend | before | after |
|---|---|---|---|
| In the fair queue, an expired packet ended its stream's turn. When a round took over 20 ms, a stream could meet one at every turn. | It costs nothing. | `audio-locked-out`: 3 of 41 seeds | 0 of 41; 1 at `731e759` |
| Full video on a path of 393 ms had no whole frame until the receiver's request had crossed it, and a small frame had come back. | [Minimum video beyond 375 ms](../decisions/one-hop/paths-that-are-only-just-in-time.md#whole-frames). | `key-frames-taken-for-a-queue`: 40 of 41 | 0 of 41 break recovery |
| A leader that was cut off wrote that every link was down, and kept that to itself. When it came back a sibling's digest fetched it, and calls left sound links. | It keeps nothing that it read meanwhile. | three worlds: 10 of 48 | 0 of 48 |
| A call that began away from home was told of a better site only once it was admitted, and then waited 5 s to go there. | It is told first, and goes at once. | three worlds: 16 of 36 | 2 of 36. Two others did not change; in one, the edge had restarted and knew nothing of the dark site's links |
| A new call went a long way round a link that had just come back, since its limit was reckoned from the cheapest path. | It is reckoned from the quickest. | two seeds, not measured further | |
| Under loss, a link's estimate left out what it carried to callers away from home: 80 kbit/s, where 2,700 were sent. | That is counted. | two worlds: 10 of 24 | 6 of 24 |
| A relay that lost packets itself took that for congestion, and its siblings adopted its estimates. | Loss to every sibling is no evidence. | 540 fresh worlds with a lossy relay: 81.8% of calls hit usable | 82.6%; 66 worlds better and 29 worse |

## Built and left out

Three of these cured the seeds that had suggested them.

| idea | on fresh worlds of its kind |
|---|---|
| Copies that were sent round twice give way to admitted video. In a partition they go to and fro. Four worlds went from 32 of 48 seeds to 5. | 10 of 546 failed without it and 11 with it, and it cost 1.7 points of the main number |
| A limited link takes no new call unless it has capacity for video. | 21 of 697 either way |
| An edge admits nothing over a link that its own estimator suspects. | 21 of 400, and 19 |
| New calls away from home get only the first half of a link. | 4 of 290 either way |
| A receiver whose video is broken cuts its own too; or it calls video broken at 80%, not 70%. | `through-the-lossy-relay`: 44 of 151 seeds; 35; 44 |

## What is left

The 29 of `731e759`, by circumstance:

| promise | seeds | what happened | can it be cured? |
|---|---|---|---|
| admission | 5 | Admitted within 0.5 s of a fault's start, so the fault did not *hit* it. | Hardly: the fault had not been noticed, or the news was on its way |
| admission | 6 | Admitted later, while a link was congested or degraded. | In part. Admission does not weigh a call's rate against a link's estimate |
| admission | 4 | It began during a failure or just after, on a way round 170 ms or more longer than the best. The wait for its first packet counts as a gap. | Only by refusing a call that works |
| admission | 5 | A bystander on links of 4 to 12 Mbit/s, mostly in a partition or an outage. | Yes. Backups are shared on the premise of one failure, and nothing is shed from a link that is overbooked but not congested |
| admission | 3 | A bystander at relays of 10 to 25 Mbit/s. | Perhaps: the repair that a lossy sibling brings has no reservation |
| recovery | 2 | The only path left took 399.4 and 399.9 ms, before bundling and jitter. | No |
| recovery | 3 | A site's only relay lost over half of its packets. In two, callers had fled it and their audio stopped. | Yes. Where traced, the link to such a site was taken for congested, although the callers' own trunks crossed it |
| recovery | 1 | A dark site's callers overfilled a link of 4 Mbit/s with audio. | Not without a reservation for them |

The first, third and sixth kinds come to 22 in 10,000 by themselves. The former judge could see only part of them.
