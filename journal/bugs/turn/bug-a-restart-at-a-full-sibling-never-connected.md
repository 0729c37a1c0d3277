# An admitted TURN call that restarts ICE at a full sibling never connects

Status: mended.

**Found by** a tester of the fixes to the TURN server, on real processes. It came with `1d28bf7c`.

**How it showed.** A site of three was 56% reserved, and one of its relays was full. A call at another restarted ICE with only that one, under the same names and with the same streams.
It was silent for all of the 8 s that were watched. So it was when its old server had been drained, which leaves a client that lists both no choice.
With 0.3.0 the gaps were 0.05 and 0.17 s. With room at the sibling, after a drain, the gap was 0.09 s.

**Cause.** `Pair::finds_room` knows a restart only by its user's having a call at this relay. At a sibling the user is a newcomer, so its checks are dropped, and it never comes to claim its place.

**The tester proposed:** Hold the checks back only for as long as ICE needs to choose another server. A new call is then refused, and one that restarts inherits its place.

**Fix.** A full server passes the checks of a client that has gone on checking for 0.8 s, at under 400 ms apart (`room::Gate`). It holds none back while a sibling is drained. The case's gap is now 1.03 s.
To pass every check after a second would bring the overfilling back: an agent that has connected by its other server goes on checking the better pair, slowly, and moves when that works.

**Cost.** Such a restart takes 0.8 s longer than in 0.3.0. An agent that checks each pair less often than that is still held back while the relay is full. The pace of libwebrtc is from memory, and no real browser was tried.

**Tests.** `without_room_only_a_client_that_goes_on_checking_quickly_passes`. Among the findings' cases: `mended_turn/room.py restart`.
