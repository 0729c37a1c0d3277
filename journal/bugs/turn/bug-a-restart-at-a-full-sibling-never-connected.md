# An admitted TURN call that restarts ICE at a full sibling never connects

Status: open.

**Found by** a tester of the fixes to the TURN server, on real processes. It came with `1d28bf7c`.

**How it showed.** A site of three was 56% reserved, and one of its relays was full. A call at another restarted ICE with only that one, under the same names and with the same streams.
It was silent for all of the 8 s that were watched. So it was when its old server had been drained, which leaves a client that lists both no choice.
With 0.3.0 the gaps were 0.05 and 0.17 s. With room at the sibling, after a drain, the gap was 0.09 s.

**Cause.** `Pair::finds_room` knows a restart only by its user's having a call at this relay. At a sibling the user is a newcomer, so its checks are dropped, and it never comes to claim its place.

**A possible fix.** Hold the checks back only for as long as ICE needs to choose another server. A new call is then refused, and one that restarts inherits its place.

**Test.** Among the findings' cases: `mended_turn/room.py restart`.
