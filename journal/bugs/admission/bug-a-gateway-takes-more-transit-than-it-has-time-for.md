# A gateway takes more transit than it has time for

Status: open

**Found by** comparing [placements](../../decisions/speed/two-relays-for-a-packet.md#a-hot-link) on a hot link. It is older than those.

**How it shows.** Two simulated sites of twelve have a link with two gateways, which have time for about 200 calls. If 300 come in 8 s, 162 to 203 are admitted, and all stay usable.
If they come in 1.5 s, 252 to 280 are admitted, and only 75 to 85% stay usable, on four seeds of four. Promises 1 and 4 break.
With six sites of six and one hot link, an edge's death broke promise 4 on two seeds of eight. That was not traced.

**Cause.** An edge scales its reading of CPU time by the callers that it has admitted since, so a surge stops at its limit. A gateway has no such count, since it knows nothing of calls.
Its leader closes the link only when most of its gateways report that they are full, which is a second later. Calls that come back from a longer path are granted in the same way: in one trace 98 moved within 0.3 s.

A mesh does not have this, since there every call is booked by its edges. A true `packets_per_s` should prevent it too, since the leader then counts each gateway's packets. That was not run.

**Still to try.** A gateway could report how many more packets a second it has time for, and its leader could take from that what it has granted since.

**Tests.** Expected to fail: `known_issue_a_rush_of_calls_overloads_a_links_few_gateways`.
