# What the sweeps still find against the fourth promise

Status: open

The commonest cause is a call that is [admitted just after a link has narrowed](bug-admitted-as-a-fault-begins.md). Another is a call that [goes home to no room](bug-calls-return-to-a-full-relay.md).
Of 5,000 seeds of the second sweep, from 73,000,000, 59 broke the promise before the fixes for admission. 25 of those still do, and other seeds may have joined them.
In 12 the call began within 0.6 s of a link's narrowing, which is often more than a round trip: a link that carries little shows nothing until a call overfills it.
Three are bystanders of a failover, one goes home to no room, one joins two mobile networks, and eight have not been traced.

These are the other causes that are known. Each has a test in `crates/testing/sim/tests/degraded`, which is expected to fail, except for that of `moved-twice`. A fix has been tried only for the first.

| world | how it shows | cause | what might mend it |
|---|---|---|---|
| `bystander-of-a-failover` | One frame is held up, which makes a gap of 200 to 300 ms. Audio is whole | Calls fail over onto its link, which is full for some 300 ms. Their backups are reserved, but not their replays | More headroom on thin links. [Two attempts failed](../congestion/bug-replayed-audio-held-up-video.md) |
| `distant-mobile-networks` | With no fault, video of 2.5 Mbit/s has gaps and is cut to the minimum | Not traced. Its uplinks have 4 Mbit/s and stall, on a path with little time to spare | |
| `moved-twice` | A site's ledger is over by one stream at one reading, with no fault. No call suffers | Probably a caller that is moved twice within 100 ms, and is counted at two edges until the first has said so | |

WebRTC calls fail more often: on 16 of 200 seeds from 7,300,000. Those have not been traced, apart from [small relays](../webrtc/bug-webrtc-fills-a-small-relay.md).
With the later fixes, 11 of the first 100 break this promise, and 16 break promise 1. Several of those 16 have a last mile that is made worse.
`webrtc-on-mobile-networks`, in the same folder, is one of the 11: audio has gaps before any fault, while sites' networks stall for up to 44 ms. The eight untraced seeds of library callers have no test.

Four sweep worlds of 15,000 were over by less than a video stream before any fault: 73004967 of the second sweep, and 73000864, 73003270 and 73004727 with WebRTC.
In 73003270 a caller was moved twice, as in `moved-twice`. In 73004727 a call had lost its route, and was given room that backups held, which [is allowed](bug-going-home-without-a-reservation.md). The other two were not traced.
In seed 73000546 of the first sweep, video stayed at the minimum for over 10 s after its lone relay has stopped losing packets. That loss was probably taken for a narrow last mile.
It is `low-after-loss`, in the same folder, and showed on about one of that world's seeds in thirty. It now shows on none of 301, probably by [the fix for last miles](../congestion/bug-video-stays-off-after-a-dip.md).
[A lossy relay](bug-a-lossy-relay-admitted-calls.md), ledgers that stay over [after a fault](bug-guests-overbook-a-site.md), and [a site's last small relay](../failover/bug-the-last-small-relay.md), have their own entries.

**Tests,** in the order above: `known_issue_a_failover_holds_up_the_video_…`, `known_issue_video_stutters_between_two_distant_…`,
`ledgers_hold_while_callers_are_moved_…`, `known_issue_webrtc_calls_on_mobile_networks_…` and `video_recovers_after_a_lone_relay_…`.
That last one was an expected failure that searched 300 seeds. It held on all of them once, and now runs 30, for time.
The test of `moved-twice` was an expected failure too, and then asserted the ledgers on the same 201 seeds. Seed 114 failed when loss was drawn anew, so it now allows three of them ([judging by rates](../../decisions/testing/judging-a-change-by-rates.md)). The bug stays open.
