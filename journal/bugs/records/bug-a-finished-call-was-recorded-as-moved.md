# A finished WebRTC call was recorded as `moved`

Status: mended

**Found by** a tester, on real processes, at `cc437d93`.


**How it showed.** With no fault, 7 of 36 calls over TCP kept `ending: "moved"` and no `is_complete`.

**Cause.** Two candidates were each the party's first edge for a moment. Their incarnations began in one second, and were ordered by their random numbers.

**Fix.** An incarnation that was left within a second of another's beginning comes before it. Ordering only those of the same second was not enough: in 1 to 9 calls of 48 the loser began in the next.

**Tests.** `an_edge_that_lost_a_party_in_its_first_second_does_not_give_its_ending`, in the relay's `records.rs`. The case is `ages/ended_as_moved.py`.
