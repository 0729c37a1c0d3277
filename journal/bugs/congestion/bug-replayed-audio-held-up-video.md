# A failover's replayed audio holds up the video of other calls

Status: open

**How it showed.** In `bystander-of-a-failover`, a cable is cut and its calls move to a thin link. On 13 seeds of 40, a call that was already there had a gap of 200 to 300 ms in its video.

**Cause.** All the audio that the cable had not acknowledged is replayed at once, in a class above admitted video. That is over 60 kB for a link of 6 Mbit/s, and nothing is reserved for it.

**Tried.** Ranking the moved calls' video lower mended none of the 13.

Then replayed audio was ranked as detoured video is, once 20 ms waited for a link, there and on the rest of its way. That mended all 13, and halved the calls that were unusable.
But `through-the-lossy-relay` then broke the first promise on its own seed, with a gap of 1.09 s. On 32 more seeds:

| | seeds with a gap of over a second | the most such gaps on one seed |
|---|---|---|
| before | 1 | 1 |
| with the other changes of that time | 2 | 2 |
| with those and the lower rank | 4 | 47, and 28 on another |

Those counts are too small to prove that it was the cause, and the gaps were not traced. But dozens of silent calls are worse than one late frame, so it was left out.

**Test.** `known_issue_a_failover_holds_up_the_video_of_a_call_on_its_new_link`, in `sim/tests/degraded`, is expected to fail.
