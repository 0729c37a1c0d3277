# A TURN call dies with its own server

Status: open; no fix is possible for a bare client

**How it showed.** The gap lasts as long as the server is away. With `failOverTurn` in Chromium, 5 of 16 kills took 1.4 to 3.0 s, and the rest under a
second.

**Cause.** An allocation is one address at one server, and a TURN client takes packets for it from no other. So no other relay can reach the client
until the client acts.

**Fix.** None in a relay. `failOverTurn` restarts ICE, which takes a new allocation and a round of the app's signalling. Keeping a second allocation
connected would be quicker, and has not been tried.

**Test.** `known_issue_a_call_outlives_its_own_server` in TURN's stories.
