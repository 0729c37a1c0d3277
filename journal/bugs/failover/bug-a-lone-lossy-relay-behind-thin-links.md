# Media can stop when a busy site's only relay loses half, and its links are thin

Status: partly mended

**How it showed.** In a review of [the way home](../admission/bug-no-way-home.md), on other seeds of `through-the-lossy-relay`. A relay with some 50 calls loses half of its packets, and its links have 8 Mbit/s.
Calls have gaps of 1 to 2 s, or a trickle of audio. On some seeds most of the calls do.

**Cause.** Not traced to the end. The callers flee to the next site, across a link that their home's loss makes seem congested. In the seed that was looked at, that link was shedding all calls when the gaps began.

**The fixes for the way home seemed to have made it commoner.** These are seeds 8 to 157, with some of their rules switched off.

| switched off | break promise 1 | of those, for over ten calls | break promise 4 |
|---|---|---|---|
| nothing | 21 | 7 | 2 |
| taking a path that has no backup | 15 | 1 | 8 |
| asking for the present path in spite of others' denials, and counting only a held path as the call's own | 14 | 0 | 4 |
| all of the rules, and those for [callers from another site](../admission/bug-guests-overbook-a-site.md) | 11 | 2 | 10 |

The first 60 seeds raised the doubt. On the other 90 alone, the first and last rows have 13 and 6, which could still be chance. `GoHome` is not the cause: without it 7 of those 60 fail, and with it 8.

**That did not hold on fresh seeds.** Of seeds 1,000 to 1,149, 23 break promise 1 as the code is, and 25 with the rules of both middle rows switched off. Promise 4 breaks in 2 and in 9.
So those rules are not the cause, and they stay. The last row was not run again.

The earlier faults of that world play no part: with the last alone, 4 seeds of 40 fail. In two of those the link was hardly shed, if at all, and most gaps began within 0.7 s of the fault. Two causes were [later found and mended](bug-a-lossy-relay-stops-media-more-often.md), which leaves 6 of this world's first 150 seeds.

**Test.** `known_issue_media_stops_when_a_busy_sites_only_relay_loses_half_behind_thin_links`, in `crates/testing/sim/tests/degraded`, is expected to fail.

**A third of its packets can be enough.** Seed 47 of `guests-on-a-link-that-was-lossy` had gaps of up to 1.7 s while Phnom Penh's only relay lost 30%. That was not traced, so its cause may be another. It holds since a change of timing, and the expected failure was then seed 11, whose gap began just after the loss. After another it is seed 155, with gaps of up to 1.2 s during the loss. Since callers ask for room it is seed 152, the only one of the first 200, with gaps of 1.7 s. Since those two causes were mended it is seed 216, the only one of the first 231. Since video is copied at the first sign of trouble it is seed 479, the only one from 350 to 715.
Its expected failure had to be given a new seed after each such change, and no nudge or smaller world made it commoner ([judging by rates](../../decisions/testing/judging-a-change-by-rates.md)). So that test is gone, and `a_link_that_was_lossy_gets_its_capacity_back` bounds how often media stops in that world.
