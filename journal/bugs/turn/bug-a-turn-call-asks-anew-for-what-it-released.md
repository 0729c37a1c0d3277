# A TURN call asks as a new one for what it has released by disuse

Status: mended

**Found by** a tester, on real processes, at `cc437d93`.

**How it shows.** The only link between two sites is drained, and a TURN call's cameras are off for 25 s. Its video never returns, though `drain` should harm no call. By the code, the same goes for audio after a minute without any packet, and for a link that has filled.

**Cause.** TURN does not say what a client will send, so video is released after 15 s. Asking again is an increase, and the planner reserves nothing new on a drained link.

**Fix.** An admitted call may raise its rate on a drained path that it is on, if it has no other (`route_for_increase`, in `edge/rate.rs`). That holds for every kind of client.
An increase is still refused if other calls have filled the link, as promise 4 demands.

**Tests.** `a_call_may_turn_its_camera_on_again_on_a_drained_link_that_it_can_not_leave` (relay stories), and the case `turn/drain_and_stock_calls.py turn-link-camera`.
