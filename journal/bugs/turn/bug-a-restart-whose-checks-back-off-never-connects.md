# An ICE restart at a full sibling never connects if its checks back off

Status: open.

**Found by** a tester of the last fixes to the TURN server, on real processes with scripted clients. It is what `1f41aa54` left of [an earlier bug](bug-a-restart-at-a-full-sibling-never-connected.md), and 0.3.0 does not have it.

**How it showed.** An admitted call restarted ICE at a full sibling of its server. Its agents repeated each check after 0.5 s and then doubled the wait, as STUN does by default. The call was silent for all the 10 s that were watched.
So it was with a first wait of 0.1 s. With 0.3.0 the longest gaps were 0.03 and 0.02 s, and with room at the sibling 0.04 s. No real stack was tried.

**Cause.** `room::Gate` opens after 0.8 s of checks that are under 400 ms apart. Waits that double add up to less than 0.8 s before one reaches 400 ms, whatever the first is.

**A possible fix.** Count the retransmission of a check as insisting, or pass the checks of a user who has an admitted call anywhere at the site.

**Test.** Among the findings' cases: `last_fixes/turn.py backing-off`.
