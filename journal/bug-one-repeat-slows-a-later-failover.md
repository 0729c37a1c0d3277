# One repeated packet makes a later failover last over a second

Status: open

**Found by** a tester.

**How it showed.** A WebRTC sender with a last mile of 90 ms each way sent one audio packet again, after 350 ms. When its site's only relay was killed, 3 s or 60 s later, the gap was 1.00 to 1.12 s. Without the repeat it was under 0.7 s. With a sibling it grew from 0.06 to 0.47 s.

**Cause.** [To pass on no copy](bug-an-uplinks-copies-pass-a-change-of-edge.md), a new edge drops all media for `Lead::repeats_within` from the first packet that it gets (`Session::may_be_repeat`). That span never falls.

**Why it is open.** No fix has been built. Undoing the rule would send packets twice, which is worse than a gap. Each of the simple changes lets some copy through:

- Counting from when the former edge was last heard fails if that edge is only cut off from its successor, and still forwards.
- Dropping only what is no newer than the first packet fails if the first few are all copies.
- Letting the span decay fails for a sender that repeats seldom, and does not help just after a repeat.

**Still to try.** Count from when the other party's edge last had a packet through the former edge, or from that edge's last sign of life once its whole site is known to be down.

**Tests.** `stock/one_repeat.py` among [the findings' cases](../tests/outside/findings/README.md) is expected to fail.
