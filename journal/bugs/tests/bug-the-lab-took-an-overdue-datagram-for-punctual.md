# The lab blamed relays for packets that it had held up itself

Status: mended.

**Found by** `scripts/test` on a quiet machine, in one run of three.

**How it showed.** `the_relays_are_not_blamed_for_packets_that_the_lab_held_up` stops the lab for 600 ms. Two packets were delivered after 616 ms, and judged late.

**Cause,** by reading. A load generator empties its socket, and then turns its timing wheel up to the present. If it is stopped between the two, the wheel passes the times of the few datagrams that a relay sends meanwhile.
The wheel put those in its next tick, so they came out with that tick's time, and nothing recorded that the lab had held them. That fits the count, since only what was already on its way to the relay can be affected.

**Wrong guesses.** That a relay passes the first packets of a young stream after a stall of its uplink, and that a starved relay does. 38 runs with calls that began at the stop, or with a starved or stalling relay, had no late packet. So the failure itself was never repeated.

**Fix.** The wheel turns back for a datagram that is over two ticks overdue, which so keeps its own time. The lab's pace had a special count for those, which is gone. The test, the judge and the limits of a valid run are unchanged.

**Test.** `a_datagram_whose_tick_has_long_passed_comes_out_with_its_own_time`.
