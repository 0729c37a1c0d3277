# One relay that grows slow silences calls for good

Status: open

**Found by** a tester.

**How it showed.** All that one relay sent took 450 ms longer. Its callers moved to a sibling, returned after 5 to 10 s, and were not heard again. A slow gateway got its flows back after 5 s. With only its way to other relays slow, callers never left.

**Cause.** A trunk takes the longer round trip for its path after 250 ms, and is `Good` again. `Neighbours::tier` ranks by health and age alone, and the survey's median hides it from link state. `should_revert` (`caller/src/attachment/failover.rs`) compares only loss, and `should_move` leaves a late edge only for a nearer site.

**Still to try.** This is untried. Give a trunk a tier below `Lossy` when its round trip exceeds its peers' by 100 ms, also for `Neighbours::holder`, and let a standby report such an edge as `Failing`. A caller should not revert to an edge that `is_much_farther`, and should leave one for a quicker sibling when its media is late.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `relays/slow_relay.py`, `relays/slow_relay.py callers`, `relays/slow_relay.py relays` and `relays/slow_gateway.py`.
