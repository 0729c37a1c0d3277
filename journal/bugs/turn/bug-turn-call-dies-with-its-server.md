# A TURN call dies with its own server

Status: mended for pages that use `clients/js`; no fix is possible for a bare client

**How it showed.** The gap lasts as long as the server is away. With `failOverTurn` in Chromium, 5 of 16 kills took 1.4 to 3.0 s, and the rest under a
second.

**Cause.** An allocation is one address at one server, and a TURN client takes packets for it from no other. So no other relay can reach the client
until the client acts.

**Fix.** None in a relay. `failOverTurn` restarts ICE, which takes a new allocation and a round of the app's signalling. In the one slow case
that was traced, the new pair worked after 0.9 s, and Chromium kept to the dead one for a second more.

So with the option `play`, both pages now keep [a spare connection](../../../docs/use/turn.md#when-a-clients-own-server-dies) through their other servers. In 16 kills each, audio was back in 0.41 to 0.57 s between
London and New York, and in 0.60 to 0.79 s to Sydney. In an earlier run to Sydney, the restart took 1.3 to 2.9 s.

**Cost.** A second allocation and reservation of audio for each call. Media is sent twice for 4 s after each silence, though the app is given one copy. The app must play the tracks that it is handed.

**Test.** `known_issue_a_call_outlives_its_own_server` in TURN's stories, for a bare client. "a TURN call goes on by its spare connection…" in `clients/js/test/calls.test.mjs`.
