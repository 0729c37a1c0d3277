# A freeze of slow video was recorded as usable

Status: mended

**Found by** a tester, at peak load.

**How it showed.** A library caller got no video for 770 ms. Its record had a worst gap of 120 ms, lost 16 packets of 2,572, and said that the call was usable.

**Cause.** A meter takes no pause for a gap. It allows 20 ms for each lost packet, and takes the rest of a silence for a pause. This sender had been held to its least rate, so five lost packets were all that it sent in that time.

| option | why or why not |
|---|---|
| Count the whole silence as a gap | A still screen or a camera that was off would be blamed on the network for one lost packet |
| Learn the pace of video, as of audio | The pace falls just as the loss begins |
| **Say that it was not measured** | A pause and a slow sender leave the same numbers and timestamps on both sides of the silence |

**Fix.** A meter keeps the longest silence of video, of 200 ms or more, in which packets were lost (`possible_freeze_ms`). A party that has one, and is otherwise usable, is `unknown`, with `"freeze"` among what was `not_measured`.
A stream must have flowed for half a second, so that a browser's probes don't count. The figure travels in tickets and in the library's account only if there is one, and if no gap has made the video unusable already.

**Cost.** A screen that sends under five frames a second is `unknown` if it loses the first packet of a frame. A library of `6a4c57e6` does not tell this figure, so its records are as before.

**Tests.** `a_call_whose_slow_video_lost_a_few_packets_in_a_long_silence_is_not_recorded_as_usable` (relay stories), and `a_silence_of_video_that_its_few_losses_do_not_explain_may_be_a_freeze` (wire).
