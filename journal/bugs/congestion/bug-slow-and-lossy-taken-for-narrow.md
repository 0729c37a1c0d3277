# A link that is slow and lossy is taken for a narrow one

Status: partly mended

**How it showed.** Seed 41000089 of the second sweep. The only link grows 253 ms slower, and loses 27% in bursts of 15 ms. Media stops for up to 1.9 s, or audio is a trickle for 2.5 s, partly after the fault has ended.
Half of 12 seeds show it. It is older than [the brake for video](bug-deep-queue.md): before that, two of ten had a gap of over a second.

**Cause.** In the one seed that was traced, the estimator cuts three times in 3 s, to what a short stretch delivered. That is less than the audio needs.
The test that undoes such a cut takes a round trip, which is now 560 ms. Sometimes it confirms the cut by chance, and the next cut starts from there.

**Fix.** Gateways that had only adopted such a cut made it far worse, and [no longer do](bug-a-longer-link-held-up-fresh-media.md). The cuts themselves remain: one seed of six still has a trickle of audio.

**Tried.** Letting the estimate grow faster after a measured queue changed nothing on 12 seeds.
Not tried: a floor at the audio's rate while a cut for loss is untested. On a link that carries only audio, the test would then show nothing.

**Test.** `known_issue_a_link_that_is_slow_and_lossy_is_taken_for_a_narrow_one` in `crates/testing/sim/tests/recovery`.
