# Two pinned worlds broke when parties began to write to the mailbox

Status: open

**How it showed.** Each party now writes to the mailbox as it joins and leaves, which shifts the timing of every simulated world. In `refused-after-congestion`, seed 1, a nearly empty fleet refuses 2 calls of 187.
In `last-mile-taken-for-a-queue`, one call's video stops for 1,131 ms as an isolated relay returns, with the only link 99.5% full. That world already broke promise 4 on some other seeds.

**Cause.** Not traced.

**Tried.** Nothing. The change that exposed them mends lost messages, which is worse. The first world's other two seeds, and the second's audio, are still checked.

**Later,** a change in when a fleet is ready shifted the timing again. Both seeds pass, and are checked as before. The first world refused nobody on 40 seeds; the second may only be lucky.
Instead `late-for-waiting-in-a-bundle`, whose path is only just in time, has a gap of 1,019 ms while its only link is 217 ms slower, and already broke promise 1 on 2 of 10 other seeds.

Its own seed passes again after further changes, and is checked as before. Other seeds still fail.

**Test.** `known_issue_media_flows_on_a_path_that_is_only_just_in_time` in `crates/testing/sim/tests/found`.
