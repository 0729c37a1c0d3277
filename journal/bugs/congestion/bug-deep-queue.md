# Behind a deep queue, audio stopped for as long as the link was narrow

Status: partly mended

**How it showed.** The only link between two sites fell to 0.3 Mbit/s behind a queue of 2 s. One video call's audio, which fitted three times over, stopped for all 40 s of the fault.
Ten audio calls on a link at 40% of their load were silent for 3.7 s.

**Cause.** Only the estimator could slow a gateway, and its feedback came through both queues, at a fraction of the pace. Meanwhile the trunks looked silent, so replays and probes raised the load,
and the link was reported down, so no sender was told to send less. Acknowledgements and probes pass no shaper, and kept the queue full by themselves.

**Fix.** [The brake](../../../docs/design/congestion.md#the-brake). Its first version acted only on a delay that kept rising, and left gaps of 1 to 3 s. A trace of every datagram showed why:

| cause | now |
|---|---|
| A trunk with few calls gets a sample only with each frame, and behind a queue frames come several times further apart. An idle gateway got none | video waits once acknowledgements are overdue, and gateways share an overflow |
| The estimate was up to seven times too high, so the queue filled again. Or its test failed, and it was undone | the rate is measured as the queue drains |
| A silent trunk's packets were replayed into the same queue, and copied to callers' fallback relays by the same link | neither is done behind a queue |
| Probes and acknowledgements took most of a thin link | they are spaced by the link's rate and its number of trunks |
| A buffer of 12 ms dropped every bundle | packets leave one at a time |
| An estimate that was too low for the audio took over 2 s to grow | the flat start of the probing curve is skipped |

In 120 worlds whose only link falls to between 12% and 85% of its load, 30 had a gap of a second with the first version, and 13 have now. Nine more have a trickle of a second or longer.
Four video calls on 1 Mbit/s now keep the promise, also in one run on real processes.

**What it cost.** Most audio is dropped for a round trip or more after a quick fall, even if the queue is only in the other direction.
When a link with no quick way round grows longer, video waits until the delay has levelled off: its gap was 586 ms instead of 292 for 257 ms more. Heavy jitter made the mean longest gap 104 ms instead of 74.
When only the way back is cut, or one gateway hears nothing, some video is lost on the way that works: a gap of 234 ms instead of 73 in the second case.
A far gateway's death on a thin link is noticed up to 200 ms later.

**Tests.** In `sim/tests/recovery`: `a_deep_queue_is_drained_before_the_estimator_has_heard_of_it`, `video_waits_as_soon_as_a_link_falls_behind`, `a_deep_queue_fills_only_once` and `a_buffer_that_is_smaller_than_a_bundle_passes_its_share_of_audio`.

**The bound.** Let a link fall to 1/k of its load, and let the first sign of that reach a gateway after T. That is one way's delay if both directions narrow, and otherwise a round trip.
What was sent by then takes kT to get through, and nothing overtakes it. The last packet in time arrives within about 0.4 s, so the gap is at least kT − 0.4 s.
For k = 8 and a round trip of 180 ms that is over a second, whatever a relay does, unless it always keeps the link's load far below what the calls need.
A key frame that leaves within T adds its own length, which is about 0.8 s at 0.3 Mbit/s. Only pacing every key frame could avoid that, and it would delay them on healthy links too; it was not tried.
The brake does not quite reach the bound. It acts 30 to 70 ms after T, which adds k times that, and it can learn a round trip late that the queue has drained.

**What is left.** Each has a test there that is expected to fail: `known_issue_a_sixfold_fall_stops_a_call_for_over_a_second` and `known_issue_a_long_link_queues_over_a_second_before_its_gateways_know`,
`known_issue_the_trunks_of_large_sites_fill_a_trickle_by_themselves`, and `known_issue_a_buffer_of_one_packet_starves_some_streams`.

| when | gap | why |
|---|---|---|
| the link falls to about a fifth of its load or less, behind a deep queue; a third on the longest links | 1.0 to 2.8 s | mostly the bound. On a long link a replay can still get ahead of the brake, if its gateway has heard nothing at all |
| about 100 kbit/s are left between sites with four gateways each | 2.6 s, and no longer the whole fault | The probes of sixteen trunks, as they fall silent, fill the queue before anyone knows of it. Callers' own probes to a standby across the link pass no shaper |
| the link's buffer holds only one packet of audio | 1.6 s for some streams | The estimate rests on a few packets, and loss at random sizes makes it swing |
