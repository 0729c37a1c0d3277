# An ICE restart at a full sibling never connects if its checks back off

Status: partly mended.

**Found by** a tester of the last fixes to the TURN server, on real processes with scripted clients. It is what `1f41aa54` left of [an earlier bug](bug-a-restart-at-a-full-sibling-never-connected.md), and 0.3.0 does not have it.

**How it showed.** An admitted call restarted ICE at a full sibling of its server. Its agents repeated each check after 0.5 s and then doubled the wait, as STUN does by default. The call was silent for all the 10 s that were watched.
So it was with a first wait of 0.1 s. With 0.3.0 the longest gaps were 0.03 and 0.02 s, and with room at the sibling 0.04 s. No real stack was tried.

**Cause.** `room::Gate` opens after 0.8 s of checks that are under 400 ms apart. Waits that double add up to less than 0.8 s before one reaches 400 ms, whatever the first is.

**Fix.** A check with the last one's transaction continues the run, however long after it. An agent that has connected by its other server cancels its checks, or begins new ones. The case's gap is now 1.5 s.
The case's agent had drawn a new transaction for each repeat, and now sends the same check again, as STUN says. So changed, it still shows the bug at `6b05cf7c`.

**What is left.** An agent that begins each check anew, and waits 400 ms or more between them, is still held back while the relay is full. No real stack was tried.

**Tests.** `without_room_a_check_passes_that_is_repeated_ever_more_slowly`, and `without_room_only_a_client_that_goes_on_checking_quickly_passes` for what is left. Among the findings' cases: `last_fixes/turn.py backing-off`.
