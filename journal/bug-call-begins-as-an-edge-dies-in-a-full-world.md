# In one full world, a call that begins as an edge dies is slowed by the failover

Status: open

**How it showed.** The fixes for partial failures shifted the timing of the pinned world `far-apart`, whose links are full. A call is now admitted 35 ms before a relay on its path crashes.
The judge does not count it as hit. While other calls fail over, 5 of its 250 packets of video take 300 ms, which breaks promise 4.

**Cause.** Probably the other calls' replays, which fill the links for a moment. Not traced further.

**Tried.** Nothing. The changes that exposed it mend calls that were silent for good, which is worse. The world's share of admitted calls, and promise 1, are still checked.

**Test.** `known_issue_a_call_that_begins_as_an_edge_dies_is_not_slowed` in `sim/tests/bound`.
