# A standby that went deaf drew a party away, and nothing drew it back

Status: mended

**How it showed.** In [a tester's load](../../experiments/a-fleets-record-at-capacity.md), a relay that could send but not receive silenced calls of which it was only the standby, for 2.3 to 2.4 s. That was 2 streams of 344 in one run, and 2 of 286 in another. It is as old as `6a4c57e6`.

**Cause.** The standby takes the edge for dead, and draws the party with a packet. It counts on the edge's next packet to draw the party back. There is none if the other party is muted, or has the same two relays and was drawn too.
The party then sends to the deaf relay until its own checks fail.

**Fix.** For a bid's lifetime after it has lost a sibling, an edge nudges each party that has just fallen quiet and is being sent nothing. A call in which either party talks costs nothing more.

**Set aside.** Letting the standby draw the party only once that has answered. It would add a round trip to every takeover.

**Test.** `a_standby_that_goes_deaf_keeps_no_party_that_is_sent_nothing` in the relay's stories had a gap of 2.6 s. The older test of a deaf standby has two parties that talk, at two sites.
