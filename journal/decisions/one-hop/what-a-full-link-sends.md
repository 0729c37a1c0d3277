# What a full link sends, and how soon it is trusted again

*Figures are from the 35 worlds of the WebRTC sweep, among 500 from 96,000,000, that have two sites and a `congest` fault. They had 14 of those seeds' 39 failures. About 1,270 calls are admitted in them.*

**The problem.** With no way round, a stock client's video must cross the full link in frames of the old size. Traces showed five faults of ours.

| fault | how it showed | change |
|---|---|---|
| The estimate recovered slowly | Edges dropped frames for 3.4 to 3.8 s after the congestion had ended | Once the link has carried a sixth more than its limit for an RTT, the probing curve runs three times as fast. A last mile's does not |
| Whole frames took turns with audio | A turn is one packet, so video got nine times the bytes. Audio lost 40% for 2 s on a link that could hold it | They wait in the class just below audio |
| A packet could wait until its deadline *at the far site* | In a standing queue all video left just as it expired, and was dropped as late on arrival | It expires earlier by the link's delay. A stream that has lost a packet begins a frame only with 60 ms to spare |
| The test of a cut counted loss from before it | Behind a policer, a gateway undid a right cut twice, having seen 82 and 96% loss at half the rate | Feedback that reaches back before the cut is left out |
| A gateway that came back was taken to carry as much as its sibling | The threshold rose from 45 to 65% at its return | That guess is made only in a limit's first 0.5 s |

| | seeds that fail | promise 1 | promise 4 | usable calls |
|---|---|---|---|---|
| before | 14 | 11 | 9 | 735 |
| quicker recovery, and the mended test | 11 | 10 | 2 | 756 |
| and earlier expiry | 11 | 10 | 2 | 733 |
| and audio's turn is 1,500 bytes, not one packet | 13 | 13 | 2 | 738 |
| or whole frames in the class of video | 15 | 15 | 2 | 778 |
| **or whole frames just below audio** | 12 | 12 | 2 | 769 |
| the same, without the earlier expiry | 13 | 12 | 3 | 774 |
| all five, as they are at `59b2764a` | 14 | 13 | 2 | 772 |

The count of usable calls moves by about 20 with any change of timing. Every variant that put whole frames below audio had 769 to 778, and every other 733 to 756.

**The price.** Where a link hardly holds its audio, a browser's video now stops for longer: up to 3.2 s in a small world where it was 2.5. So two more seeds break promise 1 than before. We took audio over a frame each second.

**What we got wrong.** We expected the earlier expiry to end those gaps, and it ended none. At 400 kbit/s a frame takes 120 ms to leave, and the last edge's margins leave it about as long.
It stays because it halved the packets that a video call loses behind a short queue in [the table's corridors](copying-video-at-the-first-sign.md), from 6 and 10 to 3 and 4.
Its first version, which the figures above are from, kept the 60 ms for every stream. That also drops the end of a burst that would have been in time.
Not pacing whole frames at the edge made no difference, so that stays too.

**Not measured.** The simulator's links recover all at once. One that recovers by a little is overrun harder by the quicker curve, for an RTT.

**Tests.** `padding_finds_that_it_has_recovered_although_no_call_is_left`, `loss_from_before_a_cut_does_not_undo_it` and `a_standing_queue_sends_whole_frames_that_can_cross_the_link_in_time`, in `crates/core/trunk`.
`a_browsers_whole_frames_do_not_crowd_out_audio_on_the_only_link` and `a_gateway_that_returns_to_a_limited_link_has_no_more_calls_shed`, in `crates/testing/sim/tests/found`.
