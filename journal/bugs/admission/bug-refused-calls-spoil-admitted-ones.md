# Refused calls made admitted calls unusable

Status: partly mended

**How it showed.** With no fault, 2,500 refused calls made all 50 admitted ones on a link of 100 Mbit/s unusable. On 8 Mbit/s, 100 were enough.
Seed 8001086 of the first sweep overbooked a ledger for a related reason.

**Cause.** A refused call sends a few kB of signals over the link, and they were in the control class, above admitted video.
A link had no shaper until its first media, so the first signals overran it, which was taken for congestion.
And each joining caller pinged every relay that its credential names at other sites. Those datagrams pass no scheduler.
Nor do hellos: callers that had waited half a second for a home that was answering thousands dialled the other sites.

**Fix.** The signals of a leg that is not admitted, requests for new bandwidth and their answers, and such a leg's own messages and
status are best effort. Best effort gives a link its shaper. A caller pings one relay at each other site.
A relay with a queue of hellos answers a ping with "busy". A new caller then keeps its guessed home, and dials no other site for 2.5 s.

**What it cost.** In a surge, calls wait longer for their answer, since they get only what admitted media leaves: of 1,000 calls placed at once
on the link of 8 Mbit/s, half were still unanswered after 4 s. If the one relay that is pinged is dead, its site is not found to be nearer.
In a surge a wrong guess of the home stands, and in a flood of hellos a new caller tries another site after 2.5 s, not 0.5. A relay answers bursts of 10,000 pings, not 200.

**What is left.** The remaining pings, where callers' datagrams share the link between two sites. A relay can't rank what it has not yet received.
4,000 callers in the same millisecond send 150 ms of pings to a link of 8 Mbit/s, and still harm the calls on a full link of 24. A site with one relay also gets no say before the first hello goes to the next site.
60 refused attempts a second also spoil two or three of seven video calls on a full link of 15 Mbit/s. Their signals fill the link to the shaper's rate, and a queue of 20 ms forms, presumably from their pings.
The estimator then cuts by 5 to 20%, and calls are shed. [A gateway's return](../../decisions/one-hop/what-a-full-link-sends.md) made that worse, which is mended.

**Tried.** A caller pinged other sites only once its home had answered, and not "busy". With that, 4,000 callers harmed nobody on four seeds of four.
But every call took a round trip of its last mile longer to set up, and that change of timing made seven pinned worlds show other open bugs. It was undone, as the rarer bug is the lesser one.

**Tests.** `refused_calls_take_nothing_from_admitted_ones` and `the_first_signals_on_a_link_are_shaped`, in `sim/tests/found/admission.rs`, and `a_new_caller_waits_for_a_home_that_is_busy_but_not_for_ever` in `caller/tests/stories/joining.rs`.
`known_issue_the_pings_of_thousands_of_callers_fill_a_thin_link` is expected to fail.
