# Callers away from home keep a narrow link's queue full

Status: open

**How it showed.** Seed 31000074 of the sweep. A site is dark, and the link to its fallback site narrows to 71% of its load. Calls between two of that site's callers are silent for 1.5 s.
A world of only such calls has gaps of 1.5 to 2.6 s on 6 seeds of 6. At `84367a9` it broke the promise on 5 of them, and lost about 40% fewer packets.

**Cause.** Those callers' own trunks cross the link, where no gateway schedules them, so its queue stays full. Their media crosses it twice, which brings it close to 400 ms, and it is dropped as late.
With a queue of 70 ms instead of 100, or last miles of 12 ms instead of 25, that seed's gap is 0.7 s. It has probably grown worse because [a last mile now counts in full](../packet-age/bug-late-on-an-uneven-last-mile.md) in a packet's age.

A trace of the link shows that repair makes it worse. Within a second the callers' retransmissions and parity double their load, to three times what the link carries, and its queue is full in both directions.

**Tried.** [The brake](bug-deep-queue.md) acts only at gateways. So a caller's trunk that saw loss and a standing queue, of 40 or of 100 ms, was made to stop its repair, and then also to send audio only every 40 or 60 ms, in bundles.
All six variants left gaps of 1.7 to 2.5 s on six seeds of six, and were taken out. Each trunk would have to drop audio until the queue has drained, without knowing how many others share the link. That was not tried.

**Test.** `known_issue_callers_away_from_home_keep_a_narrow_link_full` in `crates/testing/sim/tests/found`.

**Behind a policer.** In seed 73003375 of the second sweep, a site's only relay is paused, and the link to the other site has 4 Mbit/s and a policer. Audio is a trickle for 1.0 to 1.5 s, on most seeds; at `84367a9` media stopped for 1.2 to 1.9 s.
It was not traced, and is probably the same overload. `known_issue_callers_that_are_away_get_a_trickle_through_a_policer`, in `sim/tests/recovery`, shows it.
