# One repeated packet makes a later failover last over a second

Status: mended

**Found by** a tester.

**How it showed.** A WebRTC sender with a last mile of 90 ms each way sent one audio packet again, after 350 ms. When its site's only relay was killed, 3 s or 60 s later, the gap was 1.00 to 1.12 s. Without the repeat it was under 0.7 s. With a sibling it grew from 0.06 to 0.47 s.

**Cause.** [To pass on no copy](../webrtc/bug-an-uplinks-copies-pass-a-change-of-edge.md), a new edge drops all media for `Lead::repeats_within` from the first packet that it gets (`Session::may_be_repeat`). That span never falls.

**The rule stays.** Undoing it would send packets twice, which is worse than a gap. Each of the simple changes lets some copy through:

- Counting from when the former edge was last heard fails if that edge is only cut off from its successor, and still forwards.
- Dropping only what is no newer than the first packet fails if the first few are all copies.
- Letting the span decay fails for a sender that repeats seldom, and does not help just after a repeat.
- Asking the other party's edge when it last had a packet fails if the former edge wakes afterwards, and that edge changes too.

**Fix** (`ice/src/election/candidate.rs`). The time is won elsewhere. A successor at another site that missed the edge first challenged the party, and attracted it only after the echo: two round trips. If those and the span would take 550 ms or more, the first successor now sends one attracting packet with its first challenge.
If it is the successor's own path that has failed, that packet is lost too.

**Cost.** Such a party is moved after two or three lost pings, and not four or five, so a false alarm is likelier. If that one packet is lost, the failover takes as long as before. Each change of edge still costs it the span.

**Tests.** `a_far_sender_that_repeats_packets_is_heard_within_a_second_and_never_twice` (relay stories), and `stock/one_repeat.py` among [the findings' cases](../../../tests/outside/findings/README.md).
