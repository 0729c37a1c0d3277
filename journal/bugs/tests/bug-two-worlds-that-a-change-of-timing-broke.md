# Two pinned worlds broke when parties began to write to the mailbox

Status: no fix is possible for the one world that is left, which is [only just in time](../packet-age/bug-silent-on-a-path-just-in-time.md).

**How it showed.** Each party now writes to the mailbox as it joins and leaves, which shifts the timing of every simulated world. In `refused-after-congestion`, seed 1, a nearly empty fleet refuses 2 calls of 187.
In `last-mile-taken-for-a-queue`, one call's video stops for 1,131 ms as an isolated relay returns, with the only link 99.5% full. That world already broke promise 4 on some other seeds.

**Cause.** Not traced for those two.

**Tried.** Nothing. The change that exposed them mends lost messages, which is worse. The first world's other two seeds, and the second's audio, are still checked.

**Later,** a change in when a fleet is ready shifted the timing again. Both seeds pass, and are checked as before. The first world refused nobody on 40 seeds; the second may only be lucky.
Instead `late-for-waiting-in-a-bundle`, whose path is only just in time, has a gap of 1,019 ms while its only link is 217 ms slower, and already broke promise 1 on 2 of 10 other seeds.

**The cause of that one** is the margin for its last miles. Its packets take about 385 to 415 ms, and each counts 10 ms more, since a last mile may be slower one way. A frame of video needs all its packets, so hardly one is whole until the fault ends, after 1.2 s.
It fails on its own seed and on 5 of 12 others. We moved the last miles' delay to the link, so that packets take as long and no margin is needed: all 13 pass, with gaps of 860 ms at most.
We then added the margin to the link too, so that the receivers count the same ages as before and the packets really are that old: 8 of the 13 have such a gap. To close it, a receiver would have to deliver packets that may be late.

Its own seed passed by luck after [notes grew by a few bytes](../call-control/bug-two-incarnations-with-one-tag.md), and [fails again](bug-worlds-that-more-signals-flipped.md).

It passed again when [a goodbye began to displace a write](../call-control/bug-a-goodbye-waited-behind-a-write.md), so one test now runs all thirteen seeds, and bounds how many may fail.

**Test.** `known_issue_media_flows_on_a_path_that_is_only_just_in_time` in `crates/testing/sim/tests/found`.
