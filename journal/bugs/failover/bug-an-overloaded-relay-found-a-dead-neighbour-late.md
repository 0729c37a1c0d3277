# An overloaded relay found a dead neighbour late

Status: mended.

**Found by** a tester of failures at peak load, in 0.3.0. A lane that was behind found a dead gateway after 450 ms, and its replays were then too old.

**Cause.** Its own wait was counted up to four times: in the smoothed round trip, in the margin that follows the round trip's scatter, and twice in its patience.

**Fix.** An overloaded relay keeps the wait out of the round trip, and adds it once to the time at which an acknowledgement is due.
The tester's trial mended only the patience. With a wait of 90 ms and an RTT of 30 that still took 297 ms in the story below, against 52 with no wait. Now it takes at most 100 ms more than with none.

**Left.** The wait itself is still counted, since an acknowledgement may be in the backlog. And a peer that dies just after saying that *it* is overloaded still earns 200 ms of patience.

**Test.** `a_relay_that_is_far_behind_counts_its_wait_only_once`, in the trunk's stories.
