# A TURN call asks as a new one for what it has released by disuse

Status: open

**Found by** a tester, on real processes, at `cc437d93`.


**How it shows.** The only link between two sites is drained, and a TURN call's cameras are off for 25 s. Its video never returns, though `drain` should harm no call. By the code, the same goes for audio after a minute without any packet, and for a link that has filled.

**Cause.** TURN does not say what a client will send, so video is released after 15 s. Asking again is an increase, and the planner reserves nothing new on a drained link.

**Tried.** Nothing. An admitted call's increase could use a drained link if there is no other.

**Test.** Expected to fail: `turn/drain_and_stock_calls.py turn-link-camera`.
