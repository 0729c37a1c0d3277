# After a link grew longer, its gateways held up media that would have been in time

Status: partly mended

**How it showed.** Seeds 73000090, 73002258, 73002308 and 73003399 of the first sweep. The only good link grows 190 to 330 ms slower, and loses 11 to 33%. Video stopped for up to 1.6 s, and in three of them audio did too, or was a trickle.
Three of the four passed at `84367a9`.

**Causes and fixes.**

| cause | fix |
|---|---|
| [The brake](bug-deep-queue.md) holds video until the delay has levelled off. It then sent all of that, though it could only come late, and fresh frames came late behind it | when the brake ends on a link whose datagrams come late, video that can't arrive in time is dropped |
| A gateway that adopted a sibling's cut took all extra delay for a queue, and sent a fifth of the estimate for up to 5 s. The gateway that made the cut knew better | each counts only the delay that came after the last rise began |
| The circuit breaker waited for 270 ms or more, and its request and the first small frame took 330 ms each | if audio is over 300 ms old, it trips after 180 ms of broken video, and the party cuts its own video too |

With six other seeds each, those four worlds failed 19 times of 24, and now fail 3 times.

**Cost.** On a path of over 300 ms, last miles counted in full, a break in video of 180 ms cuts it to the minimum for a second, both ways.
If only the way back has grown longer, some video is dropped that had waited for the brake and would just have been in time.

**What is left.** Seed 73002258, whose path takes 374 ms, had a gap in audio after these fixes, and passes now only by a change of timing. With 30% lost on a path of 330 ms, nothing can be resent in time, so a few small frames in a row can be lost just after the cut. The gap is then a little over a second, and audio can be [a trickle](bug-slow-and-lossy-taken-for-narrow.md) for as long.
On a path of 250 ms through a relay that loses half, the breaker's request is itself often lost, and gaps are up to 1.9 s. That was so at `84367a9` too.

**A test that passed by luck.** `a_gateway_that_adopts_a_cut_…` demanded no gap of a second in audio on seeds 1 to 6, and seed 6 failed after unrelated changes of timing.
On seeds 101 to 500 that world has such a gap 52 times at `61ee3f41` and 51 times at `8dfd35e4`, so six seeds pass less than half of the time. (On seeds 1 to 100 it was 6 against 14, which we first took for a regression.)
The test now allows 12 of 48 seeds, and a `known_issue_` test holds the world to the promise. The cause of those gaps has not been traced.

**Tests,** in `crates/testing/sim/tests/recovery/swept.rs`: `video_that_waited_for_a_link_that_grew_longer_holds_up_no_fresh_frame`, `a_gateway_that_adopts_a_cut_does_not_take_a_longer_link_for_a_queue`,
`known_issue_audio_is_a_trickle_on_a_link_that_grows_longer_and_loses_a_third`, `known_issue_video_stops_on_a_link_that_grows_longer_and_loses_a_third` and `known_issue_video_stops_when_a_relay_on_a_long_path_loses_half`.
In the circuit breaker: `on_a_far_path_broken_video_is_cut_sooner_and_both_ways`.
